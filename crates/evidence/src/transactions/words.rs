//! What a verdict says of matched transactions, and of a policy.

use super::Transactions;
use corvid::B256;
use reconciliation::Policy;
use reconciliation::transactions::Netting;

impl Transactions {
    /// What a replay takes as given.
    pub(crate) fn attested(&self) -> Vec<String> {
        let Self { zone, terms, until_block, until_hash, .. } = self;
        let dates = format!(
            "The file's dates were read in the zone {zone:?}, unless they had their own. A row with no hash may lie {} days \
             from its movement.",
            terms.window_days
        );
        let horizon = format!("No movement was looked for after block {until_block}, whose hash is {until_hash}.");
        let netting = terms.netting.map(|netting| {
            let most = if netting == Netting::Day { "a day" } else { "one transaction at most" };
            format!("The user stated that a row may be the net amount of {most}.")
        });
        [dates, horizon].into_iter().chain(netting).collect()
    }
}

/// What the policy rests on.
pub fn attested(Policy { places, truncated, threshold, prices_sha256, exclude_sha256, .. }: &Policy) -> String {
    let kept = if *truncated { "cut" } else { "rounded" };
    let from_file = |what: &str, sha256: B256| format!(" The {what} come from the file whose SHA-256 is {sha256:x}.");
    let parts = [
        places.map(|places| format!(" The books are {kept} to {places} decimal places.")),
        threshold.as_ref().map(|most| format!(" A difference that is worth less than {most} is immaterial.")),
        prices_sha256.map(|sha256| from_file("prices", sha256)),
        exclude_sha256.map(|sha256| from_file("excluded tokens", sha256)),
    ];
    format!(
        "The user chose a policy, which goes by the cluster's decimals.{}",
        String::from_iter(parts.into_iter().flatten())
    )
}
