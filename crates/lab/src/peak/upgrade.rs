//! An upgrade of the stage's nodes, as docs/upgrading.md has it.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::stage::Stage;
use super::year::Year;
use crate::harness::{self, Node, Setup, wait_for};
use crate::report::{Figure, Report};
use crate::store::Kind;

const BETWEEN_NODES: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(3_600);

/// Gives the new nodes, and when each step ended. With `stored`, the bytes of all the logs, also the share of them that had been
/// fetched by then.
pub async fn run(
    args: &super::Args,
    stage: &Stage,
    start: Instant,
    stored: Option<f64>,
) -> anyhow::Result<(Vec<Node>, Vec<Figure>)> {
    sleep_until(start).await;
    let client = stage.cluster.client(0);
    let old_format = client.status().await?["format"].as_u64();
    let before = stage.admin().stats().await?;
    let nodes = replace_in_turn(args, stage).await?;
    let mut figures = vec![("nodes_replaced_seconds", start.elapsed().as_secs_f64())];
    let has_risen = || async { Ok((client.status().await?["format"].as_u64() > old_format).then_some(())) };
    wait_for("the new format", PATIENCE, has_risen).await?;
    figures.push(("new_format_seconds", start.elapsed().as_secs_f64()));
    for (seconds, fetched, has_last_pass_ended) in [
        ("none_partial_seconds", "fetched_by_then_percent", false),
        ("ended_seconds", "fetched_in_all_percent", true),
    ] {
        let has_ended = || async {
            let status = client.status().await?;
            let left = &status["files_to_reindex"];
            Ok((*left == 0 || !has_last_pass_ended && *left == status["files_in_last_pass"]).then_some(()))
        };
        wait_for("the files to be indexed again", PATIENCE, has_ended).await?;
        figures.push((seconds, start.elapsed().as_secs_f64()));
        // The last pass starts at once, so the first of these may be a little too high.
        let logs = stage.admin().stats().await?.since(&before).sum("logs", &[Kind::Get]);
        figures.extend(stored.map(|stored| (fetched, 100.0 * logs.bytes_out as f64 / stored)));
    }
    Ok((nodes, figures))
}

pub async fn replace_in_turn(args: &super::Args, stage: &Stage) -> anyhow::Result<Vec<Node>> {
    let setup =
        Setup { spoor: harness::spoor_program(args.spoor.as_deref())?, ..stage.cluster.setup.clone() };
    let mut nodes = Vec::new();
    // The first leads, and goes last.
    for (nth, old) in stage.cluster.nodes.iter().enumerate().rev() {
        nodes.insert(0, args.stage.on_cores_of(nth, old.replace(&setup)).await?);
        sleep(BETWEEN_NODES).await;
    }
    Ok(nodes)
}

/// With no search running, whatever is read of the logs is read for the upgrade.
pub async fn while_idle(args: &super::Args, year: &Year, stage: &mut Stage) -> anyhow::Result<()> {
    let sources = stage.cluster.client(0).status().await?["sources"].take();
    let of_year = |name: &str| year.spec.sources.iter().any(|it| it.name() == name);
    let sources =
        sources.as_array().into_iter().flatten().filter(|it| it["name"].as_str().is_some_and(of_year));
    let stored: f64 = sources.filter_map(|it| it["stored_bytes"].as_f64()).sum();
    let (upgraded, cost) = stage.cost_of(run(args, stage, Instant::now(), Some(stored))).await?;
    let (nodes, mut figures) = upgraded?;
    stage.cluster.nodes = nodes;
    let [logs, index] = ["logs", "index"].map(|bucket| cost.store.sum(bucket, &[Kind::Get]));
    figures.extend([("log_reads", logs.requests as f64), ("index_reads", index.requests as f64)]);
    Report::default().section("upgrade", &figures);
    Ok(())
}
