//! Saving, versioning and removing rules.

use std::path::Path;
use std::sync::Arc;

use spoor_alerts::{AlertsError, Folder, RuleBook, RuleFile, SaveOutcome};

use crate::fixture::{Cluster, seconds, word_rule};

const BASE: &str = "id: base\nname: logon\ntitle: Logon\nlogsource: {product: okta}\ndetection: {it: {a: 1}, condition: it}\n";
const MANY: &str = "id: many\ntitle: Many\ncorrelation: {type: event_count, rules: [logon], timespan: 5m, condition: {gte: 3}}\n";

#[tokio::test(start_paused = true)]
async fn rules_are_versioned_and_a_refusal_stops_no_other() {
    use SaveOutcome::*;
    let node = Cluster::new(1).start("a").await;
    let outcomes = async |texts: Vec<String>| {
        node.add_rules(texts).await.into_iter().map(|it| it.outcome).collect::<Vec<_>>()
    };
    let first =
        outcomes(vec![word_rule("one"), "title: [".into(), word_rule("one"), MANY.into(), word_rule("two")])
            .await;
    assert!(matches!(
        first[..],
        [Added { version: 1 }, Refused { .. }, Refused { .. }, Refused { .. }, Added { version: 1 }]
    ));
    let second = outcomes(vec![word_rule("one"), word_rule("two").replace("high", "low")]).await;
    assert_eq!(second, [Unchanged { version: 1 }, Updated { version: 2, replaced: "Saw two".into() }]);

    let book = node.alerts.rules();
    book.remove(["two".to_owned()]).await.unwrap();
    assert!(matches!(book.remove(["two".to_owned()]).await, Err(AlertsError::NotFound(_))));
    assert_eq!(book.list().await.unwrap().len(), 1);
    assert_eq!(outcomes(vec![word_rule("two")]).await, [Added { version: 3 }]);
    let copy = RuleBook::decode(&book.encoded(&node.catalog.latest()).await.unwrap()).unwrap();
    assert_eq!(copy.get("two").unwrap().info().version, 3);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_another_needs_cannot_be_taken_from_it() {
    let node = Cluster::new(2).start("a").await;
    node.add_rules([MANY.into(), BASE.into(), word_rule("x")]).await;
    assert!(matches!(node.alerts.rules().remove(["base".to_owned()]).await, Err(AlertsError::Invalid(_))));
    let saved = node
        .add_rules([word_rule("a"), BASE.replace("logon", "renamed"), word_rule("x") + "tags: [t]"])
        .await;
    let refused: Vec<_> =
        saved.iter().filter(|it| matches!(it.outcome, SaveOutcome::Refused { .. })).collect();
    assert_eq!(refused.iter().map(|it| it.id.as_deref()).collect::<Vec<_>>(), [Some("base")]);
    node.alerts.rules().remove(["base".to_owned(), "many".to_owned()]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_list_shows_which_rules_no_source_feeds() {
    let node = Cluster::new(3).start("a").await;
    node.add_rules([BASE.into()]).await;
    assert!(node.alerts.rules().list().await.unwrap()[0].fed_by.is_empty());
    let okta = r#"{"uuid":"1","published":"2026-03-01T10:00:00Z","eventType":"user.session.start","actor":{"id":"u"},"outcome":{},"displayMessage":"x"}"#;
    node.land("okta.json", okta).await;
    assert_eq!(node.alerts.rules().list().await.unwrap()[0].fed_by, ["logs"]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_saves_on_several_nodes_lose_nothing() {
    let cluster = Cluster::new(4);
    let nodes = [cluster.start("a").await, cluster.start("b").await, cluster.start("c").await];
    futures::future::join_all((0..30).map(|n| nodes[n % 3].add_rules([word_rule(&format!("rule{n}"))])))
        .await;
    for node in &nodes {
        assert_eq!(node.alerts.rules().list().await.unwrap().len(), 30);
    }
    nodes[1].land("a.log", "rule0 rule29").await;
    assert_eq!(nodes[2].all_ids().await.len(), 2);
}

#[tokio::test]
#[ignore = "needs SPOOR_TEST_DATA"]
async fn all_the_sigma_rules_are_saved_in_one_call() {
    let archive = Path::new(&std::env::var("SPOOR_TEST_DATA").unwrap()).join("sigma/sigma-rules.tar.gz");
    let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(std::fs::File::open(archive).unwrap()));
    let files =
        archive.entries().unwrap().map(Result::unwrap).filter(|it| it.header().entry_type().is_file());
    let texts: Vec<String> = files.map(|file| std::io::read_to_string(file).unwrap()).collect();
    let cluster = Cluster::new(5);
    let (first, second) = (cluster.start("a").await, cluster.start("b").await);
    let started = std::time::Instant::now();
    let saved = first.add_rules(texts).await;
    let saving = started.elapsed();
    let listed = second.alerts.rules().list().await.unwrap();
    println!("saved in {saving:?}, and listed by another node {:?} later", started.elapsed() - saving);
    assert_eq!((saved.len(), listed.len()), (3_754, 3_752));
    assert!(listed.iter().all(|rule| rule.error.is_none()));
}

#[tokio::test(start_paused = true)]
async fn the_saved_rules_share_one_limit_however_many_requests_brought_them() {
    let node = Cluster::new(7).start("a").await;
    // Each regular expression is charged 16 KiB, so 34 of these come to over 512 MiB.
    let rule = |at: usize| {
        let values = Vec::from_iter((0..1_000).map(|value| format!("a{value}"))).join(", ");
        format!("id: r{at}\ndetection: {{s: {{a|re: [{values}]}}, condition: s}}")
    };
    let mut outcomes = Vec::new();
    for request in [0..17, 17..34] {
        outcomes.extend(node.add_rules(request.map(rule)).await.into_iter().map(|it| it.outcome));
    }
    assert!(outcomes[..17].iter().all(|it| matches!(it, SaveOutcome::Added { .. })));
    assert!(
        matches!(&outcomes[33], SaveOutcome::Refused { reason, .. } if reason.contains("the saved rules"))
    );
    let smaller = node.add_rules([word_rule("r0")]).await.remove(0).outcome;
    assert!(matches!(smaller, SaveOutcome::Updated { .. }));
}

#[tokio::test(start_paused = true)]
async fn no_amount_of_edits_pushes_out_a_rule_s_earlier_text() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    let text =
        |rule, version| format!("id: r{rule}\nquery: v{version}\ndescription: {}\n", "x".repeat(100_000));
    for version in 1..=10 {
        node.add_rules((0..20).map(|rule| text(rule, version))).await;
    }
    let other = cluster.start("b").await;
    for version in 1..=10 {
        assert!(other.alerts.rules().text_of_version("r7", version).await.unwrap() == Some(text(7, version)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_nodes_of_format_5_cannot_read_waits_for_format_6() {
    use spoor_catalog::{FIFTH, SIXTH};
    for format in [FIFTH, SIXTH] {
        let mut cluster = Cluster::new(1);
        cluster.catalog_config.latest_format = format;
        let rules = [
            "id: a\nquery: '* | eval n = len(a) | where n > 1'",
            "id: b\nwindow: 1m\nquery: '* | stats p95(a) as n by b | where n > 1'",
        ];
        let saved = cluster.start("a").await.add_rules(rules.map(String::from).to_vec()).await;
        assert_eq!(saved.len(), 2);
        for rule in saved {
            match rule.outcome {
                SaveOutcome::Refused { reason, .. } => {
                    assert!(format == FIFTH && reason.contains("format 6"))
                }
                outcome => assert_eq!((format, outcome), (SIXTH, SaveOutcome::Added { version: 1 })),
            }
        }
    }
}

fn folder(origin: &str, ids: &[&str]) -> Arc<Folder> {
    let files = ids.iter().map(|id| RuleFile { name: format!("{id}.yml"), text: word_rule(id) }).collect();
    Arc::new(Folder { origin: origin.into(), files, adopt: false })
}

async fn sync(book: &RuleBook, folder: Arc<Folder>) {
    let plan = book.sync(folder.clone(), None).await.unwrap();
    book.sync(folder, Some(plan.id)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_sync_whose_node_dies_is_whole_or_absent_and_spares_another_folders() {
    let mut outcomes = std::collections::BTreeSet::new();
    for step in 0..20 {
        let cluster = Cluster::new(step);
        let (survivor, victim) = (cluster.start("a").await, cluster.start("b").await);
        sync(victim.alerts.rules(), folder("cloud", &["kept", "old"])).await;
        let cut_short = async {
            tokio::select! {
                () = sync(victim.alerts.rules(), folder("cloud", &["kept", "new"])) => {}
                () = seconds(0.03 * step as f64) => {}
            }
            cluster.kill(&victim);
        };
        tokio::join!(cut_short, sync(survivor.alerts.rules(), folder("web", &["web"])));
        let rules = survivor.alerts.rules().list().await.unwrap();
        outcomes.insert(Vec::from_iter(rules.iter().map(|rule| &*rule.info.id)).join(" "));
    }
    assert_eq!(Vec::from_iter(outcomes), ["kept new web", "kept old web"]);
}

#[tokio::test(start_paused = true)]
async fn only_the_plan_that_was_shown_is_carried_out() {
    let node = Cluster::new(8).start("a").await;
    let book = node.alerts.rules();
    let shown = book.sync(folder("cloud", &["one"]), None).await.unwrap();
    sync(book, folder("cloud", &["two"])).await;
    assert!(matches!(
        book.sync(folder("cloud", &["one"]), Some(shown.id)).await,
        Err(AlertsError::Exists(_))
    ));
    assert_eq!(book.list().await.unwrap()[0].info.id, "two");
}

#[tokio::test(start_paused = true)]
async fn a_sync_needs_format_6_and_another_node_reads_its_origins_and_the_texts_that_it_removed() {
    let mut cluster = Cluster::new(9);
    cluster.catalog_config.latest_format = spoor_catalog::FIFTH;
    let old = cluster.start("a").await;
    let refusal = old.alerts.rules().sync(folder("cloud", &["one"]), None).await.unwrap_err().to_string();
    assert!(refusal.contains("needs format 6"), "{refusal}");
    let node = cluster.upgrade(&old).await;
    sync(node.alerts.rules(), folder("cloud", &["one"])).await;
    let shown = node.alerts.rules().sync(folder("cloud", &["two"]), None).await.unwrap();
    node.add_rules(["id: one\nquery: edited".into()]).await;
    assert!(node.alerts.rules().sync(folder("cloud", &["two"]), Some(shown.id)).await.is_err());
    sync(node.alerts.rules(), folder("cloud", &["two"])).await;
    let other = cluster.start("b").await;
    let rules = other.alerts.rules().list().await.unwrap();
    assert_eq!(
        Vec::from_iter(rules.iter().map(|it| (&*it.info.id, it.origin.as_deref()))),
        [("two", Some("cloud"))]
    );
    assert!(other.alerts.rules().text_of_version("one", 2).await.unwrap().unwrap().contains("edited"));
}

#[tokio::test(start_paused = true)]
async fn an_expired_exception_goes_once_its_rule_can_take_none() {
    let exception = |expires| {
        format!(
            "id: exception-1\nexpires: {expires}\nfilter: {{rules: [r], s: {{user: ann}}, condition: not s}}"
        )
    };
    let scheduled = "id: r\nschedule: 5m\nwindow: 5m\nquery: evil";
    for (expires, goes) in [("2020-01-01", true), ("2090-01-01", false)] {
        for syncs in [false, true] {
            let node = Cluster::new(1).start("a").await;
            let book = node.alerts.rules();
            node.add_rules(["id: r\nquery: evil".into(), exception(expires)]).await;
            let files = vec![RuleFile { name: "r.yml".into(), text: scheduled.into() }];
            if syncs {
                let folder = Arc::new(Folder { origin: "git".into(), files, adopt: true });
                let plan = book.sync(folder.clone(), None).await.unwrap();
                assert_eq!(plan.changes.iter().any(|it| it.outcome == SaveOutcome::Removed), goes);
                book.sync(folder, Some(plan.id)).await.unwrap();
            } else {
                book.add(files).await.unwrap();
            }
            let saved = book.as_written(&node.catalog.confirmed().await.unwrap()).await.unwrap();
            assert_eq!(saved.get("r").unwrap().schedule().is_some(), goes, "{expires} {syncs}");
            assert_eq!(book.list().await.unwrap().len(), if goes { 1 } else { 2 });
        }
    }
}
