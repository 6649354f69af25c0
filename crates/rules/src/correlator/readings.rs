//! Counts each reading of the lines apart, for a rule whose alert a further line could prevent.
//!
//! Each reading has groups of its own, with all the lines that it puts there, so nothing that judges a group knows of
//! readings. A rule starts with one. When a line brings another, that begins as a clone of the reading with which it
//! has agreed so far. A window that several readings find alike alerts once.

use indexmap::IndexMap;
use spoor_model::ObjectId;

use super::group::{Finding, Group};
use super::pending::Addition;
use super::state::RuleState;
use crate::counting::{Counting, Reading, SomeReadings};

impl Counting {
    /// The `group-by` values in a group's key.
    pub(crate) fn values_in<'a>(&self, key: &'a [String]) -> &'a [String] {
        &key[..self.group_by.len().min(key.len())]
    }

    /// Which of the readings up to `last` the group is of.
    pub(super) fn readings_of(&self, key: &[String], last: Reading) -> SomeReadings {
        SomeReadings { last, own: last.and_earlier().filter(|it| self.key_under(*it, key) == key).collect() }
    }
}

/// The group under each reading past `old` that begins as its own.
fn clones(
    rule: &Counting,
    key: &[String],
    group: &Group,
    [old, new]: [Reading; 2],
) -> Vec<(Vec<String>, Group)> {
    let heirs =
        new.and_earlier().filter(|it| it.at_most(old) != *it && rule.key_under(it.at_most(old), key) == key);
    heirs.map(|it| (rule.key_under(it, key), group.clone())).collect()
}

impl RuleState {
    pub fn add_under_readings(&mut self, rule: &Counting, addition: Addition) {
        let old = self.basis.last_reading;
        let new = addition.readings.as_ref().map_or(old, |it| it.last.at_least(old));
        if new != old {
            if self.large.is_some() {
                return self.pending.additions.push(addition);
            }
            self.clone_groups(rule, [old, new]);
        }
        let Addition { key, readings, events, joins } = addition;
        let joins = joins && self.has_joint_group(rule, &key);
        for reading in new.and_earlier().filter(|it| readings.as_ref().is_none_or(|some| some.has(*it))) {
            let key = rule.key_under(reading, &key);
            if joins {
                self.add_to_joint_group(rule.joint_key(&key), &events);
            }
            if !rule.is_joint(&key) {
                self.groups.push(key, events.iter().cloned());
            }
        }
    }

    pub fn clone_groups(&mut self, rule: &Counting, step @ [old, new]: [Reading; 2]) {
        self.basis.last_reading = new;
        let made = Vec::from_iter(self.groups.iter().flat_map(|(key, group)| clones(rule, key, group, step)));
        made.into_iter().for_each(|(key, group)| self.groups.join(key, group));
        let made =
            Vec::from_iter(self.rewritten.iter().flat_map(|(key, piece)| clones(rule, key, piece, step)));
        self.rewritten.extend(made);
        self.take_back_all_pages(old);
    }

    /// `last_reading` is the last that they have.
    pub fn take_back_all_pages(&mut self, last_reading: Reading) {
        for page in self.pages.objects() {
            self.pending.pages.entry(page).or_insert(last_reading);
        }
        self.pages.want_all();
    }

    /// A page's pieces, fitted to the rule's window and with their clones for the readings that have come since it was written.
    pub fn brought_up_to_date(
        &self,
        rule: &Counting,
        page: ObjectId,
        mut pieces: Vec<(Vec<String>, Group)>,
    ) -> Vec<(Vec<String>, Group)> {
        if let Some(&old) = self.pending.pages.get(&page) {
            if self.pending.is_recutting {
                pieces.iter_mut().for_each(|(_, piece)| piece.recut(rule));
            }
            let step = [old, self.basis.last_reading];
            pieces.extend(Vec::from_iter(
                pieces.iter().flat_map(|(key, piece)| clones(rule, key, piece, step)),
            ));
        }
        self.fit_spellings(rule, page, &mut pieces);
        pieces
    }

    /// Nothing may be judged meanwhile.
    pub fn is_cloning(&self) -> bool {
        !self.pending.pages.is_empty() || !self.spellings.unjoined.is_empty()
    }

    pub fn go_on_cloning(&mut self, rule: &Counting) {
        if self.is_cloning()
            && self.rewritten.is_empty()
            && !self.pages.objects().any(|it| self.pending.pages.contains_key(&it))
        {
            self.pending.pages.clear();
            self.pending.is_recutting = false;
        }
        for addition in std::mem::take(&mut self.pending.additions) {
            self.add_under_readings(rule, addition);
        }
    }

    /// Each once, with the readings that give it. Such windows fall due together, so one round finds them all.
    pub fn take_pending_alerts(&mut self, rule: &Counting) -> Vec<(Vec<String>, Finding, SomeReadings)> {
        let (mut found, last) = (std::mem::take(&mut self.pending.alerts), self.basis.last_reading);
        // That puts the default reading first, so an alert names another only if it must.
        found.sort_by(|(a, _), (b, _)| a.cmp(b));
        let mut alerts = IndexMap::<_, _>::new();
        for (key, it) in found {
            let window = (
                rule.key_under(Reading::default(), &key),
                [it.first, it.last],
                it.value.to_bits(),
                it.shown.kind,
            );
            let own = rule.readings_of(&key, last).own;
            let (.., readings) =
                alerts.entry(window).or_insert((key, it, SomeReadings { last, own: Vec::new() }));
            readings.own.extend(own);
        }
        alerts.into_values().collect()
    }
}
