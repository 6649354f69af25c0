//! For random records and queries, the indexed answer equals the oracle's.
//!
//! `SPOOR_TEST_SEEDS=N` tries N corpora instead of two.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;
use spoor_lab::oracle::Hit;

use crate::random_logs::{Dice, SPAN_SECONDS, START, TEXT_FIELDS};
use crate::{assert_answers, difference, scan, start_cluster};

const QUERIES: usize = 300;

#[tokio::test(flavor = "multi_thread")]
async fn indexed_answers_equal_the_oracles() {
    for seed in 0..std::env::var("SPOOR_TEST_SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        check_corpus(seed).await;
    }
}

async fn check_corpus(seed: u64) {
    let mut dice = Dice { random: SmallRng::seed_from_u64(seed), texts: Vec::new() };
    let scratch = tempfile::tempdir().unwrap();
    let logs = scratch.path().join("logs");
    let sources = ["a", "b"].map(|source| (source, logs.join(source)));
    sources.iter().for_each(|(_, folder)| std::fs::create_dir_all(folder).unwrap());
    let times = dice.write_logs(&logs);
    let cluster = start_cluster(scratch.path(), None, 2, [300, 1_000][seed as usize % 2]).await;
    for (source, folder) in &sources {
        cluster.add_source(source, folder.to_str().unwrap()).await.unwrap();
    }
    cluster.wait_until_indexed().await.unwrap();

    let queries: Vec<String> = (0..QUERIES).map(|nth| query(&mut dice, nth % 3)).collect();
    let expected = scan(&logs, &queries);
    let selective = expected.iter().filter(|hits| (1..200).contains(&hits.len())).count();
    assert!(selective > QUERIES / 4, "only {selective} queries have a few matches");
    assert_answers(&cluster, &queries, &expected).await;

    // Bounds that fall exactly on records, one source, and pages.
    let time_of = |hit: &Hit| times[&hit.file][hit.record as usize - 1];
    for (query, hits) in queries.iter().zip(&expected).filter(|(_, hits)| hits.len() > 5).take(30) {
        let mut bounds = [0; 2].map(|_| time_of(&hits[dice.below(hits.len())]));
        bounds.sort();
        let [from, to] = bounds;
        let to = if from == to { START + jiff::SignedDuration::from_secs(2 * SPAN_SECONDS) } else { to };
        let within =
            hits.iter().filter(|hit| (from..to).contains(&time_of(hit)) && hit.file.starts_with("a/"));
        let within: Vec<Hit> = within.cloned().collect();
        let limit = 1 + within.len() / 3;
        let mut request = json!({ "query": query, "from": from, "to": to, "sources": ["a"], "limit": limit });
        let mut answer = cluster.client(0).search_with(&request).await.unwrap();
        while let Some(cursor) = answer.summary.cursor.take() {
            assert!(answer.lines.len() <= within.len(), "{request} never ends");
            request["cursor"] = cursor.into();
            let page = cluster.client(1).search_with(&request).await.unwrap();
            answer.lines.extend(page.lines);
            answer.summary = spoor_lab::harness::Summary { lines: answer.lines.len() as u64, ..page.summary };
        }
        assert_eq!(difference(&answer, &within), None, "{request}");

        let count = json!({ "query": format!("{query} | count"), "from": from, "to": to, "sources": ["a"] });
        let counted = cluster.client(0).search_with(&count).await.unwrap().count().unwrap();
        assert_eq!(counted, within.len() as u64, "{count}");
    }
}

fn query(dice: &mut Dice, depth: usize) -> String {
    match if depth == 0 { 0 } else { dice.below(7) } {
        0 | 1 => term(dice),
        2 => format!("NOT ({})", query(dice, depth - 1)),
        way => {
            let joint = [" ", " AND NOT ", " OR ", " OR "][way - 3];
            format!("({}){joint}({})", query(dice, depth - 1), query(dice, depth - 1))
        }
    }
}

fn term(dice: &mut Dice) -> String {
    let field = dice.pick(&TEXT_FIELDS);
    match dice.below(14) {
        0 => format!("{field}:{}", text_test(dice)),
        1 => format!("{field}={}", pattern(dice)),
        2 => format!("{field}!={}", quoted(&dice.word())),
        3 => format!("{field} in ({}, {}, {})", quoted(&dice.word()), quoted(&dice.word()), dice.address()),
        4 => format!("{}=*", dice.pick(&[field, "who", "num", "error"])),
        5 => format!("src={}", network(dice)),
        6 => format!(
            "{}{}{}",
            dice.pick(&["num", "items.id"]),
            dice.pick(&["<", "<=", ">", ">=", "="]),
            dice.number()
        ),
        _ => text_test(dice),
    }
}

fn text_test(dice: &mut Dice) -> String {
    match dice.below(9) {
        0 => quoted(&dice.word()),
        1 | 2 => network(dice),
        3 => format!(
            "domain({})",
            dice.pick(&["evil.com", "EVIL.co", "b.evil.com", "cloud-login.net", "com.au"])
        ),
        4 => {
            let shapes =
                [r"/mimi\w*z/", "/(?i)école|sudo/", r"/^ka(lo)+/", r"/\d{3}\.\d\.2\.30?\b/", "/KATZ.$/"];
            dice.pick(&shapes).into()
        }
        _ => pattern(dice),
    }
}

fn network(dice: &mut Dice) -> String {
    match dice.below(4) {
        0 => format!("10.{}.{}", dice.below(8), dice.pick(&["0.0/16", "2.0/27", "2.0/30", "2.128/25"])),
        1 => dice.pick(&["2001:db8::/48", "2001:db8:ab::/64", "2001:db8:1::/112", "192.0.0.0/8"]).into(),
        _ => dice.address(),
    }
}

/// Part of some record's text, cut anywhere, with or without stars.
fn pattern(dice: &mut Dice) -> String {
    let chosen = dice.below(dice.texts.len());
    let text: Vec<char> = dice.texts[chosen].chars().collect();
    let start = if dice.below(2) == 0 { 0 } else { dice.below(text.len()) };
    let end = if dice.below(2) == 0 { text.len() } else { start + 1 + dice.below(text.len() - start) };
    let part = |from: usize, to: usize| quoted(&text[from..to].iter().collect::<String>());
    let middle = if end - start > 4 && dice.below(4) == 0 {
        let cut = start + 1 + dice.below(end - start - 3);
        format!("{}*{}", part(start, cut), part(cut + 2, end))
    } else {
        part(start, end)
    };
    format!("{}{middle}{}", dice.pick(&["", "*"]), dice.pick(&["", "*"]))
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}
