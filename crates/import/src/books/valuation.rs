//! The files of prices and of excluded tokens.

use super::lists::TokenNames;
use super::{DECIMALS, Lists, SYMBOL, TOKEN, TOKEN_ID};
use crate::cell::Cell;
use crate::header::{Column, Holds, same_words};
use crate::number::{Mark, Notation, Number, TOO_LONG};
use crate::table::read_rows;
use crate::{ImportError, Options};
use corvid::Asset;
use foldhash::{HashMap, HashSet};
use reconciliation::Money;

const PRICES: [Column; 7] = [
    TOKEN,
    TOKEN_ID,
    SYMBOL,
    DECIMALS,
    Column::optional("currency", &["currency"]),
    Column::optional("date", &["date", "as_of", "price date"]),
    Column::required(
        "price",
        &["price", "unit price", "closing price", "price usd", "price eur", "price gbp", "price $"],
    )
    .of(Holds::Amounts),
];

const EXCLUDED: [Column; 5] =
    [TOKEN.of(Holds::Addresses), TOKEN_ID, SYMBOL, DECIMALS, Column::optional("reason", &["reason", "note"])];

/// The options are shared with the books, whose notes may be headed `Price`. So no column is ignored without need.
fn own_options<const N: usize>(bytes: &[u8], shared: &Options, columns: &[Column; N]) -> Options {
    let mut own = Options { ignore_text: shared.ignore_text.clone(), ..Options::default() };
    if read_rows(bytes, &own, columns, |_, _| Ok(())).is_err() {
        own.ignore_columns.extend(shared.ignore_columns.iter().filter(|name| !same_words(name, "price")).cloned());
    }
    own
}

/// The price of a whole token, or of an item. One whose cell is empty has none.
pub fn prices(bytes: &[u8], options: &Options, lists: Lists) -> Result<HashMap<Asset, Money>, ImportError> {
    let (options, mut shown, mut first_currency) = (&own_options(bytes, options, &PRICES), [None; 2], None);
    let header = read_rows(bytes, options, &PRICES, |_, [.., price]| {
        if let Ok(Number { notation: Notation::Shows(mark), .. }) = price.number() {
            shown[mark as usize] = Some(mark);
        }
        Ok(())
    })?;
    super::check_outside_text(&header, options, std::iter::empty())?;
    let (mut tokens, mut prices) = (TokenNames::new(lists), HashMap::default());
    read_rows(bytes, options, &PRICES, |_, [token, token_id, symbol, decimals, currency, _, price]| {
        if !price.is_nil() && !same_words(first_currency.get_or_insert_with(|| currency.text.to_owned()), currency.text)
        {
            return Err(currency.complaint("is not that of the lines above: give all prices in one"));
        }
        let asset = Asset { token: tokens.identify(token, symbol, decimals)?, token_id: token_id.token_id()? };
        let price = (!price.is_nil()).then(|| money(price, shown[0].xor(shown[1]))).transpose()?;
        match prices.insert(asset, price.clone()) {
            Some(other) if other != price => Err(format!("an earlier line gives {asset} another price")),
            _ => Ok(()),
        }
    })?;
    Ok(prices.into_iter().filter_map(|(asset, price)| Some((asset, price?))).collect())
}

/// Unlike an amount, a price may have an exponent: it is an estimate anyway, and small ones are saved so.
fn money(cell: Cell, mark: Option<Mark>) -> Result<Money, String> {
    let scientific = cell.text.split_once(['e', 'E']).and_then(|(text, power)| Some((text, power.parse::<i8>().ok()?)));
    let (text, power) = scientific.unwrap_or((cell.text, 0));
    let number = Cell { text, ..cell }.number()?;
    cell.parse(|_| {
        let own = if let Notation::Ambiguous(own) = number.notation { scientific.map(|_| own) } else { None };
        let number = number.settled(|| own.or(mark))?;
        let digits = number.scaled(number.fraction.len())?.ok_or(TOO_LONG)?;
        match Money::new(holdings::unbounded(digits), number.fraction.len() as i64 - i64::from(power)) {
            price if price.is_negative() => Err("is negative"),
            _ if number.fraction.len() > holdings::Amount::MAX_DIGITS => Err(TOO_LONG),
            price => Ok(price),
        }
    })
}

pub fn excluded(bytes: &[u8], options: &Options, lists: Lists) -> Result<HashSet<Asset>, ImportError> {
    let (mut tokens, mut excluded) = (TokenNames::new(lists), HashSet::default());
    read_rows(
        bytes,
        &own_options(bytes, options, &EXCLUDED),
        &EXCLUDED,
        |_, [token, token_id, symbol, decimals, _]| {
            // Such tokens often borrow another's symbol, so an address is not checked against the symbol beside it.
            let symbol = Cell { text: "", ..symbol };
            excluded.insert(Asset { token: tokens.identify(token, symbol, decimals)?, token_id: token_id.token_id()? });
            Ok(())
        },
    )?;
    Ok(excluded)
}
