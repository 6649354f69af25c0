//! What reading takes of memory. It is a program of its own, so that no other test adds to its peak.

use spoor_query::IndicatorList;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kilobytes.unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn a_long_json_feed_is_never_held_whole() {
    let feed = format!("[{}\"203.0.113.9\"]", "[0],".repeat(4 << 20));
    let before = peak_bytes();
    assert_eq!(IndicatorList::read(feed.as_bytes()).unwrap().indicators.len(), 1);
    assert!(peak_bytes() - before < 4 * feed.len());
}
