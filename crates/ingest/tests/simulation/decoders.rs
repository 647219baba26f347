//! Decoder versions under a stream of ABIs.

use crate::on_virtual_time;
use crate::standstills::{HISTORY, PATIENCE, honest, start, world};
use crate::world::World;
use ledger::{Abi, Command, DecoderVersion};
use std::time::Duration;
use tokio::time::sleep;

pub fn add_abi(world: &World) {
    let name = format!("Event{}", world.state().decoders.newest());
    let json = format!(r#"[{{"type":"event","name":"{name}","inputs":[]}}]"#).into();
    world.command(Command::AddAbi(Abi { name, json })).unwrap();
}

#[test]
fn versions_take_over_although_abis_come_faster_than_history_is_decoded() {
    on_virtual_time(async {
        let world = world(0);
        start(&world, &[honest(&world)]);
        world.until("certified", PATIENCE, |state| state.log.watermark_end() == HISTORY).await;
        for _ in 0..250 {
            add_abi(&world);
            sleep(Duration::from_millis(20)).await;
        }
        assert!(world.state().decoders.active > DecoderVersion(0));
        world.until("built the last", PATIENCE, |state| state.decoders.active == DecoderVersion(250)).await;
    });
}
