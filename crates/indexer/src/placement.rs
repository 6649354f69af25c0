//! Whether a source's URL names a place that holds files, and files that no other source has.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use futures::StreamExt;
use object_store::ObjectStoreExt;
use spoor_catalog::SIXTH;
use spoor_catalog::Snapshot;
use spoor_model::{Source, SourceId, SourceSettings};
use spoor_store::{Abilities, Location, Provider, is_draft, object_key, object_path};
use tokio::time::Instant;

use crate::Error;
use crate::discovery::{Lister, check_queue_url};
use crate::key_filter::KeyFilter;
use crate::node::{Node, Place};

/// A bucket lists any prefix without complaint, so only what lies around an empty one shows that it is mistyped.
/// A URL that ends with a slash is taken at its word.
pub(crate) async fn check_is_folder(
    node: &Node,
    Place { url: typed, access }: Place<'_>,
) -> Result<(), Error> {
    let Ok(Location::Bucket { provider, bucket, prefix }) = Location::parse(typed) else { return Ok(()) };
    let open = |prefix: &str| {
        (node.config.open)(&format!("{}://{bucket}/{prefix}", provider.scheme()), access)
            .map_err(Error::invalid)
    };
    if open(&prefix)?.list(None).next().await.is_some() {
        return Ok(());
    }
    if prefix.contains(['*', '?', '{', '[']) {
        return Err(Error::Invalid(format!(
            "{typed} matches nothing: a URL has no wildcards. Name the folder, and leave files out with --exclude"
        )));
    }
    let (parent, name) = prefix.rsplit_once('/').unwrap_or(("", &prefix));
    if name.is_empty() || typed.ends_with('/') {
        return Ok(());
    }
    // Access may be granted to the prefix alone, so a refusal here says nothing.
    let (parent, path) = (open(parent)?, object_path(name));
    let next = parent.list_with_offset(None, &path).next().await.and_then(Result::ok);
    let longer = next.map(|object| object_key(&object.location)).filter(|key| key.starts_with(name));
    let fault = match longer {
        _ if parent.head(&path).await.is_ok() => "names a file".to_owned(),
        Some(key) => format!("ends inside the name `{}`", key.split('/').next().unwrap_or_default()),
        None => return Ok(()),
    };
    Err(Error::Invalid(format!(
        "{typed} {fault}, and a source is a whole folder. For a folder that is still empty, end the URL with `/`"
    )))
}

/// An index at a bucket's root may have logs beside its folders, but not in them.
pub(crate) fn check_is_outside_index(node: &Node, Place { url, access }: Place<'_>) -> Result<(), Error> {
    let path = prefix_within(&node.config.index_url, url).unwrap_or_default();
    let own = spoor_catalog::index_folders().find(|folder| path.split('/').next() == Some(folder));
    match own.filter(|_| node.config.cloud.share_a_server(url, [access, &Default::default()])) {
        Some(folder) => Err(Error::Invalid(format!("{url} lies in the index's own folder `{folder}`"))),
        None => Ok(()),
    }
}

/// Those that may share files with a source at this URL, in order of ID. A link can lead from a directory to any other.
pub(crate) fn sources_near<'a>(snapshot: &'a Snapshot, url: &str) -> Vec<&'a Source> {
    let mut near = match Abilities::of(url).is_file_system {
        true => Vec::from_iter(snapshot.sources()),
        false => snapshot.sources_at_or_above(url).chain(snapshot.sources_below(url)).collect(),
    };
    near.sort_by_key(|state| state.source.id);
    near.into_iter().map(|state| &*state.source).collect()
}

/// Refuses a place that shares files with one of `others`.
pub(crate) async fn check_is_apart(
    node: &Node,
    place @ Place { url, .. }: Place<'_>,
    settings: &SourceSettings,
    others: Vec<&Source>,
) -> Result<(), Error> {
    let others: Vec<_> = others.into_iter().filter(|other| !other.is_internal()).collect();
    let refuse = |other: &Source, how: &str| {
        Err(Error::Invalid(format!(
            "{url} {how} source `{}` ({}), so its lines would be found and alert twice. \
             Remove one, or --exclude the shared files from one",
            other.name, other.url
        )))
    };
    for other in &others {
        let (ours, theirs) = ((place, settings), (Place::of(other), &other.settings));
        if share_files(node, theirs, ours).await? || share_files(node, ours, theirs).await? {
            return refuse(other, "has files that are also in");
        }
    }
    let Ok(Location::Directory(root)) = Location::parse(url) else { return Ok(()) };
    for other in others.into_iter().filter(|other| Abilities::of(&other.url).is_file_system) {
        let (source, root) = (other.clone(), root.clone());
        let found = tokio::task::spawn_blocking(move || link_to(&source, &root));
        if let Some(link) = found.await.map_err(Error::unavailable)? {
            return refuse(other, &format!("is reached by the link {} from", link.display()));
        }
    }
    Ok(())
}

/// With the settings that say what is left out there.
type Files<'a> = (Place<'a>, &'a SourceSettings);

/// Goes by the first files of the inner place. If it has none, by whether one of any name would be excluded.
async fn share_files(node: &Node, outer: Files<'_>, inner: Files<'_>) -> Result<bool, Error> {
    let Some(prefix) = prefix_within(outer.0.url, inner.0.url) else { return Ok(false) };
    let is_excluded = |glob| outer.1.exclude.contains(glob);
    if prefix.is_empty() && !inner.1.include.is_empty() && inner.1.include.iter().all(is_excluded) {
        return Ok(false);
    }
    let filter = KeyFilter::of(outer.1).map_err(Error::Invalid)?;
    let lister = Lister::new(node, inner.0, inner.1).map_err(Error::Invalid)?;
    let files = lister.page("", None, Instant::now()).await.map(|page| page.files).unwrap_or_default();
    // Two servers may each have a bucket of this name, or be two ways to one.
    if !node.config.cloud.share_a_server(outer.0.url, [outer.0.access, inner.0.access]) {
        let Some(first) = files.first() else { return Ok(false) };
        let key = Path::new(&prefix).join(&first.key);
        let there = Lister::unfiltered(node, outer.0, outer.1)
            .map_err(Error::Invalid)?
            .file(&key.to_string_lossy())
            .await;
        if !there.is_ok_and(|file| file.is_some_and(|file| file.version.etag == first.version.etag)) {
            return Ok(false);
        }
    }
    let mut keys: Vec<_> = files.iter().map(|file| file.key.as_str()).collect();
    keys.extend(keys.is_empty().then_some("any/file"));
    Ok(keys.into_iter().any(|key| !filter.leaves_out(&Path::new(&prefix).join(key).to_string_lossy())))
}

/// The key prefix under which a listing of `outer` comes to `inner`, by whatever paths they are named.
fn prefix_within(outer: &str, inner: &str) -> Option<String> {
    match (Location::parse(outer).ok()?, Location::parse(inner).ok()?) {
        (Location::Directory(outer), Location::Directory(inner)) => {
            let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
            let outer = Some(identity(&outer)?);
            let rest = inner.strip_prefix(inner.ancestors().find(|above| identity(above) == outer)?).ok()?;
            Some(rest.to_str()?.to_owned()).filter(|rest| !rest.split('/').any(is_draft))
        }
        (outer, inner) => outer.prefix_of(&inner),
    }
}

/// A link in `source` that leads into `root`, or to a folder above it.
fn link_to(source: &Source, root: &Path) -> Option<PathBuf> {
    let (top, filter) = (Path::new(&source.url), KeyFilter::of(&source.settings).ok()?);
    let (mut folders, mut followed) = (vec![top.to_owned()], HashSet::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(kind) = entry.file_type() else { continue };
            if kind.is_file() || is_draft(&entry.file_name().to_string_lossy()) {
                continue;
            }
            let path = entry.path();
            let key = path.strip_prefix(top).ok()?.to_string_lossy();
            if filter.excludes(&key) || filter.excludes(&format!("{key}/any/file")) {
                continue;
            }
            if kind.is_symlink() {
                let Ok(target) = fs::canonicalize(&path) else { continue };
                if target.starts_with(root) || root.starts_with(&target) {
                    return Some(path);
                }
                if target.starts_with(top) || !followed.insert(target) {
                    continue;
                }
            }
            folders.push(path);
        }
    }
    None
}

/// For the status of each source that shares files with another.
pub(crate) fn overlap_notes(snapshot: &Snapshot) -> impl Iterator<Item = (SourceId, String)> {
    snapshot.overlaps().into_iter().filter_map(|overlap| {
        let note = match overlap.is_repeat() {
            true => "another source has all its files too: lines count once, but are indexed twice until this one is removed",
            false if !overlap.is_division() => {
                "another source reads its files too, with other settings: lines count twice until one of the two is removed"
            }
            false => return None,
        };
        Some((overlap.inner.source.id, note.to_owned()))
    })
}

pub(crate) async fn check_settings(node: &Node, url: &str, settings: &SourceSettings) -> Result<(), Error> {
    spoor_records::check_settings(&settings.read).map_err(Error::invalid)?;
    KeyFilter::of(settings).map_err(Error::Invalid)?;
    if settings.skip_last_pass && node.catalog.format() < SIXTH {
        return Err(Error::invalid("the last pass can be skipped once every node has been upgraded"));
    }
    let (cloud, access) = (&node.config.cloud, &settings.access);
    if Abilities::of(url).is_file_system && (settings.sqs_queue_url.is_some() || !access.is_default()) {
        return Err(Error::invalid(
            "only a source in a bucket can have a queue, region, endpoint, role or profile",
        ));
    }
    let Some(provider) = Provider::of(url) else { return Ok(()) };
    if provider != Provider::Aws && node.catalog.format() < SIXTH {
        return Err(Error::Invalid(format!(
            "a source can be in {} once every node has been upgraded",
            provider.store_name()
        )));
    }
    if let Some(queue) = &settings.sqs_queue_url {
        if provider != Provider::Aws {
            return Err(Error::invalid("only a source in S3 can have a queue"));
        }
        check_queue_url(queue).map_err(Error::Invalid)?;
        cloud.check_server(queue, access).map_err(Error::invalid)?;
    }
    if !access.is_default() {
        cloud.try_access(provider, access).await.map_err(Error::invalid)?;
    }
    Ok(())
}
