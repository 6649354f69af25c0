//! Reading recorded alerts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::{BoxStream, Stream};
use futures::{StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Catalog, RecordedBatch, Snapshot};
use spoor_model::{Level, SourceId, TimeRange, Timestamp};
use spoor_rules::{EVERY_SOURCE, Window};

use crate::batch::{Counted, Entry, LineText, Place, RuleKey, Section, SectionRef, overlaps, sections_of};
use crate::destination::Stored;
use crate::destination::former::{FormerDelivery, FormerDestination};
use crate::destination::lane_key::LaneKey;
use crate::error::{AlertsError, Result};
use crate::held::Account;
use crate::read_ahead::read_ahead;
use crate::spans::{self, Sought};
use crate::stored::Backend;
use crate::triage::{Reader, Reason, State, Status, Touches, TriageEvent};
use crate::{DeliveryState, RuleBook};

/// The default is every alert, in the order recorded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AlertFilter {
    pub rule: Option<String>,
    /// By name or pattern, removed sources included. An empty list allows none.
    pub sources: Option<Vec<String>>,
    /// Leaves out the alerts of a removed source whose name another has had since, and those that counted its matches.
    /// Rights to the name are to that other.
    pub without_namesakes: bool,
    pub min_level: Option<Level>,
    pub historical: Option<bool>,
    /// Only those of this group of like alerts.
    pub group: Option<String>,
    /// Only those that this destination takes.
    pub destination: Option<String>,
    /// Only those that no destination takes, or was sent before it was removed.
    pub unrouted: bool,
    pub status: Option<Status>,
    /// Empty for nobody.
    pub assignee: Option<String>,
    /// Recorded at this time or later.
    pub since: Option<Timestamp>,
    /// `FIRST..LAST`, two `cursor`s or places, both included. A notification names its alerts so.
    pub range: Option<String>,
    /// Go on after the alert that had this `cursor`.
    pub cursor: Option<String>,
    pub newest_first: bool,
    pub limit: Option<u64>,
    /// After the alerts recorded so far, wait for more.
    pub follow: bool,
    // Off by default, because a store may be wrong for a moment. It saves 45 s in a listing that meets damage. Give it
    // where a person is waiting. See journal/unreadable-alerts.md.
    /// Give stand-ins at once for alerts that cannot be read.
    pub no_wait: bool,
}

impl AlertFilter {
    fn allows_state(&self, state: &State) -> bool {
        self.status.is_none_or(|status| status == state.status())
            && self.assignee.as_ref().is_none_or(|name| name == state.assignee.unwrap_or_default())
    }

    fn allows_source(&self, name: &str) -> bool {
        self.sources.as_ref().is_none_or(|names| overlaps(names, name))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedAlert {
    pub id: String,
    /// The rule's ID.
    pub rule: String,
    /// Shared with the rule's other alerts, as are the tags and the author, since each may take megabytes.
    pub title: Arc<str>,
    pub level: Level,
    pub tags: Arc<[String]>,
    pub author: Option<Arc<str>>,
    pub rule_version: u32,
    pub source: String,
    pub file: String,
    pub record: u64,
    pub time: Timestamp,
    /// Of a plain match. Releases before format 4 did not record it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub time_guessed: bool,
    pub recorded_at: Timestamp,
    pub historical: bool,
    pub raw: LineText,
    /// What a counting rule found. The line is one of the window's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window: Option<Window>,
    /// The entry of a watched list, as it was listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub indicator: Option<String>,
    /// Its row, object or line of the list's file. Or a scheduled rule's row, or the fields that it gave its line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row: Option<serde_json::Value>,
    /// This stands for all the entry's old lines. The line is the newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flood: Option<crate::Flood>,
    /// The times that a scheduled rule searched. An alert on a row has no `file`, and the period's end for its `time`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period: Option<TimeRange>,
    /// This stands for the period's rows beyond the limit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more_rows: bool,
    /// Of a rule with `first_seen`: each field, with the value that is new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_seen: Option<serde_json::Map<String, serde_json::Value>>,
    /// Why those values may have been seen before all the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed: Option<String>,
    /// The sources of the matches in `window` or `flood`, or those searched for `period` or `first_seen`. Empty if they are not known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub counted_sources: Vec<String>,
    /// The time of a match in `window` is a guess.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub times_guessed: bool,
    /// This stands in for an alert that cannot be read now. `raw` says why.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unreadable: bool,
    /// By destination, as last saved. One that this alert is not for is left out.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub delivery: BTreeMap<String, DeliveryState>,
    /// The same for destinations that have been removed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former_delivery: BTreeMap<String, FormerDelivery>,
    /// No destination takes it, or has been sent it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unrouted: bool,
    /// Like alerts share it, if their rule has `dedup`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// For how long one message stands for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_seconds: Option<u32>,
    /// None in a message, and if its history is lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<Status>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assignee: Option<String>,
    /// Only if it was looked up by its ID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub history: Vec<TriageEvent>,
    pub cursor: String,
}

impl Section {
    pub fn into_alerts(
        self,
        at: SectionRef,
    ) -> impl DoubleEndedIterator<Item = ListedAlert> + ExactSizeIterator {
        let unreadable = self.is_stand_in();
        let Self { rule, source, entries, groups } = self;
        let (title, tags) = (Arc::<str>::from(&*rule.title), Arc::<[String]>::from(&*rule.tags));
        let author = rule.author.as_deref().map(Arc::<str>::from);
        entries.into_iter().enumerate().map(
            move |(index, Entry { id, file, record, time, raw, counted, .. })| {
                let group = groups.0.get(index).copied().flatten();
                let (listing, of_period) = (counted.listing(), counted.period());
                let first = counted.first_sighting();
                let first_seen = first.map(|it| {
                    it.values.iter().cloned().map(|(field, value)| (field, value.into())).collect()
                });
                let unconfirmed = counted.unconfirmed().cloned();
                let time_guessed = first.is_some_and(|it| it.time_guessed)
                    || matches!(counted, Counted::NothingAtAGuessedTime)
                    || listing.is_some_and(|it| it.time_guessed)
                    || of_period.is_some_and(|it| it.time_guessed);
                let row = listing
                    .map(|it| serde_json::from_str(&it.row).unwrap_or_else(|_| it.indicator.as_str().into()))
                    .or_else(|| of_period?.row(&file, &raw));
                let (period, more_rows) =
                    (of_period.map(|it| it.time), of_period.is_some_and(|it| it.is_excess));
                let indicator = listing.map(|it| it.indicator.clone());
                let (flood, counted_sources) =
                    (listing.and_then(|it| Some(it.flood.as_ref()?.0)), counted.sources().to_vec());
                let (window, times_guessed) =
                    counted.into_window().map_or((None, false), |it| (Some(it.window), it.times_guessed));
                ListedAlert {
                    id: id.to_string(),
                    rule: rule.id.clone(),
                    title: title.clone(),
                    level: rule.level,
                    tags: tags.clone(),
                    author: author.clone(),
                    rule_version: rule.version,
                    source: source.clone(),
                    file,
                    record,
                    time,
                    time_guessed,
                    recorded_at: at.recorded_at,
                    historical: at.label.historical,
                    raw,
                    window: window.map(Window::shown),
                    indicator,
                    row,
                    flood,
                    period,
                    more_rows,
                    first_seen,
                    unconfirmed,
                    counted_sources,
                    times_guessed,
                    unreadable,
                    delivery: BTreeMap::new(),
                    former_delivery: BTreeMap::new(),
                    unrouted: false,
                    status: None,
                    reason: None,
                    assignee: None,
                    history: Vec::new(),
                    group: group.map(|it| format!("{:016x}", it.key)),
                    group_seconds: group.map(|it| it.seconds),
                    cursor: format!("{}.{index}", at.place),
                }
            },
        )
    }
}

/// An alert's place in the one order of all alerts.
type Mark = (Place, usize);

/// Reads `BATCH.SECTION.ENTRY`, or `BATCH.SECTION` for the entry `otherwise`.
pub(crate) fn parse_mark(text: &str, otherwise: usize) -> Result<Mark> {
    let parse = || match text.split('.').collect::<Vec<_>>()[..] {
        [batch, section, ref entry @ ..] if entry.len() < 2 => Some((
            Place { batch: batch.parse().ok()?, section: section.parse().ok()? },
            entry.first().map_or(Some(otherwise), |entry| entry.parse().ok())?,
        )),
        _ => None,
    };
    parse().ok_or_else(|| AlertsError::Invalid(format!("`{text}` is not the cursor of an alert")))
}

pub(crate) struct Selection {
    filter: AlertFilter,
    rule: Option<RuleKey>,
    destinations: Vec<Stored>,
    former_destinations: Vec<FormerDestination>,
    /// Sources known not to be wanted. The name of any other is only in its sections, as it may have been removed.
    other_sources: BTreeSet<SourceId>,
    /// It tells who holds each name, if namesakes are left out. A source that is added while alerts are followed passes.
    names: Option<Snapshot>,
    /// Both included, but for `skipped`.
    first: Mark,
    last: Mark,
    skipped: Option<Mark>,
}

impl Selection {
    pub fn new(filter: AlertFilter, snapshot: &Snapshot) -> Result<Self> {
        if filter.follow && filter.newest_first {
            return Err(AlertsError::Invalid("alerts cannot be followed newest first".to_owned()));
        }
        let (mut first, mut last) = ((Place::default(), 0), (Place { batch: u64::MAX, section: 0 }, 0));
        if let Some(range) = &filter.range {
            let (from, to) = range.split_once("..").unwrap_or((range, range));
            (first, last) = (parse_mark(from, 0)?, parse_mark(to, usize::MAX)?);
        }
        let skipped = filter.cursor.as_deref().map(|cursor| parse_mark(cursor, 0)).transpose()?;
        match skipped {
            Some(mark) if filter.newest_first => last = last.min(mark),
            Some(mark) => first = first.max(mark),
            None => {}
        }
        let others = snapshot.sources().filter(|state| !filter.allows_source(&state.source.name));
        let other_sources = others.map(|state| state.source.id).collect();
        let destinations = Stored::all(snapshot)?;
        if let Some(name) = &filter.destination
            && destinations.iter().all(|it| it.destination.name != *name)
        {
            return Err(AlertsError::NotFound(format!("there is no destination `{name}`")));
        }
        Ok(Self {
            destinations,
            former_destinations: FormerDestination::all(snapshot)?,
            rule: filter.rule.as_deref().map(RuleKey::of),
            other_sources,
            names: filter.without_namesakes.then(|| snapshot.clone()),
            first,
            last,
            skipped,
            filter,
        })
    }

    pub fn wants(&self, section: &SectionRef) -> bool {
        let SectionRef { label, place, recorded_at, .. } = section;
        label.alerts
            && (self.first.0..=self.last.0).contains(place)
            && self.rule.is_none_or(|rule| rule == label.rule)
            && !self.other_sources.contains(&label.source)
            && self.filter.min_level.is_none_or(|level| label.level >= level)
            && self.filter.historical.is_none_or(|historical| historical == label.historical)
            && self.filter.since.is_none_or(|since| *recorded_at >= since)
            && self.filter.destination.as_ref().is_none_or(|name| self.takers(section).any(|it| it == name))
            && !(self.filter.unrouted && self.takers(section).next().is_some())
    }

    fn takers(&self, section: &SectionRef) -> impl Iterator<Item = &String> {
        let destinations = self.destinations.iter().map(|it| &it.destination);
        destinations.filter(|it| LaneKey::of(section, it).is_some()).map(|it| &it.name)
    }

    fn with_delivery(&self, at: &SectionRef, entry: u64, mut alert: ListedAlert) -> ListedAlert {
        for Stored { destination, cursor, .. } in &self.destinations {
            let state = cursor.state_of_entries(at, entry, entry, destination);
            alert.delivery.extend(state.map(|state| (destination.name.clone(), state)));
        }
        for (name, state) in
            self.former_destinations.iter().filter_map(|it| Some((it.name(), it.state_of(at, entry)?)))
        {
            alert
                .former_delivery
                .entry(name.to_owned())
                .and_modify(|it| *it = state.max(*it))
                .or_insert(state);
        }
        let was_sent = alert.former_delivery.values().any(|it| *it == FormerDelivery::Delivered);
        ListedAlert { unrouted: alert.delivery.is_empty() && !was_sent, ..alert }
    }

    pub fn sought(&self) -> Sought {
        let AlertFilter { since, newest_first, .. } = self.filter;
        let positions = self.first.0.batch..self.last.0.batch.saturating_add(1);
        Sought { rule: self.rule, since, positions, newest_first }
    }

    /// What only the section itself can tell, beyond [`Self::wants`].
    pub fn allows(&self, at: &SectionRef, section: &Section) -> bool {
        if let Some(period) = section.entries.first().and_then(|it| it.counted.period()) {
            let names = if section.source == EVERY_SOURCE {
                &period.sources
            } else {
                std::slice::from_ref(&section.source)
            };
            // Namesakes are told by all the sources that were searched, for each alert.
            return names.iter().any(|name| self.filter.allows_source(name));
        }
        let holder = self.names.as_ref().and_then(|names| names.holder_of(&section.source));
        holder.is_none_or(|it| at.label.source >= it.source) && self.filter.allows_source(&section.source)
    }

    /// `touches` is None if the section's history is lost.
    pub fn alerts(&self, at: SectionRef, section: Section, touches: Option<&Touches>) -> Vec<ListedAlert> {
        if !self.allows(&at, &section) {
            return Vec::new();
        }
        self.among(&at, section.into_alerts(at.clone()).enumerate(), touches)
    }

    /// Takes alerts of a section that it [allows](Self::allows), each with its number there.
    pub fn among(
        &self,
        at: &SectionRef,
        alerts: impl DoubleEndedIterator<Item = (usize, ListedAlert)>,
        touches: Option<&Touches>,
    ) -> Vec<ListedAlert> {
        let holder = |name: &str| self.names.as_ref()?.holder_of(name);
        let is_wanted = |mark| (self.first..=self.last).contains(&mark) && Some(mark) != self.skipped;
        let alerts = alerts.filter(|(index, _)| is_wanted((at.place, *index)));
        let was_anothers = |name: &String| {
            name != EVERY_SOURCE && holder(name).is_some_and(|it| at.place.batch <= it.added_after)
        };
        let alerts = alerts.filter(|(_, alert)| !alert.counted_sources.iter().any(was_anothers));
        let untouched = Touches::default();
        let states = touches.unwrap_or(&untouched).states(at.matches);
        let alerts = alerts.filter(|(index, _)| self.filter.allows_state(&states[*index]));
        let alerts = alerts.map(|(index, alert)| ListedAlert {
            status: touches.map(|_| states[index].status()),
            reason: states[index].reason,
            assignee: states[index].assignee.map(str::to_owned),
            ..self.with_delivery(at, index as u64, alert)
        });
        let AlertFilter { group, unrouted, .. } = &self.filter;
        let alerts =
            alerts.filter(|it| (group.is_none() || it.group == *group) && (it.unrouted || !unrouted));
        if self.filter.newest_first { alerts.rev().collect() } else { alerts.collect() }
    }
}

pub(crate) async fn list(
    backend: Backend,
    book: RuleBook,
    filter: AlertFilter,
    account: Account,
) -> Result<BoxStream<'static, Result<ListedAlert>>> {
    let ledger = backend.catalog.confirmed_ledger().await?;
    let selection = Arc::new(Selection::new(filter, ledger.snapshot())?);
    let triage = Reader::new(&backend, ledger.snapshot())?;
    let limit = selection.filter.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
    let (after, through) = (selection.first.0.batch.saturating_sub(1), selection.last.0.batch);
    let (newest, no_wait) = (ledger.snapshot().alert_position(), selection.filter.no_wait);
    let of_listing = backend.with_one_wait();
    // A follower may run for weeks, so each later batch has a wait of its own.
    let backend_for = move |batch| {
        if no_wait {
            of_listing.without_waiting()
        } else if batch > newest {
            of_listing.with_one_wait()
        } else {
            of_listing.clone()
        }
    };
    let mut sections = spans::sections(backend.clone(), ledger, selection.sought());
    if selection.filter.follow && newest < through {
        let later = following(backend.catalog.clone(), after.max(newest))
            .try_take_while(move |batch| future::ok(batch.position <= through))
            .and_then(|batch| future::ready(sections_of(&batch)))
            .map_ok(|sections| stream::iter(sections).map(Result::Ok));
        sections = sections.chain(later.try_flatten()).boxed();
    }
    let picker = selection.clone();
    let sections = sections.try_filter(move |section| future::ready(picker.wants(section)));
    let sections = with_triage(sections.boxed(), triage, selection.clone());
    let sections = sections.map_ok(move |(at, touches)| (backend_for(at.place.batch), at, touches));
    Ok(read_ahead(sections, book, account)
        .map_ok(move |(held, at, section, touches)| {
            stream::iter(selection.alerts(at, section, touches.as_ref())).map(move |alert| {
                let _until_the_last = &held;
                Ok(alert)
            })
        })
        .try_flatten()
        .take(limit)
        .boxed())
}

/// A section, and its history unless that is lost.
type Triaged = (SectionRef, Option<Touches>);

/// Leaves out the sections in which no alert has the state that is wanted, so that they are never read.
fn with_triage(
    sections: BoxStream<'static, Result<SectionRef>>,
    triage: Reader,
    selection: Arc<Selection>,
) -> impl Stream<Item = Result<Triaged>> {
    stream::try_unfold((sections, triage, selection), async |(mut sections, mut triage, selection)| {
        let filter = &selection.filter;
        // An alert whose state is lost may need work, so it is listed with the open ones.
        let needs_state = filter.status == Some(Status::Closed) || filter.assignee.is_some();
        while let Some(section) = sections.try_next().await? {
            let touches = match needs_state {
                true => Some(triage.touches(section.place).await?),
                false => triage.touches_unless_lost(section.place).await?,
            };
            let has_one = |it: &Touches| it.states(section.matches).iter().any(|it| filter.allows_state(it));
            if touches.as_ref().is_none_or(has_one) {
                return Ok(Some(((section, touches), (sections, triage, selection))));
            }
        }
        Ok(None)
    })
}

fn following(catalog: Catalog, after: AlertPosition) -> BoxStream<'static, Result<RecordedBatch>> {
    let stretch = move |after: AlertPosition| {
        let catalog = catalog.clone();
        async move {
            catalog.changes().wait_for(|snapshot| snapshot.alert_position() > after).await.ok()?;
            let ledger = catalog.ledger();
            let through = ledger.snapshot().alert_position();
            Some((ledger.alert_batches(after).take((through - after) as usize).err_into(), through))
        }
    };
    stream::unfold(after, stretch).flatten().boxed()
}
