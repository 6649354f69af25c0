//! Works out what each admitted file is to the entries before it, and so how it is to be judged.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, stream};
use spoor_catalog::{CatalogError, Clue, FileEntry, Ledger, Original, Overlap};
use spoor_model::FileRef;
use spoor_store::{Reader, has_grown};

use super::admit::{Admitted, trouble};
use super::folder::Folder;
use super::handover;
use super::lineage::{Kin, is_dated, is_rest};
use super::lost_end::{is_end_of, is_lost_end};
use super::marks::{HEAD_BYTES, Marker, opening, opening_of_table};
use super::moves::Elsewhere;
use super::old_logs::OldLogs;
use super::origin::Origin;
use super::rotation::former_names;
use super::sample::Sample;
use super::tools::Tools;
use super::unmarked::Search;
use super::untraced::{Untraced, blocking};
use super::uploaded_rotation::{dated_generations, generations_of};
use crate::node::Node;
use crate::task::Outcome;

/// Each local one keeps a file open.
const FILES_AT_ONCE: usize = 16;
/// A key that is overwritten again and again has many, and each costs its alerts.
const DISPLACED_COMPARED: usize = 4;

/// Fills in each file's kin.
pub(super) async fn trace(
    ledger: &Ledger,
    tools: &Tools,
    index: Reader,
    divisions: &[Overlap<'_>],
    files: Vec<Admitted>,
) -> Vec<(Admitted, Result<(), Untraced>)> {
    let mut old_logs = HashMap::new();
    for Admitted { item, .. } in files.iter().filter(|file| file.folder.is_some()) {
        old_logs
            .entry(item.source.id)
            .or_insert_with(|| Arc::new(OldLogs::of(ledger.snapshot(), &item.source)));
    }
    let (old_logs, unmarked) = (&old_logs, &Search::new(ledger, tools, index));
    let trace_one = |mut file: Admitted| async move {
        let old_logs = old_logs.get(&file.item.source.id).cloned().unwrap_or_default();
        let traced = match (file.origin.clone(), file.folder.clone()) {
            (Origin::Directory(_), Some(folder)) => trace_local(ledger, folder, old_logs, &mut file).await,
            _ => trace_object(ledger, tools, &mut file).await,
        };
        let traced = if traced.is_ok() { unmarked.trace(&mut file).await } else { traced };
        let traced =
            if traced.is_ok() { handover::trace(ledger, tools, divisions, &mut file).await } else { traced };
        (file, traced)
    };
    stream::iter(files).map(trace_one).buffered(FILES_AT_ONCE).collect().await
}

/// The files that had its key before, the latest first.
async fn displaced(ledger: &Ledger, file: &Admitted) -> Result<Vec<FileEntry>, CatalogError> {
    let Some(own) = file.replaces.as_ref().filter(|_| !file.item.is_redone) else { return Ok(Vec::new()) };
    let mut displaced = ledger.displaced(own.file.source, &own.file.key).await?;
    displaced.sort_by_key(|entry| std::cmp::Reverse(entry.seq));
    Ok(displaced)
}

/// A new text is compared with the matches of the latest. Any other is searched for lines in common first.
fn note_displaced(Admitted { kin, item, .. }: &mut Admitted, mut entries: Vec<FileEntry>) {
    match &kin.continues {
        None => kin.displaced = entries.drain(..entries.len().min(DISPLACED_COMPARED)).collect(),
        Some(continued) => {
            entries.retain(|it| continued.name() == item.file.key && it.stream_id() != continued.stream_id())
        }
    }
    entries.retain(|entry| entry.is_listed() && entry.facts.stream.as_ref().is_none_or(|it| !it.has_moved));
    kin.predecessors = entries;
}

/// An object can only continue one that had its key. Another generation of its log may have raised its alerts.
async fn trace_object(ledger: &Ledger, tools: &Tools, file: &mut Admitted) -> Result<(), Untraced> {
    if file.item.is_redone {
        file.kin.continues = file.replaces.clone().filter(|own| own.facts.stream.is_some());
        return Ok(());
    }
    let displaced = displaced(ledger, file).await?;
    let generations = match file.item.historical || file.moves_from.is_some() {
        true => Vec::new(),
        false => dated_generations(ledger, &file.item.file).await?,
    };
    let entries = file.replaces.iter().chain(&displaced).chain(&generations);
    let marked = Vec::from_iter(entries.filter_map(|entry| Some((entry, entry.facts.stream.as_ref()?.mark))));
    let marker = Marker::stopping_at(marked.iter().map(|(_, mark)| mark.bytes));
    // If decoding panics, it will again when the file is indexed, which blames the file.
    let text = match marked.is_empty() {
        true => None,
        false => tools.read_marks(file.input(), marker).await.map_err(Untraced)?,
    };
    let longest = |is_own: bool| {
        let named = marked.iter().filter(|(entry, _)| is_own == (entry.name() == file.item.file.key));
        let extended = named.filter(|(_, mark)| text.as_ref().is_some_and(|it| it.has_passed(*mark)));
        extended.min_by_key(|(_, mark)| u64::MAX - mark.bytes).map(|(it, _)| FileEntry::clone(it))
    };
    let (continues, generation) = (longest(true), longest(false));
    if let Some(entry) = generation.filter(|_| continues.is_none()) {
        file.kin.rotated_from = Some(entry.clone());
        file.moves_from = Some(Elsewhere::under_another_key(&file.item.source.name, entry));
    }
    file.kin.continues = continues;
    note_displaced(file, displaced);
    Ok(())
}

async fn trace_local(
    ledger: &Ledger,
    folder: Folder,
    old_logs: Arc<OldLogs>,
    file: &mut Admitted,
) -> Result<(), Untraced> {
    let (version, own) = (file.item.file.clone(), file.replaces.clone());
    let source = version.source;
    let (sample, has_grown, own) = blocking(move || {
        let sample = Sample::open(folder, &version)?;
        let has_grown = own.as_ref().map_or(Ok(false), |own| sample.extends(own))?;
        Ok((sample, has_grown, own))
    })
    .await?;
    let (log, unmarked) = (sample.log_name(ledger, source).await?, std::mem::take(&mut file.kin.unmarked));
    // A duplicate has no text of its own to be old: it takes its original's over.
    let is_old = file.item.historical
        && own.as_ref().is_none_or(|own| own.facts.duplicate_of.is_none())
        && !may_be_rotated_here(ledger, file, &log).await?;
    let mut kin = Kin { is_old, log, local: sample.local, unmarked, ..Kin::default() };
    if has_grown {
        let logs = own.iter().flat_map(|own| &own.facts.stream).flat_map(|it| it.logs.clone()).collect();
        // A table may have been first seen before its first row.
        let was_short = own.iter().flat_map(|own| &own.facts.stream).any(|it| it.mark.bytes < HEAD_BYTES);
        let opening = opening_of_table(&sample.head).filter(|_| was_short);
        let clues = Vec::from_iter(opening.map(|hash| Clue { hash, newest: None }));
        file.kin = Kin { continues: own, logs, clues, ..kin };
        let sample = note_predecessors(ledger, sample, file).await?;
        let sample = note_lost_end(ledger, sample, file).await?;
        return note_old_log(ledger, sample, &old_logs, false, file).await;
    }
    let mut candidates = sample.candidates(ledger, source, &kin.log, kin.is_old).await?;
    (kin.clues, kin.head) = (std::mem::take(&mut candidates.clues), sample.head.clone());
    let is_inode_new = candidates.is_inode_new;
    let own_clues = kin.clues.len();
    let (sample, mut kin) =
        blocking(move || sample.trace(&mut kin, own.as_ref(), candidates).map(|()| (sample, kin))).await?;
    // A file that is rotated from any of its other names must not start a stream beside it.
    for clue in kin.clues.iter_mut().skip(own_clues).filter(|_| kin.continues.is_none()) {
        clue.newest = Some(ledger.leads(source, clue.hash).await?.first().map_or(0, |lead| lead.stream));
    }
    file.kin = kin;
    guard_opening(ledger, file).await?;
    let sample = note_regained_start(ledger, sample, file).await?;
    let sample = note_far_copy(ledger, sample, file).await?;
    let sample = note_predecessors(ledger, sample, file).await?;
    let sample = note_lost_end(ledger, sample, file).await?;
    note_old_log(ledger, sample, &old_logs, is_inode_new, file).await
}

/// Whether a file that the other source of a pair from 0.2.0 has judged starts like an earlier log of its own source.
async fn may_be_rotated_here(ledger: &Ledger, file: &Admitted, log: &str) -> Result<bool, CatalogError> {
    let FileRef { source, key, version, .. } = &*file.item.file;
    let moved = file.moves_from.as_ref().filter(|it| it.is_judged && log != key);
    let Some(text) = moved.and_then(|it| it.entry.facts.stream.as_ref()) else { return Ok(false) };
    let live = ledger.file(*source, log).await?;
    Ok(ledger.displaced(*source, log).await?.iter().chain(&live).any(|it| {
        let starts_alike = it.facts.stream.as_ref().is_some_and(|it| it.sketch.first == text.sketch.first);
        it.is_listed() && is_dated(it) && starts_alike && it.file.version.modified <= version.modified
    }))
}

/// A log that is moved by copying, to any name, must not start a stream beside its first version's. Its first line
/// would be no guard, as all tables of a kind share it.
async fn guard_opening(
    ledger: &Ledger,
    Admitted { kin, item, .. }: &mut Admitted,
) -> Result<(), CatalogError> {
    let is_new = kin.continues.is_none() && kin.duplicate_of.is_none() && !kin.is_old && !item.is_redone;
    if let Some(hash) = opening(&kin.head).filter(|_| is_new && kin.local.is_some()) {
        let newest = ledger.leads(item.file.source, hash).await?.first().map_or(0, |lead| lead.stream);
        kin.clues.push(Clue { hash, newest: Some(newest) });
    }
    Ok(())
}

/// A transfer of a rotated log that broke off and was made again has the text of the first try, and the end too.
async fn note_regained_start(
    ledger: &Ledger,
    sample: Sample,
    file: &mut Admitted,
) -> Result<Sample, Untraced> {
    let Admitted { kin, item, folder, .. } = file;
    let end = kin.continues.as_ref().filter(|it| is_lost_end(it) && kin.duplicate_of.is_none());
    let Some((end, folder)) = end.zip(folder.clone()) else { return Ok(sample) };
    let mut starts = generations_of(ledger, item.file.source, &item.file.key, true).await?;
    starts.retain(|it| {
        it.is_listed() && it.file.key != item.file.key && !is_lost_end(it) && is_end_of(it, end)
    });
    starts.sort_by_key(FileEntry::stream_id);
    starts.dedup();
    let (starts, sample) = blocking(move || {
        let mut regained = Vec::new();
        for start in starts.into_iter().filter(|it| it.is_displaced() || folder.stat(it.name()).is_err()) {
            regained.extend(sample.has_text_of(&start)?.then_some(start));
        }
        Ok((regained, sample))
    })
    .await?;
    kin.repeated.extend(starts);
    Ok(sample)
}

/// A copy that is indexed already is a file of its own. Any other will take the text of its key's entry over.
async fn note_far_copy(ledger: &Ledger, sample: Sample, file: &mut Admitted) -> Result<Sample, Untraced> {
    let Kin { continues, duplicate_of, has_moved, .. } = &mut file.kin;
    let is_undecided = continues.is_none() && duplicate_of.is_none() && !*has_moved;
    let Some(own) = file.replaces.clone().filter(|_| is_undecided) else { return Ok(sample) };
    let (copies, sample) = blocking(move || Ok((sample.far_copies_of(&own), sample))).await?;
    for (key, version) in copies {
        let known = ledger.file(file.item.file.source, &key).await?;
        *has_moved |= known.is_none_or(|it| !it.file.version.same_content(&version));
    }
    Ok(sample)
}

async fn note_predecessors(ledger: &Ledger, sample: Sample, file: &mut Admitted) -> Result<Sample, Untraced> {
    let totals = ledger.snapshot().source(file.item.file.source).map(|it| it.totals).unwrap_or_default();
    let has_gone_files = totals.files_gone + totals.files_failed > 0;
    if file.kin.duplicate_of.is_none() && (has_gone_files || file.kin.continues.is_none()) {
        let entries = displaced(ledger, file).await?;
        note_displaced(file, entries);
    }
    let Admitted { kin, item, .. } = &mut *file;
    if has_gone_files && kin.duplicate_of.is_none() && !item.is_redone {
        // The lines that a log lacked for a while may turn up only once it has been rotated.
        let names = BTreeSet::from_iter(kin.continues.iter().map(FileEntry::name).chain([kin.log.as_str()]));
        let continued = kin.continues.as_ref().map(FileEntry::stream_id);
        for name in Vec::from_iter(names.into_iter().filter(|name| *name != item.file.key)) {
            let mut rests = ledger.displaced(item.file.source, name).await?;
            rests.retain(|it| is_rest(it) && it.is_listed() && Some(it.stream_id()) != continued);
            rests.retain(|it| it.facts.stream.as_ref().is_some_and(|it| !it.has_moved));
            kin.predecessors.extend(rests);
        }
    }
    if file.kin.predecessors.is_empty() || file.kin.continues.is_none() {
        return Ok(sample);
    }
    let entries = file.kin.predecessors.clone();
    let (repeated, sample) = blocking(move || Ok((sample.says_again(entries)?, sample))).await?;
    file.kin.repeated = repeated;
    Ok(sample)
}

/// A rotated file that was seen while it arrived grows into the end that its log seemed to have lost. Until it
/// has the whole text, the end stays, without the lines that have come.
async fn note_lost_end(ledger: &Ledger, sample: Sample, file: &mut Admitted) -> Result<Sample, Untraced> {
    let Admitted { kin, item, .. } = file;
    let is_rotated = kin.log != item.file.key && kin.duplicate_of.is_none();
    let Some(continued) = kin.continues.as_ref().filter(|_| is_rotated) else { return Ok(sample) };
    let displaced = ledger.displaced(item.file.source, &kin.log).await?;
    let Some(end) = displaced.into_iter().find(|entry| is_end_of(continued, entry)) else {
        return Ok(sample);
    };
    let (has_it, end, sample) = blocking(move || Ok((sample.has_text_of(&end)?, end, sample))).await?;
    match has_it {
        true => kin.repeated.push(end),
        false => kin.regains = Some(end).filter(|end| end.facts.copied),
    }
    Ok(sample)
}

/// Finds how much of its text was there when the source was added. Only one stream may have each such text, since a log
/// without times can say the same again.
async fn note_old_log(
    ledger: &Ledger,
    sample: Sample,
    old_logs: &OldLogs,
    is_inode_new: bool,
    Admitted { item, kin, replaces, .. }: &mut Admitted,
) -> Result<(), Untraced> {
    if item.is_redone || kin.duplicate_of.is_some() {
        return Ok(());
    }
    let (continued, mut logs) = (kin.continues.as_ref(), Vec::new());
    for log in old_logs.related_to(&item.file.key, &sample.stat) {
        let may_have_it = match continued {
            Some(entry) => !item.historical && log.goes_beyond(entry),
            None if log.is_file(&sample.stat) => {
                is_inode_new && !replaces.as_ref().is_some_and(|own| log.was_emptied(own))
            }
            None => !item.historical,
        };
        if may_have_it {
            let heir = ledger.leads(item.file.source, log.clue()).await?.first().map(|lead| lead.stream);
            logs.extend((heir == continued.map(FileEntry::stream_id)).then(|| log.clone()));
        }
    }
    let found = match logs.first() {
        None => None,
        Some(log) if item.historical => Some((log.clue(), 0)),
        Some(_) => {
            let find = move || logs.iter().find_map(|log| Some((log.clue(), sample.old_bytes(log)?)));
            blocking(move || Ok(find())).await?
        }
    };
    let Some((hash, bytes)) = found else { return Ok(()) };
    kin.historical_bytes = bytes;
    if continued.is_none() {
        kin.old_log = Some(hash);
        kin.clues.push(Clue { hash, newest: Some(0) });
    }
    Ok(())
}

/// It blocks.
pub(super) fn has_lost_original(Admitted { kin, folder, .. }: &Admitted) -> bool {
    kin.duplicate_of.as_ref().zip(folder.as_ref()).is_some_and(|(Original { key, etag }, folder)| {
        folder.find(key).is_none_or(|now| now.version.etag != *etag && !has_grown(etag, &now.version.etag))
    })
}

/// Takes out the files that may be of one stream with an earlier one of the batch. They are traced again once that is
/// committed.
pub(super) fn leave_out_rivals(files: &mut Vec<Admitted>) {
    let mut claimed = HashMap::<_, Vec<Vec<u8>>>::new();
    files.retain(|Admitted { kin, item, .. }| {
        // The inode's clue comes first. A first line makes rivals only of texts that go on alike.
        // Files of one batch were there together, so neither is the other, moved.
        let opening = opening(&kin.head);
        let is_guard = |clue: &Clue| clue.newest.is_some() && Some(clue.hash) != opening;
        let guards = kin.clues.iter().enumerate().filter(|(_, clue)| is_guard(clue));
        let guards = guards.map(|(at, clue)| (clue.hash, if at == 0 { &[][..] } else { &kin.head }));
        let earlier = kin.unmarked.earlier.iter().map(|(entry, _)| entry);
        let texts = kin.continues.iter().chain(earlier).map(FileEntry::stream_id).chain(kin.old_log);
        let claims = Vec::from_iter(guards.chain(texts.map(|claim| (claim, &[][..]))));
        let is_free = claims.iter().all(|(claim, head)| {
            let mut heads = claimed.get(&(item.source.id, *claim)).into_iter().flatten();
            !heads.any(|other| other.starts_with(head) || head.starts_with(other))
        });
        for (claim, head) in claims.into_iter().filter(|_| is_free) {
            claimed.entry((item.source.id, claim)).or_default().push(head.to_vec());
        }
        is_free
    });
}

/// Gives each file the past that it is to be judged by.
pub(super) async fn recall(
    node: &Node,
    ledger: &Ledger,
    mut files: Vec<&mut Admitted>,
) -> Result<(), Outcome> {
    let recall_one = |file: &&mut Admitted| {
        let source = &file.item.source;
        // An order that could not be carried out is still owed.
        let is_due = |entry: &FileEntry| {
            entry.facts.kept.is_some()
                || ledger.snapshot().source(source.id).is_some_and(|it| it.must_reindex(entry))
        };
        let (mut past, mut lineage) = file.descent().past(&source.name, file.item.is_redone, is_due);
        if let Some(elsewhere) = &file.moves_from {
            elsewhere.lend(&mut past, &mut lineage);
        }
        lineage.batches.retain(|_| file.item.runs_rules);
        (past, lineage)
    };
    let (pasts, lineages): (Vec<_>, Vec<_>) = files.iter().map(recall_one).unzip();
    let recorded = node.rules.recorded(&lineages, former_names).await.map_err(trouble)?;
    for ((file, mut past), recorded) in files.iter_mut().zip(pasts).zip(recorded) {
        past.recorded = recorded;
        Arc::make_mut(&mut file.item).past = Arc::new(past);
    }
    Ok(())
}
