//! What a limited token could learn from how long its search takes, counted in requests to the store.

use std::time::Duration;

use spoor_lab::harness::wait_for;
use spoor_lab::store::Kind;

use crate::access::create_token;
use crate::stored::Site;

fn word(number: u64) -> String {
    let mixed = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..10).map(|place| char::from(b'g' + (mixed / 20u64.pow(place) % 20) as u8)).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a name that a hidden source holds costs a limited token's search more requests"]
async fn known_issue_limited_token_timing_oracle() {
    const WORDS_A_FILE: u64 = 200;
    let site = Site::new().await;
    let cluster = site.start().await;
    for name in ["web", "hr"] {
        cluster.add_source(name, &format!("s3://site/{name}/")).await.unwrap();
    }
    for file in 0..40 {
        let line = |n| format!("2026-03-01T00:00:00Z user={}\n", word(file * WORDS_A_FILE + n));
        site.put(
            &format!("{}/{file}", ["web", "hr"][file as usize % 2]),
            String::from_iter((0..WORDS_A_FILE).map(line)),
        )
        .await;
    }
    cluster.wait_until_indexed().await.unwrap();
    let merged = || async { Ok((cluster.client(0).status().await?["segments"] == 1).then_some(())) };
    wait_for("both sources to share a segment", Duration::from_secs(120), merged).await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let limited = create_token(&cluster, &["desk", "--source=web", "--token", &admin]).await;
    cluster.nodes[0].process.terminate().await.unwrap();

    // A small cache stands for a large index.
    let cluster = site.start_with(env!("CARGO_BIN_EXE_spoor").into(), &["--scale-down=100000"]).await;
    let client = cluster.client(0).clone().with_token(Some(limited));
    let median_reads = async |first: u64| {
        let mut reads = Vec::new();
        for nth in 0..11 {
            let before = site.stats().await;
            assert!(client.search(&word(first + 2 * nth * WORDS_A_FILE)).await.unwrap().lines.is_empty());
            reads.push(site.stats().await.since(&before).sum("site/index", &[Kind::Get]).requests);
        }
        reads.sort();
        reads[5]
    };
    assert_eq!(median_reads(WORDS_A_FILE).await, median_reads(1 << 30).await);
}
