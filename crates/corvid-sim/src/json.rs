//! JSON that is written by hand, because a tree of values costs several times what generating a log did.

use alloy_primitives::hex;
use corvid::{B256, Height, body::Event};

#[derive(Default)]
pub struct Json(pub Vec<u8>);

impl Json {
    pub fn put(&mut self, text: &str) {
        self.0.extend_from_slice(text.as_bytes());
    }

    pub fn put_hex(&mut self, before: &str, bytes: &[u8]) {
        self.put(before);
        let start = self.0.len();
        self.0.resize(start + 2 * bytes.len(), 0);
        hex::encode_to_slice(bytes, &mut self.0[start..]).expect("room was just made");
    }

    pub fn put_quantity(&mut self, before: &str, number: u64) {
        self.put(before);
        let digits = (0..=number.max(1).ilog2() / 4).rev();
        self.0.extend(digits.map(|digit| b"0123456789abcdef"[(number >> (4 * digit) & 15) as usize]));
    }

    /// Ends the open object with the members of `value`.
    pub fn put_members(&mut self, value: &impl serde::Serialize) {
        let brace = self.0.len();
        serde_json::to_writer(&mut self.0, value).expect("every key is a string");
        self.0[brace] = b',';
    }

    /// Ends a list in which a comma follows every item.
    pub fn end_list(&mut self) {
        self.0.pop_if(|last| *last == b',');
        self.put("]");
    }

    /// What all the logs of a block begin with.
    pub fn log_start(height: Height, hash: B256, seconds: u64) -> String {
        format!(r#"{{"blockNumber":"{height:#x}","blockHash":"{hash}","blockTimestamp":"{seconds:#x}","removed":false"#)
    }

    pub fn put_log(&mut self, start: &str, log_index: u64, event: &Event<'_>) {
        self.put(start);
        self.put_quantity(r#","logIndex":"0x"#, log_index);
        self.put_quantity(r#"","transactionIndex":"0x"#, event.tx_index.into());
        self.put_hex(r#"","transactionHash":"0x"#, event.tx_hash);
        self.put_hex(r#"","address":"0x"#, event.contract);
        self.put_hex(r#"","data":"0x"#, event.data);
        self.put(r#"","topics":["#);
        for (index, topic) in event.topics.iter().enumerate() {
            self.put_hex(if index == 0 { r#""0x"# } else { r#","0x"# }, topic);
            self.put("\"");
        }
        self.put("]},");
    }
}
