//! A scan passes over records by their raw bytes. However they are escaped, it must find what parsing each one does.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_loggen::ENCODINGS;
use spoor_query::text::Network;
use spoor_query::{Expr, Matcher, Origin, Partial, Pattern, Scan, ScanBuffers, Test, parse};

use crate::fixture::{for_each_block, for_each_record, joined, pick, scan};

/// Some characters become `\uXXXX`, as Go, PowerShell and attackers write them.
fn quoted(random: &mut StdRng, text: &str) -> String {
    let share = [0.0, 0.0, 0.03, 0.5][random.random_range(0..4)];
    let spares_letters = random.random_bool(0.7);
    let spell = |c: char| match random.random_bool(share) && !(spares_letters && c.is_ascii_alphanumeric()) {
        true => c.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).collect(),
        false => json!(c).to_string().strip_prefix('"').unwrap().strip_suffix('"').unwrap().to_owned(),
    };
    format!("\"{}\"", text.chars().map(spell).collect::<String>())
}

fn random_file(random: &mut StdRng, fragments: &[&str]) -> String {
    let style = random.random_range(0..5);
    let line = |_| {
        let (mut text, other) = (joined(random, fragments, 6), joined(random, fragments, 3));
        for _ in 0..[0, 0, 0, 1, 1, 2][random.random_range(0..6)] {
            text = ENCODINGS[random.random_range(0..ENCODINGS.len())](&text)
                + pick(random, fragments).trim_ascii();
        }
        let record = format!(
            r#"{{"f":{},"padding":"{}"}}"#,
            quoted(random, &text),
            "_".repeat(random.random_range(0..70))
        );
        match style {
            0 | 1 => record + "\n",
            2 => format!(
                r#"{{"logGroup":{},"logEvents":[{{"message":{}}},{{}}]}}"#,
                quoted(random, &other),
                quoted(random, &record)
            ),
            3 => format!(
                "CEF:0|a|b|c|d|e|1|f={}\n",
                text.replace('\\', "\\\\").replace('=', "\\=").replace('\n', "\\n")
            ),
            _ => {
                let spell = |byte: u8| match byte.is_ascii_alphanumeric() || b" .:-".contains(&byte) {
                    true => char::from(byte).to_string(),
                    false => format!("\\x{byte:02x}"),
                };
                format!(
                    "h - - [01/Mar/2026:10:00:00 +0100] \"GET /\" 200 5 \"{}\"\n",
                    text.bytes().map(spell).collect::<String>()
                )
            }
        }
    };
    (0..30).map(line).collect()
}

fn check_filters(fragments: &[&str], random_test: impl Fn(&mut StdRng) -> Test) {
    let rounds = std::env::var("SPOOR_FUZZ_ROUNDS").map_or(2000, |rounds| rounds.parse().unwrap());
    let mut selective = 0;
    for seed in 0..rounds {
        let mut random = StdRng::seed_from_u64(seed);
        let file = random_file(&mut random, fragments);
        let alternatives = [1, 1, 1, 2, 7][random.random_range(0..5)];
        let filter = Expr::any((0..alternatives).map(|_| Expr::anywhere(random_test(&mut random))));
        let (matcher, mut expected) = (Matcher::new(&filter).unwrap(), Vec::new());
        for_each_record(file.as_bytes(), |record| {
            expected.extend(matcher.matches(record).then(|| record.number()))
        });
        selective += u64::from((1..16).contains(&expected.len()));
        for block_bytes in [1, 1000, 1 << 20] {
            assert_eq!(
                scan(&filter, file.as_bytes(), block_bytes),
                expected,
                "seed {seed}: {filter:?} on\n{file}"
            );
        }
    }
    assert!(selective > rounds / 5, "only {selective} cases tell anything");
}

#[test]
fn words_are_found_behind_any_escape() {
    let fragments = ["ab", "u0061", "x", "É", "😀", " ", " ", "<", "=", "&", "|", "\\", "\n", "."];
    check_filters(&fragments, |random| Test::Pattern(Pattern::word(&joined(random, &fragments, 3))));
}

#[test]
fn words_are_found_where_parts_of_escapes_meet() {
    let fragments = [
        "ab", "ab", " ", "%", "25", "20", "5C", "2B", "41", "u00", "x", "n", "\\", "+", "&", "#", "01", "1",
        "amp;", "'", "(1)", "(0)", "^", "[", "5B", "7C", "u{61", "}", "7D", "\x1b", "[m", "e", "\u{301}",
        "é",
    ];
    let sought = ["ab", "ab", " ", "a", "é", "'", "1", "&", "+", "%"];
    check_filters(&fragments, |random| Test::Pattern(Pattern::word(&joined(random, &sought, 2))));
}

#[test]
fn words_are_found_where_parts_of_mail_words_and_entities_meet() {
    let fragments = [
        "ab", " ", "=", "?", "%3D", "%3F", r"\075", r"\x3f", "=?u?Q?", "u?B?YWI", "u?Q?=61b", "?=", "&",
        "%26", "eacute", "eacute;", "nbsp", ";", "%3B", r"\x3b",
    ];
    let sought = ["ab", "ab", " ", "é"];
    check_filters(&fragments, |random| Test::Pattern(Pattern::word(&joined(random, &sought, 2))));
}

#[test]
fn a_regular_expression_is_found_whatever_its_classes_match() {
    let fragments = ["qz", "QZ", "q", "12", "1", "٣", "\u{212a}", "k", "é", "<", "-", "/", "\n"];
    let parts = [
        "qz",
        "qz",
        "(?i:qz)",
        "(?i:k)",
        "[j-l]",
        "(?i:[j-l])",
        r"\d",
        r"\d{2}",
        r"\d+",
        "[0-9]{1,2}",
        "(qz){2,}",
        r"\w",
        "[<-]",
        "[/-]",
        r"\b",
        "q?",
    ];
    check_filters(&fragments, |random| {
        Test::Regex(pick(random, &parts).to_owned() + &joined(random, &parts, 3))
    });
}

#[test]
fn an_address_is_found_however_it_is_spelled() {
    let fragments = [
        "10.1.2.3",
        "010.001.02.3",
        "10.1.2.",
        "192.168.0.200",
        "192.168.000.200",
        "::FFFF:a01:203",
        "::ffff:10.1.2.3",
        "fe80::1",
        ":2",
        " ",
        " ",
        " ",
        "<",
        "é",
        "\n",
        "3",
        ".",
    ];
    let networks =
        ["10.1.2.3", "10.1.2.33", "10.1.0.0/16", "10.1.2.0/25", "10.0.0.0/8", "192.168.0.200", "fe80::1"];
    check_filters(&fragments, |random| Test::Network {
        network: Network::parse(pick(random, &networks)).unwrap(),
        whole: false,
    });
}

fn random_object(random: &mut StdRng, depth: u32) -> String {
    let member = |random: &mut StdRng| {
        let key =
            pick(random, &["a", "A", "b", "a.b", "b.a", "xa", "other", "other", "other", "é", "a/b", ""]);
        let value = match random.random_range(0..6) {
            0 if depth < 2 => random_object(random, depth + 1),
            1 => "[1,2]".into(),
            2 => quoted(random, r#""a":1"#),
            3 if depth < 2 => {
                let inner = random_object(random, depth + 1);
                quoted(random, &inner)
            }
            _ => random.random_range(0..3).to_string(),
        };
        format!("{}{}{value}", quoted(random, key), pick(random, &[":", ":", " : "]))
    };
    format!("{{{}}}", (0..random.random_range(1..3)).map(|_| member(random)).collect::<Vec<_>>().join(","))
}

#[test]
fn a_table_is_the_same_when_records_without_its_fields_are_not_parsed() {
    let queries = [
        "count by a",
        "count by a.b",
        "stats sum(b), distinct(a) by xa",
        "count by b.a, @file",
        "count by é",
        "count by status",
    ];
    for seed in 0..1500 {
        let mut random = StdRng::seed_from_u64(seed);
        let line = |_| match random.random_range(0..60) {
            0 => "h - - [01/Mar/2026:10:00:00 +0100] \"GET /\" 200 5\n".to_owned(),
            1 => random_object(&mut random, 0).replacen(':', "", 1) + "\n",
            _ => random_object(&mut random, 0) + "\n",
        };
        let file: String = (0..20).map(line).collect();
        let query = parse(&format!("* | {}", pick(&mut random, &queries))).unwrap();
        let [mut plainly, mut quickly] = [(); 2].map(|()| Partial::new(&query.pipeline).unwrap());
        for_each_record(file.as_bytes(), |record| plainly.add(record, Default::default()).unwrap());
        let (scan, mut buffers) =
            (Scan::new(&query.filter, Some(&query.pipeline)).unwrap(), ScanBuffers::default());
        for_each_block(file.as_bytes(), 1 << 20, |block| {
            scan.each_match(block, Origin::default(), &mut buffers, |record, context| {
                quickly.add(record, context)
            })
            .unwrap();
        });
        let [plainly, quickly]: [Value; 2] =
            [plainly, quickly].map(|partial| partial.finish().unwrap().collect());
        assert_eq!(quickly, plainly, "seed {seed}:\n{file}");
    }
}

#[test]
fn an_address_is_found_whatever_follows_it_in_a_load_balancers_endpoint() {
    let ends = [
        "",
        ":",
        ":443",
        ":44321",
        ":44321:443",
        ":44321:44321",
        "::443",
        ":44321:",
        ":44321:abcde",
        ":1:443",
    ];
    let mut found = 0;
    for address in ["fe80::1", "2001:db8:1:2:3:4:5:6", "::ffff:a01:203", "fe80::"] {
        let line = |end| {
            format!(
                "http 2026-03-01T10:00:00.000000Z app/a/1 {address}{end} 10.9.0.1:80 0.1 0.1 0.1 200 200 1 1 \"GET / HTTP/1.1\" \"-\" - -\n"
            )
        };
        let file = ends.map(line).concat();
        for query in [address.to_owned(), format!("{address} OR 10.7.0.0/16")] {
            let filter = parse(&query).unwrap().filter;
            let (matcher, mut expected) = (Matcher::new(&filter).unwrap(), Vec::new());
            for_each_record(file.as_bytes(), |it| expected.extend(matcher.matches(it).then(|| it.number())));
            assert_eq!(scan(&filter, file.as_bytes(), 1 << 20), expected, "{query}");
            found += expected.len();
        }
    }
    assert!(found > 40, "{found}");
}

#[test]
fn an_escape_that_completes_another_is_noticed_under_two_layers_of_quotes() {
    for (spelt, word) in [(r"(2\\u0029& (0)", " ."), (r"a^\\u005b[1mb", "ab"), (r"\\\\u\\u007b61}b", "ab")] {
        let file = format!(r#"{{"message":"{{\"f\":\"{spelt}.\"}}"}}"#) + "\n{}\n";
        let filter = Expr::anywhere(Test::Pattern(Pattern::word(word)));
        let (matcher, mut expected) = (Matcher::new(&filter).unwrap(), Vec::new());
        for_each_record(file.as_bytes(), |it| expected.extend(matcher.matches(it).then(|| it.number())));
        assert_eq!(scan(&filter, file.as_bytes(), 1 << 20), expected, "{spelt}");
    }
}

#[test]
fn an_address_is_found_in_malformed_text() {
    let fragments = [
        "fe80::1", "fe80::1", "10.1.2.3", "10.1.2.3", "::ffff:", "a01:203", ":443", ":44321", ":", "::", ".",
        "0", "1", "f", "n", "[", "]", "%", "%3A", "%2e", "\\", "\n", " ", "é", "字", "/", "\x1b[0m",
    ];
    let networks = ["fe80::1", "fe80::/10", "fe80::1:443", "10.1.2.3", "10.1.0.0/16", "0.0.0.0/0", "::1"];
    check_filters(&fragments, |random| Test::Network {
        network: Network::parse(pick(random, &networks)).unwrap(),
        whole: random.random_bool(0.1),
    });
}
