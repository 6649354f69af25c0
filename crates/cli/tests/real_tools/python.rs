//! What the tests that have a half in Python share.

use std::ffi::OsStr;
use std::path::Path;

use spoor_lab::harness::{Cluster, Setup};
use tokio::process::Command;

/// The script lies beside this file, and must succeed.
pub async fn run(script: &str, args: impl IntoIterator<Item = impl AsRef<OsStr>>) {
    let python = std::env::var_os("SPOOR_TEST_PYTHON").expect("SPOOR_TEST_PYTHON is not set");
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/real_tools").join(script);
    assert!(Command::new(python).arg(script).args(args).status().await.unwrap().success());
}

/// One node that has indexed the folder `logs` in `scratch` as this source.
pub async fn node_on_logs(scratch: &Path, source: &str) -> Cluster {
    let path = |name| scratch.join(name).display().to_string();
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: path("index"),
        s3_endpoint: None,
        node_args: vec!["--cores=2".into(), "--block-bytes=50000".into()],
        logs: scratch.into(),
    };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    cluster.add_source(source, &path("logs")).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    cluster
}
