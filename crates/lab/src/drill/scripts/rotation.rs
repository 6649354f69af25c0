//! Local logs that grow and are rotated, or lose their lines for good. Each way has its own source.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use flate2::write::GzEncoder;
use futures::future::try_join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::drill::lines::{self, HARMLESS_ENDING};
use crate::drill::site::EVERY_NODE;
use crate::drill::stage::Stage;

/// Given the log and how often it has been rotated before.
type Rotate = fn(&Path, u32) -> std::io::Result<()>;

const STYLES: [(&str, Rotate); 4] =
    [("dated", dated), ("numbered", numbered), ("compressed", compressed), ("truncated", copy_and_truncate)];
/// After these only the index has the old lines, so their writers first wait until those are saved.
const LOSING_STYLES: [(&str, Rotate); 3] = [("trimmed", trim), ("emptied", empty), ("deleted", delete)];
const FEWEST_ROTATIONS: u32 = 6;

fn named(log: &Path, suffix: impl std::fmt::Display) -> PathBuf {
    log.with_file_name(format!("app.log{suffix}"))
}

fn shift(log: &Path, numbers: std::ops::RangeInclusive<u32>, ending: &str) -> std::io::Result<()> {
    let name = |number| named(log, format!(".{number}{ending}"));
    numbers.rev().try_for_each(|number| fs::rename(name(number), name(number + 1)))
}

fn dated(log: &Path, earlier: u32) -> std::io::Result<()> {
    fs::rename(log, named(log, format!("-2026{:02}{:02}", 1 + earlier / 28, 1 + earlier % 28)))
}

fn numbered(log: &Path, earlier: u32) -> std::io::Result<()> {
    shift(log, 1..=earlier, "")?;
    fs::rename(log, named(log, ".1"))
}

/// As logrotate's `compress` with `delaycompress`.
fn compressed(log: &Path, earlier: u32) -> std::io::Result<()> {
    shift(log, 2..=earlier, ".gz")?;
    if earlier > 0 {
        let mut gzip = GzEncoder::new(fs::File::create(named(log, ".2.gz"))?, Default::default());
        gzip.write_all(&fs::read(named(log, ".1"))?)?;
        gzip.finish()?;
        fs::remove_file(named(log, ".1"))?;
    }
    fs::rename(log, named(log, ".1"))
}

fn copy_and_truncate(log: &Path, earlier: u32) -> std::io::Result<()> {
    shift(log, 1..=earlier, "")?;
    fs::copy(log, named(log, ".1"))?;
    fs::File::create(log).map(drop)
}

/// Keeps the newer half.
fn trim(log: &Path, _: u32) -> std::io::Result<()> {
    let text = fs::read_to_string(log)?;
    fs::write(log, String::from_iter(text.split_inclusive('\n').skip(text.lines().count() / 2)))
}

fn empty(log: &Path, _: u32) -> std::io::Result<()> {
    fs::write(log, "")
}

fn delete(log: &Path, _: u32) -> std::io::Result<()> {
    fs::remove_file(log)
}

fn styles() -> impl Iterator<Item = (&'static str, Rotate)> {
    STYLES.into_iter().chain(LOSING_STYLES)
}

fn folder_of(stage: &Stage, source: &str) -> PathBuf {
    stage.clients.site.folder.join("local").join(source)
}

pub async fn add_sources(stage: &Stage) -> anyhow::Result<Vec<&'static str>> {
    for (source, _) in styles() {
        let folder = folder_of(stage, source);
        fs::create_dir_all(&folder)?;
        stage.clients.add_source(source, &folder.to_string_lossy()).await?;
    }
    Ok(styles().map(|(source, _)| source).collect())
}

pub async fn run(stage: &Stage) -> anyhow::Result<()> {
    let ended = CancellationToken::new();
    let script = async {
        let _end_the_writers = ended.drop_guard_ref();
        stage.demand_progress(&EVERY_NODE).await?;
        stage.crash(&[stage.leader().await?]).await?;
        stage.demand_progress(&EVERY_NODE).await?;
        stage.crash(&EVERY_NODE).await?;
        stage.demand_progress(&EVERY_NODE).await
    };
    let writers = try_join_all(styles().map(|(source, rotate)| write(stage, source, rotate, &ended)));
    let (written, scripted) = tokio::join!(writers, script);
    written.and(scripted)
}

async fn write(stage: &Stage, source: &str, rotate: Rotate, ended: &CancellationToken) -> anyhow::Result<()> {
    let (log, mut serials, mut rotations) = (folder_of(stage, source).join("app.log"), 0.., 0);
    while rotations < FEWEST_ROTATIONS || !ended.is_cancelled() {
        let mut file = fs::File::options().create(true).append(true).open(&log)?;
        for serial in serials.by_ref().take(rand::random_range(15..50)) {
            sleep(Duration::from_millis(rand::random_range(0..400))).await;
            let (start, time) = (stage.clients.history.now(), lines::now());
            let line = lines::line(source, serial, time);
            let half = line.text.strip_suffix(HARMLESS_ENDING).filter(|_| serial % 30 == 10).unwrap_or("");
            if !half.is_empty() {
                file.write_all(half.as_bytes())?;
                sleep(Duration::from_secs(3)).await;
            }
            file.write_all(format!("{}\n", &line.text[half.len()..]).as_bytes())?;
            stage.clients.wrote(start, source, time, vec![line]);
        }
        if LOSING_STYLES.iter().any(|(name, _)| *name == source) {
            stage.clients.await_indexing().await?;
        }
        rotate(&log, rotations)?;
        rotations += 1;
    }
    Ok(())
}
