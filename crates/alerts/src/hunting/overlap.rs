//! Under `--overwrites replace`, a log that is copied and then trimmed shows the lines that stay in both files.

use foldhash::HashMap;
use spoor_catalog::{FileEntry, Snapshot};
use spoor_lists::OldLine;
use spoor_model::{Overwrites, TimeRange, Timestamp};

/// For each line of each file, whether another of the files answers for it. One that `is_settled` has had its alerts.
pub(super) fn shown_elsewhere(
    snapshot: &Snapshot,
    files: &[(&FileEntry, &[OldLine])],
    is_settled: impl Fn(&FileEntry) -> bool,
) -> Vec<Vec<bool>> {
    let mut are_shown = Vec::from_iter(files.iter().map(|(_, lines)| vec![false; lines.len()]));
    let mut parts_of_logs = HashMap::<_, Vec<usize>>::default();
    for (at, (file, _)) in files.iter().enumerate() {
        let source = snapshot.source(file.file.source).map(|it| &it.source);
        let replaces = source.is_some_and(|it| it.settings.overwrites == Overwrites::Replace);
        if let Some(stream) = file.facts.stream.as_ref().filter(|_| replaces) {
            parts_of_logs.entry((file.file.source, stream.log)).or_default().push(at);
        }
    }
    for parts in parts_of_logs.values_mut() {
        parts.sort_by_key(|&at| (!is_settled(files[at].0), files[at].0.stated().from));
        for (done, &at) in parts.iter().enumerate() {
            let (file, lines) = files[at];
            let mut others = HashMap::<_, usize>::default();
            for &other in parts[..done].iter().filter(|&&it| share_a_stretch(file, files[it].0)) {
                let own = files[other].1.iter().zip(&are_shown[other]).filter(|(_, is_shown)| !**is_shown);
                own.for_each(|(line, _)| *others.entry((line.time, &line.raw)).or_default() += 1);
            }
            for (line, is_shown) in lines.iter().zip(&mut are_shown[at]).filter(|(it, _)| it.has_own_time) {
                let twins = others.get_mut(&(line.time, &line.raw)).filter(|left| **left > 0);
                *is_shown = twins.map(|left| *left -= 1).is_some();
            }
        }
    }
    are_shown
}

/// Parts that only meet in one instant may each have one of two equal lines.
fn share_a_stretch(a: &FileEntry, b: &FileEntry) -> bool {
    let TimeRange { from, to } = a.stated().intersect(b.stated());
    Timestamp(from.0.saturating_add(1)) < to
}
