//! Each tuple of Azure's flow logs is a record.

use rand::RngExt;

use crate::harness::{Reading, read, time, values};
use crate::open_files::assert_no_cut_gives_half_a_record;
use crate::properties::{for_seeds, pick};
use crate::settings::read_with;

fn tuple(port: u16) -> String {
    format!("1772359620000,203.0.113.9,10.0.0.4,50412,{port},6,I,D,NX,0,0,0,0")
}

fn minute(groups: &[(&str, &[u16])]) -> String {
    let group = |(rule, ports): &(&str, &[u16])| {
        let tuples = Vec::from_iter(ports.iter().map(|&port| tuple(port)));
        format!(r#"{{"rule":"{rule}","flowTuples":{tuples:?}}}"#)
    };
    let groups = Vec::from_iter(groups.iter().map(group)).join(",");
    format!(
        r#"{{"time":"2026-03-01T10:08:00Z","macAddress":"00224800AA01","category":"FlowLogFlowEvent","flowRecords":{{"flows":[{{"aclID":"acl-1","flowGroups":[{groups}]}}]}}}}"#
    )
}

fn file() -> String {
    let minutes =
        [minute(&[("deny", &[22, 23]), ("idle", &[]), ("web", &[80])]), minute(&[("mail", &[25, 465, 587])])];
    format!(r#"{{"records":[{}]}}"#, minutes.join(","))
}

#[test]
fn a_tuple_has_its_own_time_and_the_members_around_it() {
    for file in [file(), file().replace("\":", "\": ").replace('{', "{\n  "), format!("\u{feff}{}", file())] {
        let outcome = read(&file);
        assert_eq!(outcome.raws(), [22, 23, 80, 25, 465, 587].map(tuple));
        let record = &outcome.records[2];
        let names = ["src_ip", "dst_port", "state", "macAddress", "flowRecords.flows.flowGroups.rule"];
        assert_eq!(
            names.map(|it| values(record, it).join(" ")),
            ["203.0.113.9", "80", "D", "00224800AA01", "web"]
        );
        assert_eq!((&*record.format, record.time), ("azure-flow", time("2026-03-01T10:07")));
        assert!(
            matches!(outcome.aside_raws()[..], [idle] if idle.contains("idle"))
                && !outcome.summary.ends_in_list
        );
    }
    assert_eq!(read_with(file(), |it| it.format = Some("json".into())).records.len(), 2);
}

#[test]
fn a_security_groups_tuple_has_its_decision() {
    let file = r#"{"records":[{"time":"2026-03-01T10:08:00Z","category":"NetworkSecurityGroupFlowEvent","properties":{"Version":2,
        "flows":[{"rule":"deny","flows":[{"mac":"00","flowTuples":["1772359620,203.0.113.9,10.0.0.4,50412,22,T,I,D,B,,,,"]}]}]}}]}"#;
    let records = read(file).records;
    let found =
        ["decision", "bytes_sent", "properties.flows.rule"].map(|it| values(&records[0], it).join(" "));
    assert_eq!((found, records[0].time), (["D", "", "deny"].map(String::from), time("2026-03-01T10:07")));
}

#[test]
fn what_no_tuple_shares_is_kept() {
    let other = format!(r#"{{"category":"Audit","user":"ann","pad":"{}"}}"#, "x".repeat(40_000));
    let late = minute(&[("web", &[80])]).replace("\"]}", r#""],"late":"a","later":"b"}"#);
    let outcome = read(format!(r#"{{"records":[{late},{other}]}}"#));
    assert_eq!(outcome.raws(), [tuple(80), other]);
    assert_eq!(outcome.aside_raws(), [r#"{"late":"a"}"#, r#"{"later":"b"}"#]);

    let file = file();
    let outcome = read(&file[..file.find(",465").unwrap()]);
    assert!(outcome.records.len() == 5 && outcome.summary.ends_in_list);
}

#[test]
fn half_a_tuple_waits() {
    let file = file();
    assert_no_cut_gives_half_a_record(&file, file.find("flowRecords").unwrap());
}

#[test]
fn tuples_are_framed_alike_however_their_file_is_broken_and_cut() {
    for_seeds(1500, |random| {
        let mut file = file().repeat(2);
        for _ in 0..random.random_range(0..3) {
            let at = random.random_range(110..file.len() - 9);
            file.replace_range(
                at..at + random.random_range(0..9),
                pick(random, &["", "\n", "\"", "{", "]", "}", "["]),
            );
        }
        let in_blocks = Reading { block_bytes: random.random_range(2..400), ..Reading::default() };
        assert_eq!(in_blocks.run(file.as_bytes()).unwrap().records, read(&file).records, "{file}");
    });
}
