//! The next version of a list while it is written, and its commit.

use std::collections::BTreeMap;

use spoor_catalog::{Command, CommitError, Refusal};
use spoor_model::size_text;

use crate::blobs::{Blobs, encode};
use crate::entry::{Added, Entry, Second};
use crate::error::{ListsError, Result};
use crate::in_rules;
use crate::limits::Limits;
use crate::list::{LargeTable, List, next_version};
use crate::members;
use crate::part::{Marks, Part, Roles};
use crate::progress::Progress;

/// Each part costs a lookup for every trigger that a block may have, so small ones are joined when they are this many.
const MOST_SMALL_PARTS: usize = 8;

pub(super) struct Draft<'a> {
    blobs: &'a Blobs,
    limits: Limits,
    pub list: List,
    written: Vec<Part>,
    /// With the memory that they take.
    unwritten: BTreeMap<Roles, (Vec<Entry>, usize)>,
}

/// Which entries a commit brings to those who watch the list.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Brings {
    Nothing,
    /// Nothing either. Rows leave when their time has come or they are removed, even the last that has some column.
    Departures,
    NewEntries,
    AllEntries(Second),
}

impl<'a> Draft<'a> {
    pub fn new(blobs: &'a Blobs, limits: Limits, list: List) -> Self {
        Self { blobs, limits, list, written: Vec::new(), unwritten: BTreeMap::new() }
    }

    pub async fn add(&mut self, entries: Vec<Entry>) -> Result<()> {
        for entry in entries {
            let roles = Roles::of(&entry.listed);
            let (unwritten, bytes) = self.unwritten.entry(roles).or_default();
            *bytes += entry.memory_bytes();
            unwritten.push(entry);
            if *bytes >= self.limits.part_bytes {
                self.flush(roles).await?;
            }
        }
        Ok(())
    }

    async fn flush(&mut self, roles: Roles) -> Result<()> {
        if let Some((entries, _)) = self.unwritten.remove(&roles) {
            self.written.push(Part::write(self.blobs, roles, entries).await?);
        }
        Ok(())
    }

    /// Takes all the removed entries of each old part. Parts that are mostly removed, or small and many, are rewritten.
    pub async fn finish(&mut self, removed: Vec<Marks>) -> Result<()> {
        let small_bytes = self.limits.part_bytes as u64 / 4;
        let are_many = self.list.parts.iter().filter(|part| part.unpacked_bytes < small_bytes).count()
            >= MOST_SMALL_PARTS;
        for (part, removed) in std::mem::take(&mut self.list.parts).into_iter().zip(removed) {
            let live = part.entries - removed.count();
            if live == 0 {
                continue;
            }
            if 3 * live < 2 * part.entries || (are_many && part.unpacked_bytes < small_bytes) {
                self.add(part.read_all_but(self.blobs, &removed).await?).await?;
            } else if live < part.live {
                let removed = Some(self.blobs.write(encode(&removed)).await?);
                self.list.parts.push(Part { removed, live, ..part });
            } else {
                self.list.parts.push(part);
            }
        }
        while let Some(&roles) = self.unwritten.keys().next() {
            self.flush(roles).await?;
        }
        Ok(())
    }

    /// None if someone else has changed the list meanwhile, and the update must start again.
    pub async fn commit(mut self, brings: Brings) -> Result<Option<List>> {
        let whole = List { parts: [&self.list.parts[..], &self.written].concat(), ..self.list.clone() };
        self.limits.check_entries(whole.size().0.max(whole.reserves()))?;
        self.list.large_table = LargeTable::write(self.blobs, self.limits, &whole).await?;
        let catalog = &self.blobs.catalog;
        loop {
            let (snapshot, mut list) = (catalog.latest(), self.list.clone());
            let (old, others): (Vec<_>, Vec<_>) =
                List::all(&snapshot)?.into_iter().partition(|it| it.name == list.name);
            if old.first().and_then(|old| old.version) != list.version {
                return Ok(None);
            }
            // Later than the present version of the lists, and no later than the next, which is this commit's.
            let revision = snapshot.seq() + 1;
            list.parts.extend(self.written.iter().map(|part| Part { revision, ..part.clone() }));
            if matches!(brings, Brings::NewEntries | Brings::AllEntries(_)) {
                list.revision = revision;
            }
            if let Brings::AllEntries(at) = brings {
                list.watched_from = Added { revision, at };
            }
            check_limits(&self.limits, &list, old.first(), &others)?;
            let (usage, same_rules) = in_rules::usage_of(&snapshot, &list.name)?;
            if let Some(usage) = usage {
                let rule = &usage.rule;
                let fits = self.limits.check_for_a_query(&list.name, list.size());
                fits.map_err(|error| {
                    ListsError::TooLarge(format!("the rule {rule} names the list, but {error}"))
                })?;
                if brings != Brings::Departures {
                    let members = members::read(self.blobs, &self.limits, &list).await?;
                    for (usage, rule) in usage.each() {
                        members.check(&list.name, &usage).map_err(|reason| {
                            ListsError::Invalid(format!(
                                "the rule {rule} names the list, but with this change {reason}"
                            ))
                        })?;
                    }
                }
            }
            let mut registers = vec![list.store(), next_version(&snapshot), same_rules];
            if list.version.is_none() {
                registers.push(Progress::of(&snapshot, &list.name)?.store());
            }
            match catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
                Ok(committed) => return Ok(Some(List { version: Some(committed.seq), ..list })),
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => {}
                Err(CommitError::Refused(Refusal::Fenced(_))) => return Ok(None),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

fn check_limits(limits: &Limits, list: &List, old: Option<&List>, others: &[List]) -> Result<()> {
    if old.is_none() && others.len() >= limits.lists {
        return Err(ListsError::TooLarge(format!("there may be {} lists; remove one first", limits.lists)));
    }
    let watched_bytes = |list: &List| if list.settings.watch { list.bytes() } else { 0 };
    let total: u64 = others.iter().chain([list]).map(watched_bytes).sum();
    if total > limits.watched_bytes && watched_bytes(list) > old.map_or(0, watched_bytes) {
        return Err(ListsError::TooLarge(format!(
            "the watched lists would take {} on every node, and the limit is {}; leave out some entries or columns",
            size_text(total),
            size_text(limits.watched_bytes)
        )));
    }
    Ok(())
}
