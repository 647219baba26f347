//! Bounds the work of a regular expression. Neither compiling one nor one search by the library can be stopped.

use crate::QueryError;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::{Input, nfa::thompson};
use regex_syntax::hir::{Hir, HirKind, Look};
use std::cell::RefCell;

/// One class of Unicode takes kilobytes to parse, and milliseconds if case is ignored.
const MAX_WIDE_CLASSES: usize = 128;
const MAX_TERMS: usize = 100_000;
/// A search may try each term at each byte. So many tries take under a second.
const MAX_TRIES: usize = 80_000_000;
/// A search by steps looks for a stop after so many.
const TRIES_AT_ONCE: usize = 10 * MAX_TERMS;

/// Refuses a pattern, in Rust's syntax, that would take long to parse.
pub(super) fn check_classes(source: &str) -> Result<(), QueryError> {
    let is_wide_end =
        |rest: &&str| rest.starts_with(|end: char| !end.is_ascii()) || matches!(rest.get(..2), Some(r"\u" | r"\U"));
    let named: usize = [r"[\p", r"[^\p", r"[\S", "[^0-9]"].map(|start| source.matches(start).count()).iter().sum();
    if named + source.split('-').skip(1).filter(is_wide_end).count() > MAX_WIDE_CLASSES {
        return Err(QueryError::Limit(format!(r"a regular expression may have {MAX_WIDE_CLASSES} classes such as \w")));
    }
    Ok(())
}

/// What a pattern may cost for each byte of a text.
pub(super) struct Work {
    pattern: Hir,
    terms: usize,
    /// Built for the first long text.
    automaton: RefCell<Option<(DFA, Cache)>>,
}

impl Work {
    pub fn of(pattern: Hir) -> Result<Self, QueryError> {
        let terms = terms(&pattern);
        if terms > MAX_TERMS {
            let limit = format!("with its repeats written out, a regular expression may have {MAX_TERMS} terms");
            return Err(QueryError::Limit(limit));
        }
        Ok(Self { pattern, terms, automaton: RefCell::default() })
    }

    pub fn pattern(&self) -> &Hir {
        &self.pattern
    }

    /// Whether the library may search `text`. Each try copies the places of all groups.
    pub fn is_brief(&self, text: &str) -> bool {
        let pattern = self.pattern.properties();
        let reach = pattern.maximum_len().filter(|_| pattern.look_set_prefix().contains(Look::Start));
        let bytes = text.len().min(reach.unwrap_or(usize::MAX));
        bytes * self.terms * (1 + pattern.explicit_captures_len() / 16) <= MAX_TRIES
    }

    /// Tests a text of any length, a byte at a time. That cannot tell a word's edge beside a letter that is not ASCII.
    pub fn is_match_by_steps(&self, text: &str) -> Result<bool, QueryError> {
        let mut kept = self.automaton.borrow_mut();
        let (automaton, cache) = match &mut *kept {
            Some(built) => built,
            none => none.insert(self.build().ok_or_else(too_long)?),
        };
        let mut state = automaton.start_state_forward(cache, &Input::new(text)).map_err(|_| too_long())?;
        for bytes in text.as_bytes().chunks(TRIES_AT_ONCE / self.terms) {
            crate::stop::check()?;
            for &byte in bytes {
                state =
                    automaton.next_state(cache, state, byte).ok().filter(|it| !it.is_quit()).ok_or_else(too_long)?;
                if state.is_match() || state.is_dead() {
                    return Ok(state.is_match());
                }
            }
        }
        Ok(automaton.next_eoi_state(cache, state).map_err(|_| too_long())?.is_match())
    }

    fn build(&self) -> Option<(DFA, Cache)> {
        let states = thompson::Compiler::new().build_from_hir(&self.pattern).ok()?;
        let config = DFA::config().unicode_word_boundary(true).skip_cache_capacity_check(true);
        let automaton = DFA::builder().configure(config).build_from_nfa(states).ok()?;
        let cache = automaton.create_cache();
        Some((automaton, cache))
    }
}

pub(super) fn too_long() -> QueryError {
    QueryError::Limit("the text is too long for this regular expression: shorten either, as with left(text, n)".into())
}

/// The characters, classes and operators of `pattern`, with its repeats written out.
fn terms(pattern: &Hir) -> usize {
    let within = pattern.kind().subs().iter().map(terms).fold(0, usize::saturating_add);
    match pattern.kind() {
        HirKind::Literal(text) => text.0.len(),
        HirKind::Repetition(repeat) => within.saturating_mul(repeat.max.unwrap_or(repeat.min).max(1) as usize),
        _ => within.saturating_add(1),
    }
}
