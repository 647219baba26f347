//! PostgreSQL's patterns for times, as `strftime` formats. DataFusion would print them as they are.

use crate::error::invalid;
use datafusion::common::Result;

/// These are read as well as written.
const READ: [(&str, &str); 7] =
    [("YYYY", "%Y"), ("HH24", "%H"), ("MM", "%m"), ("DD", "%d"), ("MI", "%M"), ("SS", "%S"), ("Mon", "%b")];
const ONLY_WRITTEN: [(&str, &str); 17] = [
    ("FMMonth", "%B"),
    ("FMDay", "%A"),
    ("FMMM", "%-m"),
    ("FMDDD", "%-j"),
    ("FMDD", "%-d"),
    ("IYYY", "%G"),
    ("HH12", "%I"),
    ("DDD", "%j"),
    ("YY", "%y"),
    ("Dy", "%a"),
    ("IW", "%V"),
    ("HH", "%I"),
    ("MS", "%3f"),
    ("US", "%6f"),
    ("AM", "%p"),
    ("PM", "%p"),
    ("Q", "%q"),
];

/// For `to_char`.
pub(super) fn to_write(format: &str) -> Result<String> {
    translated(format, &[&READ[..], &ONLY_WRITTEN].concat())
}

/// For `to_date` and `to_timestamp`.
pub(super) fn to_read(format: &str) -> Result<String> {
    // A fraction is read only at the end, where no other field can take some of its digits.
    match [(".US", ".%6f"), (".MS", ".%3f")].iter().find_map(|(end, it)| Some((format.strip_suffix(end)?, it))) {
        Some((whole, fraction)) if !whole.is_empty() => Ok(translated(whole, &READ)? + fraction),
        _ => translated(format, &READ),
    }
}

fn translated(mut rest: &str, patterns: &[(&str, &str)]) -> Result<String> {
    let mut format = String::new();
    loop {
        // The case of a name's pattern is that of the name.
        let is_next = |(pattern, translation): &&(&str, &str)| {
            let is_number = !translation.ends_with(['a', 'A', 'b', 'B', 'p']);
            rest.starts_with(pattern) || is_number && rest.starts_with(&pattern.to_lowercase())
        };
        let known = patterns.iter().filter(is_next).max_by_key(|(pattern, _)| pattern.len());
        let is_seconds_of_day = rest.starts_with("SSSS") || rest.starts_with("ssss");
        let (translation, length) = match (known, rest.strip_prefix('"').and_then(|quoted| quoted.split_once('"'))) {
            (Some((pattern, translation)), _) if !is_seconds_of_day => (*translation, pattern.len()),
            (_, Some((quoted, _))) if !quoted.contains(['\\', '%']) => (quoted, quoted.len() + 2),
            _ if rest.starts_with([' ', '-', '/', ':', '.', ',', '_']) => (&rest[..1], 1),
            _ => return invalid!(Unsupported: "there is no pattern for '{rest:.20}'"),
        };
        format.push_str(translation);
        rest = &rest[length..];
        if rest.is_empty() {
            return Ok(format);
        }
    }
}
