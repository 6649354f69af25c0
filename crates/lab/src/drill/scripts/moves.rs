//! Drills in which every node stops, and new ones take over the index.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_store::object_path;

use crate::drill::PATIENCE;
use crate::drill::clients::keep_trying;
use crate::drill::history::{Event, Match, Promise};
use crate::drill::site::{EVERY_NODE, SITE, Site, put};
use crate::drill::stage::Stage;

pub async fn export_and_import(stage: &Stage) -> anyhow::Result<()> {
    let site = &stage.clients.site;
    stage.demand_progress(&EVERY_NODE).await?;
    // So that the export has alerts that are not yet delivered.
    stage.receiver.set_down(true);
    stage.load.await_round().await;
    let move_index = async {
        site.stop_in_good_order().await?;
        let (old, new) = (site.setup.lock().index.clone(), format!("s3://{SITE}/moved"));
        let export = site.folder.join("catalog.bin").display().to_string();
        site.run(&["catalog", "export", "--index", &old, &export]).await?;
        move_objects(site).await?;
        site.run(&["catalog", "import", "--index", &new, &export]).await?;
        site.setup.lock().index = new;
        stage.receiver.set_down(false);
        site.start(&EVERY_NODE).await
    };
    stage.fault("export and import", move_index).await?;
    stage.demand_progress(&EVERY_NODE).await
}

/// Copies the folders that docs/internals/catalog.md names, and leaves nothing of the old index.
async fn move_objects(site: &Site) -> anyhow::Result<()> {
    let objects: Vec<_> = site.site.list(Some(&object_path("index"))).try_collect().await?;
    let moves = futures::stream::iter(objects).map(anyhow::Ok).try_for_each_concurrent(32, async |object| {
        let key = object.location.as_ref().trim_start_matches("index/");
        if ["segments/", "alerts/", "blobs/", "audit/"].iter().any(|folder| key.starts_with(folder)) {
            site.site.copy(&object.location, &object_path(&format!("moved/{key}"))).await?;
        }
        Ok(site.site.delete(&object.location).await?)
    });
    moves.await
}

/// What follows knows the fixture as `crates/cli/tests/operation/stored.rs` wrote it.
pub async fn install_fixture(stage: &Stage, fixture: &Path, old: Option<PathBuf>) -> anyhow::Result<()> {
    let site = &stage.clients.site;
    for entry in walkdir::WalkDir::new(fixture) {
        let path = entry?.into_path();
        if path.is_file() {
            put(&site.site, &path.strip_prefix(fixture)?.to_string_lossy(), std::fs::read(&path)?).await?;
        }
    }
    let grown = std::fs::read_to_string(fixture.join("app/grown.json"))?;
    let subject = grown.lines().next().context("the fixture has no line that alerted")?.into();
    stage.clients.history.note(Event::Owed(Match { rule: "root".into(), subject, historical: true }));
    if let Some(old) = old {
        site.setup.lock().spoor = old;
    }
    Ok(())
}

pub async fn upgrade(stage: &Stage, fixture: &Path, spoor: PathBuf) -> anyhow::Result<()> {
    let (clients, site) = (&stage.clients, &stage.clients.site);
    let token = std::fs::read_to_string(fixture.join("token"))?;
    let holds_the_old = async || {
        let kept = keep_trying(PATIENCE, async || has_old_lines(stage, &token).await);
        stage.expect(Promise::SavedIsVisible, "the earlier release's lines", kept).await
    };
    holds_the_old().await?;
    stage.demand_progress(&EVERY_NODE).await?;
    let replace = async {
        site.stop_in_good_order().await?;
        site.setup.lock().spoor = spoor;
        site.start(&EVERY_NODE).await
    };
    stage.fault("the upgrade", replace).await?;
    stage.crash(&[stage.leader().await?]).await?;
    // A third denial, for a window that the earlier release left open.
    let denial = json!({ "time": "2026-03-01T00:00:03Z", "action": "denied", "ip": "203.0.113.9" });
    put(&site.site, "app/new.json", format!("{denial}\n")).await?;
    let burst = Match { rule: "burst".into(), subject: "203.0.113.9".into(), historical: false };
    clients.history.note(Event::Owed(burst));
    stage.demand_progress(&EVERY_NODE).await?;
    let indexed_again = keep_trying(PATIENCE, async || {
        let status = clients.any()?.status().await?;
        ensure!(status["files_to_reindex"] == 0 && status["files_failed"] == 0, "{status}");
        Ok(())
    });
    stage.expect(Promise::Recovers, "indexing again", indexed_again).await?;
    holds_the_old().await
}

/// Asks with the fixture's own token. A wrong answer is not tried again, but recorded.
async fn has_old_lines(stage: &Stage, token: &str) -> anyhow::Result<()> {
    let expected = [("app", "n=*", 1503), ("copied", "*mimikatz*", 1)];
    for node in EVERY_NODE {
        let client = stage.clients.site.client(node)?.with_token(Some(token.into()));
        for (source, query, lines) in expected {
            let request = json!({ "query": query, "sources": [source] });
            let found = client.search_with(&request).await?.complete_lines()?.len();
            let evidence = || format!("node {node} has {found} lines of {lines} for {query} in {source}");
            stage.clients.demand(Promise::SavedIsVisible, found == lines, evidence);
        }
    }
    Ok(())
}
