//! Says why a search found nothing, or a field had no effect on it, if the likely cause is in the query.
//!
//! What is said about fields comes from further small searches by the same caller over the same sources and
//! time. So it is true of those logs, and tells the caller nothing that they could not look up.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::{Map, Value};
use spoor_query::text::{Number, fold};
use spoor_query::{
    Comparison, Edge, Expr, Input, Key, Leaf, LineStep, Part, Pattern, Pipeline, Query, RowOperator, Test,
};
use spoor_records::FieldPath;
use spoor_search::{Event, Events, SearchRequest, Searcher, Uncovered};
use tokio::time::timeout;

/// The summary waits this long for hints about fields, and then goes without.
const PATIENCE: Duration = Duration::from_secs(5);
const MOST_FIELDS: usize = 4;
const MOST_SOURCES_SAMPLED: usize = 16;
const SAMPLE_LINES: u64 = 100;
/// Of the lines whose fields one further search keeps, at many times their size.
const MOST_BYTES_SAMPLED: usize = 2 << 20;
const MOST_ORIGINS: usize = 8;
/// Comparing two names takes the product of their lengths.
const MOST_BYTES_OF_A_NAME: usize = 200;
/// For each further search: about a core-second.
const MOST_BYTES_SCANNED: u64 = 256 << 20;
/// Of two names, from 0 to 1. Holding the wanted value counts as much.
const LEAST_LIKENESS: f64 = 0.6;
const EMPTY_RANGE: &str =
    "The time range is empty, since its end is not included. For one day, end it on the next.";

type Wanted<'a> = Vec<(&'a FieldPath, &'a Test)>;
type Fields = Map<String, Value>;

/// Adds hints to the summary, if the answer holds nothing or a field may have had no effect on it.
pub(crate) fn hinted(searcher: Searcher, request: SearchRequest, events: Events) -> Events {
    if request.cursor.is_some() {
        return events;
    }
    let followed = async move {
        let read = |text: &str| (spoor_query::parse(text), spoor_query::hints_on_optional_terms(text));
        match searcher.read_query(&request, read).await {
            Ok((Ok(query), hints)) => followed_up(searcher, request, query, hints, events),
            _ => events,
        }
    };
    stream::once(followed).flatten().boxed()
}

fn followed_up(
    searcher: Searcher,
    request: SearchRequest,
    query: Query,
    on_optional_terms: Vec<String>,
    events: Events,
) -> Events {
    let (unseen, uncovered) = (Unseen::of(&query), Vec::new());
    let follow_up =
        FollowUp { searcher, request, query, uncovered, is_empty: true, unseen, on_optional_terms };
    // The follow-up is dropped once the results leave no doubt, and the rest of the answer passes untouched.
    let next = |(mut events, mut follow_up): (Events, Option<Box<FollowUp>>)| async move {
        let mut event = events.next().await?;
        match (&mut event, &mut follow_up) {
            (Event::Summary(summary), Some(it)) => {
                it.uncovered.clone_from(&summary.uncovered);
                summary.hints = match it.is_empty {
                    true => it.hints().await,
                    false => [it.on_optional_terms.clone(), it.about_unseen().await].concat(),
                };
            }
            (Event::Row { values }, Some(it)) if it.query.pipeline.counted_nothing(values) => {}
            (result @ (Event::Line(_) | Event::Row { .. }), Some(it)) => {
                it.is_empty = false;
                if !it.unseen.remain_after(result) && it.on_optional_terms.is_empty() {
                    follow_up = None;
                }
            }
            _ => {}
        }
        Some((event, (events, follow_up)))
    };
    stream::unfold((events, Some(Box::new(follow_up))), next).fuse().boxed()
}

/// The tests of `@source` and `@file` that exclude nothing.
fn wanted_origins<'a>(condition: &'a Expr, wanted: &mut Vec<&'a Expr>) {
    match condition {
        Expr::And(terms) | Expr::Or(terms) => terms.iter().for_each(|term| wanted_origins(term, wanted)),
        Expr::Not(_) => {}
        Expr::Leaf(_) => wanted.push(condition),
    }
}

struct FollowUp {
    searcher: Searcher,
    request: SearchRequest,
    query: Query,
    /// What the answer did not cover. A further search that misses more than this proves nothing absent.
    uncovered: Vec<Uncovered>,
    is_empty: bool,
    unseen: Unseen,
    /// Hints that hold whatever is found.
    on_optional_terms: Vec<String>,
}

/// Fields that would not empty the answer if they were misspelt, and that no result has shown yet.
#[derive(Default)]
struct Unseen {
    grouped: Vec<FieldPath>,
    excluded: Vec<FieldPath>,
    lines_seen: u64,
}

impl Unseen {
    fn of(query: &Query) -> Self {
        let (mut unseen, mut wanted, mut excluded) = (Self::default(), Vec::new(), Vec::new());
        if let Pipeline::Aggregate { aggregate, .. } = &query.pipeline {
            let field = |key: &Key| {
                matches!(key, Key::Value(Input::Field(_) | Input::Computed { .. })).then(|| key.name().into())
            };
            unseen.grouped.extend(aggregate.by.iter().filter_map(field).take(MOST_FIELDS));
        }
        if let Pipeline::Timeline { steps, .. } = &query.pipeline
            && let Some(RowOperator::Delta(delta)) = steps.first()
        {
            let (shown, read) =
                (query.pipeline.columns(), delta.by.iter().chain(delta.of.iter().map(|it| &it.0)));
            unseen
                .grouped
                .extend(read.filter(|it| shown.contains(it)).map(|it| it.as_str().into()).take(MOST_FIELDS));
        }
        wanted_fields(&query.filter, &mut wanted);
        excluded_fields(&query.filter, &mut excluded);
        excluded.retain(|(field, _)| wanted.iter().all(|(other, _)| other != field));
        unseen.excluded.extend(excluded.into_iter().map(|(field, _)| field.clone()));
        unseen
    }

    fn remain_after(&mut self, result: &Event) -> bool {
        match result {
            Event::Row { values } => self.grouped.retain(|it| values.get(it.as_str()) == Some(&Value::Null)),
            // A name in the text spares a search.
            Event::Line(line) if self.lines_seen < SAMPLE_LINES => {
                self.lines_seen += 1;
                self.excluded.retain(|it| !it.as_str().split('.').all(|name| line.raw.contains(name)));
            }
            _ => {}
        }
        !self.grouped.is_empty() || !self.excluded.is_empty()
    }
}

impl FollowUp {
    async fn hints(&self) -> Vec<String> {
        if self.request.from.is_some() && self.request.from == self.request.to {
            return vec![EMPTY_RANGE.to_owned()];
        }
        let mut habits =
            self.searcher.read_query(&self.request, spoor_query::hints).await.unwrap_or_default();
        habits.extend(self.searcher.hints_on_lists(&self.query));
        let mut tested = Vec::new();
        for (field, test) in self.query.pipeline.compared_fields() {
            add_wanted(field, test, &mut tested);
        }
        wanted_fields(&self.query.filter, &mut tested);
        computed_from(&self.query.filter).for_each(|field| add_wanted(field, &Test::Exists, &mut tested));
        if let Pipeline::Aggregate { aggregate, .. } = &self.query.pipeline {
            for measure in &aggregate.measures {
                if let Some(Input::Field(field)) = measure.function.input() {
                    add_wanted(field, &Test::Exists, &mut tested);
                }
            }
        }
        if let Pipeline::Timeline { fields, .. } = &self.query.pipeline {
            for input in fields {
                if let Input::Field(field) = input {
                    add_wanted(field, &Test::Exists, &mut tested);
                }
            }
        }
        let about_fields =
            tested.into_iter().map(|(field, test)| timeout(PATIENCE, self.about_field(field, test)));
        let mut loosened = Vec::new();
        with_open_edges(&self.query.filter, &mut loosened);
        let about_edges =
            loosened.into_iter().map(|(term, loose)| timeout(PATIENCE, self.about_edge(term, loose)));
        let mut origins = Vec::new();
        self.query.origins.iter().for_each(|condition| wanted_origins(condition, &mut origins));
        let about_origins =
            origins.into_iter().take(MOST_ORIGINS).map(|it| timeout(PATIENCE, self.about_origin(it)));
        let (about_origins, about_fields, about_edges) = tokio::join!(
            join_all(about_origins.collect::<Vec<_>>()),
            join_all(about_fields.collect::<Vec<_>>()),
            join_all(about_edges.collect::<Vec<_>>())
        );
        habits
            .into_iter()
            .chain(about_origins.into_iter().chain(about_fields).chain(about_edges).flatten().flatten())
            .collect()
    }

    async fn about_origin(&self, test: &Expr) -> Option<String> {
        let request = SearchRequest {
            query: test.to_string(),
            limit: Some(1),
            fields: false,
            max_scan_bytes: Some(MOST_BYTES_SCANNED),
            ..self.request.clone()
        };
        let is_empty = async |event| matches!(event, Event::Summary(it) if it.lines == 0 && it.uncovered.iter().all(|gap| self.uncovered.contains(gap)));
        let fits_nothing = match self.searcher.search(request).await {
            Ok(events) => events.any(is_empty).await,
            Err(error) => matches!(error, spoor_search::SearchError::NotFound(_)),
        };
        fits_nothing.then(|| {
            format!("`{test}` fits nothing that was searched. `=` needs the whole name, which for a file is its path within its source, and `:` a part.")
        })
    }

    async fn about_edge(&self, term: &Expr, loose: Expr) -> Option<String> {
        // The index barely narrows the looser term, and with many logs it would cost more than the hunt did.
        if !self.searcher.covers_at_most(self.request.clone(), MOST_BYTES_SCANNED).await.ok()?
            || self.finds(loose.clone()).await != Some(true)
            || self.finds(term.clone()).await == Some(true)
        {
            return None;
        }
        Some(format!(
            "`{term}` is the start of other addresses, whose last group is not taken for a port; `{loose}` finds such lines."
        ))
    }

    async fn about_unseen(&self) -> Vec<String> {
        let Unseen { grouped, excluded, .. } = &self.unseen;
        let hints = async {
            // Most exclusions are spelt right, and a few of the matches show it.
            let sample = match excluded.is_empty() {
                true => Vec::new(),
                false => self.newest(self.query.filter.clone(), SAMPLE_LINES / 10, None).await?,
            };
            let is_suspect = |field: &&FieldPath| {
                !sample.iter().any(|line| has_field(line, field))
                    && likely_field(field, &Test::Exists, &sample).is_some()
            };
            let computed = LineStep::fields(self.query.filter.steps());
            let (null, mut suspects): (Vec<_>, Vec<_>) =
                grouped.iter().partition(|field| computed.iter().any(|it| it.name() == field.as_str()));
            if !null.is_empty() {
                suspects.extend(BTreeSet::from_iter(computed_from(&self.query.filter).take(MOST_FIELDS)));
            }
            suspects.extend(excluded.iter().filter(is_suspect));
            let mut hints = Vec::new();
            for field in suspects {
                hints.extend(self.about_field(field, &Test::Exists).await);
            }
            Some(hints)
        };
        timeout(PATIENCE, hints).await.ok().flatten().unwrap_or_default()
    }

    async fn about_field(&self, field: &FieldPath, test: &Test) -> Option<String> {
        let in_field = |test: &Test| Expr::field(field.clone(), test.clone());
        let was_asked =
            self.query.filter == in_field(test) && matches!(self.query.pipeline, Pipeline::Lines { .. });
        let passes = if was_asked { Some(false) } else { self.finds(in_field(test)).await };
        if passes == Some(true) {
            return None;
        }
        let loose = as_part_of_value(test);
        // The index knows numbers by their field's name, so this needs no scan.
        let any_number = Test::Compare(Comparison::Greater, Number::parse(b"-1e37")?);
        let (exists, has_number, with_value) = tokio::join!(
            self.finds(in_field(&Test::Exists)),
            async { self.finds(in_field(wants_number(test).then_some(&any_number)?)).await },
            async { self.newest(Expr::anywhere(loose.clone()?), SAMPLE_LINES, None).await },
        );
        let value_is_there = with_value.as_ref().map(|lines| !lines.is_empty());

        if let Some(loose) = loose.filter(|loose| loose != test && value_is_there == Some(true))
            && passes == Some(false)
            && exists.unwrap_or_else(|| with_value.iter().any(|it| is_worth_seeking(field, &loose, it)))
            && self.finds(in_field(&loose)).await == Some(true)
        {
            return Some(format!(
                "`=` needs the whole value; `{}` finds it as a part of one.",
                in_field(&loose)
            ));
        }
        let certain = match (exists, has_number) {
            (Some(false), _) => Some(format!("No line that was searched has a field `{field}`")),
            (_, Some(false)) => Some(format!("No line that was searched has a number in a field `{field}`")),
            // If the value is nowhere, the answer is right whichever field was meant.
            (None, None) if value_is_there != Some(false) => None,
            _ => return None,
        };
        let (which, sample) = match with_value.filter(|lines| !lines.is_empty() && !wants_number(test)) {
            Some(lines) => (" with this value", lines),
            None => ("", self.newest_of_each_source().await),
        };
        let is_there = exists == Some(true) || sample.iter().any(|line| has_field(line, field));
        let Some(meant) = likely_field(field, test, &sample).filter(|_| !is_there) else {
            return certain.map(|fact| fact + ".");
        };
        let fact = certain.unwrap_or_else(|| format!("The newest lines{which} have no field `{field}`"));
        let meant = FieldPath::new(meant);
        let meant =
            if self.is_empty { Expr::field(meant, test.clone()).to_string() } else { meant.to_string() };
        Some(format!("{fact}; did you mean `{meant}`?"))
    }

    async fn finds(&self, filter: Expr) -> Option<bool> {
        self.newest(filter, 1, None).await.map(|lines| !lines.is_empty())
    }

    async fn newest_of_each_source(&self) -> Vec<Fields> {
        let sources =
            self.searcher.explain_at_once(self.request.clone()).await.map_or(Vec::new(), |plan| plan.sources);
        let sampled = sources.into_iter().take(MOST_SOURCES_SAMPLED);
        let samples = sampled.map(|source| self.newest(Expr::TRUE, SAMPLE_LINES / 5, Some(source)));
        join_all(samples.collect::<Vec<_>>()).await.into_iter().flatten().flatten().collect()
    }

    /// The fields of the newest matches, if several are wanted. None if that would take a long scan or much memory,
    /// or failed.
    async fn newest(&self, filter: Expr, most: u64, source: Option<String>) -> Option<Vec<Fields>> {
        let pipeline = Pipeline::Lines { limit: None, fields: Vec::new() };
        let request = SearchRequest {
            query: Query { filter, origins: self.query.origins.clone(), pipeline }.to_string(),
            limit: Some(most),
            sources: source.map(|name| vec![name]).or_else(|| self.request.sources.clone()),
            fields: most > 1,
            ..self.request.clone()
        };
        let plan = self.searcher.explain_at_once(request.clone()).await.ok()?;
        let most_bytes = plan.cost.limit_bytes.min(MOST_BYTES_SCANNED);
        if plan.cost.log_bytes == 0 || (plan.must_scan && plan.cost.log_bytes > most_bytes) {
            return None;
        }
        let request = SearchRequest { max_scan_bytes: Some(most_bytes), ..request };
        let (mut events, mut lines) = (self.searcher.search(request).await.ok()?, Vec::new());
        let mut bytes = 0;
        loop {
            match events.next().await? {
                Event::Line(line) => {
                    bytes += line.fields.as_ref().map_or(0, |_| line.raw.len());
                    if line.fields_cut || bytes > MOST_BYTES_SAMPLED {
                        return None;
                    }
                    lines.push(line.fields.unwrap_or_default());
                }
                Event::Summary(summary) => {
                    let is_known = |gap| self.uncovered.contains(gap);
                    return (!lines.is_empty() || summary.uncovered.iter().all(is_known)).then_some(lines);
                }
                _ => {}
            }
        }
    }
}

/// The line's own fields that `eval` and `parse` read.
fn computed_from(filter: &Expr) -> impl Iterator<Item = &FieldPath> {
    filter
        .inputs_of_steps()
        .filter_map(|input| if let Input::Field(field) = input { Some(field) } else { None })
}

/// The first test of each field that a line must pass, or may pass, to match.
fn wanted_fields<'a>(filter: &'a Expr, into: &mut Wanted<'a>) {
    match filter {
        Expr::And(terms) | Expr::Or(terms) => terms.iter().for_each(|term| wanted_fields(term, into)),
        Expr::Leaf(Leaf { field: Some(field), test: Test::FieldRef { other, .. } }) => {
            [field, other].into_iter().for_each(|it| add_wanted(it, &Test::Exists, into));
        }
        Expr::Leaf(Leaf { field: Some(field), test: Test::Subsearch(_) | Test::List(_) }) => {
            add_wanted(field, &Test::Exists, into)
        }
        Expr::Leaf(Leaf { field: Some(field), test }) => add_wanted(field, test, into),
        // This is how `f!=x` asks that the field be there.
        Expr::Not(inner) => {
            if let Expr::Leaf(Leaf { field: Some(field), test: Test::Null }) = &**inner {
                add_wanted(field, &Test::Exists, into);
            }
        }
        Expr::Leaf(_) => {}
    }
}

/// The first addresses that may miss only because another group follows them, each with a term that does not.
fn with_open_edges<'a>(filter: &'a Expr, into: &mut Vec<(&'a Expr, Expr)>) {
    let (field, test) = match filter {
        Expr::And(terms) | Expr::Or(terms) => {
            return terms.iter().for_each(|term| with_open_edges(term, into));
        }
        Expr::Leaf(Leaf { field, test }) if into.len() < MOST_FIELDS => (field, test),
        _ => return,
    };
    let loose = match test {
        Test::Network { network, whole: false } if network.is_single() && !network.is_ipv4() => {
            Pattern::literal(Edge::Word, &format!("{network}:"), Edge::Open)
        }
        _ => return,
    };
    into.push((filter, Expr::leaf(field.clone(), Test::Pattern(loose))));
}

fn excluded_fields<'a>(filter: &'a Expr, into: &mut Wanted<'a>) {
    match filter {
        Expr::And(terms) | Expr::Or(terms) => terms.iter().for_each(|term| excluded_fields(term, into)),
        Expr::Not(inner) => wanted_fields(inner, into),
        Expr::Leaf(_) => {}
    }
}

fn add_wanted<'a>(field: &'a FieldPath, test: &'a Test, into: &mut Wanted<'a>) {
    if into.len() < MOST_FIELDS && into.iter().all(|(known, _)| *known != field) {
        into.push((field, test));
    }
}

/// The test as `:` would make it, if it is one of text.
fn as_part_of_value(test: &Test) -> Option<Test> {
    let loosen = |edge| if edge == Edge::Value { Edge::Word } else { edge };
    match test {
        Test::Pattern(pattern) if !pattern.parts.is_empty() => Some(Test::Pattern(Pattern {
            start: loosen(pattern.start),
            end: loosen(pattern.end),
            ..pattern.clone()
        })),
        Test::Network { network, .. } => Some(Test::Network { network: *network, whole: false }),
        &Test::Mac { mac, is_bare, .. } => Some(Test::Mac { mac, whole: false, is_bare }),
        Test::Domain(_) | Test::Regex(_) => Some(test.clone()),
        _ => None,
    }
}

/// In logs too large to scan, by the newest lines that have the value anywhere. The index cannot tell a part of one field
/// from any other word, so seeking a common one in vain reads all that a further search may. See journal/hints.md.
fn is_worth_seeking(field: &FieldPath, test: &Test, newest: &[Fields]) -> bool {
    let Test::Pattern(pattern) = test else { return true };
    let name = format!(".{}.", fold(field.as_str()));
    let has_it = |(path, value): (&String, &Value)| {
        let text = || fold(&value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        let is_in_value = |part: &Part| !matches!(part, Part::Literal(it) if !text().contains(&fold(it)));
        format!(".{}.", fold(path)).contains(&name) && pattern.parts.iter().all(is_in_value)
    };
    (newest.len() as u64) < SAMPLE_LINES || newest.iter().flatten().any(has_it)
}

fn wants_number(test: &Test) -> bool {
    let is_number = |text: &str| Number::parse(text.as_bytes()).is_some();
    match test {
        Test::Pattern(pattern) => pattern.start == Edge::Value && pattern.as_literal().is_some_and(is_number),
        other => matches!(other, Test::Compare(..)),
    }
}

/// An object is there if a path leads through it.
fn has_field(line: &Fields, field: &FieldPath) -> bool {
    let wanted = fold(field.as_str());
    line.keys().any(|path| {
        fold(path).strip_prefix(&wanted).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
    })
}

/// The field of these lines that holds the value, or is spelt much like the wanted one.
fn likely_field<'a>(wanted: &FieldPath, test: &Test, lines: &'a [Fields]) -> Option<&'a str> {
    let value = match test {
        // Any field may hold a 7.
        _ if wants_number(test) => None,
        Test::Pattern(pattern) if pattern.start != Edge::Open && pattern.end != Edge::Open => {
            pattern.as_literal().filter(|text| !text.is_empty()).map(fold)
        }
        Test::Network { network, .. } => Some(network.to_string()),
        _ => None,
    };
    let is_value = |held: &Value| value == Some(held.as_str().map_or_else(|| held.to_string(), fold));
    let holds = |held: &Value| held.as_array().map_or_else(|| is_value(held), |all| all.iter().any(is_value));
    let is_number = |held: &Value| {
        held.is_number() || held.as_str().is_some_and(|text| Number::parse(text.as_bytes()).is_some())
    };
    let fitting = lines.iter().flatten().filter(|(_, held)| !wants_number(test) || is_number(held));
    let candidates: BTreeSet<(bool, &str)> =
        fitting.map(|(path, held)| (holds(held), path.as_str())).collect();
    let wanted = fold(wanted.as_str());
    let likeness = |path: &str| {
        if path.len().max(wanted.len()) > MOST_BYTES_OF_A_NAME {
            return 0.0;
        }
        let path = fold(path);
        let last = path.rsplit('.').next().unwrap_or_default();
        strsim::normalized_damerau_levenshtein(&wanted, &path)
            .max(strsim::normalized_damerau_levenshtein(&wanted, last))
    };
    let score = |holds, path| likeness(path) + if holds { LEAST_LIKENESS } else { 0.0 };
    let scored = candidates.into_iter().map(|(holds, path)| (score(holds, path), path));
    scored
        .filter(|(score, _)| *score >= LEAST_LIKENESS)
        .max_by(|a, b| a.0.total_cmp(&b.0))
        .map(|(_, path)| path)
}
