//! Groups that do not fit in memory wait in the store, and count as if they had stayed.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use spoor_alerts::{AlertFilter, ListedAlert};
use spoor_model::ObjectKind;

use super::cases::{a, b, correlation, count, crowd};
use super::rig::Rig;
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
        match fault {
            "restart" => {
                rig.stop().await;
                rig.start().await;
            }
            "lost page" => rig.lose_a_page().await,
            "lost windows" => rig.lose_windows().await,
            _ => {}
        }
        rig.land(&(a("eve", [20]) + &a("alerted", 20..22))).await;
        assert_eq!(rig.outcome().await, ["alerted 2", "eve 2"], "{fault}");
        let status = rig.status().await;
        assert!(status.forgotten_early.is_empty() && status.last_loss.is_some() == fault.starts_with("lost"));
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
    rig.land(&crowd(300)).await;
    assert!(rig.save(&count("< 2")).await);
    assert_eq!((rig.outcome().await.len(), rig.status().await.not_judged["r"]), (0, 300));
}

#[tokio::test(start_paused = true)]
async fn pages_go_when_their_matches_are_old_or_their_rule_is() {
    let mut rig = cramped(&count(">= 2")).await;
    rig.land(&crowd(300)).await;
    seconds(23.0 * 3600.0).await;
    assert!(!rig.pages().await.is_empty());
    seconds(2.0 * 3600.0).await;
    assert_eq!(rig.pages().await, []);
    rig.land(&crowd(300)).await;
    assert!(rig.save(&count(">= 2").replace("a=", "b=")).await);
    rig.land(&b("eve", 0)).await;
    assert_eq!((rig.pages().await, rig.so_far().await), (vec![], vec![]));
}

#[tokio::test(start_paused = true)]
#[ignore = "known issue: past their limits in memory and in the store, counting rules forget matches and miss alerts"]
async fn known_issue_counting_past_its_budget() {
    let limits = |config: &mut spoor_alerts::Config| {
        (config.counting_bytes, config.counting_spilled_bytes) = (10_000, 20_000)
    };
    let mut rig = Rig::with(1, &count(">= 2"), limits).await;
    rig.land(&crowd(1_000)).await;
    rig.land(&crowd(1_000)).await;
    assert_eq!(rig.outcome().await.len(), 1_000);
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
        match fault {
            "lost page" => rig.lose_a_page().await,
            _ => rig.lose_windows().await,
        }
        seconds(600.0).await;
        assert_eq!((rig.outcome().await, rig.status().await.not_judged["r"]), (vec![], 400), "{fault}");
    }
}

async fn with_a_full_store(rules: &str) -> Rig {
    let limits = |config: &mut spoor_alerts::Config| {
        (config.counting_bytes, config.counting_spilled_bytes) = (10_000, 100_000)
    };
    let mut rig = Rig::with(1, rules, limits).await;
    for file in 0..10 {
        rig.land(&strangers(&format!("old{file}-"), 50, -1_000)).await;
    }
    rig
}

fn strangers(prefix: &str, size: usize, second: i64) -> String {
    (0..size).map(|user| a(&format!("{prefix}{user}"), [second])).collect()
}

#[tokio::test(start_paused = true)]
async fn a_full_store_gives_up_its_oldest_groups_for_newer_ones() {
    let mut rig = with_a_full_store(&count(">= 2")).await;
    rig.land(&crowd(150)).await;
    rig.land(&crowd(150)).await;
    assert_eq!(rig.outcome().await.len(), 150);
    assert!(rig.status().await.forgotten_early["r"] >= 500 + 150 - 110_000 / 300);
}

#[tokio::test(start_paused = true)]
async fn what_a_full_store_gave_up_is_not_taken_for_none() {
    let mut rig = with_a_full_store(&count("< 2")).await;
    rig.land(&strangers("old0-", 50, -999)).await;
    let outcome = rig.outcome().await;
    assert!(!outcome.iter().any(|it| it.starts_with("old0-")), "{outcome:?}");
    rig.land(&crowd(150)).await;
    assert_eq!(rig.outcome().await.iter().filter(|it| it.starts_with('u')).count(), 150);
}

#[tokio::test(start_paused = true)]
async fn a_backfill_pushes_no_live_group_out_of_the_store() {
    let mut rig = with_a_full_store(&count(">= 2")).await;
    rig.land(&crowd(100)).await;
    for file in 0..10 {
        rig.land_as(&strangers(&format!("past{file}-"), 100, -5_000), true).await;
    }
    rig.land(&crowd(100)).await;
    assert_eq!(rig.outcome().await.len(), 100);
}

/// Users with three matches meet one rule, and those with two the other, so a match lost or doubled would show.
#[tokio::test(start_paused = true)]
async fn pages_survive_crashes_two_owners_and_losses() {
    for seed in super::model::seeds_or(0..12) {
        let (mut cluster, mut random) = (Cluster::new(seed), StdRng::seed_from_u64(seed));
        let is_full = seed % 3 == 0;
        cluster.config.counting_bytes = random.random_range(2_000..20_000);
        cluster.config.counting_spilled_bytes = if is_full { 30_000 } else { 1 << 20 };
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
            let register = snapshot.register(["counting", "counting-pages"][round % 2]);
            if let Some(&blob) = register.and_then(|it| it.blobs.choose(&mut random))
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
        let has_forgotten = !status.forgotten_early.is_empty();
        assert!(
            found.len() == users.len() || (is_full && has_forgotten),
            "seed {seed}: {found:?}, {status:?}"
        );
        // Or they would slow every later seed.
        nodes.iter().for_each(|node| cluster.kill(node));
        doubles.iter().for_each(|double| double.abort());
    }
}
