//! `spoor sweep`.

use std::borrow::Cow;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use encoding_rs::{UTF_8, WINDOWS_1252};
use serde_json::json;

use super::scope::Scope;
use super::search::Shown;
use crate::client::Client;
use crate::output::{note, show_answer};

#[derive(clap::Args)]
pub struct Args {
    /// Addresses, domains, URLs, hashes and the like, as pasted or as a feed writes them; - for standard input
    file: PathBuf,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    shown: Shown,
}

pub async fn run(args: Args, client: Client) -> Result<ExitCode> {
    let path = if args.file.as_os_str() == "-" { "/dev/stdin".into() } else { args.file };
    let list = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let request = args.scope.apply(json!({ "list": text_of(&list) }));
    let events = client.post(&["sweep"], &request).lines().await?;
    show_answer(events, "", args.shown.output, args.shown.stats).await
}

/// Spreadsheets save in the system's code page. A name with a letter replaced would be found nowhere.
fn text_of(list: &[u8]) -> Cow<'_, str> {
    let (text, encoding, is_malformed) = UTF_8.decode(list);
    if !is_malformed || encoding != UTF_8 {
        return text;
    }
    note(
        "Lines that are not UTF-8 were read as Windows-1252. If they are in another code page, save the list as UTF-8.",
    );
    let lines = list.split_inclusive(|byte| b"\r\n".contains(byte));
    let read = |line| match UTF_8.decode_with_bom_removal(line) {
        (text, false) => text,
        _ => WINDOWS_1252.decode_without_bom_handling(line).0,
    };
    String::from_iter(lines.map(read)).into()
}
