//! Compares one version with the texts before it: first its own last one, then its namesakes', then those that are gone.
//!
//! Growth, a rename and compression are settled by marks alone. Records are hashed only when a gone text is in reach.

mod copies;
mod givers;
mod gone;
mod own_text;
mod replaced;
mod tail;
mod waiting;

use std::io::Read;
use std::time::Duration;

use spoor_alerts::Lineage;
use spoor_catalog::{Mark, Original, Share};
use spoor_model::rotation::uncompressed;
use spoor_model::{Overwrites, Reading};
use spoor_store::ReadError;

use super::earlier::{Earlier, Found, Search, has_text, next_generation};
use super::evidence::{Pair, Relation};
use super::lines::{Equality, Survey, Surveyor};
use super::plan::{Gift, Plan, Verdict, add_matches_of};
use super::presence::{Proof, has_inode_of, holder_of};
use super::subject::{Context, Seen, Subject, blocking, unavailable};
use super::unmarked;
use crate::failure::facts_under;
use crate::pipeline::local::file::explain;
use crate::pipeline::text::marks::{HEAD_BYTES, Marker};

/// Other settings can move a time by as much as the zones differ.
pub(super) const ZONES_APART: Duration = Duration::from_hours(26);

pub async fn compare(context: &Context<'_>, subject: &Subject<'_>) -> Result<Verdict, ReadError> {
    if subject.has_tail
        && let Some(plan) = Comparison::new(context, subject).await?.plan_for_tail().await?
    {
        return Ok(Verdict::Index(plan));
    }
    let mut comparison = Comparison::new(context, subject).await?;
    Ok(match comparison.run().await? {
        Outcome::Wait => Verdict::Wait,
        // A copy has no text to be found by, so it leaves no clues, and need not take turns with others that have them.
        Outcome::Copy(original) => {
            Verdict::Copy(original, Plan { clues: Vec::new(), ..comparison.into_plan().await? })
        }
        Outcome::Index => Verdict::Index(comparison.into_plan().await?),
    })
}

#[derive(PartialEq)]
enum Outcome {
    Index,
    Copy(Original),
    Wait,
}

struct Comparison<'a> {
    context: &'a Context<'a>,
    subject: &'a Subject<'a>,
    search: Search<'a>,
    /// An entry leaves it when it becomes a giver.
    found: Found,
    file: Seen,
    reading: Reading,
    /// Of all the subject's text, once that has been read.
    text: Option<Mark>,
    /// That of the first text that it has taken lines from.
    log: Option<u64>,
    /// The plan's givers as they were found, in its order.
    as_found: Vec<Earlier>,
    plan: Plan,
}

impl<'a> Comparison<'a> {
    async fn new(context: &'a Context<'a>, subject: &'a Subject<'a>) -> Result<Self, ReadError> {
        let search = Search::new(context, subject);
        let found = search.by_name().await.map_err(unavailable)?;
        let file = Seen { key: subject.file.key.clone(), version: subject.file.version.clone(), stat: None };
        Ok(Self {
            context,
            subject,
            search,
            found,
            file,
            reading: facts_under(&subject.source.settings.read).reading,
            text: None,
            log: None,
            as_found: Vec::new(),
            plan: Plan::default(),
        })
    }

    async fn run(&mut self) -> Result<Outcome, ReadError> {
        let subject = self.subject;
        if let Some(at) = self.position(|it| subject.is_redone && Some(&it.entry) == subject.own) {
            self.give(at, Gift::Whole(u64::MAX));
        }
        self.plan.can_change = subject.folder.is_some() || self.found.has_kin;
        if !subject.origin.is_current() || !self.plan.can_change {
            return Ok(Outcome::Index);
        }
        self.open().await?;
        self.search
            .by_clues(&mut self.found, &self.plan.head, &self.plan.links)
            .await
            .map_err(unavailable)?;
        self.compare_starts().await?;
        if let Some(original) = self.take_own_text().await? {
            return Ok(Outcome::Copy(original));
        }
        self.take_second_reading().await?;
        if subject.is_redone {
            return Ok(Outcome::Index);
        }
        if self.is_being_filled().await? {
            return Ok(Outcome::Wait);
        }
        self.find_siblings().await?;
        let mut outcome = self.settle_copies().await?;
        if outcome == Outcome::Index {
            outcome = self.take_gone_lines().await?;
        }
        if outcome != Outcome::Wait && subject.source.settings.overwrites == Overwrites::Replace {
            self.dismiss_earlier_versions().await?;
        }
        Ok(outcome)
    }

    fn position(&self, is_it: impl Fn(&Earlier) -> bool) -> Option<usize> {
        self.found.entries.iter().position(is_it)
    }

    async fn open(&mut self) -> Result<(), ReadError> {
        if let Some(folder) = self.subject.folder.clone() {
            let (key, is_old) = (self.file.key.clone(), self.subject.is_old);
            let look = move || {
                let stat = folder.stat(&key)?;
                Ok((if is_old { Vec::new() } else { folder.links_of(&key, &stat) }, stat))
            };
            let (links, stat) = blocking(look).await?.map_err(explain)?;
            self.plan.links = links;
            if stat.version.etag != self.file.version.etag
                && !self.file.version.etag.has_grown_to(&stat.version.etag)
            {
                return Err(ReadError::Changed);
            }
            (self.plan.identity, self.file.stat) = (Some(stat.identity), Some(stat));
        }
        self.plan.head = self.read_text(|text| bytes_of(text, 0, HEAD_BYTES)).await?;
        Ok(())
    }

    async fn read_text<T: Default + Send + 'static>(
        &self,
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<T, ReadError> {
        Ok(self.subject.read_text(self.context.tools, &self.file, read).await?.unwrap_or_default())
    }

    /// Finds which of the entries' texts the subject starts with.
    async fn compare_starts(&mut self) -> Result<(), ReadError> {
        unmarked::compare(self.context, self.subject, &self.file, &mut self.found.entries).await?;
        let head = &self.plan.head;
        let is_open = |it: &Earlier| !it.is_compared && it.may_start_like(head);
        if self.found.entries.iter().any(is_open) {
            let streams = self.found.entries.iter().filter(|it| is_open(it)).filter_map(Earlier::stream);
            let marks = streams.flat_map(|it| it.given_start.into_iter().chain([it.mark]));
            let marker = Marker::stopping_at(marks.map(|it| it.bytes).chain([u64::MAX]));
            let text = self.read_text(|text| marker.read_text(text)).await?;
            self.text = Some(text.mark_before_fill());
            for earlier in self.found.entries.iter_mut().filter(|it| is_open(it)) {
                if let Some((mark, given)) = earlier.stream().map(|it| (it.mark, it.given_start)) {
                    earlier.whole = text.has_passed(mark).then_some(mark.bytes);
                    earlier.has_given_start = given.is_some_and(|it| text.has_passed(it));
                }
            }
        }
        self.found.entries.iter_mut().for_each(|it| it.is_compared = true);
        Ok(())
    }

    fn relation(&self, earlier: &Earlier) -> Relation {
        let is_same_inode = self.file.stat.as_ref().is_some_and(|stat| has_inode_of(earlier, stat));
        Relation { is_same_inode, ..Relation::of(&self.file.key, &earlier.name, earlier) }
    }

    async fn holder_of(&self, at: usize) -> Result<Option<Seen>, ReadError> {
        let earlier = &self.found.entries[at];
        let proof = if earlier.may_start_like(&self.plan.head) { Proof::WholeText } else { Proof::Head };
        holder_of(self.context, self.subject, earlier, proof).await
    }

    fn surveyor(&self) -> Surveyor {
        let settings = &self.subject.source.settings;
        Surveyor {
            file: self.subject.file.clone(),
            settings: settings.read.clone(),
            equality: Equality::under(settings.overwrites),
            is_open: self.subject.is_open,
            from: 0,
            only_times: false,
        }
    }

    async fn survey(&self, surveyor: Surveyor) -> Result<Survey, ReadError> {
        let read = self.subject.read(self.context.tools, &self.file, |stored| surveyor.read(stored));
        Ok(read.await?.transpose()?.unwrap_or_default())
    }

    fn pair(&self, earlier: &Earlier) -> Pair {
        let relation = self.relation(earlier);
        Pair {
            relation,
            is_same_log: self.log.map(|log| log == earlier.log()),
            is_local: self.file.stat.is_some(),
            is_old: self.subject.is_old,
            may_be_archive: earlier.is_overwritten
                || earlier.entry.facts.overwritten
                || self.text.is_some_and(|text| text.bytes != self.file.version.size),
            overwrites: match self.subject.source.settings.overwrites {
                // Its name has its hour, so it is no next log that says the same.
                Overwrites::Keep if relation.is_same_key && self.subject.is_hourly_log() => Overwrites::Merge,
                set => set,
            },
        }
    }

    async fn into_plan(mut self) -> Result<Plan, ReadError> {
        let Subject { file, source, own, is_redone, .. } = self.subject;
        // No listing will tell these that their files have another text now. The catalog sees to the subject's own.
        let is_stale = |it: &Earlier| {
            let is_given_up =
                it.entry.file.source != file.source && it.name == file.key && !it.entry.is_displaced();
            let is_own = Some(it.entry.file.id) == own.map(|own| own.file.id);
            !is_own && it.entry.is_listed() && (it.is_overwritten || is_given_up)
        };
        self.found.entries.append(&mut self.found.present);
        while let Some(at) = self.position(is_stale) {
            self.give(at, Gift::None(Share::Nothing));
        }
        let mut lineage = Lineage { source: source.name.clone(), ..Lineage::default() };
        for entry in self.plan.sources() {
            add_matches_of(self.context.ledger, entry, &mut lineage).await.map_err(unavailable)?;
        }
        let has_changed = own.is_some_and(|own| {
            !own.file.version.same_content(&file.version) && (has_text(own) || own.facts.generation > 0)
        });
        let is_plain_and_live = self.subject.is_likely_to_grow() && uncompressed(&file.key) == file.key;
        let Found { clues, absent, absent_clues, is_inode_new, .. } = self.found;
        let continues_own = self.plan.continues_own || *is_redone;
        Ok(Plan {
            clues,
            absent,
            absent_clues,
            is_inode_new,
            needs_copy: self.plan.needs_copy || has_changed || is_plain_and_live,
            can_change: self.plan.can_change || self.subject.is_likely_to_grow(),
            generation: own
                .filter(|_| continues_own)
                .map_or(next_generation(*own), |own| own.facts.generation),
            lineage,
            ..self.plan
        })
    }
}

/// As far as the text can be decoded.
fn bytes_of(text: &mut dyn Read, from: u64, most: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = std::io::copy(&mut text.take(from), &mut std::io::sink());
    let _ = text.take(most).read_to_end(&mut bytes);
    bytes
}
