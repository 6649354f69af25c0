//! `spoor sweep`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;
use spoor_query::IndicatorList;

use super::scope::Scope;
use super::search::Shown;
use crate::client::Client;
use crate::output::{EXIT_PARTIAL, note, show_answer};

#[derive(clap::Args)]
pub struct Args {
    /// Addresses, networks, domains and hashes, one a line, defanged or not; - for standard input
    file: PathBuf,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    shown: Shown,
}

pub async fn run(args: Args, client: Client) -> Result<ExitCode> {
    let path = if args.file.as_os_str() == "-" { "/dev/stdin".into() } else { args.file };
    let list = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let IndicatorList { indicators, rejected } = IndicatorList::read(&list)?;
    for item in &rejected {
        note(&format!("not searched: line {}, `{}`: {}", item.line, item.text, item.reason));
    }
    let indicators: Vec<_> = indicators.into_iter().map(|indicator| indicator.text).collect();
    let request = args.scope.apply(json!({ "indicators": indicators }));
    let code = show_answer(
        client.post(&["sweep"], &request).lines().await?,
        "",
        args.shown.output,
        args.shown.stats,
    )
    .await?;
    Ok(if rejected.is_empty() { code } else { EXIT_PARTIAL.into() })
}
