//! Admins' commands.

use super::Options;
use super::client::{Call, read_upload};
use super::files::upload;
use super::log;
use anyhow::{Result, bail};
use api::rows::Rows;
use reqwest::Method;
use serde_json::{Value, json};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Administer {
    /// Lists, imports or removes funds
    #[command(subcommand)]
    Funds(Funds),
    /// Imports token symbols, decimals and rules
    #[command(subcommand)]
    Tokens(Tokens),
    /// Lists or adds ABIs
    #[command(subcommand)]
    Abi(Abi),
    /// Lists, adds, changes or removes the users who have tokens
    #[command(subcommand)]
    Users(Users),
    /// Lists the public keys, or makes a new signing key
    #[command(subcommand)]
    Keys(Keys),
    /// Drains or removes a node
    #[command(subcommand)]
    Nodes(Nodes),
    /// Shows who asked what, at which bound
    Log {
        /// Shows only this user's entries
        #[arg(long)]
        user: Option<String>,
        /// Shows only entries at or after this time, such as 2026-03-31T17:00:00Z
        #[arg(long, value_name = "TIME")]
        since: Option<jiff::Timestamp>,
        /// Shows only entries before this time
        #[arg(long, value_name = "TIME")]
        until: Option<jiff::Timestamp>,
        /// Shows only the newest so many entries
        #[arg(long, default_value_t = 100)]
        limit: usize,
    },
    /// Reads every copy and recomputes every record from it, and exits 1 if anything is wrong
    Check {
        /// Passes even if parts of the query log from before this time have no copy left
        #[arg(long, value_name = "TIME")]
        known_losses_until: Option<jiff::Timestamp>,
    },
    /// Saves the registries, users, keys and W, and the archive's place and keys. The query log stays in the archive
    Backup {
        /// The file holds the signing key, so keep it secret
        #[arg(long)]
        out: PathBuf,
        /// Succeeds even if the query log may lack entries from before this time
        #[arg(long, value_name = "TIME")]
        known_losses_until: Option<jiff::Timestamp>,
    },
}

#[derive(clap::Subcommand)]
pub enum Funds {
    /// Lists the funds
    List,
    /// Redefines the funds that a CSV or .xlsx file names, with the columns fund, wallet, from_block and to_block
    Import {
        file: PathBuf,
        /// Changes nothing, and shows the rows that would be added and removed
        #[arg(long)]
        dry_run: bool,
        /// Keeps each fund's other rows. A row replaces only those of its wallet that it overlaps
        #[arg(long)]
        add: bool,
        #[command(flatten)]
        options: import::Options,
    },
    /// Takes a fund off the list, such as a misspelt one. Earlier versions of the list keep it
    Remove { fund: String },
}

#[derive(clap::Subcommand)]
pub enum Tokens {
    /// Reads a CSV or .xlsx file with the columns token, symbol, decimals and optionally rule
    Import {
        file: PathBuf,
        #[command(flatten)]
        options: import::Options,
    },
}

#[derive(clap::Subcommand)]
pub enum Abi {
    /// Lists the ABIs, and whether each has decoded all history
    List,
    /// Starts a decoder version with one more JSON ABI. It takes over once it has decoded all history
    Add {
        file: PathBuf,
        /// Binds it to a contract, whose events no unbound ABI then reads in its place. Give any number
        #[arg(long = "contract", value_name = "ADDRESS", value_delimiter = ',')]
        contracts: Vec<String>,
        /// [default: the file's name]
        #[arg(long)]
        name: Option<String>,
    },
}

#[derive(clap::Subcommand)]
pub enum Users {
    /// Lists the users
    List,
    /// Adds a user, and shows the new token once
    Add {
        name: String,
        #[arg(long, default_value = "analyst", value_parser = ["analyst", "admin"])]
        role: String,
        /// Limits an analyst to this fund. Give any number [default: as before, or every fund for a new user]
        #[arg(long = "fund", value_name = "FUND")]
        funds: Option<Vec<String>>,
        /// Takes a --fund that is not registered yet
        #[arg(long)]
        allow_unregistered: bool,
        /// If the user exists, replaces their token and their role, and their funds if any are given
        #[arg(long)]
        replace: bool,
    },
    /// Replaces an analyst's funds, and keeps their token
    Set {
        name: String,
        /// Limits the analyst to this fund. Give any number
        #[arg(long = "fund", value_name = "FUND", required_unless_present = "all_funds")]
        funds: Option<Vec<String>>,
        /// Lifts the limit
        #[arg(long, conflicts_with = "funds")]
        all_funds: bool,
        /// Takes a --fund that is not registered yet
        #[arg(long)]
        allow_unregistered: bool,
    },
    /// Removes a user, whose token stops working at once
    Remove { name: String },
}

#[derive(clap::Subcommand)]
pub enum Keys {
    /// Lists the public keys
    List,
    /// Signs with a new key from now on. Earlier certificates stay valid under their own key
    Rotate,
}

#[derive(clap::Subcommand)]
pub enum Nodes {
    /// Moves a node's copies to the others
    Drain { name: String },
    /// Lets a drained node take copies again
    Undrain { name: String },
    /// Takes a node, running or dead, out of the cluster. Its name cannot be used again
    Remove {
        name: String,
        /// Even if it leaves too few nodes of some role, or is down and may hold the last copies of something
        #[arg(long)]
        force: bool,
    },
}

/// How a reply is shown.
enum Shown {
    Nothing,
    Log,
    /// Too deep for a table. It has a field `clean`.
    Report,
    Fields(&'static str),
    /// A user with this new token.
    User(String),
    /// The list's name, and its columns.
    List(&'static str, &'static str),
}

impl Administer {
    pub async fn run(self, options: Options) -> Result<ExitCode> {
        let (call, shown) = self.call()?;
        if let Administer::Backup { out, known_losses_until } = &self {
            return log::back_up(&options.connect()?, &call, out, *known_losses_until)
                .await
                .map(|()| ExitCode::SUCCESS);
        } else if let Shown::Log = shown {
            return log::show(&options.connect()?, &call, options.format).await.map(|()| ExitCode::SUCCESS);
        }
        if let Shown::Fields(_) | Shown::User(_) | Shown::List(..) = shown {
            // A change must not be made if its result, such as a new token, cannot be shown.
            options.format.check_printable()?;
        }
        let client = options.connect()?;
        if let Administer::Users(
            Users::Add { funds: Some(funds), allow_unregistered: false, .. }
            | Users::Set { funds: Some(funds), allow_unregistered: false, .. },
        ) = &self
            && let Some(unknown) = crate::funds::unregistered(&client, funds.iter().map(String::as_str)).await?
        {
            bail!(
                "{unknown}: see `funds list`, or give --allow-unregistered for one that is yet to come [unknown_fund]"
            );
        }
        let body = match (&self, &shown) {
            (_, Shown::User(token)) => client.issue(&call, token).await?.to_string().into(),
            (
                Administer::Users(Users::Remove { .. })
                | Administer::Nodes(Nodes::Drain { .. } | Nodes::Undrain { .. }),
                _,
            ) => client.make(&call).await?.unwrap_or_default(),
            (Administer::Keys(Keys::Rotate), _) => match client.make(&call).await? {
                Some(keys) => keys,
                None => client.bytes(&Call::get("keys")).await?,
            },
            _ => client.bytes(&call).await?,
        };
        let (list, columns) = match shown {
            Shown::Nothing | Shown::Log => return Ok(ExitCode::SUCCESS),
            Shown::Report => {
                let report: Value = serde_json::from_slice(&body)?;
                let printed = writeln!(std::io::stdout(), "{report:#}").map_err(Into::into);
                return crate::print::verdict(report["clean"] != true, printed);
            }
            Shown::Fields(columns) => (None, columns),
            Shown::User(_) => (None, "name role funds token"),
            Shown::List(list, columns) => (Some(list), columns),
        };
        let reply: Value = serde_json::from_slice(&body)?;
        options.format.print(&reply, &Rows::pick(list.map_or(&reply, |list| &reply[list]), columns))?;
        if let Administer::Funds(Funds::Import { .. }) = self {
            crate::funds::remark_on_changes(options.format, &reply)?;
        }
        options.format.remark_on_shared_wallets(&reply)?;
        Ok(ExitCode::SUCCESS)
    }

    fn call(&self) -> Result<(Call, Shown)> {
        use {Administer as A, Shown::*};
        let keys = Fields("chain_id chain_key cluster_keys");
        Ok(match self {
            A::Funds(Funds::List) => (Call::get("funds"), List("funds", "fund wallets")),
            A::Funds(Funds::Import { file, dry_run, add, options }) => {
                let call = crate::files::upload_funds(file, options)?.with("add", add.then_some(true));
                (
                    if *dry_run { call.with("dry_run", Some(true)) } else { call.fenced() },
                    Fields("funds_version funds wallets"),
                )
            }
            A::Funds(Funds::Remove { fund }) => {
                (Call::new(Method::DELETE, &["funds"]).with("fund", Some(fund)).fenced(), Fields("funds_version"))
            }
            A::Tokens(Tokens::Import { file, options }) => {
                (upload("tokens", file, options)?.fenced(), Fields("tokens_version tokens"))
            }
            A::Abi(Abi::List) => (Call::get("abis"), List("abis", "name decoder_version active contracts")),
            A::Abi(Abi::Add { file, name, contracts }) => {
                let name = name.clone().or_else(|| Some(file.file_stem()?.to_string_lossy().into_owned()));
                let contracts = (!contracts.is_empty()).then(|| contracts.join(","));
                (
                    Call::post("abis", read_upload(file)?).with("name", name).with("contracts", contracts).fenced(),
                    Fields("decoder_version tables"),
                )
            }
            A::Users(Users::List) => (Call::get("users"), List("users", "name role funds")),
            A::Users(Users::Add { name, role, funds, replace, .. }) => {
                let token = setup::new_token();
                let mut user = json!({"role": role, "token": token, "replace": replace});
                // A null would lift an analyst's limit.
                funds.iter().for_each(|funds| user["funds"] = json!(funds));
                (Call::new(Method::PUT, &["users", name]).body(user.to_string()).fenced(), User(token))
            }
            A::Users(Users::Set { name, funds, .. }) => {
                let call = Call::new(Method::PUT, &["users", name, "funds"]).body(json!({"funds": funds}).to_string());
                (call.fenced(), Fields("name role funds"))
            }
            A::Users(Users::Remove { name }) => (Call::new(Method::DELETE, &["users", name]).fenced(), Nothing),
            A::Keys(Keys::List) => (Call::get("keys"), keys),
            A::Keys(Keys::Rotate) => (Call::post("keys", "").fenced(), keys),
            A::Nodes(Nodes::Drain { name }) => (Call::new(Method::PUT, &["nodes", name, "drain"]).fenced(), Nothing),
            A::Nodes(Nodes::Undrain { name }) => {
                (Call::new(Method::DELETE, &["nodes", name, "drain"]).fenced(), Nothing)
            }
            A::Nodes(Nodes::Remove { name, force }) => {
                (Call::new(Method::DELETE, &["nodes", name]).with("force", Some(force)).fenced(), Nothing)
            }
            A::Log { user, since, until, limit } => {
                let call = Call::get("log").with("user", user.as_ref()).with("limit", Some(limit));
                (call.with("since", *since).with("until", *until), Log)
            }
            A::Check { known_losses_until } => {
                (Call::post("check", "").with("known_losses_until", *known_losses_until), Report)
            }
            A::Backup { .. } => (Call::get("backup"), Nothing),
        })
    }
}
