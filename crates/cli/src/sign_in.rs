//! The commands of sign-in: a person's, and an admin's.

use super::client::{Call, code_of};
use super::funds::unregistered;
use super::print::Format;
use super::{Options, login};
use anyhow::{Context, Result, anyhow, ensure};
use api::rows::{Rows, text};
use reqwest::Method;
use serde_json::{Value, json};
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

/// Begins the line by which a file names the settings that it was made from.
const BASIS: &str = "# Based on the settings 0x";

const USER_COLUMNS: &str = "name role funds expires";

/// In a file of settings, a group's `funds` if it may see every fund. TOML has no null.
const ALL_FUNDS: &str = "all";

#[derive(clap::Subcommand)]
pub enum Account {
    /// Signs you in through your firm's identity provider. Later commands on the same nodes need no --token
    Login {
        /// The port on this machine that the browser comes back to
        #[arg(long, default_value_t = 7399)]
        port: u16,
    },
    /// Ends your sign-in, and the passwords that it has made
    Logout,
    /// Shows your name and your rights
    Whoami,
    /// Prints a short-lived token, as a password for PostgreSQL. It can ask what you can, and change nothing
    Password {
        /// [default: 60]
        #[arg(long)]
        minutes: Option<u16>,
    },
    /// Sets the identity provider and its groups' rights, and lists who is signed in
    #[command(subcommand)]
    SignIn(SignIn),
}

#[derive(clap::Subcommand)]
pub enum SignIn {
    /// Replaces the settings with those of a TOML file
    Set { file: PathBuf },
    /// Prints the settings as such a file, without the client's secret
    Show,
    /// Turns sign-in off, and ends every session
    Off,
    /// Lists who is signed in
    Sessions,
    /// Ends a person's sessions at once
    End { name: String },
}

impl Account {
    pub async fn run(self, options: Options) -> Result<()> {
        let format = options.format;
        format.check_printable()?;
        let show = |user: &Value| format.print(user, &Rows::pick(user, USER_COLUMNS));
        match self {
            Self::Login { port } => {
                let mut user = login::through_browser(&options.connect_as(Some(String::new()))?, port).await?;
                login::save(&options.urls()?, Some(&user))?;
                if options.token.is_some() {
                    eprintln!("note: LEDGERPROOF_TOKEN and --token take the place of this sign-in");
                }
                user.as_object_mut().and_then(|user| user.remove("token"));
                show(&user)
            }
            Self::Logout => {
                let urls = options.urls()?;
                let token = login::saved_token(&urls).context("you are not signed in")?;
                // A node calls the token unknown here only once the archive has its end.
                match options.connect_as(Some(token))?.bytes(&Call::post("logout", "")).await {
                    Err(error) if code_of(&error) != Some("unauthorized") => Err(error),
                    _ => login::save(&urls, None),
                }
            }
            Self::Whoami => show(&options.connect()?.json(&Call::get("me")).await?),
            Self::Password { minutes } => {
                let made: Value = options.connect()?.json(&Call::post("password", "").with("minutes", minutes)).await?;
                if format != Format::Table {
                    return format.print(&made, &Rows::pick(&made, "name token expires"));
                }
                eprintln!(
                    "The user is {}, and the password lasts until {}.",
                    text(&made["name"]),
                    text(&made["expires"])
                );
                Ok(writeln!(stdout(), "{}", text(&made["token"]))?)
            }
            Self::SignIn(command) => command.run(options).await,
        }
    }
}

impl SignIn {
    async fn run(self, options: Options) -> Result<()> {
        let (client, format) = (options.connect()?, options.format);
        match self {
            Self::Set { file } => {
                let (written, mut revision) = (settings_in(&file)?, None);
                if let Some(basis) = basis_of(&file)? {
                    let (mut present, read_at): (Value, _) = client.json_at_revision(&Call::get("sign-in")).await?;
                    let is_unchanged = basis == digest_of(&present);
                    present.as_object_mut().into_iter().for_each(|all| all.retain(|_, value| !value.is_null()));
                    ensure!(
                        is_unchanged || present == written,
                        "the settings have changed since `sign-in show` printed this file, and setting it would undo that: \
                         edit what it prints now, or delete the file's line that begins with {BASIS:?}"
                    );
                    revision = read_at;
                }
                let call = Call::new(Method::PUT, &["sign-in"]).body(written.to_string()).fenced().since(revision);
                let settings: Value = client.json(&call).await?;
                let row = |(name, it): (_, &Value)| json!({"group": name, "role": it["role"], "funds": it["funds"]});
                let groups = Value::from_iter(settings["groups"].as_object().into_iter().flatten().map(row));
                let funds = groups.as_array().into_iter().flatten().filter_map(|it| it["funds"].as_array()).flatten();
                if let Ok(Some(unknown)) = unregistered(&client, funds.filter_map(Value::as_str)).await {
                    eprintln!("note: {unknown}");
                }
                format.print(&settings, &Rows::pick(&groups, "group role funds"))
            }
            Self::Show => {
                let settings: Value = client.json(&Call::get("sign-in")).await?;
                let shown = if format == Format::Json { format!("{settings}\n") } else { as_file(settings)? };
                Ok(write!(stdout(), "{shown}")?)
            }
            Self::Off => client.make(&Call::new(Method::DELETE, &["sign-in"]).fenced()).await.map(drop),
            Self::Sessions => {
                let reply: Value = client.json(&Call::get("sessions")).await?;
                format.print(&reply, &Rows::pick(&reply["sessions"], "name subject groups confirmed expires"))
            }
            Self::End { name } => {
                client.make(&Call::new(Method::DELETE, &["sessions", &name]).fenced()).await.map(drop)
            }
        }
    }
}

fn replace_funds(settings: &mut Value, from: Value, to: Value) {
    let groups = settings.get_mut("groups").and_then(Value::as_object_mut).into_iter().flat_map(|all| all.values_mut());
    groups.filter_map(|group| group.get_mut("funds")).filter(|funds| **funds == from).for_each(|it| *it = to.clone());
}

fn settings_in(file: &Path) -> Result<Value> {
    let text = setup::read(file)?;
    // The parser's own message quotes the line, which may have the secret.
    let mut settings = toml::from_slice(&text).map_err(|error| {
        let line = text[..error.span().unwrap_or_default().start].split(|&byte| byte == b'\n').count();
        anyhow!("{}: line {line}: {}", file.display(), error.message())
    })?;
    replace_funds(&mut settings, ALL_FUNDS.into(), Value::Null);
    Ok(settings)
}

fn digest_of(settings: &Value) -> String {
    format!("{:x}", ledger::digest(&settings.to_string()))
}

fn basis_of(file: &Path) -> Result<Option<String>> {
    let text = String::from_utf8(setup::read(file)?)?;
    Ok(text.lines().find_map(|line| line.trim_start_matches('\u{feff}').strip_prefix(BASIS)).map(|it| it.trim().into()))
}

fn as_file(mut settings: Value) -> Result<String> {
    let basis = digest_of(&settings);
    replace_funds(&mut settings, Value::Null, ALL_FUNDS.into());
    settings.as_object_mut().into_iter().for_each(|all| all.retain(|_, value| !value.is_null()));
    Ok(format!("{BASIS}{basis}\n{}", toml::to_string(&settings)?))
}
