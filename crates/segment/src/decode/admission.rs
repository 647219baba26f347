//! Whether a file may become the next decoder version.

use super::{Contest, Decoder, MOST_DECODER_BYTES, OtherTable, file};
use crate::AbiError;
use corvid::Address;
use ledger::{Abi, Decoders};
use std::collections::BTreeSet;

impl Decoder {
    /// What to register for the ABI in `file`, and the tables that it adds. `None` if it would change nothing, since a
    /// version has all of history decoded again.
    pub fn admit(
        decoders: &Decoders,
        name: &str,
        file: &str,
        contracts: &BTreeSet<Address>,
    ) -> Result<Option<(Abi, Vec<String>)>, AbiError> {
        let refuse = |cause: String| AbiError::invalid(name, cause);
        let json = file::registered_form(file, contracts).map_err(refuse)?;
        let mut abi = Abi { name: name.into(), json: json.into() };
        let before = Self::of(decoders, decoders.newest())?;
        // One that is there already is no error, though it would be weighed twice.
        let is_known = decoders.history().any(|(_, known)| known.json == abi.json);
        let most_bytes = if is_known { usize::MAX } else { MOST_DECODER_BYTES };
        let with =
            |abi: &Abi| Self::within(most_bytes, before.version.next(), decoders.abis(before.version).chain([abi]));
        let mut after = with(&abi)?;
        // Any other ABI keeps the digest that it has in earlier clusters.
        if after.tables[before.tables.len()..].iter().any(|table| OtherTable::named(&table.name).is_some()) {
            abi.json = file::reserving(&abi.json).into();
            after = with(&abi)?;
        }
        if after.claims == before.claims && after.affirmed == before.affirmed {
            return Ok(None);
        }
        if let Some(clash) = after.clashes.get(before.clashes.len()) {
            let remedy = if contracts.is_empty() {
                "bind it to the contracts that it describes"
            } else {
                "both claim one of these contracts"
            };
            return Err(refuse(format!(
                "its event {} looks like that of the table {}, which names or indexes the fields otherwise: {remedy}",
                clash.event, clash.table
            )));
        }
        if after.unheeded_contest().is_some() {
            abi.json = file::contesting(&abi.json).into();
        }
        Ok(Some((abi, after.tables[before.tables.len()..].iter().map(|table| table.name.clone()).collect())))
    }

    /// The contracts that a registered ABI is bound to, if any.
    pub fn contracts_of(abi: &Abi) -> BTreeSet<Address> {
        file::Registered::parse(&abi.json).ok().and_then(|abi| abi.contracts).unwrap_or_default()
    }

    fn unheeded_contest(&self) -> Option<&Contest> {
        self.contests.first().filter(|_| !self.heeds_contests)
    }

    /// 0.1.0 and 0.2.0 took ABIs that clash, and let the first read every contract's events. 0.3.0 did the same for a
    /// built-in table. Their versions still do, so that they give the same answers. Registering what this returns makes a
    /// version that does not.
    pub fn repair(decoders: &Decoders) -> Result<Option<Abi>, AbiError> {
        let newest = Self::of(decoders, decoders.newest())?;
        let nth = |place| decoders.abis(newest.version).nth(place).expect("it is one of them");
        if let Some(Abi { name, json }) = newest.unheeded_contest().map(|contest| nth(contest.abi)) {
            return Ok(Some(Abi { name: name.clone(), json: file::contesting(json).into() }));
        }
        let Some(clash) = newest.clashes.first().filter(|_| !newest.has_scopes) else { return Ok(None) };
        let Abi { name, json } = nth(clash.abi);
        let json = file::registered_form(json, &BTreeSet::new()).map_err(|cause| AbiError::invalid(name, cause))?;
        Ok(Some(Abi { name: name.clone(), json: json.into() }))
    }
}
