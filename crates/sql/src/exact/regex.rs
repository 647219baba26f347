//! Regular expressions as PostgreSQL reads and matches them.
//!
//! Rust's give other meanings to some escapes and to marks within brackets, and take the first alternative that matches
//! where PostgreSQL takes the longest.

use super::regex_work::{self, Work};
use super::{convert::strict_cast, sizes::MAX_BATCH_BYTES, sizes::MAX_CONSTANT_BYTES};
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListBuilder};
use datafusion::arrow::array::{StringArray, StringBuilder};
use datafusion::arrow::datatypes::DataType;
use regex_automata::{Anchored, Input, MatchKind, meta::Regex, util::captures::Captures, util::syntax};
use serde::{Deserialize, Serialize};
use std::{cell::Cell, sync::Arc, sync::LazyLock};

/// A search keeps the place of each group for each state of the pattern.
const MAX_GROUPS: usize = 64;

/// Each takes a text, a pattern and flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Search {
    Like,
    Groups,
    /// The first group, or the match if the pattern has none.
    Substring,
    /// It has a replacement before the flags.
    Replace,
}

impl Search {
    pub fn result_type(self) -> DataType {
        match self {
            Self::Like => DataType::Boolean,
            Self::Groups => DataType::new_list(DataType::Utf8, true),
            Self::Substring | Self::Replace => DataType::Utf8,
        }
    }

    /// An argument with one value has it for all `rows`.
    pub fn apply(self, args: &[ArrayRef], rows: usize) -> Result<ArrayRef, QueryError> {
        let texts = args.iter().map(|arg| strict_cast(arg, &DataType::Utf8)).collect::<Result<Vec<_>, _>>()?;
        let call = Call { search: self, texts, rows, budget: Budget::default() };
        Ok(match self {
            Self::Like => {
                Arc::new(BooleanArray::from(call.each(|pattern, row| pattern.is_match(call.text(0, row)).map(Some))?))
            }
            Self::Groups => {
                let mut lists = ListBuilder::new(StringBuilder::new());
                lists.extend(call.each(|pattern, row| Ok(pattern.groups(call.text(0, row))))?);
                Arc::new(lists.finish())
            }
            Self::Substring => Arc::new(StringArray::from(
                call.each(|pattern, row| Ok(pattern.groups(call.text(0, row)).and_then(|groups| groups[0])))?,
            )),
            Self::Replace => Arc::new(StringArray::from(call.each(|pattern, row| {
                let most = if call.text(3, row).contains('g') { usize::MAX } else { 1 };
                Ok(Some(pattern.replace(call.text(0, row), call.text(2, row), most)))
            })?)),
        })
    }
}

struct Call {
    search: Search,
    texts: Vec<ArrayRef>,
    rows: usize,
    budget: Budget,
}

/// What one batch may take. A search gives up once it is spent, and the batch then fails.
#[derive(Default)]
struct Budget {
    built_bytes: Cell<usize>,
}

impl Budget {
    fn spend(&self, bytes: usize) {
        self.built_bytes.update(|built| built + bytes);
    }

    /// Some patterns read the rest of the text for every match, so this is asked before each.
    fn check(&self) -> Result<(), QueryError> {
        if self.built_bytes.get() > MAX_BATCH_BYTES {
            return Err(super::sizes::too_long());
        }
        crate::stop::check()
    }
}

impl Call {
    fn text(&self, nth: usize, row: usize) -> &str {
        self.texts[nth].as_string::<i32>().value(row % self.texts[nth].len())
    }

    fn each<T>(
        &self,
        result: impl Fn(&Pattern, usize) -> Result<Option<T>, QueryError>,
    ) -> Result<Vec<Option<T>>, QueryError> {
        let mut compiled = None;
        let one = |row: usize| {
            if self.texts.iter().any(|arg| arg.is_null(row % arg.len())) {
                return Ok(None);
            }
            let written = (self.text(1, row), self.text(self.texts.len() - 1, row));
            let pattern = match compiled.take() {
                Some((last, pattern)) if last == written => pattern,
                _ => Pattern::new(written.0, written.1, self.search, &self.budget)?,
            };
            pattern.check(self.text(0, row))?;
            if self.search != Search::Like && !pattern.work.is_brief(self.text(0, row)) {
                return Err(regex_work::too_long());
            }
            let result = result(&compiled.insert((written, pattern)).1, row)?;
            self.budget.check().map(|()| result)
        };
        // One value can take minutes, so the runtime's other tasks move to another thread.
        tokio::task::block_in_place(|| (0..self.rows).map(one).collect())
    }
}

struct Pattern<'a> {
    first: Regex,
    /// Finds the longest match from where `first` found one to start.
    longest: Option<Regex>,
    work: Work,
    has_edge: bool,
    ignores_case: bool,
    budget: &'a Budget,
}

impl<'b> Pattern<'b> {
    fn new(written: &str, flags: &str, search: Search, budget: &'b Budget) -> Result<Self, QueryError> {
        if let Some(flag) =
            flags.chars().find(|&flag| !("is".contains(flag) || flag == 'g' && search == Search::Replace))
        {
            return invalid!(Unsupported: "the flag {flag} is not supported here");
        }
        if written.len() > MAX_CONSTANT_BYTES {
            return Err(QueryError::Limit(format!("a regular expression may have {MAX_CONSTANT_BYTES} bytes")));
        }
        let Translation { source, is_greedy, is_lazy, has_edge, ignores_case, groups } = Translation::of(written)?;
        let ignores_case = ignores_case || flags.contains('i');
        if ignores_case && (written.contains("[:upper:]") || written.contains("[:lower:]")) {
            return invalid!(
                Unsupported: "a pattern that ignores case cannot have [:upper:] or [:lower:]: write [:alpha:]"
            );
        }
        if is_greedy && is_lazy && search != Search::Like {
            return invalid!(
                Unsupported: "a pattern with *? or +? can have no greedy repeat and no |: use a class such as [^,]*"
            );
        }
        regex_work::check_classes(&source)?;
        let syntax = syntax::Config::new().dot_matches_new_line(true).case_insensitive(flags.contains('i'));
        let work = Work::of(syntax::parse_with(&source, &syntax).or_else(|_| wrong(written))?)?;
        let build = |kind| {
            let built = Regex::builder().configure(Regex::config().match_kind(kind)).build_from_hir(work.pattern());
            built.or_else(|_| wrong(written))
        };
        let first = build(MatchKind::LeftmostFirst)?;
        if search != Search::Like {
            super::pattern::check_groups(&source, groups, flags.contains('i'))?;
        }
        let longest = (is_greedy && search != Search::Like).then(|| build(MatchKind::All)).transpose()?;
        let pattern = Self { first, longest, work, has_edge: false, ignores_case, budget };
        pattern.check(written).map(|()| Self { has_edge, ..pattern })
    }

    /// Refuses the characters that Rust's patterns would treat in another way than PostgreSQL's.
    fn check(&self, text: &str) -> Result<(), QueryError> {
        static MARK: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"[\w--[\p{Alphabetic}\p{Nd}_]]").expect("the constant is a pattern"));
        if text.is_ascii() {
            Ok(())
        } else if self.has_edge && MARK.is_match(text) {
            invalid!(
                Unsupported: r"a word's edge is not supported in text with a combining mark: write (?:^|\W) or (?:\W|$)"
            )
        } else if let Some(rare) = text.chars().find(|&it| self.ignores_case && super::letters::is_rare_form(it)) {
            invalid!(Unsupported: "a pattern cannot ignore the case of {rare}: match lower(...) with its case")
        } else {
            Ok(())
        }
    }

    fn is_match(&self, text: &str) -> Result<bool, QueryError> {
        if self.work.is_brief(text) { Ok(self.first.is_match(text)) } else { self.work.is_match_by_steps(text) }
    }

    fn matches(&self, text: &str) -> impl Iterator<Item = Captures> {
        let mut next = Some(0);
        std::iter::from_fn(move || {
            let from = next.filter(|_| self.budget.check().is_ok())?;
            let start = self.first.find(Input::new(text).range(from..))?.start();
            let regex = self.longest.as_ref().unwrap_or(&self.first);
            let mut found = regex.create_captures();
            regex.search_captures(&Input::new(text).range(start..).anchored(Anchored::Yes), &mut found);
            let end = found.get_match()?.end();
            next = if end > start { Some(end) } else { text[end..].chars().next().map(|c| end + c.len_utf8()) };
            Some(found)
        })
    }

    fn groups<'a>(&self, text: &'a str) -> Option<Vec<Option<&'a str>>> {
        let found = self.matches(text).next()?;
        let groups = found.iter().skip(usize::from(found.group_len() > 1));
        let groups = groups.inspect(|group| self.budget.spend(group.map_or(0, |group| group.len())));
        Some(groups.map(|group| group.map(|group| &text[group])).collect())
    }

    fn replace(&self, text: &str, replacement: &str, most: usize) -> String {
        let (mut out, mut copied) = (String::new(), 0);
        for found in self.matches(text).take(most) {
            let Some(whole) = found.get_match() else { break };
            let group = |nth| found.get_group(nth).map_or("", |group| &text[group]);
            out.push_str(&text[std::mem::replace(&mut copied, whole.end())..whole.start()]);
            let (mut rest, length_before) = (replacement, out.len());
            while let Some((before, after)) = rest.split_once('\\') {
                let (inserted, length) = match after.bytes().next() {
                    Some(digit @ b'1'..=b'9') => (group(usize::from(digit - b'0')), 1),
                    Some(b'&') => (group(0), 1),
                    next => ("\\", usize::from(next == Some(b'\\'))),
                };
                out.extend([before, inserted]);
                rest = &after[length..];
            }
            out.push_str(rest);
            self.budget.spend(out.len() - length_before);
        }
        out + &text[copied..]
    }
}

fn wrong<T>(pattern: &str) -> Result<T, QueryError> {
    invalid!("'{pattern:.100}' is a wrong or unsupported regular expression")
}

/// A pattern in Rust's syntax.
#[derive(Default)]
struct Translation {
    source: String,
    is_greedy: bool,
    is_lazy: bool,
    has_edge: bool,
    ignores_case: bool,
    groups: usize,
}

impl Translation {
    fn of(pattern: &str) -> Result<Self, QueryError> {
        let (mut out, mut rest, mut is_in_class) = (Self::default(), pattern, false);
        while let Some(next) = rest.chars().next() {
            let through = |end: &str| rest.find(end).map_or(rest, |at| &rest[..at + end.len()]);
            let mut taken = &rest[..next.len_utf8()];
            let mut written = None;
            let is_supported = match (next, is_in_class) {
                ('\\', _) => {
                    taken = &rest[..rest.ceil_char_boundary(2)];
                    written = super::letters::class(taken).or_else(|| escape(taken));
                    out.has_edge |= taken.ends_with(['y', 'Y', 'm', 'M']);
                    written.is_some()
                }
                ('[', false) => {
                    taken = ["[^]", "[]", "["].into_iter().find(|start| rest.starts_with(start)).unwrap_or(taken);
                    is_in_class = true;
                    true
                }
                ('[', true) if rest[1..].starts_with([':', '.', '=']) => {
                    taken = through(":]");
                    written = super::letters::class(taken);
                    written.is_some()
                }
                ('[' | '&' | '~', true) => {
                    out.source.push('\\');
                    true
                }
                (_, true) => {
                    is_in_class = next != ']';
                    !rest.starts_with("--")
                }
                ('(', false) if rest.starts_with("(?") => {
                    taken = "(?";
                    out.ignores_case |= rest[2..].trim_start_matches('s').starts_with('i');
                    rest[2..].trim_start_matches(['i', 's']).starts_with([':', ')'])
                }
                ('(', false) if out.groups == MAX_GROUPS => {
                    return Err(QueryError::Limit(format!("a regular expression may have {MAX_GROUPS} groups")));
                }
                ('(', false) => {
                    out.groups += 1;
                    true
                }
                ('{', false) if through("}").contains(|c: char| !c.is_ascii_digit() && !"{,}".contains(c)) => false,
                ('*' | '+' | '?' | '{' | '|', false) => {
                    taken = if next == '{' { through("}") } else { taken };
                    if next != '|' && rest[taken.len()..].starts_with('?') {
                        (taken, out.is_lazy) = (&rest[..=taken.len()], true);
                    } else {
                        out.is_greedy |= next != '{' || taken.contains(',');
                    }
                    next == '|' || !out.source.is_empty()
                }
                _ => true,
            };
            if !is_supported {
                return invalid!(
                    Unsupported: r"a regular expression cannot have '{rest:.12}' here. A word's edge is \y"
                );
            }
            out.source.push_str(written.unwrap_or(taken));
            rest = &rest[taken.len()..];
        }
        Ok(out)
    }
}

/// PostgreSQL's `\b` is a backspace, which few users expect, and its `\x` takes any number of digits.
fn escape(written: &str) -> Option<&str> {
    Some(match written[1..].chars().next()? {
        'y' => r"\b",
        'Y' => r"\B",
        'm' => r"\<",
        'M' => r"\>",
        'Z' => r"\z",
        '<' | '>' => &written[1..],
        other if "AafnrtvuU".contains(other) || !other.is_alphanumeric() => written,
        _ => return None,
    })
}
