//! Counting against brute force: any measure, order of arrival and mix of live and historical files, with restarts,
//! lost windows, too little memory and files that are a day late.
//!
//! `SPOOR_COUNTING_SEEDS=1000..2000` runs other seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use spoor_alerts::{Config, ListedAlert};

use super::rig::{BASES, EPOCH, Rig, line};
use crate::fixture::{Cluster, seconds};

const SPAN: i64 = 60;
const USERS: [&str; 2] = ["ann", "bob"];

#[derive(Clone, Copy, Debug, Default)]
struct Row {
    time: i64,
    user: usize,
    a: bool,
    b: bool,
    tenths: i64,
    file: usize,
    record: usize,
    live: bool,
    in_capitals: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Windows {
    /// One ends at each row, and one starts just after it.
    Slide,
    /// Each opens at the first row after the one before.
    Wait,
    /// `a` and then `b`.
    Sequence,
    /// Two of `a` within a span, and then `b`.
    Chain,
}

type Holds = fn(&[Row]) -> bool;

fn sum(rows: &[Row]) -> i64 {
    rows.iter().map(|row| row.tenths).sum()
}

fn values(rows: &[Row]) -> BTreeSet<i64> {
    rows.iter().map(|row| row.tenths).collect()
}

/// In hundredths of a tenth.
fn percentile(rows: &[Row], percent: usize) -> i64 {
    let mut sorted = Vec::from_iter(rows.iter().map(|row| row.tenths));
    sorted.sort();
    let (rank, part) = (percent * (rows.len() - 1) / 100, (percent * (rows.len() - 1) % 100) as i64);
    sorted[rank] * (100 - part) + sorted.get(rank + 1).unwrap_or(&0) * part
}

fn inputs(rows: &[Row]) -> usize {
    usize::from(rows.iter().any(|row| row.a)) + usize::from(rows.iter().any(|row| row.b))
}

/// Each `a` with a `b` that may have come after it.
fn sequences(rows: &[Row]) -> Vec<[Row; 2]> {
    let pairs = rows.iter().flat_map(|first| rows.iter().map(|then| [*first, *then]));
    let may_follow = |[x, y]: &[Row; 2]| {
        x.time < y.time || (x.time == y.time && (x.file != y.file || x.record < y.record))
    };
    pairs.filter(|[x, y]| x.a && y.b).filter(may_follow).collect()
}

/// A native rule's pipeline, or a correlation's type and condition.
const RULES: [(&str, Windows, Holds); 18] = [
    ("event_count, condition: {gte: 4}", Windows::Slide, |rows| rows.len() >= 4),
    ("value_count, condition: {field: v, gte: 3}", Windows::Slide, |rows| values(rows).len() >= 3),
    ("value_sum, condition: {field: v, gte: 0.8}", Windows::Slide, |rows| sum(rows) >= 8),
    ("value_sum, condition: {field: v, gt: 0.6}", Windows::Slide, |rows| sum(rows) > 6),
    ("temporal", Windows::Slide, |rows| inputs(rows) == 2),
    ("temporal_ordered", Windows::Sequence, |rows| !sequences(rows).is_empty()),
    ("temporal_ordered", Windows::Chain, |rows| !sequences(rows).is_empty()),
    ("event_count, condition: {lt: 3}", Windows::Wait, |rows| rows.len() < 3),
    ("event_count, condition: {gte: 2, lte: 3}", Windows::Wait, |rows| (2..=3).contains(&rows.len())),
    ("value_count, condition: {field: v, eq: 2}", Windows::Wait, |rows| values(rows).len() == 2),
    ("value_sum, condition: {field: v, eq: 0.3}", Windows::Wait, |rows| sum(rows) == 3),
    ("value_avg, condition: {field: v, gte: 0.2}", Windows::Wait, |rows| sum(rows) >= 2 * rows.len() as i64),
    ("value_median, condition: {field: v, gt: 0.15}", Windows::Wait, |rows| percentile(rows, 50) > 150),
    ("value_percentile, condition: {field: v, percentile: 90, lt: 0.3}", Windows::Wait, |rows| {
        percentile(rows, 90) < 300
    }),
    ("value_percentile, condition: {field: v, gt: 50}", Windows::Wait, |rows| {
        rows.iter().any(|it| 2 * rows.iter().filter(|row| row.tenths == it.tenths).count() > rows.len())
    }),
    ("temporal, condition: {lt: 2}", Windows::Wait, |rows| inputs(rows) < 2),
    ("| stats max(v) as m by user | where m > 0.5", Windows::Wait, |rows| {
        rows.iter().any(|it| it.tenths > 5)
    }),
    ("| stats min(v) as m by user | where m >= 0.2", Windows::Wait, |rows| {
        rows.iter().all(|it| it.tenths >= 2)
    }),
];

fn yaml(rule: &str, windows: Windows) -> String {
    let correlation = |id, rules, rest| {
        format!(
            "id: {id}\ncorrelation: {{rules: [{rules}], group-by: [user], timespan: {SPAN}s, type: {rest}}}\n"
        )
    };
    match windows {
        _ if rule.starts_with('|') => format!("id: r\nwindow: {SPAN}s\nquery: 'v=* {rule}'\n"),
        Windows::Chain => {
            let inner = correlation("two", "a", "event_count, condition: {gte: 2}");
            format!("{BASES}{inner}---\n{}", correlation("r", "two, b", rule))
        }
        _ => BASES.to_owned() + &correlation("r", "a, b", rule),
    }
}

fn between(rows: &[Row], first: i64, last: i64) -> Vec<Row> {
    rows.iter().copied().filter(|row| (first..=last).contains(&row.time)).collect()
}

/// What the rule sees of one user, in time order.
fn seen(rows: &[Row], user: usize, windows: Windows) -> Vec<Row> {
    let mut rows = Vec::from_iter(rows.iter().copied().filter(|row| row.user == user));
    rows.sort_by_key(|row| row.time);
    if windows != Windows::Chain {
        return rows;
    }
    let all_a = Vec::from_iter(rows.iter().copied().filter(|row| row.a));
    let mut seen = Vec::new();
    for row in rows {
        let inner = between(&all_a, row.time - SPAN, row.time);
        let live = inner.iter().any(|row| row.live);
        seen.extend((row.a && inner.len() >= 2).then_some(Row { b: false, live, ..row }));
        seen.extend(row.b.then_some(Row { a: false, ..row }));
    }
    seen
}

/// The first time of each window that meets the condition, and whether it is live.
fn due(rows: &[Row], windows: Windows, holds: Holds) -> Vec<(i64, bool)> {
    let mut all: Vec<Vec<Row>> = Vec::new();
    for row in rows {
        if windows != Windows::Wait {
            all.push(between(rows, row.time - SPAN, row.time));
            if windows == Windows::Slide && !holds(&between(rows, row.time, row.time + SPAN)) {
                all.push(between(rows, row.time + 1, row.time + SPAN));
            }
        } else if all.last().is_none_or(|window| row.time > window[0].time + SPAN) {
            all.push(between(rows, row.time, row.time + SPAN));
        }
    }
    all.retain(|window| holds(window));
    if matches!(windows, Windows::Sequence | Windows::Chain) {
        // Only the steps of a sequence make it live.
        all = all.iter().flat_map(|window| sequences(window)).map(Vec::from).collect();
    }
    all.iter().map(|window| (window[0].time, window.iter().any(|row| row.live))).collect()
}

#[derive(Debug)]
struct Raised {
    user: usize,
    first: i64,
    last: i64,
    live: bool,
    /// None for the joint group.
    in_capitals: Option<bool>,
}

fn raised(alert: &ListedAlert) -> Raised {
    let window = alert.window.as_ref().unwrap();
    let name = &window.group[0].1;
    let user = USERS.iter().position(|user| user.eq_ignore_ascii_case(name)).unwrap();
    let in_capitals = (window.group.len() == 1).then(|| name != USERS[user]);
    let shown = if in_capitals.is_some() { alert.raw.to_string() } else { alert.raw.to_lowercase() };
    assert!(shown.contains(name), "{alert:?}");
    let (first, last) = (window.time.from.seconds() - EPOCH, window.time.to.seconds() - EPOCH);
    Raised { user, first, last, live: !alert.historical, in_capitals }
}

fn is_true(alert: &Raised, landed: &[Row], windows: Windows, holds: Holds) -> bool {
    let last = if windows == Windows::Wait { alert.first + SPAN } else { alert.last };
    let mut window = between(&seen(landed, alert.user, windows), alert.first, last);
    window.retain(|row| alert.in_capitals.is_none_or(|it| it == row.in_capitals));
    alert.last <= alert.first + SPAN
        && !window.is_empty()
        && holds(&window)
        && (!alert.live || window.iter().any(|row| row.live))
}

/// A refund can undo a sum, so that must hold over a whole span that is over: a row ends it or follows it, or the row
/// just before it is of the first `old_files`, which landed a span and two minutes ago.
fn is_of_a_whole_span(alert: &Raised, landed: &[Row], old_files: usize, holds: Holds) -> bool {
    let rows = seen(landed, alert.user, Windows::Slide);
    let mut before = between(&rows, alert.last - SPAN, alert.first - 1).into_iter();
    let is_over = |row: &Row| row.file < old_files || rows.iter().any(|later| later.time > row.time + SPAN);
    holds(&between(&rows, alert.last - SPAN, alert.last))
        || before.any(|row| is_over(&row) && holds(&between(&rows, row.time + 1, row.time + SPAN)))
}

/// The start of a sliding window that must have alerted by now, and has not: it is over, it is met both with and
/// without the rows under an alert, and a span from the first of the others overlaps no alert's.
fn overdue(rows: &[Row], alerts: &[&Raised], holds: Holds, all_are_over: bool) -> Option<i64> {
    let is_over = |row: &&Row| all_are_over || rows.iter().any(|later| later.time > row.time + SPAN);
    let after_refunds = rows.iter().filter(|row| row.tenths < 0).filter(is_over).map(|row| row.time + 1);
    let up_to_rows = rows.iter().map(|row| row.time - SPAN);
    let windows =
        up_to_rows.map(|from| (from, from + SPAN)).chain(after_refunds.map(|from| (from, from + SPAN - 1)));
    windows.flat_map(|window| [(window, true), (window, false)]).find_map(|((from, to), live)| {
        let starts = || alerts.iter().filter(|alert| alert.live >= live).map(|alert| alert.first);
        let whole = between(rows, from, to);
        let mut open = whole.clone();
        open.retain(|row| !starts().any(|start| (start..=start + SPAN).contains(&row.time)));
        let first = open.first()?.time;
        let is_met = holds(&whole) && holds(&open) && open.iter().any(|row| row.live) == live;
        (is_met && !starts().any(|start| (start - first).abs() <= SPAN)).then_some(first)
    })
}

fn files(random: &mut StdRng, windows: Windows) -> Vec<Vec<Row>> {
    // Many rows share a second. In a chain none do, since it is open at which of them a count is reached.
    let mut times =
        Vec::from_iter((0..100).map(|it| if windows == Windows::Chain { it * 4 } else { it / 3 * 12 }));
    times.shuffle(random);
    let mut row = |&time| {
        let (kind, tenths) = (random.random_range(0..7), [1, 1, 2, 2, 3, 7, -2][random.random_range(0..7)]);
        Row { time, user: random.random_range(0..2), a: kind <= 3, b: kind >= 3, tenths, ..Row::default() }
    };
    let mut rows = Vec::from_iter(times[..40].iter().map(&mut row));
    match random.random_range(0..3) {
        0 => rows.sort_by_key(|row| row.time),
        1 => rows.sort_by_key(|row| -row.time),
        _ => {}
    }
    let share_live = [1.0, 0.5, 0.2][random.random_range(0..3)];
    let mut files = Vec::from_iter(rows.chunks(random.random_range(2..12)).map(<[Row]>::to_vec));
    for (file, rows) in files.iter_mut().enumerate() {
        let live = random.random_bool(share_live);
        rows.iter_mut().enumerate().for_each(|(record, row)| *row = Row { file, record, live, ..*row });
    }
    files
}

/// How many alerts there were. If it `spills`, next to nothing fits in memory, and pages are tiny.
async fn try_seed(seed: u64, spills: bool) -> usize {
    try_rule(seed, spills, Twist::None, RULES[seed as usize % RULES.len()], files).await
}

/// Nearly all rows are alike, so that the few others meet repeats that have been thinned out.
fn repeats(random: &mut StdRng, windows: Windows) -> Vec<Vec<Row>> {
    let mut files = files(random, windows);
    for row in files.iter_mut().flatten() {
        *row = Row { user: 0, time: row.time * 2 / 3, ..*row };
        if random.random_bool(0.85) {
            *row = Row { a: true, b: false, tenths: 1, ..*row };
        }
    }
    files
}

/// A third have their name in capitals.
fn spellings(random: &mut StdRng, windows: Windows) -> Vec<Vec<Row>> {
    let mut files = files(random, windows);
    files.iter_mut().flatten().for_each(|row| row.in_capitals = random.random_ratio(1, 3));
    files
}

/// Nearly half are refunds, and many are large.
fn refunds(random: &mut StdRng, windows: Windows) -> Vec<Vec<Row>> {
    let mut files = files(random, windows);
    files
        .iter_mut()
        .flatten()
        .for_each(|row| row.tenths = [9, 9, 5, 4, -1, -6, -30][random.random_range(0..7)]);
    files
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    /// Now and then, with only some of its files left. That must change nothing.
    SourceIsAddedAgain,
    /// Less than a group's history fits, and often less than a window. That must change nothing.
    GroupsDoNotFit,
    /// Less than a group's history fits, and the store stays slow and faulty. That must change nothing.
    HistoriesDoNotFit,
    /// The rule leaves the root at its first match, and is then halved.
    Divided,
}

async fn try_rule(
    seed: u64,
    spills: bool,
    twist: Twist,
    (rule, windows, holds): (&str, Windows, Holds),
    files: fn(&mut StdRng, Windows) -> Vec<Vec<Row>>,
) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (is_cramped, is_faulty) = (random.random_bool(0.2), random.random_bool(0.5));
    let budget = if is_cramped { random.random_range(500..3_000) } else { 1 << 20 };
    let limits = if spills { (seed as usize % 1_500, 200 << (seed % 7)) } else { (budget, 2_000) };
    let configure = |config: &mut Config| {
        (config.counting_bytes, config.counting_page_bytes) = limits;
        if twist == Twist::Divided {
            super::shards::divide_eagerly(config);
        }
        if twist == Twist::GroupsDoNotFit {
            config.counting_group_bytes = seed as usize * 97 % if seed % 7 < 2 { 8_000 } else { 1_500 };
        }
        if twist == Twist::HistoriesDoNotFit {
            config.counting_group_bytes = 2_000 + seed as usize * 97 % 6_000;
        }
    };
    let mut cluster = Cluster::new(seed);
    configure(&mut cluster.config);
    if twist == Twist::GroupsDoNotFit {
        // With room for two matches, a window is scanned too often to be judged in ten seconds at a store's latency.
        cluster.faults = Default::default();
    }
    cluster.cores = if twist == Twist::Divided { 8 } else { cluster.cores };
    let mut rig = Rig::on(cluster, &yaml(rule, windows)).await;
    let (mut landed, mut alerts) = (Vec::new(), Vec::<Raised>::new());
    let (files, mut landings) = (files(&mut random, windows), Vec::new());
    for (number, file) in files.iter().enumerate() {
        let text = |row: &Row| {
            let mut fields = format!(r#""a":{},"b":{},"v":{}e-1"#, row.a, row.b, row.tenths);
            // A new line that equals one of a file that is gone cannot be told from a copy of it.
            if twist == Twist::SourceIsAddedAgain {
                fields += &format!(r#","file":{}"#, row.file);
            }
            let name = if row.in_capitals { &USERS[row.user].to_uppercase() } else { USERS[row.user] };
            line(row.time, name, &fields)
        };
        landings.push(tokio::time::Instant::now());
        rig.land_as(&String::from_iter(file.iter().map(text)), !file[0].live).await;
        let before = landed.len();
        landed.extend(file);
        if twist == Twist::SourceIsAddedAgain && random.random_bool(0.3) {
            super::cases::add_the_source_again(&rig, Default::default()).await;
            for (at, file) in files[..=number].iter().enumerate().rev().filter(|_| random.random_bool(0.6)) {
                let (key, text) = (format!("{}.json", at + 1), String::from_iter(file.iter().map(text)));
                rig.node.land_in("logs", &key, &text, true).await;
            }
            seconds(10.0).await;
        }
        match random.random_range(0..5) {
            0 if is_faulty => rig.lose_windows().await,
            1 if is_faulty => {
                rig.stop().await;
                rig.start().await;
            }
            4 if is_faulty && spills => rig.lose_a_page().await,
            // Long enough for all to have gone to pages by age.
            2 if seed % 61 == 1 && number < 3 => seconds(90_000.0).await,
            2 | 3 => seconds(200.0).await,
            _ => {}
        }
        if number + 1 == files.len() {
            seconds(400.0).await;
        }
        for alert in rig.alerts().await[alerts.len()..].iter().map(raised) {
            // It may have been raised while the file was landing.
            let old_files = landings.partition_point(|at| at.elapsed().as_secs() as i64 >= SPAN + 120);
            let is_sum = windows == Windows::Slide && rule.contains("sum");
            let is_true = [&landed[..before], &landed].map(|rows| {
                is_true(&alert, rows, windows, holds)
                    && (!is_sum || is_of_a_whole_span(&alert, rows, old_files, holds))
            });
            assert!(is_true.contains(&true), "seed {seed}, {rule}: false at {}", alert.first);
            alerts.push(alert);
        }
        if windows == Windows::Slide {
            for (user, name) in USERS.iter().enumerate() {
                let own = Vec::from_iter(alerts.iter().filter(|alert| alert.user == user));
                let late = overdue(&seen(&landed, user, windows), &own, holds, number + 1 == files.len());
                assert_eq!(late, None, "seed {seed}, {rule}: late for {name} after file {number}");
            }
        }
    }
    let ids = BTreeSet::from_iter(rig.alerts().await.into_iter().map(|alert| alert.id));
    let status = rig.status().await;
    assert!(status.not_judged.is_empty(), "seed {seed}, {rule}");
    for (user, name) in USERS.iter().enumerate() {
        assert_eq!(ids.len(), alerts.len(), "seed {seed}, {rule}");
        let own = Vec::from_iter(alerts.iter().filter(|alert| alert.user == user));
        for (first, live) in due(&seen(&landed, user, windows), windows, holds) {
            let covers = |alert: &&Raised| (alert.first - first).abs() <= SPAN && alert.live >= live;
            assert!(own.iter().any(covers), "seed {seed}, {rule}: nothing for {name} at {first}");
        }
        // These may raise a window that overlaps an alert's span, but only by a row outside that.
        let may_overlap = ["avg", "median", "percentile: ", "stats"].iter().any(|it| rule.contains(it));
        for (at, alert) in own.iter().enumerate() {
            let mutes = |earlier: &&Raised| {
                let is_within = earlier.first <= alert.first && alert.last <= earlier.first + SPAN;
                let overlaps = (earlier.first - alert.first).abs() <= SPAN;
                let are_apart = earlier.in_capitals.zip(alert.in_capitals).is_some_and(|(a, b)| a != b);
                (is_within || (overlaps && !may_overlap)) && earlier.live >= alert.live && !are_apart
            };
            assert!(!own[..at].iter().any(mutes), "seed {seed}, {rule}: twice at {}: {own:?}", alert.first);
        }
    }
    alerts.len()
}

fn seeds() -> Range<u64> {
    seeds_or(0..10 * RULES.len() as u64)
}

pub fn seeds_or(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("SPOOR_COUNTING_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").expect("a range such as 1000..2000");
    from.parse().unwrap()..to.parse().unwrap()
}

fn try_seeds(seeds: Range<u64>, spills: bool) {
    try_each(seeds, |seed| try_seed(seed, spills));
}

pub fn try_each<F: Future<Output = usize>>(seeds: Range<u64>, try_one: impl Fn(u64) -> F) {
    let run = |seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(try_one(seed))
    };
    assert!(seeds.clone().map(run).sum::<usize>() >= seeds.count());
}

#[test]
fn every_alert_is_true_and_every_window_that_is_met_has_one() {
    try_seeds(seeds(), false);
}

#[test]
fn the_same_holds_for_groups_that_are_spilled() {
    try_seeds(seeds(), true);
}

#[test]
fn the_same_holds_for_values_that_are_mostly_repeats() {
    let two: Holds = |rows| values(rows).len() >= 2;
    let rules = [RULES[1], RULES[4], ("value_count, condition: {field: v, gte: 2}", Windows::Slide, two)];
    try_each(seeds(), |seed| {
        try_rule(seed, seed % 2 == 0, Twist::None, rules[seed as usize % rules.len()], repeats)
    });
}

#[test]
fn the_same_holds_for_sums_with_many_refunds() {
    try_each(seeds(), |seed| {
        try_rule(seed, seed % 3 == 0, Twist::None, RULES[2 + seed as usize % 2], refunds)
    });
}

#[test]
fn the_same_holds_for_windows_that_wait_if_names_have_two_spellings() {
    let rules = Vec::from_iter(RULES.into_iter().filter(|(_, windows, _)| *windows == Windows::Wait));
    let twist = |seed| [Twist::None, Twist::Divided, Twist::None, Twist::GroupsDoNotFit][seed as usize % 4];
    try_each(seeds_or(0..88), |seed| {
        try_rule(seed, seed % 4 >= 2, twist(seed), rules[seed as usize % rules.len()], spellings)
    });
}

#[test]
fn the_same_holds_if_the_source_is_added_again_with_some_of_its_files() {
    let rule = |seed| RULES[seed as usize % RULES.len()];
    try_each(seeds(), |seed| try_rule(seed, seed % 5 < 2, Twist::SourceIsAddedAgain, rule(seed), files));
}

#[test]
fn the_same_holds_for_thresholds_whose_groups_do_not_fit_on_a_faulty_store() {
    try_each(seeds(), |seed| try_rule(seed, true, Twist::HistoriesDoNotFit, RULES[seed as usize % 5], files));
}

#[test]
fn the_same_holds_for_windows_that_do_not_fit() {
    let rule = |seed| RULES[seed as usize % RULES.len()];
    try_each(seeds(), |seed| try_rule(seed, true, Twist::GroupsDoNotFit, rule(seed), files));
}

#[test]
fn the_same_holds_for_refunds_and_repeats_that_do_not_fit() {
    try_each(seeds(), |seed| match seed as usize % 4 {
        0 | 1 => try_rule(seed, true, Twist::GroupsDoNotFit, RULES[1], repeats),
        sum => try_rule(seed, true, Twist::GroupsDoNotFit, RULES[sum], refunds),
    });
}

#[test]
fn a_rebuild_judges_a_window_that_a_late_match_had_yet_to_move() {
    try_seeds(5_573..5_574, true);
}

#[test]
fn a_sequence_is_not_judged_while_its_inner_rule_waits_for_a_page() {
    try_seeds(70_098..70_099, true);
}

#[test]
fn a_large_sum_tries_live_windows_first_and_heeds_every_refund() {
    for (seed, rule) in [(1_007, RULES[3]), (1_735, RULES[3])] {
        try_each(seed..seed + 1, |seed| try_rule(seed, true, Twist::GroupsDoNotFit, rule, refunds));
    }
    try_each(2_666..2_667, |seed| try_rule(seed, true, Twist::GroupsDoNotFit, RULES[2], files));
}

#[test]
fn the_same_holds_while_counting_is_divided() {
    let rule = |seed| RULES[seed as usize % RULES.len()];
    try_each(seeds(), |seed| try_rule(seed, seed % 5 < 3, Twist::Divided, rule(seed), files));
}
