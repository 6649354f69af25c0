//! Tables made of summaries, and of the blocks that those leave, against tables made of every line.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use rand::RngExt;
use spoor_model::{FileId, FileRef, Reading, SegmentMeta, SourceId, Timestamp};
use spoor_query::{CountedField, FieldCounts, Origin, Partial, Pipeline, Row};
use spoor_records::FieldNames;
use spoor_segment::{Scope, extract_files};

use crate::corpus::{Bucket, LogFile, START, Texts, name_of, seeds};

const KEYS: [&str; 12] = ["a", "A", "b", "a.b", "n", "", "log", "message", "host", "user", "User", "\\u0061"];
pub const NAMES: [&str; 22] = [
    "a",
    "A",
    "b",
    "B",
    "a.b",
    "A.B",
    "a.a.b",
    "n.",
    "n.user",
    "user",
    "USER",
    "log",
    "log.user",
    "log.a.b",
    "host",
    "message",
    "message.user",
    "Message.user",
    "id",
    "k7",
    "kind",
    "absent",
];

fn json_value(texts: &mut Texts, depth: u32) -> String {
    match texts.0.random_range(0..if depth < 3 { 12 } else { 8 }) {
        8 => format!(
            "[{}]",
            Vec::from_iter((0..texts.0.random_range(0..4)).map(|_| json_value(texts, depth + 1))).join(",")
        ),
        9 | 10 => format!("{{{}}}", members(texts, depth + 1)),
        11 => serde_json::to_string(&format!("{{{}}}", members(texts, depth + 2))).unwrap(),
        _ => texts
            .pick(&[
                "5",
                r#""5""#,
                "5.0",
                "true",
                r#""true""#,
                "null",
                r#""null""#,
                r#""""#,
                "{}",
                r#""x""#,
                r#""X""#,
                r#""\u0078""#,
                r#""x\u0000""#,
                r#""%78%78""#,
                r#""bWltaWthdHogYW5kIG1vcmU=""#,
                r#""sixteen letters.""#,
                r#""sixteen letters.a""#,
                r#""sixteen letters.b""#,
                r#""Mar  1 10:00:00 web01 sshd[7]: user=ann""#,
            ])
            .into(),
    }
}

fn members(texts: &mut Texts, depth: u32) -> String {
    let count = texts.0.random_range(1..4);
    Vec::from_iter((0..count).map(|_| format!(r#""{}":{}"#, texts.pick(&KEYS), json_value(texts, depth))))
        .join(",")
}

/// Of every format that names its fields in a way of its own. Some files pass each limit of a summary.
pub fn file(texts: &mut Texts, source: u32) -> LogFile {
    let (format, lines) = (texts.0.random_range(0..8), texts.pick(&[1, 5, 20, 70, 200, 400]));
    let (mut time, unit) =
        (START.0 + texts.0.random_range(0..100i64) * 1_000_000_000, texts.pick(&[1, 1_000, 20_000_000]));
    let mut text = if format == 0 { b"# a title\ntime,A,user,kind\n".to_vec() } else { Vec::new() };
    let (ids, keys_of_ids) = (texts.pick(&[3, 3, 3, 100_000]), texts.pick(&[0, 0, 0, 0, 0, 50]));
    for _ in 0..lines {
        time += texts.0.random_range(-2..4i64) * unit;
        let (time, id, kind) =
            (Timestamp(time), texts.0.random_range(0..ids), texts.pick(&["in", "out", "IN"]));
        let user = if texts.0.random_ratio(1, 300) { "u".repeat(600) } else { texts.letters("xX5ä", 1..3) };
        let of_ids = String::from_iter(
            (0..keys_of_ids).map(|_| format!(r#""k{}":1,"#, texts.0.random_range(0..50_000))),
        );
        let json = format!(r#"{{"time":"{time}","id":{id},"kind":"{kind}",{of_ids}{}}}"#, members(texts, 0));
        text.extend(match format {
            0 => format!("{time},{id},{user},{kind}").into_bytes(),
            1 => [format!("{time} kind={kind} user={user} {}=5 b=", texts.pick(&KEYS)).as_bytes(), b"x\xff"]
                .concat(),
            2 => serde_json::json!({ "time": time, "log": json, texts.pick(&KEYS[..4]): user })
                .to_string()
                .into(),
            3 => {
                let events =
                    [serde_json::json!({ "id": "1", "timestamp": time.0 / 1_000_000, "message": json })];
                serde_json::json!({ "messageType": "DATA_MESSAGE", "logGroup": kind, "logEvents": events })
                    .to_string()
                    .into()
            }
            4 => format!(
                r#"{{"time":"{time}","kind":"{kind}","id":{id},"a":["{user}",5,"5"],"user":"{user}"}}"#
            )
            .into(),
            _ => json.into_bytes(),
        });
        text.push(b'\n');
    }
    let block_bytes = texts.pick(&[1, 600, 8000, 1 << 20]);
    // Blocks of format 5 have no summaries.
    let reading = Reading::VERSION - u16::from(texts.0.random_ratio(1, 8));
    LogFile { reading, ..LogFile::new(&mut texts.0, source, text, block_bytes) }
}

fn pipeline(stage: &str, field: &str) -> Pipeline {
    let field = format!("\"{}\"", field.replace('"', "\"\""));
    spoor_query::parse(&format!("* | {}", stage.replace('F', &field))).unwrap().pipeline
}

/// Gives the share of the lines in scope that had to be read, for each pipeline.
async fn compare(
    bucket: &Bucket,
    meta: &SegmentMeta,
    files: &[LogFile],
    scope: &Scope,
    pipelines: &[Pipeline],
) -> Vec<f64> {
    let (segment, mut tables) = (bucket.open(meta), Vec::new());
    for pipeline in pipelines {
        let Pipeline::Aggregate { aggregate, .. } = pipeline else { panic!("{pipeline:?}") };
        assert!(pipeline.takes_counts());
        let [mut ours, scanned] = [(); 2].map(|()| Partial::new(pipeline).unwrap());
        let add = |source: SourceId, counts: &FieldCounts<'_>| {
            ours.add_counts(&source.0.to_string(), counts).unwrap()
        };
        let takes = |_, time| aggregate.keeps_together(time);
        let unread = segment.count_values(aggregate.counted_field(), scope, takes, add).await.unwrap();
        let unread: HashSet<_> = segment.blocks(&unread, scope).await.unwrap().iter().map(name_of).collect();
        tables.push((ours, scanned, unread, 0.0));
    }
    let mut lines = 0.0;
    for file in files.iter().filter(|file| file.is_in(scope)) {
        let origin = Origin { source: &file.file.source.0.to_string(), file: "" };
        file.each_record(|block, record| {
            if record.is_aside() || !scope.time.contains(record.time()) {
                return;
            }
            lines += 1.0;
            for (ours, scanned, unread, read) in &mut tables {
                scanned.add(record, origin.into()).unwrap();
                if unread.contains(&block) {
                    ours.add(record, origin.into()).unwrap();
                    *read += 1.0;
                }
            }
        });
    }
    let share = |((ours, scanned, _, read), pipeline): ((Partial, Partial, _, f64), &Pipeline)| {
        let [ours, scanned] = [ours, scanned].map(|table| table.finish().unwrap().collect::<Vec<Row>>());
        let difference = ours.iter().zip(&scanned).find(|(a, b)| a != b);
        assert!(ours == scanned, "{difference:?} for {pipeline:?} in {scope:?}");
        read / f64::max(lines, 1.0)
    };
    tables.into_iter().zip(pipelines).map(share).collect()
}

/// Gives how many fields' values the summaries knew. They may know those of fewer than a scan, but never others.
async fn compare_fields(bucket: &Bucket, meta: &SegmentMeta, files: &[LogFile], scope: &Scope) -> usize {
    let [mut ours, mut scanned] = [(); 2].map(|()| Partial::new(&pipeline("fieldsummary", "")).unwrap());
    let segment = bucket.open(meta);
    let add = |field: CountedField<'_>| ours.add_field(field).unwrap();
    let unread = segment.count_fields(scope, |_, _| true, add).await.unwrap();
    let unread: HashSet<_> = segment.blocks(&unread, scope).await.unwrap().iter().map(name_of).collect();
    for file in files.iter().filter(|file| file.is_in(scope)) {
        let mut of_file = Partial::new(&pipeline("fieldsummary", "")).unwrap();
        file.each_record(|block, record| {
            if !record.is_aside() && scope.time.contains(record.time()) {
                scanned.add(record, Default::default()).unwrap();
                if unread.contains(&block) {
                    of_file.add(record, Default::default()).unwrap();
                }
            }
        });
        ours.merge(of_file).unwrap();
    }
    let by_name = |mut row: Row| (row["field"].take().as_str().unwrap().to_owned(), row);
    let [ours, scanned] =
        [ours, scanned].map(|table| BTreeMap::from_iter(table.finish().unwrap().map(by_name)));
    assert!(ours.keys().eq(scanned.keys()));
    for (name, row) in &ours {
        let is_unknown = row["distinct"].is_null() && row["lines"] == scanned[name]["lines"];
        assert!(is_unknown || *row == scanned[name], "{name}: {row:?} is not {:?}", scanned[name]);
    }
    ours.values().filter(|row| !row["distinct"].is_null()).count()
}

fn random_pipelines(texts: &mut Texts) -> Vec<Pipeline> {
    let stages = [
        "stats count, min(@time), max(@time) by F",
        "stats count, min(@time), max(@time) by @source, F",
        "stats count, count(F), distinct(F), values(F), min(@time), max(@time)",
        "stats count(F), values(F) by @source",
        "top 3 F",
        "histogram 30s by F",
    ];
    let others = ["count", "count by @source", "histogram 1m"].map(|stage| pipeline(stage, ""));
    NAMES.map(|name| pipeline(texts.pick(&stages), name)).into_iter().chain(others).collect()
}

#[tokio::test(start_paused = true)]
async fn summaries_and_what_they_leave_equal_a_scan_through_merges_that_drop_blocks() {
    let (mut shares, mut with_sums_of_sources, mut known_fields) = (Vec::new(), 0, 0);
    for seed in seeds(8) {
        let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
        bucket.size_factor = [1, 4000, 16_000][seed as usize % 3];
        let mut files = Vec::from_iter((0..18).map(|at| file(&mut texts, at % 3)));
        let mut segments = Vec::new();
        for some in files.chunks(6) {
            let meta = bucket.index(some).await;
            shares.extend(
                compare(&bucket, &meta, some, &texts.scope(some), &random_pipelines(&mut texts)).await,
            );
            known_fields += compare_fields(&bucket, &meta, some, &Scope::ALL).await;
            segments.push(meta);
        }
        let (first, task_bytes) = (segments.split_off(1), texts.pick(&[20_000, 1 << 30]));
        segments.push(bucket.merge(&first, &[], task_bytes).await);
        let replaced =
            Vec::from_iter(files.extract_if(.., |_| texts.0.random_ratio(1, 6)).map(|it| it.file.id));
        let retained_from = Timestamp(START.0 + texts.pick(&[-10, 30]) * 1_000_000_000);
        let expired = [0, 1, 2].map(|source| (SourceId(source), retained_from));
        let meta = bucket.try_merge(&segments, &replaced, &expired, task_bytes).await.unwrap().unwrap();
        bucket.open(&meta).verify().await.unwrap();
        let tables = bucket.open(&meta).bytes_by_table();
        with_sums_of_sources += tables.iter().filter(|it| it.0 == "SourceSummaries" && it.1 > 0).count();
        for mut scope in [Scope::ALL, texts.scope(&files), texts.scope(&files)] {
            scope.time.from = scope.time.from.max(retained_from);
            known_fields += compare_fields(&bucket, &meta, &files, &scope).await;
            shares.extend(compare(&bucket, &meta, &files, &scope, &random_pipelines(&mut texts)).await);
        }
    }
    assert!(known_fields > 1000, "{known_fields}");
    let count = |test: fn(f64) -> bool| shares.iter().filter(|share| test(**share)).count();
    let (unread, mixed) = (count(|share| share == 0.0), count(|share| share > 0.0 && share < 1.0));
    assert!(
        with_sums_of_sources > 0 && unread.min(mixed) > shares.len() / 10,
        "{unread}, {mixed} of {}",
        shares.len()
    );
}

#[tokio::test(start_paused = true)]
async fn both_parts_of_a_split_source_are_counted_as_a_scan_counts_them() {
    let mut shares = Vec::new();
    for seed in seeds(4) {
        let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
        bucket.size_factor = [1, 16_000][seed as usize % 2];
        let mut files = Vec::from_iter((0..8).map(|at| file(&mut texts, at % 2)));
        let meta = bucket.index(&files).await;
        let leaves = |it: &mut LogFile| it.file.source.0 == 0 && (seed == 0 || texts.0.random_bool(0.7));
        let mut given = Vec::from_iter(files.extract_if(.., leaves));
        let ids = HashMap::from_iter(given.iter().map(|it| (it.file.id, FileId(it.file.id.0 ^ 2))));
        let source = SourceId(7);
        let extract = extract_files(&bucket.reader, &meta, (source, &ids), &bucket.environment, 2).await;
        let Some(extract) = extract.unwrap() else {
            assert!(given.is_empty());
            continue;
        };
        for LogFile { file, .. } in &mut given {
            *file = Arc::new(FileRef { id: ids[&file.id], source, ..FileRef::clone(file) });
        }
        let (pipelines, hidden) = (random_pipelines(&mut texts), Vec::from_iter(ids.into_keys()));
        let of_new = Scope { sources: Some(vec![source]), ..Scope::ALL };
        shares.extend(compare(&bucket, &extract, &given, &of_new, &pipelines).await);
        compare_fields(&bucket, &extract, &given, &of_new).await;
        compare(&bucket, &meta, &files, &Scope { hidden: hidden.clone(), ..Scope::ALL }, &pipelines).await;
        let both = bucket.merge(&[meta, extract], &hidden, 1 << 30).await;
        files.extend(given);
        for scope in [Scope::ALL, of_new] {
            compare(&bucket, &both, &files, &scope, &pipelines).await;
        }
    }
    assert!(shares.iter().filter(|share| **share < 1.0).count() > shares.len() / 4, "{shares:?}");
}

#[tokio::test(start_paused = true)]
async fn a_block_with_too_long_a_value_or_too_many_names_costs_only_itself() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let line = |at| match at {
        17 => format!("{{\"user\":\"{}\"}}\n", "u".repeat(600)),
        40 => format!(
            "{{{}\"user\":\"ann\"}}\n",
            String::from_iter((0..20_000).map(|key| format!("\"k{key}\":1,")))
        ),
        _ => format!(
            "{{{}\"user\":\"bob\"}}\n",
            String::from_iter((0..200).map(|key| format!("\"k{at}x{key}\":1,")))
        ),
    };
    let files = [0..50, 50..100]
        .map(|lines| LogFile::new(&mut texts.0, 0, String::from_iter(lines.map(line)).into(), 1));
    let halves = [bucket.index(&files[..1]).await, bucket.index(&files[1..]).await];
    let meta = bucket.merge(&halves, &[], 1 << 30).await;
    let names = ["user".into()].into_iter().chain((0..20).map(|key| format!("k3x{key}")));
    let pipelines = Vec::from_iter(names.map(|name: String| pipeline("count by F", &name)));
    let shares = compare(&bucket, &meta, &files, &Scope::ALL, &pipelines).await;
    assert!(shares[0] == 0.02 && shares[1..].contains(&0.01) && shares.contains(&1.0), "{shares:?}");
    let unread = bucket.open(&meta).count_fields(&Scope::ALL, |_, _| true, |_| {}).await.unwrap();
    assert_eq!(unread.len(), 100, "the rarest names are known only to a scan");
}

#[tokio::test(start_paused = true)]
async fn a_long_name_is_listed_whole_and_one_beyond_the_limit_by_its_start() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let (long, endless) = ("l".repeat(1000), "e".repeat(1024));
    let line = format!(r#"{{"{long}":{{"user":"ann"}},"{endless}":{{"a":"x","b":{{"c":"x"}}}}}}"#) + "\n";
    let files = [LogFile::new(&mut texts.0, 0, line.repeat(9).into(), 1 << 20)];
    let meta = bucket.index(&files).await;
    assert_eq!(compare_fields(&bucket, &meta, &files, &Scope::ALL).await, 1);
    let mut listed = BTreeSet::new();
    let note = |it: CountedField<'_>| listed.extend(it.is_listed.then(|| (it.name.to_vec(), it.lines)));
    assert!(bucket.open(&meta).count_fields(&Scope::ALL, |_, _| true, note).await.unwrap().is_empty());
    assert!(listed == [format!("{long}.user"), format!("{endless}…")].map(|it| (it.into_bytes(), 9)).into());
}

#[tokio::test(start_paused = true)]
#[ignore = "needs SPOOR_TEST_DATA"]
async fn every_name_in_real_logs_is_counted_as_a_scan_counts_it() {
    let logs = std::path::PathBuf::from(std::env::var("SPOOR_TEST_DATA").unwrap()).join("logs");
    let manifest = std::fs::read_to_string(logs.join("MANIFEST.tsv")).unwrap();
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let mut samples = Vec::new();
    for name in BTreeSet::from_iter(manifest.lines().skip(1).filter_map(|row| row.split('\t').next())) {
        let bytes = std::fs::read(logs.join(name)).unwrap();
        if !name.ends_with(".tar.gz") {
            samples.push(bytes);
            continue;
        }
        for member in tar::Archive::new(flate2::read::GzDecoder::new(&bytes[..])).entries().unwrap() {
            std::io::copy(&mut member.unwrap(), samples.push_mut(Vec::new())).unwrap();
        }
    }
    let mut compared = 0;
    for bytes in samples.into_iter().filter(|bytes| (1..300_000).contains(&bytes.len())) {
        let (files, mut names) = ([LogFile::new(&mut texts.0, 0, bytes, 1 << 20)], BTreeSet::new());
        files[0].each_record(|_, record| {
            for field in record.fields().filter(|_| record.number() < 20) {
                let mut path = Vec::new();
                field.write_path(&mut path);
                let path = String::from_utf8_lossy(&path);
                let inner = path.split_once('.').map_or(format!("message.{path}"), |(_, inner)| inner.into());
                names.extend([path.to_string(), path.to_uppercase(), inner]);
            }
        });
        names.retain(|name| !name.is_empty() && FieldNames::covers(&name.as_str().into()));
        if !names.is_empty() {
            let pipelines =
                Vec::from_iter(names.iter().map(|it| pipeline("stats count as n_, min(@time) by F", it)));
            let meta = bucket.index(&files).await;
            compared += compare(&bucket, &meta, &files, &Scope::ALL, &pipelines).await.len();
        }
    }
    assert!(compared > 5000, "{compared}");
}
