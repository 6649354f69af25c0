//! A gap whose old version can be read by now is indexed from that, without the lines that later texts show.

use std::sync::Arc;

use spoor_catalog::FileEntry;
use spoor_store::{OldVersion, ReadError, object_path};

use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Context, Taken, successors_of, taken_from};

/// Takes out of `files` the gaps that are not to be read, and gives each with whether its successors show all its lines.
pub(crate) async fn use_old_versions_of_gaps(
    context: &Context<'_>,
    files: &mut Vec<Admitted>,
) -> Result<Vec<(Admitted, bool)>, ReadError> {
    let gaps = Vec::from_iter(files.extract_if(.., |it| it.replaces.as_ref().is_some_and(FileEntry::is_gap)));
    let successors = successors_of(context, &Vec::from_iter(gaps.iter().flat_map(|it| &it.replaces))).await;
    let (successors, mut others) =
        (successors.map_err(|error| ReadError::Unavailable(error.to_string()))?, Vec::new());
    for mut file in gaps {
        // One that fails is asked for again.
        match compare(context, &mut file, &successors).await.unwrap_or(Taken::Unknown) {
            Taken::Lines(numbers) => {
                Arc::make_mut(&mut file.item).left_out = numbers.into();
                files.push(file);
            }
            Taken::All => others.push((file, true)),
            Taken::Unknown => others.push((file, false)),
        }
    }
    Ok(others)
}

async fn compare(context: &Context<'_>, file: &mut Admitted, successors: &[FileEntry]) -> Option<Taken> {
    let (Origin::Bucket(logs), Some(gap)) = (&file.origin, &file.replaces) else { return None };
    file.origin =
        Origin::OldVersion(OldVersion::of(logs, object_path(gap.name()), &gap.file.version)?.into());
    taken_from(context, &file.subject(context.node), gap, successors).await.ok()
}
