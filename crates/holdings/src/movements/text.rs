//! Movements as text. An export may have millions, so nothing here allocates for the usual row.

use crate::{Amount, Movement, MovementKind};
use alloy_primitives::hex;
use api::rows::in_whole_tokens;
use api::{Cells, Csv};
use corvid::Position;
use itertools::Itertools;
use jiff::Timestamp;

impl MovementKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::In => "in",
            Self::Out => "out",
            Self::Internal => "internal",
            Self::Joined => "joined",
            Self::Left => "left",
        }
    }
}

pub(super) fn transfer_id(Position { block, tx_index, event_index }: Position, batch_index: u32) -> String {
    let mut id = String::with_capacity(24);
    for number in [block, tx_index.into(), event_index.into(), batch_index.into()] {
        id.extend([if id.is_empty() { "" } else { "-" }, itoa::Buffer::new().format(number)]);
    }
    id
}

/// A block has one row of each kind for an asset.
pub(super) fn carried_id(Movement { block, kind, token, token_id, .. }: &Movement) -> String {
    format!("{block}-{}-{token:#x}{}", kind.name(), token_id.map(|id| format!("-{id}")).unwrap_or_default())
}

impl Movement {
    /// Those that join or leave, with commas between.
    pub fn wallets(&self) -> Option<String> {
        Some(self.carriers.as_ref()?.wallets.iter().map(|wallet| format!("{wallet:#x}")).join(", "))
    }

    /// Adds rows with the columns [`api::rows::MOVEMENT_COLUMNS`].
    pub fn add_to(rows: &[Self], csv: &mut Csv) {
        let mut time = (Timestamp::MAX, Timestamp::MAX.to_string());
        for row in rows {
            if time.0 != row.time {
                time = (row.time, row.time.to_string());
            }
            csv.row_by(|cells| row.write(&time.1, cells));
        }
    }

    fn write(&self, time: &str, cells: &mut Cells<'_>) {
        for place in [Some(self.block), self.tx_index.map(u64::from), self.event_index.map(u64::from)] {
            integer(place, cells);
        }
        cells.plain(self.kind.name());
        bytes(Some(&self.token.0.0), cells);
        amount(self.amount, cells);
        amount(self.balance, cells);
        cells.text(self.label.symbol.as_deref().unwrap_or_default());
        bytes(self.sender.as_ref().map(|it| &it.0.0), cells);
        bytes(self.recipient.as_ref().map(|it| &it.0.0), cells);
        bytes(self.tx_hash.as_ref().map(|it| &it.0), cells);
        match self.token_id {
            Some(id) => amount(id.0.into(), cells),
            None => cells.plain(""),
        }
        cells.plain(time);
        for units in [self.amount, self.balance] {
            match self.label.decimals {
                None => cells.plain(""),
                Some(0) => amount(units, cells),
                Some(decimals) => cells.plain(&in_whole_tokens((&units.to_string(), decimals.into()))),
            }
        }
        integer(self.carriers.as_ref().map(|it| it.wallet_count), cells);
        cells.text(&self.wallets().unwrap_or_default());
        cells.plain(if self.label.negative { "true" } else { "" });
        cells.plain(&self.movement_id);
    }
}

fn integer(number: Option<u64>, cells: &mut Cells<'_>) {
    let mut digits = itoa::Buffer::new();
    cells.plain(number.map_or("", |number| digits.format(number)));
}

fn amount(amount: Amount, cells: &mut Cells<'_>) {
    match amount.as_small() {
        Some(small) => cells.plain(itoa::Buffer::new().format(small)),
        None => cells.plain(&amount.to_string()),
    }
}

fn bytes<const N: usize>(bytes: Option<&[u8; N]>, cells: &mut Cells<'_>) {
    let mut digits = hex::Buffer::<N, true>::new();
    cells.plain(bytes.map_or("", |bytes| digits.format(bytes)));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Carriers, Label};
    use api::rows::{MOVEMENT_COLUMNS, Rows};
    use corvid::{Address, B256, TokenId, U256};

    #[test]
    fn a_row_has_the_cells_that_its_json_has() {
        let transfer = Movement {
            movement_id: transfer_id(Position { block: 7, tx_index: 0, event_index: 12 }, 3),
            block: 7,
            time: Timestamp::from_millisecond(1_700_000_000_250).unwrap(),
            tx_index: Some(0),
            event_index: Some(12),
            tx_hash: Some(B256::repeat_byte(0xab)),
            kind: MovementKind::Out,
            token: Address::repeat_byte(0xcd),
            sender: Some(Address::ZERO),
            recipient: Some(Address::repeat_byte(0xef)),
            amount: U256::from(1050).into(),
            token_id: None,
            moved_id: None,
            balance: -Amount::from(U256::MAX),
            label: Label { symbol: Some("=A,\"B".into()), decimals: Some(3), negative: true, ..Label::default() },
            carriers: None,
        };
        let label = Label { decimals: Some(0), ..Label::default() };
        let item = Movement { token_id: Some(TokenId(U256::MAX)), balance: -Amount::ONE, label, ..transfer.clone() };
        let joined = Movement {
            time: Timestamp::UNIX_EPOCH,
            tx_index: None,
            event_index: None,
            tx_hash: None,
            kind: MovementKind::Joined,
            sender: None,
            recipient: None,
            label: Label::default(),
            carriers: Some(Carriers { wallets: vec![Address::repeat_byte(0xab); 2], wallet_count: 11 }.into()),
            ..transfer.clone()
        };
        assert_eq!(transfer.movement_id, "7-0-12-3");
        let rows = [transfer, item, Movement { movement_id: carried_id(&joined), ..joined }];
        let json = serde_json::json!(rows);
        assert_eq!(serde_json::from_value::<Vec<Movement>>(json.clone()).unwrap(), rows);
        for new in [Csv::continued, || Csv::new(["a"], None)] {
            let mut csv = new();
            Movement::add_to(&rows, &mut csv);
            assert_eq!(csv.take(), Rows::pick(&json, MOVEMENT_COLUMNS).add_to(&mut new()));
        }
    }
}
