//! A short run of the promise checker. `spoor-lab check` makes longer ones.

use clap::Parser;
use spoor_lab::check::{Args, check, run};

#[tokio::test(flavor = "multi_thread")]
async fn the_promises_hold_under_faults() {
    let mut out = tempfile::tempdir().unwrap();
    let (spoor, path) = (env!("CARGO_BIN_EXE_spoor"), out.path().display().to_string());
    let settings = ["--seed=1", "--seconds=45", "--nodes=3", "--retired-grace=3"];
    let args = Args::parse_from(["check", "--spoor", spoor, "--out", &path].into_iter().chain(settings));
    let verdict = check(&args).await.unwrap();
    out.disable_cleanup(!verdict.is_clean());
    assert!(verdict.is_clean(), "{verdict}\nThe history and the nodes' logs are in {path}");
    println!("{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_exact_again_after_chores_during_false_answers_of_the_store() {
    let mut out = tempfile::tempdir().unwrap();
    let (spoor, path) = (env!("CARGO_BIN_EXE_spoor"), out.path().display().to_string());
    let args = ["check", "--spoor", spoor, "--out", &path, "--seed=1", "--nodes=2", "--chores=12"];
    let outcome = run(Args::parse_from(args)).await;
    out.disable_cleanup(outcome.is_err());
    outcome.unwrap();
}
