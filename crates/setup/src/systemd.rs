//! A systemd unit for each node. It expects the program and the node's files at the paths that they have here.

use super::{Config, Directory};
use anyhow::{Context, Result};
use archive::Location;
use runtime::stopping::{STOP_LIMIT, TERMINATED};
use std::path::Path;

/// What is written beside each node's configuration.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Emit {
    /// A unit, ledgerproof-NAME.service
    Systemd,
}

pub fn file_name(config: &Config) -> String {
    format!("ledgerproof-{}.service", config.name)
}

pub fn unit(dir: &Directory, config: &Config) -> Result<String> {
    let (name, stop_seconds) = (&config.name, STOP_LIMIT.as_secs() + 2);
    let program = quoted(&std::env::current_exe()?)?;
    let file = quoted(&dir.config_file(name))?.replace('$', "$$");
    let mut mounts = quoted(&dir.join(&config.data))?;
    if let Some(Location::Folder(archive)) = &config.archive {
        mounts = format!("{mounts} {}", quoted(&dir.join(archive))?);
    }
    Ok(format!(
        "[Unit]
Description=LedgerProof node {name}
Wants=network-online.target
After=network-online.target
RequiresMountsFor={mounts}
StartLimitIntervalSec=0

[Service]
User=ledgerproof
# For a bucket's AWS_ACCESS_KEY_ID and the like.
EnvironmentFile=-/etc/ledgerproof/environment
ExecStart={program} node --config {file}
Restart=always
RestartSec=1
TimeoutStopSec={stop_seconds}
SuccessExitStatus={TERMINATED}
LimitNOFILE=65536
UMask=0077
NoNewPrivileges=yes
ProtectSystem=yes

[Install]
WantedBy=multi-user.target
"
    ))
}

/// systemd's settings differ in which escapes they take, so a path that would need one is refused.
fn quoted(path: &Path) -> Result<String> {
    let is_special = |c: char| c.is_control() || matches!(c, '"' | '\'' | '\\');
    let text = path.to_str().filter(|text| !text.contains(is_special) && !text.split('/').any(|part| part == ".."));
    let text = text.with_context(|| {
        format!("a systemd unit cannot name {path:?}: use a path with no quote, backslash, control character or `..`")
    })?;
    Ok(format!("\"{}\"", text.replace('%', "%%")))
}
