//! An index that lay inside a source was left out of it. What remains there after a move must stay so, or readers would
//! see the old audit log.

use spoor_catalog::{Catalog, Command, CommitError, Refusal};
use spoor_model::{Source, SourceSettings};
use spoor_store::{Cloud, Location, ReadError};

use crate::Error;
use crate::discovery::Lister;
use crate::node::{Node, Place};

/// Every index has this object.
const HEAD: &str = "catalog/head";

/// Adds an exclusion to each source that holds the area. Call it before the indexer starts.
pub async fn exclude_former_index(catalog: &Catalog, cloud: &Cloud, area: &str) -> Result<(), Error> {
    loop {
        let snapshot = catalog.confirmed().await?;
        let mut sources = snapshot.sources().map(|state| &state.source).filter(|it| !it.is_internal());
        let Some(command) = sources.find_map(|source| excluding(source, cloud, area)) else { return Ok(()) };
        match catalog.commit(command).await {
            // Another node may have got there first.
            Ok(_) | Err(CommitError::Refused(Refusal::SourceChanged(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

fn excluding(source: &Source, cloud: &Cloud, area: &str) -> Option<Command> {
    let prefix = Location::parse(&source.url).ok()?.prefix_of(&Location::parse(area).ok()?)?;
    let is_at_same_server = cloud.server_of(&source.settings.access) == cloud.server_of(&Default::default());
    let glob = glob_of(&prefix);
    if prefix.is_empty() || !is_at_same_server || source.settings.exclude.contains(&glob) {
        return None;
    }
    let mut settings = source.settings.clone();
    settings.exclude.push(glob);
    Some(Command::UpdateSource { id: source.id, replaces: source.settings.clone().into(), settings })
}

/// A new list of exclusions replaces the old, so this puts back those that hide an index which is still there.
pub(crate) async fn keep_excluded(
    node: &Node,
    source: &Source,
    new: &mut SourceSettings,
) -> Result<(), Error> {
    for glob in &source.settings.exclude {
        let Some(folder) = folder_of(glob).filter(|_| !new.exclude.contains(glob)) else { continue };
        let place = Place { url: &source.url, access: &new.access };
        let lister = Lister::new(node, place, &[]).map_err(Error::Invalid)?;
        match lister.file(&format!("{folder}/{HEAD}")).await {
            Ok(Some(_)) => new.exclude.push(glob.clone()),
            Ok(None) | Err(ReadError::Denied(_)) => {}
            Err(error) => return Err(Error::cannot_list(&source.url, &error.to_string())),
        }
    }
    Ok(())
}

fn glob_of(folder: &str) -> String {
    format!("{}/**", globset::escape(folder).replace('\\', r"[\]"))
}

/// The reverse of [`glob_of`], which puts each special character in brackets.
fn folder_of(glob: &str) -> Option<String> {
    let (mut rest, mut folder) = (glob.strip_suffix("/**")?, String::new());
    while let Some((plain, bracketed)) = rest.split_once('[') {
        folder.extend([plain, bracketed.get(..1)?]);
        rest = bracketed.get(2..)?;
    }
    Some(folder + rest).filter(|folder| glob_of(folder) == glob)
}
