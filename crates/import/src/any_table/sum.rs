//! Adds up a column exactly, however many digits its numbers have.

use admission::Metered;

/// The sum of `numbers` that are written as in SQL, with as many places as any of them has.
pub fn sum(numbers: impl Iterator<Item = impl AsRef<str>>) -> String {
    // The signed sum of the digits in each place, counted from the point.
    let (mut whole, mut fraction) = (vec![0], Vec::new());
    for number in Metered(numbers) {
        let (sign, digits) = number.as_ref().strip_prefix('-').map_or((1, number.as_ref()), |digits| (-1, digits));
        let (before, after) = digits.split_once('.').unwrap_or((digits, ""));
        add(&mut whole, before.bytes().rev(), sign);
        add(&mut fraction, after.bytes(), sign);
    }
    let places = || fraction.iter().rev().chain(&whole).copied();
    let (sign, digits) = match carried(places()) {
        Some(digits) => ("", digits),
        None => ("-", carried(places().map(|sum| -sum)).expect("a negative sum's opposite is positive")),
    };
    let (before, after) = digits.split_at(digits.len() - fraction.len());
    format!("{sign}{:0>1}{}{after}", before.trim_start_matches('0'), if after.is_empty() { "" } else { "." })
}

fn add(sums: &mut Vec<i64>, digits: impl ExactSizeIterator<Item = u8>, sign: i64) {
    sums.resize(sums.len().max(digits.len()), 0);
    sums.iter_mut().zip(digits).for_each(|(sum, digit)| *sum += sign * i64::from(digit - b'0'));
}

/// The digits of the number that has these `sums` from its last place up, unless it is negative.
fn carried(sums: impl Iterator<Item = i64>) -> Option<String> {
    let mut carry = 0;
    let digit = |sum| {
        let all = sum + carry;
        carry = i64::div_euclid(all, 10);
        char::from(b'0' + all.rem_euclid(10) as u8)
    };
    let digits = Vec::from_iter(sums.map(digit));
    (carry >= 0).then(|| carry.to_string() + &String::from_iter(digits.iter().rev()))
}
