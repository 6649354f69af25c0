//! Reads a rule's matches from its cursor to the end of a snapshot.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::Ledger;
use spoor_model::{Alert, SourceId};
use spoor_rules::{Burst, Bursts, FirstSeen};

use super::known::KnownTo;
use crate::batch::{Counted, Entry, Place, READ_AHEAD, RuleKey, Section, SectionRef, sections_of};
use crate::error::{AlertsError, Result};
use crate::sighted::is_to_judge;
use crate::stored::Backend;

/// Past either, a round takes no further section.
const BURSTS_MAX: usize = 16_384;
const BYTES_MAX: usize = 16 << 20;

pub(super) struct Intake {
    /// Oldest first.
    pub bursts: Vec<Burst>,
    /// The first section that it did not take.
    pub next: Place,
    /// Alerts outlive their source.
    pub source_names: BTreeMap<SourceId, String>,
    /// Both before and after `next`.
    pub unreadable: Vec<(SectionRef, AlertsError)>,
}

pub(super) fn end_of(ledger: &Ledger) -> Place {
    Place { batch: ledger.snapshot().alert_position() + 1, section: 0 }
}

/// Those that the rule has yet to judge.
pub(super) fn sections(
    ledger: &Ledger,
    rule: RuleKey,
    next: Place,
) -> stream::BoxStream<'_, Result<SectionRef>> {
    let own = move |batch| async move {
        let own = sections_of(&batch)?.into_iter().filter(move |it| is_to_judge(rule, next, it));
        Result::Ok(stream::iter(own.map(Ok)))
    };
    ledger.alert_batches(next.batch - 1).err_into().and_then(own).try_flatten().boxed()
}

impl Intake {
    pub async fn read(
        backend: &Backend,
        ledger: &Ledger,
        (key, rule): (RuleKey, &FirstSeen),
        (duty, next): (&str, Place),
        known: &KnownTo<'_>,
    ) -> Result<Self> {
        let backend = &backend.with_one_wait();
        let fetch = |at: SectionRef| async move { Result::Ok((at.fetch(backend).await, at)) };
        let mut fetched = sections(ledger, key, next).map_ok(fetch).try_buffered(READ_AHEAD).boxed();
        let (mut bursts, mut untaken) = (Bursts::new(rule.window), None);
        let (mut source_names, mut unreadable) = (BTreeMap::new(), Vec::new());
        while let Some((bytes, at)) = backend.catalog.attend(duty, fetched.try_next()).await? {
            if bursts.count() >= BURSTS_MAX || bursts.bytes() >= BYTES_MAX {
                untaken.get_or_insert(at.place);
            }
            let Section { rule: info, source: name, entries, groups } = match at.open(backend, bytes).await {
                Err(damage @ AlertsError::Damaged(_)) => {
                    unreadable.push((at, damage));
                    continue;
                }
                opened => opened?,
            };
            let source = at.label.source;
            source_names.insert(source, name);
            for (index, Entry { id, file, record, time, raw, counted, .. }) in entries.into_iter().enumerate()
            {
                let Counted::Sighted(sighting) = counted else { continue };
                let (combination, time_guessed) = (sighting.combination, sighting.time_guessed);
                if untaken.is_some() {
                    bursts.note_later(combination.key, time, &raw);
                } else if rule.has_fields_of(&combination) && !known.explains(combination.key, time) {
                    let raw = raw.to_string();
                    let line =
                        Alert { id, rule: info.clone(), source, file, record, time, historical: false, raw };
                    bursts.add(combination, line, time_guessed, groups.0.get(index).copied().flatten());
                }
            }
            tokio::task::yield_now().await;
        }
        let (mut bursts, lost) = (bursts.finish(), unreadable.iter().map(|(at, _)| at.matches).sum());
        if lost > 0 {
            bursts.iter_mut().for_each(|burst| burst.candidate.note_unreadable(lost));
        }
        Ok(Self { bursts, next: untaken.unwrap_or_else(|| end_of(ledger)), source_names, unreadable })
    }
}
