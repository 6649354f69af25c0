//! `spoor token`.

use anyhow::Result;
use serde_json::{Value, json};

use super::ListArgs;
use crate::client::Client;
use crate::output::{cell, note, print_list, say};

#[derive(clap::Args)]
pub struct Rights {
    /// reader searches; analyst also triages alerts; author also saves rules; admin does everything
    #[arg(long, value_parser = ["reader", "analyst", "author", "admin"], default_value = "reader")]
    role: String,
    /// Limit it to this source, or to all that fit a name such as 'aws-*'; may be repeated
    #[arg(long = "source", value_name = "NAME")]
    sources: Vec<String>,
}

impl Rights {
    pub fn of(self, name: &str) -> Value {
        json!({ "name": name, "role": self.role, "sources": (!self.sources.is_empty()).then_some(self.sources) })
    }
}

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

pub async fn run(command: Command, client: Client) -> Result<()> {
    match command {
        Command::Create { name, rights, expires } => {
            let mut grant = rights.of(&name);
            if let Some(expires) = expires {
                grant["expires"] = expires.into();
            }
            say(&cell(&client.post(&["tokens"], &grant).json().await?["token"]))?;
            note("Keep it now: it is not shown again.");
        }
        Command::List(list) => print_list(list.output, &[], &client.get(&["tokens"]).list().await?)?,
        Command::Revoke { name } => drop(client.delete(&["tokens", &name]).json().await?),
    }
    Ok(())
}
