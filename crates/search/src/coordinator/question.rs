//! A request once it has been read and checked, and what it selects of a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use spoor_catalog::{Pin, SEVENTH, SIXTH, Segment, Snapshot, SourceState};
use spoor_model::names::rights_cover;
use spoor_model::{FIRST_ASIDE, FileId, SegmentMeta, SourceId, TimeRange, Timestamp};
use spoor_query::{
    Aggregate, Expr, Function, Indicator, Input, Key, MAX_REGEX_BYTES, Matcher, Pipeline, Query,
};
use spoor_segment::Plan;

use super::known_sources::{KnownSources, Selected};
use super::repeats;
use crate::api::Scope;
use crate::job::{
    EncodedJob, Fields, Goal, Job, JobSource, LineGoal, fits_summaries, single_address, takes_unread,
};
use crate::job_sources::{AskedRange, JobSources, SourceList};
use crate::large_tables;
use crate::local_node::LocalNode;
use crate::origins::{Origins, by_every_name};
use crate::piece::{LOOKUP_WEIGHT, probe_weight};
use crate::position::Cursor;
use crate::protocol::Lane;
use crate::schedule::pace::Demand;
use crate::segment_groups::{Groups, KnownGroups};
use crate::{ContextRequest, Hold, SearchError, SearchRequest, SweepRequest, Tuning};

/// Regular expressions that take more are bulk work, which has few processes to compile them in.
const MOST_REGEX_BYTES_OF_A_HUNT: usize = 2 << 20;
/// So is a filter of more, since a node holds them for each of the hundreds of segments that it probes at once.
const MOST_LOOKUPS_OF_A_HUNT: usize = 1000;
/// A sweep of more is bulk work, and gives way to hunts.
const MOST_INDICATORS_OF_A_HUNT: usize = 100;
/// In a plan, with the term of the filter that it comes from.
const LOOKUP_BYTES: usize = 256;
/// Of a probe that reads the summaries of every field.
const WEIGHT_OF_ALL_SUMMARIES: u64 = 6 << 20;
const MOST_LINES_OF_A_HUNT: u64 = 10_000;

#[derive(Clone)]
pub struct Question {
    /// As the caller wrote it.
    pub text: String,
    pub goal: Goal,
    pub cursor: Option<Cursor>,
    /// What earlier pages have left of the query's own `limit`.
    pub lines_left: Option<u64>,
    asked_to: Timestamp,
    /// Confirmed already, by a caller that has looked something up in it.
    pub snapshot: Option<Arc<Snapshot>>,
    /// Of that, unless the caller holds one.
    pub pin: Option<Arc<Pin>>,
    /// Of an aggregate.
    pub most_rows: Option<u64>,
    pub must_scan: bool,
    /// It then scans only what the segments' summaries leave, which is not known before they are read.
    pub uses_summaries: bool,
    /// Left out of a sweep, since they would make it a scan. Each with how many searched entries precede it.
    pub skipped: Vec<(u32, Indicator)>,
    /// A sweep's list has text that is not searched for.
    pub leaves_out_text: bool,
    /// The most uncompressed logs to read.
    pub scan_limit: u64,
    /// By subsearches, which has been taken off that. A scan is refused only if the whole limit is too little for it.
    pub scanned_before: u64,
    pub lane: Lane,
    pub probe_weight: u64,
    pub tuning: Tuning,
    pub principal: String,
    pub hold: Hold,
    scope: Scope,
    /// As in the request.
    expiring: BTreeSet<SourceId>,
    /// The conditions on `@source` and `@file`.
    origins: Vec<Expr>,
    /// Each once.
    pub filters: Vec<Expr>,
    /// One for each filter.
    pub plans: Arc<[Plan]>,
    /// None if the first filter applies to every source.
    filter_of_source: Option<BTreeMap<SourceId, usize>>,
    pub index_url: String,
    groups: Arc<KnownGroups>,
    known_sources: Arc<KnownSources>,
    format: u16,
}

/// What a question selects of one snapshot.
pub struct Selection {
    pub snapshot: Arc<Snapshot>,
    pub sources: JobSources,
    selected: Arc<Selected>,
    /// The query's range, of which retention may leave a source less.
    pub time: TimeRange,
    /// Where that ended before a cursor narrowed it.
    pub asked_to: Timestamp,
    /// Sources with lines that are left out since they expire while the answer is kept, each with where those end.
    pub expiring: Vec<(SourceId, Timestamp)>,
    /// Those to probe.
    pub segments: Groups,
    /// Those that have lines in range, and nothing to probe.
    pub lost: Vec<Arc<SegmentMeta>>,
    pub job: EncodedJob,
    pub is_counted_from_index: bool,
    /// The caller may see only some sources.
    pub confined: bool,
}

impl Question {
    fn new(local: &LocalNode, scope: Scope, goal: Goal, principal: String) -> Self {
        Self {
            text: String::new(),
            goal,
            cursor: None,
            lines_left: None,
            asked_to: scope.time.to,
            snapshot: None,
            pin: None,
            most_rows: None,
            must_scan: false,
            uses_summaries: false,
            skipped: Vec::new(),
            leaves_out_text: false,
            scan_limit: local.config.scan_limit_bytes,
            scanned_before: 0,
            lane: Lane::Quick,
            probe_weight: LOOKUP_WEIGHT,
            tuning: Tuning::default(),
            principal,
            hold: Hold::default(),
            scope,
            expiring: BTreeSet::new(),
            origins: Vec::new(),
            filters: Vec::new(),
            plans: Arc::default(),
            filter_of_source: None,
            index_url: local.index_url.clone(),
            groups: local.groups.clone(),
            known_sources: local.sources.clone(),
            format: local.catalog.format(),
        }
    }

    /// Also gives the query as it was understood.
    pub fn search(local: &LocalNode, request: SearchRequest) -> Result<(Self, Query), SearchError> {
        let invalid = |message: &str| Err(SearchError::Invalid(message.into()));
        let is_blank = request.filters.is_some() && request.query.trim().is_empty();
        let query = spoor_query::parse_bound(if is_blank { "*" } else { &request.query }, &request.bindings)?;
        let computes = request.filters.iter().flat_map(BTreeMap::values).any(Expr::has_steps);
        if (computes || query.is_past_fifth_format()) && local.catalog.format() < spoor_catalog::SIXTH {
            return invalid(spoor_query::NEEDS_UPGRADE);
        }
        let mut query = query.with_lists(&request.lists);
        query.filter = request.conditions.into_iter().fold(query.filter, Expr::and_where);
        if request.limit == Some(0) {
            return invalid("`limit` must be at least 1; leave it out to get every line");
        }
        let cursor = request
            .cursor
            .map(|cursor| Cursor::decode(&cursor, &request.query, &local.config.cursor_key))
            .transpose()?;
        // The cursor carries no gaps from before its first page's start.
        let first_from = cursor.as_ref().and_then(|it| it.carried.from);
        let from =
            if request.is_from_relative { first_from.or(request.from) } else { first_from.max(request.from) };
        let scope = Scope::new(from, request.to, request.sources, request.default_sources)?;
        let scope = Scope { not_before: request.not_before, ..scope };
        let (mut filters, filter_of_source) = match (request.filters, query.filter.clone().or_as_written()) {
            (None, filter) => (vec![filter], None),
            (Some(by_source), filter) => distinct_filters(by_source, &filter)?,
        };
        if local.catalog.format() < spoor_catalog::SEVENTH {
            filters = filters.into_iter().map(Expr::in_sixth_format).collect();
        }
        let lines_left = match query.pipeline {
            Pipeline::Lines { limit: Some(limit), .. } => {
                Some(limit.saturating_sub(cursor.as_ref().map_or(0, |it| it.given)))
            }
            _ => None,
        };
        let goal = match &query.pipeline {
            Pipeline::Lines { fields, .. } => Goal::Lines(LineGoal {
                fields: match request.fields {
                    _ if request.exact_fields => Fields::Exactly(fields.clone()),
                    _ if !fields.is_empty() => Fields::Only(fields.clone()),
                    true => Fields::All,
                    false => Fields::None,
                },
                limit: request.limit.into_iter().chain(lines_left).min(),
                ..LineGoal::default()
            }),
            _ if cursor.is_some() => return invalid("only lines can be paged with a cursor"),
            pipeline => Goal::Aggregate {
                pipeline: pipeline.clone(),
                counted_address: match &filters[..] {
                    [filter] if needs_no_lines(pipeline) => single_address(filter),
                    _ => None,
                },
            },
        };
        // The newest lines of all are found in the first blocks read.
        let is_glance = matches!(&filters[..], [filter] if filter.has_no_condition())
            && matches!(goal, Goal::Lines(LineGoal { limit: Some(..=MOST_LINES_OF_A_HUNT), .. }));
        let regex_bytes = regex_bytes(&filters)?;
        let plans: Arc<[Plan]> = Plan::of_each(&filters).into();
        let must_scan = !is_glance && plans.iter().any(Plan::must_scan);
        let lookups: usize = plans.iter().map(Plan::lookups).sum();
        let has_many_lookups = lookups > MOST_LOOKUPS_OF_A_HUNT;
        let [_, files] = Origins::by_source_and_by_file(&query.origins);
        let uses_summaries =
            local.catalog.format() >= SIXTH && fits_summaries(&filters, &files, &query.pipeline);
        large_tables::check(&filters, &query.pipeline)?;
        // Only a process has its memory counted, and holds one job at a time.
        let needs_process =
            regex_bytes > MOST_REGEX_BYTES_OF_A_HUNT || large_tables::bytes_on_lines(&filters) > 0;
        let is_bulk = must_scan && !uses_summaries || has_many_lookups || needs_process;
        let question = Self {
            text: request.query,
            origins: query.origins.clone(),
            snapshot: request.snapshot,
            most_rows: request.limit,
            lines_left,
            expiring: request.expiring,
            must_scan,
            uses_summaries,
            scan_limit: request.max_scan_bytes.unwrap_or(local.config.scan_limit_bytes),
            lane: if is_bulk || request.is_background { Lane::Background } else { Lane::Quick },
            probe_weight: match query.pipeline {
                Pipeline::FieldSummary { .. } if uses_summaries => WEIGHT_OF_ALL_SUMMARIES,
                _ if has_many_lookups => probe_weight(lookups),
                _ => LOOKUP_WEIGHT,
            },
            tuning: request.tuning,
            hold: request.hold,
            filters,
            plans,
            filter_of_source,
            ..Self::new(local, scope, goal, request.principal)
        };
        Ok((cursor.into_iter().fold(question, Self::after), query))
    }

    /// Entries that need a scan are searched only within the limit, and only if the request sets one or has no others.
    pub fn sweep(
        local: &LocalNode,
        request: SweepRequest,
        indicators: Vec<Indicator>,
    ) -> Result<Self, SearchError> {
        let scope = Scope::new(request.from, request.to, request.sources, request.default_sources)?;
        let of = |indicators: Vec<Indicator>, must_scan: bool| Self {
            text: format!(
                "(a sweep of {} indicators)",
                indicators.iter().filter(|it| it.doubt.is_none()).count()
            ),
            must_scan,
            scan_limit: request.max_scan_bytes.unwrap_or(local.config.scan_limit_bytes),
            lane: match must_scan {
                false if indicators.len() <= MOST_INDICATORS_OF_A_HUNT => Lane::Quick,
                false if local.catalog.format() >= SEVENTH => Lane::Sweep,
                _ => Lane::Background,
            },
            probe_weight: probe_weight(indicators.len()),
            tuning: request.tuning,
            hold: request.hold.clone(),
            ..Self::new(local, scope.clone(), Goal::Sweep(indicators), request.principal.clone())
        };
        let scans: Vec<bool> =
            indicators.iter().map(|it| Plan::new(&it.to_index_expr()).must_scan()).collect();
        let all_entries_scan = indicators.iter().zip(&scans).all(|(it, &scans)| scans || it.doubt.is_some());
        if !scans.contains(&true) || all_entries_scan {
            return Ok(of(indicators, scans.contains(&true)));
        }
        if let Some(limit) = request.max_scan_bytes {
            let whole = of(indicators.clone(), true);
            // Only a confirmed snapshot may refuse it.
            if whole
                .select(local.catalog.latest())
                .ok()
                .is_none_or(|it| whole.cost(&it, 1).log_bytes <= limit)
            {
                return Ok(whole);
            }
        }
        let (mut skipped, mut indexed) = (Vec::new(), Vec::new());
        for (indicator, scans) in indicators.into_iter().zip(scans) {
            if scans { skipped.push((indexed.len() as u32, indicator)) } else { indexed.push(indicator) }
        }
        Ok(Self { skipped, ..of(indexed, false) })
    }

    /// Asks for those `records` of a file, or of every file, whose times lie in `time`.
    pub fn context(
        local: &LocalNode,
        request: &ContextRequest,
        file: Option<FileId>,
        records: Range<u64>,
        time: TimeRange,
    ) -> Self {
        // `*` passes over asides.
        let filter = match records.start >= FIRST_ASIDE {
            true => spoor_query::parse("/./").expect("it is a query").filter,
            false => Expr::TRUE,
        };
        let goal = Goal::Lines(LineGoal {
            fields: if request.fields { Fields::All } else { Fields::None },
            within: Some((file, records)),
            ..LineGoal::default()
        });
        let (sources, default_sources) =
            (Some(vec![request.source.clone()]), request.default_sources.clone());
        let scope = Scope { time, sources, default_sources, not_before: BTreeMap::new() };
        Self {
            text: "(surrounding lines)".into(),
            plans: [Plan::new(&filter)].into(),
            filters: vec![filter],
            ..Self::new(local, scope, goal, request.principal.clone())
        }
    }

    /// The same question, for the lines after the cursor's.
    pub fn after(mut self, cursor: Cursor) -> Self {
        self.scope.time.to = self.scope.time.to.min(TimeRange::at(cursor.last.time).to);
        if let Goal::Lines(goal) = &mut self.goal {
            goal.below = Some(cursor.last.clone());
        }
        Self { cursor: Some(cursor), ..self }
    }

    pub fn time(&self) -> TimeRange {
        self.scope.time
    }

    pub fn is_confined(&self) -> bool {
        self.scope.default_sources.is_some()
    }

    /// Roughly what it takes in memory, with its copies in the job and the answer.
    pub fn memory_bytes(&self) -> usize {
        let indicators = if let Goal::Sweep(indicators) = &self.goal { &indicators[..] } else { &[] };
        let listed: usize =
            indicators.iter().chain(self.skipped.iter().map(|(_, it)| it)).map(Indicator::memory_bytes).sum();
        let lookups: usize = self.plans.iter().map(Plan::lookups).sum();
        4 * self.text.len() + 2 * listed + LOOKUP_BYTES * lookups
    }

    /// False if it may stop at its limit, or count blocks by their rows.
    pub fn reads_all_it_finds(&self) -> bool {
        match &self.goal {
            Goal::Lines(goal) => goal.limit.is_none() && goal.within.is_none(),
            Goal::Aggregate { pipeline, .. } => {
                self.filters != [Expr::TRUE] || !takes_unread(pipeline, TimeRange::at(Timestamp(0)))
            }
            Goal::Sweep(_) | Goal::Misreadings(_) => true,
        }
    }

    pub fn first_demand(&self) -> Demand {
        match self.goal {
            Goal::Lines(LineGoal { limit: Some(limit), .. }) => Demand::Lines(limit),
            _ => Demand::All,
        }
    }

    fn asked(&self) -> AskedRange {
        AskedRange { time: self.scope.time, is_later_page: self.cursor.is_some() }
    }

    fn select_sources(&self, snapshot: &Snapshot, named: &Origins) -> Result<Selected, SearchError> {
        let mut states: Vec<&SourceState> = match &self.scope.sources {
            None => snapshot.sources().filter(|state| self.scope.is_default(&state.source.name)).collect(),
            Some(names) => {
                let is_hidden =
                    |name| self.scope.default_sources.as_ref().is_some_and(|all| !rights_cover(all, name));
                names
                    .iter()
                    .map(
                        |name: &String| {
                            if is_hidden(name) { Err(no_source(name)) } else { source_named(snapshot, name) }
                        },
                    )
                    .collect::<Result<_, _>>()?
            }
        };
        if states.is_empty() {
            check_rights(snapshot, self.scope.default_sources.as_ref())?;
        }
        states.retain(|state| named.include(&state.source.name, ""));
        if states.is_empty() && !named.are_all() {
            return Err(SearchError::NotFound(
                "no source that is searched has such a name as `@source` asks for".into(),
            ));
        }
        let job_source = |state: &SourceState| {
            let source = &state.source;
            let filter =
                self.filter_of_source.as_ref().map_or(Some(0), |filters| filters.get(&source.id).copied())?;
            let bound = self
                .scope
                .not_before
                .get(&source.id)
                .map_or(state.retained_from, |it| state.retained_from.max(*it));
            let time = TimeRange { from: bound, to: Timestamp::MAX };
            let only_guesses = state.only_guesses_before.map(|to| TimeRange { to, ..time });
            let expired = TimeRange { from: Timestamp::MIN, to: bound };
            Some((
                source.id,
                JobSource {
                    name: source.name.as_str().into(),
                    url: source.url.clone(),
                    access: source.settings.access.clone(),
                    time,
                    only_guesses: only_guesses.filter(|it| !it.is_empty()),
                    ceded: Vec::new(),
                    filter,
                    expired: Some(expired).filter(|it| !it.is_empty()),
                },
            ))
        };
        let mut sources: BTreeMap<_, _> = states.into_iter().filter_map(job_source).collect();
        let repeats = repeats::among(snapshot, &sources);
        let only_for = (!repeats.is_empty()).then(|| self.asked());
        if let Some(asked) = only_for {
            sources.values_mut().for_each(|source| source.narrow(asked));
            repeats::divide(&repeats, &mut sources);
        }
        let bound = |id: &SourceId| Some((*id, snapshot.source(*id)?.searchable_from()));
        let bounds = sources.keys().filter_map(bound).filter(|(_, bound)| *bound > Timestamp::MIN).collect();
        Ok(Selected { list: Arc::new(SourceList::new(sources)), only_for, bounds })
    }

    pub fn select(&self, snapshot: Arc<Snapshot>) -> Result<Selection, SearchError> {
        let origins = Vec::from_iter(self.origins.iter().map(|it| by_every_name(it, &snapshot)));
        let [named, files] = Origins::by_source_and_by_file(&origins);
        let select = || self.select_sources(&snapshot, &named);
        let selected = match named.are_all() && self.filter_of_source.is_none() {
            true => self.known_sources.get_or_select((&self.scope, self.asked()), &snapshot, select)?,
            false => Arc::new(select()?),
        };
        let sources = selected.within(self.asked());
        let (segments, lost) = self.select_segments(&snapshot, &sources);
        let mut job = Job {
            index_url: self.index_url.clone(),
            filters: self.filters.clone(),
            sources,
            files,
            goal: self.goal.clone(),
            tells_purposes: self.format >= SIXTH,
        };
        if let (false, Goal::Aggregate { counted_address, .. }) = (job.is_counted_by_index(), &mut job.goal) {
            *counted_address = None;
        }
        let encoded = job.encode();
        let is_expiring = |id| self.expiring.contains(id) && job.sources.contains_key(id);
        let expiring = self.scope.not_before.iter().filter(|(id, _)| is_expiring(*id));
        let expiring = expiring.map(|(id, bound)| (*id, *bound)).collect();
        Ok(Selection {
            snapshot,
            sources: job.sources,
            selected,
            time: self.scope.time,
            asked_to: self.asked_to,
            expiring,
            segments,
            lost,
            job: encoded,
            is_counted_from_index: self.uses_summaries
                || matches!(job.goal, Goal::Aggregate { counted_address: Some(_), .. }),
            confined: self.is_confined(),
        })
    }

    /// Those to probe, and those that are lost.
    fn select_segments(
        &self,
        snapshot: &Arc<Snapshot>,
        sources: &JobSources,
    ) -> (Groups, Vec<Arc<SegmentMeta>>) {
        let wanted = |id| sources.reach(id);
        let has_lines = |segment: &Segment| {
            let (meta, unrebuilt) = (&segment.meta, snapshot.unrebuilt(segment));
            let has_lines_of = |&id: &SourceId| {
                unrebuilt.times(id).any(|time| time.overlaps(wanted(id).intersect(meta.time)))
            };
            meta.time.overlaps(self.scope.time) && unrebuilt.sources_among(&meta.sources).any(has_lines_of)
        };
        let (mut selected, mut lost) = (Vec::new(), Vec::new());
        for group in self.groups.of(snapshot).groups().filter(|group| group.time.overlaps(self.scope.time)) {
            let odd = group.odd().filter(|segment| has_lines(segment));
            lost.extend(odd.filter(|segment| segment.is_lost()).map(|segment| segment.meta.clone()));
            selected.push(
                group.select(self.scope.time, wanted, |segment| !segment.is_lost() && has_lines(segment)),
            );
        }
        (selected.into_iter().collect(), lost)
    }
}

pub fn source_named<'a>(snapshot: &'a Snapshot, name: &str) -> Result<&'a SourceState, SearchError> {
    snapshot.source_named(name).ok_or_else(|| no_source(name))
}

/// Refuses a caller whose rights fit no source, since an empty answer would pass for "not in the logs". The refusal is
/// the same whatever other sources there are.
pub fn check_rights(snapshot: &Snapshot, rights: Option<&BTreeSet<String>>) -> Result<(), SearchError> {
    let Some(rights) = rights else { return Ok(()) };
    let names = snapshot.sources().map(|state| &state.source.name);
    let (apart, usual): (Vec<_>, Vec<_>) =
        names.filter(|name| rights_cover(rights, name)).partition(|name| name.starts_with('_'));
    if !usual.is_empty() {
        return Ok(());
    }
    let listed = Vec::from_iter(rights.iter().map(|it| format!("`{it}`"))).join(", ");
    Err(SearchError::NotFound(match apart.first() {
        Some(name) => format!(
            "of your rights ({listed}) only `{name}` fits a source, and that is searched only when it is named"
        ),
        None => format!(
            "your rights ({listed}) fit no source, so nothing would be searched; ask an administrator to check them"
        ),
    }))
}

fn no_source(name: &str) -> SearchError {
    SearchError::NotFound(format!("there is no source named `{name}`"))
}

fn regex_bytes(filters: &[Expr]) -> Result<usize, SearchError> {
    filters.iter().try_fold(0, |bytes, filter| match bytes + filter.regex_bytes() {
        bytes @ ..=MAX_REGEX_BYTES => Ok(bytes),
        _ => Err(SearchError::TooLarge(format!(
            "its regular expressions take over {} MiB once compiled",
            MAX_REGEX_BYTES >> 20
        ))),
    })
}

type Filters = (Vec<Expr>, Option<BTreeMap<SourceId, usize>>);

/// Most sources read a rule alike, and sources with one filter share a probe.
fn distinct_filters(by_source: BTreeMap<SourceId, Expr>, also: &Expr) -> Result<Filters, SearchError> {
    let (mut filters, mut places) = (Vec::new(), BTreeMap::new());
    for (source, filter) in by_source {
        let filter = Expr::all([filter, also.clone()]);
        let place = filters.iter().position(|known| *known == filter).unwrap_or(filters.len());
        if place == filters.len() {
            filters.push(filter);
        }
        places.insert(source, place);
    }
    regex_bytes(&filters)?;
    for filter in &filters {
        Matcher::new(filter).map_err(|error| SearchError::Invalid(error.to_string()))?;
    }
    Ok((filters, Some(places)))
}

/// Whether the index knows enough of an address's lines to make the table: their number, and either the
/// times of the first and last or how they are spread over sources and time.
fn needs_no_lines(pipeline: &Pipeline) -> bool {
    let Pipeline::Aggregate { aggregate: Aggregate { by, measures }, .. } = pipeline else { return false };
    if by.is_empty() {
        return takes_unread(pipeline, TimeRange::ALL);
    }
    by.iter().all(|key| matches!(key, Key::Bucket(_) | Key::Value(Input::Source)))
        && measures.iter().all(|measure| measure.function == Function::Count)
}

impl Selection {
    /// Those of its sources that may owe it a gap or a warning, other than for their retention.
    pub fn unusual_sources(&self) -> impl Iterator<Item = &SourceState> + Clone {
        self.snapshot.unusual_sources().filter(|state| self.sources.contains_key(&state.source.id))
    }

    /// Where retention lets its sources be searched from, of those that have a bound.
    pub fn bounds(&self) -> &[(SourceId, Timestamp)] {
        &self.selected.bounds
    }

    pub fn name(&self, source: SourceId) -> Arc<str> {
        self.sources.get(&source).map(|source| source.name.clone()).unwrap_or_default()
    }
}
