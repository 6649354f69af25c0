//! Real `spoor` processes, judged by an oracle that shares no code with them.

mod answers;
mod backfill;
mod buckets;
mod cases;
mod changes;
mod clouds;
mod cold_storage;
mod commands;
mod computed;
mod detection;
mod erasure;
mod first_seen;
mod gone;
mod guides;
mod hints;
mod ledger;
mod lengthened;
mod lists;
mod load;
mod mentions;
mod openapi;
mod organisation;
mod pitfalls;
mod random_logs;
mod random_queries;
mod reading;
mod real_logs;
mod rule_limits;
mod rule_plans;
mod rule_syncs;
mod rule_trials;
mod scheduled_rules;
mod spellings;
mod subsearches;
mod summaries;
mod sweeps;
mod undated;
mod undecoded;
mod user;
mod watched_lists;
mod wrapped;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use object_store::ObjectStoreExt;
use spoor_lab::harness::{self, Answer, Cluster, Minio, Setup};
use spoor_lab::oracle::{self, Filter, Hit};

/// Nodes of a few cores each, since tests run side by side. `scratch` takes their logs.
async fn start_cluster(
    scratch: &Path,
    s3_endpoint: Option<String>,
    nodes: usize,
    block_bytes: usize,
) -> Cluster {
    let index = match s3_endpoint {
        Some(_) => "s3://index/spoor".into(),
        None => scratch.join("index").display().to_string(),
    };
    let node_args = vec!["--cores=3".into(), format!("--block-bytes={block_bytes}")];
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index,
        s3_endpoint,
        node_args,
        logs: scratch.into(),
    };
    Cluster::start(setup, nodes).await.unwrap()
}

async fn start_minio(scratch: &Path) -> Minio {
    Minio::start(&path_from("SPOOR_TEST_MINIO"), scratch, &["logs", "index"]).await.unwrap()
}

fn path_from(variable: &str) -> PathBuf {
    std::env::var_os(variable).unwrap_or_else(|| panic!("{variable} is not set")).into()
}

/// Copies a directory's files into the bucket `logs`.
async fn upload(directory: &Path, endpoint: &str) {
    let bucket = harness::bucket(endpoint, "logs").unwrap();
    for file in walkdir::WalkDir::new(directory)
        .into_iter()
        .map(Result::unwrap)
        .filter(|entry| entry.path().is_file())
    {
        let key = file.path().strip_prefix(directory).unwrap().to_str().unwrap();
        bucket.put(&spoor_store::object_path(key), std::fs::read(file.path()).unwrap().into()).await.unwrap();
    }
}

/// The oracle's answers, for a directory with one folder per source.
fn scan(directory: &Path, queries: &[String]) -> Vec<Vec<Hit>> {
    let parse = |query: &String| query.parse().unwrap_or_else(|error| panic!("{query}: {error}"));
    oracle::scan(directory, &queries.iter().map(parse).collect::<Vec<Filter>>()).unwrap()
}

/// How a complete answer differs from the oracle's, if it does.
fn difference(answer: &Answer, expected: &[Hit]) -> Option<String> {
    if let Err(fault) = answer.complete_lines() {
        return Some(fault.to_string());
    }
    let timed: BTreeSet<_> =
        expected.iter().filter(|hit| hit.time.is_some()).map(|hit| (&hit.file, hit.record)).collect();
    let as_hit = |line: &harness::Line| {
        let (file, record) = (format!("{}/{}", line.source, line.file), line.record);
        let time = timed.contains(&(&file, record)).then_some(line.time);
        Hit { file, record, raw: line.raw.clone(), time }
    };
    let found: BTreeSet<Hit> = answer.lines.iter().map(as_hit).collect();
    let expected: BTreeSet<Hit> = expected.iter().cloned().collect();
    let (missing, extra) = (expected.difference(&found), found.difference(&expected));
    let shortest =
        |hits: std::collections::btree_set::Difference<Hit>| hits.min_by_key(|hit| hit.raw.len()).cloned();
    (found != expected).then(|| {
        let (found, expected) = (found.len(), expected.len());
        format!(
            "{found} lines for {expected}\n  missing: {:?}\n  extra: {:?}",
            shortest(missing),
            shortest(extra)
        )
    })
}

/// Asks the nodes in turn for each query's lines and its count.
async fn assert_answers(cluster: &Cluster, queries: &[String], expected: &[Vec<Hit>]) {
    use futures::StreamExt;

    let checks = queries.iter().zip(expected).enumerate().map(async |(turn, (query, expected))| {
        let wrong = match cluster.client(turn).search(query).await {
            Ok(answer) => difference(&answer, expected),
            Err(error) => Some(format!("{error:#}")),
        };
        let count = cluster
            .client(turn + 1)
            .search(&format!("{query} | count"))
            .await
            .and_then(|answer| answer.count());
        let miscounted = count.as_ref().ok() != Some(&(expected.len() as u64));
        let wrong = wrong.or(miscounted.then(|| format!("counted {count:?} for {}", expected.len())));
        wrong.map(|how| format!("{query}\n  {how}"))
    });
    let wrong: Vec<String> =
        futures::stream::iter(checks).buffered(6).filter_map(std::future::ready).collect().await;
    assert!(
        wrong.is_empty(),
        "{} of {} answers are wrong:\n{}",
        wrong.len(),
        queries.len(),
        wrong.join("\n")
    );
}
