//! Lists a register's breaks, and explains and approves them.

use super::Options;
use super::client::{Call, Client, read_up_to};
use super::pages::{pages, read};
use super::print::{Format, found, table};
use anyhow::{Context, Result};
use api::rows::{BREAK_COLUMNS, Rows, text};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures::TryStreamExt;
use reqwest::Method;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const SHOWN_COLUMNS: &str = "id state period run_block fund token token_id symbol wallet kind date tx_hash whole_difference difference \
    explained_by approved_by note reason";
const HISTORY_COLUMNS: &str = "time step by period run_block state books chain difference note events file_names";
const REGISTER_COLUMNS: &str = "register runs open explained approved set_aside cleared";

#[derive(clap::Subcommand)]
pub enum Breaks {
    /// Lists the breaks of a register that `reconcile --save` has made, or else the registers
    List {
        register: Option<String>,
        /// Only those that nobody has explained
        #[arg(long, requires = "register", conflicts_with = "state")]
        open: bool,
        #[arg(long, requires = "register", value_parser = ["open", "explained", "approved", "set_aside", "superseded", "cleared"])]
        state: Option<String>,
        /// Only those that the last run added or reopened, or the last run of --fund. It exits 1 if there are any
        #[arg(long, requires = "register")]
        new: bool,
        #[arg(long, requires = "register")]
        fund: Option<String>,
        /// The breaks as the package of this closed period has them
        #[arg(long, requires = "register", value_name = "NAME")]
        period: Option<String>,
    },
    /// Shows a break, and all that has happened to it
    Show(Named),
    /// Explains a break, in place of any earlier explanation
    Explain {
        #[command(flatten)]
        target: Target,
        #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
        note: String,
        /// A certified event that bears it out. It may be repeated
        #[arg(long = "event", value_name = "BLOCK/TX_INDEX/EVENT_INDEX")]
        events: Vec<String>,
        /// A file to keep with it. It may be repeated
        #[arg(long, value_name = "FILE")]
        attach: Vec<PathBuf>,
    },
    /// Approves another person's explanation. The break stays a break
    Approve(Target),
    /// Writes out a file that was attached to a break
    Fetch {
        #[command(flatten)]
        named: Named,
        /// Its name, or its SHA-256
        name: String,
        /// It must not exist
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Accepts the loss of entries and attachments that no store and no archive has, so that their registers go on without them
    GiveUp,
}

#[derive(clap::Args)]
pub struct Named {
    id: String,
    /// The break as it stands in this closed period [default: in the last run that has compared it]
    #[arg(long, value_name = "NAME")]
    period: Option<String>,
}

impl Named {
    async fn read(&self, client: &Client) -> Result<Value> {
        client.json(&Call::get("breaks").below(&self.id).with("period", self.period.as_ref())).await
    }
}

#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    named: Named,
    /// Refuses if the break has changed since you read it at this `version`
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
}

impl Target {
    /// It always names a version, so that an attempt which arrives late cannot apply to what the break has become.
    async fn add(self, client: &Client, format: Format, what: &str, body: String) -> Result<()> {
        let version = match self.if_version {
            Some(version) => Some(version),
            None => self.named.read(client).await?["version"].as_u64(),
        };
        let call = Call::new(Method::POST, &["breaks", &self.named.id, what]).with("version", version);
        print_break(format, &client.json(&call.with("period", self.named.period).body(body).fenced()).await?)
    }
}

/// It says where else the break stands, since what is said of it here reaches no other period's package.
fn print_break(format: Format, reply: &Value) -> Result<()> {
    format.print(reply, &rows(format, reply))?;
    let periods = reply["periods"].as_array().into_iter().flatten();
    // The server's warnings tell of a package in which it is superseded.
    periods.filter(|it| it["period"] != reply["period"] && it["state"] != "superseded").try_for_each(|it| {
        let [id, state, period] = [&reply["id"], &it["state"], &it["period"]].map(text);
        format.remark(&format!(
            "In the package of {period}, {id} is {state}. To name it there, give --period {period:?}."
        ))
    })
}

impl Breaks {
    pub async fn run(self, options: Options) -> Result<ExitCode> {
        let (client, format) = (options.connect()?, options.format);
        format.check_printable()?;
        match self {
            Self::List { register: None, .. } => {
                let reply: Value = client.json(&Call::get("registers")).await?;
                format.print(&reply, &Rows::pick(&reply["registers"], REGISTER_COLUMNS))?;
            }
            Self::List { register, open, state, new, fund, period } => {
                let state = state.or(open.then(|| "open".into()));
                let page = || {
                    let call = Call::get("breaks").with("register", register.as_ref()).with("state", state.as_ref());
                    let call = call.with("new", new.then_some(true)).with("fund", fund.as_ref());
                    call.with("period", period.as_ref()).with("limit", Some(holdings::MAX_PAGE_ROWS))
                };
                let mut has_any = false;
                let printed = list(&client, format, page, &mut has_any).await;
                if found(new && has_any, printed)? {
                    return Ok(ExitCode::FAILURE);
                }
            }
            Self::Show(named) => show(format, named.read(&client).await?)?,
            Self::Explain { target, note, events, attach } => {
                let files = attach.iter().map(|path| attachment(path)).collect::<Result<Vec<_>>>()?;
                let body = json!({"note": note, "events": events, "files": files}).to_string();
                target.add(&client, format, "explanation", body).await?;
            }
            Self::Approve(target) => target.add(&client, format, "approval", String::new()).await?,
            Self::Fetch { named: Named { id, period }, name, out } => {
                let file = client
                    .bytes(&Call::new(Method::GET, &["breaks", &id, "files", &name]).with("period", period))
                    .await?;
                let written = std::fs::File::create_new(&out).and_then(|mut out| out.write_all(&file));
                written.with_context(|| format!("cannot write {}", out.display()))?;
            }
            Self::GiveUp => {
                let reply: Value = client.json(&Call::new(Method::POST, &["registers", "losses"]).fenced()).await?;
                let attachments = reply["attachments"].as_array().into_iter().flatten();
                let attachments = attachments.map(|sha256| json!({"attachment": sha256}));
                let files = reply["given_up"].as_array().into_iter().flatten().cloned().chain(attachments).collect();
                format.print(&reply, &Rows::pick(&files, "first_entry last_entry attachment"))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn attachment(path: &Path) -> Result<Value> {
    let file = read_up_to(path, api::MAX_ATTACHED_BYTES)?;
    Ok(json!({"name": path.file_name().map(|name| name.to_string_lossy()), "base64": BASE64_STANDARD.encode(file)}))
}

async fn list(client: &Client, format: Format, page: impl Fn() -> Call, has_any: &mut bool) -> Result<()> {
    let pages = pages::<Value>(client, page(), |next| page().with("cursor", Some(next)));
    let mut warnings = BTreeSet::new();
    let pages = pages.inspect_ok(|page| {
        *has_any |= !page["breaks"][0].is_null();
        warnings.extend(page["warnings"].as_array().into_iter().flatten().map(text));
    });
    let mut reply = read(format, pages, "breaks", BREAK_COLUMNS).await?;
    reply["warnings"] = Value::from_iter(warnings);
    if format != Format::Csv {
        format.print_unwarned(&reply, &rows(format, &reply["breaks"]))?;
    }
    format.warn(&reply)?;
    let [compared, block, by, time] = ["compared", "block", "saved_by", "saved_at"].map(|it| &reply["last_run"][it]);
    let remark = format!("The last run compared {} at block {block}. {by} saved it at {}.", text(compared), text(time));
    if format == Format::Json { Ok(()) } else { format.remark(&remark) }
}

/// The screen has no room for a column that says nothing, unless it is a missing name.
fn rows(format: Format, breaks: &Value) -> Rows {
    if format != Format::Table {
        return Rows::pick(if format == Format::Csv { breaks } else { &Value::Null }, BREAK_COLUMNS);
    }
    let all = Rows::pick(breaks, SHOWN_COLUMNS);
    let is_shown = |(nth, name): &(usize, &String)| {
        name.ends_with("_by") || all.rows.is_empty() || all.rows.iter().any(|row| !row[*nth].is_null())
    };
    Rows::pick(breaks, &Vec::from_iter(all.columns.iter().enumerate().filter(is_shown).map(|it| &**it.1)).join(" "))
}

fn show(format: Format, mut reply: Value) -> Result<()> {
    print_break(format, &reply)?;
    if format != Format::Table {
        return Ok(());
    }
    for step in reply["history"].as_array_mut().into_iter().flatten() {
        let names = step["files"].as_array().into_iter().flatten().map(|file| file["name"].clone());
        step["file_names"] = Value::from_iter(names);
    }
    let history = table(&Rows::pick(&reply["history"], HISTORY_COLUMNS));
    format.remark(&format!("It is at version {}. Its history:\n{history}", reply["version"]))
}
