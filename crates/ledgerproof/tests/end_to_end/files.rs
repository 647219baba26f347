//! The commands that write a cluster's files destroy nothing, and write nothing that cannot run.

use crate::world::Turn;
use anyhow::Result;
use harness::chain::Site;
use harness::process::{free_ports, run};
use std::os::{fd::OwnedFd, unix::net::UnixStream};
use std::{fs, net::Shutdown, process::Command};

const INIT: &str = "init --dir cluster --source http://127.0.0.1:7400 --chain-id 1 \
    --chain-key 0x1111111111111111111111111111111111111111111111111111111111111111 \
    --node n1=127.0.0.1:7401 --node n2=127.0.0.2:7401 --node n3=127.0.0.3:7401";

fn command(site: &Site, line: &str) -> Result<String> {
    run(Command::new(&site.binary).current_dir(&site.dir).env("HOME", &site.dir).args(line.split(' ')))
}

fn assert_refused(site: &Site, line: &str, reason: &str) {
    let error = format!("{:#}", command(site, line).expect_err("it should be refused"));
    assert!(error.contains(reason), "{error}");
}

#[tokio::test]
async fn a_new_demo_leaves_a_users_funds_file_alone() -> Result<()> {
    let turn = Turn::take().await?;
    let funds = turn.site.write("funds.csv", "my own")?;
    // With a node's folder in the way too, no demo can be left running.
    fs::create_dir(turn.site.dir.join("n1"))?;
    turn.site.write("profile.toml", "history_blocks = 64\nhistory_events = 100")?;
    let demo = format!("demo --dir . --profile profile.toml --nodes 3 --port {}", free_ports(10));
    assert_refused(&turn.site, &demo, "would overwrite ./funds.csv");
    assert_eq!(fs::read_to_string(funds)?, "my own");
    Ok(())
}

#[tokio::test]
async fn init_refuses_what_cannot_start_and_keeps_an_earlier_authority() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("cluster"));
    assert_refused(site, &format!("{INIT} --node n4=:7401"), "n4 has no host");
    assert!(!dir.exists());

    command(site, INIT)?;
    for handed_out in ["cluster.json", "n1", "n2", "n3"] {
        fs::rename(dir.join(handed_out), site.dir.join(handed_out))?;
    }
    assert_refused(site, INIT, "holds a cluster already");
    Ok(())
}

#[tokio::test]
async fn a_step_of_rotation_that_fails_is_taken_again() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, rotate) = (&turn.site, "rotate-credentials --dir cluster");
    command(site, INIT)?;
    let (config, elsewhere) = (site.dir.join("cluster/n3.toml"), site.dir.join("n3.toml"));
    fs::rename(&config, &elsewhere)?;
    assert_refused(site, rotate, "n3.toml");
    fs::rename(elsewhere, config)?;
    let (keys, elsewhere) = (site.dir.join("cluster/n3.keys"), site.dir.join("n3.keys"));
    for step in [1, 2, 3, 1] {
        fs::rename(&keys, &elsewhere)?;
        fs::write(&keys, "in the way")?;
        assert!(command(site, rotate).is_err());
        fs::remove_file(&keys)?;
        fs::rename(&elsewhere, &keys)?;
        assert!(command(site, rotate)?.starts_with(&format!("Step {step} of 3")));
        assert_eq!(fs::read(keys.join("ca.pem"))?, fs::read(site.dir.join("cluster/ca.pem"))?);
    }
    Ok(())
}

#[tokio::test]
async fn a_step_of_rotation_that_the_operator_was_not_told_of_is_not_passed_over() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, rotate) = (&turn.site, "rotate-credentials --dir cluster");
    command(site, INIT)?;
    for step in [1, 2, 3, 1] {
        let (closed, _) = UnixStream::pair()?;
        closed.shutdown(Shutdown::Write)?;
        Command::new(&site.binary)
            .current_dir(&site.dir)
            .args(rotate.split(' '))
            .stdout(OwnedFd::from(closed))
            .output()?;
        let told = command(site, rotate)?;
        assert!(told.starts_with(&format!("Step {step} of 3")), "{told}");
    }
    Ok(())
}

#[tokio::test]
async fn a_host_may_be_an_ipv6_address_with_or_without_brackets() -> Result<()> {
    let turn = Turn::take().await?;
    command(&turn.site, &INIT.replace("n2=127.0.0.2:7401", "n2=::1:7411").replace("n3=127.0.0.3", "n3=[::1]"))?;
    command(&turn.site, "rotate-credentials --dir cluster").map(drop)
}

#[tokio::test]
async fn a_key_is_refused_in_a_table_where_it_means_nothing() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, config) = (&turn.site, turn.site.dir.join("cluster/n1.toml"));
    command(site, INIT)?;
    let sound = fs::read_to_string(&config)?;
    for text in [format!("{sound}zone = \"east\"\n"), sound.replace("[chain]\n", "[chain]\nzone = \"east\"\n")] {
        fs::write(&config, text)?;
        assert_refused(site, "add-node --dir cluster n4=127.0.0.4:7401", "`zone`");
    }
    Ok(())
}
