//! What the ledger is to say of a file once it has been read, has failed, or has turned out to be a copy.

use std::fs;
use std::path::PathBuf;

use spoor_catalog::{
    Clue, FileEntry, FileFacts, FileOutcome, KnownBy, Original, PublishedFile, SEVENTH, Stream, Succession,
};
use spoor_model::{FIRST_ASIDE, FileRef, ObjectId, Reading, TimeRange};
use spoor_records::FileSummary;

use crate::failure::damage_is_dismissed;
use crate::node::Node;
use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Text, next_generation};
use crate::pipeline::index::crew::FileResult;
use crate::pipeline::index::doubts::{ENDS_IN_LIST, broken_end};
use crate::pipeline::index::findings::Findings;
use crate::pipeline::local::folder::Stat;
use crate::views::FolderId;

/// It takes no lines, so an earlier version stays.
pub(super) fn failed(admitted: &Admitted, outcome: FileOutcome) -> PublishedFile {
    let mut file = published(admitted, outcome, Succession::default());
    file.facts.generation = next_generation(admitted.replaces.as_ref());
    file
}

/// For the gap of a local file, notes when that landed, and the folders that a failed one is in. Those tell its removal from
/// its volume's absence.
pub(super) async fn note_places(node: &Node, files: &mut [PublishedFile]) {
    let snapshot = node.catalog.latest();
    for PublishedFile { file, outcome, facts, .. } in
        files.iter_mut().filter(|it| it.file.version.etag.inode().is_some())
    {
        let has_failed = outcome.failure().is_some();
        let is_due = (has_failed || facts.cut_short.is_some()) && node.catalog.format() >= SEVENTH;
        let Some(state) = snapshot.source(file.source).filter(|_| is_due) else { continue };
        let (root, key, tag) =
            (PathBuf::from(&state.source.url), file.key.clone(), file.version.etag.clone());
        let look = move || {
            let stat = Stat::of(&fs::metadata(root.join(&key)).ok()?).ok()?;
            (stat.version.etag == tag).then(|| (stat.changed, FolderId::all_above(&root, &key)))
        };
        if let Ok(Some((landed, folders))) = tokio::task::spawn_blocking(look).await {
            facts.dated_again = Some(landed);
            if has_failed {
                facts.checksums = serde_json::to_vec(&folders).unwrap_or_default();
            }
        }
    }
}

pub(super) fn duplicate(admitted: &Admitted, original: Original) -> PublishedFile {
    let outcome = FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None };
    let Succession { takes, clues, .. } = admitted.plan.succession();
    let succession = Succession { takes, clues, ..Succession::default() };
    let mut file = published(admitted, outcome, succession);
    (file.facts.duplicate_of, file.facts.known_by) = (Some(original), admitted.plan.spent.map(KnownBy::Text));
    file
}

pub(super) fn indexed(
    admitted: &Admitted,
    mut summary: FileSummary,
    result: FileResult,
    alerts: Vec<ObjectId>,
) -> PublishedFile {
    let Admitted { item, plan, replaces, origin, .. } = admitted;
    let copied = replaces.as_ref().filter(|_| matches!(origin, Origin::Copy(_)));
    // A copy may lack what follows its file's last record.
    if let Some(old) = copied.filter(|_| item.text_of_file != Some(result.mark)) {
        summary.ends_in_list = ended_in_list(old);
    }
    let FileResult {
        time,
        findings: Findings { doubts, asides, matched, cut, stated, bytes_left_out, sum, forms, .. },
        mark,
        head,
        ..
    } = result;
    let doubts = doubts
        .of_whole_records(cut_short(&summary).or(copied.and_then(|it| it.facts.cut_short.clone())).is_some());
    let records = summary.records - item.left_out.partition_point(|number| *number < FIRST_ASIDE) as u64;
    let (log_bytes, warning) = (summary.bytes.saturating_sub(bytes_left_out), doubts.warning(&summary));
    let cut = item.past.notes_cut.then_some(cut);
    let stream = plan.stream(
        &item.file,
        Text { mark, head, cut, asides, stated, matched, has_alerts: !alerts.is_empty() },
    );
    let outcome = FileOutcome::Indexed { records, log_bytes, time, warning };
    let mut file = PublishedFile { alerts, ..published(admitted, outcome, plan.succession()) };
    file.file.version.id = result.version_id;
    let opening = result.opening.filter(|_| admitted.folder.is_none());
    file.facts = FileFacts {
        guessed_times: doubts.guessed_times,
        records_without_fields: doubts.without_fields,
        records_read_in_part: doubts.read_in_part(&summary),
        undecoded: doubts.undecoded(&summary),
        unfinished: summary.is_unfinished && summary.unreadable.is_none() && !plan.has_saved_tail,
        digest: result.digest.filter(|_| !summary.is_unfinished || summary.has_fill),
        cut_short: cut_short(&summary),
        copied: !result.in_place,
        checksums: if result.in_place { sum.as_checksums() } else { Vec::new() },
        forms: if item.reading.version > Reading::OF_FORMAT_5 { forms.0 } else { 0 },
        copy_is_apart: !result.starts_in_place,
        stream: Some(stream.clone()),
        known_by: opening.map(|it| KnownBy::Opening(it.clue())),
        ..file.facts
    };
    if let Some(old) =
        replaces.as_ref().filter(|it| item.is_redone && it.file.version.id.is_some() && !it.is_gap())
    {
        let seen = &admitted.leased.task.version;
        let is_later = origin.is_current() && old.was_uploaded_again(seen);
        file.facts.dated_again = if is_later { Some(seen.modified) } else { old.facts.dated_again };
    }
    // Or a live log would have to be dismissed again each time that it grows.
    file.facts.undecoded_is_dismissed = replaces.as_ref().or(plan.continued()).is_some_and(|old| {
        old.facts.undecoded_is_dismissed
            && old.stream_id() == stream.id
            && old.facts.undecoded >= file.facts.undecoded
            && old.facts.records_read_in_part >= file.facts.records_read_in_part
    });
    // A copy or an old version says nothing of the file, which is still known as it was.
    if let Some(old) = replaces.as_ref().filter(|_| !origin.is_current()) {
        let Stream { stated, matched, alerted_as, .. } = stream;
        let known = |old: Stream| {
            let is_rest = old.is_rest || !item.left_out.is_empty();
            let stated = if is_rest { old.stated.hull(stated) } else { stated };
            Stream { stated, is_rest, matched, alerted_as, cut: None, ..old }
        };
        let facts = &mut file.facts;
        (facts.stream, facts.digest) =
            (old.facts.stream.clone().map(known), old.facts.digest.filter(|_| item.left_out.is_empty()));
        (facts.gone, facts.overwritten, facts.unfinished) = (old.facts.gone, old.facts.overwritten, false);
        if copied.is_some() {
            facts.cut_short =
                old.facts.cut_short.clone().or(summary.ends_in_list.then(|| ENDS_IN_LIST.into()));
        }
        file.file = FileRef { key: old.file.key.clone(), ..file.file };
        file.log = None;
    }
    file
}

/// An earlier release only warned, and did so too if it had read a copy that was shorter than the file.
fn ended_in_list(old: &FileEntry) -> bool {
    let whole = old.facts.stream.as_ref().map_or(0, |it| it.mark.bytes);
    matches!(&old.outcome, FileOutcome::Indexed { warning: Some(it), log_bytes, .. }
        if it.contains(ENDS_IN_LIST) && (*log_bytes >= whole || old.facts.cut_short.is_some()))
}

/// Why the file lacks its end, if it does.
fn cut_short(summary: &FileSummary) -> Option<String> {
    summary.unreadable.clone().or_else(|| broken_end(summary))
}

fn published(admitted: &Admitted, outcome: FileOutcome, mut succession: Succession) -> PublishedFile {
    let Admitted { item, replaces, plan, .. } = admitted;
    if outcome.failure().is_none() {
        let key = &item.file.key;
        let clues =
            admitted.outgrown.iter().flat_map(|it| [Some(Clue::of_bytes(key, it)), Clue::of_upload(key, it)]);
        succession.clues.extend(clues.flatten().map(Clue::unguarded));
    }
    let same_bytes = replaces
        .as_ref()
        .or(plan.continued())
        .filter(|entry| entry.file.version.same_content(&item.file.version));
    PublishedFile {
        file: (*item.file).clone(),
        replaces: replaces.as_ref().map(|entry| entry.file.id),
        outcome,
        facts: FileFacts {
            dismissed: same_bytes.is_some_and(damage_is_dismissed),
            generation: plan.generation,
            reading: item.reading,
            ..FileFacts::default()
        },
        alerts: Vec::new(),
        log: Some(succession),
    }
}
