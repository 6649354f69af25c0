//! `spoor group`.

use anyhow::Result;

use super::ListArgs;
use super::token::{Rights, note_warnings};
use crate::client::Client;
use crate::output::{note, print_list};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give rights to the members of a group, in place of any that it gave
    Add {
        /// As the identity provider spells it
        name: String,
        #[command(flatten)]
        rights: Rights,
    },
    /// List the groups that give rights
    List(ListArgs),
    /// Take a group's rights away, also from those who are signed on
    Remove { name: String },
}

pub async fn run(command: Command, client: Client) -> Result<()> {
    match command {
        Command::Add { name, rights } => {
            let added = client.post(&["groups"], &rights.of(&name)).json().await?;
            note_warnings(&added);
            if added["enforced"] == false {
                note(
                    "This node lets anyone do anything until a token exists: `spoor token create NAME --role admin`.",
                );
            }
        }
        Command::List(list) => print_list(list.output, &[], &client.get(&["groups"]).list().await?)?,
        Command::Remove { name } => drop(client.delete(&["groups", &name]).json().await?),
    }
    Ok(())
}
