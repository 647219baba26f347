//! Decides whether books agree with the chain. Clients only show this.

use crate::Materiality;
use serde::{Deserialize, Serialize};

const ACCEPTED: &str = "The user accepted a threshold that is above a tenth of the value compared.";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub agrees: bool,
    /// What a reader would not see from the breaks.
    pub warnings: Vec<String>,
}

impl Verdict {
    /// `breaks` does not count the differences that are set aside.
    pub fn new(breaks: usize, materiality: Option<&Materiality>) -> Self {
        let agrees = breaks == 0 && materiality.and_then(Materiality::warning).is_none();
        Self { agrees, warnings: materiality.into_iter().flat_map(Materiality::warnings).collect() }
    }
}

impl Materiality {
    /// Those of the answer and of its certificate.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let set_aside = self.totals.iter().filter(|total| !total.class.is_break()).map(|total| {
            let worth = match total.count - total.without_price {
                0 => "None has a price".into(),
                _ => format!("The gross value of those with a price is {}", total.gross_value.in_cents()),
            };
            format!("Differences that are set aside as {}: {}. {worth}.", total.class.name(), total.count)
        });
        let accepted = self.scale().filter(|_| self.is_out_of_proportion()).map(|scale| format!("{ACCEPTED} {scale}"));
        set_aside.chain(self.warning()).chain(accepted)
    }

    /// The last of those without its figures, which are of all the funds together.
    pub fn warning_of_threshold(&self) -> Option<&'static str> {
        self.scale().filter(|_| self.is_out_of_proportion()).map(|_| ACCEPTED)
    }
}
