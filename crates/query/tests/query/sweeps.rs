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

#[test]
fn each_indicator_is_read_as_what_it_is() {
    for (listed, search) in [
        ("10[.]1[.]2[.]3", "10.1.2.3"),
        ("10.1.2.3:8080", "10.1.2.3"),
        ("[2001:DB8::1]:443", "2001:db8::1"),
        ("10.0.0.0/8", "10.0.0.0/8"),
        ("*.Evil(dot)com.", "domain(evil.com)"),
        ("hxxps[://]evil [.] com/", "domain(evil.com)"),
        ("hXXp://evil[.]com/a?b", "\"evil.com/a?b\""),
        ("hXXp://evil[.]com/a?b,c", "\"evil.com/a?b,c\""),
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
    ];
    for file in files.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        assert_eq!(searches(file), ["10.1.2.3", "domain(evil.com)"], "{}", String::from_utf8_lossy(file));
    }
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
        assert_eq!(searches(file.as_bytes()), ["10.1.2.3", "\"evil.com/a,b;c=1\""], "{file}");
    }
    for table in [
        "http://evil.com/a;b,high\n10.1.2.3,low",
        "---\nhttp://evil.com/a;b,high\n10.1.2.3,low",
        "note,ioc\nx;y,http://evil.com/a;b\nz,10.1.2.3",
        "http://evil.com/a;b,10.1.2.3",
    ] {
        assert_eq!(searches(table.as_bytes()), ["\"evil.com/a;b\"", "10.1.2.3"], "{table}");
    }
}

#[test]
fn what_is_not_searched_for_is_reported() {
    let list = IndicatorList::read(b"evil.com\n10.0.0.0/40\n???").unwrap();
    assert_eq!(list.rejected.iter().map(|it| it.line).collect::<Vec<_>>(), [2, 3]);
    assert_eq!(IndicatorList::read(b"# nothing\n"), Err(ListError::Empty));
    assert_eq!(IndicatorList::read(b"PK\x03\x04\0\0"), Err(ListError::Binary));
    let list = |count| {
        IndicatorList::read((0..count).map(|n| format!("h{n}.example\n")).collect::<String>().as_bytes())
    };
    assert_eq!(list(MAX_INDICATORS).unwrap().indicators.len(), MAX_INDICATORS);
    assert_eq!(list(MAX_INDICATORS + 1), Err(ListError::TooLong));
}

#[test]
fn a_sweep_finds_what_each_search_would() {
    let (mut buffers, mut hits) = (SweepBuffers::default(), 0);
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let fixed = ["10.0.0.0/8", "10.1.2.3", "fe80::/10", "evil.com", "a.evil.com"].map(String::from);
        let listed = (0..40).map(|_| joined(&mut random, &FRAGMENTS, 3)).chain(fixed);
        let indicators: Vec<Indicator> = listed.filter_map(|text| Indicator::parse(&text).ok()).collect();
        let searches: Vec<Matcher> =
            indicators.iter().map(|it| Matcher::new(&it.to_expr()).unwrap()).collect();
        let sweep = IndicatorMatcher::new(&indicators);
        for_each_record(random_file(&mut random).as_bytes(), |record| {
            let expected: Vec<u32> =
                (0..).zip(&searches).filter(|(_, it)| it.matches(record)).map(|(at, _)| at).collect();
            hits += expected.len();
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
