//! Files of the index whose only copies are on nodes that stay down.

use crate::world::World;
use ledger::{Command, Health};
use std::time::Duration;

#[tokio::test]
async fn a_file_of_the_index_is_made_again_once_its_only_holder_has_been_down_for_a_minute() {
    let mut world = World::new(2, "", true).await;
    world.backfill(2).await;
    let index = || world.view().log.segments[&0].index.as_ref().unwrap().file;
    let stranded = index();
    for copy in world.view().files.get(stranded).unwrap().copies.clone() {
        let (node, incarnation) = (copy.node, copy.incarnation);
        let fault = match node.as_str() {
            "c" => Command::SetHealth { node, incarnation, health: Health::DOWN },
            _ => Command::Lose { node, incarnation, copies: vec![(stranded, copy.name)] },
        };
        world.ledger.apply(fault).unwrap();
    }
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(50)).await;
    assert_eq!(index(), stranded, "its holder may be restarting");
    // A paused clock would not wait for the threads that do the job.
    tokio::time::sleep(Duration::from_secs(10)).await;
    tokio::time::resume();
    let made_again = async {
        while index() == stranded {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), made_again).await.expect("it is made again");
}
