//! Gives recorded matches to the windows: new ones, or all those of windows that were lost.

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{AlertPosition, Ledger};
use spoor_model::{ObjectKind, Timestamp};
use spoor_rules::{Correlator, Horizon, LinePlace, Observed, RuleSet, Verdict};

use crate::batch::{Counted, Entry, READ_AHEAD, RuleKey, Section, SectionRef, sections_of};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, pack, unpack};

/// A batch is read in one round however large it is, so this bounds what is held before it is judged.
const UNJUDGED_BYTES: usize = 128 << 20;

/// Owns the windows while they are brought up to date.
pub(super) struct Reading<'a> {
    pub backend: &'a Backend,
    pub ledger: &'a Ledger,
    pub rules: RuleSet,
    pub budget: usize,
    pub spill_limit: usize,
    /// By the stopwatch.
    pub now: Timestamp,
    pub windows: Correlator,
    pub verdicts: Vec<Verdict>,
    /// What was damaged last, and how.
    pub loss: Option<(String, AlertsError)>,
}

impl Reading<'_> {
    /// `before` holds until these are read, and `after` from then on. `Damaged` means that a page of the windows is.
    pub async fn count(
        &mut self,
        sections: Vec<SectionRef>,
        before: &Horizon,
        after: &Horizon,
    ) -> Result<()> {
        self.read(sections, Some(before)).await?;
        self.judge(Some(after)).await
    }

    /// The matches and the alerts that they gave are all recorded, so the windows follow from them.
    pub async fn rebuild(&mut self, after: AlertPosition, counted_through: AlertPosition) -> Result<()> {
        let counting = Vec::from_iter(self.rules.counting_ids().map(RuleKey::of));
        // The alerts of the last round lie past the matches that it counted.
        let bears = |it: &SectionRef| match it.label.has_tallies {
            true => it.place.batch <= counted_through,
            false => it.label.alerts && counting.contains(&it.label.rule),
        };
        let (mut batches, mut sections) = (self.ledger.alert_batches(after), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            sections.extend(sections_of(&batch)?.into_iter().filter(bears));
        }
        self.read(sections, None).await?;
        self.judge(None).await
    }

    /// With no horizon, they were judged once before.
    async fn read(&mut self, sections: Vec<SectionRef>, horizon: Option<&Horizon>) -> Result<()> {
        let backend = self.backend;
        let read = |place: SectionRef| async move { (place.read(backend).await, place) };
        let mut reads = stream::iter(sections).map(read).buffered(READ_AHEAD);
        while let Some((section, place)) = reads.next().await {
            match section {
                Ok(section) => self.observe(&place, section),
                // Waiting for damaged data would stop every counting rule for ever. Any other error may pass.
                Err(error @ AlertsError::Damaged(_)) => {
                    self.windows.doubt_waiting(&self.rules, |rule| RuleKey::of(rule) == place.label.rule);
                    self.loss = Some((format!("went on without {} matches", place.matches), error));
                }
                Err(error) => return Err(error),
            }
            if self.windows.grown_bytes() >= UNJUDGED_BYTES {
                self.judge(horizon).await?;
            }
        }
        Ok(())
    }

    fn observe(&mut self, at: &SectionRef, section: Section) {
        let (source, historical) = (at.label.source, at.label.historical);
        for (Entry { file, record, time, raw, tallies, counted, .. }, entry) in
            section.entries.into_iter().zip(0..)
        {
            let line = LinePlace { batch: at.place.batch, section: at.place.section, entry };
            let matched = Observed { line, source, file: &file, record, text: &raw, time, historical };
            if let Counted::In(_, window)
            | Counted::AtGuessedTimes(_, window)
            | Counted::InUnknownSources(window) = counted
            {
                self.windows.recall(&self.rules, &section.rule, &window, matched, self.now);
            }
            self.windows.observe(&self.rules, matched, tallies, self.now);
        }
    }

    async fn judge(&mut self, horizon: Option<&Horizon>) -> Result<()> {
        loop {
            self.pass(horizon).await?;
            if !self.windows.is_unfinished() {
                return Ok(());
            }
            self.restore().await?;
        }
    }

    /// Brings back wanted pages, as many as may be held before they are judged.
    async fn restore(&mut self) -> Result<()> {
        while let Some(object) = self.windows.wanted_page() {
            // Rebuilding is quicker than waiting to be sure that it is lost.
            let bytes = self.backend.read_once(ObjectKind::Blob, object, None).await?;
            let (mut windows, rules) = (std::mem::take(&mut self.windows), self.rules.clone());
            self.windows = compute(move || {
                windows.restore(&rules, object, unpack(&bytes)?);
                Ok::<_, AlertsError>(windows)
            })
            .await??;
            if self.windows.grown_bytes() >= UNJUDGED_BYTES {
                break;
            }
        }
        Ok(())
    }

    async fn pass(&mut self, horizon: Option<&Horizon>) -> Result<()> {
        let (mut windows, rules, budget) =
            (std::mem::take(&mut self.windows), self.rules.clone(), self.budget);
        let sources = self.ledger.snapshot().sources().map(|state| state.source.id).collect();
        let horizon = horizon.cloned();
        let (backend, spill_limit) = (self.backend.clone(), self.spill_limit);
        let (verdicts, pages);
        (self.windows, verdicts, pages) = compute(move || {
            windows.set_sources(sources);
            let verdicts = match &horizon {
                Some(horizon) => windows.advance(&rules, horizon),
                None => {
                    windows.advance_silently(&rules);
                    Vec::new()
                }
            };
            let pages = windows.spill(budget, spill_limit, || backend.new_object());
            let pages = Vec::from_iter(pages.into_iter().map(|(object, page)| (object, pack(&page))));
            let horizon = horizon.unwrap_or(Horizon::at(Timestamp::MIN));
            windows.forget(&rules, &Horizon { date: backend.environment.now(), ..horizon }, budget);
            (windows, verdicts, pages)
        })
        .await?;
        self.verdicts.extend(verdicts);
        let uploads =
            pages.into_iter().map(|(id, bytes)| self.backend.upload(ObjectKind::Blob, id, bytes.into()));
        stream::iter(Vec::from_iter(uploads)).buffer_unordered(READ_AHEAD).try_collect().await
    }
}
