//! Updates against a plain model, expiry, limits and damage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_lists::{Limits, Lists, ListsError, Rank, Update};
use spoor_model::ObjectKind;

use crate::{Rig, watched};

#[tokio::test(start_paused = true)]
async fn after_any_updates_the_list_is_what_a_map_would_be_and_only_new_entries_are_hunted() {
    let rig = Rig::start(Limits { part_bytes: 8_000, whole_text_bytes: 1_000, ..Limits::default() }).await;
    let (mut random, mut model, mut hunted) = (StdRng::seed_from_u64(1), BTreeMap::new(), Rank::default());
    let address = |number: u32| format!("198.51.100.{number}");
    let logs = String::from_iter((0..200).map(|number| format!("from {}\n", address(number))));
    let mut further = BTreeSet::new();
    for _ in 0..150 {
        let append = random.random_bool(0.8);
        let rows = (0..if append { random.random_range(1..6) } else { random.random_range(1..600) })
            .map(|_| (address(random.random_range(0..200)), u32::from(random.random_bool(0.05))));
        let rows = BTreeMap::from_iter(rows);
        let text = String::from_iter(rows.iter().map(|(ip, score)| format!("{ip},\"a\n{score}\"\n")));
        let changes = rig.add(&Update { append, ..watched() }, &format!("ip,score\n{text}")).await.unwrap();

        let new = BTreeSet::from_iter(rows.keys().filter(|ip| !model.contains_key(*ip)).cloned());
        let differ = rows.iter().filter(|(ip, score)| model.get(*ip).is_some_and(|old| old != *score));
        // An appended row stands beside the earlier one, which alerts go on showing.
        let (beside, changed) = match append {
            true => (differ.filter(|&(ip, score)| further.insert((ip.clone(), *score))).count(), 0),
            false => (0, differ.count()),
        };
        let removed = model.extract_if(.., |ip, _| !append && !rows.contains_key(ip)).count()
            + further.extract_if(.., |_| !append).count();
        assert_eq!(
            [changes.added, changes.changed, changes.removed],
            [new.len() + beside, changed, removed].map(|it| it as u64)
        );
        for (ip, score) in rows {
            let shown = model.entry(ip).or_insert(score);
            *shown = if append { *shown } else { score };
        }
        let found = Vec::from_iter(rig.matches(&logs).await.into_iter().map(|(_, ip, row)| (ip, row)));
        let expected =
            model.iter().map(|(ip, score)| (ip.clone(), format!(r#"{{"ip":"{ip}","score":"a\n{score}"}}"#)));
        assert_eq!((found.len(), rig.list().entries()), (model.len(), (model.len() + further.len()) as u64));
        assert_eq!(BTreeMap::from_iter(found), BTreeMap::from_iter(expected));
        let mut to_hunt =
            Vec::from_iter(rig.entries_after(hunted).await.into_iter().map(|it| it.listed.text));
        to_hunt.sort();
        assert_eq!(to_hunt, Vec::from_iter(new));
        hunted = rig.list().last_rank();
        assert!(rig.catalog.latest().live_objects(ObjectKind::Blob).len() < 100, "small parts pile up");
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_expires_so_long_after_it_was_last_listed() {
    let (rig, minute) = (Rig::start(Limits::default()).await, Duration::from_secs(60));
    let (replace, logs) =
        (Update { expires: Some(Some(3 * minute)), ..watched() }, "alpha\nbravo\ncharlie\n");
    let append = Update { append: true, ..watched() };
    let after = async |minutes| {
        tokio::time::sleep(minute * minutes).await;
        rig.lists.expire().await.unwrap();
        Vec::from_iter(rig.matches(logs).await.into_iter().map(|(_, entry, _)| entry)).join(" ")
    };
    rig.add(&replace, "alpha\nbravo").await.unwrap();
    assert_eq!(after(2).await, "alpha bravo");
    rig.add(&replace, "alpha\nbravo").await.unwrap();
    assert_eq!(after(2).await, "alpha bravo");
    rig.add(&append, "bravo\ncharlie").await.unwrap();
    assert_eq!(after(2).await, "bravo charlie");
    assert_eq!(after(2).await, "");
    assert_eq!(rig.list().next_expiry(), None);
}

#[tokio::test(start_paused = true)]
async fn past_a_limit_an_update_is_refused_and_the_list_stays() {
    let limits =
        Limits { lists: 2, entries: 50, entries_in_a_query: 2, watched_bytes: 600, ..Limits::default() };
    let rig = Rig::start(limits).await;
    let words = |count| String::from_iter((0..count).map(|number| format!("word{number}\n")));
    let named = |name: &str| Update { name: name.into(), ..Update::default() };
    rig.add(&watched(), &words(3)).await.unwrap();
    rig.add(&named("second"), &words(50)).await.unwrap();
    let refused = [
        (watched(), words(51), "may have 50 entries"),
        (watched(), words(50), "on every node"),
        (watched(), "# nothing today\n".into(), "no entries"),
        (watched(), "*.bad*".into(), "wildcards"),
        (named("third"), words(1), "2 lists"),
        (Update { retro: Some(Some(Duration::from_secs(1))), ..named("second") }, words(1), "--watch"),
    ];
    for (update, text, reason) in refused {
        let refusal = rig.add(&update, &text).await.unwrap_err().to_string();
        assert!(refusal.contains(reason) && rig.list().entries() == 3, "{refusal}");
    }
    assert!(matches!(rig.lists.members(&rig.list()).await, Err(ListsError::TooLarge(_))));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_list_is_an_error_until_it_is_added_again() {
    for victim in 0..3 {
        let rig = Rig::start(Limits::default()).await;
        rig.add(&watched(), "alpha").await.unwrap();
        let blob = rig.catalog.latest().register("list/feed").unwrap().blobs[victim];
        let sound = rig.store.get(&blob.key(ObjectKind::Blob).into()).await.unwrap().bytes().await.unwrap();
        assert_eq!(
            [&sound[..], &sound[1..]].map(|it| spoor_lists::blob_is_corrupt("list/feed", it)),
            [false, true]
        );
        rig.store.put(&blob.key(ObjectKind::Blob).into(), "something else".into()).await.unwrap();
        let elsewhere = Lists::new(rig.catalog.clone(), rig.store.clone(), rig.environment.clone());
        let hunted = elsewhere.entries_between(&rig.list(), Rank::default(), rig.list().last_rank(), 9).await;
        assert!(elsewhere.watcher(&rig.catalog.latest()).await.is_err() || hunted.is_err());
        rig.add(&watched(), "alpha").await.unwrap();
        assert!(elsewhere.watcher(&rig.catalog.latest()).await.is_ok() && elsewhere.trouble().is_none());
        assert_eq!(
            (rig.matches("alpha\n").await.len(), rig.entries_after(Rank::default()).await.len()),
            (1, 1)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_download_changes_nothing_unless_it_is_confirmed() {
    let (rig, update) = (Rig::start(Limits::default()).await, Update { is_confirmed: false, ..watched() });
    let addresses = |range: std::ops::Range<u8>| String::from_iter(range.map(|n| format!("10.0.0.{n}\n")));
    let whole = addresses(0..100);
    let json = serde_json::json!(Vec::from_iter(whole.lines())).to_string();
    rig.add(&update, &whole).await.unwrap();
    for failed in ["Unauthorized\n", &addresses(0..49), &whole[..whole.len() - 25], &json[..json.len() - 20]]
    {
        assert!(rig.add(&update, failed).await.unwrap_err().to_string().contains("nothing was changed"));
        assert_eq!(rig.list().entries(), 100);
    }
    rig.add(&update, &addresses(40..120)).await.unwrap();
    rig.add(&watched(), &addresses(0..2)).await.unwrap();
    assert!(matches!(rig.add(&update, "Unauthorized\n").await, Err(ListsError::Doubtful(_))));
    assert_eq!(rig.add(&update, &addresses(7..8)).await.unwrap().removed, 2);
}

#[tokio::test(start_paused = true)]
async fn the_chosen_columns_stay_with_the_list() {
    let (rig, file) = (Rig::start(Limits::default()).await, "domain,resolver\nevil.example,8.8.8.8\n");
    rig.add(&Update { columns: Some(vec!["domain".into()]), ..watched() }, file).await.unwrap();
    assert_eq!(rig.add(&watched(), file).await.unwrap().added, 0);
    assert_eq!(rig.add(&Update { append: true, ..watched() }, "bad.example\n").await.unwrap().added, 1);
    assert!(
        rig.add(&watched(), "host,note\na.example,x\n")
            .await
            .unwrap_err()
            .to_string()
            .contains("--all-columns")
    );
    assert_eq!(rig.add(&Update { columns: Some(Vec::new()), ..watched() }, file).await.unwrap().added, 1);
}

#[tokio::test(start_paused = true)]
async fn a_watched_feed_that_is_cut_at_any_lines_end_changes_nothing() {
    let plain = |n: u8| format!("10.0.0.{n}\n");
    let row = |n: u8| format!("{}10.0.0.{n},seen\n", if n == 0 { "ip,note\n" } else { "" });
    let object = |n: u8| format!("{{\"ip\":\"10.0.0.{n}\"}}\n");
    for line in [&plain as &dyn Fn(u8) -> String, &row, &object] {
        let rig = Rig::start(Limits::default()).await;
        let update = Update { is_confirmed: false, ..watched() };
        // A feed may repeat an entry at its end.
        rig.add(&update, &String::from_iter((0..40).chain([1]).map(line))).await.unwrap();
        for kept in 2..40 {
            let cut = rig.add(&update, &String::from_iter((0..kept).map(line))).await;
            assert!(matches!(cut, Err(ListsError::Doubtful(_))), "{kept}: {cut:?}");
        }
        // What was appended is in no download.
        rig.add(&Update { append: true, ..update.clone() }, "10.9.9.9\n").await.unwrap();
        assert!(rig.add(&update, &String::from_iter((0..30).map(line))).await.is_err());
        let shrinks = async |update: &Update, numbers: Vec<u8>| {
            rig.add(update, &String::from_iter(numbers.into_iter().map(line))).await.unwrap().removed
        };
        assert!(shrinks(&update, (0..20).chain(22..40).collect()).await >= 3, "entries from the middle");
        assert_eq!(shrinks(&update, [0, 99].into_iter().chain(1..20).chain(22..38).collect()).await, 2);
        assert_eq!(shrinks(&watched(), (0..20).collect()).await, 17, "it is confirmed");
        assert_eq!(shrinks(&Update { watch: Some(false), ..update }, (0..19).collect()).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_revokes_its_last_entry_or_is_one_document_is_not_taken_for_cut() {
    let object = |n: u8, is_revoked: bool| {
        let (id, pattern) = (format!("indicator--{n}"), format!("[ipv4-addr:value = '10.0.0.{n}']"));
        format!(
            "{}\n",
            serde_json::json!({ "type": "indicator", "id": id, "pattern": pattern, "revoked": is_revoked })
        )
    };
    let objects = |revoked: u8| String::from_iter((0..20).map(|n| object(n, n == revoked)));
    let array =
        |count: u8| serde_json::json!(Vec::from_iter((0..count).map(|n| format!("10.0.0.{n}")))).to_string();
    for (first, second) in [(objects(99), objects(19)), (array(20), array(19))] {
        let (rig, update) =
            (Rig::start(Limits::default()).await, Update { is_confirmed: false, ..watched() });
        rig.add(&update, &first).await.unwrap();
        assert_eq!(rig.add(&update, &second).await.unwrap().removed, 1);
    }
}
