//! A rule's field means the same to a test, a reference and a count, whatever the record calls it.

use serde_json::{Value, json};
use spoor_model::Timestamp;
use spoor_records::loose_file;
use spoor_rules::{CountingBacktest, Trial};

use crate::{matched_ids, rule_set, source};

const PROCESSES: &str = "product: windows, category: process_creation";

fn fires(logsource: &str, selection: &str, log: &Value) -> bool {
    let rule = format!("id: r\nlogsource: {{{logsource}}}\ndetection: {{s: {{{selection}}}, condition: s}}");
    !matched_ids(&rule_set(&rule), &source("s"), &log.to_string()).is_empty()
}

/// Each group of the lines, with how many it has. A backtest must ask for the fields that this takes.
fn groups(
    logsource: &str,
    selection: &str,
    by: &str,
    lines: &[String],
    fields: &[&str],
) -> Vec<(String, f64)> {
    let set = rule_set(&format!(
        "id: a\nlogsource: {{{logsource}}}\ndetection: {{s: {{{selection}}}, condition: s}}\n---\nid: r\n\
         correlation: {{type: event_count, rules: [a], group-by: [{by}], timespan: 5m, condition: {{lt: 99}}}}"
    ));
    let backtest = CountingBacktest::new(&set, set.get("r").unwrap(), &[source("s")]).unwrap();
    for field in fields {
        assert!(backtest.searches().iter().any(|it| it.fields.contains(&(*field).into())), "{field}");
    }
    let mut trial = Trial::new(&set, &source("s"));
    trial.read(lines.join("\n").as_bytes(), loose_file("f", Timestamp::default()), |_| {}).unwrap();
    let windows = trial.finish().unwrap().into_iter().flat_map(|finding| finding.window);
    let mut groups = Vec::from_iter(windows.map(|it| (it.group[0].1.clone(), it.value)));
    groups.sort_by(|a, b| a.0.cmp(&b.0));
    groups
}

#[test]
fn processes_are_grouped_by_their_own_account_as_sysmon_writes_it() {
    let audited = |name, domain| {
        json!({
            "Channel": "Security", "EventID": 4688, "NewProcessName": "a.exe", "SubjectUserSid": "S-1-5-18",
            "SubjectUserName": "WS1$", "SubjectDomainName": "CORP", "TargetUserName": name, "TargetDomainName": domain,
        })
    };
    let channel = "Microsoft-Windows-Sysmon/Operational";
    let lines = [
        audited("ann", "CORP"),
        audited("bob", "CORP"),
        audited("bob", "WS1"),
        audited("-", "-"),
        json!({"Channel": channel, "EventID": 1, "Image": "a.exe", "User": r"CORP\bob"}),
        json!({
            "winlog": {"channel": channel, "event_id": 1},
            "process": {"executable": "a.exe"}, "user": {"domain": "CORP", "name": "bob"},
        }),
    ];
    let fields = ["TargetUserName", "TargetDomainName", "SubjectUserSid", "user.domain"];
    let expected = [(r"CORP\ann", 1.0), (r"CORP\bob", 3.0), (r"NT AUTHORITY\SYSTEM", 1.0), (r"WS1\bob", 1.0)];
    assert_eq!(
        groups(PROCESSES, "Image: a.exe", "User", &lines.map(|it| it.to_string()), &fields),
        expected.map(|(user, count)| (user.to_owned(), count))
    );
}

#[test]
fn requests_are_grouped_by_their_path_without_the_query() {
    let lines = ["/login?a=1", "/login?a=2", "/login"]
        .map(|uri| format!(r#"192.0.2.1 - - [01/Mar/2026:10:00:00 +0000] "GET {uri} HTTP/1.1" 200 1"#));
    assert_eq!(
        groups("category: webserver", "cs-method: GET", "cs-uri-stem", &lines, &[]),
        [("/login".into(), 3.0)]
    );
}

#[test]
fn split_hashes_are_those_of_what_the_event_is_about() {
    let (both, one) = (json!({"hash": {"md5": "9999"}}), json!({"path": "a"}));
    for (event, file, expected) in
        [(1, &both, "0a1b"), (7, &both, "9999"), (23, &both, "9999"), (23, &one, "0a1b")]
    {
        let winlog = json!({"channel": "Microsoft-Windows-Sysmon/Operational", "event_id": event});
        let log = json!({"winlog": winlog, "process": {"hash": {"md5": "0a1b"}}, "file": file});
        for hash in ["0a1b", "9999"] {
            let fired =
                fires("product: windows, service: sysmon", &format!("Hashes|contains: MD5={hash}"), &log);
            assert_eq!(fired, hash == expected, "{hash} in {log}");
        }
    }
}

#[test]
fn crowdstrikes_processes_meet_windows_rules_under_a_drives_letter() {
    let (system, planted) = (r"\Windows\System32\certutil.exe", r"\Users\eve\Windows\System32\certutil.exe");
    for (selection, of_system, of_planted) in [
        (r"Image|endswith: '\certutil.exe', CommandLine|contains: urlcache", true, true),
        (r"Image|startswith: 'C:\Windows\System32\'", true, false),
        (r"Image: '?:\Windows\System32\certutil.exe'", true, false),
        (r"Image|contains: ':\Users\'", false, true),
        (r"ParentImage|endswith: '\cmd.exe'", true, true),
        (r"ParentImage: 'C:\Windows\System32\cmd.exe'", true, true),
        (r"ParentImage|contains: '\Tools\cmd'", false, false),
        ("Hashes|contains: SHA256=ABAB", true, true),
        ("Hashes|contains: MD5=ABAB", false, false),
        ("IntegrityLevel: High", true, true),
    ] {
        for (volume, path, expected) in
            [(3, system, of_system), (12, system, of_system), (3, planted, of_planted)]
        {
            let log = json!({
                "event_platform": "Win", "event_simpleName": "ProcessRollup2", "ParentBaseFileName": "cmd.exe",
                "ImageFileName": format!(r"\Device\HarddiskVolume{volume}{path}"), "IntegrityLevel": "12288",
                "CommandLine": "certutil -urlcache", "SHA256HashData": "abab",
            });
            assert_eq!(fires(PROCESSES, selection, &log), expected, "{selection} on {log}");
        }
    }
}
