//! Gives recorded matches to the windows, and moves pages between them and the store until all are judged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use spoor_catalog::Ledger;
use spoor_model::{ObjectKind, Source, SourceId, TimeRange, Timestamp};
use spoor_rules::{
    Correlator, CountingBacktest, Horizon, Limits, LinePlace, Observed, RuleSet, SearchedRow, TallyReader,
    Verdict,
};
use tokio::time::{Instant, sleep_until};

use super::searching::{LineSearch, Searched};
use crate::batch::{Counted, Entry, READ_AHEAD, RuleKey, Section, SectionRef};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, pack, unpack};

/// A batch is read in one round however large it is, so this bounds what is held before it is judged.
const UNJUDGED_BYTES: usize = 128 << 20;
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(120);

/// Owns the windows while they are brought up to date.
pub(super) struct Reading<'a> {
    /// It counts as failing while one step hangs. A round may rightly take any number of them.
    pub duty: &'a str,
    pub backend: &'a Backend,
    pub backend_for_pages: &'a Backend,
    pub ledger: &'a Ledger,
    pub search: &'a LineSearch,
    /// A rule whose search is not over by then is noted as slow, and tries again later.
    pub search_until: Option<Instant>,
    pub slow_rules: &'a mut BTreeSet<String>,
    pub rules: RuleSet,
    pub limits: Limits,
    pub largest_group: usize,
    /// By the stopwatch.
    pub now: Timestamp,
    pub windows: Correlator,
    pub verdicts: Vec<Verdict>,
    pub unreadable: Vec<(SectionRef, AlertsError)>,
}

impl Reading<'_> {
    /// The first horizon holds until these are read, and the second from then on. With none, they were judged once
    /// before. `Damaged` means that a page of the windows is.
    pub async fn count(&mut self, sections: Vec<SectionRef>, horizons: Option<[&Horizon; 2]>) -> Result<()> {
        let backend = self.backend;
        let read = |place: SectionRef| async move { (place.read(backend).await, place) };
        let mut reads = stream::iter(sections).map(read).buffered(READ_AHEAD);
        while let Some((section, place)) = backend.catalog.attend(self.duty, reads.next()).await {
            match section {
                Ok(section) => self.observe(&place, section, horizons.is_none()),
                // Waiting for it would stop every counting rule, perhaps for ever. Any other error passes.
                Err(error @ AlertsError::Damaged(_)) => {
                    self.windows.doubt_waiting(&self.rules, |rule| RuleKey::of(rule) == place.label.rule);
                    self.unreadable.push((place, error));
                }
                Err(error) => return Err(error),
            }
            if self.windows.grown_bytes() >= UNJUDGED_BYTES {
                self.judge(horizons.map(|[before, _]| before)).await?;
            }
        }
        self.judge(horizons.map(|[_, after]| after)).await
    }

    fn observe(&mut self, at: &SectionRef, section: Section, is_replay: bool) {
        let (source, historical) = (at.label.source, at.label.historical);
        self.windows.note_source(source, &section.source);
        let settings = self.source(source, section.source);
        let mut reader = TallyReader::new(&self.rules, &settings);
        for (Entry { file, record, time, raw, tallies, counted, .. }, entry) in
            section.entries.into_iter().zip(0..)
        {
            let line = LinePlace { batch: at.place.batch, section: at.place.section, entry };
            let matched = Observed { line, source, file: &file, record, text: &raw, time, historical };
            if let Counted::In(_, mut window)
            | Counted::AtGuessedTimes(_, mut window)
            | Counted::InUnknownSources(mut window) = counted
            {
                reader.read_group(&section.rule.id, &mut window, &raw);
                self.windows.recall(&self.rules, &section.rule, &window, matched, self.now);
            }
            let observe = if is_replay { Correlator::observe_again } else { Correlator::observe };
            observe(&mut self.windows, &self.rules, matched, reader.read(tallies, &raw), self.now);
        }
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
        loop {
            catalog.attend(duty, self.pass(horizon)).await?;
            if !self.windows.is_unfinished() {
                return Ok(());
            }
            for (rule, times) in self.windows.take_wanted_searches(self.backend.environment.now()) {
                for time in times {
                    self.search_older_lines(&rule, time).await?;
                }
            }
            catalog.attend(duty, self.restore()).await?;
        }
    }

    async fn search_older_lines(&mut self, id: &str, time: TimeRange) -> Result<()> {
        let sources = Vec::from_iter(self.ledger.snapshot().sources().map(|it| Source::clone(&it.source)));
        let plan = self.rules.get(id).and_then(|rule| CountingBacktest::new(&self.rules, rule, &sources));
        let (plan, mut gaps) = (plan.expect("only a counting rule asks"), Vec::new());
        for search in plan.searches() {
            let deadline =
                self.search_until.map_or_else(|| future::pending().boxed(), |it| sleep_until(it).boxed());
            let mut rows = (self.search)(search.clone(), time).take_until(deadline);
            while let Some(found) = rows.next().await {
                match found {
                    Searched::Row(row) => {
                        let SearchedRow { record, time, ref file, raw: ref text, .. } = row;
                        let (line, source) = (LinePlace::default(), search.source);
                        let found = Observed { line, source, file, record, text, time, historical: true };
                        self.windows.observe_searched(
                            &self.rules,
                            id,
                            found,
                            plan.tallies(search, &row),
                            self.now,
                        );
                    }
                    Searched::Gap(gap, reason) => {
                        tracing::warn!(rule = id, reason, "a verdict waits for older lines to be searched");
                        gaps.push(gap);
                    }
                }
                if self.windows.grown_bytes() >= UNJUDGED_BYTES {
                    // Nothing is due by then, so this only makes room.
                    self.pass(Some(&Horizon::at(Timestamp::MIN))).await?;
                }
            }
            if rows.take_result().is_some() {
                self.slow_rules.insert(id.to_owned());
                gaps.push(time);
                break;
            }
        }
        // A slow rule tries again as soon as it has a shard of its own.
        let pause = if self.search_until.is_some() && self.slow_rules.contains(id) {
            Duration::from_secs(1)
        } else {
            SEARCH_AGAIN_AFTER
        };
        self.windows.note_searched(id, time, gaps, self.now.plus(pause));
        Ok(())
    }

    /// Brings back wanted pages, as many as may be held before they are judged.
    async fn restore(&mut self) -> Result<()> {
        let (backend, wanted) = (self.backend_for_pages, Vec::from_iter(self.windows.wanted_pages()));
        let read = |object| async move { (object, backend.read(ObjectKind::Blob, object, None).await) };
        let ahead = (UNJUDGED_BYTES / self.limits.page.max(1)).clamp(1, READ_AHEAD);
        let mut pages = stream::iter(wanted).map(read).buffered(ahead);
        while let Some((object, bytes)) = pages.next().await {
            let (mut windows, rules, bytes) = (std::mem::take(&mut self.windows), self.rules.clone(), bytes?);
            self.windows = compute(move || {
                windows.restore(&rules, object, unpack(&bytes)?);
                Ok::<_, AlertsError>(windows)
            })
            .await??;
            if self.windows.grown_bytes() >= UNJUDGED_BYTES.min(self.largest_group.max(4 * self.limits.page))
            {
                break;
            }
        }
        Ok(())
    }

    async fn pass(&mut self, horizon: Option<&Horizon>) -> Result<()> {
        let (mut windows, rules) = (std::mem::take(&mut self.windows), self.rules.clone());
        let (backend, limits, is_replay) = (self.backend.clone(), self.limits, horizon.is_none());
        let horizon = horizon.cloned().unwrap_or(Horizon::at(Timestamp::MIN));
        let horizon = Horizon { largest_group: self.largest_group, ..horizon };
        let (verdicts, pages);
        (self.windows, verdicts, pages) = compute(move || {
            let mut verdicts = Vec::new();
            match is_replay {
                true => windows.advance_silently(&rules, horizon.largest_group),
                false => verdicts = windows.advance(&rules, &horizon),
            }
            let pages = windows.tidy(&rules, &horizon, limits, || backend.new_object());
            (windows, verdicts, Vec::from_iter(pages.into_iter().map(|(object, page)| (object, pack(&page)))))
        })
        .await?;
        self.verdicts.extend(verdicts);
        let uploads =
            pages.into_iter().map(|(id, bytes)| self.backend.upload(ObjectKind::Blob, id, bytes.into()));
        stream::iter(Vec::from_iter(uploads)).buffer_unordered(READ_AHEAD).try_collect().await
    }
}
