//! A twin as geth writes it, with every member that a real reply has, so that it costs as much to read.

use super::{LOG_GAS, TX_GAS, Twin};
use crate::json::Json;
use alloy_consensus::Transaction;
use corvid::{Address, Block};

impl Twin {
    /// The members that a transaction and its receipt share, after the object's brace.
    fn put_place(&self, out: &mut Json, tx_index: usize) {
        out.put_hex(r#"{"blockHash":"0x"#, &self.header.hash()[..]);
        out.put_quantity(r#"","blockNumber":"0x"#, self.header.number);
        out.put_quantity(r#"","transactionIndex":"0x"#, tx_index as u64);
        out.put_hex(r#"","from":"0x"#, &Address::from_word(*self.transactions[tx_index].tx_hash())[..]);
    }

    /// `header` is its own, unless the endpoint lies.
    pub fn put_block(&self, out: &mut Json, header: &alloy_consensus::Header, is_full: bool) {
        out.put_hex(r#"{"hash":"0x"#, &self.header.hash()[..]);
        out.put_quantity(r#"","size":"0x"#, self.block.body.len() as u64);
        out.put(r#"","totalDifficulty":"0x0","uncles":[],"withdrawals":[],"transactions":["#);
        for (tx_index, transaction) in self.transactions.iter().enumerate() {
            if is_full {
                self.put_place(out, tx_index);
                out.put("\"");
                out.put_members(transaction);
                out.put(",");
            } else {
                out.put_hex("\"0x", &transaction.tx_hash()[..]);
                out.put("\",");
            }
        }
        out.end_list();
        out.put_members(header);
    }

    /// With the events of `served`, which are its own unless the endpoint lies.
    pub fn put_receipts(&self, out: &mut Json, served: &Block) {
        let shared = Json::log_start(self.header.number, self.header.hash(), self.header.timestamp);
        let mut events = (0..).zip(served.events().flatten()).peekable();
        out.put("[");
        for (tx_index, (transaction, receipt)) in self.transactions.iter().zip(&self.receipts).enumerate() {
            self.put_place(out, tx_index);
            out.put_hex(r#"","transactionHash":"0x"#, &transaction.tx_hash()[..]);
            out.put_hex(r#"","to":"0x"#, &transaction.to().unwrap_or_default()[..]);
            out.put_quantity(r#"","type":"0x"#, u8::from(receipt.tx_type()).into());
            out.put_quantity(r#"","status":"0x"#, receipt.status().into());
            out.put_quantity(r#"","cumulativeGasUsed":"0x"#, receipt.cumulative_gas_used());
            out.put_quantity(r#"","gasUsed":"0x"#, TX_GAS + LOG_GAS * receipt.logs().len() as u64);
            out.put_quantity(
                r#"","effectiveGasPrice":"0x"#,
                transaction.effective_gas_price(self.header.base_fee_per_gas) as u64,
            );
            out.put_hex(r#"","logsBloom":"0x"#, &receipt.logs_bloom()[..]);
            out.put(r#"","contractAddress":null,"logs":["#);
            while let Some((log_index, event)) = events.next_if(|(_, event)| event.tx_index as usize <= tx_index) {
                out.put_log(&shared, log_index, &event);
            }
            out.end_list();
            out.put("},");
        }
        out.end_list();
    }
}
