//! What follows for a version from the lines that it takes: how it is judged, and what its commit says.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use spoor_alerts::Lineage;
use spoor_catalog::{
    CatalogError, Clue, FileEntry, FileOutcome, Guard, Ledger, Mark, Original, Share, Stream, Succession,
};
use spoor_model::rotation::{are_namesakes, earlier_keys};
use spoor_model::{FileRef, Reading, TimeRange};
use spoor_segment::Candidate;
use spoor_store::{OldVersion, ReadError};

use super::earlier_times::{EarlierTimes, Moved};
use super::lines::TakenLines;
use super::past::{Past, Review};
use super::subject::Context;
use crate::writing_order::is_named_like_table;

pub enum Verdict {
    Index(Plan),
    /// It shows no lines. The plan has only what becomes of its key's earlier versions.
    Copy(Original, Plan),
    /// Its writer may be about to show what it is.
    Wait,
}

#[derive(Default)]
pub struct Plan {
    /// Those whose lines it takes first.
    pub(super) givers: Vec<Giver>,
    /// This much of its text is a giver's.
    pub(super) old_bytes: u64,
    /// The numbers of the further lines that it takes.
    pub(super) taken: Vec<u64>,
    /// Those of them that state no time.
    pub(super) moved: Vec<Moved>,
    pub(super) earlier_times: Arc<EarlierTimes>,
    /// What its text was seen to start with. All of this holds only if it still does when it is indexed.
    pub(super) marks: Vec<Mark>,
    /// The numbers of the lines in the old bytes that another file had taken, and which are thus further events.
    pub(super) renewed: Vec<u64>,
    pub head: Vec<u8>,
    /// If it is compressed and has a hole, where that begins.
    pub readable_bytes: Option<u64>,
    pub(super) links: Vec<String>,
    pub clues: Vec<Clue>,
    pub(super) absent: Vec<String>,
    pub(super) absent_clues: Vec<u64>,
    pub identity: Option<u64>,
    /// No text of its inode has been judged.
    pub is_inode_new: bool,
    /// It may have a next version, or be one.
    pub can_change: bool,
    pub needs_copy: bool,
    /// Its last piece is the start of a saved record, and so no record.
    pub has_saved_tail: bool,
    /// It is the text of its key's entry, perhaps with more.
    pub continues_own: bool,
    /// It has no line but those of the files that it was joined or split from.
    pub is_rewrite: bool,
    /// If it is a copy whose lines were all found in other entries, its text.
    pub spent: Option<Mark>,
    pub generation: u32,
    /// As in [`Stream`].
    pub origin: Option<(String, u32)>,
    /// The batches and names of the givers' matches.
    pub(super) lineage: Lineage,
    /// The times of its earlier texts' lines that are past the retention.
    pub(super) expired: Option<TimeRange>,
    /// The rules that may not have met those, sorted.
    pub(super) newer_rules: Vec<String>,
}

pub(super) struct Giver {
    pub entry: FileEntry,
    pub gift: Gift,
}

pub(super) enum Gift {
    /// This much of the version is all of its text.
    Whole(u64),
    /// These lines of its rows. The share is known once the rest has been written.
    Lines {
        rows: Vec<Candidate>,
        /// Where they are read, if they are no copy.
        old: Option<Arc<OldVersion>>,
        numbers: Vec<u64>,
        start: Option<Mark>,
    },
    /// The lines that alerted, as far as anything tells.
    Matches(Share),
    None(Share),
}

/// What indexing a version has shown.
pub struct Text {
    pub mark: Mark,
    pub head: Mark,
    pub cut: Option<u64>,
    pub asides: u64,
    pub stated: TimeRange,
    pub matched: BTreeSet<u32>,
    pub has_alerts: bool,
}

/// The keys that the entry's alerts were raised under.
fn names_of(entry: &FileEntry) -> Vec<String> {
    match &entry.facts.stream {
        Some(stream) => stream.alerted_as.clone(),
        None => [vec![entry.name().to_owned()], earlier_keys(entry.name())].concat(),
    }
}

/// Likewise, as any source can name them.
pub fn names_from_outside(source: &str, entry: &FileEntry) -> Vec<String> {
    names_of(entry).iter().map(|name| Lineage::name_in(source, name)).collect()
}

/// Adds where the entry's lines have alerted.
pub(super) async fn add_matches_of(
    ledger: &Ledger,
    entry: &FileEntry,
    lineage: &mut Lineage,
) -> Result<(), CatalogError> {
    let Some(state) = ledger.snapshot().source(entry.file.source) else { return Ok(()) };
    let mut batches = entry.alerts.clone();
    // Before there were streams, the matches of a rotated log were kept under its name.
    for name in names_of(entry).iter().filter(|_| entry.facts.stream.is_none()) {
        let of_log = ledger.log_alerts(entry.file.source, name).await?;
        batches.extend(of_log.into_iter().filter(|batch| batch.born < entry.seq));
    }
    if !batches.is_empty() {
        let is_own = lineage.source == state.source.name;
        lineage.names.extend(if is_own {
            names_of(entry)
        } else {
            names_from_outside(&state.source.name, entry)
        });
        lineage.batches.extend(batches);
    }
    Ok(())
}

impl Plan {
    /// The entries that it has lines of.
    pub fn sources(&self) -> impl Iterator<Item = &FileEntry> {
        self.givers.iter().filter(|it| !matches!(it.gift, Gift::None(_))).map(|it| &it.entry)
    }

    /// The entry whose stream it goes on with.
    pub fn continued(&self) -> Option<&FileEntry> {
        self.givers.iter().find(|it| matches!(it.gift, Gift::Whole(_))).map(|it| &it.entry)
    }

    /// The entry that has all of its old bytes.
    fn longest_start(&self) -> Option<&FileEntry> {
        let is_longest = |it: &&Giver| matches!(it.gift, Gift::Whole(bytes) if bytes == self.old_bytes);
        self.givers.iter().find(is_longest).map(|it| &it.entry)
    }

    pub(super) fn take(&mut self, giver: &FileEntry, TakenLines { numbers, undated }: TakenLines) {
        self.taken.extend(numbers);
        self.moved.extend(undated.into_iter().map(|(from, to)| Moved { giver: giver.file.id, from, to }));
    }

    pub(super) async fn read_earlier_times(&self, context: &Context<'_>) -> Result<EarlierTimes, ReadError> {
        let (givers, longest) = (self.sources().collect(), self.longest_start().map(|it| it.file.id));
        EarlierTimes::read(context, givers, longest, &self.moved).await
    }

    /// A line must get one ID whether it is read before its log is renamed or after, as it is once more after a restore.
    /// No other text gets that name and generation, since the catalog counts on under a key whose entry is taken.
    pub fn origin_of(&self, file: &FileRef) -> Option<(String, u32)> {
        let entry = self.continued().filter(|it| it.file.source == file.source && it.is_listed())?;
        let earlier = entry.facts.stream.as_ref()?.origin.clone();
        earlier
            .or_else(|| (entry.name() != file.key).then(|| (entry.name().to_owned(), entry.facts.generation)))
    }

    /// Whether it would change nothing but its own entry.
    pub fn only_continues_own(&self) -> bool {
        self.continues_own && self.givers.len() == 1
    }

    /// How to judge it, and the recorded matches that this needs. `is_due` says whether an entry is to be indexed again.
    pub fn past(&self, reading: Reading, is_due: impl Fn(&FileEntry) -> bool) -> (Past, Lineage) {
        let is_reframed = self.sources().any(|entry| entry.facts.reading != reading);
        let is_reviewed = |entry: &FileEntry| entry.facts.stream.is_none() || is_due(entry);
        let review =
            if is_reframed || self.sources().any(is_reviewed) { Review::Historical } else { Review::None };
        let longest = self.longest_start().map(|it| it.facts.stream.as_ref());
        let matched = self.sources().map(|entry| Some(entry.facts.stream.as_ref()?.matched.clone()));
        let past = Past {
            marks: self.marks.clone(),
            old_bytes: self.old_bytes,
            old_asides: match longest {
                Some(Some(stream)) if !is_reframed => stream.asides,
                Some(_) => u64::MAX,
                None => 0,
            },
            taken: self.taken.clone(),
            renewed: self.renewed.clone(),
            earlier_times: self.earlier_times.clone(),
            notes_cut: self.can_change,
            cut: longest.flatten().and_then(|it| it.cut).filter(|_| review == Review::None),
            review,
            tells_rereading: reading.version > Reading::OF_FORMAT_6,
            is_reframed,
            matched: matched.collect::<Option<Vec<_>>>().map(|it| it.concat()),
            generation: self.generation,
            expired: self.expired,
            newer_rules: self.newer_rules.clone(),
            origin: self.origin.clone(),
            ..Past::default()
        };
        let lineage = Lineage { is_reframed, recounts: review == Review::Historical, ..self.lineage.clone() };
        (past, lineage)
    }

    /// Its takes of lines are added by [`write_rests`](super::write_rests).
    pub fn succession(&self) -> Succession {
        let take = |Giver { entry, gift }: &Giver| match gift {
            Gift::Whole(_) => Some(entry.take(Share::Whole)),
            Gift::Matches(share) | Gift::None(share) => Some(entry.take(share.clone())),
            Gift::Lines { .. } => None,
        };
        // An entry that is only indexed again keeps its version.
        let taken = self.givers.iter().filter(|it| !matches!(it.gift, Gift::Whole(u64::MAX) | Gift::None(_)));
        Succession {
            takes: self.givers.iter().filter_map(take).collect(),
            alerts: Vec::from_iter(self.lineage.batches.iter().copied()),
            clues: taken
                .filter_map(|it| crate::versions::judged::clue_of(&it.entry))
                .chain(self.clues.clone())
                .collect(),
            absent: self.absent.clone(),
            absent_clues: self.absent_clues.clone(),
        }
    }

    pub fn stream(&self, file: &FileRef, text: Text) -> Stream {
        let Text { mark, head, cut, asides, stated, mut matched, has_alerts } = text;
        let has_lines =
            |entry: &&FileEntry| !matches!(entry.outcome, FileOutcome::Indexed { records: 0, .. });
        let first = self.sources().find(has_lines);
        let first_name = first.map(|entry| {
            entry.facts.stream.as_ref().and_then(|it| it.first_name.as_deref()).unwrap_or(entry.name())
        });
        let id = self.continued().map_or(file.id.0, FileEntry::stream_id);
        matched.extend(self.sources().flat_map(|entry| &entry.facts.stream).flat_map(|it| &it.matched));
        let mut alerted_as = self.lineage.names.clone();
        alerted_as.extend(has_alerts.then(|| file.key.clone()));
        Stream {
            id,
            log: first.map_or(id, |entry| entry.facts.stream.as_ref().map_or(entry.stream_id(), |it| it.log)),
            first_name: first_name.filter(|name| *name != file.key).map(str::to_owned),
            links: self.links.clone(),
            mark,
            head: Some(head),
            cut,
            asides,
            stated,
            is_rest: false,
            given_start: None,
            matched: matched.into_iter().collect(),
            alerted_as: alerted_as.into_iter().collect(),
            identity: self.identity,
            needs_copy: self.needs_copy,
            origin: self.origin.clone(),
        }
    }
}

/// Takes out the files that have not been compared with an earlier one of the batch, and should be. They are looked at
/// again once that is committed.
pub fn leave_out_rivals<T>(files: &mut Vec<T>, plan_of: impl Fn(&T) -> (&FileRef, &Plan)) {
    let (mut given, mut keys, mut absent) = (HashSet::new(), HashSet::new(), HashSet::new());
    let (mut absent_clues, mut left) = (HashSet::new(), HashMap::<_, Vec<String>>::new());
    files.retain(|it| {
        let (FileRef { source, key, .. }, plan) = plan_of(it);
        let is_overtaken = |clue: &Clue| {
            let mut others = left.get(&(*source, clue.hash)).into_iter().flatten();
            absent_clues.contains(&(*source, clue.hash))
                || match clue.guard {
                    Guard::None => false,
                    Guard::Any(_) => others.next().is_some(),
                    Guard::Namesakes(_) => others.any(|other| are_namesakes(key, other)),
                }
        };
        let has_namesake = || {
            plan.absent_clues.iter().any(|hash| left.contains_key(&(*source, *hash)))
                || plan.absent.iter().any(|name| keys.contains(&(*source, name.clone())))
                || absent.contains(&(*source, key.clone()))
        };
        let is_rival = plan.givers.iter().any(|it| given.contains(&it.entry.file.id))
            || plan.clues.iter().any(is_overtaken)
            // A table's numbered files must keep their order. Their rows show which of them are akin.
            || (!is_named_like_table(key) && has_namesake());
        if !is_rival {
            given.extend(plan.givers.iter().map(|it| it.entry.file.id));
            plan.clues
                .iter()
                .for_each(|clue| left.entry((*source, clue.hash)).or_default().push(key.clone()));
            absent_clues.extend(plan.absent_clues.iter().map(|hash| (*source, *hash)));
            absent.extend(plan.absent.iter().map(|name| (*source, name.clone())));
            keys.insert((*source, key.clone()));
        }
        !is_rival
    });
}
