//! Measures counting alone, in CPU seconds, as its state grows. The store is in memory, and waiting takes no time.
//!
//! Usage: counting MILLIONS_OF_MATCHES GROUPS WINDOW CONDITION MEMORY_MIB CORES
//!
//! Matches are 100,000 to a second of event time. A tenth are of a hundred busy groups, and the others of any group.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_alerts::{Alerts, Batch, BatchWriter, Config, MatchedLine, RuleFile};
use spoor_catalog::{Catalog, Command, Member};
use spoor_model::{Environment, ObjectId, ObjectKind, Source, Timestamp};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_records::{Parser, loose_file};
use spoor_rules::Detector;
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

fn batch(detector: &mut Detector, source: &Source, number: u64, groups: u64, object: ObjectId) -> Batch {
    let (mut writer, mut parser) = (BatchWriter::default(), Parser::default());
    let (mut random, time) = (StdRng::seed_from_u64(number), Timestamp::from_millis(number as i64 * 500));
    let file = &loose_file(&format!("{number}.json"), time);
    for record in 1..=MATCHES_IN_A_FILE {
        let group = random.random_range(0..if record % 10 == 0 { 100 } else { groups });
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
        return Err("usage: counting MILLIONS_OF_MATCHES GROUPS WINDOW CONDITION MEMORY_MIB CORES".into());
    };
    let (millions, groups): (u64, u64) = (millions.parse()?, groups.parse()?);
    let (store, services): (Store, _) = (Arc::new(InMemory::new()), Services::default());
    let (network, environment) = (Network::default(), Environment::system());
    let (transport, me) = (network.join("a", services.clone()), Member::new("a", cores.parse()?));
    let catalog =
        Catalog::start(store.clone(), transport, &services, me, environment.clone(), Default::default())
            .await?;
    let (name, url, settings) = ("logs".into(), "s3://logs".into(), Default::default());
    catalog.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings }).await?;
    let config = Config { counting_bytes: memory.parse::<usize>()? << 20, ..Config::default() };
    let alerts = Alerts::start(catalog.clone(), store.clone(), environment.clone(), config);
    let text =
        format!("id: busy\nwindow: {window}\nquery: 'action=deny | count by src | where count {condition}'");
    alerts.rules().add(vec![RuleFile { name: "busy.yml".into(), text }]).await?;
    let snapshot = catalog.confirmed().await?;
    let source = &snapshot.source_named("logs").ok_or("no source")?.source;
    let mut detector = Detector::new(&alerts.rules().for_snapshot(&snapshot).await?, source);

    let (step, mut spent) = (millions.div_ceil(10), 0.0);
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
        if million % step == 0 {
            let rate = step as f64 * 1e6 / std::mem::take(&mut spent);
            let blobs = store.list(Some(&object_path("blobs")));
            let written =
                blobs.try_fold(0, async |sum, blob| Ok(sum + blob.size)).await? / million / 1_000_000;
            let (shards, raised) =
                (catalog.latest().registers("counting/").count(), catalog.latest().alert_count());
            println!(
                "{million} million: {rate:.0} a CPU second, {written} bytes written a match, {shards} shards, {raised} alerts"
            );
        }
    }
    Ok(())
}
