//! What reading takes of memory and time. It is a program of its own, so that no other test adds to its peak.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use spoor_query::{IndicatorList, Scan, hints, parse};

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kilobytes.unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn reading_stays_within_bounds() {
    a_long_json_feed_is_never_held_whole();
    repeated_marks_take_no_great_time_or_memory();
}

/// Each takes two or three seconds of processor time at most. Work that grew with the square of the length would take minutes.
fn repeated_marks_take_no_great_time_or_memory() {
    const PARTS: &str =
        "a~\"~(~)~[~]~|~,~;~ ~\n~/~\\~.~:~1~*~=~1.2.3.4~http://a.com/~[.]~é~NOT ~ OR ~\t~#~{~-~@";
    let (parts, mut random) = (Vec::from_iter(PARTS.split('~')), StdRng::seed_from_u64(1));
    for (start, end) in [("", ""), ("C:\\x ", ""), ("ip,note\n", ""), ("f in (", "a)"), ("/", "/")].repeat(12)
    {
        let unit: String = (0..3).map(|_| *parts.choose(&mut random).unwrap()).collect();
        let text = format!("{start}{}{end}", unit.repeat(250_000 / unit.len()));
        let clock = cpu_time::ThreadTime::now();
        _ = IndicatorList::read(text.as_bytes());
        _ = parse(&text).map(|query| (Scan::new(&query.filter, None).is_ok(), hints(&text)));
        assert!(clock.elapsed() < Duration::from_secs(20) && peak_bytes() < 512 << 20, "{start:?}, {unit:?}");
    }
}

fn a_long_json_feed_is_never_held_whole() {
    let feed = format!("[{}\"203.0.113.9\"]", "[0],".repeat(4 << 20));
    let before = peak_bytes();
    assert_eq!(IndicatorList::read(feed.as_bytes()).unwrap().indicators.len(), 1);
    assert!(peak_bytes() - before < 4 * feed.len());
}
