//! The outcomes file: one decoder version's rows. Its pages are cut as the events file's are.

use crate::decode::Code;
use crate::error::bad;
use crate::pages::{Column, Content, Cut, File, List, Values, Writer};
use crate::{Damage, Decode, Discrepancy, Row, SealError};
use bytes::Bytes;
use corvid::{B256, Height, Position, Span, body::Event};

const TX_INDEX: usize = 1;
const FIRST_EVENT_INDEX: usize = 2;
const ROWS: usize = 3;
pub const OUTCOME: usize = 4;

/// Writes whatever rows a decoder gives. Positions are stored as runs, which for a sound decoder are transactions.
pub struct OutcomesWriter {
    rows: Vec<Row>,
    blocks: Vec<Height>,
    tx_index: Vec<u32>,
    first_event_index: Vec<u32>,
    run_rows: Vec<u32>,
    run_borders: Vec<usize>,
    codes: Vec<u32>,
    code_borders: Vec<usize>,
}

impl OutcomesWriter {
    pub fn new(events: usize) -> Self {
        Self {
            rows: Vec::new(),
            blocks: Vec::new(),
            tx_index: Vec::new(),
            first_event_index: Vec::new(),
            run_rows: Vec::new(),
            run_borders: vec![0],
            codes: Vec::with_capacity(events),
            code_borders: vec![0],
        }
    }

    /// Decodes the next block.
    pub fn push(
        &mut self,
        decoder: &(impl Decode + ?Sized),
        block: Height,
        events: &[Event<'_>],
    ) -> Result<(), SealError> {
        self.rows.clear();
        decoder.decode(block, events, &mut self.rows);
        let mut next = None;
        for &Row { position, outcome } in &self.rows {
            if position.block != block {
                // The file has no way to say it, and none of this block's events is there.
                let version = decoder.rules().version();
                return Err(SealError::AntiJoin { version, position, found: Discrepancy::Invented });
            }
            match self.run_rows.last_mut() {
                Some(rows) if next == Some((position.tx_index, u64::from(position.event_index))) => *rows += 1,
                _ => {
                    self.tx_index.push(position.tx_index);
                    self.first_event_index.push(position.event_index);
                    self.run_rows.push(1);
                }
            }
            next = Some((position.tx_index, u64::from(position.event_index) + 1));
            self.codes.push(outcome.code().0);
        }
        self.blocks.push(block);
        self.run_borders.push(self.run_rows.len());
        self.code_borders.push(self.codes.len());
        Ok(())
    }

    pub fn finish(self, last_hash: B256, cuts: &[Cut]) -> Bytes {
        let mut writer = Writer::new(Content::Outcomes, last_hash, 2 * self.codes.len());
        writer.row_group(
            cuts,
            &[
                Column::single("block", Values::Int64(&self.blocks)),
                Column::list("tx_index", Values::Small(&self.tx_index), &self.run_borders),
                Column::list("first_event_index", Values::Small(&self.first_event_index), &self.run_borders),
                Column::list("rows", Values::Small(&self.run_rows), &self.run_borders),
                Column::list("outcome", Values::Small(&self.codes), &self.code_borders),
            ],
        );
        writer.finish()
    }
}

/// Checks that the pages of an outcomes file and of an events file hold the same blocks and as many events.
pub fn check_cuts(outcomes: &File, events: &File) -> Result<(), Damage> {
    outcomes.directory.cuts().eq(events.directory.cuts()).then_some(()).ok_or_else(|| bad("outcomes"))
}

/// One page in full, for the anti-join.
pub struct Page {
    pub span: Span,
    tx_index: Vec<u32>,
    first_event_index: Vec<u32>,
    run_rows: List<Vec<u32>>,
    codes: List<Vec<u32>>,
}

impl Page {
    pub fn read(file: &File, page: usize) -> Result<Self, Damage> {
        let list = |column| file.number_list(page, column);
        let (tx_index, first, run_rows, codes) =
            (list(TX_INDEX)?, list(FIRST_EVENT_INDEX)?, list(ROWS)?, list(OUTCOME)?);
        if tx_index.borders != run_rows.borders || first.borders != run_rows.borders || run_rows.values.contains(&0) {
            return Err(bad("outcomes"));
        }
        let span = file.directory.pages[page].cut.span;
        Ok(Self { span, tx_index: tx_index.values, first_event_index: first.values, run_rows, codes })
    }

    /// Replaces `rows` with those stored for one of the page's blocks.
    pub fn rows(&self, block: Height, rows: &mut Vec<Row>) -> Result<(), Damage> {
        let nth = (block - self.span.start) as usize;
        let (mut runs, mut left) = (self.run_rows.row(nth), 0);
        let mut position = Position { block, tx_index: 0, event_index: 0 };
        rows.clear();
        for &code in &self.codes.values[self.codes.row(nth)] {
            if left == 0 {
                let run = runs.next().ok_or_else(|| bad("outcomes"))?;
                position = Position { block, tx_index: self.tx_index[run], event_index: self.first_event_index[run] };
                left = self.run_rows.values[run];
            }
            rows.push(Row { position, outcome: Code(code).outcome().ok_or_else(|| bad("outcomes"))? });
            (position.event_index, left) = (position.event_index.wrapping_add(1), left - 1);
        }
        (left == 0 && runs.is_empty()).then_some(()).ok_or_else(|| bad("outcomes"))
    }
}

/// The outcome of each of a page's events, in a file that has passed the anti-join.
pub fn read(file: &File, page: usize) -> Result<Vec<Code>, Damage> {
    let codes = file.number_list(page, OUTCOME)?.values;
    let is_sound = codes.iter().fold(true, |all, &code| all & Code(code).is_valid());
    if !is_sound || codes.len() != file.directory.pages[page].cut.events as usize {
        return Err(bad("outcomes"));
    }
    Ok(codes.into_iter().map(Code).collect())
}
