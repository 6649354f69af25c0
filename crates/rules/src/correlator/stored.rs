//! How the windows are stored: whole, and then as a series of changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use spoor_model::{SourceId, TimeRange, Timestamp};

use super::Correlator;
use super::basis::Basis;
use super::bursts::Bursts;
use super::groups::GroupChanges;
use super::older::{Course, Older};
use super::pages::PageChanges;
use super::replaced::Sources;
use super::state::RuleState;
use crate::counting::stable_hash;

/// Store it (postcard) after the whole and the changes before it.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    marks: (Option<u64>, u64, Timestamp),
    sources: Option<Sources>,
    rules: Vec<(String, Notes, GroupChanges, PageChanges)>,
}

/// All that is stored of a rule beside its groups and pages.
type Notes = (Basis, u64, Vec<TimeRange>, Older);

/// Store it after the whole and after each of the changes, where nodes of format 4 pass over it.
#[derive(Default, Serialize, Deserialize)]
pub struct Appendix {
    /// Of the rules that are stored with it.
    searches: BTreeMap<String, Course>,
    source_settings: BTreeMap<SourceId, u64>,
    /// From format 6 on, of the rules that have joint groups.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "unless_missing")]
    joint_bursts: BTreeMap<String, Bursts>,
}

fn unless_missing<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(input: D) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

/// What there is to store.
pub enum Unstored {
    Nothing,
    Changes(Box<(Changes, Appendix)>),
    Whole,
}

/// What the stored windows are known to have.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// No rule has gone or begun afresh since.
    pub has_same_rules: bool,
    pub has_same_sources: bool,
    marks: (Option<u64>, u64, Timestamp),
}

impl RuleState {
    fn notes(&self) -> Notes {
        (self.basis.clone(), self.doubted, self.unread.clone(), self.older.clone())
    }

    fn hash_of_notes(&self) -> u64 {
        stable_hash(&(&self.basis, self.doubted, &self.unread, &self.older, &self.older.course))
    }
}

impl Correlator {
    fn as_stored(&self) -> Stored {
        let marks = (self.oldest_batch, self.newest_batch, self.swept_at);
        Stored { has_same_rules: true, has_same_sources: true, marks }
    }

    /// That of the whole.
    pub fn appendix(&self) -> Appendix {
        let bursts = |(id, state): (&String, &RuleState)| Some((id.clone(), state.spellings.bursts.clone()?));
        let joint_bursts = self.rules.iter().filter_map(bursts).collect();
        Appendix { joint_bursts, ..self.appendix_of(self.rules.keys(), true) }
    }

    fn appendix_of<'a>(&self, rules: impl Iterator<Item = &'a String>, with_sources: bool) -> Appendix {
        Appendix {
            searches: rules.map(|id| (id.clone(), self.rules[id].older.course.clone())).collect(),
            source_settings: if with_sources { self.sources.known_settings() } else { BTreeMap::new() },
            joint_bursts: BTreeMap::new(),
        }
    }

    pub fn apply_appendix(&mut self, Appendix { searches, source_settings, joint_bursts }: Appendix) {
        for (id, bursts) in joint_bursts {
            self.rules.entry(id).and_modify(|state| state.spellings.bursts = Some(bursts));
        }
        for (id, course) in searches {
            self.rules.entry(id).and_modify(|state| state.older.course = course);
        }
        if !source_settings.is_empty() {
            self.sources.recall_settings(&source_settings);
        }
    }

    /// Call it when the whole has been stored, or has been read with all its changes.
    pub fn mark_stored(&mut self) {
        self.stored = self.as_stored();
        for state in self.rules.values_mut() {
            state.groups.extract(|_, _| false);
            state.groups.mark_stored();
            state.pages.take_changes();
            (state.stored_notes, state.spellings.has_unstored_bursts) = (state.hash_of_notes(), false);
        }
    }

    /// Changes count as stored from now on.
    pub fn take_unstored(&mut self) -> Unstored {
        if !self.stored.has_same_rules {
            return Unstored::Whole;
        }
        let (mut rules, mut joint_bursts) = (Vec::new(), BTreeMap::new());
        for (id, state) in &mut self.rules {
            let (notes, groups, pages) =
                (state.notes(), state.groups.take_changes(), state.pages.take_changes());
            if std::mem::take(&mut state.spellings.has_unstored_bursts) {
                joint_bursts.insert(id.clone(), state.spellings.bursts.clone().unwrap_or_default());
            }
            let hash = state.hash_of_notes();
            if std::mem::replace(&mut state.stored_notes, hash) != hash
                || !groups.is_empty()
                || !pages.is_empty()
            {
                rules.push((id.clone(), notes, groups, pages));
            }
        }
        let now = self.as_stored();
        let (marks, before) = (now.marks, std::mem::replace(&mut self.stored, now));
        let sources = (!before.has_same_sources).then(|| self.sources.clone());
        if rules.is_empty() && joint_bursts.is_empty() && sources.is_none() && marks == before.marks {
            return Unstored::Nothing;
        }
        let appendix =
            Appendix { joint_bursts, ..self.appendix_of(rules.iter().map(|(id, ..)| id), sources.is_some()) };
        Unstored::Changes(Box::new((Changes { marks, sources, rules }, appendix)))
    }

    pub fn apply(&mut self, changes: Changes) {
        (self.oldest_batch, self.newest_batch, self.swept_at) = changes.marks;
        if let Some(sources) = changes.sources {
            self.sources = sources;
        }
        for (id, notes, groups, pages) in changes.rules {
            let state = self.rules.entry(id).or_default();
            (state.basis, state.doubted, state.unread, state.older) = notes;
            state.groups.apply(groups);
            state.pages.apply(pages);
        }
    }
}
