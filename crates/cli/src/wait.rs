//! Waits for W to pass a block or a date.

use super::client::{Call, Client, code_of};
use super::print::{Format, PROVISIONAL, bound_note};
use anyhow::{Context, Result};
use api::rows::Rows;
use jiff::{Span, SpanRelativeTo};
use serde_json::Value;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// Each refusal is an entry in the query log.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Wait {
    /// A block, or a date or time with its zone, such as 2026-12-31Z
    #[arg(long)]
    at: String,
    /// Gives up after this time, such as 90s or 2h, and exits 2 [default: never]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    timeout: Option<Duration>,
    /// How long a gap may stay open. Most close once another source has been asked
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = duration)]
    allow_gap: Duration,
}

fn duration(text: &str) -> Result<Duration> {
    let span: Span = text.parse().ok().context("write it as in 90s, 10m, 2h or 1d")?;
    Ok(span.to_duration(SpanRelativeTo::days_are_24_hours())?.try_into()?)
}

impl Wait {
    pub async fn run(self, client: &Client, format: Format) -> Result<ExitCode> {
        format.check_printable()?;
        let (started, mut gap_seen, mut has_answered) = (Instant::now(), None::<(String, Instant)>, false);
        let left = || self.timeout.map(|timeout| timeout.saturating_sub(started.elapsed()));
        loop {
            let asked = Instant::now();
            // The first reply shows that the cluster is there. After that, an outage is waited out too.
            let seconds = if has_answered { left().map(|left| left.as_secs()) } else { Some(0) };
            let error = match client.json(&Call::get("wait").with("at", Some(&self.at)).with("seconds", seconds)).await
            {
                Ok(bound) => return show(format, &bound).map(|()| ExitCode::SUCCESS),
                Err(error) => error,
            };
            let is_late = left() == Some(Duration::ZERO);
            match code_of(&error) {
                Some("gap") => {
                    gap_seen.take_if(|(gap, _)| *gap != error.to_string());
                    let (gap, since) = gap_seen.get_or_insert_with(|| (error.to_string(), Instant::now()));
                    if is_late || since.elapsed() >= self.allow_gap {
                        eprintln!("{gap}");
                        return Ok(ExitCode::FAILURE);
                    }
                }
                Some("past_watermark") if !is_late => {}
                None if has_answered && !is_late => {}
                _ => return Err(error),
            }
            if std::mem::replace(&mut has_answered, true) {
                tokio::time::sleep(PAUSE.saturating_sub(asked.elapsed()).min(left().unwrap_or(PAUSE))).await;
            }
        }
    }
}

fn show(format: Format, bound: &Value) -> Result<()> {
    match format {
        Format::Table => format.remark(bound_note(bound, PROVISIONAL).trim_start()),
        _ => format.print(bound, &Rows::pick(bound, "block block_hash time")),
    }
}
