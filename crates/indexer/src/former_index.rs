//! An index that lay inside a source was left out of it. What remains there after a move must stay so, or readers would
//! see the old audit log.

use spoor_catalog::{Catalog, Command, CommitError, Refusal};
use spoor_model::Source;
use spoor_store::{Cloud, Location};

use crate::Error;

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
    let glob = format!("{}/**", globset::escape(&prefix));
    if prefix.is_empty() || !is_at_same_server || source.settings.exclude.contains(&glob) {
        return None;
    }
    let mut settings = source.settings.clone();
    settings.exclude.push(glob);
    Some(Command::UpdateSource { id: source.id, replaces: source.settings.clone().into(), settings })
}
