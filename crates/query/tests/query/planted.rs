//! Whatever looks like an indicator in a list is searched for as that indicator, or reported.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_query::{Indicator, IndicatorList, IndicatorMatcher, Matcher, SweepBuffers};

use crate::fixture::{for_each_record, pick};

const HASH: &str = "d41d8cd98f00b204e9800998ecf8427e";

fn searches(list: &str) -> Vec<String> {
    let read = IndicatorList::read(list.as_bytes()).unwrap();
    assert_eq!(read.rejected, [], "{list}");
    read.indicators.iter().map(|it| it.to_expr().to_string()).collect()
}

fn finds(list: &IndicatorList, line: &str) -> bool {
    let (sweep, mut found) = (IndicatorMatcher::new(&list.indicators), false);
    for_each_record(line.as_bytes(), |record| {
        found |= !sweep.find(record, &mut SweepBuffers::default()).is_empty()
    });
    found
}

/// Makes lists, and remembers what it has put in them.
struct Planter {
    random: StdRng,
    planted: Vec<String>,
}

impl Planter {
    fn pick<'a>(&mut self, choices: &[&'a str]) -> &'a str {
        pick(&mut self.random, choices)
    }

    /// Each is new, so none is found by another's search.
    fn indicator(&mut self) -> String {
        let n = self.planted.len() + 1;
        let plain = match self.random.random_range(0..9) {
            0 | 1 => format!("203.0.113.{n}"),
            2 => format!("2001:db8:{n}::9"),
            3 => format!("10.{n}.0.0/16"),
            4 => format!("evil{n}.{}", self.pick(&["example", "com", "co.uk", "top"])),
            5 => format!("http://bad{n}.example/a/gate.php"),
            6 => format!("{n:08x}{}", &HASH.repeat(2)[8..[32, 40, 64][n % 3]]),
            7 => format!("bob{n}@mail.example"),
            _ => format!("a-{n}.b.example.net"),
        };
        self.planted.push(plain.clone());
        if self.random.random_ratio(1, 3) { plain.replace('.', "[.]").replace("http", "hxxp") } else { plain }
    }

    fn cell(&mut self) -> String {
        let before = self.pick(&[
            "", "", "", "-", "- ", "•", "3)", "12. ", "(", "**", "`", "C2: ", "seen at ", "→", "✓", "访问",
            "dst=", "_", "C2—",
        ]);
        let after = match before {
            "(" => ")",
            "**" | "`" | "_" => before,
            _ => self.pick(&[
                "",
                "",
                "",
                "(C2)",
                " (C2)",
                "—C2 server",
                "[1]",
                "†",
                "¹",
                ".",
                " - a loader",
                "的",
                "?",
            ]),
        };
        let mut text = self.indicator();
        if self.random.random_ratio(1, 4) {
            text =
                [text, self.indicator()].join(self.pick(&[",", ";", ", ", " ", "|", " => ", " and ", "、"]));
        }
        format!("{before}{text}{after}")
    }

    fn title(&mut self) -> &'static str {
        self.pick(&[
            "ip",
            "Indicator",
            "value",
            "dest_ip",
            "hashes",
            "urls",
            "notes",
            "Wert",
            "source",
            "link",
            "name",
        ])
    }

    fn table(&mut self) -> String {
        let width = self.random.random_range(1..4);
        let mut rows = vec![Vec::from_iter((0..width).map(|_| self.title().to_owned()))];
        rows.truncate(usize::from(self.random.random_ratio(4, 5)));
        for _ in 0..self.random.random_range(1..4) {
            let cell = |_| {
                if self.random.random_ratio(1, 4) { self.pick(&["", "high"]).into() } else { self.cell() }
            };
            rows.push((0..width).map(cell).collect());
        }
        let form = self.pick(&[",", ";", "\t", "|", "html"]);
        let line = |row: &Vec<String>| match form {
            "|" => format!("| {} |\n", row.join(" | ")),
            "html" => format!("<tr><td>{}</td></tr>\n", row.join("</td><td>")),
            "\t" => row.join(form) + "\n",
            _ => format!("\"{}\"\n", row.join(&format!("\"{form}\""))),
        };
        let mut lines = Vec::from_iter(rows.iter().map(line));
        if form == "|" {
            lines.insert(1, format!("|{}\n", "---|".repeat(width)));
        }
        lines.concat()
    }

    fn json(&mut self, depth: u32) -> serde_json::Value {
        match self.random.random_range(if depth == 0 { 2..5 } else { 0..if depth < 3 { 5 } else { 2 } }) {
            0 | 1 => self.cell().into(),
            2 => json!([self.json(depth + 1), 7, self.json(depth + 1)]),
            3 => json!({ self.indicator(): { "score": 5 } }),
            _ => json!({ self.title(): self.json(depth + 1), "more": self.json(depth + 1), "type": "text" }),
        }
    }

    fn part(&mut self) -> String {
        match self.random.random_range(0..8) {
            0..3 => self.table(),
            3 => self
                .pick(&["# Domains\n", "IPs\n", "Addresses:\n", "## Files\n", "Weekly report\n", "url\n"])
                .into(),
            4 => format!("It called {} twice, and then went on to {} at night.\n", self.cell(), self.cell()),
            5 => self.json(0).to_string() + "\n",
            _ => (0..3).map(|_| self.cell() + "\n").collect(),
        }
    }

    fn list(&mut self) -> String {
        if self.random.random_ratio(1, 5) {
            return serde_json::to_string_pretty(&self.json(0)).unwrap();
        }
        (0..self.random.random_range(1..5)).map(|_| self.part() + self.pick(&["", "\n", "\r\n"])).collect()
    }
}

#[test]
fn planted_indicators_are_searched_for_or_reported() {
    let (mut planted, mut reported) = (0, 0);
    for seed in 0..3000 {
        let mut planter = Planter { random: StdRng::seed_from_u64(seed), planted: Vec::new() };
        let list = planter.list() + "\n";
        if planter.planted.is_empty() {
            continue;
        }
        let read = IndicatorList::read(list.as_bytes()).unwrap_or_else(|error| panic!("{error}:\n{list}"));
        for plain in &planter.planted {
            planted += 1;
            let target = Indicator::parse(plain).unwrap().target;
            if read.indicators.iter().all(|it| it.target != target) {
                reported += 1;
                let is_named =
                    read.rejected.iter().any(|it| spoor_query::refang(&it.text).contains(&plain[4..]));
                let taken = Vec::from_iter(read.indicators.iter().map(|it| &it.text));
                assert!(is_named, "seed {seed}: {plain} is lost from\n{list}\n{taken:?}");
            }
        }
    }
    assert!(planted > 10_000 && reported * 100 < planted, "{reported} of {planted} were only reported");
}

#[test]
fn an_address_is_searched_for_wherever_it_stands() {
    for list in [
        "| Type | Indicator |\n|---|---|\n| domain | a.example |\n\n| IP | Note |\n|---|---|\n| 203.0.113.9 | x |",
        "type,value\ndomain,a.example\nAddresses:\n- 203.0.113.9",
        "src_ip,dest_ip\n198.51.100.1,203.0.113.9",
        "ip,reference\n198.51.100.1,203.0.113.9",
        "ip,comment\n\"198.51.100.1,203.0.113.9\",beacon",
        "203.0.113.0/255.255.255.0",
        "203.0.113.0 255.255.255.0",
        "203.0.113.0/0.0.0.255",
        "203.0.113.0 / 24",
        "198.51.100.1/203.0.113.9",
        "203.0.113[.]9:443/tcp",
        "203.0.113.9/udp",
        "203.0.113.9:80/443",
        "203.0.113.9-C2",
        "a.example # also 203.0.113.9",
        "1.203.0.113.9",
        "*203.0.113.9 C2",
        "IP203.0.113.9",
        r"\\203.0.113.9\share\a.exe",
        "Mozilla/5.0 (X) Chrome/120.0.0.0\t203.0.113.9",
        "[domain-name:value = 'a.example'] and 203.0.113.9",
        "command: curl 203.0.113.9 -o x",
        r#"{"ips": ["198.51.100.1"], "later": ["203.0.113.9""#,
    ] {
        let read = IndicatorList::read(list.as_bytes()).unwrap();
        assert!(finds(&read, "from 203.0.113.9") && !finds(&read, "120.0.0.0"), "{list}: {read:?}");
    }
}

#[test]
fn text_entries_survive_headings_and_other_tables() {
    for list in [
        "# Files\ndropper.exe\nloader.dll\n# Domains\nevil.example",
        "dropper.exe\nIPs\n198.51.100.1",
        "dropper.exe\ntype,value\nip,198.51.100.1",
        "type,value\nip,198.51.100.1\n\ndropper.exe",
        "type,value\nip,198.51.100.1\n\nioc,note\ndropper.exe,seen",
        "note\tioc\tlevel\n\tdropper.exe\thigh",
        "ip,payload\n198.51.100.1,dropper.exe",
        "ioc,note\nloader.dll;dropper.exe,x",
        r#"{"ips": ["198.51.100.1"], "dropped": ["dropper.exe"]}"#,
    ] {
        let read = IndicatorList::read(list.as_bytes()).unwrap();
        assert!(finds(&read, r"ran C:\Temp\dropper.exe"), "{list}: {read:?}");
    }
    assert_eq!(searches("type,value\nip,10.1.2.3\nhostname,WIN-7"), ["10.1.2.3", "\"win-7\""]);
}

#[test]
fn an_indicator_in_a_comment_is_searched_for_but_is_no_entry() {
    for list in ["# 203.0.113.9\na.example", "a.example\n; b.example", "a.example\n## http://b.example/x"] {
        let read = IndicatorList::read(list.as_bytes()).unwrap();
        assert_eq!((read.indicators.len(), read.doubtful.len()), (1, 1), "{list}");
    }
    let feed = "# The feed.example list\n# Terms: https://feed.example/terms\n# Mail info [at] feed.example\n10.1.2.3";
    assert_eq!(searches(feed), ["10.1.2.3"]);
}

#[test]
fn a_file_name_beside_an_indicator_is_an_entry() {
    for list in [
        "HASH  evil.exe",
        "HASH *evil.exe",
        "HASH  ./samples/evil.exe",
        r"HASH C:\Users\Public\evil.exe",
        "evil.exe: HASH",
        "evil.exe,HASH",
        "evil.exe|HASH",
        "- HASH (evil.exe, the dropper)",
        "MD5 (evil.exe) = HASH",
        "md5:HASH - `evil[.]exe`",
        "| evil.exe | HASH |",
        "File name,MD5,reference\nevil.exe,HASH,report.pdf\nn/a,HASH,",
        r#"[{"type": "filename|md5", "value": "evil.exe|HASH"}]"#,
        r#"[{"type": "filename|md5", "value": "%TEMP%\\evil.exe|HASH"}]"#,
        "HASH name=evil.exe",
        r#"[{"file_name": "evil.exe", "md5": "HASH"}]"#,
    ] {
        let mut found = searches(&list.replace("HASH", HASH));
        found.sort();
        assert_eq!(found, [&format!("\"{HASH}\""), "\"evil.exe\""], "{list}");
    }
    assert_eq!(searches("10.1.2.3 /tmp/.x/miner and/or .exe files"), ["10.1.2.3", "\"/tmp/.x/miner\""]);
    assert_eq!(searches("ip,file\n10.1.2.3,miner"), ["10.1.2.3", "\"miner\""]);
    assert_eq!(searches("10.1.2.3 serves evil.exe"), ["10.1.2.3", "\"evil.exe\""]);
    assert_eq!(searches("http://evil.com/a,b.exe - a loader").len(), 1);
}

#[test]
fn text_entries_are_taken_letter_for_letter() {
    let agent = "BadBot/2.0 (contact: bot (at) example (dot) com) hxxp://a[.]b # 10.1.2.3";
    let entry = format!("text:{agent}");
    for read in [IndicatorList::read(entry.as_bytes()), IndicatorList::from_items([&entry])] {
        let read = read.unwrap();
        assert!(finds(&read, agent) && read.indicators.len() == 1 && read.rejected.is_empty(), "{read:?}");
    }
}

#[test]
fn names_of_every_script_are_found_in_both_spellings() {
    for name in ["नमस्ते.com", "தமிழ்.com", "ที่นี่.com", "i❤.ws", "νόμος.gr", "faß.de"]
    {
        let coded = idna::domain_to_ascii(name).unwrap();
        for listed in [name, &coded, &format!("http://{name}/a")] {
            let read = IndicatorList::read(listed.as_bytes()).unwrap();
            let query = spoor_query::parse(&read.indicators[0].to_expr().to_string()).unwrap();
            for line in [name, &coded].map(|logged| format!("get {logged}/a")) {
                assert!(finds(&read, &line), "{listed} in {line}");
                let matcher = Matcher::new(&query.filter).unwrap();
                for_each_record(line.as_bytes(), |record| assert!(matcher.matches(record), "{query}"));
            }
        }
    }
}

#[test]
fn a_name_is_searched_for_whatever_it_is_run_together_with() {
    for list in [
        "1.bad.example\n2.evil.zone",
        "10.0.1.1-evil.zone",
        "It called evil.zone.Then it left",
        r"C:\a\b.exe evil.zone",
        r#"{"evil.zone": 1, "event.kind": "x"}"#,
        "http://a.example/x'http://evil.zone/",
    ] {
        let read = IndicatorList::read(list.as_bytes()).unwrap();
        assert!(finds(&read, "asked for evil.zone") && !finds(&read, "event.kind"), "{list}: {read:?}");
    }
    assert_eq!(searches("1.cdn.example\n2.cdn.example").len(), 2);
}
