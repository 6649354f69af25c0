//! Keeps a rule from being evaded by spelling one name in several ways.
//!
//! Two spellings may also be two things, so each keeps its own group. A *joint* group has the matches of them all, and
//! is judged like any other. Whichever of the two kinds alerts first mutes the other. A spelling's own comes first within
//! a round, and its window that waits falls due first. A rule has no joint groups until it meets a value that is not in its
//! plain spelling. Each reading has its own joint groups. Under another reading a burst holds back only the alert, since the
//! rules that read this one must hear of it there too.

use spoor_model::ObjectId;

use super::Correlator;
use super::bursts::Bursts;
use super::event::{Event, Progress};
use super::group::{Group, Stretch};
use super::state::{Findings, RuleState};
use crate::RuleSet;
use crate::counting::{Counting, Reading};

fn joint_copy(rule: &Counting, key: &[String], group: &Group) -> Option<(Vec<String>, Group)> {
    let mut copy = (!rule.is_joint(key)).then(|| group.clone())?;
    // Among the other spellings any match may open a window, and one that has closed is not to be judged again.
    for event in copy.events.iter_mut().filter(|it| !rule.is_threshold() && it.progress == Progress::Judged) {
        event.progress = Progress::Opened;
    }
    Some((rule.joint_key(key), copy))
}

/// The same for a spelling's group and its joint one.
fn reading_of(rule: &Counting, key: &[String]) -> String {
    rule.joint_key(key).pop().unwrap_or_default()
}

impl Correlator {
    /// For windows that have kept their spellings apart. A round must follow before they are stored or divided.
    pub fn look_for_spellings(&mut self, rules: &RuleSet) {
        for (id, state) in &mut self.rules {
            let Some((_, rule)) = rules.counting(id) else { continue };
            state.spellings.wants_joining |= state.groups.iter().any(|(key, _)| rule.needs_joining(key));
            state.take_back_all_pages(state.basis.last_reading);
        }
    }
}

impl RuleState {
    /// For a group that is given a match, or comes back from a page.
    pub fn note_spelling(&mut self, rule: &Counting, key: &[String]) {
        self.spellings.wants_joining |= self.spellings.bursts.is_none() && rule.needs_joining(key);
    }

    /// Call it before the group with this key is given a match. Says whether a joint group is to have it too.
    pub fn has_joint_group(&mut self, rule: &Counting, key: &[String]) -> bool {
        if self.spellings.bursts.is_none() {
            self.note_spelling(rule, key);
            self.go_on_joining(rule);
        }
        self.spellings.bursts.is_some() || rule.is_joint(key)
    }

    /// A line that has several readings counts once, though they differ in their spelling.
    pub fn add_to_joint_group(&mut self, joint: Vec<String>, events: &[Event]) {
        let line = |it: &Event| (it.order(), it.input, it.line, it.origin, it.kind);
        let last = self.groups.get(&joint).and_then(|group| group.events.last()).filter(|it| it.is_fresh());
        if last.is_none_or(|last| last.origin.is_finding() || Some(line(last)) != events.first().map(line)) {
            self.groups.push(joint, events.iter().cloned());
        }
    }

    pub fn go_on_joining(&mut self, rule: &Counting) {
        let Self { spellings, groups, pages, rewritten, large, .. } = self;
        if rewritten.is_empty() && !spellings.unjoined.is_empty() {
            spellings.unjoined = pages.objects().filter(|it| spellings.unjoined.contains(it)).collect();
        }
        if large.is_some() || !std::mem::take(&mut spellings.wants_joining) {
            return;
        }
        (spellings.bursts, spellings.has_unstored_bursts) = (Some(Bursts::default()), true);
        let copies = Vec::from_iter(groups.iter().filter_map(|(key, group)| joint_copy(rule, key, group)));
        copies.into_iter().for_each(|(key, group)| groups.join(key, group));
        rewritten.extend(Vec::from_iter(rewritten.iter().filter_map(|(key, it)| joint_copy(rule, key, it))));
        spellings.unjoined = pages.objects().collect();
        pages.want_all();
    }

    /// Gives a page's pieces the joint groups that the rule has now.
    pub fn fit_spellings(&self, rule: &Counting, page: ObjectId, pieces: &mut Vec<(Vec<String>, Group)>) {
        if self.spellings.unjoined.contains(&page) {
            pieces.extend(Vec::from_iter(pieces.iter().filter_map(|(key, it)| joint_copy(rule, key, it))));
        }
    }

    /// Whether the group has found what the other kind did before.
    pub fn is_repeat(&self, rule: &Counting, key: &[String], burst: Stretch) -> bool {
        self.spellings.bursts.as_ref().is_some_and(|it| it.mute(rule, key, burst))
    }

    /// Lets a finding that is no repeat mute the other kind of group.
    pub fn note_burst(&mut self, rule: &Counting, key: &[String], burst: Stretch) {
        let Some(bursts) = &mut self.spellings.bursts else { return };
        if rule.is_joint(key) || self.basis.last_reading != Reading::default() {
            bursts.add(rule, key, burst);
            bursts.forget_the_oldest();
            self.spellings.has_unstored_bursts = true;
        }
        if !rule.is_joint(key) {
            self.groups.update(rule.joint_key(key), |group| {
                let is_same = |it: &Stretch| {
                    (it.first, it.kind, it.is_silent) == (burst.first, burst.kind, burst.is_silent)
                };
                if !group.alerted.0.iter().rev().take_while(|it| it.first >= burst.first).any(is_same) {
                    group.alerted.add(burst);
                }
            });
        }
    }

    /// Marks the repeats among a pass's findings, and keeps those of joint groups back until the round's last.
    pub fn sort_out_spellings(
        &mut self,
        rule: &Counting,
        found: &mut Findings,
        is_silenced: bool,
        is_last: bool,
    ) {
        if self.spellings.bursts.is_none() {
            return;
        }
        self.spellings.waiting.extend(found.alerts.extract_if(.., |(key, _)| rule.is_joint(key)));
        for (key, finding) in &mut found.alerts {
            let burst = Stretch::of(finding, rule.span, is_silenced);
            finding.is_repeat = self.is_repeat(rule, key, burst);
            if !finding.is_repeat {
                self.note_burst(rule, key, burst);
                self.spellings.by_reading.entry(reading_of(rule, key)).or_default().add(rule, key, burst);
            }
        }
        if is_last {
            let by_reading = std::mem::take(&mut self.spellings.by_reading);
            for (key, mut finding) in std::mem::take(&mut self.spellings.waiting) {
                let burst = Stretch::of(&finding, rule.span, is_silenced);
                if by_reading.get(&reading_of(rule, &key)).is_some_and(|it| it.mute(rule, &key, burst)) {
                    continue;
                }
                finding.is_repeat = self.is_repeat(rule, &key, burst);
                if !finding.is_repeat {
                    self.note_burst(rule, &key, burst);
                }
                found.alerts.push((key, finding));
            }
        }
    }
}
