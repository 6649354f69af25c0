//! While files keep the reading of format 4, an answer is partial just where today's would give another.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::prefix::PrefixStore;
use spoor_catalog::{
    Amend, Amendment, Catalog, Command, FIFTH, FileFacts, FileOutcome, Kept, Member, PublishedFile, Survey,
    Undecoded,
};
use spoor_model::*;
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_records::{Parser, ReadOptions, read_file};
use spoor_search::{SearchRequest, SweepRequest};
use spoor_segment::{Builder, build_segment};
use spoor_store::Store;

use crate::logs::at;
use crate::rig::{Answer, Rig, Stopped, index_path, request};

const MISREAD: &str = "an earlier release read lines otherwise, and their files have not been indexed again";
const MAYBE_MISREAD: &str =
    "an earlier release may have read lines otherwise, and their files could not be checked";
const PASSED_OVER: &str =
    "an earlier release may have misread lines, and the upgrade's last pass has yet to read their files";
const LOGS: [&[u8]; 3] = [
    b"Feb  1 13:00:00 MSK fw1 su: refused mallory from 192.0.2.77\n",
    b"time=2026-02-02T10:00:00Z|product=Threat Emulation|a=1|b=2\n",
    b"{\"time\":\"2026-02-01T10:00:00Z\",\"user\":\"annabel\",\"port\":22}\n",
];

/// No indexer runs, so the files stay due. Each is named by its number.
async fn upgraded(logs: &[&[u8]]) -> Rig {
    upgraded_with(logs, Setup::default()).await
}

#[derive(Default)]
struct Setup {
    folder: &'static str,
    retained_from: Option<Timestamp>,
    config: spoor_search::Config,
}

/// The last pass is skipped, so that only the second look makes gaps.
async fn upgraded_with(logs: &[&[u8]], setup: Setup) -> Rig {
    let has_misdated = setup.retained_from.is_some();
    let rig = unsurveyed(logs, setup).await;
    skip_last_pass(&rig).await;
    end_the_survey(&rig, Survey { has_marked: true, has_misdated, is_indivisible: false }).await;
    rig
}

async fn skip_last_pass(rig: &Rig) {
    let (id, snapshot) = (rig.source("old"), rig.nodes[0].catalog.confirmed().await.unwrap());
    let old = snapshot.source(id).unwrap().source.settings.clone();
    let settings = SourceSettings { skip_last_pass: true, ..old.clone() };
    rig.commit(Command::UpdateSource { id, replaces: old.into(), settings }).await;
}

async fn end_the_survey(rig: &Rig, found: Survey) {
    let (source, snapshot) = (rig.source("old"), rig.nodes[0].catalog.confirmed().await.unwrap());
    let order = snapshot.source(source).unwrap().reindexing.awaited_survey().unwrap();
    rig.commit(Command::EndSurvey { source, order, found }).await;
}

async fn unsurveyed(logs: &[&[u8]], setup: Setup) -> Rig {
    let rig = with_new_nodes(logs, setup).await;
    while rig.nodes[1].catalog.format() < spoor_catalog::SEVENTH {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    rig
}

async fn with_new_nodes(logs: &[&[u8]], Setup { folder, retained_from, config }: Setup) -> Rig {
    let (bucket, services): (Store, _) = (Arc::new(InMemory::new()), Services::default());
    let old = Catalog::start(
        Arc::new(PrefixStore::new(bucket.clone(), "index")),
        Network::default().join("old", services.clone()),
        &services,
        Member::new("old", 1),
        Environment::seeded(4, Arc::new(Stopped)),
        spoor_catalog::Config { latest_format: FIFTH, ..Default::default() },
    );
    let (old, name) = (old.await.unwrap(), || "old".to_owned());
    old.commit(Command::AddSource {
        added_at: at(0),
        name: name(),
        url: name(),
        settings: SourceSettings { retention_days: retained_from.map(|_| 9_000), ..Default::default() },
    })
    .await
    .unwrap();
    for (number, text) in (0..).zip(logs) {
        publish(&old, &bucket, (folder, number), text).await;
    }
    if let Some(from) = retained_from {
        old.commit(Command::Retain { source: SourceId(1), from }).await.unwrap();
    }
    drop((old, services));
    Rig::over(bucket, 2, |_| config.clone()).await
}

async fn publish(catalog: &Catalog, bucket: &Store, (folder, number): (&str, u64), text: &[u8]) {
    let put = bucket.put(&format!("old/{folder}{number}").into(), text.to_vec().into()).await.unwrap();
    let snapshot = catalog.confirmed().await.unwrap();
    let file = FileRef {
        id: FileId(number),
        source: snapshot.source_named("old").unwrap().source.id,
        key: format!("{folder}{number}"),
        version: FileVersion::new(put.e_tag.unwrap(), text.len() as u64, at(900_000)),
    };
    let (mut builder, mut parser, mut time) = (Builder::default(), Parser::default(), TimeRange::EMPTY);
    // No node reads as format 4 did any more.
    let reading = if catalog.format() == FIFTH { Reading::OF_FORMAT_4 } else { Reading::VERSION };
    let options = ReadOptions { reading, ..Default::default() };
    let summary = read_file(text, Arc::new(file.clone()), &ReadSettings::default(), options, |block| {
        builder.start_block(block);
        for raw in block.records() {
            let record = parser.parse(block, raw);
            time = time.hull(TimeRange::at(record.time()));
            builder.add_record(&record);
        }
        builder.end_block(block.info(time), block.sidecar());
        ControlFlow::Continue(())
    });
    let (summary, environment) = (summary.unwrap(), Environment::seeded(100 + number, Arc::new(Stopped)));
    let built = build_segment(vec![builder.take()], &environment, snapshot.seq()).unwrap();
    for (id, bytes) in built.objects {
        bucket.put(&index_path(id), bytes.into()).await.unwrap();
    }
    let facts = FileFacts {
        reading: Reading { version: reading, ..Default::default() },
        undecoded: if summary.garbled_records > 0 { Undecoded::BeyondAscii } else { Undecoded::Nothing },
        ..Default::default()
    };
    let outcome =
        FileOutcome::Indexed { records: summary.records, log_bytes: summary.bytes, time, warning: None };
    let files = vec![PublishedFile { file, replaces: None, outcome, facts, alerts: Vec::new(), log: None }];
    catalog.commit(Command::Publish { files, segments: vec![built.meta], alerts: Vec::new() }).await.unwrap();
}

fn in_hour(query: &str, hour: u32) -> SearchRequest {
    let [from, to] = [hour, hour + 1].map(|it| format!("2026-02-01T{it}:00:00Z").parse().ok());
    SearchRequest { from, to, ..request(query) }
}

async fn reasons(rig: &Rig, request: SearchRequest) -> Vec<String> {
    rig.search(request).await.summary.uncovered.into_iter().map(|gap| gap.reason).collect()
}

async fn assert_partial_only_where_misread(rig: &Rig) {
    for differs in [
        in_hour("mallory", 10),
        in_hour("mallory", 13),
        in_hour("* | count", 10),
        request("product=\"Threat Emulation\""),
        request("host=fw1"),
        request("emulation | count by product"),
    ] {
        assert_eq!(reasons(rig, differs.clone()).await, [MISREAD], "{}", differs.query);
    }
    for alike in [
        request("mallory"),
        request("* | count"),
        request("port>21"),
        in_hour("user=annabel", 10),
        in_hour("*", 11),
    ] {
        assert_eq!(reasons(rig, alike.clone()).await, [""; 0], "{}", alike.query);
    }
    for (address, gaps) in [("192.0.2.77", 1), ("192.0.2.78", 0)] {
        let SearchRequest { from, to, .. } = in_hour("", 10);
        let sweep = SweepRequest { indicators: vec![address.into()], from, to, ..Default::default() };
        let answer = Answer::of(rig.nodes[0].searcher.sweep(sweep).await.unwrap()).await;
        assert_eq!(answer.summary.uncovered.len(), gaps);
    }
}

async fn keep(rig: &Rig, number: u64, gone: bool) {
    let change = Amend::Keep { kept: Kept { cause: "denied".into(), may_pass: true }, gone };
    let files = vec![Amendment { key: number.to_string(), id: FileId(number), change }];
    rig.commit(Command::Amend { source: rig.source("old"), files }).await;
}

async fn end_the_upgrade(rig: &Rig) {
    let as_of = rig.nodes[0].catalog.confirmed().await.unwrap().seq();
    rig.commit(Command::CountReindexing { source: rig.source("old"), as_of, files: 0 }).await;
}

#[tokio::test(start_paused = true)]
async fn files_that_await_a_new_reading_are_a_gap_only_where_it_would_change_the_answer() {
    let rig = upgraded(&LOGS).await;
    assert_partial_only_where_misread(&rig).await;
    rig.commit(Command::Reindex { source: rig.source("old"), time: TimeRange::ALL }).await;
    assert_partial_only_where_misread(&rig).await;
    end_the_upgrade(&rig).await;
    assert_eq!(reasons(&rig, in_hour("mallory", 10)).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn so_are_files_that_are_kept_in_an_old_reading() {
    let rig = upgraded(&LOGS).await;
    keep(&rig, 0, false).await;
    end_the_upgrade(&rig).await;
    assert_partial_only_where_misread(&rig).await;
    rig.bucket.delete(&"old/0".into()).await.unwrap();
    assert_eq!(reasons(&rig, in_hour("mallory", 10)).await, [MAYBE_MISREAD]);
    assert_eq!(reasons(&rig, in_hour("annabel", 10)).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn words_that_an_old_reading_joined_are_a_gap() {
    let rig = upgraded(&[b"2026-02-01T10:00:00Z \x83\x41mallory\n"]).await;
    assert_eq!(reasons(&rig, request("mallory")).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_name_whose_port_an_old_reading_took_for_a_label_is_a_gap() {
    let rig = upgraded(&[b"2026-02-01T10:00:00Z IP good.com > evil.com.443: Flags\n"]).await;
    assert_eq!(reasons(&rig, request("domain(evil.com)")).await, [MISREAD]);
    assert_eq!(reasons(&rig, request("domain(good.com)")).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn what_is_made_of_misread_times_is_partial_though_it_has_no_range() {
    let rig = upgraded(&LOGS).await;
    for stage in [
        "histogram 1h",
        "stats min(@time)",
        "stats max(@time) by @file",
        "fields @time",
        "sort @raw",
        "stats last(@file)",
        "eval h = hour(@time) | count by h",
    ] {
        let of = async |word| reasons(&rig, request(&format!("{word} | {stage}"))).await;
        assert_eq!(of("mallory").await, [MISREAD], "{stage}");
        assert_eq!(of("emulation").await, [""; 0], "{stage}");
    }
    let sweep = SweepRequest { indicators: vec!["192.0.2.77".into()], ..Default::default() };
    assert_eq!(
        Answer::of(rig.nodes[0].searcher.sweep(sweep).await.unwrap()).await.summary.uncovered.len(),
        1
    );
}

#[tokio::test(start_paused = true)]
async fn a_count_is_partial_over_bytes_that_an_old_reading_took_for_harmless() {
    let rig = upgraded(&[b"2026-02-01T10:00:00Z \x83\x41mallory\n"]).await;
    assert_eq!(reasons(&rig, request("* | count")).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_answer_with_bookkeeping_that_was_taken_for_a_log_is_partial() {
    let logs: [&[u8]; 2] = [br#"{"add":{"path":"mallory"}}"#, br#"{"user":"annabel"}"#];
    let rig = upgraded_with(&logs, Setup { folder: "_delta_log/", ..Setup::default() }).await;
    for (query, gaps) in [("* | count", 1), ("mallory", 1), ("annabel", 0), ("NOT mallory", 0)] {
        assert_eq!(reasons(&rig, request(query)).await.len(), gaps, "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_search_checks_the_kept_files_alone_and_is_partial_if_it_cannot() {
    for (limit, of_ten, of_eleven) in [(1_000, MISREAD, None), (10, MAYBE_MISREAD, Some(MAYBE_MISREAD))] {
        let config = spoor_search::Config { scan_limit_bytes: limit, ..Default::default() };
        let rig = upgraded_with(&LOGS[..1], Setup { config, ..Setup::default() }).await;
        let of = async |hour| {
            reasons(&rig, SearchRequest { max_scan_bytes: Some(1 << 30), ..in_hour("* | count", hour) }).await
        };
        end_the_upgrade(&rig).await;
        publish(&rig.nodes[0].catalog, &rig.bucket, ("", 1), &LOGS[2].repeat(100)).await;
        keep(&rig, 1, false).await;
        assert_eq!(of(10).await, [""; 0], "that one has today's reading");
        keep(&rig, 0, true).await;
        assert_eq!(of(10).await, [of_ten]);
        assert_eq!(of(11).await, of_eleven.as_slice());
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_is_partial_if_it_cannot_fetch_a_kept_file() {
    let rig = upgraded(&LOGS).await;
    keep(&rig, 0, false).await;
    end_the_upgrade(&rig).await;
    rig.bucket.delete(&"old/0".into()).await.unwrap();
    assert_eq!(reasons(&rig, in_hour("* | count", 10)).await, [MAYBE_MISREAD]);
}

#[tokio::test(start_paused = true)]
async fn lines_that_may_have_expired_by_a_misread_time_are_a_gap_until_their_turn() {
    let log = b"1769940000|mallory|delete from t where d<'2020-01-01 00:00:00'\n";
    let retained_from = "2025-01-01T00:00:00Z".parse().ok();
    let rig = upgraded_with(&[log], Setup { retained_from, ..Setup::default() }).await;
    assert_eq!(reasons(&rig, request("mallory")).await.len(), 1);
    rig.commit(Command::EndRedating { source: rig.source("old") }).await;
    assert_eq!(reasons(&rig, request("mallory")).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_word_that_an_old_reading_took_for_an_account_is_a_gap() {
    let rig = upgraded(&[br"2026-02-01T10:00:00Z NOERROR\tevil.com NOERROR\nmallory annabel"]).await;
    for query in ["domain(evil.com)", "evil.com", "mallory", "mall*", "annabel mallory | count"] {
        assert_eq!(reasons(&rig, request(query)).await, [MISREAD], "{query}");
    }
    for query in ["annabel", "domain(good.com)"] {
        assert_eq!(reasons(&rig, request(query)).await, [""; 0], "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_look_is_in_the_statistics_and_leaves_out_files_that_landed_before_the_range() {
    let rig = upgraded(&LOGS).await;
    let read = async |request| rig.search(request).await.summary.stats.raw_bytes as usize;
    assert_eq!(read(in_hour("annabel", 10)).await, 2 * LOGS[2].len());
    assert_eq!(read(in_hour("annabel", 11)).await, LOGS[2].len());
    let after_landing = SearchRequest { from: Some(at(900_000 + 27 * 3_600)), ..request("annabel") };
    assert_eq!(read(after_landing).await, 0);
}

#[tokio::test(start_paused = true)]
async fn no_hunt_takes_a_second_look_until_a_survey_has_marked_files() {
    let retained_from = "2025-01-01T00:00:00Z".parse().ok();
    let rig = unsurveyed(&LOGS, Setup { retained_from, ..Setup::default() }).await;
    skip_last_pass(&rig).await;
    let hunt = async || {
        let summary = rig
            .search(SearchRequest { sources: Some(vec!["old".into()]), ..in_hour("annabel", 10) })
            .await
            .summary;
        assert_eq!((summary.stats.raw_bytes as usize, summary.uncovered.len()), (LOGS[2].len(), 0));
        summary.warnings.iter().any(|it| it.contains("An upgrade is under way"))
    };
    assert!(hunt().await);
    end_the_survey(&rig, Survey::default()).await;
    assert!(!hunt().await);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_the_last_pass_could_change_is_partial_for_its_source_and_times() {
    let rig = unsurveyed(&LOGS, Setup::default()).await;
    assert_eq!(reasons(&rig, request("nobody")).await, [PASSED_OVER], "before the survey has ended");
    end_the_survey(&rig, Survey::default()).await;
    let (source, snapshot) = (rig.source("old"), rig.nodes[0].catalog.confirmed().await.unwrap());
    let last_pass = snapshot.source(source).unwrap().reindexing.last_pass().unwrap();
    let until = at(1_000);
    rig.commit(Command::BoundPassedOver { source, last_pass, until }).await;
    let hash = "41d8cd98f00b204e9800998ecf8427ed";
    for query in ["nobody", hash, "domain(a.example)", "port=22", "*abc* NOT *def*", "* | count"] {
        let summary = rig.search(request(query)).await.summary;
        let gaps = Vec::from_iter(summary.uncovered.iter().map(|it| (&*it.source, it.to, &*it.reason)));
        assert_eq!(gaps, [("old", until, PASSED_OVER)], "{query}");
        assert_eq!(reasons(&rig, SearchRequest { from: Some(until), ..request(query) }).await, [""; 0]);
    }
    for spared in ["192.0.2.78", "*katz*", "*katz* OR 4688"] {
        assert_eq!(reasons(&rig, request(spared)).await, [""; 0], "{spared}");
        assert_eq!(reasons(&rig, SearchRequest { to: Some(until), ..request(spared) }).await, [PASSED_OVER]);
    }
    let sweep = SweepRequest { indicators: vec!["a.example".into()], ..Default::default() };
    assert_eq!(
        Answer::of(rig.nodes[0].searcher.sweep(sweep).await.unwrap()).await.summary.uncovered.len(),
        1
    );
    rig.commit(Command::CountReindexing { source, as_of: last_pass - 1, files: 0 }).await;
    assert_eq!(reasons(&rig, request("nobody")).await.len(), 1, "a count from before the pass has ended it");
    rig.commit(Command::CountReindexing { source, as_of: last_pass, files: 0 }).await;
    assert_eq!(reasons(&rig, request("nobody")).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_times_of_marked_files_are_a_gap_until_their_order_is_done() {
    let rig = unsurveyed(&LOGS[2..], Setup::default()).await;
    skip_last_pass(&rig).await;
    let (source, snapshot) = (rig.source("old"), rig.nodes[0].catalog.confirmed().await.unwrap());
    let order = snapshot.source(source).unwrap().reindexing.awaited_survey().unwrap();
    let marked =
        ["2026-02-01T10:00:00Z", "2026-02-01T12:00:00Z"].map(|it| TimeRange::at(it.parse().unwrap()));
    let found = Survey { has_marked: true, ..Survey::default() };
    rig.commit(Command::EndSurveyWithTimes {
        source,
        order,
        found,
        marked: marked.into(),
        formless_until: None,
    })
    .await;
    let gaps = async || {
        let of = async |hour| reasons(&rig, in_hour("nobody", hour)).await.len();
        [of(10).await, of(11).await, of(12).await]
    };
    assert_eq!(gaps().await, [1, 0, 1]);
    rig.commit(Command::BoundMarked { source, order, marked: marked[..1].into() }).await;
    assert_eq!(gaps().await, [1, 0, 0]);
    end_the_upgrade(&rig).await;
    assert_eq!(gaps().await, [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn only_an_order_for_all_times_takes_the_place_of_the_last_pass() {
    let rig = unsurveyed(&LOGS, Setup::default()).await;
    skip_last_pass(&rig).await;
    end_the_survey(&rig, Survey::default()).await;
    let warns = async |request| {
        rig.search(request).await.summary.warnings.iter().any(|it| it.contains("indexed by 0.4.0"))
    };
    let from = "2999-01-01T00:00:00Z".parse().ok();
    assert!(warns(request("absent")).await && !warns(SearchRequest { from, ..request("absent") }).await);
    for (time, still_warns) in
        [(TimeRange { from: Timestamp(0), ..TimeRange::ALL }, true), (TimeRange::ALL, false)]
    {
        rig.commit(Command::Reindex { source: rig.source("old"), time }).await;
        end_the_upgrade(&rig).await;
        assert_eq!(warns(request("absent")).await, still_warns);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guest_and_a_batch_are_gaps_until_their_turn() {
    let rig = upgraded(&[
        br#"{"time":"2026-02-01T10:00:00Z","user":"kim_partner.example#EXT#@corp.example"}"#,
        br#"{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1769940000000000000","body":{"stringValue":"mallory"}}]}]}]}"#,
    ])
    .await;
    for differs in
        [request("kim@partner.example"), request("domain(partner.example)"), request("body=mallory")]
    {
        assert_eq!(reasons(&rig, differs.clone()).await, [MISREAD], "{}", differs.query);
    }
    for alike in [request("mallory"), request("ann@partner.example"), request("body=annabel")] {
        assert_eq!(reasons(&rig, alike.clone()).await, [""; 0], "{}", alike.query);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_look_at_many_small_files_is_cut_off() {
    let config = spoor_search::Config { second_look_requests: 20, ..Default::default() };
    let rig = upgraded_with(&[LOGS[2]; 60], Setup { config, ..Setup::default() }).await;
    assert_eq!(reasons(&rig, in_hour("annabel", 11)).await, [MAYBE_MISREAD]);
}

#[tokio::test(start_paused = true)]
async fn while_format_five_is_in_force_answers_say_so() {
    let rig = with_new_nodes(&LOGS, Setup::default()).await;
    assert!(
        rig.search(request("mallory")).await.summary.warnings.iter().any(|it| it.contains("earlier release"))
    );
}

#[tokio::test(start_paused = true)]
async fn what_nodes_of_format_5_cannot_read_is_refused_until_they_are_gone() {
    let of_catalog = spoor_catalog::Config { latest_format: FIFTH, ..Default::default() };
    let old = Rig::under(of_catalog, Arc::new(InMemory::new()), 1, |_| Default::default()).await;
    let new = Rig::new(1).await;
    for query in ["| eval a = 1", "| parse /(?<a>.)/ | count", "| stats p95(a)", "a in (search b | fields c)"]
    {
        let refusal = old.nodes[0].searcher.search(request(query)).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("format 6"), "{query}: {refusal}");
        assert_eq!(reasons(&new, request(query)).await, [""; 0], "{query}");
    }
}
