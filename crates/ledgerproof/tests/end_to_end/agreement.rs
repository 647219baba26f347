//! One question gets the same rows, or the same refusal, over HTTP, SQL, PostgreSQL and the command line.

use crate::operations::{cli_as, verdict};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result, ensure};
use harness::client::Reply;
use harness::wait::{require, until};
use serde_json::{Value, json};
use tokio_postgres::{Config, NoTls, SimpleQueryMessage};

const FUND: &str = "fund-0001";

/// The manual's table of each code's status, and the class of its SQLSTATE.
const CODES: [(&str, u16, &str); 7] = [
    ("invalid", 400, "22"),
    ("unauthorized", 401, "28"),
    ("forbidden", 403, "42"),
    ("unknown_fund", 404, "22"),
    ("past_watermark", 409, "55"),
    ("unavailable", 503, "57"),
    ("not_ready", 503, "57"),
];

/// A kind of question, as each interface spells it.
struct Kind {
    path: &'static str,
    command: &'static [&'static str],
    function: &'static str,
    /// The reply's field that has the rows.
    list: &'static str,
    fields: &'static str,
    columns: &'static str,
    takes_after: bool,
}

const KINDS: [Kind; 4] = [
    Kind {
        path: "/v1/holdings",
        command: &["holdings"],
        function: "holdings",
        list: "holdings",
        fields: "token, token_id, amount",
        columns: "token, token_id, amount",
        takes_after: false,
    },
    Kind {
        path: "/v1/holdings/wallets",
        command: &["holdings", "--by-wallet"],
        function: "wallet_balances",
        list: "holdings",
        fields: "wallet, token, token_id, amount",
        columns: "wallet, token, token_id, amount",
        takes_after: false,
    },
    Kind {
        path: "/v1/statement",
        command: &["statement"],
        function: "statement",
        list: "lines",
        fields: "token, token_id, opening, in, out, joined, left, closing",
        columns: "token, token_id, opening, inflow, outflow, joined, departed, closing",
        takes_after: true,
    },
    Kind {
        path: "/v1/movements",
        command: &["statement", "--movements"],
        function: "movements",
        list: "movements",
        fields: "block, tx_hash, kind, token, token_id, amount, balance",
        columns: "block, tx_hash, kind, token, token_id, amount, balance",
        takes_after: true,
    },
];

#[derive(Clone, Copy)]
struct Question<'a> {
    world: &'a World,
    kind: &'a Kind,
    token: &'a str,
    fund: &'a str,
    /// As in a URL.
    options: &'a str,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Rows(Vec<Vec<String>>),
    Refused { code: String, message: String },
}

impl Outcome {
    fn of_rows(rows: impl Iterator<Item = Vec<String>>) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort();
        Self::Rows(rows)
    }

    fn refused(code: &str, message: &str) -> Self {
        Self::Refused { code: code.into(), message: message.into() }
    }
}

impl Question<'_> {
    fn options(&self) -> impl Iterator<Item = (&str, &str)> {
        self.options.split('&').filter_map(|option| option.split_once('='))
    }

    fn bound(&self) -> impl Iterator<Item = (&str, &str)> {
        self.options().filter(|(name, _)| *name != "after")
    }

    fn sql(&self) -> String {
        let after = self.options().find(|(name, _)| *name == "after").map(|(_, block)| format!(", {block}"));
        format!(
            "select {} from {}('{}'{})",
            self.kind.columns,
            self.kind.function,
            self.fund,
            after.unwrap_or_default()
        )
    }

    fn read_rows(&self, body: &Value) -> Result<Outcome> {
        let rows = body.get("rows").unwrap_or(&body[self.kind.list]).as_array().with_context(|| body.to_string())?;
        let cell = |row: &Value, nth: usize, field: &str| match row.get(nth).unwrap_or(&row[field]) {
            Value::String(text) => text.clone(),
            other => other.to_string(),
        };
        let cells = |row| self.kind.fields.split(", ").enumerate().map(|(nth, field)| cell(row, nth, field)).collect();
        Ok(Outcome::of_rows(rows.iter().map(cells)))
    }

    fn read_reply(&self, reply: Reply) -> Result<Outcome> {
        if reply.status == 200 {
            return self.read_rows(&reply.body);
        }
        ensure!(
            CODES.iter().any(|&(code, status, _)| (code, status) == (reply.error_code(), reply.status)),
            "{reply:?}"
        );
        Ok(Outcome::refused(reply.error_code(), reply.body["error"]["message"].as_str().context("a message")?))
    }

    async fn over_http(&self) -> Result<Outcome> {
        let options = self.options().chain([("fund", self.fund), ("limit", "10000")]);
        let options = Vec::from_iter(options.map(|(name, value)| (name, value.to_owned())));
        let (client, Kind { path, list, .. }) = (self.world.client().with_token(self.token), self.kind);
        let mut reply = client.get(path, &options).await?;
        while let Some(cursor) = reply.body["next"].as_str() {
            let mut page = client.get(path, &[("cursor", cursor.into())]).await?.ok()?;
            page[list] = [&reply.body, &page].iter().filter_map(|it| it[list].as_array()).flatten().cloned().collect();
            reply.body = page;
        }
        self.read_reply(reply)
    }

    async fn in_sql(&self) -> Result<Outcome> {
        let mut body = json!({"sql": self.sql()});
        self.bound().for_each(|(name, value)| body[name] = value.parse().map_or(value.into(), Value::Bool));
        self.read_reply(self.world.client().with_token(self.token).post("/v1/sql", &body).await?)
    }

    async fn over_postgres(&self) -> Result<Outcome> {
        let mut config: Config = self.world.cluster.manifest.nodes[0].pg.parse()?;
        if self.token != self.world.cluster.manifest.token {
            config.user("ann").password(self.token);
        }
        let settings = self.bound().map(|(name, value)| format!("set ledgerproof.{name} = '{value}'; "));
        let text = String::from_iter(settings) + &self.sql();
        let asking = async {
            let (client, connection) = config.connect(NoTls).await?;
            tokio::spawn(connection);
            client.simple_query(&text).await
        };
        let error = match asking.await {
            Ok(messages) => return Ok(Outcome::of_rows(messages.iter().filter_map(cells))),
            Err(error) => error,
        };
        let error = error.as_db_error().with_context(|| error.to_string())?;
        let (code, message) = error.message().split_once(": ").context("a code")?;
        ensure!(
            CODES.iter().any(|&(own, _, class)| own == code && error.code().code().starts_with(class)),
            "{error:?}"
        );
        Ok(Outcome::refused(code, message))
    }

    async fn by_command(&self, words: &[&str], options: impl Iterator<Item = (&str, &str)>) -> Result<Outcome> {
        let option = |(name, value): (&str, &str)| format!("--{}={value}", name.replace('_', "-")).replace("=true", "");
        let options = Vec::from_iter(options.map(option));
        let arguments = Vec::from_iter(words.iter().copied().chain(options.iter().map(String::as_str)));
        match cli_as(&self.world.cluster.manifest, self.token, &arguments).await {
            Ok(body) => self.read_rows(&body),
            Err(error) => {
                let printed = error.to_string();
                let (message, code) = printed.rsplit_once(" [").with_context(|| printed.clone())?;
                Ok(Outcome::refused(code.split(']').next().unwrap_or(code), message))
            }
        }
    }

    /// What each interface gives in the end.
    async fn outcomes(&self) -> Result<Vec<(String, Outcome)>> {
        let ask = || async {
            let all = [
                ("HTTP", self.over_http().await?),
                ("SQL", self.in_sql().await?),
                ("PostgreSQL", self.over_postgres().await?),
                ("the command sql", self.by_command(&["sql", &self.sql()], self.bound()).await?),
                (
                    "its own command",
                    self.by_command(&[self.kind.command, &[self.fund]].concat(), self.options()).await?,
                ),
            ];
            for (_, outcome) in &all {
                if let Outcome::Refused { code, message } = outcome {
                    ensure!(code != "unavailable" && code != "not_ready", "{message}");
                }
            }
            Ok(all)
        };
        let named = |(way, outcome)| (format!("{} with {} by {way}", self.sql(), self.options), outcome);
        Ok(until("an answer or a lasting refusal", ask).await?.into_iter().map(named).collect())
    }

    fn of_each_kind(self) -> impl Iterator<Item = Self> {
        let kinds = KINDS.iter().filter(move |kind| kind.takes_after || !self.options.contains("after="));
        kinds.map(move |kind| Self { kind, ..self })
    }

    async fn assert_answered(self) -> Result<()> {
        for question in self.of_each_kind() {
            let outcomes = question.outcomes().await?;
            for (how, outcome) in &outcomes {
                assert!(matches!(outcome, Outcome::Rows(rows) if !rows.is_empty()), "{how}: {outcome:?}");
                assert_eq!(*outcome, outcomes[0].1, "{how}");
            }
        }
        Ok(())
    }

    /// Only a refusal whose `words` say to ask later may do so.
    async fn assert_refused(self, expected: &str, words: &str) -> Result<()> {
        let fits = |message: &str| message.contains(words) && message.contains("ask later") == (words == "ask later");
        for question in self.of_each_kind() {
            for (how, outcome) in question.outcomes().await? {
                let is_right =
                    matches!(&outcome, Outcome::Refused { code, message } if code == expected && fits(message));
                assert!(is_right, "{how}: {outcome:?}");
            }
        }
        Ok(())
    }
}

fn cells(message: &SimpleQueryMessage) -> Option<Vec<String>> {
    let SimpleQueryMessage::Row(row) = message else { return None };
    Some((0..row.len()).map(|nth| row.get(nth).unwrap_or("null").into()).collect())
}

fn admins_question(world: &World) -> Question<'_> {
    Question { world, kind: &KINDS[0], token: &world.cluster.manifest.token, fund: FUND, options: "at=1000" }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_interface_gives_the_same_rows_and_the_same_refusals() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (manifest, usual) = (&world.cluster.manifest, admins_question(&world));
    verdict(manifest, &["period", "close", "FY", "--after=800", "--at=900"]).await?;
    let ann = verdict(manifest, &["users", "add", "ann", "--fund", FUND]).await?;
    let ann = Question { token: ann["token"].as_str().context("a token")?, ..usual };
    let with = |options| Question { options, ..usual };

    for question in [ann, with("after=900&at=1100"), with("at=1000&provisional=true"), with("period=FY&after=700")] {
        question.assert_answered().await?;
    }
    for (question, code, words) in [
        (Question { fund: "none", ..usual }, "unknown_fund", "no fund named"),
        (with("funds_version=0"), "unknown_fund", "in version 0"),
        (Question { fund: "fund-0002", ..ann }, "forbidden", "may not see"),
        (Question { fund: "none", ..ann }, "forbidden", "may not see"),
        (Question { token: "wrong", ..usual }, "unauthorized", "unknown or revoked"),
        (with("at=99999999"), "past_watermark", "ask later"),
        (with("at=2199-01-01Z"), "past_watermark", "ask later"),
        (with("after=99999999"), "past_watermark", "ask later"),
        (with("at=99999999&provisional=true"), "past_watermark", "links unbroken"),
        (with("at=soon"), "invalid", "is not a block"),
        (with("at=1999-01-01Z"), "invalid", "before the first block"),
        (with("after=900&at=800"), "invalid", "block 800"),
        (with("funds_version=9"), "invalid", "no funds version 9"),
        (with("period=none"), "invalid", "no period named"),
        (with("period=FY&provisional=true"), "invalid", "its own versions"),
        (with("period=FY&at=1000"), "invalid", "past the period's last"),
        (with("period=FY&at=99999999"), "invalid", "past the period's last"),
        (with("period=FY&at=2199-01-01Z"), "invalid", "past the period's last"),
    ] {
        question.assert_refused(code, words).await?;
    }
    // SQL has no such lists.
    for path in ["/v1/unexplained", "/v1/unexplained/summary"] {
        let reversed = format!("{path}?fund={FUND}&after=900&at=800");
        let ask = || async {
            let reply = world.client().get(&reversed, &[]).await?;
            require(reply.status != 503, reply.body.to_string()).map(|()| reply)
        };
        let reply = until(path, ask).await?;
        assert!(reply.status == 400 && reply.body.to_string().contains("after its end"), "{path}: {reply:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_dispute_no_interface_says_to_ask_later_and_gaps_has_the_blocks() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let manifest = &world.cluster.manifest;
    world.chain.control("conflicting_checkpoint", &json!({"block": 1215})).await?;
    until("the dispute", || async {
        let watermark = world.client().get("/v1/watermark", &[]).await?.ok()?;
        require(watermark["disputed_from"] == 1152, watermark.to_string())
    })
    .await?;
    let words = "until an operator resolves a dispute";
    for options in ["at=1152", "at=99999999", "at=2199-01-01Z"] {
        Question { options, ..admins_question(&world) }.assert_refused("past_watermark", words).await?;
    }
    for sql in ["select count(*) from events where block <= 1152", "select sum(1200 - block) from blocks"] {
        let refusal = verdict(manifest, &["sql", sql]).await.expect_err(sql).to_string();
        assert!(refusal.contains(words) && !refusal.contains("ask later"), "{refusal}");
    }
    assert_eq!(verdict(manifest, &["gaps"]).await?["gaps"][0]["block"], 1152);
    Ok(())
}
