//! Takes the lines of a file that was dismissed by name out of their alerts, once its times have been indexed again.
//!
//! A line is erased if the [dismissal] has shown it to be the file's, and a complete search finds no equal one that stays.
//! One that may lie in a gap waits for that to end, since its alert may be the only evidence of it.

mod dismissal;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{AlertPosition, Command, Ledger, RecordedBatch, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, Seq, SourceId, TimeRange, Timestamp};
use spoor_rules::BacktestSearch;
use tokio::time::Instant;

use self::dismissal::Dismissed;
pub use self::dismissal::{MatchFinder, OwnMatches};
use crate::batch::{
    Counted, Entry, Label, SEVERAL_SOURCES, batch_at, erase_lines, sections_of, unless_damaged,
};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, decode};
use crate::{LineSearch, RuleBook, Searched, triage};

/// Each register has one dismissed text, until that has been erased.
pub(crate) const PREFIX: &str = "alert-erasures/";
const LINES_PER_SEARCH: usize = 500;
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE: Duration = Duration::from_hours(6);
/// How far another `timezone` can have moved a line since it alerted.
const ZONES: Duration = Duration::from_hours(26);

/// The erasures that gaps hold up, by their register and the order that began them. Each has its next try, and the
/// pause before that.
#[derive(Default)]
pub(crate) struct Waiting(BTreeMap<(String, Seq), (Instant, Duration)>);

/// Of those whose turn has come. The alerts of a source that was removed before that stay as they are.
pub(crate) async fn carry_out(
    backend: &Backend,
    book: &RuleBook,
    search: &LineSearch,
    waiting: &mut Waiting,
) {
    let (snapshot, mut before) = (backend.catalog.latest(), std::mem::take(&mut waiting.0));
    for (name, register) in snapshot.registers(PREFIX) {
        let Ok(mut dismissed) = decode::<Dismissed>(&register.value) else { continue };
        let state = snapshot.source(dismissed.source);
        let orders = state.iter().flat_map(|it| &it.reindexing.coverage().reindexed);
        let order = orders.filter(|(_, time)| time.overlaps(dismissed.time)).map(|(order, _)| *order).max();
        if state.is_some() && order <= Some(register.version) {
            continue;
        }
        let key = (name.to_owned(), order.unwrap_or_default());
        let last = before.remove(&key);
        if let Some(last) = last.filter(|(due, _)| Instant::now() < *due) {
            waiting.0.insert(key, last);
            continue;
        }
        let finish = async {
            if state.is_some() {
                // Only now, since periods go on being judged until the dismissal has been committed.
                dismissed.add_periods(book, &backend.catalog.confirmed_ledger().await?).await?;
                dismissed.erase(&backend.with_one_wait(), book, search).await?;
            }
            backend.transact(vec![RegisterUpdate::delete(name, register.version)], Vec::new()).await
        };
        if let Err(error) = finish.await {
            let pause = last.map_or(FIRST_PAUSE, |(_, pause)| LONGEST_PAUSE.min(2 * pause));
            tracing::warn!(files = ?dismissed.names, %error, "an erasure of lines from their alerts waits");
            waiting.0.insert(key, (Instant::now() + pause, pause));
        }
    }
}

/// A line that may have to go.
#[derive(Default)]
struct Suspect {
    /// A counting rule's alert may show it, in any later batch.
    was_counted: bool,
    /// It was recorded under a shorter retention, and no copy has shown that it is the dismissed text's.
    may_have_stayed_expired: bool,
    sources: BTreeSet<SourceId>,
    /// Theirs as the alerts have them, which alone tell the lines of a rule that searches several sources apart.
    source_names: BTreeSet<String>,
    batches: BTreeSet<AlertPosition>,
    objects: BTreeSet<ObjectId>,
    times: BTreeSet<Timestamp>,
}

type Suspects = BTreeMap<String, Suspect>;

impl Dismissed {
    /// Erases what it can, and fails if a gap leaves a line in doubt.
    async fn erase(&self, backend: &Backend, book: &RuleBook, search: &LineSearch) -> Result<()> {
        let ledger = backend.catalog.confirmed_ledger().await?;
        let (own, mut lines) = (self.own_matches(backend).await?, Suspects::new());
        // The earliest releases did not note when.
        let lengthened_at =
            ledger.snapshot().source(self.source).map(|it| it.bound_moved_back).filter(|it| *it > 0);
        let add =
            |batch: &RecordedBatch, source: (SourceId, &str), Entry { time, raw, tallies, counted, .. }| {
                let line = lines.entry(raw.to_string()).or_default();
                line.sources.insert(source_of(ledger.snapshot(), source));
                line.source_names.insert(source.1.to_owned());
                line.objects.insert(batch.meta.object);
                line.times.insert(time);
                line.may_have_stayed_expired |=
                    matches!(own, OwnMatches::AllBut(_)) && lengthened_at.is_none_or(|it| batch.seq <= it);
                line.was_counted |= !tallies.is_empty() || matches!(counted, Counted::Sighted(_));
                line.batches.insert(batch.position);
            };
        self.each_own_match(&own, backend, &ledger, add).await?;
        let (alerted_in, mut doubt) =
            (BTreeSet::from_iter(lines.values().flat_map(|it| it.sources.clone())), None);
        for source in self.holders(ledger.snapshot(), &alerted_in) {
            doubt = self.spare_those_searched_for(search, source, &mut lines).await?.or(doubt);
            // Whatever has left the index by the end of the search has left its mark in this one.
            let ledger = backend.catalog.confirmed_ledger().await?;
            doubt = self.spare_those_unsearchable(&ledger, source, &mut lines).await?.or(doubt);
        }
        let mut positions = BTreeSet::from_iter(lines.values().flat_map(|it| &it.batches).copied());
        if let Some(first) =
            lines.values().filter(|it| it.was_counted).filter_map(|it| it.batches.first()).min()
        {
            positions.extend(with_alerts_after(&ledger, *first, &alerted_in).await?);
        }
        let is_erased = |(label, name): (SourceId, &str), entry: &Entry| {
            lines.get(&*entry.raw).is_some_and(|line| match label {
                SEVERAL_SOURCES => line.source_names.contains(name),
                _ => line.sources.contains(&label),
            })
        };
        // The newest first, so that after a crash the matches are left that lead to the counting rules' alerts.
        for position in positions.into_iter().rev() {
            let Some(batch) = batch_at(&ledger, position).await?.filter(|it| !it.is_expired()) else {
                continue;
            };
            if let Some((command, alerts)) =
                unless_damaged(erase_lines(backend, batch, is_erased).await)?.flatten()
            {
                // First, since nothing leads to these alerts afterwards.
                book.erase_exceptions(&Vec::from_iter(alerts.values().copied())).await?;
                let alerts = alerts.into_keys().collect();
                backend
                    .catalog
                    .commit(Command::Together(vec![command, triage::erase_comments(backend, &alerts)]))
                    .await?;
            }
        }
        doubt.map_or(Ok(()), |gap| Err(AlertsError::Unavailable(format!("a line may lie in a gap: {gap}"))))
    }

    /// Its source, those to which that may have handed files, and those from which it may have had this one.
    fn holders(&self, snapshot: &Snapshot, alerted_in: &BTreeSet<SourceId>) -> BTreeSet<SourceId> {
        let within = snapshot.nestings().into_iter().filter(|it| it.outer.source.id == self.source);
        let divided = within.filter(|it| !it.is_repeat()).map(|it| it.inner.source.id);
        let earlier = alerted_in.iter().copied().filter(|it| snapshot.source(*it).is_some());
        [self.source].into_iter().chain(divided).chain(earlier).collect()
    }

    /// Spares those that are found, or may lie in a gap. Gives the reason of such a gap.
    async fn spare_those_searched_for(
        &self,
        search: &LineSearch,
        source: SourceId,
        lines: &mut Suspects,
    ) -> Result<Option<String>> {
        let (all, mut doubt) = (Vec::from_iter(lines.keys().cloned()), None);
        let mut parts = Vec::from_iter(all.chunks(LINES_PER_SEARCH).map(<[_]>::to_vec));
        while let Some(mut texts) = parts.pop() {
            let query = BacktestSearch::for_lines(source, texts.iter().map(String::as_str));
            let (mut rows, mut gap) = (search(query, self.times_to_search()), None);
            while let Some(found) = rows.next().await {
                match found {
                    Searched::Row(row) => drop(lines.remove(&row.raw)),
                    Searched::Gap(time, reason) | Searched::LastingGap(time, reason)
                        if time.covers(self.times_to_search()) =>
                    {
                        return Err(AlertsError::Unavailable(reason));
                    }
                    Searched::Gap(_, reason) | Searched::LastingGap(_, reason) => gap = Some(reason),
                }
            }
            let was_alone = texts.len() == 1;
            texts.retain(|it| lines.contains_key(it));
            match &texts[..] {
                _ if gap.is_none() => {}
                [] => {}
                [text] if was_alone => (_, doubt) = (lines.remove(text), gap),
                // An unreadable block is a gap only to a search for words that it has.
                _ => parts.extend(texts.chunks(texts.len().div_ceil(2)).map(<[_]>::to_vec)),
            }
        }
        Ok(doubt)
    }

    /// Spares those that have expired, and those that a file may have taken whose lines are lost. Names such a file.
    async fn spare_those_unsearchable(
        &self,
        ledger: &Ledger,
        source: SourceId,
        lines: &mut Suspects,
    ) -> Result<Option<String>> {
        if let Some(state) = ledger.snapshot().source(source).filter(|_| source == self.source) {
            lines.retain(|_, line| {
                let earlier = state.once_retained_from.filter(|_| line.may_have_stayed_expired);
                let bound = state.searchable_from().max(earlier.unwrap_or(Timestamp::MIN));
                !self.states_its_times || line.times.iter().all(|time| bound <= *time)
            });
        }
        let (mut files, mut doubt) = (ledger.troubled_files(source), None);
        while let Some(file) = files.try_next().await? {
            if !file.is_unread() || file.alerts.is_empty() || file.records() > 0 {
                continue;
            }
            // An entry lists the batches of all the entries that it has taken lines from.
            let batches = ledger.all_alert_batches_of(file.alerts.iter().copied().collect()).await?;
            let (before, may_have) = (lines.len(), file.time().overlaps(self.times_to_search()));
            lines.retain(|_, line| !may_have || line.objects.is_disjoint(&batches));
            if lines.len() < before {
                doubt = Some(format!("`{}` has lost its lines", file.name()));
            }
        }
        Ok(doubt)
    }

    fn times_to_search(&self) -> TimeRange {
        let from = if self.states_its_times { self.time.from.minus(ZONES) } else { Timestamp::MIN };
        TimeRange { from, to: if self.states_its_times { self.time.to.plus(ZONES) } else { Timestamp::MAX } }
    }
}

/// Of a line, by the source of its label and the name that its section has.
fn source_of(snapshot: &Snapshot, (label, name): (SourceId, &str)) -> SourceId {
    snapshot.source_named(name).filter(|_| label == SEVERAL_SOURCES).map_or(label, |it| it.source.id)
}

async fn with_alerts_after(
    ledger: &Ledger,
    first: AlertPosition,
    sources: &BTreeSet<SourceId>,
) -> Result<Vec<AlertPosition>> {
    let (mut batches, mut positions) = (ledger.alert_batches(first), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        let may_show_one = |it: &Label| sources.contains(&it.source) && it.alerts && !it.has_tallies;
        if sections_of(&batch)?.iter().any(|it| may_show_one(&it.label)) {
            positions.push(batch.position);
        }
    }
    Ok(positions)
}
