//! Finding addresses in text.

use std::collections::BTreeSet;
use std::net::Ipv6Addr;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_model::{BlockInfo, TimeRange, Timestamp};
use spoor_query::text::{find_addresses, to_ip};
use spoor_query::{Indicator, IndicatorMatcher, SweepBuffers};
use spoor_records::{BlockReader, Parser, loose_file};

use crate::fixture::{joined, matches_in, pick};

fn found_in(text: &str) -> BTreeSet<String> {
    let mut all = BTreeSet::new();
    find_addresses(text.as_bytes(), |found| all.extend([to_ip(found.address).to_string()]));
    all
}

#[test]
fn addresses_are_found_in_the_company_they_keep() {
    for (text, expected) in [
        ("1.10.1.2.3", "1.10.1.2 10.1.2.3"),
        ("ip-10.1.2.3_x 256.1.2.3 1.2.3.4444 1.2.3 1..2.3.4 é1.2.3.4", "10.1.2.3"),
        ("[2001:db8::1]:443", "2001:db8::1"),
        ("2001:db8::1.443 > 2001:db8::2:44321", "2001:db8::1 2001:db8::2"),
        ("2001:db8::1:443: refused", "2001:db8::1 2001:db8::1:443"),
        ("::1:22 fe80::0:8080", "::1 ::1:22 fe80:: fe80::8080"),
        ("2001:db8::1:80:10.3.2.0", "10.3.2.0 2001:db8::1 2001:db8::1:80 2001:db8::1:80:a03:200"),
        ("2001:db8::443 1::2:3 1::2:044 1::2:44a", "2001:db8::443 1::2:3 1::2:44 1::2:44a"),
        ("::ffff:a01:203 1:2:3:4:5:6:7:80", "10.1.2.3 1:2:3:4:5:6:7:80"),
        ("2001:db8:0:0:0:0:0:1:443", "2001:db8::1"),
        ("IPv6:2001:DB8::1: refused, src:::1", "2001:db8::1 ::1"),
        ("10.1.2.3:2001:db8::1", "10.1.2.3 2001:db8::1"),
        ("2001:db8:0:0:0:dead:0:1:10.3.2.0", "10.3.2.0 2001:db8::dead:0:1"),
        ("2001:db8:0:0:0:dead:0:1:443:10.3.2.0", "10.3.2.0 2001:db8::dead:0:1"),
        ("2001:db8::1:10.3.2.0", "10.3.2.0 2001:db8::1 2001:db8::1:a03:200"),
        ("2001:db8:0:0:0:dead:0:1.10.3.2.0", "1.10.3.2 10.3.2.0 2001:db8::dead:0:1"),
        ("2001:db8:1::443true", ""),
        ("inside_2:2001:db8::1/443", "2001:db8::1 2:2001:db8::1"),
        ("to:dc1:fd00:1:2:3:4:5:6:a/443", "fd00:1:2:3:4:5:6:a"),
        ("Gi0/1.100:fe80::1:22", "fe80::1 fe80::1:22 100:fe80::1 100:fe80::1:22"),
        ("2001:2001::1 64:ff9b::1", "2001:2001::1 64:ff9b::1"),
        ("::ffff:10.1.2.3:80 64:ff9b::1.2.3.4", "1.2.3.4 10.1.2.3 64:ff9b::102:304"),
        ("10:00:00 aa:bb:cc:dd:ee:ff std::vector [Convert]::From arn:aws:iam::123456789012:x", ""),
        ("arn:aws:s3:::bucket 01:02:03:04:05:06:07:08:09:0a:0b:0c", ""),
    ] {
        for padding in 0..70 {
            let found = found_in(&format!("{}{text}", " ".repeat(padding)));
            assert_eq!(
                found,
                expected.split_whitespace().map(String::from).collect(),
                "{text} after {padding}"
            );
        }
    }
}

#[test]
fn every_dotted_window_is_found() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..5_000 {
        let text =
            joined(&mut random, &["1.", "25.", "255.", "07.", "256.", ".", "0", "9", " ", "x", "1"], 120);
        let windows = text.split(' ').flat_map(|word| {
            let parts: Vec<Option<u8>> =
                word.split('.').map(|it| it.parse().ok().filter(|_| it.len() <= 3)).collect();
            let quads = parts
                .windows(4)
                .filter_map(|quad| Some(format!("{}.{}.{}.{}", quad[0]?, quad[1]?, quad[2]?, quad[3]?)));
            quads.collect::<Vec<_>>()
        });
        assert_eq!(found_in(&text), windows.collect(), "{text}");
    }
}

#[test]
fn every_spelling_of_ipv6_is_found() {
    let mut random = StdRng::seed_from_u64(3);
    for _ in 0..20_000 {
        let groups: [u16; 8] =
            std::array::from_fn(|_| random.random::<u16>().unbounded_shr(random.random_range(0..28)));
        let address = Ipv6Addr::from(groups);
        let spelled = match random.random_range(0..3) {
            0 => address.to_string(),
            1 => groups.map(|group| format!("{group:x}")).join(":"),
            _ => groups.map(|group| format!("{group:04X}")).join(":"),
        };
        let (before, after) = (
            pick(&mut random, &["", "=", "[", "host:", "\""]),
            pick(&mut random, &["", "]", "%1", ".", "/64", ": x"]),
        );
        let text = format!("{}{before}{spelled}{after}", " ".repeat(random.random_range(0..64)));
        let mut expected = BTreeSet::from([address.to_canonical().to_string()]);
        let (before, last) = spelled.rsplit_once(':').unwrap();
        let is_port = last.parse::<u16>().is_ok_and(|port| port >= 10 && port.to_string() == last);
        let mut readings = Vec::from_iter(is_port.then_some(before));
        let is_hosts = |group| matches!(group, 0x2000..=0x3fff | 0xfc00..=0xfdff | 0xfe80..=0xfebf);
        if !spelled.starts_with(':') && !is_hosts(groups[0]) && is_hosts(groups[1]) {
            readings.extend(
                [Some(&*spelled), is_port.then_some(before)]
                    .into_iter()
                    .flatten()
                    .map(|it| it.split_once(':').unwrap().1),
            );
        }
        expected.extend(
            readings.iter().flat_map(|it| it.parse::<Ipv6Addr>()).map(|it| it.to_canonical().to_string()),
        );
        assert_eq!(found_in(&text), expected, "{text}");
    }
}

/// Its index has only the longer address, and an answer must not depend on whether the index or the block gave it.
#[test]
fn a_block_of_an_earlier_release_matches_as_it_was_indexed() {
    let (line, mut checksum) = (b"from 2001:db8::1:443\n", flate2::Crc::new());
    checksum.update(line);
    let info = BlockInfo {
        file: loose_file("log", Timestamp::from_seconds(1_780_000_000)),
        first_record: 1,
        records: 1,
        bytes: line.len() as u32,
        time: TimeRange::ALL,
        raw: 0..line.len() as u64,
        resume: [b"\x03\x00", &checksum.sum().to_le_bytes()[..], b"\0\0\n\0\x01\0\0\0\0\0\0"].concat(),
    };
    let (mut reader, mut parser) = (BlockReader::default(), Parser::default());
    let block = reader.open(&info, line, &[]).unwrap();
    let record = parser.parse(&block, block.records().next().unwrap());
    for (address, lines) in [("2001:db8::1", 0), ("2001:db8::1:443", 1)] {
        let listed = [Indicator::parse(address).unwrap()];
        assert_eq!(matches_in(&listed[0].to_expr(), &block).len(), lines);
        assert_eq!(IndicatorMatcher::new(&listed).find(&record, &mut SweepBuffers::default()).len(), lines);
    }
}
