//! Rules meet the records of their log source and no others.

use spoor_model::LogSource;
use spoor_rules::{Detector, RuleSet};

use crate::{for_each_record, matched_ids, rule_set, source};

fn rules() -> RuleSet {
    let rules = [
        ("process", "product: windows, category: process_creation", r"{Image|endswith: '\evil.exe'}"),
        ("image", "product: windows, category: image_load", r"{Image|endswith: '\evil.exe'}"),
        ("deleted", "product: windows, category: registry_delete", "{TargetObject: key}"),
        ("security", "product: windows, service: security", "{EventID: 4688, ProcessId: 7}"),
        ("service", "product: windows, service: system", "{Provider_Name: SCM, ImagePath: null}"),
        ("windows", "product: windows", "[mimikatz]"),
        ("aws", "product: aws, service: cloudtrail", "{eventName: StopLogging}"),
        ("okta", "product: okta, service: okta", "{eventType: user.session.start}"),
        ("github", "product: github, service: audit", "{action: repo.destroy}"),
        ("zeek", "product: zeek, service: dns", "{query|endswith: .onion}"),
        ("dns", "category: dns", "{record_type: TXT}"),
        (
            "web",
            "category: webserver",
            "{cs-method: GET, cs-uri-stem|endswith: .php, cs-uri-query|contains: cmd=}",
        ),
        ("linux", "product: linux", "[segfault]"),
        ("sshd", "product: linux, service: sshd", "[corrupted]"),
        ("sudo", "product: linux, service: sudo", "{USER: root}"),
        ("auditd", "product: linux, service: auditd", "{type: EXECVE, a0: nc}"),
        ("own", "product: Shop", "{user: root}"),
    ];
    let rule = |(id, logsource, selection)| {
        format!("id: {id}\nlogsource: {{{logsource}}}\ndetection: {{s: {selection}, condition: s}}\n")
    };
    rule_set(&rules.map(rule).join("---\n"))
}

const SYSMON: &str =
    r#"{"Channel":"Microsoft-Windows-Sysmon/Operational","EventID":1,"Image":"C:\\evil.exe"}"#;

#[test]
fn log_sources_are_recognised_with_no_settings() {
    let nested =
        |system: &str, data: &str| format!(r#"{{"Event":{{"System":{{{system}}},"EventData":{{{data}}}}}}}"#);
    let sysmon = r#""Channel":"Microsoft-Windows-Sysmon/Operational""#;
    let scm = r##""Channel":"System","EventID":{"#text":7045},"Provider":{"#attributes":{"Name":"SCM"}}"##;
    let cases: [(&str, &[&str]); 31] = [
        (SYSMON, &["process"]),
        (&SYSMON.replace(":1,", ":\"7\","), &["image"]),
        (&SYSMON.replace("Microsoft-Windows-Sysmon/Operational", "Application"), &[]),
        (r#"{"Image":"C:\\evil.exe","note":"mimikatz segfault","user":"root"}"#, &[]),
        (
            &nested(&format!(r#"{sysmon},"EventID":1"#), r#""Image":"\\evil.exe","x":"Mimikatz""#),
            &["process", "windows"],
        ),
        (&nested(scm, ""), &["service"]),
        (&nested(scm, r#""ImagePath":"x""#), &[]),
        (
            r#"{"winlog":{"channel":"Security","event_id":"4688","event_data":{"NewProcessName":"\\evil.exe"}}}"#,
            &["process"],
        ),
        (
            r#"{"Channel":"security","EventID":4688,"NewProcessName":"\\evil.exe","ProcessId":7}"#,
            &["process", "security"],
        ),
        (&format!(r#"{{{sysmon},"EventID":12,"EventType":"DeleteKey","TargetObject":"key"}}"#), &["deleted"]),
        (&format!(r#"{{{sysmon},"EventID":12,"EventType":"CreateKey","TargetObject":"key"}}"#), &[]),
        (r#"{"Records":[{"eventVersion":"1.08","eventSource":"x","eventName":"StopLogging"}]}"#, &["aws"]),
        (r#"{"eventType":"user.session.start","published":"2026-01-01T00:00:00Z"}"#, &["okta"]),
        (r#"{"action":"repo.destroy","actor":"ann","org":"o"}"#, &["github"]),
        (r#"{"action":"repo.destroy"}"#, &[]),
        (r#"{"id.orig_h":"10.0.0.1","trans_id":1,"query":"a.onion","qtype_name":"TXT"}"#, &["dns", "zeek"]),
        (
            "#separator \\x09\n#path\tdns\n#fields\tts\tid.orig_h\ttrans_id\tquery\n1.5\t10.0.0.1\t1\ta.onion\n",
            &["zeek"],
        ),
        (
            r#"10.0.0.1 - - [01/Mar/2026:10:00:00 +0000] "GET /a.php?cmd=id HTTP/1.1" 200 5 "-" "curl""#,
            &["web"],
        ),
        (
            "#Fields: date time cs-method cs-uri-stem cs-uri-query\n2026-03-01 10:00:00 GET /a.php cmd=id\n",
            &["web"],
        ),
        ("Mar  1 10:00:00 h sshd[1]: Corrupted MAC, segfault", &["linux", "sshd"]),
        ("Mar  1 10:00:00 h app[1]: corrupted", &[]),
        ("Mar  1 10:00:00 h sudo:  ann : TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/id", &["sudo"]),
        (r#"type=EXECVE msg=audit(1772359200.000:1): argc=2 a0="nc" a1="-l""#, &["auditd"]),
        (
            r#"Mar  1 10:00:00 h audispd: node=h type=EXECVE msg=audit(1772359200.000:1): a0="nc""#,
            &["auditd"],
        ),
        (
            r#"Mar  1 10:00:00 h audisp-syslog[5]: type=EXECVE msg=audit(1772359200.000:1): a0="nc""#,
            &["auditd"],
        ),
        (
            r#"<14>1 2026-03-01T10:00:00Z h tag - - - type=EXECVE msg=audit(1772359200.0:1): a0="nc""#,
            &["auditd"],
        ),
        ("Mar  1 10:00:00 h app[1]: sequence=1 type=EXECVE a0=nc", &[]),
        ("Mar  1 10:00:00 h app[1]: type=EXECVE sequence=1 a0=nc", &[]),
        (r#"Mar  1 10:00:00 h tag_audit_log type=EXECVE msg=audit(1772359200.0:1): a0="nc""#, &["auditd"]),
        (r#"Mar  1 10:00:00 h audispd:  type=EXECVE msg=audit(1772359200.0:1): a0="nc""#, &["auditd"]),
        (
            r#"<14>1 2026-03-01T10:00:00Z h tag 5 - -  type=EXECVE msg=audit(1772359200.0:1): a0="nc""#,
            &["auditd"],
        ),
    ];
    let set = rules();
    for (log, expected) in cases {
        assert_eq!(matched_ids(&set, &source("s"), log), expected, "{log}");
    }
}

#[test]
fn a_program_is_known_by_its_path_too() {
    let set = rules();
    for (program, expected) in [
        ("/usr/sbin/sshd", &["sshd"][..]),
        ("/USR/SBIN/SSHD", &["sshd"]),
        ("sshd-auth", &["sshd"]),
        ("/usr/sbin/notsshd", &[]),
    ] {
        let log = format!("Mar  1 10:00:00 h {program}[1]: Corrupted MAC");
        assert_eq!(matched_ids(&set, &source("s"), &log), expected, "{log}");
    }
}

#[test]
fn a_source_may_name_its_log_source_and_fields() {
    let (set, mut source) = (rules(), source("s"));
    let log = format!("{SYSMON}\n{}", r#"{"exe":"\\evil.exe","who":{"name":"root"}}"#);
    let named = |product: &str, category: Option<&str>| {
        Some(LogSource { product: Some(product.into()), category: category.map(Into::into), service: None })
    };
    source.settings.logsource = named("windows", None);
    assert_eq!(matched_ids(&set, &source, &log), ["process"]);
    source.settings.field_map =
        [("Image", "exe"), ("user", "who.name")].map(|(a, b)| (a.into(), b.into())).into();
    source.settings.logsource = named("windows", Some("image_load"));
    assert_eq!(matched_ids(&set, &source, &log), ["image"]);
    source.settings.logsource = named("shop", None);
    assert_eq!(matched_ids(&set, &source, &log), ["own"]);
    assert!(set.is_fed(set.get("own").unwrap(), &source, &[]));
    assert!(!set.is_fed(set.get("process").unwrap(), &source, &[]));
}

#[test]
fn rules_are_fed_by_what_was_recognised() {
    let (set, source) = (rules(), source("s"));
    let mut detector = Detector::new(&set, &source);
    for_each_record(SYSMON.as_bytes(), &source, |record| detector.detect(record, |_| {}));
    let fed = set.rules().iter().filter(|rule| set.is_fed(rule, &source, &detector.recognised()));
    assert_eq!(fed.map(|rule| &rule.info().id).collect::<Vec<_>>(), ["process", "windows"]);
}

#[test]
fn windows_events_in_xml_or_in_broken_json_reach_their_rules() {
    let set = rule_set(
        "title: t\nid: r\nlogsource: {product: windows, category: process_creation}\n\
         detection: {s: {CommandLine|contains: 'a&&b'}, condition: s}",
    );
    let xml = "<Event><System><EventID>4688</EventID><Channel>Security</Channel></System>\
               <EventData><Data Name='CommandLine'>a&amp;&amp;b</Data></EventData></Event>";
    let broken = r#"{"EventID":4688,"Channel":"Security","x":"C:\Windows","CommandLine":"a&&b"}"#;
    for log in [xml, &format!("Mar  1 10:00:00 h relay: {xml}"), broken] {
        assert_eq!(matched_ids(&set, &source("s"), log), ["r"], "{log}");
    }
}

#[test]
fn a_name_and_an_address_that_may_each_be_the_client_both_meet_rules_and_excuse_nothing() {
    let line = |start: &str| format!("{start} [01/Mar/2026:10:07:00 +0000] \"GET / HTTP/1.1\" 401 5\n");
    for others in ["", "localhost - -", "192.0.2.1 dana -", "192.0.2.1 - -"] {
        for user in ["-", "bob"] {
            let others = if others.is_empty() { String::new() } else { line(others).replace("401", "200") };
            let log = others + &line(&format!("a.example - 203.0.113.9 - {user}"));
            for client in ["a.example", "203.0.113.9"] {
                for test in ["", "NOT "] {
                    let set = crate::rule_set(&format!("id: r\nquery: status=401 {test}client_ip={client}"));
                    assert_eq!(
                        crate::matched_ids(&set, &crate::source("s"), &log),
                        ["r"],
                        "{test}{client}: {log}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_filter_reaches_a_rule_on_the_audit_log_only_by_naming_it() {
    for (rules, expected) in [("any", &["watch"][..]), ("[watch]", &[])] {
        let filter = format!("id: f\nfilter: {{rules: {rules}, s: {{user: mal}}, condition: not s}}");
        let set = crate::rule_set(&format!("id: watch\nsources: [_audit]\nquery: user=*\n---\n{filter}"));
        assert_eq!(crate::matched_ids(&set, &crate::source("_audit"), r#"{"user":"mal"}"#), expected);
    }
}
