//! One rule document, read and checked by itself.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use spoor_model::{Level, LogSource, RuleInfo, Timestamp};
use spoor_query::{Computation, Expr, Leaf, ListUse, Lists, Readings, Relation, Row, Test};

use crate::counting::{self, Counting};
use crate::first_seen::FirstSeen;
use crate::notifying::{AlertGroup, Dedup, Guidance};
use crate::schedule::Schedule;
use crate::size::{Allowance, MAX_TOTAL_BYTES, Size, check_bytes};
use crate::yaml::{self, Node};
use crate::{routing, sigma};

/// Of the IDs of the filters that are made from alerts.
pub const EXCEPTION_PREFIX: &str = "exception-";
const MAX_DOCUMENT_BYTES: usize = 8 << 20;
/// What any rule takes, however short.
const LEAST_BYTES: usize = 2 << 10;
/// A regular expression that was refused for its size took as long as several that fit.
const REFUSED_REGEX_BYTES: usize = 1 << 20;
const MAX_ID_BYTES: usize = 200;
/// A misspelt `sources`, `window` or `expires` would otherwise change a rule in silence.
const NATIVE_KEYS: &str = "sources query window first_seen schedule delay dedup runbook tests";
const FILTER_KEYS: &str = "filter expires tests";
const COMMON_KEYS: &str = "id name title level enabled logsource description author tags references falsepositives \
    fields status date modified related license scope taxonomy";
const LOGSOURCE_KEYS: [&str; 4] = ["product", "category", "service", "definition"];

/// One result for each document of a YAML file, in order.
pub fn load(yaml: &[u8]) -> Vec<Result<Rule, Refusal>> {
    load_within(yaml, &Allowance::default())
}

/// As [`load`], for one of several files that share a limit. The first refusal for that limit is the last result.
pub fn load_within(yaml: &[u8], allowance: &Allowance) -> Vec<Result<Rule, Refusal>> {
    load_over(yaml, allowance, |_| None)
}

/// As [`load_within`], for rules that may replace `saved` ones. A query that is saved under its rule's ID already has its
/// meaning, so it is not refused as ambiguous.
pub fn load_over<'a>(
    yaml: &[u8],
    allowance: &Allowance,
    saved: impl Fn(&str) -> Option<&'a Rule>,
) -> Vec<Result<Rule, Refusal>> {
    let check = |text: &str, document: &Node, body: &mut Body| {
        let saved = saved(&id(document)?);
        // In a Sigma rule of an earlier release, the key may be its author's own.
        if saved.is_none_or(|it| it.text() != body.text) {
            Dedup::read(document, body.counting.as_ref(), body.schedule.as_ref())?;
            if body.first_seen.is_none() && document.get("first_seen").is_some() {
                return Err("`first_seen` goes with a `query` that has no `schedule`".to_owned());
            }
            if body.schedule.is_none() && document.get("schedule").is_some() {
                return Err("`schedule` goes with `query`".to_owned());
            }
        }
        check_new(text, document, saved)
    };
    let refuse = |reason: String| vec![Err(Refusal { rule: None, reason })];
    let text = match yaml::decode(yaml) {
        Ok(text) => text,
        Err(reason) => return refuse(reason),
    };
    let documents = yaml::documents(&text);
    if documents.is_empty() {
        return refuse("the file holds no rule".into());
    }
    let mut results = Vec::new();
    for (lines_before, document) in documents {
        if let Err(reason) = allowance.check() {
            results.extend(refuse(format!("from line {} on, nothing was read: {reason}", lines_before + 1)));
            break;
        }
        results.push(Rule::parse(document, lines_before, check, allowance));
    }
    results
}

/// How many results [`load`] can give for this text. It is quick.
pub fn most_results(yaml: &str) -> usize {
    let markers = yaml.matches("\n---").count() + yaml.matches("\n...").count();
    markers.min(MAX_TOTAL_BYTES / LEAST_BYTES) + 2
}

/// Why a rule cannot be saved or run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    /// The rule's ID, if it could be read.
    pub rule: Option<String>,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RuleKind {
    Sigma,
    Native,
    /// A Sigma correlation, or a native rule with a window.
    Counting,
    Filter,
    /// A query with a schedule. It is searched for, and meets no record as that is indexed.
    Scheduled,
}

/// Cheap to clone. To keep one, store its `text()` and version and call [`Rule::restore`].
#[derive(Clone, Debug)]
pub struct Rule {
    info: Arc<RuleInfo>,
    pub(crate) body: Arc<Body>,
    enabled: bool,
    is_inherited: bool,
    bound: Option<Arc<Bound>>,
}

/// What a rule is with the entries of its lists.
#[derive(Debug)]
struct Bound {
    lists: Lists,
    additions: Option<Computation>,
}

#[derive(Debug)]
pub(crate) struct Body {
    text: String,
    kind: RuleKind,
    bytes: usize,
    expr_bytes: usize,
    pub name: Option<String>,
    pub logsource: LogSource,
    /// Source names; empty for all.
    pub sources: Vec<String>,
    /// What a record must satisfy. For a filter, what it adds to its targets.
    pub expr: Option<Expr>,
    /// A hash of that, which every save asks for.
    pub meaning: OnceLock<Option<u64>>,
    pub counting: Option<Counting>,
    schedule: Option<Schedule>,
    first_seen: Option<FirstSeen>,
    /// The fields that its query adds, which it may count by.
    additions: Option<Computation>,
    /// Each by its name.
    lists: Vec<(String, ListUse)>,
    is_past_fifth_format: bool,
    /// A filter's rules; empty for all of its log source.
    pub targets: Vec<String>,
    expires: Option<Timestamp>,
    dedup: Option<Dedup>,
}

impl Rule {
    /// Takes what `load` has come to refuse, so that a saved rule never stops at an upgrade.
    pub fn restore(text: &str, version: u32) -> Result<Self, Refusal> {
        Ok(Self::parse(text, 0, |_, _, _| Ok(()), &Allowance::default())?.with_version(version))
    }

    /// Likewise, of a release that had no lists. To that, `list(NAME)` was a word and a group.
    pub fn restore_from_before_lists(text: &str, version: u32) -> Result<Self, Refusal> {
        let convert = |_: &str, _: &Node, body: &mut Body| {
            if body.expr.is_some() && !std::mem::take(&mut body.lists).is_empty() {
                // Its counts are kept under the meaning of its text.
                body.meaning();
                body.expr = body.expr.as_ref().map(Expr::with_lists_as_words);
            }
            Ok(())
        };
        Ok(Self::parse(text, 0, convert, &Allowance::default())?.with_version(version))
    }

    fn parse(
        text: &str,
        lines_before: usize,
        check: impl Fn(&str, &Node, &mut Body) -> Result<(), String>,
        allowance: &Allowance,
    ) -> Result<Self, Refusal> {
        let nameless = |reason| Refusal { rule: None, reason };
        allowance.spend(LEAST_BYTES);
        if text.len() > MAX_DOCUMENT_BYTES {
            return Err(nameless(format!("a rule may be at most {} MiB", MAX_DOCUMENT_BYTES >> 20)));
        }
        let document = yaml::parse(text, lines_before, allowance).map_err(nameless)?;
        let id = id(&document).map_err(nameless)?;
        let mut work = Size::default();
        let mut read = || {
            let (info, mut body) = (Arc::new(info(&id, &document)?), body(text, &document, &mut work)?);
            check(text, &document, &mut body)?;
            Ok(Self {
                info,
                body: Arc::new(body),
                enabled: enabled(&document) != Some(false),
                is_inherited: false,
                bound: None,
            })
        };
        let rule = read().map_err(|reason: String| Refusal { rule: Some(id.clone()), reason });
        let has_bad_regex = rule.as_ref().is_err_and(|it| it.reason.contains("regular expression"));
        let kept = rule.as_ref().map_or(0, Self::bytes);
        allowance.spend(work.bytes.max(kept) + if has_bad_regex { REFUSED_REGEX_BYTES } else { 0 });
        rule
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        self.body.bytes + self.body.expr_bytes
    }

    pub(crate) fn expr_bytes(&self) -> usize {
        self.body.expr_bytes
    }

    /// The stored lists that it uses, each by its name.
    pub fn lists(&self) -> &[(String, ListUse)] {
        &self.body.lists
    }

    /// Those that it must be [given](Self::with_lists). A scheduled rule's searches read theirs for themselves.
    pub fn lists_to_bind(&self) -> &[(String, ListUse)] {
        if self.schedule().is_some() { &[] } else { self.lists() }
    }

    /// Only such a rule is run.
    pub fn is_bound(&self) -> bool {
        self.bound.is_some() || self.lists_to_bind().is_empty()
    }

    /// Fails if a list that it has been given lacks what it takes of it.
    pub fn check_lists(&self) -> Result<(), Refusal> {
        let members = |name: &str| self.bound.as_ref()?.lists.get(name);
        let check =
            |(name, usage): &(String, ListUse)| members(name).map_or(Ok(()), |it| it.check(name, usage));
        self.lists().iter().try_for_each(check).map_err(|reason| self.refusal(reason))
    }

    /// It is [bound](Self::is_bound) if all its lists are among these. Its text and meaning stay, so a list that changes
    /// does not end a count.
    pub fn with_lists(&self, lists: &Lists) -> Self {
        let bind = |expr: &Expr| {
            let additions = self
                .body
                .additions
                .as_ref()
                .and_then(|_| Computation::of_additions(&expr.with_lists(lists)).ok()?);
            Arc::new(Bound { lists: lists.clone(), additions })
        };
        let has_all =
            !self.lists().is_empty() && self.lists().iter().all(|(name, _)| lists.contains_key(name));
        Self { bound: self.body.expr.as_ref().filter(|_| has_all).map(bind), ..self.clone() }
    }

    pub(crate) fn additions(&self) -> Option<&Computation> {
        self.bound.as_ref().map_or(&self.body.additions, |bound| &bound.additions).as_ref()
    }

    /// As it runs. None unless it is bound, and of a kind that meets records.
    pub(crate) fn expr(&self) -> Option<Cow<'_, Expr>> {
        let expr = self.body.expr.as_ref().filter(|_| self.is_bound())?;
        Some(self.bound.as_ref().map_or(Cow::Borrowed(expr), |it| Cow::Owned(expr.with_lists(&it.lists))))
    }

    /// Its version is 1 after `load`.
    pub fn info(&self) -> &Arc<RuleInfo> {
        &self.info
    }

    pub fn with_version(&self, version: u32) -> Self {
        Self { info: Arc::new(RuleInfo { version, ..RuleInfo::clone(&self.info) }), ..self.clone() }
    }

    /// One that is not matches nothing, counts nothing and filters nothing.
    pub fn is_enabled(&self) -> bool {
        self.enabled
    }

    pub fn schedule(&self) -> Option<&Schedule> {
        self.body.schedule.as_ref()
    }

    pub fn first_seen(&self) -> Option<&FirstSeen> {
        self.body.first_seen.as_ref()
    }

    /// A filter has no effect on lines of this time or later.
    pub fn expires(&self) -> Option<Timestamp> {
        self.body.expires
    }

    pub fn switched_on(&self) -> Self {
        Self { enabled: true, ..self.clone() }
    }

    /// As an earlier release saved it. So that no rule stops firing at the upgrade, it goes on reading a
    /// source's field map, an ID that it names wins over a name, and its `generate` holds while it is disabled.
    pub fn inherited(self) -> Self {
        Self { is_inherited: true, ..self }
    }

    /// In the place of a saved rule. A new title or level, or a time switched off, must not change what that finds.
    pub fn replacing(self, old: Option<&Self>) -> Self {
        let is_same =
            |old: &Self| old.text() == self.text() || self.query().is_some_and(|it| Some(it) == old.query());
        if !self.searches() && old.is_some_and(|old| old.is_inherited && is_same(old)) {
            self.inherited()
        } else {
            self
        }
    }

    /// Its verdicts come of searching all its sources at once.
    pub fn searches(&self) -> bool {
        self.schedule().is_some() || self.first_seen().is_some()
    }

    /// Such a rule reads fields as a search does, with no field map.
    pub fn is_a_search(&self) -> bool {
        matches!(self.kind(), RuleKind::Native | RuleKind::Counting)
            && *self.logsource() == LogSource::default()
            && !self.is_inherited
    }

    /// It is a query with no log source that still reads a source's field map.
    pub fn differs_from_its_search(&self) -> bool {
        self.is_inherited
            && *self.logsource() == LogSource::default()
            && self.kind() != RuleKind::Sigma
            && self.query().is_some()
    }

    pub fn is_inherited(&self) -> bool {
        self.is_inherited
    }

    /// The YAML document that holds this rule alone.
    pub fn text(&self) -> &str {
        &self.body.text
    }

    /// Sentences on the parts of its `query` that probably do not say what was meant, or that would be refused today.
    pub fn hints(&self) -> Vec<String> {
        if let Some(schedule) = self.schedule() {
            return schedule.hints();
        }
        let query = if self.kind() == RuleKind::Sigma { None } else { self.query() };
        let Some(query) = query else { return Vec::new() };
        match spoor_query::parse_new_rule(&query) {
            Ok(_) => spoor_query::hints(&query),
            Err(error) => vec![format!("It runs as it was saved, but would be refused today: {error}.")],
        }
    }

    /// The first `field(...)` or `text(...)` in its `query`.
    pub fn first_call(&self) -> Option<String> {
        let query = self.query().filter(|_| self.kind() != RuleKind::Sigma)?;
        spoor_query::first_call(&query).map(String::from)
    }

    /// A native rule's, as it is written.
    pub fn query(&self) -> Option<String> {
        Some(self.document()?.text("query").ok()??.to_owned())
    }

    pub fn has_samples(&self) -> bool {
        self.document().is_some_and(|document| document.get("tests").is_some())
    }

    pub fn guidance(&self) -> Guidance {
        let document = self.document();
        let text = |key| {
            Some(document.as_ref()?.texts(key).ok()?.join("\n").trim().to_owned()).filter(|it| !it.is_empty())
        };
        Guidance { description: text("description"), runbook: text("runbook") }
    }

    /// What it says that the nodes of format 5 cannot run.
    pub fn needs_sixth_format(&self) -> Option<&'static str> {
        let is_only = |it: &Leaf| matches!(it.test, Test::FieldRef { relation: Relation::Differs, .. });
        let mut has_only = false;
        self.body.expr.iter().for_each(|expr| expr.for_each_leaf(&mut |it| has_only |= is_only(it)));
        let uses = [
            (self.schedule().is_some(), "a scheduled rule"),
            (self.first_seen().is_some(), "`first_seen`"),
            (self.body.is_past_fifth_format, "a rule with `eval`, `parse`, a list or a percentile"),
            (self.body.dedup.is_some(), "`dedup`"),
            (self.filtered_lists().next().is_some(), "a filter of a list"),
            (has_only, "the modifier `only`"),
        ];
        uses.into_iter().find_map(|(is_used, what)| is_used.then_some(what))
    }

    /// The names of the watched lists that this filter names.
    pub fn filtered_lists(&self) -> impl Iterator<Item = &str> {
        self.body.targets.iter().filter_map(|it| it.strip_prefix(RuleInfo::OF_A_LIST))
    }

    /// The rule of the alert that this filter was made from. It has no use without that.
    pub fn excepted_rule(&self) -> Option<&str> {
        match &self.body.targets[..] {
            [target] if self.info.id.starts_with(EXCEPTION_PREFIX) => Some(target),
            _ => None,
        }
    }

    /// A change of the level starts the groups afresh, so that a graver alert is not taken for a repeat.
    pub(crate) fn group_of_record(&self, read: impl Fn(&str) -> Readings<Vec<String>>) -> Option<AlertGroup> {
        self.body.dedup.as_ref()?.of_record((&self.info.id, self.info.level), read)
    }

    /// As for a record, from a counting rule's fields and their values.
    pub(crate) fn group_of_window(&self, group: &[(String, String)]) -> Option<AlertGroup> {
        self.body.dedup.as_ref()?.of_window((&self.info.id, self.info.level), group)
    }

    /// As for a record, from the columns of a scheduled rule's row or the fields of its line. No other field is needed
    /// for None, which stands for the rows that were too many.
    pub fn group_of_row(&self, row: Option<&Row>) -> Option<AlertGroup> {
        self.body.dedup.as_ref()?.of_row((&self.info.id, self.info.level), row)
    }

    /// Whether the alert on a scheduled rule's line keeps this field beside the line's text.
    pub fn keeps_field(&self, name: &str) -> bool {
        self.schedule().is_some_and(|it| it.computed.iter().any(|it| it == name))
            || self.body.dedup.as_ref().is_some_and(|it| it.is_by(name))
    }

    /// For what matching does not need, and so is not kept in memory twice.
    pub(crate) fn document(&self) -> Option<Node> {
        yaml::parse(self.text(), 0, &Allowance::default()).ok()
    }

    /// A hash of all that it says but its title.
    pub fn without_title(&self) -> Option<u64> {
        let Node::Map(mut entries) = self.document()? else {
            return None;
        };
        entries.retain(|(key, _)| key != "title");
        Some(counting::stable_hash(&entries))
    }

    pub fn kind(&self) -> RuleKind {
        self.body.kind
    }

    /// In lower case. A rule with none runs on every record.
    pub fn logsource(&self) -> &LogSource {
        &self.body.logsource
    }

    /// The names of the sources that the rule is limited to, if any.
    pub fn sources(&self) -> &[String] {
        &self.body.sources
    }

    pub(crate) fn refusal(&self, reason: String) -> Refusal {
        Refusal { rule: Some(self.info.id.clone()), reason }
    }

    /// Spoor's own logs, whose names start with `_`, are read only by rules that name them.
    pub fn reads(&self, source: &str) -> bool {
        (self.sources().is_empty() && !source.starts_with('_'))
            || self.sources().iter().any(|name| name == source)
    }

    /// Also by the name of the source that it was split from.
    pub fn reads_source(&self, source: &spoor_model::Source) -> bool {
        source.names().any(|name| self.reads(name))
    }
}

/// Sigma makes `id` optional, so the name or else the title stands in.
fn id(document: &Node) -> Result<String, String> {
    if !matches!(document, Node::Map(_)) {
        return Err("a rule is a YAML map with a `title`, and a `detection` or a `query`".into());
    }
    if document.get("action").is_some() {
        return Err("collections with `action` are Sigma 1; write each rule out in full".into());
    }
    let id = match document.text("id")?.or(document.text("name")?) {
        Some(id) => id.trim().to_owned(),
        None => {
            let title = document.text("title")?.ok_or("a rule needs an `id` or a `title`")?.to_lowercase();
            let words: Vec<_> =
                title.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
            words.join("-")
        }
    };
    if id.is_empty() || id.len() > MAX_ID_BYTES || id.contains(char::is_control) {
        return Err(format!("an `id` is 1 to {MAX_ID_BYTES} bytes with no control characters"));
    }
    if matches!(&*id, "." | "..") {
        return Err(format!("`{id}` cannot be an `id`, since no URL can name it"));
    }
    Ok(id)
}

fn info(id: &str, document: &Node) -> Result<RuleInfo, String> {
    let level = match document.text("level")?.map(str::to_ascii_lowercase).as_deref() {
        Some("informational") => Level::Informational,
        Some("low") => Level::Low,
        Some("medium") | None => Level::Medium,
        Some("high") => Level::High,
        Some("critical") => Level::Critical,
        Some(other) => {
            return Err(format!("`level` is informational, low, medium, high or critical, not `{other}`"));
        }
    };
    Ok(RuleInfo {
        id: id.to_owned(),
        title: document.text("title")?.unwrap_or(id).trim().to_owned(),
        level,
        tags: document.texts("tags")?,
        author: Some(document.texts("author")?.join(", ")).filter(|author| !author.is_empty()),
        version: 1,
    })
}

/// `work` grows by what is made on the way, also if the rule is then refused.
fn body(text: &str, document: &Node, work: &mut Size) -> Result<Body, String> {
    let sections = ["detection", "query", "correlation", "filter"];
    let mut present = sections.into_iter().filter(|section| document.get(section).is_some());
    let (Some(section), None) = (present.next(), present.next()) else {
        return Err("a rule has exactly one of `detection`, `query`, `correlation` and `filter`".into());
    };
    check_envelope(document, section)?;
    let mut body = Body {
        text: format!("{}\n", text.trim_end_matches('\n')),
        kind: RuleKind::Sigma,
        bytes: LEAST_BYTES + text.len() + document.weight_beside(&["detection", "filter"]),
        expr_bytes: 0,
        name: document.text("name")?.map(str::to_owned),
        logsource: logsource(document)?,
        sources: document.texts("sources")?,
        expr: None,
        meaning: OnceLock::new(),
        counting: None,
        schedule: None,
        first_seen: None,
        additions: None,
        lists: Vec::new(),
        is_past_fifth_format: false,
        targets: Vec::new(),
        expires: None,
        dedup: None,
    };
    let mut size = Size::default();
    match section {
        "detection" => {
            body.expr = Some(sigma::detection(document.entries(section)?.iter(), work, &mut size)?)
        }
        "correlation" => body.counting = Some(counting::from_sigma(document)?),
        "filter" => {
            let entries = document.entries(section)?.iter().filter(|(key, _)| key != "rules");
            let expr = sigma::detection(entries, work, &mut size)?;
            // By the line's time and not by a clock, so that a backtest or a late file gets the same answer.
            body.expires = expires(document).unwrap_or_default();
            let is_over = body.expires.map(|time| Expr::anywhere(Test::Since(time)));
            (body.kind, body.expr) = (RuleKind::Filter, Some(Expr::any(is_over.into_iter().chain([expr]))));
            let filter = document.require(section)?;
            filter.require("rules")?;
            body.targets = filter.texts("rules")?;
            body.targets.retain(|target| target != "any");
        }
        _ if document.get("schedule").is_some() => {
            let schedule = Schedule::read(document)?;
            (body.kind, body.lists, body.schedule) = (RuleKind::Scheduled, schedule.lists(), Some(schedule));
        }
        _ => {
            let query = spoor_query::parse_saved_rule(document.required_text(section)?);
            let query = query.map_err(|error| format!("`query`: {error}"))?;
            body.lists = query.filter.lists();
            if query.lists().len() > body.lists.len() {
                return Err("`query`: a rule's lists come before its count".into());
            }
            spoor_query::Matcher::new(&query.filter.with_lists_as_words())
                .map_err(|error| format!("`query`: {error}"))?;
            size = Size::of(&query.filter);
            work.bytes = size.bytes;
            body.is_past_fifth_format = query.is_past_fifth_format();
            body.additions =
                Computation::of_additions(&query.filter).map_err(|error| format!("`query`: {error}"))?;
            // Under a log source one name stands for several fields, and a formula reads one.
            if body.additions.is_some() && body.logsource != LogSource::default() {
                return Err("a rule with `eval` or `parse` takes `sources` and the logs' own field names, not `logsource`".into());
            }
            match document.get("first_seen") {
                Some(_) => body.first_seen = Some(FirstSeen::read(document, &query)?),
                None => body.counting = counting::from_pipeline(&query.pipeline, document)?,
            }
            (body.kind, body.expr) = (RuleKind::Native, Some(query.filter));
        }
    }
    body.expr_bytes = size.bytes;
    if let Some(counting) = &body.counting {
        body.kind = RuleKind::Counting;
        check_bytes(counting.links_bytes())?;
        body.bytes += counting.links_bytes();
    }
    body.dedup = Dedup::read(document, body.counting.as_ref(), body.schedule.as_ref()).unwrap_or_default();
    Ok(body)
}

/// None if it is neither true nor false. YAML 1.1, which many tools write, has more words for them.
fn enabled(document: &Node) -> Option<bool> {
    let Some(node) = document.get("enabled") else { return Some(true) };
    match node.as_text()?.to_ascii_lowercase().as_str() {
        "true" | "yes" | "on" => Some(true),
        "false" | "no" | "off" => Some(false),
        _ => None,
    }
}

fn expires(document: &Node) -> Result<Option<Timestamp>, String> {
    let time = document.text("expires")?.map(|text| text.trim().parse());
    time.transpose().map_err(|reason| format!("`expires`: {reason}"))
}

fn check_new(text: &str, document: &Node, saved: Option<&Rule>) -> Result<(), String> {
    yaml::check_tags(text)?;
    if saved.is_none() && id(document)?.starts_with(RuleInfo::OF_A_LIST) {
        return Err(format!("an `id` that starts with `{}` belongs to a watched list", RuleInfo::OF_A_LIST));
    }
    match document.get("filter") {
        Some(filter) if filter.texts("rules")?.is_empty() => {
            return Err("a filter's `rules` names at least one rule, or is `any` for all".into());
        }
        Some(filter) if filter.get("expires").is_some() => {
            return Err("`expires` belongs beside `filter`, not inside it".into());
        }
        None if document.get("expires").is_some() => {
            return Err("only a filter can have `expires`; to stop a rule, give it `enabled: false`".into());
        }
        _ => expires(document)?,
    };
    enabled(document).ok_or("`enabled` is true or false")?;
    for name in document.texts("sources")? {
        let check = spoor_model::names::check(name.strip_prefix('_').unwrap_or(&name));
        check.map_err(|rule| format!("`sources` takes whole names, not `{name}`; a source's name {rule}"))?;
    }
    if let Some(query) = document.text("query")? {
        let is_scheduled = document.get("schedule").is_some();
        if !is_scheduled && document.get("delay").is_some() {
            return Err("`delay` goes with `schedule`".into());
        }
        if !is_scheduled
            && let Err(error) = spoor_query::parse_new_rule(query)
            && saved.and_then(Rule::query).is_none_or(|it| it != query)
        {
            return Err(format!("`query`: {error}"));
        }
        return check_keys(document, NATIVE_KEYS);
    }
    ["detection", "filter"].iter().filter_map(|it| document.get(it)).try_for_each(sigma::check_regexes)?;
    document.get("filter").map_or(Ok(()), |_| check_keys(document, FILTER_KEYS).and(check_bounds(document)))
}

/// A blank, as a template leaves it, counts as no value, and so would let a filter excuse more than was meant.
fn check_bounds(filter: &Node) -> Result<(), String> {
    let Node::Map(entries) = filter else { return Ok(()) };
    let own = entries.iter().filter(|(key, _)| ["logsource", "expires", "enabled"].contains(&key.as_str()));
    let kinds = filter.entries("logsource")?.iter().filter(|(key, _)| key != "definition");
    let is_blank =
        |it: &Node| matches!(it, Node::Null) || it.as_text().is_some_and(|it| it.trim().is_empty());
    match own.chain(kinds).find(|(_, value)| is_blank(value)) {
        Some((key, _)) => Err(format!("a filter's `{key}` is empty; give it a value, or leave it out")),
        None => Ok(()),
    }
}

fn check_keys(document: &Node, own: &str) -> Result<(), String> {
    document.allow_only("logsource", &LOGSOURCE_KEYS)?;
    let Node::Map(entries) = document else { return Ok(()) };
    let known = Vec::from_iter([own, COMMON_KEYS].into_iter().flat_map(str::split_whitespace));
    match entries.iter().find(|(key, _)| !known.contains(&key.as_str()) && !key.starts_with("x-")) {
        Some((key, _)) => Err(format!(
            "a rule has no `{key}`; it takes {}, and keys that start with `x-`",
            known.join(", ")
        )),
        None => Ok(()),
    }
}

/// Sigma allows keys of one's own, so only those are refused that would be ignored to the author's surprise.
fn check_envelope(document: &Node, section: &str) -> Result<(), String> {
    let has = |key| document.get(key).is_some();
    let problem = if has("source") && section == "query" {
        "write `sources: [name]`, not `source`"
    } else if document.text("query")?.is_some_and(|query| query.trim().is_empty()) {
        "`query` is empty; write `'*'` to alert on every line"
    } else if has("sources") && matches!(section, "correlation" | "filter") {
        "`sources` belongs on the rules that this one names"
    } else if has("window") && section != "query" {
        "`window` goes with `query`; Sigma counts with a correlation rule"
    } else if document.text("taxonomy")?.is_some_and(|taxonomy| taxonomy != "sigma") {
        "only the `sigma` taxonomy is supported"
    } else {
        return Ok(());
    };
    Err(problem.into())
}

fn logsource(document: &Node) -> Result<LogSource, String> {
    document.entries("logsource")?;
    let Some(node) = document.get("logsource") else { return Ok(LogSource::default()) };
    let part = |key| node.text(key).map(|text| text.map(str::to_owned));
    let written =
        LogSource { product: part("product")?, category: part("category")?, service: part("service")? };
    Ok(routing::lowercase(&written))
}
