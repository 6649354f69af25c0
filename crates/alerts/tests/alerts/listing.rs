//! Reading alerts back.

use futures::{StreamExt, TryStreamExt};
use spoor_alerts::{AlertFilter, AlertsError, ListedAlert};
use spoor_catalog::Command;

use crate::fixture::{Cluster, lines, word_rule};

#[tokio::test(start_paused = true)]
async fn an_alert_keeps_its_line_and_rule_and_a_grown_file_alerts_only_on_new_lines() {
    let node = Cluster::new(1).start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.land("a.log", "fine\nevil\nevil\n").await;
    node.land("a.log", "fine\nevil\nevil\nfine\n").await;
    node.land("a.log", "fine\nevil\nevil\nfine\nevil\n").await;
    let alerts = node.list(AlertFilter::default()).await;
    assert_eq!(alerts.iter().map(|alert| alert.record).collect::<Vec<_>>(), [2, 3, 5]);
    assert_eq!(node.all_ids().await.len(), 3);
    let ListedAlert { rule, title, author, rule_version, source, file, raw, .. } = &alerts[0];
    assert_eq!(
        [rule.as_str(), &**title, author.as_deref().unwrap(), source, file, raw],
        ["evil", "Saw evil", "Ann", "logs", "a.log", "evil"]
    );
    assert_eq!(*rule_version, 1);
}

#[tokio::test(start_paused = true)]
async fn filters_and_pages_in_both_directions() {
    let node = Cluster::new(2).start("a").await;
    node.add_rules([word_rule("red"), word_rule("blue")]).await;
    for number in 0..530 {
        let source = if number % 10 == 0 { "other" } else { "logs" };
        node.land_in(source, &format!("{number}.log"), "red\nblue\nred\n", false).await;
    }
    let all = node.list(AlertFilter::default()).await;
    assert_eq!(all.len(), 1_590);
    let filter =
        AlertFilter { rule: Some("red".into()), sources: Some(vec!["other".into()]), ..Default::default() };
    assert_eq!(node.list(filter).await.len(), 106);
    assert!(node.list(AlertFilter { sources: Some(Vec::new()), ..Default::default() }).await.is_empty());
    for newest_first in [false, true] {
        let mut paged: Vec<ListedAlert> = Vec::new();
        while paged.len() < all.len() {
            let cursor = paged.last().map(|alert| alert.cursor.clone());
            paged.extend(
                node.list(AlertFilter { newest_first, cursor, limit: Some(700), ..Default::default() }).await,
            );
        }
        if newest_first {
            paged.reverse();
        }
        assert_eq!(paged, all);
    }
    let nonsense = node.alerts.list(AlertFilter { cursor: Some("x".into()), ..Default::default() }).await;
    assert!(matches!(nonsense, Err(AlertsError::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn following_sees_old_alerts_and_then_new_ones_from_any_node() {
    let cluster = Cluster::new(3);
    let (first, second) = (cluster.start("a").await, cluster.start("b").await);
    first.add_rules([word_rule("evil")]).await;
    first.land("a.log", &lines("evil", 2)).await;
    let followed = second.alerts.list(AlertFilter { follow: true, ..Default::default() }).await.unwrap();
    let later = lines("evil", 9_000);
    let (followed, ()) =
        tokio::join!(followed.take(9_002).try_collect::<Vec<_>>(), first.land("b.log", &later));
    assert_eq!(followed.unwrap(), first.list(AlertFilter::default()).await);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_gone_keeps_its_alerts_and_spoils_no_filter() {
    let node = Cluster::new(4).start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.land_in("logs", "a.log", "evil\n", false).await;
    node.land_in("other", "a.log", "evil\nevil\n", false).await;
    let other = node.catalog.latest().source_named("other").unwrap().source.id;
    node.catalog.commit(Command::RemoveSource { id: other }).await.unwrap();
    for (names, expected) in [(["logs", "never"], 1), (["other", "never"], 2), (["logs", "other"], 3)] {
        let filter = AlertFilter { sources: Some(names.map(String::from).into()), ..Default::default() };
        assert_eq!(node.list(filter).await.len(), expected, "{names:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_accounts_for_what_it_holds_and_is_refused_without_room() {
    let node = Cluster::new(9).start("a").await;
    node.add_rules([word_rule("evil")]).await;
    node.land("a.log", &lines(&format!("evil {}", "x".repeat(1_000)), 1_000)).await;
    assert!(node.alerts.list_within(AlertFilter::default(), |bytes| bytes < 1 << 20).await.is_err());
    let (sender, held) = tokio::sync::watch::channel(0);
    let listing = node.alerts.list_within(AlertFilter::default(), move |bytes| sender.send(bytes).is_ok());
    let mut listing = listing.await.unwrap();
    listing.next().await.unwrap().unwrap();
    assert!(*held.borrow() > 1_000_000);
    assert_eq!((listing.by_ref().count().await, *held.borrow()), (999, 0));
}
