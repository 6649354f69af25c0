//! Other ways to find addresses, literals and indicators, timed beside the ones in use.

use std::net::Ipv4Addr;
use std::time::Instant;

use aho_corasick::AhoCorasick;
use regex::bytes::Regex;
use spoor_query::text::{find_addresses, word_at, word_before};
use spoor_query::{IndicatorList, IndicatorMatcher};
use spoor_records::Parser;

fn main() {
    let text = std::fs::read(std::env::args().nth(1).expect("a file of log lines")).unwrap();
    let lines: Vec<&[u8]> = text.split(|&byte| byte == b'\n').collect();
    let time = |name: &str, work: &mut dyn FnMut() -> usize| {
        let runs = (0..5).map(|_| {
            let started = Instant::now();
            let found = work();
            (started.elapsed(), found)
        });
        let (best, found) = runs.min().unwrap();
        println!("{:7.0} MB/s {found:9} found  {name}", text.len() as f64 / 1e6 / best.as_secs_f64());
    };

    time("addresses: bit masks, IPv4 and IPv6", &mut || {
        let mut found = 0;
        lines.iter().for_each(|line| find_addresses(line, |_| found += 1));
        found
    });
    time("addresses: stop at each dot, IPv4 only", &mut || lines.iter().map(|line| by_dots(line)).sum());
    let dotted = Regex::new(r"(?-u)\b\d{1,3}\.\d{1,3}\.\d{1,3}\.\d{1,3}\b").unwrap();
    time("addresses: regex, IPv4 only", &mut || lines.iter().map(|it| dotted.find_iter(it).count()).sum());

    let (mut lowered, finder) = (Vec::new(), memchr::memmem::Finder::new("mimikatz"));
    time("literal: lower the block, then memmem", &mut || {
        let search = |block: &[u8]| {
            lowered.clear();
            lowered.extend(block.iter().map(u8::to_ascii_lowercase));
            finder.find_iter(&lowered).count()
        };
        text.chunks(1 << 20).map(search).sum()
    });
    let any_case = AhoCorasick::builder().ascii_case_insensitive(true).build(["mimikatz"]).unwrap();
    time("literal: Aho-Corasick ignoring case", &mut || any_case.find_iter(&text).count());
    let any_case = Regex::new("(?i-u)mimikatz").unwrap();
    time("literal: regex ignoring case", &mut || any_case.find_iter(&text).count());

    for count in [100, 100_000] {
        let listed: Vec<String> = (1..=count).map(indicator).collect();
        let indicators = IndicatorList::from_items(&listed).unwrap().indicators;
        let started = Instant::now();
        let trie = IndicatorMatcher::new(&indicators);
        let (name, mut parser) =
            (format!("{count}: token trie, built in {:?}", started.elapsed()), Parser::default());
        let mut buffers = Default::default();
        time(&name, &mut || {
            lines.iter().map(|it| trie.find(&parser.parse_line(it), &mut buffers).len()).sum()
        });

        let started = Instant::now();
        let automaton = AhoCorasick::builder().ascii_case_insensitive(true).build(&listed).unwrap();
        let (built, size) = (started.elapsed(), automaton.memory_usage() >> 20);
        time(&format!("{count}: Aho-Corasick, built in {built:?}, {size} MiB"), &mut || {
            let hits = |line: &&[u8]| automaton.find_overlapping_iter(parser.parse_line(line).text()).count();
            lines.iter().map(hits).sum()
        });
    }
}

/// Domains and hashes in equal parts.
fn indicator(number: u64) -> String {
    let bits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    if number.is_multiple_of(2) { format!("www.h{bits:x}.com") } else { format!("{bits:016x}").repeat(4) }
}

fn by_dots(line: &[u8]) -> usize {
    let starts_address = |dot: &usize| {
        let start = dot - line[..*dot].iter().rev().take(3).take_while(|it| it.is_ascii_digit()).count();
        let run = line[start..].iter().take(16).take_while(|it| it.is_ascii_digit() || **it == b'.').count();
        start < *dot
            && !word_before(line, start)
            && !word_at(line, start + run)
            && str::from_utf8(&line[start..start + run]).is_ok_and(|it| it.parse::<Ipv4Addr>().is_ok())
    };
    memchr::memchr_iter(b'.', line).filter(starts_address).count()
}
