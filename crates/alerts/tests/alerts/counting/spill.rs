//! Groups that do not fit in memory wait in the store, and count as if they had stayed.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use spoor_alerts::{AlertFilter, Config, ListedAlert};
use spoor_model::ObjectKind;

use super::cases::{NONE, a, b, correlation, count, crowd, pays};
use super::rig::{EPOCH, Rig};
use crate::fixture::{Cluster, seconds};

async fn cramped(rules: &str) -> Rig {
    Rig::with(1, rules, |config| config.counting_bytes = 10_000).await
}

#[tokio::test(start_paused = true)]
async fn a_crowd_beyond_the_memory_pushes_out_no_count_and_no_mute() {
    for fault in ["none", "restart", "lost page", "lost windows"] {
        let mut rig = cramped(&count(">= 2")).await;
        rig.land(&(a("eve", [0]) + &a("alerted", 0..2))).await;
        rig.land(&crowd(1_000)).await;
        assert!(!rig.pages().await.is_empty());
        rig.suffer(fault).await;
        rig.land(&(a("eve", [20]) + &a("alerted", 20..22))).await;
        assert_eq!(rig.outcome().await, ["alerted 2", "eve 2"], "{fault}");
        let status = rig.status().await;
        assert!(status.last_loss.is_some() == fault.starts_with("lost"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_closes_while_it_is_in_the_store() {
    let mut rig = cramped(&count("< 2")).await;
    rig.land(&a("busy", [0])).await;
    rig.land(&crowd(300)).await;
    rig.land(&a("busy", [1])).await;
    let outcome = rig.outcome().await;
    assert!(outcome.len() == 300 && outcome.iter().all(|it| it.starts_with('u')), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn an_inner_rule_is_judged_whole_before_the_ceiling_that_reads_it() {
    let inner = "---\nid: few\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 10s, condition: {lt: 2}}";
    let mut rig =
        cramped(&(correlation("type: event_count, rules: [few, b], condition: {eq: 3}") + inner)).await;
    rig.land(&(a("eve", [0, 30]) + &b("eve", 5) + &a("ann", [0]) + &b("ann", 5).repeat(3))).await;
    rig.land(&crowd(300)).await;
    rig.stop().await;
    rig.start().await;
    assert_eq!(rig.outcome().await, ["eve 3"]);
}

#[tokio::test(start_paused = true)]
async fn what_a_disabled_rule_missed_is_not_taken_for_none_in_the_store_either() {
    let mut rig = cramped(&count("< 2")).await;
    rig.land(&crowd(300)).await;
    assert!(rig.save(&(count("< 2") + "enabled: false\n")).await);
    rig.land(&crowd(299)).await;
    assert!(rig.save(&count("< 2")).await);
    assert_eq!((rig.outcome().await, rig.status().await.not_judged.len()), (vec!["u299 1".into()], 0));
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_knows_what_a_disabled_rule_missed_in_the_store() {
    for fault in ["lost page", "lost windows"] {
        let mut rig = cramped(&count("< 2")).await;
        // Nothing that stays in memory is of this time.
        let busy = strangers("busy", 100, -1_000);
        rig.land(&busy).await;
        rig.land(&crowd(300)).await;
        assert!(rig.save(&(count("< 2") + "enabled: false\n")).await);
        rig.land(&busy).await;
        assert!(rig.save(&count("< 2")).await);
        rig.suffer(fault).await;
        seconds(600.0).await;
        let outcome = rig.outcome().await;
        assert!(outcome.iter().all(|it| it.starts_with('u')), "{fault}");
        assert_eq!((outcome.len(), rig.status().await.not_judged.len()), (300, 0), "{fault}");
    }
}

fn strangers(prefix: &str, size: usize, second: i64) -> String {
    (0..size).map(|user| a(&format!("{prefix}{user}"), [second])).collect()
}

#[tokio::test(start_paused = true)]
async fn pages_go_with_their_rule() {
    let mut rig = cramped(&count(">= 2")).await;
    rig.land(&crowd(300)).await;
    assert!(!rig.pages().await.is_empty());
    assert!(rig.save(&count(">= 2").replace("a=", "b=")).await);
    rig.land(&b("eve", 0)).await;
    assert_eq!((rig.pages().await, rig.so_far().await), (vec![], vec![]));
}

#[tokio::test(start_paused = true)]
async fn counting_a_hundred_times_past_its_memory_misses_no_alert() {
    for condition in [">= 2", "= 2"] {
        let limits =
            |config: &mut Config| (config.counting_bytes, config.counting_page_bytes) = (10_000, 20_000);
        let mut rig = Rig::with(1, &count(condition), limits).await;
        rig.land(&crowd(1_000)).await;
        rig.land_as(&strangers("past", 2_000, -5_000), true).await;
        rig.land(&crowd(1_000)).await;
        assert_eq!(rig.outcome().await.len(), 1_000);
        assert_eq!(rig.status().await, Default::default());
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_makes_counting_slow_shows_as_its_backlog() {
    let limits = |config: &mut Config| (config.counting_bytes, config.counting_page_bytes) = (10_000, 1_000);
    let mut rig = Rig::with(1, &count(">= 2"), limits).await;
    rig.land(&crowd(10_000)).await;
    let status = rig.status().await;
    assert!(status.backlog == 10_000 && status.lag_seconds > 5.0, "{status:?}");
    rig.land(&crowd(10)).await;
    assert_eq!((rig.outcome().await.len(), rig.status().await), (10, Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_counts_the_findings_of_an_inner_rule_that_a_crowd_pushed_out() {
    let inner = "---\nid: many\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 10s, condition: {gte: 2}}";
    let mut rig =
        cramped(&(correlation("type: event_count, rules: [many], condition: {lt: 2}") + inner)).await;
    rig.land(&(a("eve", [0, 1, 30]) + &a("ann", [0, 1, 30]))).await;
    rig.land(&crowd(1_000)).await;
    rig.land(&a("eve", [31])).await;
    assert_eq!(rig.outcome().await, ["ann 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_floods_the_memory_takes_nothing_from_a_small_one() {
    let flood = count(">= 3").replace("id: r", "id: flood");
    let mut rig = cramped(&format!("{flood}---\n{}", count(">= 3").replace("a=", "b="))).await;
    rig.land(&b("eve", 0).repeat(2)).await;
    rig.land(&crowd(1_000)).await;
    rig.lose_a_page().await;
    rig.land(&b("eve", 1)).await;
    assert_eq!((rig.so_far().await, rig.status().await.last_loss), (vec!["eve 3".to_owned()], None));
}

async fn with_small_groups(rules: &str) -> Rig {
    let limits = |config: &mut Config| {
        (config.counting_bytes, config.counting_page_bytes, config.counting_group_bytes) =
            (5_000, 8_000, 40_000)
    };
    Rig::with(1, rules, limits).await
}

#[tokio::test(start_paused = true)]
async fn a_group_may_be_far_larger_than_the_memory_if_each_window_fits() {
    let mut rig = with_small_groups(&count("< 20")).await;
    // Newest first, as a backfill goes, so that each file moves the windows of all the others.
    for file in (0..10).rev() {
        let times = (file * 500..(file + 1) * 500).filter(|second| !(2_000..2_200).contains(second));
        rig.land_as(&a("busy", times.chain((file == 4).then_some(2_100))), true).await;
    }
    let (outcome, status) = (rig.outcome().await, rig.status().await);
    assert!(
        outcome.contains(&"busy 1h".to_owned()) && status == Default::default(),
        "{outcome:?} {status:?}"
    );
    for alert in rig.alerts().await {
        let first = alert.window.unwrap().time.from.seconds() - EPOCH;
        assert!([1_982..2_101, 4_981..5_000].iter().any(|sparse| sparse.contains(&first)), "{first}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_that_does_not_fit_alerts_at_its_threshold() {
    for fault in ["none", "restart", "lost windows"] {
        let mut rig = with_small_groups(&count(">= 1500")).await;
        for file in 0..7 {
            rig.land(&a("busy", (0..200).map(|at| file * 5 + at / 40))).await;
        }
        rig.land(&a("busy", [40; 99])).await;
        assert_eq!(rig.so_far().await, NONE);
        rig.suffer(fault).await;
        rig.land(&a("busy", [41])).await;
        assert_eq!(rig.so_far().await, ["busy 1500"], "{fault}");
        rig.land(&crowd(300)).await;
        rig.suffer(fault).await;
        rig.land(&a("busy", [42; 2_000])).await;
        assert_eq!(rig.outcome().await, ["busy 1500"], "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_historical_flood_that_does_not_fit_hides_no_live_alert() {
    let mut rig = with_small_groups(&count(">= 5")).await;
    rig.land_as(&a("busy", (0..3_000).map(|at| at / 50)), true).await;
    rig.land(&a("busy", [30])).await;
    assert_eq!(rig.outcome().await, ["busy 1501", "busy 5h"]);
}

#[tokio::test(start_paused = true)]
async fn late_matches_all_over_a_history_that_does_not_fit_are_all_judged() {
    let distinct = "type: value_count, rules: [a], condition: {field: v, gte: 21}";
    let sum = "type: value_sum, rules: [a], condition: {field: v, gt: 210}";
    for rules in [count(">= 21"), correlation(distinct), correlation(sum)] {
        let mut rig = with_small_groups(&rules).await;
        let bursts = |values: std::ops::Range<i64>| {
            let burst = |at: i64| values.clone().map(move |v| pays("busy", at * 1_000 + v, &v.to_string()));
            String::from_iter((0..100).flat_map(burst))
        };
        rig.land(&bursts(1..21)).await;
        assert_eq!(rig.so_far().await, NONE);
        rig.land(&bursts(21..22)).await;
        assert_eq!((rig.outcome().await.len(), rig.status().await), (100, Default::default()), "{rules}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_does_not_fit_raises_no_false_alert_and_holds_up_no_other() {
    let inner = "---\nid: big\ncorrelation: {type: value_sum, rules: [a], group-by: [user], timespan: 1m, condition: {field: v, gte: 1001}}";
    let outer = correlation("type: event_count, rules: [big, b], condition: {lt: 2}") + inner;
    for rules in [count("< 100"), outer] {
        let mut rig = with_small_groups(&rules).await;
        rig.land(&pays("busy", 0, "1").repeat(1_000)).await;
        assert_eq!(rig.outcome().await, NONE, "{rules}");
        rig.land(&(pays("busy", 0, "1").repeat(10) + &b("busy", 0))).await;
        rig.land(&(a("busy", [9_000]) + &b("busy", 9_000))).await;
        assert_eq!(rig.outcome().await, ["busy 1"], "{rules}");
        assert_eq!(rig.alerts().await[0].time.seconds(), EPOCH + 9_000, "{rules}");
        assert_eq!(rig.status().await, Default::default(), "{rules}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_does_not_fit_has_the_verdict_of_one_that_does() {
    let inner = "---\nid: big\ncorrelation: {type: value_sum, rules: [a], group-by: [user], timespan: 1m, condition: {field: v, gte: 1125750}}";
    let rules = [
        ("value_sum, rules: [a], condition: {field: v, gte: 1125750}", "1125750"),
        ("value_count, rules: [a, b], condition: {field: v, gte: 1500}", "1500"),
        ("value_count, rules: [a], condition: {field: v, lt: 1501}", "1500"),
        ("value_avg, rules: [a, b], condition: {field: v, gt: 750}", "750.5"),
        ("value_median, rules: [a], condition: {field: v, lt: 751}", "750.5"),
        ("event_count, rules: [a], condition: {eq: 1500}", "1500"),
        ("temporal_ordered, rules: [b, a]", "2"),
        ("temporal_ordered, rules: [b, big]", "2"),
        ("event_count, rules: [big, b], condition: {eq: 2}", "2"),
    ];
    for (rule, value) in rules {
        // All at one instant, or all over the window.
        for instants in [1, 50] {
            let mut rig = with_small_groups(&(correlation(&format!("type: {rule}")) + inner)).await;
            for file in 0..5 {
                let line = |v: i64| pays("busy", 1 + v % instants, &v.to_string());
                rig.land(&String::from_iter((file * 300 + 1..=file * 300 + 300).map(line))).await;
            }
            rig.land(&b("busy", 0)).await;
            seconds(600.0).await;
            let expected = (vec![format!("busy {value}")], Default::default());
            assert_eq!((rig.outcome().await, rig.status().await), expected, "{rule} {instants}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wide_arrays_of_unequal_values_are_measured_exactly_past_the_memory() {
    let values = |from| format!("{:?}", Vec::from_iter(from..from + 120_000));
    for measure in
        ["value_median, condition: {field: v, gt: 0}", "value_count, condition: {field: v, gte: 130000}"]
    {
        let mut rig = cramped(&correlation(&format!("rules: [a], type: {measure}"))).await;
        rig.land(&pays("ann", 0, &values(0))).await;
        rig.land(&pays("ann", 1, &values(10_000))).await;
        assert_eq!(
            rig.outcome().await,
            [if measure.contains("median") { "ann 64999.5" } else { "ann 130000" }]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn pages_survive_crashes_two_owners_and_losses() {
    survive_crashes_two_owners_and_losses(|_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_shards_while_they_are_divided() {
    survive_crashes_two_owners_and_losses(super::shards::divide_eagerly).await;
}

/// Users with three matches meet one rule, and those with two the other, so a match lost or doubled would show.
async fn survive_crashes_two_owners_and_losses(configure: fn(&mut Config)) {
    for seed in super::model::seeds_or(0..12) {
        let (mut cluster, mut random) = (Cluster::new(seed), StdRng::seed_from_u64(seed));
        configure(&mut cluster.config);
        cluster.config.counting_bytes = random.random_range(2_000..20_000);
        cluster.config.counting_page_bytes = if seed % 3 == 0 { 3_000 } else { 1 << 20 };
        let mut nodes = vec![cluster.start("a").await, cluster.start("b").await];
        let rule = |id: &str, condition| count(condition).replace("id: r", id);
        nodes[0].add_rules([rule("id: 3", ">= 3"), rule("id: 2", "< 3")]).await;
        let mut doubles = Vec::from_iter(nodes.iter().map(|node| cluster.double(node)));
        let users = Vec::from_iter((0..90).map(|user| (2 + user % 2, format!("u{user}"))));
        let mut lines =
            Vec::from_iter(users.iter().flat_map(|(n, user)| (0..*n).map(move |at| a(user, [at]))));
        lines.shuffle(&mut random);
        let mut lost = BTreeSet::new();
        for (round, file) in lines.chunks(15).enumerate() {
            nodes[round % 2].land(&format!("{round}.json"), &file.concat()).await;
            seconds(random.random_range(0.0..1.5)).await;
            if random.random_bool(0.3) {
                cluster.kill(&nodes.remove(0));
                doubles.remove(0).abort();
                nodes.push(cluster.start(&format!("n{round}")).await);
                doubles.push(cluster.double(&nodes[1]));
            }
            let snapshot = nodes[0].catalog.confirmed().await.unwrap();
            let kind = ["counting", "counting-pages"][round % 2];
            let registers = snapshot.registers(kind).filter(|(name, _)| name.split('/').next() == Some(kind));
            if let Some(&&blob) = Vec::from_iter(registers.flat_map(|(_, it)| &it.blobs)).choose(&mut random)
                && random.random_bool(0.3)
                && lost.insert(blob)
            {
                cluster.damage(&blob.key(ObjectKind::Blob), |_| None).await;
            }
        }
        // A page is missed only when it is due, and then its windows wait again.
        seconds(600.0).await;
        let brief = |alert: ListedAlert| {
            let window = alert.window.unwrap();
            assert_eq!(alert.rule, window.value.to_string(), "seed {seed}");
            (window.value as i64, window.group[0].1.clone())
        };
        let found = Vec::from_iter(nodes[0].list(AlertFilter::default()).await.into_iter().map(brief));
        assert!(found.iter().all(|it| users.contains(it)), "seed {seed}: {found:?}");
        assert_eq!(BTreeSet::from_iter(&found).len(), found.len(), "seed {seed}");
        let status = nodes[0].alerts.status().await.unwrap().counting;
        assert_eq!(found.len(), users.len(), "seed {seed}: {found:?}, {status:?}");
        // Or they would slow every later seed.
        nodes.iter().for_each(|node| cluster.kill(node));
        doubles.iter().for_each(|double| double.abort());
    }
}

#[tokio::test(start_paused = true)]
async fn lines_that_come_back_under_other_numbers_count_once_in_a_window_that_does_not_fit() {
    for condition in [">= 901", "= 901"] {
        let mut rig = with_small_groups(&count(condition)).await;
        // In files of two lines, both are needed to show that it is the same log.
        let lines = Vec::from_iter((0..900).map(|at| pays("busy", at / 20, &at.to_string())));
        let files = || lines[..20].chunks(2).chain(lines[20..].chunks(440)).map(<[_]>::concat);
        for file in files() {
            rig.land(&file).await;
        }
        super::cases::add_the_source_again(&rig, Default::default()).await;
        for file in files() {
            rig.land_as(&(b("bob", 0) + &file), true).await;
        }
        assert_eq!((rig.outcome().await, rig.status().await), (vec![], Default::default()), "{condition}");
        rig.land(&a("busy", [50])).await;
        assert_eq!(rig.outcome().await, ["busy 901"], "{condition}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_does_not_fit_is_judged_where_it_is_stored() {
    let mut rig = with_small_groups(&count(">= 2001")).await;
    rig.land(&a("busy", (0..2_000).map(|at| at / 40))).await;
    let before = rig.pages().await;
    rig.land(&a("busy", [55])).await;
    assert_eq!(rig.outcome().await, ["busy 2001"]);
    let stayed = rig.pages().await.into_iter().filter(|page| before.contains(page)).count();
    assert!(stayed > before.len() / 2, "{stayed} of {}", before.len());
}
