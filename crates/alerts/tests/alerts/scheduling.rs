//! Scheduled rules, over a stand-in for the searcher.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_alerts::{
    AlertFilter, DestinationKind, ListedAlert, NewDestination, PeriodAnswer, PeriodFailure, PeriodSearch,
    PeriodSearcher, SaveOutcome, ScheduleStatus,
};
use spoor_catalog::{Arrival, Command, LineTimes};
use spoor_model::{Clock, GapKind, SourceId, TimeRange, Timestamp};

use crate::fixture::{Cluster, Node, seconds};

/// The test clock's start, which is a multiple of every schedule here.
const START: i64 = 1_780_000_000;

/// From a query, the second at which its period ends and the number of the search.
type Rows = Box<dyn Fn(&str, i64, usize) -> Result<Vec<Value>, String> + Send>;

struct Index {
    lag: Mutex<Option<Duration>>,
    rows: Mutex<Rows>,
    searches: Mutex<usize>,
    gap: Mutex<Option<GapKind>>,
}

impl Index {
    fn new(rows: impl Fn(&str, i64, usize) -> Result<Vec<Value>, String> + Send + 'static) -> Arc<Self> {
        Arc::new(Self {
            lag: Some(Duration::ZERO).into(),
            rows: Mutex::new(Box::new(rows)),
            searches: 0.into(),
            gap: None.into(),
        })
    }
}

impl PeriodSearcher for Index {
    fn lag(&self, _: &BTreeSet<SourceId>) -> Option<Duration> {
        *self.lag.lock()
    }

    fn answer(&self, search: PeriodSearch) -> BoxFuture<'_, Result<PeriodAnswer, PeriodFailure>> {
        *self.searches.lock() += 1;
        let rows = self.rows.lock()(&search.query, search.time.to.seconds() - START, *self.searches.lock());
        async move {
            seconds(0.2).await;
            let mut answer = PeriodAnswer::default();
            self.gap.lock().inspect(|kind| answer.note_gap(*kind, "logs: a file failed".into()));
            rows?.into_iter().for_each(|row| _ = answer.push(serde_json::from_value(row).unwrap(), None));
            Ok(answer)
        }
        .boxed()
    }
}

async fn start(cluster: &Cluster, address: &str, index: &Arc<Index>) -> Node {
    let node = cluster.start(address).await;
    node.alerts.start_scheduling(index.clone());
    node
}

/// Its query is its ID.
fn rule(id: &str, every: u32, more: &str) -> String {
    format!("id: {id}\nschedule: {every}s\nwindow: 1m\ndelay: 1s\nquery: {id}\n{more}")
}

fn by_user(id: &str, every: u32, bound: &str) -> String {
    format!(
        "id: {id}\nschedule: {every}s\nwindow: {every}s\ndelay: 1s\nquery: {id} | count by user | where count {bound}"
    )
}

fn clock(cluster: &Cluster) -> i64 {
    cluster.clock.now().seconds() - START
}

async fn wait_until(cluster: &Cluster, second: i64) {
    seconds((second - clock(cluster)) as f64).await;
}

impl Node {
    async fn alerts_of(&self, rule: &str) -> Vec<ListedAlert> {
        self.list(AlertFilter { rule: Some(rule.into()), ..AlertFilter::default() }).await
    }

    /// The period of each alert, in order of time.
    async fn periods_of(&self, rule: &str) -> Vec<i64> {
        let alerts = self.alerts_of(rule).await;
        let mut ends = Vec::from_iter(alerts.iter().map(|it| it.period.unwrap().to.seconds() - START));
        ends.sort_unstable();
        ends
    }

    async fn schedule_of(&self, rule: &str) -> ScheduleStatus {
        self.alerts.schedules(|_| true).await.unwrap().into_iter().find(|it| it.rule == rule).unwrap()
    }
}

/// No two searches give the same row, so a period that had two verdicts would show.
#[tokio::test(start_paused = true)]
async fn each_period_has_one_verdict_through_crashes_rivals_gaps_and_edits() {
    for seed in 0..6 {
        let (cluster, mut random) = (Cluster::new(seed), StdRng::seed_from_u64(seed));
        let index = Index::new(|query, end, search| match (query, search % 7) {
            (_, 0) => Err("a gap".into()),
            ("rare", _) if end % 100 != 0 => Ok(Vec::new()),
            _ => Ok(vec![json!({ "search": search })]),
        });
        let mut nodes = Vec::new();
        for name in ["a", "b", "c"] {
            nodes.push(start(&cluster, name, &index).await);
        }
        nodes[0].add_destination("hook", DestinationKind::Webhook).await;
        wait_until(&cluster, 101).await;
        nodes[0].add_rules([rule("often", 10, ""), rule("rare", 10, "")]).await;
        for step in 0..25 {
            let at = random.random_range(0..nodes.len());
            match random.random_range(0..4) {
                0 => {
                    cluster.kill(&nodes[at]);
                    seconds(random.random_range(0.0..20.0)).await;
                    nodes[at] = start(&cluster, &format!("n{step}"), &index).await;
                }
                1 => {
                    let rivals = Vec::from_iter(nodes.iter().map(|node| cluster.double(node)));
                    rivals.iter().for_each(|rival| rival.start_scheduling(index.clone()));
                    seconds(random.random_range(15.0..40.0)).await;
                    rivals.iter().for_each(|rival| rival.abort());
                }
                2 => drop(
                    nodes[at]
                        .add_rules(["often", "rare"].map(|id| rule(id, 10, &format!("title: v{step}"))))
                        .await,
                ),
                _ => {
                    nodes.drain(..).for_each(|node| cluster.kill(&node));
                    seconds(random.random_range(0.0..90.0)).await;
                    for name in ["a", "b", "c"] {
                        nodes.push(start(&cluster, &format!("{name}{step}"), &index).await);
                    }
                }
            }
            seconds(random.random_range(0.0..15.0)).await;
        }
        let last = clock(&cluster);
        seconds(120.0).await;
        for (id, step) in [("often", 10), ("rare", 100)] {
            let mut judged = nodes[0].periods_of(id).await;
            judged.retain(|end| *end <= last);
            assert_eq!(
                judged,
                Vec::from_iter((100 + step..=last).step_by(step as usize)),
                "{id}, seed {seed}"
            );
        }
        let recorded = nodes[0].all_ids().await;
        nodes[0].drained("hook").await;
        assert!(recorded.is_subset(&cluster.receiver.ids("hook").into_iter().collect()));
        nodes.iter().for_each(|node| cluster.kill(node));
    }
}

#[tokio::test(start_paused = true)]
async fn a_period_waits_for_the_lag_and_one_with_a_gap_is_owed_and_holds_up_no_other() {
    let (cluster, index) = (Cluster::new(1), Index::new(|_, _, _| Ok(vec![json!({ "host": "a" })])));
    let node = start(&cluster, "a", &index).await;
    wait_until(&cluster, 101).await;
    *index.lag.lock() = None;
    node.add_rules([by_user("silent", 100, "< 1")]).await;
    wait_until(&cluster, 390).await;
    assert!(node.periods_of("silent").await.is_empty());
    assert!(node.schedule_of("silent").await.warning.unwrap().contains("behind"));
    *index.lag.lock() = Some(Duration::from_secs(150));
    wait_until(&cluster, 450).await;
    assert_eq!(node.periods_of("silent").await, [200]);

    let with_gaps =
        |ends: &'static [i64]| -> Rows {
            Box::new(|_, end, _| {
                if ends.contains(&end) { Err("logs: a file failed".into()) } else { Ok(vec![json!({})]) }
            })
        };
    (*index.rows.lock(), *index.lag.lock()) = (with_gaps(&[300, 400, 500]), Some(Duration::ZERO));
    wait_until(&cluster, 690).await;
    assert_eq!(node.periods_of("silent").await, [200, 600]);
    let status = node.schedule_of("silent").await;
    assert!(status.not_judged == 3 && status.warning.unwrap().ends_with("logs: a file failed."));
    *index.rows.lock() = with_gaps(&[300, 500]);
    wait_until(&cluster, 1090).await;
    assert_eq!(node.periods_of("silent").await, [200, 400, 600, 700, 800, 900, 1000]);
    let before = *index.searches.lock();
    wait_until(&cluster, 2090).await;
    assert!(*index.searches.lock() - before <= 20, "trying again costs no more than the rule");

    // Under another schedule too, each period that is owed is judged, and no time is passed over.
    *index.rows.lock() = with_gaps(&[]);
    node.add_rules([by_user("silent", 1000, "< 1")]).await;
    wait_until(&cluster, 3020).await;
    assert_eq!(node.periods_of("silent").await, Vec::from_iter((200..=2000).step_by(100).chain([3000])));
    assert_eq!(node.schedule_of("silent").await.warning, None);
}

#[tokio::test(start_paused = true)]
async fn the_periods_of_a_rule_that_is_disabled_or_removed_are_not_made_up() {
    let (cluster, index) = (Cluster::new(2), Index::new(|_, _, _| Ok(vec![json!({})])));
    let node = start(&cluster, "a", &index).await;
    for (second, more) in [(150, ""), (250, "enabled: false"), (450, "")] {
        wait_until(&cluster, second).await;
        node.add_rules([rule("r", 100, more)]).await;
    }
    wait_until(&cluster, 550).await;
    node.alerts.rules().remove(["r".to_owned()]).await.unwrap();
    assert_eq!(node.catalog.latest().registers("scheduled-rules/").count(), 0);
    wait_until(&cluster, 750).await;
    node.add_rules([rule("r", 100, "")]).await;
    wait_until(&cluster, 850).await;
    assert_eq!(node.periods_of("r").await, [200, 500, 800]);
}

#[tokio::test(start_paused = true)]
async fn rows_are_routed_and_grouped_and_those_beyond_the_limit_are_one_alert() {
    let index = Index::new(|query, _, _| match query {
        "many" => Ok(vec![json!({ "host": "a" }); 1_001]),
        _ => Ok(vec![json!({ "host": "a", "n": 1 }), json!({ "host": "a", "n": 2 }), json!({ "host": "b" })]),
    });
    let cluster = Cluster::new(3);
    let node = start(&cluster, "a", &index).await;
    let sources = ["other".to_owned()].into();
    let (url, kind) = (Some("https://hook.invalid/".to_owned()), Some(DestinationKind::Webhook));
    let new = NewDestination { name: "hook".into(), url, kind, sources, ..Default::default() };
    node.alerts.add_destination(new).await.unwrap();
    wait_until(&cluster, 150).await;
    let (grouped, both) = ("dedup: {by: [host], for: 1h}", "sources: [logs, other]");
    node.add_rules([
        rule("all", 100, grouped),
        rule("both", 100, both),
        rule("many", 100, "sources: [logs]"),
    ])
    .await;
    node.add_rules([rule("lost", 100, "sources: [logs, lgos]")]).await;
    wait_until(&cluster, 250).await;

    let all = node.alerts_of("all").await;
    assert_eq!((&all[1].row, &*all[1].source), (&Some(json!({ "host": "a", "n": 2 })), "*"));
    assert!(all[0].group == all[1].group && all[0].group != all[2].group && all[2].group.is_some());
    let many = node.alerts_of("many").await;
    assert_eq!(BTreeSet::from_iter(many.iter().map(|it| &it.id)).len(), 1_001);
    assert_eq!(Vec::from_iter(many.iter().filter(|it| it.more_rows).map(|it| &it.row)), [&None]);
    let of_other = node.list(AlertFilter { sources: Some(vec!["other".into()]), ..Default::default() }).await;
    assert_eq!(BTreeSet::from_iter(of_other.iter().map(|it| &*it.rule)), ["all", "both"].into());
    node.drained("hook").await;
    assert_eq!(
        BTreeSet::from_iter(cluster.receiver.ids("hook")),
        of_other.into_iter().map(|it| it.id).collect()
    );
    assert!(node.schedule_of("lost").await.warning.unwrap().contains("no source named `lgos`"));
}

#[tokio::test(start_paused = true)]
async fn a_thousand_rules_share_their_commits() {
    let index =
        Index::new(|query, end, _| Ok(Vec::from_iter((end == 400).then(|| json!({ "rule": query })))));
    let cluster = Cluster::new(4);
    let node = start(&cluster, "a", &index).await;
    wait_until(&cluster, 101).await;
    node.add_rules((0..1_000).map(|number| rule(&format!("r{number}"), 100, ""))).await;
    let mut commits = BTreeMap::new();
    for second in [290, 390, 490] {
        let before = node.catalog.latest().seq();
        wait_until(&cluster, second).await;
        commits.insert(second, node.catalog.latest().seq() - before);
    }
    assert_eq!((node.all_ids().await.len(), *index.searches.lock()), (1_000, 3_000));
    // The searches of one period take 25 s.
    assert!(commits[&390] <= 4 && commits[&490] <= 30, "{commits:?}");
}

#[tokio::test(start_paused = true)]
async fn a_scheduled_rule_needs_the_sixth_format() {
    let mut cluster = Cluster::new(5);
    cluster.catalog_config.latest_format = spoor_catalog::SIXTH - 1;
    let saved = cluster.start("a").await.add_rules([rule("r", 100, "")]).await;
    assert!(
        matches!(&saved[0].outcome, SaveOutcome::Refused { reason, .. } if reason.contains("needs format 6"))
    );
}

#[tokio::test(start_paused = true)]
async fn a_list_stays_while_a_scheduled_rule_names_it() {
    let cluster = Cluster::new(6);
    let node = start(&cluster, "a", &Index::new(|_, _, _| Ok(Vec::new()))).await;
    let (lists, feed) =
        (node.alerts.rules().lists(), spoor_lists::Update { name: "feed".into(), ..Default::default() });
    lists.update(&feed, std::io::Cursor::new("10.0.0.1")).await.unwrap();
    node.add_rules(["id: r\nschedule: 1h\nwindow: 1h\nquery: a in (search list(feed) | fields b)".into()])
        .await;
    assert!(lists.remove("feed").await.unwrap_err().to_string().contains("the rule r names"));
    node.alerts.rules().remove(["r".to_owned()]).await.unwrap();
    lists.remove("feed").await.unwrap();
}

/// Each line's second and user.
type Lines = Arc<Mutex<Vec<(i64, String)>>>;

/// Counts them by user, in a window of so many seconds.
fn index_of(lines: &Lines, window: i64) -> Arc<Index> {
    Index::new(rows_in(lines, window))
}

fn rows_in(lines: &Lines, window: i64) -> Rows {
    let lines = lines.clone();
    Box::new(move |_, end, _| {
        let mut counts = BTreeMap::<String, u64>::new();
        for (_, user) in lines.lock().iter().filter(|(second, _)| (end - window..end).contains(second)) {
            *counts.entry(user.clone()).or_default() += 1;
        }
        Ok(counts.into_iter().map(|(user, count)| json!({ "user": user, "count": count })).collect())
    })
}

impl Node {
    /// Does an indexer's part.
    async fn land_line(&self, lines: &Lines, second: i64, user: &str) {
        lines.lock().push((second, user.to_owned()));
        let (source, mut times) =
            (self.catalog.latest().source_named("logs").unwrap().source.id, LineTimes::default());
        times.add(TimeRange::at(Timestamp::from_seconds(START + second)));
        while self
            .catalog
            .commit(Command::NoteArrivals(vec![Arrival { source, times: times.clone() }]))
            .await
            .is_err()
        {}
    }

    /// Each as its period's end and its user, with `?` after an unconfirmed one. Sorted.
    async fn rows_of(&self, rule: &str) -> Vec<String> {
        let brief = |it: &ListedAlert| {
            let (end, user) =
                (it.period.unwrap().to.seconds() - START, it.row.as_ref().unwrap()["user"].as_str().unwrap());
            format!("{end} {user}{}", if it.unconfirmed.is_some() { "?" } else { "" })
        };
        let mut rows = Vec::from_iter(self.alerts_of(rule).await.iter().map(brief));
        rows.sort();
        rows
    }
}

#[tokio::test(start_paused = true)]
async fn each_group_of_a_period_alerts_once_however_late_its_lines_and_whoever_runs_the_rule() {
    for seed in 0..8 {
        let (cluster, mut random, lines) =
            (Cluster::new(seed), StdRng::seed_from_u64(seed), Lines::default());
        let index = index_of(&lines, 20);
        let mut nodes = [start(&cluster, "a", &index).await, start(&cluster, "b", &index).await];
        wait_until(&cluster, 101).await;
        nodes[0].add_rules([by_user("r", 10, ">= 1").replace("window: 10s", "window: 20s")]).await;
        for step in 0..60 {
            let second = clock(&cluster) - random.random_range(0..150);
            nodes[0].land_line(&lines, second, &format!("u{}", random.random_range(0..3))).await;
            let at = random.random_range(0..nodes.len());
            match random.random_range(0..12) {
                0 | 1 => {
                    cluster.kill(&nodes[at]);
                    nodes[at] = start(&cluster, &format!("n{step}"), &index).await;
                }
                2 => {
                    let rival = cluster.double(&nodes[at]);
                    rival.start_scheduling(index.clone());
                    tokio::spawn(seconds(40.0).map(move |()| rival.abort()));
                }
                3 => *index.gap.lock() = Some(GapKind::Lasting),
                4 => *index.gap.lock() = None,
                _ => {}
            }
            seconds(random.random_range(0.0..6.0)).await;
        }
        seconds(120.0).await;
        let due = |(second, user): &(i64, String)| {
            let ends =
                [10, 20].map(|it| second.div_euclid(10) * 10 + it).into_iter().filter(|end| *end > 101);
            Vec::from_iter(ends.map(|end| format!("{end} {user}")))
        };
        let expected = BTreeSet::from_iter(lines.lock().iter().flat_map(due));
        assert_eq!(nodes[0].rows_of("r").await, Vec::from_iter(expected), "seed {seed}");
        nodes.iter().for_each(|node| cluster.kill(node));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_or_the_lag_holds_back_only_the_rows_that_it_could_undo_and_those_not_for_ever() {
    for (is_lagging, patience) in [(false, 600), (true, 4_200)] {
        let (cluster, lines) = (Cluster::new(7), Lines::default());
        let index = index_of(&lines, 100);
        let node = start(&cluster, "a", &index).await;
        wait_until(&cluster, 101).await;
        match is_lagging {
            true => *index.lag.lock() = None,
            false => *index.gap.lock() = Some(GapKind::Lasting),
        }
        node.add_rules([by_user("many", 100, ">= 1"), by_user("few", 100, "< 3")]).await;
        node.land_line(&lines, 150, "ann").await;
        wait_until(&cluster, 280).await;
        assert_eq!(node.rows_of("many").await, ["200 ann"]);
        wait_until(&cluster, 190 + patience).await;
        assert!(node.rows_of("few").await.is_empty());
        wait_until(&cluster, 220 + patience).await;
        assert_eq!(node.rows_of("few").await, ["200 ann?"]);

        lines.lock().extend([(151, "ann".to_owned()), (152, "bob".to_owned())]);
        (*index.gap.lock(), *index.lag.lock()) = (None, Some(Duration::ZERO));
        seconds(300.0).await;
        assert_eq!(node.rows_of("many").await, ["200 ann", "200 bob"]);
        assert_eq!(node.rows_of("few").await, ["200 ann?", "200 bob"]);
        assert_eq!(node.schedule_of("few").await.warning, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_trickle_of_late_lines_takes_few_searches_and_one_beyond_the_reach_is_told_of() {
    let (cluster, lines) = (Cluster::new(8), Lines::default());
    let index = index_of(&lines, 1_000);
    let node = start(&cluster, "a", &index).await;
    wait_until(&cluster, 101).await;
    node.add_rules([by_user("r", 1_000, ">= 1")]).await;
    wait_until(&cluster, 1_010).await;
    while clock(&cluster) < 1_300 {
        node.land_line(&lines, 500, "ann").await;
        seconds(1.0).await;
    }
    assert!(*index.searches.lock() <= 7 && node.rows_of("r").await == ["1000 ann"]);
    cluster.skip_ahead(8.0 * 86_400.0);
    node.land_line(&lines, 500, "bob").await;
    seconds(300.0).await;
    assert!(node.schedule_of("r").await.warning.unwrap().contains("after 7 days"));
}

#[tokio::test(start_paused = true)]
async fn a_period_that_was_judged_under_format_6_or_another_schedule_does_not_page_again() {
    let (mut cluster, lines) = (Cluster::new(9), Lines::default());
    cluster.catalog_config.latest_format = spoor_catalog::SIXTH;
    let index = index_of(&lines, 100);
    let old = start(&cluster, "a", &index).await;
    wait_until(&cluster, 101).await;
    old.add_rules([by_user("r", 100, ">= 1")]).await;
    lines.lock().push((150, "ann".to_owned()));
    wait_until(&cluster, 230).await;
    let node = cluster.upgrade(&old).await;
    node.alerts.start_scheduling(index.clone());
    node.land_line(&lines, 460, "bob").await;
    wait_until(&cluster, 630).await;
    node.add_rules([by_user("r", 120, ">= 1")]).await;
    seconds(5.0).await;
    for (second, user) in [(151, "ann"), (461, "bob"), (462, "cy")] {
        node.land_line(&lines, second, user).await;
    }
    seconds(60.0).await;
    assert_eq!(node.rows_of("r").await, ["200 ann", "500 bob", "560 cy"]);
}

#[tokio::test(start_paused = true)]
async fn the_periods_that_a_fast_clock_has_had_judged_are_judged_again_in_their_time() {
    let (cluster, lines) = (Cluster::new(10), Lines::default());
    let node = start(&cluster, "a", &index_of(&lines, 100)).await;
    wait_until(&cluster, 101).await;
    node.add_rules([by_user("r", 100, ">= 1")]).await;
    cluster.skip_ahead(1_000.0);
    seconds(30.0).await;
    cluster.put_clock_right();
    lines.lock().push((250, "ann".to_owned()));
    wait_until(&cluster, 320).await;
    assert_eq!(node.rows_of("r").await, ["300 ann"]);
}

#[tokio::test(start_paused = true)]
async fn what_partial_answers_have_raised_does_not_page_again_under_another_schedule() {
    for every in [50, 130, 200] {
        let (cluster, lines) = (Cluster::new(11), Lines::default());
        let index = index_of(&lines, 100);
        let node = start(&cluster, "a", &index).await;
        wait_until(&cluster, 101).await;
        *index.gap.lock() = Some(GapKind::Lasting);
        node.add_rules([by_user("r", 100, ">= 1")]).await;
        lines.lock().extend([(290, "ann".to_owned()), (420, "bob".to_owned())]);
        wait_until(&cluster, 830).await;
        node.add_rules([by_user("r", every, ">= 1")]).await;
        *index.rows.lock() = rows_in(&lines, every.into());
        *index.gap.lock() = None;
        seconds(300.0).await;
        assert_eq!(node.schedule_of("r").await.not_judged, 0);
        assert_eq!(node.rows_of("r").await, ["300 ann", "500 bob"], "{every}");
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_change_of_schedule_no_alert_of_a_later_time_stands_for_a_late_line() {
    let (cluster, lines) = (Cluster::new(12), Lines::default());
    let node = start(&cluster, "a", &index_of(&lines, 100)).await;
    wait_until(&cluster, 101).await;
    node.add_rules([by_user("r", 100, ">= 1")]).await;
    node.land_line(&lines, 450, "ann").await;
    wait_until(&cluster, 630).await;
    node.add_rules([by_user("r", 200, ">= 1")]).await;
    seconds(5.0).await;
    node.land_line(&lines, 350, "ann").await;
    seconds(60.0).await;
    assert_eq!(node.rows_of("r").await, ["400 ann", "500 ann"]);
}

#[tokio::test(start_paused = true)]
async fn a_row_is_known_by_its_keys_whatever_their_order_and_whatever_is_computed_from_them() {
    let cluster = Cluster::new(13);
    let index = Index::new(|query, end, _| {
        Ok(match (end, query.contains("team")) {
            (200, false) => vec![json!({ "user": "ann", "host": "h", "count": 1 })],
            (200, true) => ["bob", "ann"]
                .map(|user| json!({ "host": "h", "user": user, "count": 2, "team": "soc" }))
                .into(),
            _ => Vec::new(),
        })
    });
    let node = start(&cluster, "a", &index).await;
    let rule = |rest| format!("id: r\nschedule: 100s\nwindow: 100s\ndelay: 1s\nquery: x | count by {rest}");
    wait_until(&cluster, 101).await;
    node.add_rules([rule("user, host")]).await;
    wait_until(&cluster, 230).await;
    node.add_rules([rule("host, user | eval team = \"soc\"")]).await;
    seconds(5.0).await;
    node.land_line(&Lines::default(), 150, "bob").await;
    seconds(60.0).await;
    assert_eq!(node.rows_of("r").await, ["200 ann", "200 bob"]);
}

#[tokio::test(start_paused = true)]
async fn the_alerts_of_an_earlier_schedule_s_periods_leave_room_for_a_late_row() {
    let (cluster, lines) = (Cluster::new(14), Lines::default());
    let node = start(&cluster, "a", &index_of(&lines, 100)).await;
    wait_until(&cluster, 101).await;
    node.add_rules([by_user("r", 100, ">= 1")]).await;
    lines.lock().extend((0..1_200).map(|it| (if it < 700 { 250 } else { 350 }, format!("u{it}"))));
    wait_until(&cluster, 630).await;
    node.add_rules([by_user("r", 200, ">= 1")]).await;
    seconds(5.0).await;
    node.land_line(&lines, 350, "ann").await;
    seconds(60.0).await;
    let (rows, late) = (node.rows_of("r").await, "400 ann".to_owned());
    assert!(rows.len() == 1_201 && rows.contains(&late), "{}", rows.len());
}

/// Its answer has these lines of the file `a.log`, with their numbers.
struct OfLines(Mutex<Vec<(u64, &'static str)>>);

impl PeriodSearcher for OfLines {
    fn lag(&self, _: &BTreeSet<SourceId>) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    fn answer(&self, search: PeriodSearch) -> BoxFuture<'_, Result<PeriodAnswer, PeriodFailure>> {
        let (mut answer, time) = (PeriodAnswer::default(), Timestamp::from_seconds(START + 150));
        for &(record, raw) in self.0.lock().iter().filter(|_| search.time.contains(time)) {
            let (source, file, raw) = (search.sources[0].clone(), "a.log".into(), raw.into());
            let line = spoor_alerts::FoundLine { source, file, record, time, time_guessed: false, raw };
            answer.push(Default::default(), Some(line));
        }
        std::future::ready(Ok(answer)).boxed()
    }
}

async fn alerted_as_the_answer_changes(query: &str, later: Vec<(u64, &'static str)>) -> Vec<String> {
    let (cluster, index) = (Cluster::new(15), Arc::new(OfLines(vec![(1, "x one"), (2, "x tw")].into())));
    let node = cluster.start("a").await;
    node.alerts.start_scheduling(index.clone());
    wait_until(&cluster, 101).await;
    node.add_rules([format!("id: r\nschedule: 100s\nwindow: 100s\ndelay: 1s\nquery: {query}")]).await;
    node.land_line(&Lines::default(), 150, "ann").await;
    wait_until(&cluster, 230).await;
    *index.0.lock() = later;
    node.land_line(&Lines::default(), 150, "bob").await;
    seconds(120.0).await;
    node.alerts_of("r").await.iter().map(|it| it.raw.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_line_that_alerted_half_written_does_not_alert_again_when_it_is_finished() {
    let texts = alerted_as_the_answer_changes("x", vec![(1, "x one"), (3, "x twice"), (2, "x two")]).await;
    assert_eq!(texts, ["x one", "x tw", "x twice"]);
}

#[tokio::test(start_paused = true)]
async fn a_line_that_takes_anothers_place_under_a_limit_alerts_although_it_starts_alike() {
    let texts = alerted_as_the_answer_changes("x | limit 2", vec![(1, "x one"), (2, "x two")]).await;
    assert_eq!(texts, ["x one", "x tw", "x two"]);
}

/// Has memory for one large search. Any that runs beside another fails.
#[derive(Default)]
struct Cramped(Mutex<(u32, u32)>);

impl PeriodSearcher for Cramped {
    fn lag(&self, _: &BTreeSet<SourceId>) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    fn answer(&self, search: PeriodSearch) -> BoxFuture<'_, Result<PeriodAnswer, PeriodFailure>> {
        let large = async move {
            let before = *self.0.lock();
            *self.0.lock() = (before.0 + 1, before.1);
            seconds(5.0).await;
            let (started, ended) = &mut *self.0.lock();
            *ended += 1;
            let is_alone = before.0 == before.1 && *started == before.0 + 1;
            is_alone.then_some(()).ok_or(PeriodFailure { reason: "no memory".into(), is_crowded_out: true })
        };
        async move {
            if search.query.starts_with("large") {
                large.await?;
            }
            let mut answer = PeriodAnswer::default();
            answer.push(serde_json::from_value(json!({ "found": true })).unwrap(), None);
            Ok(answer)
        }
        .boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn searches_that_do_not_fit_together_take_turns_and_hold_up_no_other() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.alerts.start_scheduling(Arc::new(Cramped::default()));
    wait_until(&cluster, 101).await;
    let large = Vec::from_iter((0..10).map(|at| format!("large{at}")));
    node.add_rules(large.iter().map(|id| rule(id, 100, "")).chain([rule("small", 10, "")])).await;
    wait_until(&cluster, 518).await;
    assert_eq!(node.periods_of("small").await.last(), Some(&510));
    wait_until(&cluster, 590).await;
    for id in &large {
        assert_eq!(node.periods_of(id).await, [200, 300, 400, 500], "{id}");
    }
}

/// Each search takes 5 s, and finds a row if it has the source `new`.
struct BySource;

impl PeriodSearcher for BySource {
    fn lag(&self, _: &BTreeSet<SourceId>) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    fn answer(&self, search: PeriodSearch) -> BoxFuture<'_, Result<PeriodAnswer, PeriodFailure>> {
        let mut answer = PeriodAnswer::default();
        for name in search.sources.iter().filter(|name| *name == "new") {
            answer.push(serde_json::from_value(json!({ "user": name, "count": 1 })).unwrap(), None);
        }
        seconds(5.0).map(|()| Ok(answer)).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_that_comes_while_rules_are_searched_or_queued_is_searched_too() {
    for split_from in [None, Some("logs".to_owned())] {
        let cluster = Cluster::new(1);
        let node = cluster.start("a").await;
        node.alerts.start_scheduling(Arc::new(BySource));
        wait_until(&cluster, 101).await;
        let ids = Vec::from_iter((0..20).map(|at| format!("r{at}")));
        node.add_rules(ids.iter().map(|id| by_user(id, 200, "> 0"))).await;
        wait_until(&cluster, 207).await;
        let (name, url, is_live) = ("new".into(), "s3://new".into(), split_from.is_none());
        let settings = spoor_model::SourceSettings { split_from, ..Default::default() };
        node.catalog
            .commit(Command::AddSource { name, url, added_at: Timestamp(0), settings })
            .await
            .unwrap();
        if is_live {
            let (source, mut times) =
                (node.catalog.latest().source_named("new").unwrap().source.id, LineTimes::default());
            times.add(TimeRange::at(Timestamp::from_seconds(START + 195)));
            node.catalog.commit(Command::NoteArrivals(vec![Arrival { source, times }])).await.unwrap();
        }
        wait_until(&cluster, 390).await;
        for id in &ids {
            assert_eq!(node.rows_of(id).await, ["200 new"], "{id} {is_live}");
        }
    }
}
