//! Knows the words that stand beside a number, for the check of scales.

use crate::header::is_unit;

const CURRENCIES: &str = "AED ARS AUD BRL CAD CHF CLP CNH CNY COP CZK DKK EGP EUR GBP HKD HUF IDR ILS INR JPY KES KRW KWD KYD \
    MXN MYR NGN NOK NZD PHP PKR PLN QAR RMB RON RUB SAR SEK SGD THB TRY TWD UAH USD VND ZAR Fr kr Rs \
    BNB BTC DAI ETH SOL USDC USDT WBTC WETH XRP";
const SCALES: &str = "k m mm mn b bn thousand million billion bp bps pct percent wei gwei";

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}

/// `USD`, `$` or `US$`.
pub fn is_currency(word: &str) -> bool {
    word.chars().count() <= 4 && (word.contains(is_unit) || is_among(CURRENCIES, word))
}

/// `bn`, or `k€`.
pub fn is_scale(word: &str) -> bool {
    is_among(SCALES, word.trim_matches(is_unit))
}
