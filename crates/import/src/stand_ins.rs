//! Tells a name from what stands in for one: a ditto mark, or what a formula left.

use crate::names::QUOTATION_MARKS;
use crate::number::is_digits;

pub const NO_NAME: &str = "is no name, but a ditto mark or what a formula left: write the name out";

/// Spreadsheets' errors, without the `#` and the punctuation: the English ones, and then those of a failed look-up, a lost
/// reference, a wrong value and an unknown function in other languages. Those with a slash, such as `#N/A`, need no entry.
const ERRORS: &str = "BLOCKED BUSY CALC CONNECT ERROR FIELD GETTING_DATA NAME NULL NUM REF SPILL UNKNOWN VALUE \
    HIÁNYZIK NEDOSTUPNÝ NENÍ_K_DISPOZICI NV PUUTTUU SAKNAS YOK \
    ADR BAŞV BEZUG HIV ODKAZ REFERENCE REFERENS RIF VERW VIITTAUS ССЫЛКА \
    ARG ARVO DEĞER ÉRTÉK HODNOTA VALEUR VALOR VALORE VÄRDEFEL VERDI VÆRDI WAARDE WERT ЗНАЧ \
    NAAM NAMN NAVN NÁZEV NAZWA NÉV NIMI NOM NOMBRE NOME ИМЯ";

/// What is typed, or autocorrected, for a ditto mark beside the quotation marks.
const DITTO_MARKS: &str = "'`´‘’‚‟′″«»〃＂";

pub fn is_stand_in(text: &str) -> bool {
    // Add-ins put words after the error, as in `#N/A Invalid Security`.
    let is_error = |code: &str| {
        let word = code.trim_matches(['¡', '¿', '!', '?']);
        word.contains('/') || word.ends_with('#') || ERRORS.split(' ').any(|error| error == word)
    };
    is_ditto(text) || error_code(text).is_some_and(is_error) || text.strip_prefix("Err:").is_some_and(is_digits)
}

/// Also an error of a language that is not listed, or the 0 that a formula makes of an empty cell. A fund so named would take
/// wallets from another, whereas tokens do have such symbols.
pub fn may_be_stand_in(text: &str) -> bool {
    is_stand_in(text) || text == "0" || error_code(text).is_some_and(|code| code.ends_with(['!', '?']))
}

/// The word in capitals that follows a leading `#`.
fn error_code(text: &str) -> Option<&str> {
    let code = text.strip_prefix('#')?.split(char::is_whitespace).next()?;
    (!code.contains(char::is_lowercase) && !code.starts_with(|c: char| c.is_ascii_digit())).then_some(code)
}

fn is_ditto(text: &str) -> bool {
    let marks = text.trim_matches(['-', '–', '—', ' ']);
    let is_mark = |c: char| QUOTATION_MARKS.contains(&c) || DITTO_MARKS.contains(c) || c == ' ';
    (!marks.is_empty() && marks.chars().all(is_mark))
        || matches!(marks, ",," | "//" | "ditto" | "dito" | "idem" | "do.")
}
