//! `spoor sweep`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use encoding_rs::{UTF_8, WINDOWS_1252};
use serde_json::json;

use super::scope::Scope;
use super::search::Shown;
use crate::client::Client;
use crate::output::{EXIT_NO_MATCH, EXIT_PARTIAL, note, show_answer};

#[derive(clap::Args)]
pub struct Args {
    /// Addresses, domains, URLs, hashes and the like, as pasted or as a feed writes them; - for standard input
    file: PathBuf,
    /// Search for each value of this column or JSON key, and leave out the others. A title or a number; may be repeated
    #[arg(long = "column", value_name = "NAME")]
    columns: Vec<String>,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    shown: Shown,
}

pub async fn run(args: Args, client: Client) -> Result<ExitCode> {
    let (text, is_guessed) = read_list(&args.file)?;
    let events = client
        .post(&["sweep"], &args.scope.apply(json!({ "list": text, "columns": args.columns })))
        .lines()
        .await?;
    let code = show_answer(events, "", args.shown.output, args.shown.stats).await?;
    Ok(if is_guessed && code == EXIT_NO_MATCH.into() { EXIT_PARTIAL.into() } else { code })
}

pub fn read_file(file: &Path) -> Result<Vec<u8>> {
    let path = if file.as_os_str() == "-" { "/dev/stdin".as_ref() } else { file };
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Also says whether its code page was guessed.
fn read_list(file: &Path) -> Result<(String, bool)> {
    let list = read_file(file)?;
    let (_, encoding, is_malformed) = UTF_8.decode(&list);
    let is_guessed = is_malformed && encoding == UTF_8;
    if is_guessed {
        note(
            "Lines that are not UTF-8 were read as Windows-1252. If they are in another code page, save the list as UTF-8.",
        );
    }
    let text = if is_guessed { in_both_readings(&list) } else { spoor_query::list_text(&list) };
    Ok((text, is_guessed))
}

/// Spreadsheets save in the system's code page, which is most often Windows-1252. In another, a quote may be read as
/// a letter of the name beside it, so such lines follow again with their unknown bytes replaced.
fn in_both_readings(list: &[u8]) -> String {
    let (mut text, mut again) = (String::new(), String::new());
    for line in list.split_inclusive(|byte| b"\r\n".contains(byte)) {
        match UTF_8.decode_with_bom_removal(line) {
            (read, false) => text += &read,
            (read, true) => {
                text += &WINDOWS_1252.decode_without_bom_handling(line).0;
                again += &read;
            }
        }
    }
    // JSON has its own quotes, and would be none with more text after it.
    if serde_json::from_str::<serde_json::Value>(&text).is_ok() { text } else { format!("{text}\n{again}") }
}
