//! An upgrade from 0.4.0 first fetches the files that have a trace of a change and then the rest, and ends with the index that a new cluster makes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Unbounded;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_catalog::{Command, FileEntry, SEVENTH, SIXTH, SourceState};
use spoor_loggen::{Corpus, Source, Spec};
use spoor_model::{Environment, Reading, SourceId, SourceSettings, TimeRange, Timestamp};
use spoor_query::Matcher;
use spoor_records::{BlockReader, Parser};
use spoor_segment::{Plan, Scope, SegmentReader};
use spoor_store::testing::{Broken, Faults, Verb};
use spoor_store::{Reader, object_path};

use crate::cluster::{Cluster, LOGS, eventually, gzip};
use crate::format_5::{in_format, in_format_5, replace_node, replace_node_with};
use crate::retention::keeping;

const TIME: &str = "2026-03-01T10:00:00Z";
/// What the forms without a trace hide from the index, though their fields may be the same.
const HUNTS: [&str; 3] = ["evil.com", "d41d8cd98f00b204e9800998ecf8427e", "domain(bad.example)"];

/// Each is one record of JSON, and reads otherwise now.
fn documents(random: &mut StdRng) -> Vec<Value> {
    let [resources, scopes, records] =
        *[["resourceLogs", "scopeLogs", "logRecords"], ["resource_logs", "scope_logs", "log_records"]]
            .choose(random)
            .unwrap();
    let mut some = |one: Value| vec![one; random.random_range(1..4)];
    let record = json!({ "timeUnixNano": "1772359200000000000", "body": { "stringValue": "up" } });
    let scope = json!({ records: some(record) });
    let resource = json!({ "resource": {}, scopes: some(scope) });
    let pair = json!([{ "Name": "ForwardTo", "Value": "x@evil.example" }]);
    vec![
        json!({ resources: some(resource) }),
        json!({ "results": some(json!([{ "field": "@timestamp", "value": TIME }, { "field": "a", "value": "b" }])), "status": "Complete" }),
        json!({ "tables": some(json!({ "name": "a", "columns": [{ "name": "TimeGenerated" }, { "name": "u" }], "rows": [[TIME, "x"], [TIME, "y"]] })) }),
        json!({ "time": TIME, "source": "aws.s3", "detail-type": "API call", "detail": { "eventName": "Put" } }),
        json!({ "CreationTime": TIME, "Parameters": pair }),
        json!({ "CreationTime": TIME, "AuditData": { "ExtendedProperties": pair } }),
        json!({ "CreationTime": TIME, "ModifiedProperties": [{ "Name": "Role", "NewValue": "admin" }] }),
        json!({ "time": TIME, "user": "kim_partner.example#EXT#@corp.example" }),
    ]
}

fn affected(random: &mut StdRng) -> Vec<Vec<u8>> {
    let mut files = Vec::new();
    for document in documents(random) {
        let plain = format!("{}\n", json!({ "time": TIME, "m": "plain ".repeat(40) }));
        let text = if random.random() { format!("{document:#}\n") } else { format!("{document}\n") };
        files.push(plain.repeat(*[0, 0, 1, 300].choose(random).unwrap()) + &text);
    }
    let outcome = ["NOERROR UDP", "NXDOMAIN TCP"].choose(random).unwrap();
    for line in [
        format!("1.0 {TIME} Z0A1 vpn.corp.example A {outcome} FRA6 198.51.100.53 -"),
        format!("{TIME} IP ws7.example.51234 > evil.com.https: Flags [S], seq 1, length 0"),
        format!("{TIME} invited kim_partner.example#ext#@corp.example"),
    ] {
        let shipped = json!({ "time": TIME, "message": line }).to_string();
        files.push(if random.random() { line } else { shipped } + "\n");
    }
    let list =
        format!("{:#}", json!({ "Records": vec![json!({ "eventTime": TIME, "a": { "b": 1, "c": 2 } }); 5] }));
    files.push(list[..list.rfind("\"c\"").unwrap()].into());
    Vec::from_iter(files.into_iter().map(|it| if random.random() { gzip(&it) } else { it.into() }))
}

/// One of each form that 0.5.0 read otherwise.
fn misread_in_format_6() -> Vec<String> {
    let message = "Context: \r\n\tUserId=ann\r\n\tHost=ws7";
    let counted = format!("<34>1 {TIME} fw app - - - a=1\r\nb=2");
    let event = json!({ "id": "1", "timestamp": 1_772_359_200_000_u64, "message": message });
    vec![
        format!("{}\n", json!({ "time": TIME, "Message": message })),
        format!("{}\n", json!({ "messageType": "DATA_MESSAGE", "logGroup": "g", "logEvents": [event] })),
        format!("{:#}", json!({ "203.0.113.9": [{ "time": TIME }], "svc_backup": [{ "time": TIME }] })),
        format!("{}\n", json!({ "203.0.113.9": [{ "time": TIME }] })).repeat(2),
        format!("{} {counted}", counted.len()),
        format!("backfill__2026-01-10T00:00:00+00:00 {TIME} INFO up\n"),
        format!("{TIME} Subject: =?utf-8?Q?evil.c?=#012#011=?utf-8?Q?om?=\n"),
        "purged through 2020-01-01 00:00:00Z by ann\n".into(),
        format!(
            "{}\n",
            json!({ "time": TIME, "category": "AdvancedHunting-A", "properties": { "Timestamp": "2026-02-28T10:00:00Z" } })
        ),
        format!("{TIME} stderr P User\n{TIME} stdout F up\n{TIME} stderr F Id=ann\n"),
        [" ".repeat(16_380) + "User", "Id=ann\n".into()]
            .map(|log| format!("{}\n", json!({ "log": log, "stream": "stdout", "time": TIME })))
            .concat(),
    ]
}

/// One of each form that no survey can find.
fn untraced(random: &mut StdRng) -> Vec<Vec<u8>> {
    let escape = ["t", "n", "r"].choose(random).unwrap();
    let files = [
        format!("{TIME} ran C:\\a.exe\\{escape}evil.com\n"),
        format!("{TIME} cert d4 1d 8c d9 8f 00 b2 04 e9 80 09 98 ec f8 42 7e\n"),
        format!("{TIME} IP 10.0.0.1.51 > bad.example.https: tcp 0\n"),
        format!(
            r#"{{"time":"{TIME}","event":{{"url":"a.example/?v={{"kind":"page"}}","action":"Allowed"}}}}"#
        ) + "\n",
        format!("2026-03-01T08:00:00Z_7 {TIME} Deny 203.0.113.9\n"),
        format!("{TIME} began\n{}", format!("{TIME} up\r").repeat(random.random_range(3..9))),
    ];
    Vec::from_iter(files.into_iter().map(|it| if random.random() { gzip(&it) } else { it.into() }))
}

async fn put_ordinary(cluster: &Cluster, seed: u64) -> BTreeSet<String> {
    let corpus = Corpus::new(Spec { seed, files: 2 * Source::ALL.len(), variety: 0, ..Spec::sized(300_000) });
    for (index, file) in corpus.files().iter().enumerate() {
        let mut bytes = Vec::new();
        corpus.write_file(index, &mut bytes).unwrap();
        cluster.put(&file.path(), bytes).await;
    }
    corpus.files().iter().map(|it| it.path()).collect()
}

async fn entries(cluster: &Cluster) -> Vec<FileEntry> {
    let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
    ledger.files(SourceId(1), (Unbounded, Unbounded)).try_collect().await.unwrap()
}

/// Whether it was indexed again or found to read alike, a file that was fetched has today's reading.
async fn unfetched(cluster: &Cluster) -> BTreeSet<String> {
    let old = entries(cluster).await.into_iter().filter(|it| it.facts.reading.version < Reading::VERSION);
    old.map(|it| it.file.key).collect()
}

/// For each file, all that terms and answers are made of.
async fn contents(cluster: &Cluster) -> BTreeMap<String, BTreeSet<String>> {
    let facts = |it: &FileEntry| format!("{:?}", (it.records(), it.time(), it.is_unread(), it.undecoded()));
    let entries = entries(cluster).await;
    let mut all =
        BTreeMap::from_iter(entries.iter().map(|it| (it.file.key.clone(), BTreeSet::from([facts(it)]))));
    let (index, mut parser) = (Reader::from(cluster.index.clone()), Parser::default());
    for segment in cluster.node().catalog.latest().segments() {
        let reader = SegmentReader::new(index.clone(), &segment.meta).unwrap();
        let mut hunts = Vec::new();
        for filter in HUNTS.map(|it| spoor_query::parse(it).unwrap().filter) {
            let probed = reader.probe(&Plan::new(&filter), &Scope::ALL).await.unwrap();
            let offered = reader.blocks(&probed, &Scope::ALL).await.unwrap();
            hunts.push((
                Matcher::new(&filter).unwrap(),
                BTreeSet::from_iter(offered.iter().map(|it| it.number)),
            ));
        }
        for row in reader.blocks_of(|id| !segment.hidden.contains(&id), TimeRange::ALL).await.unwrap() {
            let (info, sidecar) = (&row.info, row.sidecar.read(&index).await.unwrap());
            let object = cluster.bucket.get(&object_path(&format!("logs/{}", info.file.key))).await.unwrap();
            let raw = object.bytes().await.unwrap().slice(info.raw.start as usize..info.raw.end as usize);
            let mut blocks = BlockReader::default();
            let block = blocks.open(info, &raw, &sidecar).unwrap();
            for raw in block.records() {
                let record = parser.parse(&block, raw);
                let fields = Vec::from_iter(
                    record
                        .fields()
                        .map(|it| format!("{}={}", it.name().escape_ascii(), it.value.bytes.escape_ascii())),
                );
                let bridged = record.get(&spoor_records::FieldPath::new("eventName")).count();
                let found = hunts
                    .iter_mut()
                    .map(|(it, offered)| offered.contains(&row.number) && it.matches(&record));
                let whole = (
                    Vec::from_iter(found),
                    raw.number,
                    (record.time(), record.time_doubt()),
                    record.format(),
                    record.text().escape_ascii().to_string(),
                    fields,
                    bridged,
                );
                all.get_mut(&info.file.key).unwrap().insert(format!("{whole:?}"));
            }
        }
    }
    all
}

pub(crate) async fn upgrade(cluster: &mut Cluster) {
    replace_node(cluster).await;
    eventually(async || cluster.node().catalog.format() == SEVENTH).await;
    cluster.settle().await;
}

/// Before the upgrade, where no user can, so that the pass has no time to begin.
pub(crate) async fn skip_last_pass(cluster: &Cluster) {
    let catalog = &cluster.node().catalog;
    let source = catalog.confirmed().await.unwrap().source(SourceId(1)).unwrap().source.clone();
    let settings = SourceSettings { skip_last_pass: true, ..source.settings.clone() };
    let replaces = source.settings.clone().into();
    catalog.commit(Command::UpdateSource { id: source.id, replaces, settings }).await.unwrap();
}

async fn resume_last_pass(cluster: &Cluster) {
    cluster.node().indexer.update_source("logs", Default::default()).await.unwrap();
    cluster.settle().await;
}

fn state(cluster: &Cluster) -> SourceState {
    cluster.node().catalog.latest().source(SourceId(1)).unwrap().clone()
}

async fn check(seed: u64) {
    let mut cluster = in_format_5().await;
    let ordinary = put_ordinary(&cluster, seed).await;
    for (number, file) in affected(&mut StdRng::seed_from_u64(seed)).into_iter().enumerate() {
        cluster.put(&format!("affected/{number}"), file).await;
    }
    for (number, file) in untraced(&mut StdRng::seed_from_u64(seed)).into_iter().enumerate() {
        cluster.put(&format!("untraced/{number}"), file).await;
    }
    cluster.add_source().await;
    cluster.settle().await;
    let before = contents(&cluster).await;
    // Half the seeds look at what the survey has marked. The others get no help.
    let pauses = seed % 2 == 1;
    if pauses {
        skip_last_pass(&cluster).await;
    }
    upgrade(&mut cluster).await;
    if pauses {
        let unmarked = before.keys().filter(|it| !it.starts_with("affected/")).cloned().collect();
        assert_eq!(unfetched(&cluster).await, unmarked, "seed {seed}");
        resume_last_pass(&cluster).await;
    }

    let mut fresh = Cluster::empty(cluster.bucket.clone());
    fresh.add_node(|_| {}).await;
    fresh.add_source().await;
    fresh.settle().await;
    let upgraded = contents(&cluster).await;
    for (key, expected) in contents(&fresh).await {
        assert!(ordinary.contains(&key) || before[&key] != expected, "seed {seed}: {key} always read so");
        assert_eq!(upgraded[&key], expected, "seed {seed}: {key}");
    }
    assert_eq!((unfetched(&cluster).await, state(&cluster).passed_over()), (BTreeSet::new(), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgraded_index_equals_a_fresh_one() {
    let seeds = std::env::var("SPOOR_SEEDS").map_or(4, |it| it.parse().unwrap());
    futures::StreamExt::for_each_concurrent(futures::stream::iter(0..seeds), 8, check).await;
}

async fn assert_equals_a_fresh_index(cluster: &Cluster) {
    let mut fresh = Cluster::empty(cluster.bucket.clone());
    fresh.add_node(|_| {}).await;
    fresh.add_source().await;
    fresh.settle().await;
    assert_eq!(contents(cluster).await, contents(&fresh).await);
    assert_eq!((state(cluster).passed_over(), state(cluster).reindexing.marked()), (None, None));
}

async fn put_misread_in_format_6(cluster: &Cluster) {
    for (number, file) in misread_in_format_6().into_iter().enumerate() {
        cluster.put(&format!("misread/{number}"), file).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_from_format_6_fetches_only_the_files_that_read_otherwise_and_pages_for_none() {
    let mut cluster = in_format(SIXTH).await;
    let mut ordinary = put_ordinary(&cluster, 7).await;
    cluster.put("returns", format!("{TIME} user=ann\r\n{TIME} user=bob\r\n")).await;
    ordinary.insert("returns".into());
    put_misread_in_format_6(&cluster).await;
    cluster.add_rule("UserId=ann").await;
    cluster.add_source().await;
    cluster.settle().await;
    let before = contents(&cluster).await;
    upgrade(&mut cluster).await;
    assert_eq!(unfetched(&cluster).await, ordinary);
    for (key, after) in contents(&cluster).await {
        assert_eq!(before[&key] == after, ordinary.contains(&key), "{key}");
    }
    let alerts = cluster.alerts().await;
    assert!(!alerts.is_empty() && alerts.iter().all(|(.., is_historical)| *is_historical), "{alerts:?}");
    assert_equals_a_fresh_index(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_times_of_the_marked_files_are_in_doubt_after_format_6() {
    let mut cluster = in_format(SIXTH).await;
    cluster.put("stuck", misread_in_format_6().remove(0)).await;
    cluster.put("sound", "2026-02-01T10:00:00Z up\n").await;
    cluster.add_source().await;
    cluster.settle().await;
    replace_node(&mut cluster).await;
    let broken = Broken { verb: Verb::Get, keys: "stuck", after: Duration::from_hours(1) };
    cluster.node().logs.set_faults(Faults { broken: Some(broken), ..Faults::default() });
    eventually(async || state(&cluster).reindexing.marked().is_some()).await;
    let state = state(&cluster);
    assert_eq!(state.reindexing.marked().unwrap().1, [TimeRange::at(TIME.parse().unwrap())]);
    assert_eq!((state.passed_over(), state.reindexing.may_be_misread()), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn files_of_format_5_end_as_fresh_ones_whether_or_not_format_6_had_ended_its_last_pass() {
    for has_ended in [false, true] {
        let mut cluster = in_format_5().await;
        put_misread_in_format_6(&cluster).await;
        for (number, file) in untraced(&mut StdRng::seed_from_u64(0)).into_iter().enumerate() {
            cluster.put(&format!("untraced/{number}"), file).await;
        }
        cluster.add_source().await;
        cluster.settle().await;
        skip_last_pass(&cluster).await;
        replace_node_with(&mut cluster, 0, SIXTH).await;
        eventually(async || cluster.node().catalog.format() == SIXTH).await;
        if has_ended {
            resume_last_pass(&cluster).await;
            skip_last_pass(&cluster).await;
        }
        cluster.put("later", format!("{TIME} up\n")).await;
        cluster.settle().await;
        replace_node_with(&mut cluster, 1, SEVENTH).await;
        eventually(async || cluster.node().catalog.format() == SEVENTH).await;
        cluster.settle().await;
        let reindexing = state(&cluster).reindexing;
        assert_eq!(
            (reindexing.passed_over().is_some(), reindexing.is_from_before_format_6()),
            (true, !has_ended)
        );
        resume_last_pass(&cluster).await;
        assert!(unfetched(&cluster).await.contains("later"));
        assert_equals_a_fresh_index(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_notes_what_no_term_shows() {
    let cluster = Cluster::of(1).await;
    cluster.put("a", format!("{{\"time\":\"{TIME}\"}}\n")).await;
    cluster.put("b", format!("{TIME} ran C:\\a\\tb\r\n{{\"time\":\"{TIME}\",\"a\":\"b\"c\"}}\n")).await;
    cluster.put("c", "Mar  1 10:00:00 fw su: up\npurged through 2020-01-01 00:00:00Z by ann\n").await;
    cluster.put("d", "{\"msg\":\"purged through 2020-01-01 00:00:00Z by ann\"}\n").await;
    cluster.add_source().await;
    cluster.settle().await;
    let names = |it: &FileEntry| Vec::from_iter(spoor_records::Forms(it.facts.forms).names()).join(" ");
    assert_eq!(
        Vec::from_iter(entries(&cluster).await.iter().map(names)),
        [
            "json",
            "json text backslash carriage-return broken-json",
            "text syslog time-without-zone",
            "json time-elsewhere"
        ]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_retention_has_the_files_read_whose_lines_it_could_expire_by_a_mention() {
    let (mut cluster, now) = (in_format_5().await, Environment::system().now());
    cluster.add_source().await;
    cluster.put("mention", format!("purged through 2020-01-01 00:00:00 by ann\n{now} ended\n")).await;
    cluster.put("sound", format!("{now} began\n")).await;
    cluster.settle().await;
    skip_last_pass(&cluster).await;
    upgrade(&mut cluster).await;
    assert_eq!(unfetched(&cluster).await.len(), 2);
    cluster
        .node()
        .indexer
        .update_source("logs", SourceSettings { skip_last_pass: true, ..keeping(7) })
        .await
        .unwrap();
    cluster.settle().await;
    assert_eq!(unfetched(&cluster).await, ["sound".to_owned()].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_that_more_lines_could_undo_counts_as_shown_the_source_only_once_it_has_seen_every_file() {
    for has_rule in [false, true] {
        let mut cluster = in_format_5().await;
        cluster.add_source().await;
        let rule = "id: lone\nwindow: 1m\nquery: 'beat | count by host | where count < 2'\n";
        let file = spoor_alerts::RuleFile { name: "rule.yml".into(), text: rule.into() };
        cluster.put("a", format!("{TIME} beat\n")).await;
        cluster.put("b", format!("{TIME} beat a_b.example#EXT#\n")).await;
        cluster.settle().await;
        if has_rule {
            cluster.node().alerts.rules().add(vec![file]).await.unwrap();
        }
        let first = entries(&cluster).await[0].file.id;
        skip_last_pass(&cluster).await;
        upgrade(&mut cluster).await;
        let shown = || state(&cluster).reindexing.coverage().reindexed.len();
        assert_eq!((unfetched(&cluster).await, shown()), (["a".to_owned()].into(), 0));
        resume_last_pass(&cluster).await;
        let is_indexed_again = entries(&cluster).await[0].file.id != first;
        assert_eq!((is_indexed_again, shown()), (has_rule, usize::from(has_rule)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_pass_narrows_its_times_gives_way_to_an_order_and_goes_on_at_another_node() {
    let mut cluster = in_format_5().await;
    cluster.add_source().await;
    cluster.put("stuck", format!("{TIME} up\n")).await;
    cluster.settle().await;
    let stuck = entries(&cluster).await.remove(0);
    let skipping = SourceSettings { skip_last_pass: true, ..Default::default() };
    let refusal = cluster.node().indexer.update_source("logs", skipping.clone()).await.unwrap_err();
    assert!(refusal.to_string().contains("once every node has been upgraded"), "{refusal}");
    skip_last_pass(&cluster).await;
    upgrade(&mut cluster).await;
    assert!(state(&cluster).passed_over().unwrap().to > stuck.until_landed().to);

    let broken = Broken { verb: Verb::Get, keys: "stuck", after: Duration::from_hours(1) };
    cluster.node().logs.set_faults(Faults { broken: Some(broken), ..Faults::default() });
    let indexer = &cluster.node().indexer;
    indexer.update_source("logs", Default::default()).await.unwrap();
    eventually(async || state(&cluster).passed_over() == Some(stuck.until_landed())).await;
    assert_eq!((state(&cluster).files_to_reindex(), state(&cluster).files_ordered()), (1, 0));

    // Erasures and restorations wait for the end of an order.
    indexer.reindex(SourceId(1), TimeRange::at(Timestamp(0))).await.unwrap();
    eventually(async || state(&cluster).reindexing.coverage().reindexed.len() == 1).await;
    assert!(state(&cluster).reindexing.last_pass().is_some());

    indexer.update_source("logs", skipping).await.unwrap();
    assert_eq!((state(&cluster).files_to_reindex(), state(&cluster).passed_over().is_some()), (0, true));
    indexer.update_source("logs", Default::default()).await.unwrap();
    cluster.kill(1);
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    assert_eq!((unfetched(&cluster).await, state(&cluster).passed_over()), (BTreeSet::new(), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_is_split_off_has_a_last_pass_of_its_own() {
    let mut cluster = in_format_5().await;
    cluster.add_source().await;
    cluster.put("web/a", format!("2026-03-01T08:00:00Z_7 {TIME} Deny\n")).await;
    cluster.settle().await;
    skip_last_pass(&cluster).await;
    upgrade(&mut cluster).await;
    let (indexer, settings) =
        (&cluster.node().indexer, SourceSettings { include: vec!["web/*".into()], ..Default::default() });
    let checked = indexer.check_new_source("web", LOGS, settings, Some("logs")).await.unwrap();
    let heir = indexer.add_checked_source(checked).await.unwrap().id;
    cluster.settle().await;
    let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
    assert_eq!(ledger.file(heir, "web/a").await.unwrap().unwrap().time().from, TIME.parse().unwrap());
    assert_eq!(ledger.snapshot().source(heir).unwrap().passed_over(), None);
}
