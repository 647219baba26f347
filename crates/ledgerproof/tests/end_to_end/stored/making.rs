//! Writes a release's archives: a cluster of each chain, with one of everything that the release stores.

use super::whole::{Stored, ask, refill_mark};
use super::{ARCHIVES, WHOLE_LOG, files_under, indexed, layout, lock_addresses, recorded, registers, until_indexed};
use crate::backups::restore_with;
use crate::breaks::address;
use crate::operations::{cli, start_nodes, text};
use crate::world::{NoSource, Turn};
use anyhow::{Context, Result, ensure};
use axum::{Json, Router, routing::get};
use harness::chain::{Chain, Site};
use harness::cluster::Manifest;
use harness::process::run;
use harness::wait::{require, until};
use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use ledger::accounts::Family;
use serde_json::json;
use std::{fs, path::Path, process::Command};

const CORVID: &str = "history_blocks = 640\nhistory_events = 3000";
const ETHEREUM: &str = "history_blocks = 192\nhistory_events = 800\nethereum = true";
const BOTH: &str = "
    history_days = 365
    density = [[0, 1], [1, 1]]
    block_time_ms = 200
    extra_events = 'extra.jsonl'
    tip_events = [0, 2]
    funds = 5
";

/// Each word is an argument, `DIR` is the folder of the archive's files, and the other capitals are filled in.
const QUESTIONS: &[&str] = &[
    "holdings fund-0001",
    "holdings added",
    "holdings added --by-wallet",
    "holdings added --funds-version=IMPORTED --decoder-version=1",
    "holdings added --period=FY2025 --every=quarter",
    "holdings misspelt --funds-version=IMPORTED",
    "statement added --after=100",
    "statement added --after=100 --movements",
    "holdings --wallet=BUSY",
    "holdings --wallet=DEBTOR --at=55",
    "holdings large --at=55",
    "statement large --after=5",
    "breaks list",
    "breaks list nightly",
    "breaks list year-end --period=FY2025",
    "breaks show BREAK",
    "unexplained --summary",
    "abi list",
    "funds list",
    "keys list",
    "period list",
    "sign-in show",
];

const QUERIES: &[&str] = &[
    "select count(*), md5(string_agg(concat(tx_hash, contract, topic0, topic1, topic2, topic3, data), '' \
     order by block, tx_index, event_index)) from events",
    "select count(*), sum(amount) from transfers",
    "select reason, count(*) from undecoded group by 1 order by 1",
    "select * from blocks where block between 120 and 130 order by block",
    "select * from tokens order by token",
    "select * from breaks order by id",
];

/// In order, since later ones name earlier ones.
const EVIDENCE: &[(&str, &str)] = &[
    ("holdings.json", "certify added --at=100 --log-size=128"),
    ("statement.json", "certify added --statement --period=FY2025"),
    ("later.json", "certify fund-0001 --since=DIR/evidence/holdings.json"),
    ("books.json", "certify --books=DIR/books.csv --period=FY2025"),
    (
        "policy.json",
        "certify --books=DIR/books.csv --period=FY2025 --places=4 --prices=DIR/prices.csv --threshold=10 --accept-threshold",
    ),
    ("transactions.json", "certify --transactions=DIR/transactions.csv --period=FY2025"),
    ("event.json", "prove event EVENT --in=DIR/evidence/holdings.json"),
    ("link.json", "prove link DIR/evidence/holdings.json DIR/evidence/statement.json"),
    ("package/", "certify added --period=FY2025 --include=DIR/evidence/books.json"),
    ("matched/", "certify added --period=FY2025 --include=DIR/evidence/transactions.json"),
    ("late-link.json", "prove link DIR/evidence/matched DIR/evidence/later.json"),
    ("negative.json", "certify --wallet=DEBTOR"),
    ("wallets.json", "certify small --books=DIR/wallets.csv --unit=base --period=FY2025"),
    ("signed-off/", "certify small --period=FY2025 --include=DIR/evidence/wallets.json"),
    ("restated/", "certify added --period=Q4"),
    ("advice.txt", "breaks fetch BREAK advice.txt"),
];

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the archives of a new release"]
async fn store_for_later_versions() -> Result<()> {
    let _addresses = lock_addresses()?;
    for (suffix, profile) in [("-ethereum", ETHEREUM), ("", CORVID)] {
        let archive = Path::new(ARCHIVES).join(format!("{}{suffix}.tar.xz", env!("CARGO_PKG_VERSION")));
        ensure!(!archive.exists(), "{} is there already", archive.display());
        let turn = Turn::take().await?;
        let stored = run_cluster(&turn.site, profile).await?;
        turn.site.write("answers.json", &serde_json::to_string(&stored)?)?;
        run(Command::new("tar")
            .args(["--exclude=cluster.json", "-cJf"])
            .arg(archive)
            .args(["cluster", "evidence", "backup.json", "answers.json"])
            .args(["books.csv", "prices.csv", "transactions.csv", "wallets.csv"])
            .current_dir(&turn.site.dir))?;
    }
    Ok(())
}

fn words(command: &str) -> Vec<String> {
    command.split(' ').map(String::from).collect()
}

/// Its nodes are killed at the end, with blocks above W and an entry of the query log that are only on their disks.
async fn run_cluster(site: &Site, profile: &str) -> Result<Stored> {
    site.write("extra.jsonl", &indexed::extra_events())?;
    let chain = Chain::prepare(site, site.write("profile.toml", &format!("{profile}{BOTH}"))?, "127.0.0.1", 1)?;
    let manifest = set_up(site, &chain, "cluster", &founding(&chain))?;
    chain.start().await?;
    // So one of the two clusters has a predecessor.
    if profile == ETHEREUM {
        lose_and_restore(site, &chain, &manifest).await?;
    }
    let client = &manifest.clients()?[0];
    let command = async |command: &str| ask(site, &manifest, &words(command)).await;
    let running = start_nodes(site, &manifest, 0)?;
    if profile == ETHEREUM {
        registers::give_up(site, &manifest).await?;
    }
    client.certified(chain.history_end() + 128).await?;
    indexed::until_runs_merge(site).await?;
    chain.replicas[0].process.kill();

    let busiest = client.rows("select recipient from nft_transfers group by 1 order by count(*) desc, 1").await?;
    let [first, second] = [0, 1].map(|nth| busiest[nth][0].as_str().unwrap_or_default());
    site.write("funds.csv", &format!("fund,wallet,from_block\nadded,{first},70\nmisspelt,{second},0\n"))?;
    command("funds import DIR/funds.csv").await?;
    let imported = command("holdings added").await?["funds_version"].to_string();
    command("funds remove misspelt").await?;
    command("abi add DIR/corvid/abis/registry.json").await?;
    command("users add analyst --fund=added").await?;
    let revoked_token = command("users add revoked").await?["token"].as_str().context("a token")?.into();
    command("users remove revoked").await?;
    command("keys rotate").await?;
    sign_in(site, &manifest).await?;
    until("the new decoder", async || require(command("holdings added").await?["decoder_version"] != 1, "it waits"))
        .await?;
    site.write("funds.csv", &format!("fund,wallet\n{}", indexed::funds()))?;
    command("funds import DIR/funds.csv").await?;
    command("period close FY2025 --after=2025-03-31Z --at=2025-09-30Z").await?;
    write_books(site, &manifest).await?;
    let event = &client.rows("select block, tx_index, event_index, tx_hash from events order by 1, 2, 3").await?[0];
    let place = format!("{} {} {}", event[0], event[1], event[2]);
    let approved = registers::fill(site, &manifest, &place.replace(' ', "/")).await?;
    let [busy, debtor] = [indexed::BUSY, indexed::DEBTOR].map(address);
    let names = [("EVENT", place), ("BREAK", approved), ("BUSY", busy), ("DEBTOR", debtor), ("IMPORTED", imported)];
    let filled = |line: &str| names.iter().fold(line.to_owned(), |line, (name, value)| line.replace(name, value));

    until("a table of emitters", async || {
        require(recorded(site).await?.accounts.emitters(Family::Balances).is_some(), "none is written")
    })
    .await?;

    // The next generation begins with a snapshot of all that, and its log gets a correction.
    drop(running);
    configure(&manifest, |config| drop(config.remove("least_table_cost")))?;
    let running = start_nodes(site, &manifest, 0)?;
    site.write("funds.csv", &format!("fund,wallet,to_block\nadded,{second},150\n"))?;
    command("funds import DIR/funds.csv --add").await?;
    command("period close Q4 --after=2025-09-30Z --at=2025-12-31Z").await?;
    until_indexed(&manifest, &manifest.token).await?;
    ask_at_length(&manifest).await?;
    until("one of everything", || has_everything(site, &manifest, profile)).await?;

    let mut stored = Stored { token: manifest.token.clone(), revoked_token, ..Stored::default() };
    let located = [
        format!("select * from events where tx_hash = '{}' order by 3", event[3].as_str().context("a hash")?),
        format!("select * from nft_transfers where recipient = '{second}' order by 1, 2, 3"),
    ];
    let queries = QUERIES.iter().map(|&sql| sql.into()).chain(located).map(|sql| vec!["sql".into(), sql]);
    for question in QUESTIONS.iter().map(|line| words(&filled(line))).chain(queries) {
        let answer = ask(site, &manifest, &question).await?;
        ensure!(!answer.is_null(), "{question:?} gave no JSON");
        stored.answers.push((question, answer));
    }
    fs::create_dir(site.dir.join("evidence"))?;
    for (name, making) in EVIDENCE {
        let making = filled(making);
        command(&format!("{making} --out=DIR/evidence/{name}")).await?;
        stored.evidence.push((name.to_string(), words(&making)));
    }
    let has = |name: &str| site.dir.join("evidence").join(name).exists();
    ensure!(has("signed-off/breaks.csv") && has("package/breaks.csv"), "a package has no breaks");
    let negative = fs::read_to_string(site.dir.join("evidence/negative.json"))?;
    ensure!(negative.contains("negative_balances"), "no balance is negative");
    command(&format!("backup --out=DIR/backup.json --known-losses-until={}", jiff::Timestamp::now())).await?;
    if profile == CORVID {
        restore_with(
            site,
            &[text(&site.dir.join("backup.json")), "--rehearse"],
            "rehearsal",
            &NoSource::new()?.url,
            3,
        )?;
    }
    let mut log = cli(&manifest, WHOLE_LOG).await?;
    stored.losses = serde_json::from_value(json!(harness::client::losses_beyond_restarts(&log)))?;
    stored.query_log = log["entries"].take();
    stored.last_query = "select 'not archived yet'".into();
    client.rows(&stored.last_query).await?;
    drop(running);
    interrupt_refill(site, &manifest).await?;
    Ok(stored)
}

/// Leaves the last node as a new disk that has its copies of the query log, but does not know that yet.
async fn interrupt_refill(site: &Site, manifest: &Manifest) -> Result<()> {
    let (copies, aside) = (manifest.nodes[2].dir.join("query-log.copies"), site.dir.join("copies"));
    fs::rename(&copies, &aside)?;
    let alone = start_nodes(site, manifest, 2)?;
    until("the mark", async || require(refill_mark(&manifest.nodes[2]).exists(), "it is not there")).await?;
    drop(alone);
    Ok(fs::rename(aside, copies)?)
}

fn founding(chain: &Chain) -> Vec<String> {
    let (id, key) = (chain.description.chain_id, &chain.description.chain_key);
    words(&format!("init --chain-id={id} --chain-key={key} --funds=funds.csv --tokens=tokens.csv --abi=abis/pool.json"))
}

/// Has `command` write a cluster's configuration into `folder`.
fn set_up(site: &Site, chain: &Chain, folder: &str, command: &[String]) -> Result<Manifest> {
    let dir = site.dir.join(folder);
    run(Command::new(&site.binary)
        .args(command)
        .args(layout(&dir))
        .args(chain.endpoint_options())
        .current_dir(&chain.state_dir))?;
    let manifest = Manifest::read(&dir)?;
    configure(&manifest, |config| {
        // The cluster will be unpacked elsewhere.
        config.insert("archive".into(), "archive".into());
        let small = [("segment_blocks", 64), ("cache_mib", 1024), ("least_table_cost", 0)];
        config.extend(small.map(|(key, value)| (key.into(), value.into())));
    })?;
    Ok(manifest)
}

fn configure(manifest: &Manifest, change: impl Fn(&mut toml::Table)) -> Result<()> {
    for file in manifest.nodes.iter().map(|node| node.dir.with_extension("toml")) {
        let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
        change(&mut config);
        fs::write(&file, config.to_string())?;
    }
    Ok(())
}

/// Runs a cluster for a while, and puts one that is restored from its archive into its folder. That lacks a register's entry.
async fn lose_and_restore(site: &Site, chain: &Chain, manifest: &Manifest) -> Result<()> {
    let running = start_nodes(site, manifest, 0)?;
    manifest.clients()?[0].certified(chain.history_end()).await?;
    let [backup, cluster, restored] = ["lost.json", "cluster", "restored"].map(|name| site.dir.join(name));
    until("a backup", async || cli(manifest, &["backup", "--out", text(&backup)]).await).await?;
    registers::save_one(site, manifest).await?;
    drop(running);
    registers::lose_from_archive(site).await?;
    set_up(site, chain, "restored", &["restore", text(&backup), "--accept-missing-blocks"].map(String::from))?;
    fs::rename(cluster.join("archive"), restored.join("archive"))?;
    fs::remove_dir_all(&cluster)?;
    Ok(fs::rename(restored, cluster)?)
}

/// Logs more than a round of the query log holds by itself, so that the round gets a piece.
async fn ask_at_length(manifest: &Manifest) -> Result<()> {
    let client = &manifest.clients()?[0];
    for nth in 0..60 {
        let hashes =
            format!("select string_agg(md5('{nth}-' || n::text), '' order by n) from generate_series(1, 100) t(n)");
        let noise = client.rows(&hashes).await?;
        client.rows(&format!("select length('{}')", noise[0][0].as_str().context("text")?)).await?;
    }
    Ok(())
}

async fn has_everything(site: &Site, manifest: &Manifest, profile: &str) -> Result<()> {
    let state = recorded(site).await?;
    let has_runs = |family| !state.accounts.of(family).by_id.is_empty();
    let is_copied =
        |kind| manifest.nodes.iter().any(|node| !files_under(&node.dir.join("query-log.copies").join(kind)).is_empty());
    let things = [
        ("dictionary", !state.contracts.is_empty()),
        ("run of legs", state.families().into_keys().all(has_runs)),
        ("table of emitters", state.accounts.emitters(Family::Balances).is_some()),
        ("file of sums", !state.sums.files.is_empty()),
        ("session", !state.access.sessions.people.is_empty() && !state.access.sessions.short_lived.is_empty()),
        ("sign-out", !state.access.sessions.signed_out.is_empty()),
        ("ended sign-in", !state.access.sessions.void_until.is_empty()),
        ("period with pins", state.periods.iter().any(|period| period.pins.is_some())),
        ("earlier generation", !state.record.follows.is_empty()),
        ("predecessor", profile != ETHEREUM || !state.predecessors.is_empty()),
        ("copy of a round", is_copied("history")),
        ("copy of a piece", is_copied("pieces")),
        ("snapshot", manifest.nodes.iter().all(|node| node.dir.join("ledger/raft/snapshot").exists())),
    ];
    things.into_iter().try_for_each(|(thing, is_there)| require(is_there, format!("there is no {thing}")))
}

/// Names an identity provider, signs in with three of its access tokens and out with one, ends another, and makes a password.
async fn sign_in(site: &Site, manifest: &Manifest) -> Result<()> {
    const PKCS8_OF_ED25519: &str = "302e020100300506032b657004220420";
    let key = EncodingKey::from_ed_der(&[const_hex::decode(PKCS8_OF_ED25519)?, vec![7; 32]].concat());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let issuer = format!("http://{}", listener.local_addr()?);
    // One document serves as the provider's description and as its list of keys.
    let document = json!({
        "issuer": issuer, "authorization_endpoint": issuer, "token_endpoint": issuer, "jwks_uri": issuer,
        "keys": [Jwk::from_encoding_key(&key, Algorithm::EdDSA)?],
    });
    tokio::spawn(axum::serve(listener, Router::new().fallback(get(Json(document)))).into_future());
    let settings = "client_id = 'ledgerproof'\nclient_secret = 'secret'\naudience = 'books'\nrevocation_seconds = 3600\n\
                    groups.auditors = { role = 'analyst', funds = ['added'] }";
    site.write("sign-in.toml", &format!("issuer = '{issuer}'\n{settings}"))?;
    ask(site, manifest, &words("sign-in set DIR/sign-in.toml")).await?;
    let now = jiff::Timestamp::now().as_second();
    for (name, leaves) in [("auditor", false), ("visitor", true), ("leaver", false)] {
        let claims = json!({
            "iss": issuer, "aud": "books", "iat": now, "exp": now + 3600,
            "sub": name, "email": format!("{name}@firm.example"), "email_verified": true, "groups": ["auditors"],
        });
        let token = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key)?;
        manifest.clients()?[0].with_token(&token).rows("select 1").await?;
        if leaves {
            let logout = reqwest::Client::new().post(format!("{}/v1/logout", manifest.nodes[0].http));
            logout.bearer_auth(token).send().await?.error_for_status()?;
        }
    }
    ask(site, manifest, &words("sign-in end leaver@firm.example")).await?;
    cli(manifest, &["password"]).await.map(drop)
}

/// The period's books and transactions, each with some breaks, and prices.
async fn write_books(site: &Site, manifest: &Manifest) -> Result<()> {
    const AMOUNT: &str = "amount + case when amount % 3 = 0 then 1 else 0 end as amount";
    let files = [
        ("books.csv", format!("select 'added' as fund, token, token_id, {AMOUNT} from holdings('added')")),
        ("prices.csv", "select token, 2 as price from tokens".into()),
        (
            "transactions.csv",
            format!(
                "select fund, block_time::date as date, token, token_id, {AMOUNT}, tx_hash \
                 from movements('added', '2025-03-31Z', '2025-09-30Z')"
            ),
        ),
    ];
    for (name, sql) in files {
        let options = ["--period=FY2025", "--format=csv", "--url", &manifest.nodes[0].http, "--token", &manifest.token];
        site.write(name, &run(Command::new(&site.binary).args(["sql", &sql]).args(options))?)?;
    }
    Ok(())
}
