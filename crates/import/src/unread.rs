//! Text that stands outside a file's table, and so is not read. It could change what the table means, in any language, so
//! the user must name it.

use crate::cell::{argument, quoted};
use crate::header::words;
use crate::{ImportError, Options};
use foldhash::HashSet;

/// The most text that a refusal offers to ignore. It has to fit in a message and in a URL.
const MAX_OFFERED_BYTES: usize = 12 << 10;

/// Text with no letter, digit or sign of a unit, such as a rule of dashes, says nothing.
pub fn says_something(text: &str) -> bool {
    words(text).next().is_some()
}

/// What the user has named.
pub struct Ignored<'a> {
    options: &'a Options,
    words: HashSet<String>,
}

impl<'a> Ignored<'a> {
    pub fn by(options: &'a Options) -> Self {
        Self { options, words: options.ignore_text.iter().map(|it| words(it).collect()).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn has(&self, text: &str) -> bool {
        self.words.contains(&words(text).collect::<String>())
    }

    /// Refuses the file unless all `texts`, each with its line, are named. `doubt` says what the first that is not could mean.
    pub fn check(&self, texts: impl IntoIterator<Item = (u64, String)>, doubt: &str) -> Result<(), ImportError> {
        let mut seen = HashSet::<String>::default();
        let unnamed = texts.into_iter().filter(|(_, text)| !self.has(text) && seen.insert(words(text).collect()));
        let (lines, texts): (Vec<_>, Vec<_>) = unnamed.unzip();
        let Some(&line) = lines.first() else { return Ok(()) };
        Err(ImportError::at(line, format!("{} is not read, and {doubt}. {}", quoted(&texts[0]), self.advice(&texts))))
    }

    /// The ways out for `texts`. The option that it spells out also has what was named before.
    pub fn advice(&self, texts: &[String]) -> String {
        let Options { ignore_text, scope, .. } = self.options;
        let named = scope.all_text.as_deref().unwrap_or(ignore_text).iter().cloned();
        let all = named
            .chain(texts.iter().map(|text| [scope.prefix, text].concat()))
            .map(|text| text.replace(Options::BETWEEN_TEXTS, " "));
        let all = all.collect::<Vec<_>>().join(&Options::BETWEEN_TEXTS.to_string());
        let more = if texts.len() > 1 { format!(", and {} more", texts.len() - 1) } else { "".into() };
        match all.len() {
            0..=MAX_OFFERED_BYTES => format!(
                "Correct or remove it{more}. Or, if the table means the same without, give the text to ignore \
                 (--ignore-text {})",
                argument(&all)
            ),
            _ => format!("Correct or remove it{more}: there is too much to ignore"),
        }
    }
}
