//! Reads the amounts of a books file, in the unit and with the decimal mark that its compared rows show.

use super::lists::TokenNames;
use super::{File, Unit};
use crate::cell::Cell;
use crate::number::{Mark, Notation, Number};
use crate::split;
use corvid::Asset;
use holdings::Amount;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What the numbers of a row are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Figure {
    Amount,
    /// Of items, which shows nothing of the unit.
    Count,
    Total,
    /// Of a fund that is not asked about. Its rows may come from another program, so they show nothing of the others.
    LeftOut,
}

pub struct Amounts<'a> {
    file: File<'a>,
    stated: Option<Unit>,
    /// Whether some amount has shown that all are whole tokens. Only zeros can have come before it.
    is_in_tokens: AtomicBool,
    survey: OnceLock<Survey>,
}

impl<'a> Amounts<'a> {
    pub fn new(file: File<'a>, stated: Option<Unit>) -> Self {
        Self { file, stated, is_in_tokens: AtomicBool::new(false), survey: OnceLock::new() }
    }

    pub fn assumed_unit(&self) -> Option<Unit> {
        self.stated.is_none().then(|| self.assumed())
    }

    fn assumed(&self) -> Unit {
        if self.is_in_tokens.load(Relaxed) { Unit::Tokens } else { Unit::Base }
    }

    /// The most digits that any amount has after its decimal mark.
    pub fn places(&self) -> usize {
        self.survey().places
    }

    /// The refusal of an amount whose thousands or fraction could be the next cell. Base units have no fraction.
    pub fn split(&self, cell: Cell) -> Option<String> {
        let may_be_thousands = split::may_be_thousands(cell.text, cell.may_go_on?);
        match self.stated {
            Some(Unit::Base) if !may_be_thousands => None,
            None if !may_be_thousands => {
                Some(format!("{}. Or state that the amounts are base units (--unit base)", cell.split()?))
            }
            _ => cell.split(),
        }
    }

    pub fn as_written<'c>(&self, cell: Cell<'c>) -> Result<Number<'c>, String> {
        cell.number()?.settled(|| self.survey().mark).map_err(|cause| cell.complaint(cause))
    }

    /// The same for any row, as a total adds it up.
    pub fn as_term<'c>(&self, cell: Cell<'c>, figure: Figure) -> Result<Number<'c>, String> {
        let &Survey { mark, mark_of_others, .. } = self.survey();
        let mark = if figure == Figure::LeftOut { mark_of_others.or(mark) } else { mark.or(mark_of_others) };
        cell.number()?.settled(|| mark).map_err(|cause| cell.complaint(cause))
    }

    /// The `number` that is [written](Self::as_written) in `cell`. Items are counted, whatever the unit.
    pub fn in_base_units(
        &self,
        cell: Cell,
        number: &Number,
        asset: Asset,
        tokens: &TokenNames,
    ) -> Result<Amount, String> {
        if number.is_zero() {
            return Ok(Amount::ZERO);
        }
        if asset.token_id.is_some() {
            return cell.parse(|_| number.integer()?.ok_or("has a fraction, which a count of items cannot have"));
        }
        if self.stated.is_none() && !number.fraction.is_empty() {
            if !self.survey().is_in_tokens {
                return Err(cell.complaint(&format!("leaves the file's unit in doubt: {}", Unit::ADVICE)));
            }
            self.is_in_tokens.store(true, Relaxed);
        }
        match self.stated.unwrap_or_else(|| self.assumed()) {
            Unit::Base => cell.parse(|_| number.integer()?.ok_or("has a fraction, which a base unit cannot have")),
            Unit::Tokens => {
                let decimals = tokens.decimals(asset.token)?;
                let too_fine = || cell.complaint(&format!("has more decimal places than the token's {decimals}"));
                cell.parse(|_| number.scaled(decimals.into()))?.ok_or_else(too_fine)
            }
        }
    }

    fn survey(&self) -> &Survey {
        self.survey.get_or_init(|| Survey::of(self.file))
    }
}

/// What all of a file's amounts show together.
struct Survey {
    /// The decimal mark, if some amount shows it and none shows the other.
    mark: Option<Mark>,
    /// That of the rows that are left out.
    mark_of_others: Option<Mark>,
    /// Some amount has a fraction, so it is not in base units, and every other but zero is written in the same way.
    is_in_tokens: bool,
    places: usize,
}

impl Survey {
    fn of(file: File) -> Self {
        let ([mut shown, mut shown_by_totals, mut shown_by_others], mut leaves_out, mut places) =
            ([[false; 2]; 3], false, 0);
        // For each mark that the file may turn out to have.
        let (mut has_fraction, mut has_bare) = ([false; 2], [false; 2]);
        // What is wrong with the file is reported by the pass that asked for this one.
        _ = (file.read_amounts)(file, &mut |_, cells, figure| {
            leaves_out |= figure == Figure::LeftOut;
            let shown = match figure {
                Figure::Amount | Figure::Count => &mut shown,
                Figure::Total => &mut shown_by_totals,
                Figure::LeftOut => &mut shown_by_others,
            };
            for number in cells.iter().filter(|cell| !cell.is_nil()).filter_map(|cell| cell.number().ok()) {
                places = places.max(number.fraction.len());
                if let Notation::Shows(mark) = number.notation {
                    shown[mark as usize] = true;
                }
                if figure == Figure::Amount && !number.is_zero() {
                    for mark in [Mark::Point, Mark::Comma] {
                        let is_bare =
                            number.fraction.is_empty() || number.notation == Notation::Ambiguous(mark.other());
                        has_bare[mark as usize] |= is_bare;
                        has_fraction[mark as usize] |= !is_bare && number.is_fractional();
                    }
                }
            }
            Ok(())
        });
        // A total may be that of another fund's rows.
        if !leaves_out {
            shown = [0, 1].map(|nth| shown[nth] || shown_by_totals[nth]);
        }
        let [mark, mark_of_others] = [shown, shown_by_others].map(|shown| {
            [Mark::Point, Mark::Comma].into_iter().find(|&mark| shown[mark as usize] && !shown[mark.other() as usize])
        });
        // With no mark, an ambiguous amount is refused, and all others count alike under both.
        let nth = mark.unwrap_or(Mark::Point) as usize;
        Self { mark, mark_of_others, is_in_tokens: has_fraction[nth] && !has_bare[nth], places }
    }
}
