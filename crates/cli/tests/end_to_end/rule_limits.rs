//! Trying rules is bounded on a node.

use spoor_lab::harness::{Cluster, Setup};

use crate::user::User;

#[tokio::test(flavor = "multi_thread")]
async fn a_node_tries_ten_thousand_drafts_at_most_and_a_local_test_any_number() {
    let user = User::new().await;
    let drafts: String = (0..=10_000).map(|at| format!("---\nid: r{at}\nquery: w{at}x\n")).collect();
    let drafts = user.write("drafts.yml", &drafts);
    let refused = user.run(&["rule", "backtest", &drafts]).await;
    assert!(refused.code == 2 && refused.err.contains("at most 10000 rules"), "{}", refused.err);
    let tested = user.run(&["rule", "test", &drafts, &user.write("a.log", "w10000x\n")]).await;
    assert!(tested.out.contains("r10000"), "{}", tested.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_whose_filters_would_fill_the_memory_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: scratch.path().join("index").display().to_string(),
        s3_endpoint: None,
        node_args: vec!["--cores=2".into(), "--search-memory=128MB".into()],
        logs: scratch.path().into(),
    };
    let user = User { cluster: Cluster::start(setup, 1).await.unwrap(), scratch };
    std::fs::create_dir(user.path("logs")).unwrap();
    user.ok(&["source", "add", "logs", user.path("logs").to_str().unwrap()]).await;
    let filter =
        format!("id: f\nfilter: {{rules: any, s: {{a: {}}}, condition: not s}}\n", "x".repeat(100_000));
    let rule = |at| format!("---\nid: r{at}\ndetection: {{s: {{b: c}}, condition: s}}\n");
    for (rules, is_refused) in [(2_000, true), (2, false)] {
        let drafts = user.write("drafts.yml", filter.clone() + &(0..rules).map(rule).collect::<String>());
        let ran = user.run(&["rule", "backtest", &drafts]).await;
        assert_eq!([ran.code == 2, ran.err.contains("backtest fewer rules")], [is_refused; 2], "{}", ran.err);
    }
}
