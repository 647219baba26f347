//! The parameters of a reconciliation, and the policy that some of them make.

use super::saving::SaveParams;
use super::transactions::MatchParams;
use crate::http::books::{BooksUpload, SideFile};
use crate::http::error::{ApiError, Result};
use crate::http::files::{FileParams, Pairs, bound_and_day, with_lists};
use crate::node::Node;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use import::{ImportError, LeftOut};
use query::Ask;
use reconciliation::{Materiality, Money, NamedWallets, Policy, Valuation, Version};
use serde::{Deserialize, de::DeserializeOwned};
use std::collections::BTreeSet;
use utoipa::IntoParams;

/// These only refuse a file, or a saved run keeps them by their values. Any other of the file or the matching may hide a break.
const NOT_OF_READING: [&str; 5] = ["file_names", "until", "window", "zone", "netting"];

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PolicyParams {
    /// The books are rounded to this many decimal places of a whole token. By default they are exact.
    places: Option<u8>,
    /// With `places`: the books drop the other places, and do not round to the nearest.
    #[serde(default)]
    truncated: bool,
    /// With the file `prices`: a difference that is worth less is immaterial.
    #[param(value_type = Option<String>)]
    threshold: Option<Money>,
    /// Allows a `threshold` that is above a tenth of the value of all that is compared.
    #[serde(default)]
    accept_threshold: bool,
    /// Adds up the rows of each fund's wallets, and compares the sums. By default each wallet is compared.
    #[serde(default)]
    pub sum_wallets: bool,
}

/// A query string with the parameters `T`, and those of the comparison.
pub struct Asked<T> {
    pub question: T,
    pub file: FileParams,
    pub policy: PolicyParams,
    pub matching: MatchParams,
    pub save: SaveParams,
    /// See [`workpapers::Method::reading`].
    pub reading: BTreeSet<String>,
}

impl<T> Asked<T> {
    /// Turns its question into another, and into the rest.
    pub fn split<U, Rest>(self, split: impl FnOnce(T) -> Result<(U, Rest)>) -> Result<(Asked<U>, Rest)> {
        let Self { question, file, policy, matching, save, reading } = self;
        split(question).map(|(question, rest)| (Asked { question, file, policy, matching, save, reading }, rest))
    }
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Asked<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let mut pairs = Pairs::of(parts)?;
        Ok(Self {
            reading: reading([pairs.given::<FileParams>()?, pairs.given::<MatchParams>()?].concat()),
            file: pairs.take()?,
            policy: pairs.take()?,
            matching: pairs.take()?,
            save: pairs.take()?,
            question: pairs.rest()?,
        })
    }
}

/// It is the same however the parameters are encoded, and in whatever order their lists are.
fn reading(given: Vec<(String, String)>) -> BTreeSet<String> {
    let mut reading = BTreeSet::new();
    for (name, value) in given.iter().filter(|(name, _)| !NOT_OF_READING.contains(&&**name)) {
        let values = match (&**name, &**value) {
            ("ignore_columns", _) => value.split(',').collect(),
            ("ignore_text", _) => value.split(import::Options::BETWEEN_TEXTS).collect(),
            ("exact_digits", "false") => Vec::new(),
            (_, value) => vec![value],
        };
        reading.extend(values.into_iter().filter(|it| !it.is_empty()).map(|it| format!("{name}={it}")));
    }
    reading
}

impl PolicyParams {
    /// Counts those of a file's `funds` that leave its column of wallets empty, unless the user wants only sums.
    pub fn with_wallet_column(
        &self,
        named: Option<NamedWallets>,
        has_column: bool,
        funds: usize,
    ) -> Option<NamedWallets> {
        if !has_column || self.sum_wallets {
            return named;
        }
        let named = named.unwrap_or_default();
        Some(NamedWallets { other_funds: (funds - named.funds.len()) as u64, ..named })
    }

    /// Reads the files that came with the books. Their dates are in `zone`.
    pub async fn valuation(
        &self,
        (node, upload): (&Node, &BooksUpload),
        (ask, zone): (Ask, &str),
        params: &FileParams,
        books: &LeftOut,
    ) -> Result<Valuation> {
        let (Self { places, truncated, threshold, accept_threshold, .. }, [prices, exclude]) = (self, &upload.beside);
        if *truncated && places.is_none() {
            return Err(ApiError::invalid("books that are truncated need their number of places (--places)"));
        }
        if threshold.as_ref().is_some_and(|it| it.is_negative() || prices.is_none()) {
            return Err(ApiError::invalid("a threshold cannot be negative, and needs a file of prices (--prices)"));
        }
        if *accept_threshold && threshold.is_none() {
            return Err(ApiError::invalid("there is no threshold to accept (--threshold)"));
        }
        let [prices_sha256, exclude_sha256] = [prices, exclude].map(|file| file.as_ref().map(|it| it.sha256));
        let policy = Policy {
            places: *places,
            truncated: *truncated,
            threshold: threshold.clone(),
            accept_threshold: *accept_threshold,
            prices_sha256,
            exclude_sha256,
        };
        let day = if prices.is_some() { bound_and_day(node, &upload.caller, (ask, zone)).await?.1 } else { None };
        let options = (&params.options(), &books.unused);
        let prices =
            read(prices, "prices", |file| with_lists(&upload.caller, ask, |it| import::prices(file, options, day, it)));
        let excluded = read(exclude, "excluded tokens", |file| {
            with_lists(&upload.caller, ask, |it| import::excluded(file, options, it))
        });
        Ok(Valuation { policy, version: Version::default(), prices: prices.await?, excluded: excluded.await? })
    }
}

/// Refuses a threshold that is out of proportion to what was compared, unless the user has accepted it.
pub fn check_threshold(materiality: Option<&Materiality>) -> Result<()> {
    let Some(scale) = materiality.filter(|it| it.lacks_consent()).and_then(Materiality::scale) else { return Ok(()) };
    Err(ApiError::invalid(format!(
        "the threshold is above a tenth of the value compared. {scale} Check that the prices are those of one whole token, in \
         the threshold's currency, and not in thousands or millions. Then lower the threshold, or accept it \
         (--accept-threshold)"
    )))
}

async fn read<T: Default>(
    file: &Option<SideFile>,
    name: &str,
    parse: impl FnOnce(&[u8]) -> std::result::Result<T, ImportError>,
) -> Result<T> {
    let Some(SideFile { content, .. }) = file else { return Ok(T::default()) };
    content.read(|file| parse(file).map_err(|error| ApiError::invalid(format!("in the {name}, {error}")))).await
}
