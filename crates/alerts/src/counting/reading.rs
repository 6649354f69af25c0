//! Gives recorded matches to the windows, and moves pages between them and the store until all are judged.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use spoor_catalog::{Ledger, SEVENTH};
use spoor_model::{ObjectKind, Source, SourceId, Timestamp};
use spoor_rules::{
    Correlator, CountingBacktest, Horizon, LinePlace, Observed, OlderSearch, PageRead, RuleSet, SearchedRow,
    TallyReader, Verdict,
};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep_until};

use super::lines::write_silent;
use super::memory::{MemoryShare, UNJUDGED_BYTES};
use super::read_ahead::ReadAhead;
use super::threads::compute;
use crate::RuleBook;
use crate::batch::{BatchWriter, Entry, READ_AHEAD, RuleKey, Section, SectionRef};
use crate::error::{AlertsError, Result};
use crate::line_search::{LineSearch, Searched};
use crate::stopwatch::Stopwatch;
use crate::stored::Backend;

enum Pass {
    AsOf(Horizon),
    Replay,
    /// Nothing is due in it.
    ForRoom,
}

/// Owns the windows while they are brought up to date.
pub(super) struct Reading<'a> {
    /// It counts as failing while one step hangs. A round may rightly take any number of them.
    pub duty: &'a str,
    pub backend: &'a Backend,
    pub backend_for_pages: &'a Backend,
    pub read_ahead: &'a ReadAhead,
    pub ledger: &'a Ledger,
    pub book: &'a RuleBook,
    pub search: &'a LineSearch,
    /// A rule whose search is not over by then is noted as slow, and tries again later.
    pub search_until: Option<Instant>,
    pub slow_rules: &'a mut BTreeSet<String>,
    pub rules: RuleSet,
    pub memory: &'a MemoryShare,
    /// Held while the windows have grown by much.
    pub turn: Option<SemaphorePermit<'a>>,
    /// One group may take this much, or the shard's allowance if that is more.
    pub largest_group: usize,
    /// By the stopwatch.
    pub now: Timestamp,
    pub stopwatch: &'a Stopwatch,
    pub is_replay: bool,
    pub windows: Correlator,
    pub verdicts: Vec<Verdict>,
    /// Takes the silent ones at once, of which there may be one for each match and rule.
    pub batch: Option<BatchWriter>,
    pub unreadable: Vec<(SectionRef, AlertsError)>,
}

impl Reading<'_> {
    /// The first horizon holds until these are read, and the second from then on. With none, they were judged once
    /// before. `Damaged` means that a page of the windows is.
    pub async fn count(&mut self, sections: Vec<SectionRef>, horizons: Option<[&Horizon; 2]>) -> Result<()> {
        let (backend, read_ahead, rules) = (self.backend, self.read_ahead, self.rules.clone());
        let own = BTreeSet::from_iter(rules.counting_ids());
        let read = |place: SectionRef| async move { (read_ahead.fetch(backend, &place).await, place) };
        let mut reads = stream::iter(sections).map(read).buffered(READ_AHEAD);
        while let Some((fetched, place)) = backend.catalog.attend(self.duty, reads.next()).await {
            match backend.catalog.attend(self.duty, place.open(backend, fetched)).await {
                Ok(section) => self.observe(&place, section, &own),
                // Waiting for it would stop every counting rule, perhaps for ever. Any other error passes.
                Err(error @ AlertsError::Damaged(_)) => {
                    self.windows.note_lost(&self.rules, |rule| RuleKey::of(rule) == place.label.rule);
                    self.unreadable.push((place, error));
                }
                Err(error) => return Err(error),
            }
            self.await_turn().await;
            if self.windows.grown_bytes() >= UNJUDGED_BYTES {
                self.judge(horizons.map(|[before, _]| before)).await?;
            }
        }
        self.judge(horizons.map(|[_, after]| after)).await
    }

    async fn await_turn(&mut self) {
        if self.turn.is_none() {
            self.turn = self.memory.turn_for(self.windows.grown_bytes()).await;
        }
    }

    fn observe(&mut self, at: &SectionRef, section: Section, own: &BTreeSet<&str>) {
        let (source, historical) = (at.label.source, at.label.historical);
        if at.label.has_tallies || at.label.alerts {
            self.windows.note_source(source, &section.source);
        }
        let arrived = self.stopwatch.recorded_by(at.place.batch).min(self.now);
        let settings = self.source(source, section.source);
        let mut reader = TallyReader::new(&self.rules, &settings);
        for (Entry { file, record, time, raw, mut tallies, counted, .. }, entry) in
            section.entries.into_iter().zip(0..)
        {
            let line = LinePlace { batch: at.place.batch, section: at.place.section, entry };
            let matched = Observed { line, source, file: &file, record, text: &raw, time, historical };
            let recalled =
                |found| if self.is_replay { Some(found) } else { self.windows.keep_if_paid(found) };
            if let Some(mut alert) = counted.into_window().and_then(recalled) {
                reader.read_group(&section.rule.id, &mut alert.window, &raw);
                let sources = self.sources_named(&alert.sources, at);
                self.windows.recall(&self.rules, &section.rule, &alert, sources, matched, arrived);
            }
            let observe = if self.is_replay { Correlator::observe_again } else { Correlator::observe };
            // A match has the tallies of every shard's rules.
            tallies.retain(|tally| own.contains(tally.rule()));
            let mut tallies = reader.read(tallies, &raw);
            reader.adopt(&mut tallies, &raw, line.batch);
            observe(&mut self.windows, &self.rules, matched, tallies, arrived);
        }
    }

    /// None if an alert has no names, or one has since passed to another source, whose readers have no right to it.
    fn sources_named(&self, names: &[String], at: &SectionRef) -> Option<BTreeSet<SourceId>> {
        let source = |name: &String| {
            let holder = self.ledger.snapshot().holder_of(name)?;
            (at.place.batch > holder.added_after).then_some(holder.source)
        };
        if names.is_empty() { None } else { names.iter().map(source).collect() }
    }

    /// With the default settings, if it has been removed.
    fn source(&self, id: SourceId, name: String) -> Arc<Source> {
        let removed = || Source {
            id,
            name,
            url: String::new(),
            added_at: Timestamp::MIN,
            settings: Default::default(),
        };
        self.ledger.snapshot().source(id).map_or_else(|| Arc::new(removed()), |state| state.source.clone())
    }

    async fn judge(&mut self, horizon: Option<&Horizon>) -> Result<()> {
        let (catalog, duty) = (&self.backend.catalog, self.duty);
        for search in self.windows.take_outdated_searches() {
            self.search_older_lines(search).await?;
        }
        loop {
            catalog.attend(duty, self.pass(horizon.cloned().map_or(Pass::Replay, Pass::AsOf))).await?;
            self.turn.take_if(|_| {
                !self.windows.is_unfinished() || !self.memory.is_overdrawn(self.windows.booked_bytes())
            });
            if !self.windows.is_unfinished() {
                return Ok(());
            }
            for search in self.windows.take_wanted_searches(&self.rules, self.backend.shared_time()) {
                self.search_older_lines(search).await?;
            }
            self.restore().await?;
        }
    }

    async fn search_older_lines(&mut self, mut older: OlderSearch) -> Result<()> {
        self.turn = None;
        let (id, time) = (&older.rule.clone(), older.time());
        let (windows, rules) = self.windows.windows_for(&older, &self.rules);
        let (slow_rules, verdicts, unreadable) = (&mut BTreeSet::new(), Vec::new(), Vec::new());
        let mut inputs = Reading {
            windows,
            rules,
            slow_rules,
            verdicts,
            unreadable,
            batch: Some(BatchWriter::default()),
            turn: None,
            is_replay: false,
            ..*self
        };
        let sources = Vec::from_iter(self.ledger.snapshot().sources().map(|it| Source::clone(&it.source)));
        let (mut plan, mut gaps) = (None, Vec::new());
        match self.book.bind_for(&self.rules, id).await {
            Ok(bound) => {
                plan = bound.get(id).and_then(|rule| CountingBacktest::new(&bound, rule, &sources));
                older.unreadable.extend(plan.is_none().then_some(time));
            }
            Err(error) => {
                tracing::warn!(rule = id, %error, "a verdict waits for its rule's lists");
                gaps.push(time);
            }
        }
        let searches = Vec::from_iter(plan.iter().flat_map(|it| it.searches()).cloned());
        for (number, search) in searches.into_iter().enumerate() {
            let deadline =
                self.search_until.map_or_else(|| future::pending().boxed(), |it| sleep_until(it).boxed());
            let mut rows = (self.search)(search.clone(), time).take_until(deadline);
            while let Some(found) = rows.next().await {
                match found {
                    Searched::Row(row) => {
                        let SearchedRow { record, time, ref file, raw: ref text, .. } = row;
                        let (line, source) = (LinePlace::default(), search.source);
                        let found = Observed { line, source, file, record, text, time, historical: true };
                        let tallies = plan.as_mut().map(|it| it.tallies(number, &row)).unwrap_or_default();
                        older.observe(&mut inputs.windows, &inputs.rules, found, tallies);
                    }
                    Searched::Gap(gap, reason) => {
                        tracing::warn!(rule = id, reason, "a verdict waits for older lines to be searched");
                        gaps.push(gap);
                    }
                    Searched::LastingGap(gap, reason) => {
                        tracing::warn!(rule = id, reason, "verdicts do without some older lines");
                        older.unreadable.push(gap);
                    }
                }
                inputs.make_room().await?;
                self.take_found(&older, &mut inputs.windows).await?;
            }
            if rows.take_result().is_some() {
                self.slow_rules.insert(id.to_owned());
                older.was_cut_short = true;
                gaps.push(time);
                break;
            }
        }
        let end_of_time = Horizon::at(Timestamp::MAX);
        inputs.windows.follow_older_lines(&inputs.rules, &end_of_time);
        let (catalog, mut has_more) = (&self.backend.catalog, gaps.is_empty());
        while has_more {
            catalog.attend(self.duty, inputs.pass(Pass::AsOf(end_of_time.clone()))).await?;
            has_more = inputs.windows.is_unfinished();
            self.take_found(&older, &mut inputs.windows).await?;
            inputs.restore().await?;
        }
        self.windows.note_searched(&self.rules, older, gaps, self.stopwatch.read());
        Ok(())
    }

    async fn take_found(&mut self, search: &OlderSearch, found: &mut Correlator) -> Result<()> {
        self.windows.take_found(search, found, &self.rules, self.now);
        self.make_room().await
    }

    /// A search may take minutes, so it makes no other shard wait for a turn.
    async fn make_room(&mut self) -> Result<()> {
        if self.windows.grown_bytes() >= UNJUDGED_BYTES / self.memory.shards() {
            self.pass(if self.is_replay { Pass::Replay } else { Pass::ForRoom }).await?;
        }
        Ok(())
    }

    /// Brings back wanted pages, as many as may be held before they are judged.
    async fn restore(&mut self) -> Result<()> {
        let (backend, wanted) = (self.backend_for_pages, Vec::from_iter(self.windows.wanted_pages()));
        let limits = self.memory.limits(self.windows.booked_bytes());
        let most = UNJUDGED_BYTES.min(self.largest_group.max(limits.memory).max(4 * limits.page));
        let size = |read: &PageRead| -> usize {
            read.ranges()
                .iter()
                .map(|it| it.as_ref().map_or(limits.page, |it| (it.end - it.start) as usize))
                .sum()
        };
        let largest = wanted.iter().map(size).fold(1, usize::max);
        let ahead = (UNJUDGED_BYTES / self.memory.shards() / largest).clamp(1, READ_AHEAD);
        let fetch = |read: PageRead| async move {
            let parts =
                read.ranges().into_iter().map(|range| backend.read(ObjectKind::Blob, read.object(), range));
            future::try_join_all(parts).await.map(|parts| (read, parts))
        };
        let mut pages = stream::iter(wanted).map(fetch).buffered(ahead);
        while let Some(page) = backend.catalog.attend(self.duty, pages.next()).await {
            let (mut windows, rules, (read, parts)) =
                (std::mem::take(&mut self.windows), self.rules.clone(), page?);
            self.windows = compute(move || windows.restore(&rules, &read, &parts).map(|()| windows))
                .await?
                .map_err(|error| AlertsError::Damaged(error.to_string()))?;
            if self.windows.grown_bytes() >= most {
                break;
            }
            self.await_turn().await;
        }
        Ok(())
    }

    async fn pass(&mut self, pass: Pass) -> Result<()> {
        let (mut windows, rules) = (std::mem::take(&mut self.windows), self.rules.clone());
        let (backend, limits) = (self.backend.clone(), self.memory.limits(self.windows.booked_bytes()));
        let horizon =
            if let Pass::AsOf(horizon) = &pass { horizon.clone() } else { Horizon::at(Timestamp::MIN) };
        let horizon = Horizon { largest_group: self.largest_group.max(limits.memory), ..horizon };
        let (verdicts, pages);
        (self.windows, verdicts, pages) = compute(move || {
            let verdicts = match pass {
                Pass::AsOf(_) => windows.advance(&rules, &horizon),
                Pass::Replay => windows.advance_silently(&rules, horizon.largest_group),
                Pass::ForRoom => windows.advance_for_room(&rules, &horizon),
            };
            // By the end of time everything is old, and would be swept to the pages in every pass.
            let horizon = if horizon.at == Timestamp::MAX { Horizon::at(Timestamp::MIN) } else { horizon };
            let pages = windows.tidy(&rules, &horizon, limits, || backend.new_object());
            (windows, verdicts, pages)
        })
        .await?;
        self.memory.note(self.windows.booked_bytes());
        for mut verdict in verdicts {
            verdict.is_unconfirmed = self.backend.catalog.format() >= SEVENTH
                && self.windows.may_lack_lines_of(&verdict, &self.rules);
            match self.batch.as_mut().filter(|_| verdict.is_silent()) {
                Some(batch) => write_silent(self.ledger, verdict, batch),
                None => self.verdicts.push(verdict),
            }
        }
        let uploads = pages.into_iter().map(|(id, bytes)| self.backend.upload(ObjectKind::Blob, id, bytes));
        stream::iter(Vec::from_iter(uploads)).buffer_unordered(READ_AHEAD).try_collect().await
    }
}
