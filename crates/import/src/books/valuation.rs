//! The files of prices and of excluded tokens.

use super::lists::TokenNames;
use super::{DECIMALS, Lists, SYMBOL, TOKEN_ID};
use crate::beside::{OF_EXCLUDED, OF_PRICES};
use crate::cell::{self, Cell, argument, quoted};
use crate::dates::Written;
use crate::header::{Column, Holds, is_unit, same_words};
use crate::number::{Mark, Notation, Number, TOO_LONG, is_digits};
use crate::quantities::is_currency;
use crate::table::read_rows;
use crate::unread::{Ignored, says_something};
use crate::workbook::NumberFormat;
use crate::{ImportError, Options, Unused, may_be_day, states_a_scale};
use corvid::Asset;
use foldhash::{HashMap, HashSet};
use jiff::civil::Date;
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

/// The price of a whole token, or of an item. One whose cell is empty has none. Any date must be the bound's `day`.
pub fn prices(
    bytes: &[u8],
    (options, unused): (&Options, &Unused),
    day: Option<Date>,
    lists: Lists,
) -> Result<HashMap<Asset, Option<Money>>, ImportError> {
    let (options, mut shown, mut first_currency) = (&options.beside(unused, OF_PRICES, &PRICES), [None; 2], None);
    let mut header = read_rows(bytes, options, &PRICES, |_, [.., price]| {
        if let Ok(Number { notation: Notation::Shows(mark), .. }) = price.number() {
            shown[mark as usize] = Some(mark);
        }
        Ok(())
    })?;
    let titles = super::titles::Titles::about(["price", "prices"].into_iter());
    let is_harmless = |_, text: &str| titles.days_in(text).is_some_and(|days| days.is_empty());
    let is_of_day = |named: &String| day.is_some_and(|day| may_be_day(named, day));
    header.scales.retain(|text| !titles.days_in(text).is_some_and(|days| days.iter().all(is_of_day)));
    let [.., date_heading, heading] = header.texts(&header.row);
    super::check_outside_text(&header, options, is_harmless, std::iter::empty(), lists)?;
    let (mut tokens, mut prices) = (TokenNames::new(lists), HashMap::default());
    read_rows(bytes, options, &PRICES, |_, [token, token_id, symbol, decimals, currency, date, price]| {
        if !price.is_nil() {
            check_currency(currency, first_currency.get_or_insert_with(|| currency.text.to_owned()), heading)?;
            check_date(date, day, date_heading)?;
        }
        let token = tokens.identify(token, symbol, decimals)?;
        let asset = tokens.asset(token, token_id)?;
        let price = (!price.is_nil()).then(|| money(price, shown[0].xor(shown[1]))).transpose()?;
        match prices.insert(asset, price.clone()) {
            Some(other) if other != price => Err(format!("an earlier line gives {asset} another price")),
            _ => Ok(()),
        }
    })?;
    check_formats(&header.formats, [currency_in(heading), first_currency.as_deref()], options)?;
    Ok(prices)
}

/// The currencies in the prices' number `formats` must be one, and that which is `stated` elsewhere.
fn check_formats(formats: &[NumberFormat], stated: [Option<&str>; 2], options: &Options) -> Result<(), ImportError> {
    let ignored = Ignored::by(options);
    let heeded = || formats.iter().filter(|it| !ignored.has(&it.name()));
    let mut known = Vec::from_iter(stated.into_iter().flatten().filter(|it| says_something(it)));
    let others = heeded().filter(|format| {
        format.words().any(|word| {
            let differs = known.iter().any(|other| !may_be_same_currency(word, other));
            known.extend((!differs && !known.contains(&word)).then_some(word));
            differs
        })
    });
    let doubt = "shows another currency than the heading, the column of currencies or another price does";
    ignored.check(others.map(|it| (it.line, it.name())), doubt)
}

/// That which the prices' `heading` ends in.
fn currency_in(heading: &str) -> Option<&str> {
    let rest = heading.trim_matches(|it: char| !it.is_alphanumeric() && !is_unit(it));
    if rest.ends_with('$') { Some("$") } else { rest.get(rest.len().saturating_sub(3)..).filter(|it| is_currency(it)) }
}

/// A sign may stand for several currencies.
fn may_be_same_currency(a: &str, b: &str) -> bool {
    let stands_for = |sign: &str, code: &str| match sign {
        "$" => code.contains('$') || (code.len() == 3 && code.ends_with('D')) || same_words(code, "usd"),
        "US$" => is_same_currency(code, "USD"),
        "€" => is_same_currency(code, "EUR"),
        "£" => is_same_currency(code, "GBP"),
        "¥" | "￥" => ["JPY", "CNY"].contains(&code),
        _ => false,
    };
    is_same_currency(a, b) || stands_for(a, b) || stands_for(b, a)
}

/// A row's currency must be that of the `first` row, and any that the prices' `heading` ends in.
fn check_currency(currency: Cell, first: &str, heading: &str) -> Result<(), String> {
    let fits =
        currency.is_nil() || currency_in(heading).is_none_or(|headed| may_be_same_currency(headed, currency.text));
    // As in `USD x1000`. Digits alone are a currency's number.
    let has_factor = currency.text.contains(char::is_numeric) && !is_digits(currency.text);
    if !is_same_currency(first, currency.text) {
        Err(currency.complaint("is not that of the lines above: give all prices in one"))
    } else if has_factor || states_a_scale(currency.text) {
        Err(currency.complaint("gives the prices a scale: write each in full"))
    } else if !fits {
        Err(currency.complaint(&format!("is not that of the heading {}: correct one of them", quoted(heading))))
    } else {
        Ok(())
    }
}

/// Any time of the day will do.
fn check_date(date: Cell, day: Option<Date>, heading: &str) -> Result<(), String> {
    let doubt = match (Written::parse(date.text), day) {
        _ if date.is_nil() => return Ok(()),
        (Ok(it), _) if it.is_ambiguous() => "could have its day or its month first: write it as 2026-12-31".into(),
        (Ok(it), Some(day)) if it.may_be_on(day) => return Ok(()),
        (Err(_), Some(day)) if may_be_day(date.text, day) => return Ok(()),
        (_, Some(day)) => format!("is not the bound's day, {day}: give the prices of that day"),
        (_, None) => "cannot be checked, since the bound has no date".into(),
    };
    Err(date.complaint(&format!(
        "{doubt}. Or, if these will do, have their dates ignored \
         (--ignore-columns {})",
        argument(&[OF_PRICES, heading].concat().replace(',', " "))
    )))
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
    let options = options.beside(unused, OF_EXCLUDED, &EXCLUDED);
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
