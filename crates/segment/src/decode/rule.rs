//! One event of an ABI: which raw events it takes, and where its columns are in them.

use super::types::{Padding, Scalar, Type, Word, address, check_sequence};
use super::{Failure, names::snake_case, scope::Scope};
use crate::Shape;
use crate::table::{Kind, Source};
use alloy_primitives::keccak256;
use corvid::body::{Event, MAX_TOPICS};

/// Columns in one table, under PostgreSQL's limit of 1,600.
const MAX_FIELDS: usize = 1000;

#[derive(Debug)]
pub(crate) struct Rule {
    pub topic0: Word,
    pub fields: Vec<Field>,
    /// Whether an earlier rule has the same signature and as many topics, and so may take its events first.
    pub is_shadowed: bool,
    pub scope: Scope,
    /// The types of its topics after the first, and of its data.
    pub topics: Vec<Scalar>,
    pub data: Vec<Type>,
    indexed: Vec<bool>,
    head_bytes: usize,
    /// Bit n is set if the nth topic must be an address.
    address_topics: u8,
    /// Whether its topics need no other check, and its data is all scalars, as in most events.
    is_plain: bool,
    /// The words of plain data that have padding, each under its number.
    padded: Vec<(usize, Padding)>,
}

/// A column to be, under its name in the ABI.
#[derive(Clone, Debug)]
pub(crate) struct Field {
    pub name: String,
    pub kind: Kind,
    pub source: Source,
}

impl Rule {
    pub fn new(event: &alloy_json_abi::Event) -> Result<Self, String> {
        let (mut topics, mut data, mut fields, mut head_bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut types = Vec::new();
        for (nth, input) in event.inputs.iter().enumerate() {
            let kind = Type::parse(&input.ty, &input.components, 0)?;
            let name = if input.name.is_empty() { format!("arg{nth}") } else { input.name.clone() };
            types.push(kind.to_string());
            if input.indexed {
                // Whatever does not fit a topic stands there as its hash.
                let scalar = if let Type::Scalar(scalar) = kind { scalar } else { Scalar::FixedBytes(32) };
                topics.push(scalar);
                fields.push(Field { name, kind: scalar_kind(scalar), source: Source::Topic(topics.len(), scalar) });
            } else {
                flatten(name, &kind, Vec::new(), head_bytes, &mut fields);
                head_bytes += kind.head_bytes();
                data.push(kind);
            }
        }
        if topics.len() >= MAX_TOPICS {
            return Err(format!("it has more than {} indexed fields", MAX_TOPICS - 1));
        }
        if fields.len() > MAX_FIELDS {
            return Err(format!("it has more than {MAX_FIELDS} fields"));
        }
        let padding = |(nth, kind): (usize, &Type)| match kind {
            Type::Scalar(scalar) if !scalar.fills_word() => Some((nth, scalar.padding())),
            _ => None,
        };
        Ok(Self {
            topic0: keccak256(format!("{}({})", event.name, types.join(","))).0,
            indexed: event.inputs.iter().map(|input| input.indexed).collect(),
            is_shadowed: false,
            scope: Scope::default(),
            address_topics: (1..).zip(&topics).map(|(nth, scalar)| u8::from(*scalar == Scalar::Address) << nth).sum(),
            is_plain: topics.iter().all(|scalar| scalar.fills_word() || *scalar == Scalar::Address)
                && data.iter().all(|kind| matches!(kind, Type::Scalar(_))),
            padded: data.iter().enumerate().filter_map(padding).collect(),
            fields,
            topics,
            data,
            head_bytes,
        })
    }

    /// Whether both take the same raw events, whatever they call the fields.
    pub fn is_same_as(&self, other: &Rule) -> bool {
        self.topic0 == other.topic0 && self.indexed == other.indexed
    }

    /// Whether both would give their columns the same names.
    pub fn names_fields_as(&self, other: &Rule) -> bool {
        let name = |field: &Field| snake_case(&field.name);
        self.fields.iter().map(name).eq(other.fields.iter().map(name))
    }

    #[inline]
    pub fn is_signature_of(&self, event: &Event<'_>) -> bool {
        event.topics.first().is_some_and(|topic0| *topic0 == self.topic0)
    }

    pub fn topic_count(&self) -> usize {
        self.topics.len() + 1
    }

    /// Whether every event of a shape passes [`Rule::check`]: its words need no look, or are stored as addresses.
    pub fn fits_all(&self, shape: &Shape) -> bool {
        self.paddings(shape).is_some_and(|paddings| paddings.is_empty())
    }

    /// The paddings with which an event of a shape passes [`Rule::check`], if nothing else decides that. Each comes with the
    /// place of its word among the event's numbers.
    pub fn paddings(&self, shape: &Shape) -> Option<Vec<(usize, &Padding)>> {
        let fits = (shape.topic0, usize::from(shape.topics), shape.data_len as usize)
            == (self.topic0, self.topic_count(), self.head_bytes)
            && self.is_plain
            && u32::from(self.address_topics >> 1) & !shape.addresses == 0;
        let mut paddings = fits.then(Vec::new)?;
        for (nth, padding) in &self.padded {
            let slot = self.topics.len() + nth;
            let onward = shape.addresses.checked_shr(slot as u32).unwrap_or(0);
            if onward & 1 == 0 {
                paddings.push((slot - (shape.addresses.count_ones() - onward.count_ones()) as usize, padding));
            } else if self.data[*nth] != Type::Scalar(Scalar::Address) {
                return None;
            }
        }
        Some(paddings)
    }

    /// Checks all of an event but its first topic.
    #[inline]
    pub fn check(&self, event: &Event<'_>) -> Result<(), Failure> {
        if event.topics.len() != self.topic_count() {
            return Err(Failure::TopicCount);
        }
        let is_dirty = |nth: usize| u8::from(address(&event.topics[nth.min(self.topics.len())]).is_none()) << nth;
        if self.is_plain
            && event.data.len() == self.head_bytes
            && (is_dirty(1) | is_dirty(2) | is_dirty(3)) & self.address_topics == 0
            && self.padded.iter().all(|(nth, padding)| padding.is_in(&event.data.as_chunks().0[*nth]))
        {
            return Ok(());
        }
        self.walk(event)
    }

    fn walk(&self, event: &Event<'_>) -> Result<(), Failure> {
        self.topics.iter().zip(&event.topics[1..]).try_for_each(|(scalar, topic)| scalar.check(topic))?;
        let len = check_sequence(self.data.iter(), self.head_bytes, event.data)?;
        if len == event.data.len() { Ok(()) } else { Err(Failure::DataLong) }
    }
}

/// Makes a field of a value whose head is at byte `at` after `hops`, or one of each member if it is a tuple.
fn flatten(name: String, kind: &Type, mut hops: Vec<usize>, mut at: usize, fields: &mut Vec<Field>) {
    if kind.is_dynamic() {
        hops.push(std::mem::take(&mut at));
    }
    let column = match kind {
        Type::Scalar(scalar) => scalar_kind(*scalar),
        Type::Bytes => Kind::Bytes,
        Type::String | Type::Array(..) => Kind::Text,
        Type::Tuple(members) => {
            for (nth, (member_name, member)) in members.iter().enumerate() {
                let suffix = if member_name.is_empty() { nth.to_string() } else { member_name.clone() };
                flatten(format!("{name}_{suffix}"), member, hops.clone(), at, fields);
                at += member.head_bytes();
            }
            return;
        }
    };
    fields.push(Field { name, kind: column, source: Source::Field { hops, at, kind: kind.clone() } });
}

fn scalar_kind(scalar: Scalar) -> Kind {
    match scalar {
        Scalar::Address => Kind::Address,
        Scalar::Bool => Kind::Bool,
        Scalar::Uint(..8) | Scalar::Int(..=8) => Kind::Int64,
        Scalar::Uint(size) => Kind::Uint(u16::from(size) * 8),
        Scalar::Int(size) => Kind::Int(u16::from(size) * 8),
        Scalar::FixedBytes(32) => Kind::Hash,
        Scalar::FixedBytes(_) | Scalar::Function => Kind::Bytes,
    }
}

#[cfg(test)]
mod tests {
    use crate::pages::{Content, File};
    use crate::{Decoder, Discrepancy, SealError, seal};
    use corvid_sim::{Profile, Simulator};
    use std::sync::Arc;

    /// Sealing checks outcomes with the very code that made them, so it passes both faults.
    #[test]
    fn the_audit_finds_a_fault_in_the_check_of_an_encoding() {
        let dir = tempfile::tempdir().unwrap();
        let profile = Profile::parse("history_blocks = 64\nhistory_events = 6000\n[mix]\nmalformed = 10.0").unwrap();
        let chain = Simulator::open(profile, dir.path()).unwrap();
        let blocks: Vec<_> = chain.blocks(corvid::Span::new(0, 64)).collect();
        let audit = |spoil: fn(&mut Decoder)| {
            let mut decoder = Decoder::new(Default::default(), []).unwrap();
            spoil(&mut decoder);
            let decoder = Arc::new(decoder);
            let sealed = seal(&blocks, &[], std::slice::from_ref(&decoder)).unwrap();
            let scope = (&sealed.summary).into();
            let events = File::whole(&sealed.events, Content::Events, scope).unwrap();
            match seal::audit(&events, scope, &[(decoder, None)], &Default::default()) {
                Ok(_) => None,
                Err(SealError::AntiJoin { found, .. }) => Some(found),
                Err(error) => panic!("{error}"),
            }
        };
        assert_eq!(audit(|_| ()), None);
        assert_eq!(audit(|it| it.rules[1].head_bytes *= 2), Some(Discrepancy::WronglySkipped));
        assert_eq!(audit(|it| it.rules[0].address_topics = 0), Some(Discrepancy::WronglyDecoded));
    }
}
