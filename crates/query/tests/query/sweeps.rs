//! Lists of indicators, and finding them.

use rand::SeedableRng;
use rand::rngs::StdRng;
use spoor_query::{
    Indicator, IndicatorList, IndicatorMatcher, ListError, MAX_INDICATORS, Matcher, SweepBuffers,
};

use crate::fixture::{for_each_record, joined};
use crate::random::{FRAGMENTS, random_file};

fn searches(file: &[u8]) -> Vec<String> {
    IndicatorList::read(file).unwrap().indicators.iter().map(|it| it.to_expr().to_string()).collect()
}

fn url(path: &str) -> String {
    let spellings = ["evil.com", "evil.com:80", "evil.com:443"].map(|host| format!("\"{host}{path}\""));
    let host = r"(evil\.com)(:[0-9]+)?";
    let apart = format!(r"NOT /(?i):\/\/[a-z0-9._-]*{host}\// OR /(?i){host}([^\/:0-9]|:[^0-9]|$)/");
    let query = format!("domain(evil.com) AND ((\"{path}\" AND ({apart})) OR {})", spellings.join(" OR "));
    spoor_query::parse(&query).unwrap().filter.to_string()
}

#[test]
fn each_indicator_is_read_as_what_it_is() {
    for (listed, search) in [
        ("10[.]1[.]2[.]3", "10.1.2.3"),
        ("10.1.2.3:8080", "10.1.2.3"),
        ("[2001:DB8::1]:443", "2001:db8::1"),
        ("10.0.0.0/8", "10.0.0.0/8"),
        ("*.Evil(dot)com.", "domain(evil.com)"),
        ("hxxps[://]evil [.] com/", "domain(evil.com)"),
        ("hXXp://evil[.]com/a?b", &format!("{} AND \"b\"", url("/a"))),
        ("hXXp://evil[.]com/a?b,c", &format!("{} AND \"b,c\"", url("/a"))),
        ("https://bob@evil.com:443/a/#top", &url("/a")),
        ("url:evil.com/a", &url("/a")),
        ("tcp://10.1.2.3:4444", "10.1.2.3"),
        ("10.1.2.3|443", "10.1.2.3"),
        ("10.1.2.3#53", "10.1.2.3"),
        ("10.1.2.3#4#2#Malicious Host#US", "10.1.2.3"),
        ("meow://evil.com/a", &url("/a")),
        ("HTTP://EVIL.COM./a", &url("/a")),
        ("s3://bucket/key", "\"s3://bucket/key\""),
        ("evil。com", "domain(evil.com)"),
        ("evil.com（C2サーバー）", "domain(evil.com)"),
        ("C2地址：10.1.2.3。", "10.1.2.3"),
        ("10.1.2.*", "10.1.2.0/24"),
        ("ip:10.1.2.3", "10.1.2.3"),
        ("ipv6:2001:db8::1", "2001:db8::1"),
        ("fe80::1", "fe80::1"),
        ("Beacon=evil.com", "domain(evil.com)"),
        ("||evil.com^", "domain(evil.com)"),
        (r"evil\.com", "domain(evil.com)"),
        ("MD5: D41D8CD98F00B204E9800998ECF8427E", "\"d41d8cd98f00b204e9800998ecf8427e\""),
        ("filehash-md5:d41d8cd98f00b204e9800998ecf8427e", "\"d41d8cd98f00b204e9800998ecf8427e\""),
        ("user: mallory", "\"mallory\""),
        ("text:user=a* from 10.1.2.3", "\"user=a* from 10.1.2.3\""),
        ("arn:aws:iam::1:user/x", "\"arn:aws:iam::1:user/x\""),
        ("[ipv4-addr:value ISSUBSET '10.0.0.0/8']", "10.0.0.0/8"),
        (r"[windows-registry-key:key = 'HKLM\\a b\'s']", r#""hklm\a b's""#),
        ("[file:hashes.'MD5' = 'd41d8cd98f00b204e9800998ecf8427e']", "\"d41d8cd98f00b204e9800998ecf8427e\""),
        ("3. evil.exe (the dropper)", "\"evil.exe\""),
        ("Dropper: evil.exe", "\"evil.exe\""),
        ("evil.exe seen on three hosts last week", "\"evil.exe\""),
        ("• mimikatz – a tool", "\"mimikatz\""),
        ("From: Bob <bob@evil.com>", "\"bob@evil.com\""),
        (r"- C:\Program Files (x86)\my file.zip (staged)", r#""c:\program files (x86)\my file.zip""#),
        ("Mozilla/5.0 (X; Bot; +http://b.example)", "\"mozilla/5.0 (x; bot; +http://b.example)\""),
        ("bob[at]evil.com", "\"bob@evil.com\""),
        ("evil.exe", "\"evil.exe\""),
        ("D41D8CD98F00B204E9800998ECF8427E", "\"d41d8cd98f00b204e9800998ecf8427e\""),
        ("Invoke Mimikatz", "\"invoke mimikatz\""),
        (r"C:\Users\Public\evil file.exe", r#""c:\users\public\evil file.exe""#),
    ] {
        assert_eq!(searches(listed.as_bytes()), [search], "{listed}");
    }
}

#[test]
fn a_list_is_read_however_it_was_saved() {
    let utf16: Vec<u8> =
        "\u{feff}10.1.2.3\r\nevil.com\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let files = [
        "\u{feff}# feed\r\n\r\n  10.1.2.3  # scanner\r\nEVIL.com\r\nevil[.]com",
        "10.1.2.3\revil.com\r",
        "10.1.2.3, evil.com",
        "- 10.1.2.3\n- `evil.com`",
        "10.1.2.3 ; SBL1\n0.0.0.0 evil.com",
        "IOCs\n10.1.2.3\nevil.com",
        "Weekly report\ntype;IOC Value;reference\nip;10.1.2.3;blog.example.com\ndomain;\"evil.com\";\"a; b\"",
        "# \"first_seen\",\"ioc_value\"\n\"2026-01-01\", \"10.1.2.3\"\n\"2026-01-01\", \"evil.com\"",
        "note,ioc\n\"seen\n# twice, \"\"here\"\"\",10.1.2.3\na 5\" disk,evil.com",
        "10.1.2.3,high,2026-01-01\nevil.com,low,2026-01-02",
        "[\"10.1.2.3\", \"evil.com\"]",
        "IP addresses:\n1. 10.1.2.3 (scanner)\n\n**Domains**\n-----\n2) “evil [.] com” - phishing, e.g. of staff",
        "•10.1.2.3: first seen on Monday\n  - [x] **evil.com**.",
        "It called home (10.1.2.3), and then [evil.com](https://evil.com/).",
        "| Type | Value |\n|---|:--|\n| ip | 10.1.2.3 (C2) |\r\n| domain | `evil[.]com` |",
        "ip-dst|port: 10.1.2.3|443\ndomain:evil.com",
        "[network-traffic:dst_ref.type = 'ipv4-addr' AND network-traffic:dst_ref.value = '10.1.2.3' AND \
         network-traffic:dst_port = 443] OR [domain-name:value IN ('evil.com', 'EVIL.com')]",
        r#"{"type": "bundle", "objects": [{"pattern": "[ipv4-addr:value = '10.1.2.3']", "name": "evil.com",
            "external_references": [{"url": "https://blog.example/x"}]}, {"type": "domain-name", "value": "evil.com"}]}"#,
        r#"{"Event": {"Attribute": [{"type": "ip-dst|port", "value": "10.1.2.3|80"},
            {"type": "link", "value": "https://blog.example/x"}, {"type": "domain", "value": "evil.com"}]}}"#,
        "{\"ioc\": \"10.1.2.3\"}\n{\"ioc\": \"evil.com\"}\n",
    ];
    for file in files.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        assert_eq!(searches(file), ["10.1.2.3", "domain(evil.com)"], "{}", String::from_utf8_lossy(file));
        assert_eq!(IndicatorList::read(file).unwrap().rejected, []);
    }
}

#[test]
fn a_name_in_a_bundle_is_searched_for_and_its_citation_has_no_row() {
    let bundle = br#"{"type": "bundle", "objects": [{"pattern": "[ipv4-addr:value = '10.1.2.3']", "name": "a.example",
        "external_references": [{"url": "https://blog.example/x"}]}, {"type": "domain-name", "value": "evil.com"}]}"#;
    assert_eq!(searches(bundle), ["10.1.2.3", "domain(a.example)", "domain(evil.com)"]);
    assert_eq!(IndicatorList::read(bundle).unwrap().rejected, []);
}

#[test]
fn plain_words_between_commas_are_entries() {
    assert_eq!(searches(b"psexec, rclone"), ["\"psexec\"", "\"rclone\""]);
    assert_eq!(searches(b"10.1.2.3, rclone, evil.com"), ["10.1.2.3", "\"rclone\"", "domain(evil.com)"]);
    assert_eq!(searches(b"evil.com, phishing"), ["domain(evil.com)"]);
}

#[test]
fn a_url_keeps_its_commas_and_semicolons() {
    for file in [
        "10.1.2.3\nhttp://evil.com/a,b;c=1",
        "10.1.2.3,http://evil.com/a,b;c=1",
        "10.1.2.3, http://evil.com/a,b;c=1, seen twice",
        "url\n10.1.2.3 # scanner\nhttp://evil.com/a,b;c=1",
        "10.1.2.3,high\n\"http://evil.com/a,b;c=1\",low",
        "type\tvalue\nip\t10.1.2.3\nurl\thttp://evil.com/a,b;c=1",
    ] {
        assert_eq!(searches(file.as_bytes()), ["10.1.2.3", &url("/a,b;c=1")], "{file}");
    }
    for table in [
        "http://evil.com/a;b,high\n10.1.2.3,low",
        "---\nhttp://evil.com/a;b,high\n10.1.2.3,low",
        "note,ioc\nx;y,http://evil.com/a;b\nz,10.1.2.3",
        "http://evil.com/a;b,10.1.2.3",
    ] {
        assert_eq!(searches(table.as_bytes()), [&url("/a;b"), "10.1.2.3"], "{table}");
    }
}

#[test]
fn what_is_not_searched_for_is_reported() {
    let list = IndicatorList::read(b"evil.com\n10.0.0.0/40\n???").unwrap();
    assert_eq!(list.rejected.iter().map(|it| it.line).collect::<Vec<_>>(), [2, 3]);
    for entry in [
        "10.1.2.345",
        "10.1.2.3 - 10.1.2.9",
        "sha256:d41d8cd98f00b204",
        "ip:unknown",
        "d41d8cd9…427e",
        "evil*.example",
        "evil[.example",
        "user=root",
        "[file:name LIKE 'a%']",
        "[network-traffic:dst_port = 443]",
        "We saw these last week:",
        "Block all of these at the perimeter today",
    ] {
        let list = IndicatorList::read(format!("evil.com\n- {entry}").as_bytes()).unwrap();
        assert_eq!((list.indicators.len(), list.rejected.len()), (1, 1), "{entry}: {list:?}");
        assert!(matches!(IndicatorList::read(entry.as_bytes()), Err(ListError::AllRejected(_))), "{entry}");
    }
    assert_eq!(IndicatorList::read(b"# nothing\n"), Err(ListError::Empty));
    assert_eq!(IndicatorList::read(b"PK\x03\x04\0\0"), Err(ListError::Binary));
    let list = |count| {
        IndicatorList::read((0..count).map(|n| format!("h{n}.example\n")).collect::<String>().as_bytes())
    };
    assert_eq!(list(MAX_INDICATORS).unwrap().indicators.len(), MAX_INDICATORS);
    assert_eq!(list(MAX_INDICATORS + 1), Err(ListError::TooLong));
}

#[test]
fn a_name_or_url_is_found_in_its_other_spelling() {
    let listed = ["bücher.test", "http://xn--bcher-kva.test/a%20b?q=%7Ex", "evil.com/?q=%7Ex"];
    let indicators = listed.map(|text| Indicator::parse(text).unwrap());
    assert_eq!(indicators[0].target.kind(), "domain");
    let (sweep, mut buffers) = (IndicatorMatcher::new(&indicators), SweepBuffers::default());
    for (line, expected) in [
        (r#"{"query": "www.xn--bcher-kva.test", "shown": "www.bücher.test"}"#, &[0][..]),
        (r#"{"url": "http://Bücher.test/a b?q=~x"}"#, &[0, 1]),
        (r#"{"host": "xn--bcher-kva.test", "path": "/a%20b", "query": "q=~x"}"#, &[0, 1]),
        (r#"{"url": "http://bücher.test/a b?q=~y"}"#, &[0]),
        (r#"{"url": "http://evil.com/?q=~x"}"#, &[2]),
        (r#"{"url": "http://bucher.test/a b?q=~x"}"#, &[]),
    ] {
        for_each_record(line.as_bytes(), |record| {
            assert_eq!(sweep.find(record, &mut buffers), expected, "{line}");
            let finds = |at: &u32| Matcher::new(&indicators[*at as usize].to_expr()).unwrap().matches(record);
            assert_eq!((0..3).filter(finds).collect::<Vec<_>>(), expected, "{line}");
        });
    }
}

#[test]
fn a_url_is_found_whole_or_in_pieces() {
    let listed = ["http://evil.com/a/b.bin", "10.1.2.3:81/x.php?id=7", "https://evil.com/?k=v", "evil.com"];
    let indicators = listed.map(|text| Indicator::parse(text).unwrap());
    let (sweep, mut buffers) = (IndicatorMatcher::new(&indicators), SweepBuffers::default());
    for (line, expected) in [
        (r#"{"host": "evil.com", "uri": "/a/b.bin"}"#, &[0, 3][..]),
        (r#"{"host": "evil.com:443", "uri": "/a/b.bin?k=v"}"#, &[0, 2, 3]),
        (r#"{"url": "https://evil.com:443/a/b.bin"}"#, &[0, 3]),
        (r#"{"url": "evil.com/a/b.bin"}"#, &[0, 3]),
        (r#"{"host": "evil.com", "uri": "/other/a/b.bin"}"#, &[3]),
        (r#"{"host": "good.com", "uri": "/a/b.bin"}"#, &[]),
        (r#"{"host": "good.com", "uri": "/a/b.bin", "referer": "https://www.evil.com/"}"#, &[3]),
        (r#"{"host": "EVIL.com:443", "uri": "/a/b.bin", "referer": "https://evil.com/c"}"#, &[0, 3]),
        (r#"{"host": "good.com", "uri": "/c", "referer": "https://evil.com/a/b.bin"}"#, &[0, 3]),
        (r#"{"base": "https://evil.com", "uri": "/a/b.bin"}"#, &[0, 3]),
        (
            r#"::1 - - [01/Mar/2026:10:00:00 +0000] "GET /a/b.bin HTTP/1.1" 200 1 "http://evil.com/c" "-""#,
            &[3],
        ),
        (r#"{"uri": "/x.php?id=7", "referer": "http://10.1.2.3:81/"}"#, &[]),
        ("to outside:10.1.2.3/81 GET /x.php?id=7", &[1]),
        (r#"{"url": "http://not-evil.com/a/b.bin"}"#, &[]),
        (r#"{"ip": "10.1.2.3", "port": 81, "stem": "/x.php", "query": "id=7"}"#, &[1]),
        (r#"{"url": "http://10.1.2.3:81/x.php?id=7"}"#, &[1]),
        (r#"{"url": "http://10.1.2.3:81/x.php?id=70"}"#, &[]),
    ] {
        for_each_record(line.as_bytes(), |record| {
            assert_eq!(sweep.find(record, &mut buffers), expected, "{line}");
            let finds = |at: &u32| Matcher::new(&indicators[*at as usize].to_expr()).unwrap().matches(record);
            assert_eq!((0..4).filter(finds).collect::<Vec<_>>(), expected, "{line}");
        });
    }
}

#[test]
fn a_sweep_finds_what_each_search_would() {
    let (mut buffers, mut hits) = (SweepBuffers::default(), 0);
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let fixed = ["10.0.0.0/8", "10.1.2.3", "fe80::/10", "evil.com", "a.evil.com"].map(String::from);
        let listed = (0..40).map(|_| joined(&mut random, &FRAGMENTS, 3)).chain(fixed);
        let listed = listed
            .flat_map(|it| [format!("evil.com/{it}"), format!("10.1.2.3?{it}"), format!("text:{it}"), it]);
        let indicators: Vec<Indicator> = listed.filter_map(|text| Indicator::parse(&text).ok()).collect();
        let searches: Vec<Matcher> =
            indicators.iter().map(|it| Matcher::new(&it.to_expr()).unwrap()).collect();
        let sweep = IndicatorMatcher::new(&indicators);
        for_each_record(random_file(&mut random).as_bytes(), |record| {
            let expected: Vec<u32> =
                (0..).zip(&searches).filter(|(_, it)| it.matches(record)).map(|(at, _)| at).collect();
            hits += expected.len();
            for indicator in expected.iter().map(|&at| &indicators[at as usize]) {
                assert!(Matcher::new(&indicator.to_index_expr()).unwrap().matches(record), "{indicator:?}");
            }
            assert_eq!(
                sweep.find(record, &mut buffers),
                expected,
                "seed {seed}: {}",
                record.raw().escape_ascii()
            );
        });
    }
    assert!(hits > 10_000);
}

#[test]
fn a_listed_mac_is_found_in_any_spelling() {
    let list = IndicatorList::read(b"aa:0b:cc:01:02:03\nMAC: AA0B.CC01.0204\naa0bcc010205\n").unwrap();
    let (sweep, mut buffers, mut found) =
        (IndicatorMatcher::new(&list.indicators), SweepBuffers::default(), Vec::new());
    let log = b"up AA-0B-CC-01-02-04 aa0bcc010203\nup aa:b:cc:1:2:5\nup aa:0b:cc:01:02:06\n";
    for_each_record(log, |record| found.push(sweep.find(record, &mut buffers).to_vec()));
    assert_eq!(found, [vec![0, 1], vec![2], vec![]]);
}

#[test]
fn long_indicators_that_start_alike_are_told_apart() {
    let url = |end: &str| format!("http://evil.com/{}{end}", "a/b/".repeat(20));
    let list = IndicatorList::from_items(["one", "two", "one/more"].map(url)).unwrap();
    let (sweep, mut buffers, mut found) =
        (IndicatorMatcher::new(&list.indicators), SweepBuffers::default(), Vec::new());
    let log = ["two", "one/more", "ones", ""].map(url).join("\n");
    for_each_record(log.as_bytes(), |record| found.push(sweep.find(record, &mut buffers).to_vec()));
    assert_eq!(found, [vec![1], vec![0, 2], vec![], vec![]]);
}

/// Whether an entry of the list finds the line, and whether a doubt does.
fn finds(list: &str, line: &str) -> [bool; 2] {
    let list = IndicatorList::read(list.as_bytes()).unwrap();
    [list.indicators, list.doubtful].map(|indicators| {
        let (matcher, mut is_found) = (IndicatorMatcher::new(&indicators), false);
        for_each_record(line.as_bytes(), |record| {
            is_found = !matcher.find(record, &mut SweepBuffers::default()).is_empty();
        });
        is_found
    })
}

#[test]
fn a_url_that_ends_before_its_value_finds_every_value() {
    for (listed, logged) in [
        ("gate.php?id=", "gate.php?id=123"),
        ("gate.php?id=*", "gate.php?id=123"),
        ("gate.php?a=1&", "gate.php?a=1&b=2"),
        ("payload_*", "payload_7"),
        ("x?id%3D", "x?id%3D7"),
    ] {
        assert!(
            finds(&format!("https://evil.com/{listed}"), &format!("GET https://evil.com/{logged}"))[0],
            "{listed}"
        );
    }
}

#[test]
fn markup_in_an_entry_gives_no_all_clear() {
    let (gate, zork) = ("GET https://evil.com/gate.php", r"ran C:\Users\bob\AppData\zork.exe");
    for (listed, line) in [
        ("https://evil.com/payload*", "GET https://evil.com/payload7"),
        ("https://evil.com/gate.php,2024-01-01,emotet", gate),
        ("https://evil.com/gate.php;emotet", gate),
        ("||evil.com/gate.php^$all", gate),
        (r"- https://evil.com/my\_gate", "GET https://evil.com/my_gate"),
        (r"- svc\_backup", "login of svc_backup"),
        (r#"- "C:\\Users\\bob\\AppData\\zork.exe""#, zork),
        (r"%APPDATA%\zork.exe", zork),
        (r"C:\Users\<user>\AppData\zork.exe", zork),
        ("~/.zork/run", "ran /home/bob/.zork/run"),
        ("indicator,type\n\"[\"\"svc_backup\"\"]\",user", "login of svc_backup"),
        ("indicator,type\n=\"svc_backup\",user", "login of svc_backup"),
    ] {
        assert_ne!(finds(listed, line), [false; 2], "{listed}");
        assert_eq!(
            finds(listed, r"bob ran C:\Users\bob\a.exe for https://good.com/gate.php"),
            [false; 2],
            "{listed}"
        );
    }
}

#[test]
fn few_of_the_hosts_that_were_seen_stay_compiled() {
    let hosts = Vec::from_iter((0..300).map(|n| format!("evil{n}.com")));
    let urls = Vec::from_iter(hosts.iter().map(|it| Indicator::parse(&format!("http://{it}/gate")).unwrap()));
    let lines = String::from_iter(hosts.iter().map(|it| format!("{it} /gate https://referrer.com/\n")));
    let (matcher, mut buffers, mut found) = (IndicatorMatcher::new(&urls), SweepBuffers::default(), 0);
    for_each_record(lines.as_bytes(), |record| found += matcher.find(record, &mut buffers).len());
    assert_eq!(found, hosts.len());
    assert!(matcher.hosts_compiled() <= 128);
}

#[test]
fn a_path_that_shares_its_cell_is_searched_for_alone() {
    let finds_in = |cell: &str, line: &str| finds(&format!("indicator,type\n\"{cell}\",mixed"), line);
    for path in [r"C:\Temp\zork", r"C:\Users\Smith, Ann\my zork", r"\\.\pipe\zork"] {
        let line = format!("ran {path}");
        for cell in
            ["46.0.0.9; PATH", "PATH,46.0.0.9", "evil[.]com | PATH", "46.0.0.9;PATH; http://evil.com/a"]
        {
            let cell = cell.replace("PATH", path);
            assert!(finds_in(&cell, &line)[0], "{cell}");
            assert!(!finds_in(&cell, r"ran C:\Temp\a for C:\Users\Smith")[0], "{cell}");
        }
        // These may be one command.
        for cell in ["46.0.0.9 PATH", "PATH (46.0.0.9)", "46.0.0.9 -> PATH"] {
            assert_eq!(finds_in(&cell.replace("PATH", path), &line), [false, true], "{cell} {path}");
        }
    }
    for line in [r"ran C:\Temp\zork", r"ran D:\grue", "login of svc_backup"] {
        assert_eq!(finds_in(r"C:\Temp\zork; D:\grue, svc_backup", line), [false, true], "{line}");
    }
    assert_eq!(finds_in(r"text:46.0.0.9; C:\Temp\zork", r"ran C:\Temp\zork"), [false; 2]);
}
