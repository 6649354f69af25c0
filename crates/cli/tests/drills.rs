//! Every drill of `spoor-lab drill`, as docs/internals/lab.md describes them.

use clap::Parser;
use spoor_lab::drill::{Args, Drill, drill};

async fn perform(which: Drill) {
    let mut out = tempfile::tempdir().unwrap();
    let (spoor, path) = (env!("CARGO_BIN_EXE_spoor"), out.path().display().to_string());
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.3.0-dev");
    let args = Args::parse_from(["drill", "--spoor", spoor, "--out", &path, "--fixture", fixture]);
    let verdict = drill(&args, which).await.unwrap();
    out.disable_cleanup(!verdict.is_clean());
    assert!(verdict.is_clean(), "{verdict}\nThe history and the nodes' logs are in {path}");
    println!("{verdict}");
}

macro_rules! drills {
    ($($name:ident: $which:ident,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
        #[ignore = "takes minutes"]
        async fn $name() {
            perform(Drill::$which).await;
        }
    )*};
}

drills! {
    local_logs_grow_and_are_rotated: Rotation,
    every_counting_rule_gets_late_historical_and_rewritten_files: Counting,
    a_node_cannot_write: ReadOnly,
    a_node_cannot_list: NoListing,
    a_nodes_reads_hang: HungReads,
    a_nodes_writes_hang: HungWrites,
    a_node_is_long_cut_from_the_store: LongCut,
    every_node_is_long_cut_from_the_store: Outage,
    the_store_wrongly_answers_404: False404,
    the_store_wrongly_answers_200: False200,
    changes_race: Races,
    the_audit_log_cannot_be_written: Audit,
    the_index_is_exported_and_imported: Move,
    an_earlier_releases_index_is_upgraded: Upgrade,
}
