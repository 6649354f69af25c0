//! One version of the whole rule book, and how saving or removing rules gives the next. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_rules::{MAX_TOTAL_BYTES, Refusal, Rule, RuleSet};

use super::Saving;
use super::earlier::EarlierTexts;
use super::save::Save;
use crate::error::{AlertsError, Result};
use crate::stored::{Trailing, pack, unpack};

const KEY_WAS_IGNORED: &str = "the release that saved it ignored `schedule` and `first_seen`; save it without that key, or with any change to have it count";

/// A removed rule keeps its entry, without text, so that its version numbers are never used again.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Page {
    pub version: u32,
    pub saved_at: Timestamp,
    pub text: Option<String>,
}

#[derive(Clone, Default)]
pub(super) struct Edition {
    pub pages: BTreeMap<String, Page>,
    /// A saved rule fails to load only if a later release reads rules more strictly.
    pub loaded: BTreeMap<String, std::result::Result<Rule, Refusal>>,
    pub set: RuleSet,
    /// The rules whose text was saved by 0.3.0 or earlier, when `field()` and `text()` were words.
    before_calls: BTreeSet<String>,
    /// Oldest first.
    pub saves: Vec<Save>,
    pub earlier_texts: EarlierTexts,
    /// The folder that each synced rule came from, since format 6. It outlasts a change by hand, but not a removal.
    pub origins: BTreeMap<String, String>,
    /// The rules that must be bound to stored lists, since format 6. In any saved earlier, `list(NAME)` is words.
    with_lists: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "lowercase")]
pub enum SaveOutcome {
    Added {
        version: u32,
    },
    /// `replaced` is the title that it had.
    Updated {
        version: u32,
        replaced: String,
    },
    Unchanged {
        version: u32,
    },
    Removed,
    Refused {
        reason: String,
        /// Another rule has its ID, and was not to be replaced.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        exists: bool,
    },
}

impl Edition {
    /// Reuses the rules that `earlier` has already loaded.
    pub fn read(bytes: &[u8], earlier: &Self) -> Result<Self> {
        type Pages = BTreeMap<String, Page>;
        let all = |pages: &Pages| BTreeSet::from_iter(pages.keys().cloned());
        // Format 4 has the first three, 0.3.0 the first two, and earlier releases only the pages, which are all inherited.
        let (
            pages,
            inherited,
            before_calls,
            Trailing((lives, saves, Trailing(earlier_texts), Trailing(origins), Trailing(with_lists))),
        ): (Pages, BTreeSet<String>, _, _) = unpack(bytes)
            .or_else(|_| {
                unpack(bytes).map(|(pages, inherited)| {
                    (Pages::clone(&pages), inherited, all(&pages), Trailing::default())
                })
            })
            .or_else(|_| {
                unpack(bytes)
                    .map(|pages| (Pages::clone(&pages), all(&pages), all(&pages), Trailing::default()))
            })?;
        let load = |(id, page): (&String, &Page)| {
            let is_same = |old: &Page| (old.version, &old.text) == (page.version, &page.text);
            let known = earlier.loaded.get(id).filter(|_| is_same(&earlier.pages[id]));
            let text = page.text.as_ref()?;
            let restore = match BTreeSet::contains(&with_lists, id) {
                true => Rule::restore,
                false => Rule::restore_from_before_lists,
            };
            let rule = known.cloned().unwrap_or_else(|| restore(text, page.version));
            let rule = rule.and_then(|rule| match rule.searches() {
                true if BTreeSet::contains(&before_calls, id) => {
                    Err(Refusal { rule: Some(id.clone()), reason: KEY_WAS_IGNORED.to_owned() })
                }
                _ => Ok(rule),
            });
            Some((id.clone(), if inherited.contains(id) { rule.map(Rule::inherited) } else { rule }))
        };
        let loaded = pages.par_iter().filter_map(load).collect();
        let edition = Self {
            pages,
            loaded,
            set: RuleSet::default(),
            before_calls,
            saves,
            earlier_texts,
            origins,
            with_lists,
        }
        .compiled();
        Ok(Self { set: edition.set.with_lives(&lives), ..edition })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let inherited = self.loaded.values().flatten().filter(|rule| rule.is_inherited());
        pack(&(
            &self.pages,
            BTreeSet::from_iter(inherited.map(|rule| &rule.info().id)),
            &self.before_calls,
            (self.set.lives(), &self.saves, &self.earlier_texts),
            (&self.origins, &self.with_lists),
        ))
    }

    /// Says so if the rule's query meant something else to the release that saved it.
    pub fn change_of_meaning(&self, id: &str) -> Option<String> {
        let rule = self.loaded.get(id).filter(|_| self.before_calls.contains(id))?.as_ref().ok()?;
        Some(format!(
            "It was saved by 0.3.0 or earlier, which searched for the words of `{}`. That is now a function, so check \
             what the rule finds. Saving it with any change ends this hint.",
            rule.first_call()?
        ))
    }

    fn retire_text(&mut self, id: &str) {
        if let Some(page) = self.pages.get_mut(id)
            && let Some(text) = page.text.take()
        {
            self.earlier_texts.keep(id, page.version, text);
        }
    }

    /// Compile afterwards.
    pub fn put(&mut self, rule: &Rule, version: u32, now: Timestamp) {
        let id = &rule.info().id;
        self.retire_text(id);
        self.pages.insert(id.clone(), Page { version, saved_at: now, text: Some(rule.text().to_owned()) });
        let old = self.loaded.get(id).and_then(|old| old.as_ref().ok());
        self.loaded.insert(id.clone(), Ok(rule.with_version(version).replacing(old)));
        self.before_calls.remove(id);
        self.with_lists.remove(id);
        self.with_lists.extend((!rule.lists_to_bind().is_empty()).then(|| id.clone()));
    }

    /// The IDs of the rules that have gained an origin, or changed it.
    pub fn adopted_since(&self, earlier: &Self) -> BTreeSet<&String> {
        self.origins
            .iter()
            .filter(|(id, origin)| earlier.origins.get(*id) != Some(origin))
            .map(|(id, _)| id)
            .collect()
    }

    /// False if there is no such rule. Compile afterwards.
    pub fn take_out(&mut self, id: &str) -> bool {
        self.retire_text(id);
        self.origins.remove(id);
        self.with_lists.remove(id);
        self.loaded.remove(id).is_some()
    }

    /// The IDs of the exceptions that were made from the alerts of these rules.
    pub fn exceptions_of(&self, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = &String> {
        let is_theirs = move |rule: &&Rule| rule.excepted_rule().is_some_and(&is_wanted);
        self.set.rules().iter().filter(is_theirs).map(|rule| &rule.info().id)
    }

    pub fn compiled(self) -> Self {
        Self { set: RuleSet::compile(self.loaded.values().flatten().cloned()), ..self }
    }

    /// Also takes out the exceptions that have expired and that their rules can no longer take, and gives their IDs.
    /// Those that `is_offered` are left to be refused.
    pub fn compiled_at(self, now: Timestamp, is_offered: impl Fn(&String) -> bool) -> (Self, Vec<String>) {
        let mut next = self.compiled();
        let is_spent =
            |rule: &&Rule| rule.excepted_rule().is_some() && rule.expires().is_some_and(|end| end <= now);
        let misfits =
            next.set.refusals().iter().filter_map(|it| next.loaded.get(it.rule.as_ref()?)?.as_ref().ok());
        let spent = misfits.filter(is_spent).map(|it| it.info().id.clone());
        let spent = Vec::from_iter(spent.filter(|id| !is_offered(id) && !next.origins.contains_key(id)));
        spent.iter().for_each(|id| _ = next.take_out(id));
        (if spent.is_empty() { next } else { next.compiled() }, spent)
    }

    /// Why a saved rule does not run.
    pub fn problem(&self, id: &str) -> Option<&Refusal> {
        let misfit = || self.set.refusals().iter().find(|refusal| refusal.rule.as_deref() == Some(id));
        self.loaded.get(id)?.as_ref().err().or_else(misfit)
    }

    pub fn broken(&self) -> Vec<String> {
        self.loaded.keys().filter(|id| self.problem(id).is_some()).cloned().collect()
    }

    /// The edition with every rule that can be saved, and what became of each. Their IDs must differ.
    fn with_rules(&self, rules: &[Rule], saving: &Saving, now: Timestamp) -> (Self, Vec<SaveOutcome>) {
        let mut outcomes: Vec<SaveOutcome> = rules.iter().map(|rule| self.outcome_of(rule, saving)).collect();
        self.refuse_past_the_total(rules, &mut outcomes);
        // Each round refuses at least one more rule, and a refusal can leave another without its input.
        loop {
            let mut next = self.clone();
            let mut changed = BTreeMap::new();
            for (index, (rule, outcome)) in rules.iter().zip(&outcomes).enumerate() {
                if let SaveOutcome::Added { version } | SaveOutcome::Updated { version, .. } = *outcome {
                    next.put(rule, version, now);
                    changed.insert(rule.info().id.as_str(), index);
                }
            }
            if changed.is_empty() {
                return (next, outcomes);
            }
            let (next, _) = next.compiled_at(now, |id| changed.contains_key(id.as_str()));
            let blamed = self.blame(&next, &changed);
            if blamed.is_empty() {
                return (next, outcomes);
            }
            blamed
                .into_iter()
                .for_each(|(index, reason)| outcomes[index] = SaveOutcome::Refused { reason, exists: false });
        }
    }

    /// Every node holds all rules in memory. One that makes them no larger can always be saved.
    pub fn refuse_past_the_total(&self, rules: &[Rule], outcomes: &mut [SaveOutcome]) {
        let mut total: usize = self.loaded.values().flatten().map(Rule::bytes).sum();
        for (rule, outcome) in rules.iter().zip(outcomes) {
            let (SaveOutcome::Added { .. } | SaveOutcome::Updated { .. }) = outcome else { continue };
            let replaced =
                self.loaded.get(&rule.info().id).into_iter().flatten().map(Rule::bytes).sum::<usize>();
            let next = total - replaced + rule.bytes();
            if next > MAX_TOTAL_BYTES.max(total) {
                let reason =
                    format!("once expanded, the saved rules may take {} MiB together", MAX_TOTAL_BYTES >> 20);
                *outcome = SaveOutcome::Refused { reason, exists: false };
            } else {
                total = next;
            }
        }
    }

    pub fn outcome_of(&self, rule: &Rule, saving: &Saving) -> SaveOutcome {
        let id = &rule.info().id;
        let title = || self.loaded[id].as_ref().map_or(id, |old| &old.info().title).clone();
        let edited = saving.versions.get(id);
        let outdated = |what: &str| SaveOutcome::Refused {
            reason: format!("the saved rule has been {what} since it was read"),
            exists: false,
        };
        match self.pages.get(id) {
            None | Some(Page { text: None, .. }) if edited.is_some() => outdated("removed"),
            None => SaveOutcome::Added { version: 1 },
            Some(Page { version, text: None, .. }) => SaveOutcome::Added { version: version + 1 },
            Some(Page { version, text: Some(text), .. }) if text == rule.text() => {
                SaveOutcome::Unchanged { version: *version }
            }
            Some(Page { version, .. }) if edited.is_some_and(|edited| edited != version) => {
                outdated("changed")
            }
            Some(_) if saving.replace.as_ref().is_some_and(|ids| !ids.contains(id)) => SaveOutcome::Refused {
                reason: format!("a saved rule, \"{}\", already has this ID", title()),
                exists: true,
            },
            Some(Page { version, .. }) => SaveOutcome::Updated { version: version + 1, replaced: title() },
        }
    }

    /// Which of the changed rules to refuse, so that `next` has no misfit that this edition lacks.
    fn blame(&self, next: &Self, changed: &BTreeMap<&str, usize>) -> Vec<(usize, String)> {
        let own = |refusal: &Refusal| Some((*changed.get(refusal.rule.as_deref()?)?, refusal.reason.clone()));
        let misfits: Vec<_> = next.set.refusals().iter().filter_map(own).collect();
        let Some((victim, reason)) = self.broken_by(next).filter(|_| misfits.is_empty()) else {
            return misfits;
        };
        // A rule that worked no longer does. Find the change that did it by halving.
        let mut suspects: Vec<(&str, usize)> = changed.iter().map(|(id, index)| (*id, *index)).collect();
        let mut cleared = self.clone();
        while suspects.len() > 1 {
            let rest = suspects.split_off(suspects.len() / 2);
            let mut trial = cleared.clone();
            trial.loaded.extend(suspects.iter().map(|(id, _)| ((*id).to_owned(), next.loaded[*id].clone())));
            let trial = trial.compiled();
            if trial.problem(victim).is_none() {
                (cleared, suspects) = (trial, rest);
            }
        }
        vec![(suspects[0].1, format!("it would stop the saved rule {victim} from running: {reason}"))]
    }

    /// A rule that runs in this edition and is left out of `next`, with the reason.
    fn broken_by<'a>(&self, next: &'a Self) -> Option<(&'a str, &'a str)> {
        let refused =
            next.set.refusals().iter().filter_map(|it| Some((it.rule.as_deref()?, it.reason.as_str())));
        refused.into_iter().find(|(id, _)| self.loaded.contains_key(*id) && self.problem(id).is_none())
    }

    /// As [`Self::with_rules`], and then without the rules to remove, unless one was refused. Their outcomes come last.
    pub fn with_saving(
        &self,
        rules: &[Rule],
        saving: &Saving,
        now: Timestamp,
    ) -> Result<(Self, Vec<SaveOutcome>)> {
        for id in &saving.remove {
            let saved = self.pages.get(id).map(|page| &page.version);
            if rules.iter().any(|rule| rule.info().id == *id) {
                return Err(AlertsError::Invalid(format!("the rule {id} is both offered and to be removed")));
            }
            if saving.versions.get(id).is_some_and(|edited| Some(edited) != saved) {
                return Err(AlertsError::Invalid(format!(
                    "the rule {id} has been changed since it was read"
                )));
            }
        }
        let (next, mut outcomes) = self.with_rules(rules, saving, now);
        if saving.remove.is_empty() || outcomes.iter().any(|it| matches!(it, SaveOutcome::Refused { .. })) {
            return Ok((next, outcomes));
        }
        outcomes.extend(saving.remove.iter().map(|_| SaveOutcome::Removed));
        Ok((next.without(&saving.remove)?, outcomes))
    }

    pub fn without(&self, ids: &BTreeSet<String>) -> Result<Self> {
        let mut next = self.clone();
        for id in BTreeSet::from_iter(ids.iter().chain(self.exceptions_of(|id| ids.contains(id)))) {
            if !next.take_out(id) {
                return Err(AlertsError::no_rule(id));
            }
        }
        let next = next.compiled();
        match self.broken_by(&next) {
            Some((user, _)) => {
                Err(AlertsError::Invalid(format!("the rule {user} depends on it; remove that one first")))
            }
            None => Ok(next),
        }
    }
}

#[cfg(test)]
mod tests {
    use spoor_model::{Source, SourceId, SourceSettings};
    use spoor_rules::Trial;

    use super::*;

    fn of_an_earlier_release(texts: &[(&str, &str)]) -> Edition {
        let page = |(id, text): &(&str, &str)| {
            let text = Some(format!("id: {id}\n{text}\n"));
            ((*id).to_owned(), Page { version: 1, saved_at: Timestamp::default(), text })
        };
        Edition::read(&pack(&BTreeMap::from_iter(texts.iter().map(page))), &Edition::default()).unwrap()
    }

    /// As another node reads it.
    fn after_saving(edition: &Edition, text: &str) -> (Edition, SaveOutcome) {
        let rules = [Rule::restore(text, 1).unwrap()];
        let (next, mut outcomes) = edition.with_rules(&rules, &Saving::default(), Timestamp::default());
        (Edition::read(&next.to_bytes(), &Edition::default()).unwrap(), outcomes.remove(0))
    }

    /// The rules that alert on a line of a source that maps `user` to `actor`.
    fn fired(edition: &Edition, line: &str) -> Vec<String> {
        let field_map = [("user".to_owned(), "actor".to_owned())].into();
        let (added_at, settings) = (Timestamp::default(), SourceSettings { field_map, ..Default::default() });
        let source = Source { id: SourceId(1), name: "s".into(), url: String::new(), added_at, settings };
        let (mut trial, mut found) = (Trial::new(&edition.set, &source), Vec::new());
        trial.read(line.as_bytes(), spoor_records::loose_file("f", added_at), |it| found.push(it)).unwrap();
        found.into_iter().chain(trial.finish().unwrap()).map(|it| it.alert.rule.id.clone()).collect()
    }

    #[test]
    fn a_native_rule_of_an_earlier_release_reads_the_field_map_until_it_is_changed() {
        let old = of_an_earlier_release(&[("old", "query: user=ann")]);
        let (next, _) = after_saving(&old, "id: new\nquery: user=ann");
        let (next, _) = after_saving(&next, "id: old\nquery: user=ann");
        assert_eq!(fired(&next, r#"{"actor":"ann"}"#), ["old"]);
        assert_eq!(fired(&next, r#"{"user":"ann"}"#), ["new"]);
        let (next, _) = after_saving(&next, "id: old\nquery: user=bob");
        assert_eq!(fired(&next, r#"{"user":"bob"}"#), ["old"]);
    }

    #[test]
    fn a_native_rule_of_an_earlier_release_keeps_the_field_map_while_its_query_stays() {
        let mut edition = of_an_earlier_release(&[("old", "query: user=ann")]);
        for edit in ["enabled: false", "level: high", "title: Ann"] {
            edition = after_saving(&edition, &format!("id: old\n{edit}\nquery: user=ann")).0;
        }
        assert_eq!(fired(&edition, r#"{"actor":"ann"}"#), ["old"]);
        let draft = Rule::restore("id: old\nquery: 'user=ann'", 1).unwrap();
        edition.set = edition.set.overlaid(&[draft]);
        assert_eq!(fired(&edition, r#"{"actor":"ann"}"#), ["old"]);
    }

    #[test]
    fn a_rule_that_was_saved_when_a_function_was_words_is_flagged_until_it_is_changed() {
        let oldest = of_an_earlier_release(&[
            ("a", "query: f=field(g)"),
            ("b", r#"query: x text("y")"#),
            ("c", r#"query: x "field(g)""#),
        ]);
        let of_0_3 = pack(&(&oldest.pages, BTreeSet::<String>::new()));
        for old in [Edition::read(&of_0_3, &Edition::default()).unwrap(), oldest] {
            let flagged = |it: &Edition| ["a", "b", "c", "new"].map(|id| it.change_of_meaning(id).is_some());
            let (next, _) = after_saving(&old, "id: new\nquery: f=field(g)");
            assert_eq!(flagged(&next), [true, true, false, false]);
            assert!(next.change_of_meaning("a").unwrap().contains("`field(g)`"));
            let (next, _) = after_saving(&next, "id: a\nlevel: high\nquery: f=field(g)");
            assert_eq!(flagged(&next), [false, true, false, false]);
        }
    }

    #[test]
    fn a_list_is_words_only_in_a_rule_that_was_saved_before_there_were_lists() {
        let old = of_an_earlier_release(&[("old", "query: user in list(staff)")]);
        let (next, _) = after_saving(&old, "id: new\nquery: user in list(staff)");
        assert_eq!(["old", "new"].map(|id| next.set.get(id).unwrap().is_bound()), [true, false]);
        assert_eq!(fired(&next, "a user in the list of staff"), ["old"]);
    }

    #[test]
    fn a_correlation_of_an_earlier_release_still_takes_an_id_before_a_name() {
        let counts = |input| {
            format!(
                "correlation: {{type: event_count, rules: [{input}], timespan: 5m, condition: {{gte: 1}}}}"
            )
        };
        let old = of_an_earlier_release(&[
            ("login", "query: alpha"),
            ("other", "name: login\nquery: beta"),
            ("third", "name: logout\nquery: gamma"),
            ("by-id", &counts("login")),
            ("by-name", &counts("logout")),
        ]);
        assert_eq!(fired(&old, "alpha"), ["by-id"]);
        for redirecting in ["id: logout\nquery: delta", &format!("id: new\n{}", counts("login"))] {
            assert!(
                matches!(after_saving(&old, redirecting).1, SaveOutcome::Refused { .. }),
                "{redirecting}"
            );
        }
    }

    #[test]
    fn a_disabled_correlation_of_an_earlier_release_still_lets_its_input_alert() {
        let counts = "correlation: {type: event_count, rules: [a], timespan: 5m, condition: {gte: 9}";
        let (on, off) = (format!("{counts}}}"), format!("{counts}, generate: true}}\nenabled: false"));
        let old = of_an_earlier_release(&[("a", "query: alpha"), ("on", &on), ("off", &off)]);
        assert_eq!(fired(&old, "alpha"), ["a"]);
    }

    #[test]
    fn a_rule_of_an_earlier_release_that_no_url_can_name_is_removed_by_a_save() {
        let old = of_an_earlier_release(&[("..", "query: alpha")]);
        let saving = Saving { remove: ["..".to_owned()].into(), ..Saving::default() };
        let (next, outcomes) = old.with_saving(&[], &saving, Timestamp::default()).unwrap();
        assert_eq!((old.broken().len(), outcomes, next.loaded.len()), (1, vec![SaveOutcome::Removed], 0));
    }

    #[test]
    fn a_saved_query_that_is_ambiguous_today_can_be_saved_again_but_not_anew() {
        for query in ["/404 NOT FOUND/", r#"f="*.exe""#] {
            let old = of_an_earlier_release(&[("old", &format!("query: {query}"))]);
            let loads = |head: &str| {
                let file = crate::RuleFile { name: String::new(), text: format!("{head}{query}") };
                super::super::load_files(&[file], &old.set, spoor_catalog::SIXTH)[0].1.is_ok()
            };
            assert!(loads("id: old\nquery: ") && loads("id: old\nenabled: false\nquery: "));
            assert!(
                !loads("id: new\nquery: ")
                    && !loads("id: old\nquery: x ")
                    && !loads("id: old\nenabeld: no\nquery: ")
            );
        }
    }

    #[test]
    fn a_saved_rule_that_no_longer_loads_is_broken_and_so_is_what_counts_it() {
        let texts = [
            ("fine", "query: admin"),
            ("strict", "query: ad\u{200b}min"),
            ("many", "correlation: {type: event_count, rules: [strict], timespan: 5m, condition: {gte: 3}}"),
        ];
        assert_eq!(of_an_earlier_release(&texts).broken(), ["many", "strict"]);
    }
}
