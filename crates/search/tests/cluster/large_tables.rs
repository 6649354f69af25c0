//! Lookups in tables that stay in the store.

use std::collections::BTreeMap;
use std::io::Cursor;

use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_lists::Update;
use spoor_model::ObjectKind;
use spoor_search::*;
use spoor_store::object_path;

use crate::logs::{BUSY, Entry, file, scan};
use crate::rig::{Answer, Rig, request};

/// Every third address has no row of its own.
fn site_of(address: &str, edition: &str) -> String {
    match address.strip_prefix("10.0.1.").map(|last| last.parse::<u8>().unwrap()) {
        Some(last) if last % 3 != 0 => format!("{edition}{last}"),
        Some(_) => format!("{edition}-lab"),
        None => format!("{edition}-campus"),
    }
}

async fn add(rig: &Rig, name: &str, text: String) {
    let update = Update { name: name.into(), is_table: Some(true), is_confirmed: true, ..Update::default() };
    rig.nodes[0].lists.update(&update, Cursor::new(text)).await.unwrap();
}

async fn add_sites(rig: &Rig, edition: &str) {
    let addresses = (0..250).filter(|last| last % 3 != 0).map(|last| format!("10.0.1.{last}"));
    let rows = String::from_iter(addresses.map(|it| format!("{it},{}\n", site_of(&it, edition))));
    add(
        rig,
        "sites",
        format!("network,site\n10.0.0.0/8,{edition}-campus\n10.0.1.0/24,{edition}-lab\n{rows}"),
    )
    .await;
}

async fn rig() -> Rig {
    let mut rig = Rig::with_own_reads(3).await;
    rig.publish((0..4).map(|n| vec![file(2 * n, 60, 0..1000), file(2 * n + 1, 60, 0..1000)]).collect()).await;
    add_sites(&rig, "old").await;
    rig
}

#[track_caller]
fn assert_counts(answer: &Answer, entries: &[Entry], column: &str, value: impl Fn(&Entry) -> Option<String>) {
    let mut counts = BTreeMap::<_, u64>::new();
    entries.iter().filter_map(value).for_each(|it| *counts.entry(it).or_default() += 1);
    let expected =
        Vec::from_iter(counts.into_iter().map(|(it, count)| json!({ column: it, "count": count })));
    let mut rows = answer.rows.clone();
    rows.sort_by_key(|row| row[column].as_str().map(String::from));
    assert_eq!((answer.summary.status, rows), (Status::Complete, expected));
}

const BY_SITE: [&str; 2] = [
    "* | lookup sites by ip output site | count by site",
    "* | stats count as n by ip | lookup sites by ip output site | stats sum(n) as count by site",
];

#[tokio::test(start_paused = true)]
async fn lines_and_rows_find_their_rows_also_by_what_another_table_gave() {
    let rig = rig().await;
    let owners = String::from_iter((0..100).map(|last| format!("old{last},team{}\n", last % 7)));
    add(&rig, "owners", format!("site,owner\n{owners}")).await;
    for query in BY_SITE {
        let answer = rig.search(request(query)).await;
        assert_counts(&answer, &rig.entries, "site", |it| Some(site_of(&it.address, "old")));
    }
    let owner = |it: &Entry| {
        Some(format!("team{}", site_of(&it.address, "").parse::<u8>().ok()? % 7))
            .filter(|_| it.user == "user3x")
    };
    let both = "lookup sites by ip output site | lookup owners by site output owner | where owner=*";
    for query in [
        format!("user3x | {both} | count by owner"),
        format!("user3x | stats count as n by ip | {both} | stats sum(n) as count by owner"),
    ] {
        assert_counts(&rig.search(request(&query)).await, &rig.entries, "owner", owner);
    }
    let lines = rig.search(request(&format!("user3x | {both}"))).await;
    lines.assert_exact(&scan(&rig.entries, |it| owner(it).is_some()));
}

/// There are more lines than rows, so a worker soon stops rehearsing and reads each table whole.
#[tokio::test(start_paused = true)]
async fn random_conditions_with_negations_find_what_a_plain_scan_does() {
    let (mut rig, mut random) = (rig().await, StdRng::seed_from_u64(1));
    rig.publish(vec![(10..14).map(|n| file(n, 600, 0..1000)).collect()]).await;
    for _ in 0..12 {
        let (user, site) =
            (format!("user{}x", random.random_range(0..20)), ["old-lab", "old-campus", "old7"]);
        let (site, [is_user, is_site, is_web]) =
            (site[random.random_range(0..3)], random.random::<[bool; 3]>());
        let sign = |is| if is { "=" } else { "!=" };
        let query = format!(
            "user{}{user} | lookup sites by ip output site | eval from = @source | where site{}\"{site}\" from{}\"web\"",
            sign(is_user),
            sign(is_site),
            sign(is_web),
        );
        let is_wanted = |it: &Entry| {
            [it.user == user, site_of(&it.address, "old") == site, it.source == "web"]
                == [is_user, is_site, is_web]
        };
        rig.search(request(&query)).await.assert_exact(&scan(&rig.entries, is_wanted));
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_keeps_the_table_that_it_began_with() {
    let rig = rig().await;
    for query in BY_SITE {
        add_sites(&rig, "old").await;
        let begun = rig.nodes[2].searcher.search(request(query)).await.unwrap();
        add_sites(&rig, "new").await;
        let answers = [(Answer::of(begun).await, "old"), (rig.search(request(query)).await, "new")];
        for (answer, edition) in answers {
            assert_counts(&answer, &rig.entries, "site", |it| Some(site_of(&it.address, edition)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_cannot_be_read_is_never_no_row() {
    let rig = rig().await;
    let chunks = *rig.nodes[0].catalog.latest().register("list/sites").unwrap().blobs.last().unwrap();
    let path = object_path(&format!("index/{}", chunks.key(ObjectKind::Blob)));
    let mut bytes = Vec::from(rig.bucket.get(&path).await.unwrap().bytes().await.unwrap());
    bytes[20] ^= 1;
    rig.bucket.put(&path, bytes.into()).await.unwrap();

    let query = format!("{BUSY} | lookup sites by ip output site | where NOT site=\"old-lab\"");
    let expected = scan(&rig.entries, |it| it.address == BUSY);
    let answer = rig.search(request(&query)).await;
    answer.assert_honestly_partial(&expected);
    assert!(answer.summary.uncovered[0].reason.contains("spoor list add sites"), "{:?}", answer.summary);
    let events = rig.nodes[2].searcher.search(request(BY_SITE[1])).await.unwrap();
    let events: Vec<_> = futures::StreamExt::collect(events).await;
    assert!(
        matches!(events.last(), Some(Event::Error { error }) if error.contains("checksum")),
        "{events:?}"
    );

    add_sites(&rig, "old").await;
    rig.search(request(&query)).await.assert_exact(&expected);
}
