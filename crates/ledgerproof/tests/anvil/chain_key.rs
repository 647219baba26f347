//! A cluster goes on under a new signer's key.

use crate::node::{Anvil, wallet};
use crate::{World, shows};
use anyhow::{Context, Result};
use harness::cluster::Manifest;
use harness::process::{Process, free_ports};
use harness::wait::until;

/// Starts a signer with a new key. Gives its options for `restore`.
async fn new_signer(world: &World, name: &str, anvil: &Anvil) -> Result<(Process, String)> {
    let (key, address) = (world.site.dir.join(format!("{name}.key")), format!("127.0.0.1:{}", free_ports(1)));
    let arguments = ["signer", "--key", &key.to_string_lossy(), "--rpc", &anvil.url, "--listen", &address];
    let signer = world.site.process(name, &arguments);
    signer.start()?;
    let printed = || async {
        let words = signer.last_words(20);
        words.split_whitespace().skip_while(|&it| it != "--chain-key").nth(1).map(str::to_owned).context("no key")
    };
    let options = format!("--signer http://{address} --chain-key {}", until("the signer", printed).await?);
    Ok((signer, options))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_restore_replaces_a_lost_chain_key_and_earlier_certificates_stay_valid() -> Result<()> {
    let (mut world, other) = (World::new().await?, World::new().await?);
    world.pay(1, 5).await?;
    world.anvil.mine_to(140, 1).await?;
    other.anvil.mine_to(140, 1).await?;
    world.index(&format!("--rpc {}", world.anvil.url)).await?.certified(127).await?;
    let certify = |file| format!("certify --wallet {} --at 10 --out {file}", wallet(1));
    world.says(0, &certify("old.json"), "Wrote")?;
    world.says(0, "backup --out backup.json", "")?;

    let (_signer, sound) = new_signer(&world, "new", &world.anvil).await?;
    let (_stranger, forked) = new_signer(&world, "forked", &other.anvil).await?;
    let nodes = [1, 2, 3].map(|nth| format!("--node n{nth}=127.0.0.1:{}", free_ports(3))).join(" ");
    let restore = format!("restore backup.json --dir restored --take-over --rpc {} {nodes}", world.anvil.url);
    world.says(2, &format!("{restore} {sound}"), "--accept-missing-blocks")?;
    world.says(2, &format!("{restore} {forked} --accept-missing-blocks"), "another block 127")?;
    world.says(0, "certify --wallet 0x0000000000000000000000000000000000000001 --out still.json", "Wrote")?;
    world.says(0, &format!("{restore} {sound} --accept-missing-blocks"), "Wrote 3 nodes")?;
    world.demo = None;

    let (dir, old) = (world.site.dir.join("restored"), world.read("demo/cluster.json")?);
    let node =
        |name| world.site.process(name, &["node", "--config", &dir.join(format!("{name}.toml")).to_string_lossy()]);
    let nodes = ["n1", "n2", "n3"].map(node);
    nodes.iter().try_for_each(Process::start)?;
    world.pay(1, 20).await?;
    world.anvil.mine_to(210, 1).await?;
    let client = Manifest::read(&dir)?.clients()?.remove(0);
    shows(&client, &format!("/v1/holdings?wallet={}", wallet(1)), r#""amount":"25""#).await?;

    world.both_verifiers_say(0, "old.json", "ACCEPTED")?;
    std::fs::copy(dir.join("cluster.json"), world.site.dir.join("demo/cluster.json"))?;
    assert_eq!(world.read("demo/cluster.json")?["cluster_key"], old["cluster_key"]);
    world.says(0, &certify("new.json"), "Wrote")?;
    world.both_verifiers_say(0, "new.json", "ACCEPTED")?;
    world.both_verifiers_say(1, "old.json", "another chain key")
}
