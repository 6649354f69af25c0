//! Delivers the historical alerts of an object that a notification has shown to be new after all.
//!
//! A lane has one position for each rule, so it cannot release one file's alerts. They are copied instead, to sections
//! that are delivered as live and are no alerts to any other reader. A register holds what the notification showed,
//! until the object has been read and no counting rule can raise another alert on its lines.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{FileOutcome, Ledger, Register, RegisterUpdate};
use spoor_model::{ObjectId, ObjectKind, Seq};
use spoor_rules::{CountedLines, RuleSet};

use crate::batch::{Counted, Entry, RuleKey, Section, SectionRef, batch_at, section_at, sections_of};
use crate::error::Result;
use crate::slow_upload_notes::{Counting, REGISTERS, SlowUpload};
use crate::stored::{Backend, decode, encode};
use crate::{BatchWriter, RuleBook, counting};

pub(crate) const DUTY: &str = "slow-uploads";
const INTERVAL: Duration = Duration::from_secs(2);
/// Progress past fewer batches than this is saved only if one of them had to be read.
const BATCHES_UNSAVED: u64 = 100;

pub(crate) async fn run(backend: &Backend, book: &RuleBook) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        if !backend.catalog.owns(DUTY) {
            continue;
        }
        let names = Vec::from_iter(backend.catalog.latest().registers(REGISTERS).map(|it| it.0.to_owned()));
        for name in names {
            let ledger = backend.catalog.ledger();
            if let Some(register) = ledger.snapshot().register(&name)
                && let Err(error) = advance(&backend.without_waiting(), book, &ledger, &name, register).await
            {
                tracing::warn!(%error, "cannot release the alerts of a slow upload yet");
            }
        }
    }
}

/// Copies and progress are one commit, so a crash loses neither.
async fn advance(
    backend: &Backend,
    book: &RuleBook,
    ledger: &Ledger,
    name: &str,
    register: &Register,
) -> Result<()> {
    let (mut upload, mut copies) = (decode::<SlowUpload>(&register.value)?, BatchWriter::default());
    let (snapshot, is_first) = (ledger.snapshot(), upload.counting.is_none());
    let mut counting = match upload.counting.take() {
        Some(counting) => counting,
        None => {
            let Some(batches) = upload.batches(ledger, register.version).await? else { return Ok(()) };
            upload.copy_plain(backend, book, ledger, batches, &mut copies).await?
        }
    };
    let mut counted = Vec::new();
    for place in &counting.sections {
        counted.extend(section_at(ledger, *place).await?);
    }
    let mut raised = counting.raised(ledger).await?;
    if !raised.is_empty() {
        let rules = book.for_snapshot(snapshot).await?;
        let mut lines = CountedLines::default();
        for at in &counted {
            upload.add_tallies(&mut lines, &rules, &at.read(backend).await?);
        }
        let order = Vec::from_iter(rules.counting_ids().map(RuleKey::of));
        raised.sort_by_cached_key(|at| {
            (at.place.batch, at.label.alerts, order.iter().position(|it| *it == at.label.rule))
        });
        for at in &raised {
            let section = at.read(backend).await?;
            if at.label.alerts {
                let rule = section.rule.clone();
                copies.push_copy(at, section, |entry| {
                    let shows_its_line = at.label.source == upload.source && entry.file == upload.key;
                    let readings = match &entry.counted {
                        Counted::UnderReadings { readings, .. } => Some(&**readings),
                        _ => None,
                    };
                    let rests_on_it =
                        |window| shows_its_line || lines.bear_on(&rules, &rule.id, window, readings);
                    entry.counted.window().is_some_and(rests_on_it)
                });
            } else if upload.add_tallies(&mut lines, &rules, &section) {
                counting.sections.push(at.place);
            }
        }
    }
    let cursors = counting::Cursors::of(snapshot)?;
    let update = if !counted.iter().any(|section| cursors.may_need(section)) {
        RegisterUpdate::delete(name, register.version)
    } else if is_first
        || !raised.is_empty()
        || snapshot.alert_position() >= counting.copied_through + BATCHES_UNSAVED
    {
        counting.copied_through = snapshot.alert_position();
        upload.counting = Some(counting);
        RegisterUpdate::set(name, Some(register.version), encode(&upload))
    } else {
        return Ok(());
    };
    let batch = copies.finish(backend.new_object());
    if let Some(batch) = &batch {
        backend.upload(ObjectKind::Alerts, batch.meta.object, batch.bytes.clone()).await?;
    }
    backend.transact(vec![update], Vec::from_iter(batch.map(|it| it.meta))).await.map(drop)
}

impl SlowUpload {
    /// Those that its reading as a historical file gave. None while it may yet be read so.
    async fn batches(&self, ledger: &Ledger, noted: Seq) -> Result<Option<Vec<ObjectId>>> {
        if ledger.snapshot().source(self.source).is_none() {
            return Ok(Some(Vec::new()));
        }
        // An entry may be newer than the snapshot, which then lacks its batches.
        let entry = ledger.file(self.source, &self.key).await?.filter(|it| it.seq <= ledger.snapshot().seq());
        let Some(entry) = entry else { return Ok(None) };
        let may_be_retried =
            matches!(entry.outcome, FileOutcome::Failed { .. }) && !entry.is_gap() && !entry.facts.dismissed;
        let is_settled =
            if entry.file.version.etag == self.etag { !may_be_retried } else { entry.seq > noted };
        let own = entry.read_as_historical().filter(|(etag, _)| *etag == self.etag);
        Ok(own.map(|(_, batches)| batches).or(is_settled.then(Vec::new)))
    }

    async fn copy_plain(
        &self,
        backend: &Backend,
        book: &RuleBook,
        ledger: &Ledger,
        mut wanted: Vec<ObjectId>,
        copies: &mut BatchWriter,
    ) -> Result<Counting> {
        let (mut counting, mut counted_by) = (Counting::default(), BTreeSet::new());
        let is_own = |entry: &Entry| entry.file == self.key;
        let mut position = ledger.snapshot().alert_position();
        while !wanted.is_empty()
            && let Some(batch) = batch_at(ledger, position).await?
        {
            position -= 1;
            let Some(index) = wanted.iter().position(|it| *it == batch.meta.object) else { continue };
            wanted.swap_remove(index);
            counting.copied_through = batch.position;
            let mut sections = sections_of(&batch)?;
            sections.retain(|at| at.label.historical && at.label.source == self.source);
            for at in sections {
                let section = at.read(backend).await?;
                let tallies = section.entries.iter().filter(|it| is_own(it)).flat_map(|it| &it.tallies);
                counting.sections.extend(tallies.clone().next().map(|_| at.place));
                counted_by.extend(tallies.map(|tally| tally.rule().to_owned()));
                if at.label.alerts {
                    copies.push_copy(&at, section, is_own);
                }
            }
        }
        for rule in counted_by {
            let readers = book.for_snapshot(ledger.snapshot()).await?.readers_of(&rule);
            counting.rules.extend(readers.keys().map(|id| RuleKey::of(id)));
        }
        Ok(counting)
    }

    /// Those of its own lines, and of the findings that rest on what `lines` has. False if there are none.
    fn add_tallies(&self, lines: &mut CountedLines, rules: &RuleSet, section: &Section) -> bool {
        let mut has_any = false;
        for entry in &section.entries {
            for tally in &entry.tallies {
                let is_own = match entry.counted.window() {
                    Some(window) => lines.bear_on(rules, &section.rule.id, window, tally.readings()),
                    None => entry.file == self.key,
                };
                if is_own {
                    lines.add(rules, tally, entry.time);
                    has_any = true;
                }
            }
        }
        has_any
    }
}

impl Counting {
    /// The historical alerts and findings of its rules that have not been looked at.
    async fn raised(&self, ledger: &Ledger) -> Result<Vec<SectionRef>> {
        let (mut raised, mut batches) = (Vec::new(), ledger.alert_batches(self.copied_through));
        while !self.rules.is_empty()
            && let Some(batch) = batches.try_next().await?
        {
            let is_wanted = |SectionRef { label, .. }: &SectionRef| {
                !label.has_tallies && label.historical && self.rules.contains(&label.rule)
            };
            raised.extend(sections_of(&batch)?.into_iter().filter(is_wanted));
        }
        Ok(raised)
    }
}
