//! The files of prices and of excluded tokens.

use super::lists::TokenNames;
use super::{DECIMALS, Lists, SYMBOL, TOKEN_ID};
use crate::cell::{self, Cell};
use crate::header::{Column, Holds, same_words};
use crate::number::{Mark, Notation, Number, TOO_LONG};
use crate::table::read_rows;
use crate::{ImportError, Options, Unused};
use corvid::Asset;
use foldhash::{HashMap, HashSet};
use reconciliation::Money;

/// Unlike the books, these files have no wallet that `Address` could head.
const TOKEN: Column = Column::required(
    "token",
    &["token address", "contract address", "contract", "address", "token", "asset", "token symbol", "symbol", "ticker"],
);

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

/// The price of a whole token, or of an item. One whose cell is empty has none.
pub fn prices(
    bytes: &[u8],
    (options, unused): (&Options, &Unused),
    lists: Lists,
) -> Result<HashMap<Asset, Option<Money>>, ImportError> {
    let (options, mut shown, mut first_currency) = (&options.beside(unused, "prices:", &PRICES), [None; 2], None);
    let header = read_rows(bytes, options, &PRICES, |_, [.., price]| {
        if let Ok(Number { notation: Notation::Shows(mark), .. }) = price.number() {
            shown[mark as usize] = Some(mark);
        }
        Ok(())
    })?;
    let titles = super::titles::Titles::about(["price", "prices"].into_iter());
    let is_harmless = |_, text: &str| titles.days_in(text).is_some_and(|days| days.is_empty());
    super::check_outside_text(&header, options, is_harmless, std::iter::empty(), lists)?;
    let (mut tokens, mut prices) = (TokenNames::new(lists), HashMap::default());
    read_rows(bytes, options, &PRICES, |_, [token, token_id, symbol, decimals, currency, _, price]| {
        if !price.is_nil()
            && !is_same_currency(first_currency.get_or_insert_with(|| currency.text.to_owned()), currency.text)
        {
            return Err(currency.complaint("is not that of the lines above: give all prices in one"));
        }
        let token = tokens.identify(token, symbol, decimals)?;
        let asset = tokens.asset(token, token_id)?;
        let price = (!price.is_nil()).then(|| money(price, shown[0].xor(shown[1]))).transpose()?;
        match prices.insert(asset, price.clone()) {
            Some(other) if other != price => Err(format!("an earlier line gives {asset} another price")),
            _ => Ok(()),
        }
    })?;
    Ok(prices)
}

/// Markets write a currency's hundredth with a small last letter, as in `GBp` and `ZAc`.
fn is_same_currency(a: &str, b: &str) -> bool {
    let is_hundredth =
        |code: &str| code.as_bytes().windows(3).any(|it| matches!(it, [b'A'..=b'Z', b'A'..=b'Z', b'a'..=b'z']));
    same_words(a, b) && is_hundredth(a) == is_hundredth(b)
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

pub fn excluded(
    bytes: &[u8],
    (options, unused): (&Options, &Unused),
    lists: Lists,
) -> Result<HashSet<Asset>, ImportError> {
    let (mut tokens, mut excluded) = (TokenNames::new(lists), HashSet::default());
    let options = options.beside(unused, "exclude:", &EXCLUDED);
    read_rows(bytes, &options, &EXCLUDED, |_, [token, token_id, symbol, decimals, _]| {
        // Such tokens often borrow another's symbol. So one names no token here, and is not checked against the address.
        if cell::hex_digits(token.text).is_none() {
            return Err(token.complaint("is no address, and any contract can take that symbol: give the address"));
        }
        token.parse(cell::address)?;
        let symbol = if cell::is_address(symbol.text) { symbol } else { Cell { text: "", ..symbol } };
        let token = tokens.identify(token, symbol, decimals)?;
        excluded.insert(tokens.asset(token, token_id)?);
        Ok(())
    })?;
    Ok(excluded)
}
