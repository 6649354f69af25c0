//! `spoor-lab load`, briefly.

use clap::Parser;
use spoor_lab::{generate, load};

use crate::start_cluster;

#[derive(Parser)]
enum Lab {
    Generate(generate::Args),
    Load(Box<load::Args>),
}

async fn lab(command: String) -> anyhow::Result<()> {
    match Lab::parse_from(format!("spoor-lab {command} --size 20MB --days 30").split(' ')) {
        Lab::Generate(args) => generate::run(args).await,
        Lab::Load(args) => load::run(*args).await,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_run_passes_on_right_answers_and_fails_on_lost_lines() {
    let scratch = tempfile::tempdir().unwrap();
    let [logs, live, json] =
        ["logs", "live", "run.json"].map(|name| format!("{}/{name}", scratch.path().display()));
    lab(format!("generate {logs} --source web --source sysmon")).await.unwrap();
    let cluster = start_cluster(scratch.path(), None, 2, 64 << 10).await;
    for source in ["web", "sysmon"] {
        cluster.add_source(source, &format!("{logs}/{source}")).await.unwrap();
    }
    cluster.wait_until_indexed().await.unwrap();

    let servers = [0, 1].map(|turn| cluster.client(turn).url()).join(",");
    let hunts = format!("load --servers {servers} --source web --source sysmon --seconds 2 --mix 0:1,20:3");
    let landing = format!("--land {live} --file-size 20KB --storm-lines 1000");
    lab(format!("{hunts} {landing} --scans 1 --sweeps 1 --json {json}")).await.unwrap();
    let run: serde_json::Value = serde_json::from_slice(&std::fs::read(json).unwrap()).unwrap();
    let searches = ["hunts", "heavy"].map(|part| run[part].as_array().unwrap().clone()).concat();
    assert!(
        searches.len() >= 22 && searches.iter().all(|search| search["verdict"] == "right"),
        "{searches:?}"
    );
    assert_eq!(run["figures"]["landing_to_webhook"]["alerts"], 8.0);

    cluster.run(&["source", "remove", "web"]).await.unwrap();
    let error = lab(hunts).await.unwrap_err();
    assert!(error.to_string().ends_with("answers were wrong"), "{error:#}");
}
