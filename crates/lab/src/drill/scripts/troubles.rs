//! Drills in which the store fails some nodes or all.

use anyhow::Context;
use hyper::StatusCode;
use nix::sys::signal::Signal;
use serde_json::json;

use crate::drill::clients::{any_of, keep_trying};
use crate::drill::gateway::{Duties, Effect, Trouble};
use crate::drill::site::EVERY_NODE;
use crate::drill::stage::{Stage, all_but, wait};
use crate::drill::{LOGS, PATIENCE};
use crate::store::{Kind, Target};

/// Longer than a pin's lease and a request's time limit, which are both 30 s.
const LONG: u64 = 35;
const BRIEF: u64 = 8;
const DENIED: Effect = Effect::Reply(
    StatusCode::FORBIDDEN,
    "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>",
);
const NOT_FOUND: Effect = Effect::Reply(StatusCode::NOT_FOUND, "404 page not found\n");
const PAGE: Effect = Effect::Reply(StatusCode::OK, "<html><body>Down for maintenance</body></html>");
const CUT: Trouble = Trouble { name: "a cut from the store", strikes: anything, effect: Effect::Hang };

fn anything(_: &Target) -> bool {
    true
}

fn writes(target: &Target) -> bool {
    target.kind.writes()
}

fn reads(target: &Target) -> bool {
    !target.kind.writes()
}

fn listings_of_logs(target: &Target) -> bool {
    target.kind == Kind::List && target.bucket() == LOGS
}

fn reads_of_logs(target: &Target) -> bool {
    target.kind != Kind::List && target.bucket() == LOGS
}

/// Watches a round of the load, and gives the node among `nodes` that did most of something.
async fn busiest<T: Ord>(stage: &Stage, nodes: &[usize], work: fn(Duties) -> T) -> anyhow::Result<usize> {
    let gateways = &stage.clients.site.gateways;
    gateways.iter().for_each(|gateway| _ = gateway.take_duties());
    stage.demand_progress(&EVERY_NODE).await?;
    nodes.iter().copied().max_by_key(|&node| work(gateways[node].take_duties())).context("there is no node")
}

async fn counter(stage: &Stage) -> anyhow::Result<usize> {
    busiest(stage, &EVERY_NODE, |duties| duties.last_blob).await
}

async fn listing_follower(stage: &Stage) -> anyhow::Result<usize> {
    busiest(stage, &all_but(&[stage.leader().await?]), |duties| duties.listings_of_logs).await
}

/// Demands progress from all others for a long time.
async fn outlast(stage: &Stage, troubled: usize) -> anyhow::Result<()> {
    let (sound, start) = (all_but(&[troubled]), std::time::Instant::now());
    while start.elapsed().as_secs() < LONG {
        stage.demand_progress(&sound).await?;
    }
    Ok(())
}

async fn strike(stage: &Stage, node: usize, trouble: Trouble) -> anyhow::Result<()> {
    stage.trouble(&[node], trouble, outlast(stage, node)).await
}

/// For a trouble that leaves a node unfit for every duty, the lead included.
async fn disable(stage: &Stage, node: usize, trouble: Trouble) -> anyhow::Result<()> {
    let meanwhile = async {
        let (progress, exclusion) = tokio::join!(outlast(stage, node), stage.demand_exclusion(node));
        progress.and(exclusion)
    };
    stage.trouble(&[node], trouble, meanwhile).await
}

pub async fn read_only(stage: &Stage) -> anyhow::Result<()> {
    let trouble = Trouble { name: "denied writes", strikes: writes, effect: DENIED };
    disable(stage, counter(stage).await?, trouble).await?;
    disable(stage, stage.leader().await?, trouble).await
}

pub async fn no_listing(stage: &Stage) -> anyhow::Result<()> {
    for (name, effect) in [("hung listings", Effect::Hang), ("denied listings", DENIED)] {
        let trouble = Trouble { name, strikes: listings_of_logs, effect };
        strike(stage, listing_follower(stage).await?, trouble).await?;
    }
    Ok(())
}

pub async fn hung_reads(stage: &Stage) -> anyhow::Result<()> {
    let trouble = Trouble { name: "hung reads of logs", strikes: reads_of_logs, effect: Effect::Hang };
    strike(stage, listing_follower(stage).await?, trouble).await?;
    disable(stage, stage.leader().await?, Trouble { name: "hung reads", strikes: reads, ..trouble }).await
}

pub async fn hung_writes(stage: &Stage) -> anyhow::Result<()> {
    let trouble = Trouble { name: "hung writes", strikes: writes, effect: Effect::Hang };
    disable(stage, counter(stage).await?, trouble).await?;
    disable(stage, stage.leader().await?, trouble).await
}

pub async fn long_cut(stage: &Stage) -> anyhow::Result<()> {
    stage.clients.add_source("idle", &format!("s3://{LOGS}/idle/")).await?;
    let follower = listing_follower(stage).await?;
    let meanwhile = async {
        stage.demand_progress(&all_but(&[follower])).await?;
        miss_commits(stage, follower).await?;
        outlast(stage, follower).await?;
        stage.demand_exclusion(follower).await
    };
    stage.trouble(&[follower], CUT, meanwhile).await?;
    disable(stage, stage.leader().await?, CUT).await
}

/// Pauses a node during more commits than its connections hold, so that only the store can bring it up to date.
async fn miss_commits(stage: &Stage, node: usize) -> anyhow::Result<()> {
    let site = &stage.clients.site;
    site.signal(node, Signal::SIGSTOP)?;
    for _ in 0..40 {
        let noise: String = (0..6000).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
        let change = json!({ "field_map": { "x": noise } });
        let commit = async || site.client(any_of(&all_but(&[node])))?.patch("sources/idle", &change).await;
        keep_trying(PATIENCE, commit).await?;
    }
    wait(BRIEF).await?;
    site.signal(node, Signal::SIGCONT)
}

pub async fn outage(stage: &Stage) -> anyhow::Result<()> {
    stage.demand_progress(&EVERY_NODE).await?;
    stage.trouble(&EVERY_NODE, CUT, wait(LONG)).await?;
    // Longer than a commit waits.
    let trouble = Trouble { name: "hung writes", strikes: writes, effect: Effect::Hang };
    stage.trouble(&EVERY_NODE, trouble, wait(2 * LONG)).await
}

/// Each lie is told to every node, while alerts wait that delivery must read from the store.
async fn lie(stage: &Stage, lies: &[Trouble]) -> anyhow::Result<()> {
    stage.demand_progress(&EVERY_NODE).await?;
    for &lie in lies {
        stage.receiver.set_down(true);
        wait(3).await?;
        let meanwhile = async {
            stage.receiver.set_down(false);
            wait(BRIEF).await
        };
        stage.trouble(&EVERY_NODE, lie, meanwhile).await?;
    }
    Ok(())
}

pub async fn false_404(stage: &Stage) -> anyhow::Result<()> {
    let for_all = Trouble { name: "404 for everything", strikes: anything, effect: NOT_FOUND };
    let of_alerts = |target: &Target| reads(target) && target.name.contains("/alerts/");
    let for_alerts = Trouble { name: "404 for stored alerts", strikes: of_alerts, ..for_all };
    let no_such_key = Effect::Reply(StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>");
    let lies = [
        for_alerts,
        for_all,
        Trouble { name: "404 for logs", strikes: reads_of_logs, ..for_all },
        Trouble { name: "NoSuchKey for stored alerts", effect: no_such_key, ..for_alerts },
        Trouble { name: "NoSuchKey for logs", strikes: reads_of_logs, effect: no_such_key },
    ];
    lie(stage, &lies).await
}

pub async fn false_200(stage: &Stage) -> anyhow::Result<()> {
    let of_uploads = |target: &Target| writes(target) && !target.name.contains("/catalog/");
    let lies = [
        Trouble { name: "a page for listings", strikes: listings_of_logs, effect: PAGE },
        Trouble { name: "a page for reads", strikes: reads, effect: PAGE },
        Trouble {
            name: "an empty 200 for writes",
            strikes: writes,
            effect: Effect::Reply(StatusCode::OK, ""),
        },
        Trouble { name: "a page for everything", strikes: anything, effect: PAGE },
        Trouble { name: "receipts for lost uploads", strikes: of_uploads, effect: Effect::FalseReceipt },
        Trouble { name: "receipts for all lost writes", strikes: writes, effect: Effect::FalseReceipt },
    ];
    lie(stage, &lies).await
}

pub async fn audit(stage: &Stage) -> anyhow::Result<()> {
    let site = &stage.clients.site;
    stage.demand_progress(&EVERY_NODE).await?;
    stage.crash(&EVERY_NODE).await?;
    let of_records = |target: &Target| writes(target) && target.name.contains("/audit/");
    let meanwhile = async {
        wait(LONG).await?;
        // Whatever was acknowledged with no record now has none for good.
        site.kill(&EVERY_NODE)?;
        site.start(&EVERY_NODE).await
    };
    let trouble = Trouble { name: "denied audit records", strikes: of_records, effect: DENIED };
    stage.trouble(&EVERY_NODE, trouble, meanwhile).await?;
    stage.demand_progress(&EVERY_NODE).await
}
