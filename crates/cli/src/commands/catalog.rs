//! `spoor catalog`: what can be done with the index area alone.

use std::path::PathBuf;

use anyhow::{Context, Result};
use spoor_catalog::Imported;
use tokio::fs::File;

use crate::output::{note, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the catalog to a file. Nodes may keep running
    Export(Transfer),
    /// Make the catalog of an index that has none from an export
    Import(Transfer),
    /// Print the certificate authority that clients trust to reach the nodes by HTTPS
    Ca {
        #[arg(long, env = "SPOOR_INDEX", value_name = "URL")]
        index: String,
    },
}

#[derive(clap::Args)]
pub struct Transfer {
    #[arg(long, env = "SPOOR_INDEX", value_name = "URL")]
    index: String,
    file: PathBuf,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Export(Transfer { index, file }) => {
            // Without a cluster key it gives away the destinations' secrets, so only its owner may read it; and a failed export
            // must not replace a good one.
            let folder = std::path::absolute(&file)?.parent().context("name a file")?.to_owned();
            let draft = tempfile::NamedTempFile::new_in(folder)
                .with_context(|| format!("cannot write {}", file.display()))?;
            let mut output = File::from(draft.reopen()?);
            let seq = spoor_catalog::export(spoor_store::open(&index)?, &mut output).await?;
            output.sync_all().await?;
            draft.persist(file)?;
            note(&format!("Exported the catalog as of commit {seq}."));
        }
        Command::Import(Transfer { index, file }) => {
            let input = File::open(&file).await.with_context(|| format!("cannot read {}", file.display()))?;
            let (url, store) = spoor_node::open_index(&index)?;
            let Imported { seq, missing } =
                spoor_catalog::import(store, &spoor_node::environment_of(&url)?, input).await?;
            note(&format!("Imported the catalog as of commit {seq}."));
            if !missing.is_empty() {
                note(&format!("Objects that it names are missing from the index ({}):", missing.len()));
                missing.iter().try_for_each(|key| say(key))?;
                note(
                    "Copy them there before a node starts, if you have them. Otherwise segments are rebuilt from the \
                     log files that are left. Objects that the export does not know are kept, since they may have replaced these.",
                );
            }
        }
        Command::Ca { index } => say(&spoor_node::authority_certificate(&spoor_store::open(&index)?).await?)?,
    }
    Ok(())
}
