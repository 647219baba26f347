//! The funds file.

use crate::cell::{self, Cell};
use crate::header::{Column, Holds};
use crate::names::{as_typed, outline};
use crate::stand_ins::{NO_NAME, is_stand_in, may_be_stand_in};

use crate::{ImportError, Input, Options, TitleLines};
use corvid::Height;
use foldhash::HashMap;
use ledger::{Funds, MAX_FUNDS, Ownership};
use std::collections::BTreeMap;
use std::sync::Arc;

pub const FUND: Column = Column::required("fund", &["fund", "fund name"]);

const COLUMNS: [Column; 4] = [
    FUND,
    Column::required("wallet", &["wallet", "wallet address", "address"]).of(Holds::Addresses),
    Column::optional("from_block", &["from_block"]).of(Holds::Blocks),
    Column::optional("to_block", &["to_block"]).of(Holds::Blocks),
];

type FundsFile = BTreeMap<String, Vec<Ownership>>;

/// Reads a file for [`ledger::Command::ImportFunds`]. A new name must not be another spelling of one in `registry`.
pub fn funds(bytes: &[u8], options: &Options, registry: &Funds) -> Result<(FundsFile, TitleLines), ImportError> {
    funds_from(Input::Memory(bytes), options, registry)
}

/// The same for a file that may be on disk.
pub fn funds_from(input: Input, options: &Options, registry: &Funds) -> Result<(FundsFile, TitleLines), ImportError> {
    let is_registered = |name: &str| registry.since(name, registry.version).is_some();
    let mut spellings: HashMap<_, _> =
        registry.names(registry.version).map(|(name, _)| (outline(name), name.to_owned())).collect();
    // Taken as two funds, two spellings would each silently lack the other's wallets.
    let mut name_of = |written: &str| {
        let fund = if is_registered(written) { written.to_owned() } else { as_typed(written) };
        let checked = match is_registered(written) {
            true => Ok(()),
            false if may_be_stand_in(&fund) => Err(NO_NAME),
            false => cell::name(&fund).and_then(cell::check_new_name),
        };
        checked.map_err(|cause| format!("fund {} {cause}", cell::quoted(written)))?;
        match &*spellings.entry(outline(&fund)).or_insert_with(|| fund.clone()) {
            other if *other == fund || is_registered(&fund) => Ok(fund),
            other if is_registered(other) => {
                Err(format!("fund {fund:?} is registered as {other:?}: use that spelling, or a different name"))
            }
            other => Err(format!("fund {fund:?} is spelled {other:?} on an earlier line: use one spelling")),
        }
    };
    let mut by_written = HashMap::<String, (String, Vec<Ownership>)>::default();
    let mut new_funds = 0;
    let read_row = |_, [fund, wallet, from, to]: [Cell<'_>; 4]| {
        if !by_written.contains_key(fund.text) {
            let name = name_of(if is_registered(fund.text) { fund.text } else { fund.parse(cell::name)? })?;
            new_funds += usize::from(!is_registered(&name));
            if new_funds > MAX_FUNDS {
                return Err(format!("a cluster may hold {MAX_FUNDS} funds, and this file has more"));
            }
            by_written.insert(fund.text.to_owned(), (name, Vec::new()));
        }
        [from, to].into_iter().try_for_each(|cell| check_two_blocks(cell, options))?;
        let (from_block, to_block) = (from.block()?.unwrap_or(0), to.block()?);
        if let Some(to) = to_block.filter(|&to| to <= from_block) {
            return Err(format!(
                "to_block {to} must be above from_block {from_block}: it is the first block not owned"
            ));
        }
        let wallet = wallet.parse(cell::address)?;
        // An earlier release may have registered one as a fund, whose wallets must still be ended.
        let is_ended =
            |(_, owned): (_, Arc<[Ownership]>)| to_block.is_some() && owned.iter().any(|it| it.wallet == wallet);
        if is_stand_in(fund.text) && !registry.get(fund.text, registry.version).is_some_and(is_ended) {
            return Err(fund.complaint(NO_NAME));
        }
        let (_, wallets) = by_written.get_mut(fund.text).expect("it was just added");
        wallets.push(Ownership { wallet, from_block, to_block });
        Ok(())
    };
    let header = input.read(options, &COLUMNS, vec![read_row])?;
    let mut funds = BTreeMap::<_, Vec<_>>::new();
    for (fund, wallets) in BTreeMap::from_iter(by_written).into_values() {
        funds.entry(fund).or_default().extend(wallets);
    }
    Ok((funds, header.title_lines()))
}

/// Refuses `1,100` as two blocks if it could be one: a block that the chain has, or will have once it is twice as long.
fn check_two_blocks(cell: Cell, options: &Options) -> Result<(), String> {
    let Some(second) = cell.may_go_on else { return Ok(()) };
    let is_out_of_reach = |(block, length): (Height, Height)| block / 2 >= length.max(1000);
    match [cell.text, second].concat().parse().ok().zip(options.chain_length).is_some_and(is_out_of_reach) {
        true => Ok(()),
        false => cell.split().map_or(Ok(()), Err),
    }
}
