//! Starts the real search, with tasks for worker processes, and judges its answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use spoor_catalog::Catalog;
use spoor_model::TimeRange;
use spoor_net::{Services, Transport};
use spoor_query::Row;
use spoor_search::{
    Config, Event, GapCode, Line, Opener, OwnReads, SearchError, SearchRequest, Searcher, Uncovered,
};
use spoor_simulation::WorkerTasks;
use spoor_store::Store;
use tokio::time::Instant;

use crate::excuses::{Objects, Outage};
use crate::history::{History, Versions};
use crate::logs::{COMMON_WORD, FileName, INDEX_URL, Version, open, source_name};
use crate::world::{Node, World};

/// For a page on a node that reaches the store, whatever has become of its peers.
const PAGE_TIME_MAX: Duration = Duration::from_secs(15);

/// Each text of a file has a user of its own. The segments' summaries answer this.
const COUNT_OF_EACH_FILE: &str = "* | stats count, min(@time) as first by @source, user";

pub fn start(
    world: &World,
    catalog: Catalog,
    transport: Arc<dyn Transport>,
    services: &Services,
    store: Store,
) -> Searcher {
    let opener: Opener = Arc::new(move |url, _| Ok(open(&store, url)));
    let threads = [(); 2].map(|()| vec![tokio::runtime::Handle::current()]);
    // Without them, even slices as small as these go to workers.
    let own_reads = world.one_in(2).then(|| OwnReads { opener: opener.clone(), threads });
    // Merges and routers come so soon here that few segments are left to filters.
    let config = Config { own_reads, filtered_segments_min: 1, ..Config::default() };
    Searcher::start(catalog, transport, services, INDEX_URL, Arc::new(WorkerTasks(opener)), config)
}

#[derive(Default)]
pub struct Answer {
    pub lines: Vec<Line>,
    pub gaps: Vec<Uncovered>,
}

/// For every line, at times in pages, or for the user of one file. The lines of all are then counted too.
pub async fn search(world: &World, node: &Node) -> Result<()> {
    let saved = world.history.lock().saved.clone();
    let hunted = world.pick(&Vec::from_iter(saved.clone())).filter(|_| !world.one_in(4));
    let query = hunted.map_or(COMMON_WORD.into(), |(name, version)| name.user(version.generation));
    let limit = world.one_in(3).then(|| if hunted.is_some() { 3 } else { 100 + world.below(200) });
    check_answer(world, node, saved.clone(), hunted, (query, limit)).await?;
    if hunted.is_none() {
        check_answer(world, node, saved, None, (COUNT_OF_EACH_FILE.into(), None)).await?;
    }
    Ok(())
}

async fn check_answer(
    world: &World,
    node: &Node,
    mut saved: Versions,
    hunted: Option<(FileName, Version)>,
    (query, limit): (String, Option<u64>),
) -> Result<()> {
    let began = Instant::now();
    let probes_saved = || node.searcher.metrics().filters.probes_saved;
    let saved_before = probes_saved();
    let Some(mut answer) = ask(world, node, query, limit).await? else {
        world.note("unanswered", &node.catalog.me().address);
        return Ok(());
    };
    if let Some((name, version)) = hunted {
        // A file that is rewritten has another user.
        let is_still_there = world.history.lock().landed[&name].generation == version.generation;
        saved.retain(|other, _| *other == name && is_still_there);
    }
    let latest = node.catalog.latest();
    saved.retain(|name, _| latest.source(name.source).is_some());
    // A source that is removed between two pages is missing from the second.
    answer.lines.retain(|line| latest.source_named(&line.source).is_some());
    answer.gaps.retain(|gap| latest.source_named(&gap.source).is_some());
    judge(world, &saved, &answer, began)?;
    if probes_saved() > saved_before {
        world.note("filters used", probes_saved() - saved_before);
    }
    let kind = if answer.gaps.is_empty() { "complete answers" } else { "partial answers" };
    world.note(kind, format_args!("{} lines, {:?}", answer.lines.len(), answer.gaps.first()));
    Ok(())
}

fn is_for_lost_files(gap: &Uncovered) -> bool {
    gap.code == GapCode::FilesFailed
}

/// Once all is indexed and nothing fails, the only gaps are for versions that were overwritten with no copy.
pub async fn check_finds_exactly(world: &World, node: &Node, landed: &Versions) -> Result<()> {
    let answer =
        ask(world, node, COMMON_WORD.into(), None).await?.context("the last search got no answer")?;
    ensure!(answer.gaps.iter().all(is_for_lost_files), "the last search left out {:?}", answer.gaps);
    let found = judge(world, landed, &answer, Instant::now())?;
    let history = world.history.lock();
    let present =
        |files: &Versions| Vec::from_iter(files.clone().into_iter().filter(|it| !history.is_succeeded(it.0)));
    ensure!(present(&found) == present(landed), "the last search found other files than landed");
    for line in &answer.lines {
        let is_gone = history.is_succeeded(origin_of(&history, line)?.0);
        ensure!(line.gone == is_gone && !line.gone_unknown, "wrongly marked: {line:?}");
    }
    Ok(())
}

/// What a search for every line finds, whatever its gaps.
pub async fn every_version(world: &World, node: &Node) -> Result<Versions> {
    let answer = ask(world, node, COMMON_WORD.into(), None).await?.context("the search got no answer")?;
    let files = by_file(&world.history.lock(), &answer.lines)?.into_iter();
    Ok(files
        .map(|(name, (generation, records))| (name, Version { generation, lines: records.len() as u32 }))
        .collect())
}

/// All pages. `None` if the node said that it cannot answer.
async fn ask(world: &World, node: &Node, query: String, limit: Option<u64>) -> Result<Option<Answer>> {
    let (mut answer, mut request) = (Answer::default(), SearchRequest { query, limit, ..Default::default() });
    loop {
        let began = Instant::now();
        let (address, is_first_page) = (&node.catalog.me().address, request.cursor.is_none());
        let unanswered = |error: String, lines: &[Line]| {
            let is_excused = world.outages.lock().excuse_error(&error, address, is_first_page, began);
            ensure!(is_excused, "nothing excuses that a search on {address} failed: {error}");
            if error == SearchError::SnapshotCollected.to_string() {
                world.note("lost snapshots", address);
            }
            by_file(&world.history.lock(), lines).map(|_| None)
        };
        let mut events = match node.searcher.search(request.clone()).await {
            Ok(events) => events,
            Err(error) => return unanswered(error.to_string(), &answer.lines),
        };
        let mut has_unknown_marks = false;
        let summary = loop {
            match events.next().await.context("an answer ended without a summary")? {
                Event::Line(line) => {
                    has_unknown_marks |= line.gone_unknown;
                    answer.lines.push(line);
                }
                Event::Row { values } => answer.lines.extend(counted_lines(&world.history.lock(), &values)?),
                Event::Summary(summary) => break summary,
                Event::Error { error } => return unanswered(error, &answer.lines),
                _ => {}
            }
        };
        if has_unknown_marks {
            let is_excused = world.outages.lock().excuse_unreadable_catalog(address, began);
            ensure!(
                is_excused && !summary.warnings.is_empty(),
                "{address} left marks out for nothing, or in silence"
            );
            world.note("unknown marks", address);
        }
        if request.query == COUNT_OF_EACH_FILE && summary.lines > 0 && summary.stats.blocks == 0 {
            world.note("counts from summaries", summary.lines);
        }
        let was_at_work = |outage| world.outages.lock().was_at_work(outage, began);
        let is_collected = summary.uncovered.iter().any(|gap| gap.code == GapCode::IndexMissing)
            && !was_at_work(Outage::Lies(Objects::Segments));
        ensure!(request.cursor.is_none() || !is_collected, "a page of a collected snapshot was not refused");
        let took = began.elapsed();
        ensure!(
            took <= PAGE_TIME_MAX
                || [Outage::Store, Outage::Lies(Objects::Catalog), Outage::Pause]
                    .into_iter()
                    .any(was_at_work),
            "a search on {} waited {took:?} for its peers",
            node.catalog.me().address
        );
        answer.gaps.extend(summary.uncovered.into_iter().filter(|gap| gap.code != GapCode::Limit));
        request.cursor = summary.cursor;
        if request.cursor.is_none() {
            return Ok(Some(answer));
        }
    }
}

/// Those that a row of [`COUNT_OF_EACH_FILE`] stands for, so that a count is judged as a search for them is.
fn counted_lines(history: &History, row: &Row) -> Result<Vec<Line>> {
    let mut texts = (history.landed.iter())
        .flat_map(|(&name, last)| (name.successor..=last.generation).map(move |it| (name, it)));
    let is_it = |(name, generation): &(FileName, u32)| {
        row["user"] == name.user(*generation)
            && row["@source"] == source_name(name.source)
            && row["first"] == name.time().to_string()
    };
    let (name, generation) = texts.find(is_it).with_context(|| format!("no such lines: {row:?}"))?;
    let line = |record| Line {
        source: source_name(name.source).into(),
        file: name.key().into(),
        record,
        time: name.time(),
        time_guessed: false,
        gone: false,
        gone_unknown: false,
        version: Default::default(),
        raw: name.line(generation, record as u32),
        raw_base64: None,
        fields: None,
        fields_cut: false,
    };
    Ok((1..=row["count"].as_u64().context("a row has no count")?).map(line).collect())
}

/// The file and the generation that wrote it.
fn origin_of(history: &History, line: &Line) -> Result<(FileName, u32)> {
    let has_its_key = |name: &FileName| name.key() == *line.file && source_name(name.source) == *line.source;
    let files = history.landed.iter().filter(|(name, _)| has_its_key(name));
    let mut generations =
        files.flat_map(|(&name, last)| (name.successor..=last.generation).map(move |it| (name, it)));
    let origin =
        generations.find(|(name, generation)| name.line(*generation, line.record as u32) == line.raw);
    origin.with_context(|| format!("no such line: {line:?}"))
}

/// Each file's generation and records, unless a line is false or given twice.
fn by_file(history: &History, lines: &[Line]) -> Result<BTreeMap<FileName, (u32, BTreeSet<u64>)>> {
    let mut files = BTreeMap::<FileName, (u32, BTreeSet<u64>)>::new();
    for line in lines {
        let (name, generation) = origin_of(history, line)?;
        let (first, records) = files.entry(name).or_insert((generation, BTreeSet::new()));
        ensure!(*first == generation && records.insert(line.record), "an answer has a line twice: {line:?}");
    }
    Ok(files)
}

/// No line is false or given twice, and each file is one whole published version, no older than `saved`, unless
/// its time lies in a gap that a fault explains. Gives the whole files.
fn judge(world: &World, saved: &Versions, answer: &Answer, began: Instant) -> Result<Versions> {
    let history = world.history.lock();
    let files = by_file(&history, &answer.lines)?;
    let mut excused = BTreeSet::<FileName>::new();
    for gap in &answer.gaps {
        let is_named = |name: &FileName| {
            source_name(name.source) == gap.source && (gap.from..gap.to).contains(&name.time())
        };
        let named = history.landed.iter().filter(|(name, _)| is_named(name));
        if is_for_lost_files(gap) {
            let lost =
                history.lost_under(&gap.source, TimeRange { from: gap.from, to: gap.to }, &gap.reason)?;
            excused.extend(lost.into_iter().filter(|name| !files.contains_key(name)));
        } else if world.outages.lock().excuse(&gap.reason, began) {
            excused.extend(named.map(|(name, _)| name));
        } else {
            let is_blamed = |(name, now): &(&FileName, &Version)| {
                let has_changed = **now != Version::FIRST || history.is_succeeded(**name);
                let is_outdated = has_changed && saved.get(name) != Some(now);
                gap.code == GapCode::FileChanged
                    && gap.file == Some(name.key())
                    && (is_outdated || history.may_be_lost(**name))
            };
            let blamed = Vec::from_iter(named.filter(is_blamed).map(|(name, _)| *name));
            ensure!(!blamed.is_empty(), "nothing excuses {gap:?}");
            excused.extend(blamed);
        }
    }
    // A store that denies a file makes it seem gone.
    let may_be_misled = world.outages.lock().has_been(Outage::Lies(Objects::Logs));
    for line in answer.lines.iter().filter(|line| line.gone && !may_be_misled) {
        ensure!(history.is_succeeded(origin_of(&history, line)?.0), "marked, but in its file: {line:?}");
    }

    let mut found = Versions::new();
    for (name, (generation, records)) in files.into_iter().filter(|(name, _)| !excused.contains(name)) {
        let version = Version { generation, lines: records.len() as u32 };
        let is_whole =
            records.last() == Some(&version.lines.into()) && history.may_be_published(name, version);
        ensure!(is_whole, "an answer has lines {records:?} of {name:?}");
        found.insert(name, version);
    }
    for (name, version) in saved.iter().filter(|(name, _)| !excused.contains(name)) {
        let visible = found.get(name);
        ensure!(visible >= Some(version), "{name:?} was saved as {version:?}, but an answer has {visible:?}");
    }
    Ok(found)
}
