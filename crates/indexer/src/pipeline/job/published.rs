//! What the ledger is to say of a file once it has been read, has failed, or has turned out to be a copy.

use spoor_catalog::{FileFacts, FileOutcome, Original, PublishedFile, Stream, Succession};
use spoor_model::{FIRST_ASIDE, FileRef, ObjectId, TimeRange};
use spoor_records::FileSummary;

use crate::failure::{Failure, damage_is_dismissed, facts_under, may_read_otherwise};
use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Text, next_generation};
use crate::pipeline::index::crew::FileResult;
use crate::pipeline::index::pass::Findings;
use crate::pipeline::tail::Checkpoint;

/// It takes no lines, so an earlier version stays.
pub(super) fn failed(admitted: &Admitted, outcome: FileOutcome) -> PublishedFile {
    let mut file = published(admitted, outcome, Succession::default());
    file.facts.generation = next_generation(admitted.replaces.as_ref());
    file
}

pub(super) fn duplicate(admitted: &Admitted, original: Original) -> PublishedFile {
    let outcome = FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None };
    let succession = Succession { takes: admitted.plan.succession().takes, ..Succession::default() };
    let mut file = published(admitted, outcome, succession);
    file.facts.duplicate_of = Some(original);
    file
}

pub(super) fn indexed(
    admitted: &Admitted,
    summary: FileSummary,
    result: FileResult,
    alerts: Vec<ObjectId>,
) -> PublishedFile {
    let Admitted { item, plan, replaces, origin, .. } = admitted;
    let FileResult {
        time,
        findings: Findings { doubts, asides, matched, cut, stated, bytes_left_out, .. },
        mark,
        head,
        ..
    } = result;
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
    file.facts = FileFacts {
        guessed_times: doubts.guessed_times,
        records_without_fields: doubts.without_fields,
        records_read_in_part: doubts.read_in_part(&summary),
        undecoded: doubts.undecoded(&summary),
        unfinished: summary.is_unfinished && summary.unreadable.is_none() && !plan.has_saved_tail,
        digest: result.digest.filter(|_| !summary.is_unfinished || summary.has_fill),
        cut_short: summary.unreadable,
        copied: !result.in_place,
        has_no_copy: !result.has_copy,
        copy_is_apart: !result.starts_in_place,
        stream: Some(stream.clone()),
        extends: item.tail.as_ref().map(|tail| tail.entry.id_of_blocks()),
        ..file.facts
    };
    // A guessed time may depend on the version's date, or on a later line.
    if let Some((reader, hash)) = result.end.filter(|_| origin.is_current() && doubts.guessed_times == 0) {
        let tails = item.tail.as_ref().map_or(0, |tail| tail.checkpoint.tails + 1);
        file.facts.checkpoint =
            Checkpoint { reader, hash, records_past_limits: doubts.past_limits, tails }.encode();
    }
    if item.historical && !item.is_redone && admitted.folder.is_none() && !file.alerts.is_empty() {
        file.facts.read_as_historical = Some((item.file.version.etag.clone(), file.alerts.clone()));
    }
    // Or a live log would have to be dismissed again each time that it grows.
    file.facts.undecoded_is_dismissed = replaces.as_ref().is_some_and(|old| {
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
        facts.stream = old.facts.stream.clone().map(known);
        facts.digest = old.facts.digest.filter(|_| item.left_out.is_empty());
        (facts.gone, facts.overwritten, facts.unfinished) = (old.facts.gone, old.facts.overwritten, false);
        if let Origin::Copy(_) = origin {
            facts.cut_short = old.facts.cut_short.clone();
        }
        if let Origin::Stored(stored) = origin {
            let FileFacts { copied, has_no_copy, copy_is_apart, generation, guessed_times, .. } = *facts;
            let stream = facts.stream.take();
            *facts = FileFacts {
                copied,
                has_no_copy,
                copy_is_apart,
                generation,
                guessed_times,
                stream,
                unfinished: false,
                extends: None,
                checkpoint: Vec::new(),
                ..old.facts.clone()
            };
            if may_read_otherwise(old, &item.source.settings.read) {
                facts.keep(Failure::Content(stored.cause.clone()).into_kept(), true);
            } else {
                (facts.kept, facts.is_outdated) = (None, false);
            }
            if let FileOutcome::Indexed { log_bytes, warning, .. } = old.outcome.clone() {
                file.outcome = FileOutcome::Indexed { records, log_bytes, time, warning };
            }
        }
        file.file = FileRef { key: old.file.key.clone(), ..file.file };
        file.log = None;
    }
    file
}

fn published(admitted: &Admitted, outcome: FileOutcome, succession: Succession) -> PublishedFile {
    let Admitted { item, replaces, plan, .. } = admitted;
    let same_bytes = replaces.as_ref().filter(|entry| entry.file.version.same_content(&item.file.version));
    PublishedFile {
        file: (*item.file).clone(),
        replaces: replaces.as_ref().map(|entry| entry.file.id),
        outcome,
        facts: FileFacts {
            dismissed: same_bytes.is_some_and(damage_is_dismissed),
            generation: plan.generation,
            read_as_historical: replaces.as_ref().and_then(|old| old.read_as_historical()),
            ..facts_under(&item.source.settings.read)
        },
        alerts: Vec::new(),
        log: Some(succession),
    }
}
