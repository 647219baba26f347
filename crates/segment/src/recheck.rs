//! The audit's second opinion on decoding. It tries every event, and shares neither the anti-join's shortcut by shape nor
//! the decoder's check of an encoding.
//!
//! The decoder follows an event's offsets and masks its padding. This writes the values out again, with offsets and
//! padding of its own making, and an event fits a rule if that gives the same bytes.

use crate::decode::types::{Scalar, Type, WORD, Word};
use crate::decode::{Code, Right, Rule};
use crate::events::{Page, Unpacked};
use crate::{Decoder, Discrepancy, Outcome, SealError};
use corvid::{U256, body::Event};

/// Checks that each event of a page that was read whole is in the table that should take it, or in none if none should.
pub fn page(decoder: &Decoder, page: &Page, codes: &[Code]) -> Result<(), SealError> {
    let rules_of = |topic0| (0..).zip(decoder.all_rules()).filter(|(_, rule)| rule.topic0 == topic0).collect();
    let rules: Vec<Vec<(u32, &Rule)>> = page.layouts.iter().map(|layout| rules_of(layout.shape.topic0)).collect();
    let (numbers, mut room, mut written) = (Vec::from_iter(0..page.cut.events), Unpacked::default(), Vec::new());
    for (number, event) in page.events(&numbers, &mut room)?.into_iter().enumerate() {
        let right = |rule: &Rule| rule.scope.right_to(event.contract);
        let mut rules = rules[page.shapes[number] as usize].iter();
        let first = rules.find(|(_, rule)| right(rule) != Right::None && fits(rule, &event, &mut written));
        let due = first.filter(|(_, rule)| right(rule) == Right::Sole).map(|&(table, _)| Outcome::Decoded(table));
        let stored = codes[number].outcome().filter(|_| !codes[number].is_skip());
        if stored != due {
            let found = if stored.is_some() { Discrepancy::WronglyDecoded } else { Discrepancy::WronglySkipped };
            return Err(SealError::AntiJoin {
                version: decoder.version(),
                position: page.position(number as u32),
                found,
            });
        }
    }
    Ok(())
}

fn fits(rule: &Rule, event: &Event<'_>, written: &mut Vec<u8>) -> bool {
    written.clear();
    event.topics.len() == 1 + rule.topics.len()
        && rule.topics.iter().zip(&event.topics[1..]).all(|(&scalar, topic)| cleaned(scalar, topic) == *topic)
        && write_sequence(rule.data.iter(), event.data, written).is_some()
        && written == event.data
}

/// Appends the canonical encoding of the value that stands at the same place in `data`. `None` if `data` ends too soon.
fn write(kind: &Type, data: &[u8], out: &mut Vec<u8>) -> Option<()> {
    match kind {
        Type::Scalar(scalar) => out.extend(cleaned(*scalar, data.get(out.len()..)?.first_chunk()?)),
        Type::Bytes | Type::String => {
            let len = write_length(data, out)?;
            out.extend(data.get(out.len()..)?.get(..len)?);
            out.resize(out.len().next_multiple_of(WORD), 0);
        }
        Type::Array(element, len) => {
            let len = len.or_else(|| write_length(data, out))?;
            write_sequence(std::iter::repeat_n(&**element, len), data, out)?;
        }
        Type::Tuple(members) => write_sequence(members.iter().map(|(_, member)| member), data, out)?,
    }
    Some(())
}

fn write_length(data: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let word: Word = *data.get(out.len()..)?.first_chunk()?;
    out.extend(word);
    U256::from_be_bytes(word).try_into().ok()
}

fn write_sequence<'a>(members: impl Iterator<Item = &'a Type>, data: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let (start, mut tails) = (out.len(), Vec::new());
    for member in members {
        if has_tail(member) {
            tails.push((out.len(), member));
            out.extend(data.get(out.len()..)?.get(..WORD)?);
        } else {
            write(member, data, out)?;
        }
    }
    for (head, member) in tails {
        let offset: Word = U256::from(out.len() - start).to_be_bytes();
        out[head..head + WORD].copy_from_slice(&offset);
        write(member, data, out)?;
    }
    Some(())
}

fn has_tail(kind: &Type) -> bool {
    match kind {
        Type::Scalar(_) => false,
        Type::Bytes | Type::String => true,
        Type::Array(element, len) => len.is_none() || has_tail(element),
        Type::Tuple(members) => members.iter().any(|(_, member)| has_tail(member)),
    }
}

/// The word as a contract would write the value that it holds.
fn cleaned(scalar: Scalar, word: &Word) -> Word {
    let (value, spare_bits) = (U256::from_be_bytes(*word), |bytes: u8| 256 - 8 * usize::from(bytes));
    let value = match scalar {
        Scalar::Bool => U256::from(!value.is_zero()),
        Scalar::Address => value << spare_bits(20) >> spare_bits(20),
        Scalar::Uint(size) => value << spare_bits(size) >> spare_bits(size),
        Scalar::Int(size) => (value << spare_bits(size)).arithmetic_shr(spare_bits(size)),
        Scalar::FixedBytes(size) => value >> spare_bits(size) << spare_bits(size),
        Scalar::Function => value >> spare_bits(24) << spare_bits(24),
    };
    value.to_be_bytes()
}
