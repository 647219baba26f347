//! Gives a cluster a job of each kind, and waits until all are done.

use crate::bench::new_fund::FundsFile;
use crate::chain::Chain;
use crate::client::{Client, Status};
use crate::oracle::Funds;
use crate::question::{Question, Subject};
use crate::record::Recorder;
use crate::wait::{require, until};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use std::time::Duration;

/// A request that takes longer is sent again.
const TIMEOUT: Duration = Duration::from_secs(30);

/// No chain has it, so books that list it have a break.
const UNKNOWN_TOKEN: &str = "0xdd00000000000000000000000000000000000001";

/// The attachment, and the same in Base64.
const ADVICE: (&str, &str) = ("advice", "YWR2aWNl");

/// Any of `clients` may get a request, and all must show its result.
pub async fn demand(clients: &[&Client], chain: &Chain, recorder: &Recorder) -> Result<()> {
    let block = chain.rpc().settled().await?;
    try_join_all(clients.iter().map(|client| client.certified(block))).await?;
    let clients = Vec::from_iter(clients.iter().map(|client| client.with_timeout(TIMEOUT)));
    let jobs = Jobs { clients, block, number: rand::random() };
    let fund = jobs.add_fund(chain, recorder).await?;
    jobs.add_abi().await?;
    jobs.close_period().await?;
    jobs.sign_off(&fund).await?;
    let is_done = |status: &Status| {
        ensure!(status.index_backlog == 0, "{} pieces of work are owed", status.index_backlog);
        require(status.archive.as_ref().is_some_and(|it| it.missing_blocks == 0), "the archive lacks blocks")
    };
    until("runs, merges, sums and uploads", || async { is_done(&jobs.any().status().await?) }).await
}

struct Jobs {
    clients: Vec<Client>,
    block: u64,
    /// It makes the names new.
    number: u32,
}

impl Jobs {
    fn any(&self) -> &Client {
        self.clients.choose(&mut rand::rng()).expect("a query node is spared")
    }

    fn name(&self) -> String {
        format!("Job{}", self.number)
    }

    /// Repeats one request to one node under one ID, until it is acknowledged.
    async fn change(&self, what: &str, client: &Client, path: &str, body: String) -> Result<Value> {
        let client = client.with_change_id(rand::random());
        let send = || async { client.upload(path, &[], body.clone().into()).await?.ok() };
        until(&format!("{} to acknowledge {what}", client.url()), send).await
    }

    async fn all_show(&self, what: &str, path: &str, is_right: impl Fn(&Value) -> bool) -> Result<()> {
        let shows = async |client: &Client| {
            let attempt = || async {
                let reply = client.get(path, &[]).await?.ok()?;
                require(is_right(&reply), format!("{reply:.2000}"))
            };
            until(&format!("{} to show {what}", client.url()), attempt).await
        };
        try_join_all(self.clients.iter().map(shows)).await.map(drop)
    }

    /// It is a copy of the largest, so the oracle judges its holdings.
    async fn add_fund(&self, chain: &Chain, recorder: &Recorder) -> Result<String> {
        let file = FundsFile::read(&chain.description.funds_csv)?;
        let largest = file.median_and_largest()?.swap_remove(1);
        let owner = Funds::name_of_copy(&largest, self.number);
        let rows = file.copy(&largest, &owner)?;
        until("a new fund to be taken", || async { self.any().upload("/v1/funds", &[], rows.clone()).await?.ok() })
            .await?;
        let question = Question::at(Subject::Holdings { owner: owner.clone() }, self.block);
        try_join_all(self.clients.iter().map(|client| recorder.insist(client, question.clone()))).await?;
        Ok(owner)
    }

    async fn add_abi(&self) -> Result<()> {
        let path = format!("/v1/abis?name={}", self.name().to_lowercase());
        let abi = json!([{"type": "event", "name": self.name(), "inputs": []}]).to_string();
        let add = || async { self.any().upload(&path, &[], abi.clone().into()).await?.ok() };
        let added = until("a new ABI to be taken", add).await?;
        let version = added["decoder_version"].as_u64().with_context(|| format!("no version in {added}"))?;
        let is_active = |status: &Value| status["decoder_version"].as_u64() >= Some(version);
        self.all_show("the new ABI as active", "/v1/status", is_active).await
    }

    async fn close_period(&self) -> Result<()> {
        let (client, terms) =
            (self.any().with_change_id(rand::random()), json!({"name": self.name(), "at": self.block}));
        let close = || async { client.post("/v1/periods", &terms).await?.ok() };
        until(&format!("{} to close a period", client.url()), close).await?;
        let is_listed = |periods: &Value| periods.to_string().contains(&format!("\"{}\"", self.name()));
        self.all_show("the closed period", "/v1/periods", is_listed).await
    }

    /// Saves a run under the closed period. One user explains its break with a file, and another approves it.
    async fn sign_off(&self, fund: &str) -> Result<()> {
        let name = self.name();
        let (path, books) = (
            format!("/v1/reconcile?unit=base&period={name}&save={name}"),
            format!("fund,token,amount\n{fund},{UNKNOWN_TOKEN},5\n"),
        );
        self.change("a run", self.any(), &path, books).await?;
        let list = format!("/v1/breaks?register={name}&limit=1");
        let listed = until("the breaks", || async { self.any().get(&list, &[]).await?.ok() }).await?;
        let id = listed["breaks"][0]["id"].as_str().with_context(|| format!("no break in {listed}"))?;
        let explanation = json!({"note": "In transit", "files": [{"name": "advice.txt", "base64": ADVICE.1}]});
        let (client, path) = (self.any().with_change_id(rand::random()), format!("/v1/breaks/{id}"));
        let explain = || async { client.post(&format!("{path}/explanation"), &explanation).await?.ok() };
        until(&format!("{} to acknowledge an explanation", client.url()), explain).await?;
        // A token is shown only once, so each attempt adds another user.
        let add_user = || async { self.any().add_analyst(&format!("approver{}", rand::random::<u32>())).await };
        let approver = self.any().with_token(&until("a second user", add_user).await?);
        self.change("an approval", &approver, &format!("{path}/approval"), String::new()).await?;
        self.all_show("the approval", &path, |it| it["state"] == "approved").await?;
        self.all_show("the attachment", &format!("{path}/files/advice.txt"), |it| it == ADVICE.0).await
    }
}
