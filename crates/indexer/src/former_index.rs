//! An index that lay inside a source was left out of it. What remains there after a move must stay so, or readers would
//! see the old audit log. So must a backup.

use spoor_catalog::{BACKUP_MANIFEST, Catalog, Command, CommitError, Refusal, RegisterUpdate, Snapshot};
use spoor_model::{Source, SourceSettings};
use spoor_store::{Cloud, Location, ReadError, object_path};

use crate::Error;
use crate::discovery::{INDEX_HEAD, Lister};
use crate::node::{Node, Place};

/// Adds an exclusion to each source that holds the area, and notes it for later ones. Call it before the indexer starts.
pub async fn exclude_former_index(catalog: &Catalog, cloud: &Cloud, area: &str) -> Result<(), Error> {
    loop {
        let snapshot = catalog.confirmed().await?;
        let mut sources = snapshot.sources().map(|state| &state.source).filter(|it| !it.is_internal());
        let command = sources.find_map(|source| excluding(source, cloud, area));
        let Some(command) = command.or_else(|| noting(&snapshot, area)) else { return Ok(()) };
        match catalog.commit(command).await {
            // Another node may have got there first.
            Ok(_) | Err(CommitError::Refused(Refusal::SourceChanged(_) | Refusal::RegisterChanged(_))) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

fn noting(snapshot: &Snapshot, area: &str) -> Option<Command> {
    let mut areas = snapshot.other_areas();
    if areas.iter().any(|it| it == area) {
        return None;
    }
    areas.push(area.to_owned());
    let (version, value) =
        (snapshot.register(Snapshot::OTHER_AREAS).map(|it| it.version), serde_json::to_vec(&areas).ok()?);
    Some(Command::Transact {
        registers: vec![RegisterUpdate::set(Snapshot::OTHER_AREAS, version, value)],
        alerts: Vec::new(),
    })
}

/// Where the area lies inside the source at that URL.
fn folder_in(url: &str, area: &str) -> Option<String> {
    Location::parse(url).ok()?.prefix_of(&Location::parse(area).ok()?).filter(|it| !it.is_empty())
}

fn excluding(source: &Source, cloud: &Cloud, area: &str) -> Option<Command> {
    let is_at_same_server = cloud.share_a_server(&source.url, [&source.settings.access, &Default::default()]);
    let glob = glob_of(&folder_in(&source.url, area)?);
    if !is_at_same_server || source.settings.exclude.contains(&glob) {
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
    let folders = Vec::from_iter(source.settings.exclude.iter().filter_map(|glob| folder_of(glob)));
    exclude_indexes(node, &source.url, folders, new).await
}

/// For a source that is about to be added.
pub(crate) async fn exclude_noted(
    node: &Node,
    snapshot: &Snapshot,
    url: &str,
    settings: &mut SourceSettings,
) -> Result<(), Error> {
    let folders = Vec::from_iter(snapshot.other_areas().iter().filter_map(|area| folder_in(url, area)));
    exclude_indexes(node, url, folders, settings).await
}

/// For a source that is about to be added, with folders that have a file of the head's name. No catalog has a note of
/// another's index, or of one that 0.2.0 moved.
pub(crate) async fn exclude_found(
    node: &Node,
    url: &str,
    folders: Vec<String>,
    settings: &mut SourceSettings,
) -> Result<(), Error> {
    let reader = node.reader(Place { url, access: &settings.access }).map_err(Error::invalid)?;
    for folder in folders {
        let is_index = match reader.whole(&object_path(&format!("{folder}/{INDEX_HEAD}"))).await {
            Ok(head) => Catalog::is_own_object(&head),
            Err(error @ ReadError::Unavailable(_)) => {
                return Err(Error::cannot_list(url, &error.to_string()));
            }
            Err(_) => false,
        };
        if is_index && !settings.exclude.contains(&glob_of(&folder)) {
            settings.exclude.push(glob_of(&folder));
        }
    }
    Ok(())
}

/// Excludes those of the folders that hold an index or a backup.
async fn exclude_indexes(
    node: &Node,
    url: &str,
    mut folders: Vec<String>,
    settings: &mut SourceSettings,
) -> Result<(), Error> {
    folders.retain(|folder| !settings.exclude.contains(&glob_of(folder)));
    for folder in folders {
        let lister = Lister::unfiltered(node, Place { url, access: &settings.access }, settings)
            .map_err(Error::Invalid)?;
        let mark = match lister.file(&format!("{folder}/{INDEX_HEAD}")).await {
            Ok(None) => lister.file(&format!("{folder}/{BACKUP_MANIFEST}")).await,
            head => head,
        };
        match mark {
            Ok(Some(_)) => settings.exclude.push(glob_of(&folder)),
            Ok(None) | Err(ReadError::Denied(_)) => {}
            Err(error) => return Err(Error::cannot_list(url, &error.to_string())),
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
