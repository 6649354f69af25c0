//! Indexes a directory of logs into a store, merges it into one segment, and prints what each step and
//! each query costs, with no cluster in the way.
//!
//! `cargo run --release -p spoor-segment --example measure -- LOGS STORE_DIRECTORY [QUERY]...`
//!
//! `RAYON_NUM_THREADS=1` makes the times those of one core. A small `TASK_BYTES` gives as many parts as a
//! far larger segment has. `BLOCK_BYTES` is as a node's `--block-bytes`.

use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rayon::prelude::*;
use spoor_model::{
    Environment, FileId, FileRef, ObjectKind, ReadSettings, SegmentMeta, TimeRange, Timestamp,
};
use spoor_records::{Block, BlockReader, Parser, ReadOptions, loose_file, needs_sidecar, read_file};
use spoor_segment::{
    Builder, BuiltSegment, Candidate, MergeInput, MergePlan, Plan, Scope, SegmentReader, build_segment,
};
use spoor_store::{Reader, object_path, put_immutable};

/// Of compressed logs in a fresh segment.
const BATCH_BYTES: u64 = 16 << 20;
const FAN_IN: usize = 128;

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

fn files_under(path: &Path) -> Result<Vec<PathBuf>> {
    if path.is_file() {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in path.read_dir()? {
        files.extend(files_under(&entry?.path())?);
    }
    files.sort();
    Ok(files)
}

/// Also gives the time of the pass over the logs, and of sorting and encoding.
fn index(files: &[PathBuf], environment: &Environment) -> Result<(Option<BuiltSegment>, [Duration; 2])> {
    let (mut builder, mut parser, start) = (Builder::default(), Parser::default(), Instant::now());
    let mut options = ReadOptions::default();
    options.block_bytes =
        std::env::var("BLOCK_BYTES").map_or(Ok(options.block_bytes), |bytes| bytes.parse())?;
    for path in files {
        let file = loose_file(&path.to_string_lossy(), Timestamp::default());
        let file = FileRef { id: FileId(environment.random()), ..FileRef::clone(&file) };
        let sink = |block: &Block<'_>| {
            let mut time = TimeRange::EMPTY;
            builder.start_block(block);
            for raw in block.records() {
                let record = parser.parse(block, raw);
                time = time.hull(TimeRange::at(record.time()));
                builder.add_record(&record);
            }
            builder.end_block(block.info(time), block.sidecar());
            ControlFlow::Continue(())
        };
        read_file(std::fs::File::open(path)?, file.into(), &ReadSettings::default(), options, sink)?;
    }
    let pass = start.elapsed();
    let built = build_segment(vec![builder.take()], environment, 0);
    Ok((built, [pass, start.elapsed() - pass]))
}

async fn merge(
    segments: &[SegmentMeta],
    reader: &Reader,
    environment: &Environment,
) -> Result<Option<SegmentMeta>> {
    let task_bytes = std::env::var("TASK_BYTES").map_or(Ok(512 << 20), |bytes| bytes.parse())?;
    let inputs = segments.iter().map(|meta| MergeInput { meta: meta.clone(), hidden: Vec::new() }).collect();
    let (plan, mut outputs) = (MergePlan::new(reader, inputs, &[], task_bytes, 0).await?, Vec::new());
    for task in 0..plan.tasks() {
        outputs.push(plan.run(task, reader, environment).await?);
    }
    Ok(plan.finish(outputs))
}

fn report(step: &str, segments: &[SegmentMeta], time: Duration) {
    let sum = |of: fn(&SegmentMeta) -> u64| segments.iter().map(of).sum::<u64>() as f64;
    let (logs, index) = (sum(|meta| meta.log_bytes), sum(|meta| meta.index_bytes));
    let nanos = time.as_nanos() as f64 / logs;
    println!(
        "{step:6} {nanos:.2} ns/B, {} segments, index {:.2}% of {:.0} MB",
        segments.len(),
        index / logs * 100.0,
        logs / 1e6
    );
}

async fn ask(text: &str, meta: &SegmentMeta, reader: &Reader) -> Result<()> {
    let (segment, before) = (SegmentReader::new(reader.clone(), meta)?, reader.totals());
    let numbers = segment.probe(&Plan::new(&spoor_query::parse(text)?.filter), &Scope::ALL).await?;
    let (requests, bytes) =
        (reader.totals().requests - before.requests, reader.totals().bytes - before.bytes);
    let blocks = segment.blocks(&numbers, &Scope::ALL).await?;
    let rows = reader.totals().bytes - before.bytes - bytes;
    let raw: u64 = blocks.iter().map(|block| block.info.raw.end - block.info.raw.start).sum();
    let sidecars: u64 =
        blocks.iter().filter(|block| needs_sidecar(&block.info)).map(|block| block.sidecar.bytes()).sum();
    let (mut block_reader, mut opening) = (BlockReader::default(), Duration::ZERO);
    for Candidate { info, sidecar, .. } in &blocks {
        let (mut stored, sidecar) =
            (vec![0; (info.raw.end - info.raw.start) as usize], sidecar.read(reader).await?);
        std::fs::File::open(&info.file.key)?.read_exact_at(&mut stored, info.raw.start)?;
        let start = Instant::now();
        block_reader.open(info, &stored, &sidecar)?;
        opening += start.elapsed();
    }
    println!(
        "{text:50} {requests:3} requests {bytes:8} B | {:6} blocks: rows {rows} B, sidecars {sidecars} B, logs {raw} B, text {} B, opened in {} µs",
        blocks.len(),
        blocks.iter().map(|block| u64::from(block.info.bytes)).sum::<u64>(),
        opening.as_micros()
    );
    Ok(())
}

async fn sweep(count: usize, meta: &SegmentMeta, reader: &Reader, environment: &Environment) -> Result<()> {
    let absent = |_| Ok(Plan::new(&spoor_query::parse(&format!("{:016x}", environment.random()))?.filter));
    let plans: Vec<Plan> = (0..count).map(absent).collect::<Result<_>>()?;
    let (before, start) = (reader.totals(), Instant::now());
    let sets = SegmentReader::new(reader.clone(), meta)?.probe_many(&plans, &Scope::ALL).await?;
    let (time, blocks) = (start.elapsed(), sets.iter().map(|set| set.len()).sum::<usize>());
    let (requests, bytes) =
        (reader.totals().requests - before.requests, reader.totals().bytes - before.bytes);
    println!("{count} absent terms: {requests} requests, {bytes} B, {time:.0?}, {blocks} false blocks");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [logs, directory, queries @ ..] = &arguments[..] else {
        return Err("give LOGS and STORE_DIRECTORY".into());
    };
    let (store, environment) = (spoor_store::open(directory)?, Environment::system());
    let reader = Reader::from(store.clone());

    let (mut batches, mut bytes) = (vec![Vec::new()], 0);
    for file in files_under(logs.as_ref())? {
        if bytes >= BATCH_BYTES {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += file.metadata()?.len();
        batches.last_mut().expect("there is one").push(file);
    }
    let indexed: Vec<_> =
        batches.par_iter().map(|files| index(files, &environment)).collect::<Result<_>>()?;
    let [pass, build] = [0, 1].map(|step| indexed.iter().map(|(_, times)| times[step]).sum());
    let mut segments = Vec::new();
    for built in indexed.into_iter().filter_map(|(built, _)| built) {
        for (id, bytes) in built.objects {
            put_immutable(&store, &object_path(&id.key(ObjectKind::Segment)), bytes).await?;
        }
        segments.push(built.meta);
    }
    report("pass", &segments, pass);
    report("build", &segments, build);
    while segments.len() > 1 {
        let (start, mut merged) = (Instant::now(), Vec::new());
        for group in segments.chunks(segments.len().div_ceil(segments.len().div_ceil(FAN_IN))) {
            merged.extend(merge(group, &reader, &environment).await?);
        }
        segments = merged;
        report("merge", &segments, start.elapsed());
    }

    let meta = segments.first().ok_or("there are no records")?;
    for (table, bytes) in SegmentReader::new(reader.clone(), meta)?.bytes_by_table() {
        print!("{table} {:.3}%  ", bytes as f64 / meta.log_bytes as f64 * 100.0);
    }
    let record = postcard::to_stdvec(meta)?;
    let (plain, compressed) = (record.len(), zstd::bulk::compress(&record, 0)?.len());
    println!("\n{} blocks, {} objects, layout {} B", meta.blocks, meta.objects.len(), meta.layout.len());
    println!("catalog record {plain} B, {compressed} B compressed");
    for count in [1, 10_000, 100_000] {
        sweep(count, meta, &reader, &environment).await?;
    }
    for text in queries {
        ask(text, meta, &reader).await?;
    }
    Ok(())
}
