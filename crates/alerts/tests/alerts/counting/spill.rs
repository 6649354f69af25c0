//! Groups that do not fit in memory wait in the store, and count as if they had stayed.

use super::cases::{a, b, correlation, count, crowd};
use super::rig::Rig;
use crate::fixture::seconds;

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
