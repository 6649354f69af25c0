//! Keeps a period that is searched again from alerting twice.
//!
//! The commit that records a period's alerts also notes their batch in the ledger, under the rule and the period's end.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use spoor_catalog::{Alerted, Ledger};
use spoor_model::{AlertId, ObjectId, TimeRange, Timestamp};
use spoor_rules::{Schedule, nth_id, row_id};
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::{Entry, Found, FoundLine, PeriodAlerts, PeriodAnswer, RuleKey, json_of, sections_of};
use crate::error::Result;
use crate::stored::Backend;

const DAY_SECONDS: i64 = 86_400;

fn log_of(rule: &str) -> u64 {
    xxh3_64(format!("\0periods of {rule}").as_bytes())
}

pub(super) fn note(rule: &str, end: Timestamp, batch: ObjectId) -> Alerted {
    Alerted { log: log_of(rule), time: TimeRange::at(end), batch }
}

/// Those with the alerts of the periods with these ends.
pub(crate) async fn batches(ledger: &Ledger, rule: &str, ends: TimeRange) -> Result<BTreeSet<ObjectId>> {
    let mut batches = BTreeSet::new();
    // One period has at most a batch for each alert, and a day at most a period for each second.
    let most =
        PeriodAnswer::ROWS_MAX + 1 + ends.to.since(ends.from).as_secs().min(DAY_SECONDS as u64) as usize;
    for day in Alerted::day_of(ends.from)..=Alerted::day_of(Timestamp(ends.to.0 - 1)) {
        let [from, to] = [day, day + 1].map(|it| Timestamp::from_seconds(it * DAY_SECONDS));
        let notes = ledger.alerted(log_of(rule), ends.intersect(TimeRange { from, to }), most).await?;
        batches.extend(notes.iter().filter(|it| ends.overlaps(it.time)).map(|it| it.batch));
    }
    Ok(batches)
}

/// The alerts of the periods with these ends. None if some have expired, so that it is not known what has alerted.
pub(super) async fn read(backend: &Backend, rule: &str, ends: TimeRange) -> Result<Option<Vec<Entry>>> {
    let ledger = backend.catalog.ledger();
    let batches = batches(&ledger, rule, ends).await?;
    let (mut unseen, mut entries) = (batches.len(), Vec::new());
    for object in ledger.all_alert_batches_of(batches).await? {
        let Some(batch) = ledger.alert_batch_of(object).await?.filter(|it| !it.is_expired()) else {
            continue;
        };
        unseen = unseen.saturating_sub(1);
        for section in sections_of(&batch)?.iter().filter(|it| it.label.rule == RuleKey::of(rule)) {
            let is_of_them = |it: &Entry| it.counted.period().is_some_and(|it| ends.contains(it.time.to));
            entries.extend(
                section.read(&backend.without_waiting()).await?.entries.into_iter().filter(is_of_them),
            );
        }
    }
    Ok((unseen == 0).then_some(entries))
}

pub(super) struct Period<'a> {
    pub rule: &'a str,
    pub schedule: &'a Schedule,
    pub end: Timestamp,
    /// A row's ID is then made of all its cells, and so changes as its count grows.
    pub has_old_ids: bool,
}

impl Period<'_> {
    /// Each earlier alert stands for one row of the answer: an equal one, or else one of its group.
    pub fn new_alerts(&self, answer: PeriodAnswer, mut earlier: Vec<Entry>) -> PeriodAlerts {
        let mut taken = HashSet::<AlertId>::from_iter(earlier.iter().map(|it| it.id));
        let is_excess = |it: &mut Entry| it.counted.period().is_some_and(|it| it.is_excess);
        let had_excess = earlier.extract_if(.., is_excess).count() > 0;
        // The others are of periods under an earlier schedule, which each had a limit of their own.
        let is_own = |it: &&Entry| it.counted.period().is_some_and(|it| it.time.to == self.end);
        let (alerted, mut equals) = (earlier.iter().filter(is_own).count(), HashMap::new());
        let with_id = |found| {
            let first = self.first_id(&found);
            (nth_id(first, *equals.entry(first).and_modify(|count| *count += 1).or_default()), found)
        };
        let mut rows = Vec::from_iter(answer.found.into_iter().map(with_id));
        let text = |(_, it): &(_, Found)| it.line.is_none().then(|| json_of(&it.fields));
        pair_off(&mut rows, &mut earlier, text, |it| Some(it.raw.to_string()));
        pair_off(&mut rows, &mut earlier, |(id, _)| *id, |it| it.id);
        pair_off(&mut rows, &mut earlier, |(_, it)| self.group_of(it), |it| self.group_of_alert(it));
        // A line may have alerted when only its start was written.
        for begun in earlier.iter().filter(|_| self.schedule.gives_every_line()) {
            let start = begun.raw.to_string();
            let goes_on = |it: &FoundLine| {
                (&it.file, it.record) == (&begun.file, begun.record) && it.raw.starts_with(&start)
            };
            if let Some(at) = rows.iter().position(|(_, it)| it.line.as_ref().is_some_and(goes_on)) {
                rows.remove(at);
            }
        }

        let room = PeriodAnswer::ROWS_MAX.saturating_sub(alerted);
        let has_more = answer.has_more || rows.len() > room;
        rows.truncate(room);
        let mut next = HashMap::<AlertId, u64>::new();
        for (id, found) in &mut rows {
            let first = self.first_id(found);
            let before = next.entry(first).or_default();
            while !taken.insert(nth_id(first, *before)) {
                *before += 1;
            }
            *id = nth_id(first, *before);
        }
        let excess = (has_more && !had_excess).then(|| {
            let (limit, query) =
                (PeriodAnswer::excess_after(alerted + rows.len()), self.schedule.search(self.end).0);
            (row_id(self.rule, self.end, ""), format!("{limit}: {query}"))
        });
        PeriodAlerts { rows, excess }
    }

    /// A line's file may have another name when a restored index judges the period again.
    fn first_id(&self, found: &Found) -> AlertId {
        let text = match &found.line {
            Some(line) => format!("{} {} {}", line.source, line.time, line.raw),
            None if self.has_old_ids => json_of(&found.fields),
            None => self.group_of(found),
        };
        row_id(self.rule, self.end, &text)
    }

    /// A line may have passed to another source since it alerted, or have been given another time.
    fn group_of(&self, Found { fields, line }: &Found) -> String {
        line.as_ref().map_or_else(|| json_of(&self.schedule.group_of(fields)), |it| it.raw.clone())
    }

    fn group_of_alert(&self, Entry { file, raw, .. }: &Entry) -> String {
        let row = serde_json::from_str(raw).ok().filter(|_| file.is_empty());
        row.map_or_else(|| raw.to_string(), |row| json_of(&self.schedule.group_of(&row)))
    }
}

/// Takes out of both those that have a counterpart with the same key, one for one.
fn pair_off<A, B, K: Hash + Eq>(
    a: &mut Vec<A>,
    b: &mut Vec<B>,
    key_of_a: impl Fn(&A) -> K,
    key_of_b: impl Fn(&B) -> K,
) {
    if b.is_empty() {
        return;
    }
    let mut unpaired = HashMap::<K, Vec<B>>::new();
    b.drain(..).for_each(|it| unpaired.entry(key_of_b(&it)).or_default().push(it));
    a.retain(|it| unpaired.get_mut(&key_of_a(it)).and_then(Vec::pop).is_none());
    b.extend(unpaired.into_values().flatten());
}
