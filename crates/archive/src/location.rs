//! Where an archive is, as the command line and the configuration write it.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Location {
    Folder(PathBuf),
    /// The prefix has no slash at either end, and may be empty.
    Bucket {
        name: String,
        prefix: String,
    },
}

impl Location {
    /// A place inside this one.
    pub fn join(&self, part: &str) -> Self {
        match self {
            Self::Folder(path) => Self::Folder(path.join(part)),
            Self::Bucket { name, prefix } => {
                Self::Bucket { name: name.clone(), prefix: format!("{prefix}/{part}").trim_matches('/').into() }
            }
        }
    }

    /// The same place, if a relative path is from `base`.
    pub fn seen_from(&self, base: &Path) -> Self {
        match self {
            Self::Folder(path) => Self::Folder(base.join(path)),
            bucket => bucket.clone(),
        }
    }
}

impl std::str::FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some(rest) = text.strip_prefix("s3://") else {
            // A mistyped URL must not become a folder on one node's own disk.
            let is_url = text.split('/').next().is_some_and(|first| first.contains(':'));
            return match text.is_empty() || is_url {
                true => Err(format!("the archive `{text}` is neither a folder nor s3://BUCKET/PREFIX")),
                false => Ok(Self::Folder(text.into())),
            };
        };
        let rest = rest.strip_suffix('/').unwrap_or(rest);
        let is_plain = |part: &str| {
            !matches!(part, "" | "." | "..") && part.chars().all(|c| c.is_ascii_alphanumeric() || "-_.=".contains(c))
        };
        if !rest.split('/').all(is_plain) {
            return Err(format!("in {text}, the bucket and each part of the prefix need letters, digits, - _ . or ="));
        }
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        Ok(Self::Bucket { name: name.into(), prefix: prefix.into() })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket { name, prefix } if prefix.is_empty() => write!(f, "s3://{name}"),
            Self::Bucket { name, prefix } => write!(f, "s3://{name}/{prefix}"),
        }
    }
}

impl TryFrom<String> for Location {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Location> for String {
    fn from(location: Location) -> Self {
        location.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_reads_back_as_it_was_written() {
        for text in ["archive", "/mnt/a b/c:d", "s3://books", "s3://books/prod/eu-1"] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        assert_eq!("s3://books/".parse::<Location>().unwrap().join("a").to_string(), "s3://books/a");
    }

    #[test]
    fn a_mistyped_url_is_not_taken_for_a_folder() {
        for text in
            ["", "s3:/books", "S3://books", "gs://books", "https://host/books", "s3://", "s3://a//b", "s3://a/.."]
        {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }
}
