//! `spoor token`.

use anyhow::Result;
use serde_json::{Value, json};

use super::ListArgs;
use crate::client::Client;
use crate::output::{cell, note, print_list, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new token. Once one exists, every request needs one
    Create {
        name: String,
        #[command(flatten)]
        rights: Rights,
        /// It stops working after this long: 12h, 30d [default: never]
        #[arg(long, value_name = "SPAN")]
        expires: Option<String>,
    },
    /// List tokens, without their secrets
    List(ListArgs),
    /// Make a token stop working
    Revoke { name: String },
}

#[derive(clap::Args)]
pub struct Rights {
    /// reader searches; analyst also assigns and closes alerts; author also saves rules; admin does everything
    #[arg(long, value_parser = ["reader", "analyst", "author", "admin"], default_value = "reader")]
    role: String,
    /// Limit it to this source, or to all that fit a name with `*`; may be repeated
    #[arg(long = "source", value_name = "NAME")]
    sources: Vec<String>,
}

impl Rights {
    pub fn of(self, name: &str) -> Value {
        json!({ "name": name, "role": self.role, "sources": (!self.sources.is_empty()).then_some(self.sources) })
    }
}

pub fn note_warnings(reply: &Value) {
    reply["warnings"].as_array().into_iter().flatten().for_each(|it| note(&format!("warning: {}", cell(it))));
}

pub async fn run(command: Command, client: Client) -> Result<()> {
    match command {
        Command::Create { name, rights, expires } => {
            let mut token = rights.of(&name);
            // A node of an earlier release refuses even an empty one.
            if let Some(expires) = expires {
                token["expires"] = expires.into();
            }
            let created = client.post(&["tokens"], &token).json().await?;
            say(&cell(&created["token"]))?;
            note_warnings(&created);
            note("Keep it now: it is not shown again.");
        }
        Command::List(list) => print_list(list.output, &[], &client.get(&["tokens"]).list().await?)?,
        Command::Revoke { name } => drop(client.delete(&["tokens", &name]).json().await?),
    }
    Ok(())
}
