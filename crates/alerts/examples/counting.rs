//! Measures counting alone, in CPU seconds, as its state grows, and checks its alerts. Waiting takes no time.
//!
//! Usage: counting MILLIONS_OF_MATCHES GROUPS WINDOW_SECONDS CONDITION MEMORY_MIB CORES
//!
//! The condition is `>= N` or `= N`. The store is in memory, and takes about 80 bytes a match.
//! Matches are 100,000 to a second of event time. A tenth are of a hundred busy groups, and the others of any group.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_alerts::{AlertFilter, Alerts, Batch, BatchWriter, Config, MatchedLine, RuleFile};
use spoor_catalog::{Catalog, Command, Member};
use spoor_model::{Environment, ObjectId, ObjectKind, Source, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_records::{Parser, loose_file};
use spoor_rules::Detector;
use spoor_store::testing::FaultyStore;
use spoor_store::{Store, object_path, put_immutable};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MATCHES_IN_A_FILE: u64 = 50_000;
const FILES_IN_A_MILLION: u64 = 1_000_000 / MATCHES_IN_A_FILE;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn cpu_seconds() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<std::result::Result<f64, _>>()? / 100.0)
}

/// In megabytes: what the store has, and what the process holds beside that.
async fn sizes(store: &Store) -> Result<[u64; 2]> {
    let stored = store.list(None).try_fold(0, async |sum, object| Ok(sum + object.size)).await? / 1_000_000;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let resident = status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1).ok_or("no VmRSS")?;
    Ok([stored, (resident.parse::<u64>()? * 1_024 / 1_000_000).saturating_sub(stored)])
}

/// The group of each line of a file.
fn groups_in(file: u64, groups: u64) -> impl Iterator<Item = u64> {
    let mut random = StdRng::seed_from_u64(file);
    (1..=MATCHES_IN_A_FILE)
        .map(move |record| random.random_range(0..if record % 10 == 0 { 100 } else { groups }))
}

fn time_of(file: u64) -> Timestamp {
    Timestamp::from_millis(file as i64 * 500)
}

/// By brute force, the group and start of each window that must alert.
fn expected(files: u64, groups: u64, span: Duration, condition: &str) -> Result<Vec<(String, Timestamp)>> {
    let (comparison, count) = condition.split_once(' ').ok_or("no such condition")?;
    let (count, mut alerts): (usize, _) = (count.parse()?, Vec::new());
    let of_file = |file| groups_in(file, groups).map(move |group| (group, time_of(file)));
    let mut matches = Vec::from_iter((0..files).flat_map(of_file));
    matches.sort_unstable();
    println!("{} groups", matches.chunk_by(|a, b| a.0 == b.0).count());
    for mut own in matches.chunk_by(|a, b| a.0 == b.0) {
        while let Some(&(group, start)) = own.first() {
            let within = own.partition_point(|(_, time)| *time <= start.plus(span));
            let is_met = if comparison == "=" { within == count } else { within >= count };
            alerts.extend(is_met.then(|| (format!("u{group}"), start)));
            own = &own[if is_met || comparison == "=" { within } else { 1 }..];
        }
    }
    alerts.sort();
    Ok(alerts)
}

/// Does upkeep's part.
async fn collect(store: &Store, catalog: &Catalog) -> Result<()> {
    let blobs: Vec<_> = store.list(Some(&object_path("blobs"))).try_collect().await?;
    // A round may be under way, whose uploads no register names yet. Time passes only once it is over.
    tokio::time::sleep(Duration::from_millis(200)).await;
    let snapshot = catalog.confirmed().await?;
    let named = snapshot.registers("").flat_map(|(_, register)| &register.blobs);
    let named = HashSet::<_>::from_iter(named.map(|blob| object_path(&blob.key(ObjectKind::Blob))));
    for blob in blobs.iter().filter(|blob| !named.contains(&blob.location)) {
        store.delete(&blob.location).await?;
    }
    Ok(())
}

fn batch(detector: &mut Detector, source: &Source, number: u64, groups: u64, object: ObjectId) -> Batch {
    let (mut writer, mut parser) = (BatchWriter::default(), Parser::default());
    let time = time_of(number);
    let file = &loose_file(&format!("{number}.json"), time);
    for (group, record) in groups_in(number, groups).zip(1..) {
        let text = format!(r#"{{"action":"deny","src":"u{group}"}}"#);
        let raw = text.as_bytes();
        let line = MatchedLine {
            source,
            file,
            origin: None,
            log: None,
            generation: 0,
            record,
            time,
            historical: false,
            raw,
        };
        detector.detect(&parser.parse_line(raw), |matched| writer.push(matched, line));
    }
    writer.finish(object).expect("every line matches")
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let [_, millions, groups, window, condition, memory, cores] = &Vec::from_iter(std::env::args())[..]
    else {
        return Err("usage: counting MILLIONS GROUPS WINDOW_SECONDS CONDITION MEMORY_MIB CORES".into());
    };
    let (millions, groups): (u64, u64) = (millions.parse()?, groups.parse()?);
    let metered = FaultyStore::new(Arc::new(InMemory::new()), 0, Default::default());
    let (store, services): (Store, _) = (Arc::new(metered.clone()), Services::default());
    let (network, environment) = (Network::default(), Environment::system());
    let (transport, me) = (network.join("a", services.clone()), Member::new("a", cores.parse()?));
    let catalog = Catalog::start(
        Arc::new(InMemory::new()),
        transport,
        &services,
        me,
        environment.clone(),
        Default::default(),
    )
    .await?;
    let (name, url, settings) = ("logs".into(), "s3://logs".into(), Default::default());
    catalog.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings }).await?;
    let config = Config { counting_bytes: memory.parse::<usize>()? << 20, ..Config::default() };
    let alerts = Alerts::start(catalog.clone(), store.clone(), environment.clone(), config);
    let text =
        format!("id: busy\nwindow: {window}s\nquery: 'action=deny | count by src | where count {condition}'");
    alerts.rules().add(vec![RuleFile { name: "busy.yml".into(), text }]).await?;
    let snapshot = catalog.confirmed().await?;
    let source = &snapshot.source_named("logs").ok_or("no source")?.source;
    let mut detector = Detector::new(&alerts.rules().for_snapshot(&snapshot).await?, source);

    let (step, mut spent, mut earlier_reads) = (millions.div_ceil(10), 0.0, 0);
    for million in 1..=millions {
        let mut batches = Vec::new();
        for number in (million - 1) * FILES_IN_A_MILLION..million * FILES_IN_A_MILLION {
            let object = ObjectId::new(&environment, catalog.latest().seq());
            let Batch { meta, bytes, .. } = batch(&mut detector, source, number, groups, object);
            put_immutable(&store, &object_path(&object.key(ObjectKind::Alerts)), bytes).await?;
            batches.push(meta);
        }
        spent -= cpu_seconds()?;
        catalog.commit(Command::Transact { registers: Vec::new(), alerts: batches }).await?;
        while alerts.status().await?.counting.backlog > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
        spent += cpu_seconds()?;
        collect(&store, &catalog).await?;
        if million % step == 0 {
            let rate = step as f64 * 1e6 / std::mem::take(&mut spent);
            let reads = (metered.gets() - std::mem::replace(&mut earlier_reads, metered.gets())) / step;
            let ([stored, held], shards) =
                (sizes(&store).await?, catalog.latest().registers("counting/").count());
            println!(
                "{million} million: {rate:.0} a CPU second, {reads} reads a million, {stored} MB stored, {held} MB held, \
                 {shards} shards"
            );
        }
    }
    let span = Duration::from_secs(window.parse()?);
    spent = -cpu_seconds()?;
    tokio::time::sleep(span + Duration::from_secs(180)).await;
    println!("closing the last windows took {:.0} CPU seconds", spent + cpu_seconds()?);
    let raised: Vec<_> = alerts.list(AlertFilter::default()).await?.try_collect().await?;
    let windows = raised.into_iter().filter_map(|alert| alert.window);
    let mut raised = Vec::from_iter(windows.map(|mut it| (it.group.remove(0).1, it.time.from)));
    raised.sort();
    if raised != expected(millions * FILES_IN_A_MILLION, groups, span, condition)? {
        return Err(format!("the {} alerts are not those of brute force", raised.len()).into());
    }
    println!("all {} alerts are right", raised.len());
    Ok(())
}
