//! What analysts paste besides the planted indicators, such as mail addresses, URLs and networks: its wait and its requests.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use spoor_loggen::{Corpus, HuntKind};

use super::stage::{SMALL_AT_ONCE, Stage};
use super::year::Year;
use crate::harness::Answer;
use crate::oracle::{self, Filter};
use crate::report::{Report, percentile};

/// Nothing is planted for these hunts, and the oracle would take hours over a whole year. So it reads this much.
const BYTES_CHECKED: u64 = 16 << 20;

pub async fn run(
    count: u64,
    seed: u64,
    year: &Year,
    stage: &Stage,
    report: &mut Report,
) -> anyhow::Result<()> {
    let mut all = Vec::new();
    for kind in HuntKind::all() {
        let queries = BTreeSet::from_iter((0..count).map(|nth| kind.query(seed * count + nth)));
        let hunt = async |(turn, query): (usize, String)| {
            let answer = stage.cluster.client(turn).search(&query).await?;
            answer.complete_lines().context(query.clone())?;
            anyhow::Ok((query, answer))
        };
        let hunts = futures::stream::iter(queries.into_iter().enumerate()).map(hunt);
        let hunted: Vec<_> = hunts.buffer_unordered(SMALL_AT_ONCE).try_collect().await?;
        let (absent, present) = hunted.iter().map(|(_, it)| it).partition(|it| it.lines.is_empty());
        add_row(report, &format!("{}_absent", kind.name), absent);
        add_row(report, &format!("{}_present", kind.name), present);
        all.extend(hunted);
    }
    check(year, &all)
}

fn add_row(report: &mut Report, name: &str, answers: Vec<&Answer>) {
    let median = |of: fn(&Answer) -> f64| percentile(answers.iter().map(|it| of(it)).collect(), 0.499);
    let most = |of: fn(&Answer) -> f64| answers.iter().map(|it| of(it)).fold(0.0, f64::max);
    let (wait, requests) =
        (|it: &Answer| it.wait.as_secs_f64() * 1e3, |it: &Answer| it.summary.stats.store_requests as f64);
    if !answers.is_empty() {
        let figures = [
            ("hunts", answers.len() as f64),
            ("lines", median(|it| it.lines.len() as f64)),
            ("p50_ms", median(wait)),
            ("max_ms", most(wait)),
            ("requests", median(requests)),
            ("max_requests", most(requests)),
            ("max_log_mb", most(|it| it.summary.stats.raw_bytes as f64 / 1e6)),
        ];
        report.row("everyday", name, &figures);
    }
}

/// Fails unless the answers have exactly the oracle's lines of some small files of every source, first those that they name.
fn check(year: &Year, hunted: &[(String, Answer)]) -> anyhow::Result<()> {
    let (corpus, sample, mut checked) =
        (Corpus::new(year.spec.clone()), tempfile::tempdir()?, BTreeSet::new());
    let named = BTreeSet::from_iter(hunted.iter().flat_map(|(_, it)| &it.lines).map(|it| &it.file));
    let mut files = Vec::from_iter(corpus.files());
    files.sort_by_key(|it| (!named.contains(&it.key), it.bytes));
    for source in &year.spec.sources {
        let mut room = BYTES_CHECKED / year.spec.sources.len() as u64;
        for file in files.iter().filter(|it| it.source == *source) {
            let Some(left) = room.checked_sub(file.bytes) else { continue };
            let name = format!("{}/{}", source.name(), file.key);
            link(&year.logs.join(&name), &sample.path().join(&name))?;
            checked.insert(name);
            room = left;
        }
    }
    let filters = hunted.iter().map(|(query, _)| query.parse::<Filter>()).collect::<Result<Vec<_>, _>>()?;
    let mut lines = 0;
    for ((query, answer), hits) in hunted.iter().zip(oracle::scan(sample.path(), &filters)?) {
        let found = answer.lines.iter().map(|it| (format!("{}/{}", it.source, it.file), it.record));
        let found = BTreeSet::from_iter(found.filter(|(file, _)| checked.contains(file)));
        let wanted = BTreeSet::from_iter(hits.into_iter().map(|it| (it.file, it.record)));
        ensure!(found == wanted, "{query} differs from the oracle in {:?}", &found ^ &wanted);
        lines += wanted.len();
    }
    println!(
        "{} answers agree with the oracle on {} files, in which they have {lines} lines",
        hunted.len(),
        checked.len()
    );
    Ok(())
}

fn link(file: &Path, name: &Path) -> std::io::Result<()> {
    name.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    std::os::unix::fs::symlink(file, name)
}
