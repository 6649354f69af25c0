//! `spoor login`, `spoor logout`, `spoor whoami` and `spoor session`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::ListArgs;
use crate::client::{Client, Connection};
use crate::output::{cell, note, print_list};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List who is signed on
    List(ListArgs),
    /// End all of a person's sessions. Disable them at the provider first, or they can sign on again
    Revoke {
        /// A name or a subject, as the list shows it
        person: String,
    },
}

pub async fn run(command: Command, client: Client) -> Result<()> {
    match command {
        Command::List(list) => print_list(list.output, &[], &client.get(&["sessions"]).list().await?)?,
        Command::Revoke { person } => {
            note(&format!(
                "Sessions ended: {}",
                client.delete(&["sessions", &person]).json().await?["ended"]
            ));
        }
    }
    Ok(())
}

pub async fn login(connection: &Connection) -> Result<()> {
    let (client, file) = (connection.client()?, connection.session_file()?);
    let begun = client.post(&["sign-on"], &json!({ "flow": "device" })).json().await?;
    let address = begun.get("verification_uri_complete").unwrap_or(&begun["verification_uri"]);
    note(&format!("Open {} in a browser. The code is {}", cell(address), cell(&begun["user_code"])));
    let (started, mut answer) = (Instant::now(), begun.clone());
    while let Some(interval) = answer["interval"].as_u64() {
        let is_in_time = Some(started.elapsed().as_secs()) < begun["expires_in"].as_u64();
        ensure!(is_in_time, "the code has expired; run `spoor login` again");
        tokio::time::sleep(Duration::from_secs(interval.max(1))).await;
        let proof = json!({ "flow": "device", "device_code": begun["device_code"], "interval": interval });
        answer = client.post(&["sign-on", "finish"], &proof).json().await?;
    }
    let draft = crate::state::draft_of(&file, &cell(&answer["token"]));
    draft
        .and_then(|it| Ok(it.persist(&file)?))
        .with_context(|| format!("cannot write {}", file.display()))?;
    note(&format!("Signed on as {} until {}.", cell(&answer["name"]), cell(&answer["expires_at"])));
    if connection.token.is_some() {
        note("SPOOR_TOKEN goes before a session, so unset it.");
    }
    Ok(())
}

pub async fn logout(connection: &Connection) -> Result<()> {
    let file = connection.session_file()?;
    let client = Connection { token: None, ..connection.clone() }.client()?;
    ensure!(file.exists(), "you have not signed on to {}", connection.server);
    let ended = client.delete(&["session"]).json().await;
    std::fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
    ended.map(drop).context("the session is gone from this machine, but the node did not end it")
}

pub async fn whoami(list: ListArgs, client: Client) -> Result<()> {
    let caller = client.get(&["whoami"]).json().await?;
    Ok(print_list(list.output, &["name", "role", "sources", "expires_at"], &[caller])?)
}
