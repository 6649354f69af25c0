//! `spoor backup`.

use std::process::ExitCode;

use anyhow::{Result, bail};
use serde_json::{Value, json};
use spoor_model::Access;
use spoor_store::Location;

use crate::client::Client;
use crate::output::{EXIT_PARTIAL, ProgressLine, bytes, cell, note, say, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// An empty place, or one with earlier backups of this index. A directory is one on the node's machine
    url: String,
    /// How many backups to keep there: 2 at first, and then as last given
    #[arg(long, value_name = "N")]
    keep: Option<usize>,
    /// copies, at first: only segments with lines that the logs may lose. all: the whole index, so that no log need
    /// be read again. It stays as last given
    #[arg(long, value_parser = ["copies", "all"])]
    segments: Option<String>,
    /// Delete the backups that are kept only as the way back from an upgrade
    #[arg(long)]
    drop_old_formats: bool,
    #[command(flatten)]
    access: BackupAccess,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct BackupAccess {
    /// A role to assume for the backup's bucket
    #[arg(long, value_name = "ARN")]
    role_arn: Option<String>,
    /// What the role's trust policy asks for
    #[arg(long, value_name = "ID", requires = "role_arn")]
    external_id: Option<String>,
    /// A profile for the backup's bucket, in every node's AWS configuration files
    #[arg(long)]
    profile: Option<String>,
    /// The backup's S3 server, if it is not the index's; it must be known, as from SPOOR_SOURCE_ENDPOINTS
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The region of the backup's bucket [default: found by asking]
    #[arg(long)]
    region: Option<String>,
}

impl BackupAccess {
    pub fn to_access(&self) -> Access {
        Access {
            region: self.region.clone(),
            endpoint: self.endpoint.clone(),
            role_arn: self.role_arn.clone(),
            external_id: self.external_id.clone(),
            profile: self.profile.clone(),
            requester_pays: false,
        }
    }
}

pub async fn run(
    Args { url, keep, segments, drop_old_formats, access, json }: Args,
    client: Client,
) -> Result<ExitCode> {
    let url = Location::of_index(&url)?.to_string();
    let mut request = json!({ "url": url, "keep": keep, "segments": segments });
    // An older node refuses these keys.
    if drop_old_formats {
        request["drop_old_formats"] = true.into();
    }
    if let Some(access) = Some(access.to_access()).filter(|it| !it.is_default()) {
        request["access"] = json!(access);
    }
    let summary = follow(&client, &request).await?;
    if json {
        say_json(&summary)?;
    } else {
        let (number, time) = (&summary["number"], cell(&summary["taken_at"]));
        say(&format!("Backup {number} in {url} holds the index as of {time}. Copied {}.", copied(&summary)))?;
    }
    summary["spared"].as_array().into_iter().flatten().for_each(|backup| note(&why_spared(backup)));
    if let Some(cause) = summary["cleanup_error"].as_str() {
        note(&format!("What only older backups needed is still there: {cause}"));
    }
    let missing = summary["missing"].as_array().map_or(&[][..], Vec::as_slice);
    if missing.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    note(
        "These objects are missing or corrupt in the index, and so in this backup. The last whole one is kept too.",
    );
    missing.iter().for_each(|key| note(&cell(key)));
    Ok(ExitCode::from(EXIT_PARTIAL))
}

fn why_spared(backup: &Value) -> String {
    let [number, format, index, until] = ["number", "format", "index", "until"].map(|key| cell(&backup[key]));
    if backup["reason"] == "upgrade" {
        format!(
            "Backup {number} is kept as the way back to format {format}, with any lines that were erased since. \
             Give `--drop-old-formats` once you no longer need it."
        )
    } else {
        format!("Backup {number} is kept for the unfinished restore to {index}, until that ends or {until}.")
    }
}

/// Shows progress, and gives the summary.
async fn follow(client: &Client, request: &Value) -> Result<Value> {
    let (mut events, mut line) = (client.post(&["backups"], request).lines().await?, ProgressLine::default());
    while let Some(event) = events.next::<Value>().await? {
        match event["type"].as_str() {
            Some("summary") => return Ok(event),
            Some("error") => bail!("{}", cell(&event["error"])),
            _ => line.show(&format!("Copied {}", copied(&event))),
        }
    }
    bail!("the node stopped answering before the backup was done")
}

fn copied(event: &Value) -> String {
    let copied = &event["copied"];
    format!("{} objects ({})", copied["objects"], bytes(copied["bytes"].as_u64().unwrap_or(0)))
}

pub async fn take_over(client: Client) -> Result<()> {
    client.post(&["take-over"], &json!({})).json().await.map(drop)
}
