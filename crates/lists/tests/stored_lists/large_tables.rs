//! `lookup` in a list that is too large for a query.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_lists::{Limits, ListsError, Update};
use spoor_query::text::{Network, parse_address};
use spoor_query::{Computation, ComputationBuffers, ListUse, Origin, parse, project, rehearse};
use spoor_records::Parser;

use crate::{Rig, watched};

const LARGE: fn() -> Limits =
    || Limits { entries_in_a_query: 10, chunk_bytes: 100, part_bytes: 8_000, ..Limits::default() };

fn table() -> Update {
    Update { watch: Some(false), is_table: Some(true), ..watched() }
}

/// Each value's tags, and how many chunks all took.
async fn tags(rig: &Rig, values: &[String]) -> Result<(Vec<Value>, usize), ListsError> {
    let members = rig.lists.members_for_a_search(&rig.list(), &ListUse::Column("tag".into())).await?;
    let query =
        parse("* | lookup feed by v output tag").unwrap().with_lists(&[("feed".into(), members)].into());
    let lookup = Computation::of_additions(&query.filter).unwrap().unwrap();
    let tag = |value: &String| {
        let (line, mut parser) = (json!({ "v": value }).to_string(), Parser::default());
        let (record, mut buffers) = (parser.parse_line(line.as_bytes()), ComputationBuffers::default());
        let context = lookup.run(&record, Origin::default(), &mut buffers).unwrap().unwrap();
        project(lookup.fields(), &record, context)["tag"].take()
    };
    let lacking = rehearse(|| values.iter().for_each(|it| _ = tag(it)));
    let chunks = lacking.len();
    rig.lists.read_chunks(lacking).await?;
    Ok((values.iter().map(tag).collect(), chunks))
}

/// From few enough that networks nest, with IPv6 on both sides of IPv4.
fn value(random: &mut StdRng) -> String {
    let low = random.random_range(0..1u32 << 10);
    match random.random_range(0..5) {
        0 => format!("User{}{}", low % 50, "x".repeat(low as usize / 512 * 200)),
        1 => Ipv6Addr::from(1 << 40 | u128::from(low)).to_string(),
        2 => Ipv6Addr::from(0x2001_0db8 << 96 | u128::from(low)).to_string(),
        _ => Ipv4Addr::from(10 << 24 | low).to_string(),
    }
}

fn rows(random: &mut StdRng, count: usize) -> Vec<(String, String)> {
    let row = |_| {
        let (value, host_bits) = (value(random), random.random_range(0..9));
        let key = match parse_address(value.as_bytes()) {
            Some(address) => Network::new(address, 128 - host_bits).to_string(),
            None => value.to_lowercase(),
        };
        (key, if random.random_ratio(1, 8) { String::new() } else { format!("t{}", random.random::<u16>()) })
    };
    (0..count).map(row).collect()
}

fn by_comparing_each(rows: &[(String, String)], value: &str) -> Value {
    let closeness = |key: &str| match Network::parse(key).zip(parse_address(value.as_bytes())) {
        Some((network, address)) => network.holds(address, value.as_bytes()).then_some(network.prefix()),
        None => key.eq_ignore_ascii_case(value).then_some(0),
    };
    let best = rows.iter().filter_map(|(key, _)| closeness(key)).max();
    let found = rows.iter().filter(|(key, tag)| best.is_some() && closeness(key) == best && !tag.is_empty());
    match &Vec::from_iter(BTreeSet::from_iter(found.map(|(_, tag)| tag)))[..] {
        [] => Value::Null,
        [tag] => json!(tag),
        tags => json!(tags),
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_of_any_size_answers_as_comparing_each_row_does_through_every_change() {
    let text = |rows: &[(String, String)]| {
        format!(
            "key,other,tag\n{}",
            String::from_iter(rows.iter().map(|(key, tag)| format!("{key},x,{tag}\n")))
        )
    };
    for (seed, limits) in [(1, Limits::default()), (1, LARGE()), (2, LARGE())] {
        let (rig, random) = (Rig::start(limits).await, &mut StdRng::seed_from_u64(seed));
        let mut values = Vec::from_iter((0..300).map(|_| value(random)));
        values.extend(["::", "9.0.0.0", "11.0.0.0", "ffff::", "a", "zebra"].map(String::from));
        let check = async |rows: &[(String, String)]| {
            let expected = Vec::from_iter(values.iter().map(|it| by_comparing_each(rows, it)));
            assert_eq!(tags(&rig, &values).await.unwrap().0, expected);
        };
        let mut all = rows(random, 150);
        rig.add(&table(), &text(&all)).await.unwrap();
        check(&all).await;

        let more = [("::/64", "low"), ("10.0.0.0/8", "ten"), ("zebra", "last")];
        let more = more.map(|(key, tag)| (key.to_owned(), tag.to_owned()));
        rig.add(&Update { append: true, ..table() }, &text(&more)).await.unwrap();
        all.extend(more);
        check(&all).await;

        rig.lists.remove_entry("feed", "10.0.0.0/8").await.unwrap();
        all.retain(|(key, _)| key != "10.0.0.0/8");
        check(&all).await;

        all.splice(..40, rows(random, 60));
        rig.add(&table(), &text(&all)).await.unwrap();
        check(&all).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_array_is_looked_up_as_its_elements() {
    let rig = Rig::start(Limits::default()).await;
    rig.add(&table(), r#"[{"user":"ann","tag":["red","blue"]}]"#).await.unwrap();
    assert_eq!(tags(&rig, &["ann".into()]).await.unwrap().0, [json!(["blue", "red"])]);
}

#[tokio::test(start_paused = true)]
async fn a_value_takes_one_chunk_and_what_cannot_be_looked_up_is_refused() {
    let rig = Rig::start(Limits { table_bytes: 5_000, ..LARGE() }).await;
    let text =
        |rows| format!("user,tag\n{}", String::from_iter((0..rows).map(|n| format!("user{n},t{n}\n"))));
    let value = ["USER77".to_owned()];
    rig.add(&table(), &text(100)).await.unwrap();
    assert_eq!(tags(&rig, &value).await, Ok((vec![json!("t77")], 1)));
    // Its table is in the cache now, and has no keys to compare with.
    for (usage, reason) in [
        (ListUse::Keys, "up to 10 entries"),
        (ListUse::Indicators, "up to 10 entries"),
        (ListUse::Column("team".into()), "it has user, tag"),
    ] {
        let refusal = rig.lists.members_for_a_search(&rig.list(), &usage).await.unwrap_err();
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }
    let of_a_rule = rig.lists.bindings(&rig.catalog.latest(), vec!["feed".into()]).await;
    assert!(matches!(of_a_rule, Err(ListsError::TooLarge(_))));
    for (watch, rows, reason) in [(true, 100, "without `--watch`"), (false, 300, "a table of up to")] {
        rig.add(&Update { watch: Some(watch), ..table() }, &text(rows)).await.unwrap();
        let refusal = tags(&rig, &value).await.unwrap_err();
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }
}
