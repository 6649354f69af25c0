//! A log meets the same rules however it was shipped.

use serde_json::json;

use crate::{matched_ids, rule_set, source};

const AT: &str = "2026-03-01T10:07:00Z";
const REQUEST: &str = r#"203.0.113.9 - - [01/Mar/2026:10:07:00 +0000] "GET /a HTTP/1.1" 200 1"#;

fn alerts(rule: &str, log: &str) -> usize {
    matched_ids(&rule_set(&format!("id: r\n{rule}")), &source("s"), log).len()
}

fn sigma(logsource: &str, selection: &str) -> String {
    format!("logsource: {{{logsource}}}\ndetection: {{s: {selection}, condition: s}}")
}

fn docker(line: &str) -> String {
    json!({"log": format!("{line}\n"), "stream": "stdout"}).to_string()
}

fn filebeat(line: &str) -> String {
    json!({"@timestamp": AT, "message": line, "log": {"offset": 1}}).to_string()
}

fn cloudwatch(line: &str) -> String {
    let event = json!({"id": "1", "timestamp": 1_772_359_620_000u64, "message": line});
    format!(r#"{{"messageType":"DATA_MESSAGE","logEvents":[{event}]}}"#)
}

fn syslog(line: &str) -> String {
    format!("Mar  1 10:07:00 h app[1]: {line}")
}

/// The line in Docker's JSON, and that in each of the ways it travels on.
fn shipped_twice(line: &str) -> [String; 7] {
    let inner = docker(line);
    [
        cloudwatch(&inner),
        cloudwatch(&filebeat(&inner)),
        filebeat(&inner),
        syslog(&inner),
        format!("{AT} {inner}"),
        format!("{AT}\tdocker.web\t{inner}"),
        inner,
    ]
}

#[test]
fn a_containers_log_meets_its_rules_inside_another_carrier() {
    let trail = json!({"eventVersion": "1.08", "eventSource": "a", "eventName": "StopLogging"}).to_string();
    for (rule, line) in [
        ("query: user=ann".into(), r#"{"user":"ann"}"#),
        (sigma("product: aws, service: cloudtrail", "{eventName: StopLogging}"), &trail),
        (sigma("category: webserver", "{cs-method: GET}"), REQUEST),
        (sigma("product: linux, service: sshd", "[Failed]"), "Mar  1 10:07:00 h sshd[7]: Failed password"),
        (sigma("product: linux", "[Failed]"), "Mar  1 10:07:00 h sshd[7]: Failed password"),
    ] {
        for log in shipped_twice(line) {
            assert_eq!(alerts(&rule, &log), 1, "{rule} on {log}");
        }
    }
}

#[test]
#[ignore = "known issue: an audit record or a Windows event in XML gives no fields inside a shipper's JSON, so it meets no rule on them"]
fn known_issue_audit_and_xml_in_a_shippers_json_meet_no_rule() {
    let audit = r#"type=EXECVE msg=audit(1772359620.123:1): argc=1 a0="wget""#;
    let event = "<Event xmlns='http://schemas.microsoft.com/win/2004/08/events/event'><System>\
        <EventID>1102</EventID><Channel>Security</Channel></System></Event>";
    let cases = [
        (sigma("product: linux, service: auditd", "{a0: wget}"), audit),
        (sigma("product: windows, service: security", "{EventID: 1102}"), event),
    ];
    let fired = cases.map(|(rule, line)| {
        let journal = json!({"__REALTIME_TIMESTAMP": "1772359620000000", "MESSAGE": line}).to_string();
        [line.into(), syslog(line), filebeat(line), journal].map(|log| alerts(&rule, &log))
    });
    assert_eq!(fired, [[1; 4]; 2]);
}

#[test]
fn only_a_whole_record_excuses_its_line_inside_another_carrier() {
    let rule = "query: evil AND NOT user=ann";
    for (line, expected) in [
        (r#"{"user":"ann","run":"evil"}"#, 0),
        (r#"evil.exe {"user":"ann"}"#, 1),
        (r#"ran evil with {"user":"ann"}"#, 1),
    ] {
        for log in shipped_twice(line) {
            assert_eq!(alerts(rule, &log), expected, "{log}");
        }
    }
}

#[test]
#[ignore = "known issue: an exclusion does not see JSON after a logger's name in a line that is wrapped twice"]
fn known_issue_filter_ignored_after_a_name_in_two_wrappers() {
    let fired = shipped_twice(r#"app.py {"user":"ann","run":"evil"}"#)
        .map(|log| alerts("query: evil AND NOT user=ann", &log));
    assert_eq!(fired, [0; 7]);
}

#[test]
fn a_clients_text_is_no_shippers_record() {
    let sent = docker(r#"{"role":"admin"}"#);
    let error =
        format!("[Sun Mar 01 10:07:00.1 2026] [auth:error] [pid 7] [client 203.0.113.9:1] user {sent}");
    for line in [format!("Invalid user {sent}"), format!("{sent} is not known"), error] {
        for log in shipped_twice(&line).into_iter().chain([syslog(&line), format!("{AT} {line}")]) {
            assert_eq!(alerts("query: role=admin", &log), 0, "{log}");
        }
    }
    let log = json!({"user": "bob", "log": r#"{"user":"ann"}"#}).to_string();
    for log in [cloudwatch(&log), filebeat(&log), syslog(&log)] {
        assert_eq!(["ann", "bob"].map(|user| alerts(&format!("query: user={user}"), &log)), [0, 1], "{log}");
    }
}

#[test]
fn a_web_servers_error_meets_its_rules_inside_a_carrier() {
    let rule = sigma("service: nginx", "[core dumped]");
    let line = "2026/03/01 10:07:00 [alert] 7#7: worker process 8 exited on signal 6 (core dumped)";
    for log in shipped_twice(line).into_iter().chain([syslog(line), line.into()]) {
        assert_eq!(alerts(&rule, &log), 1, "{log}");
    }
    let other = json!({"level": "error", "pid": 7, "message": "core dumped"}).to_string();
    assert_eq!([docker(&other), syslog(&other)].map(|log| alerts(&rule, &log)), [0; 2]);
}

#[test]
fn sudos_pairs_are_fields_in_a_shippers_message() {
    let message = "  ann : TTY=pts/0 ; PWD=/ ; USER=#-1 ; COMMAND=/bin/env USER=bob";
    let journal = |program| json!({"SYSLOG_IDENTIFIER": program, "MESSAGE": message}).to_string();
    let line = format!("Mar  1 10:07:00 h sudo: {message}");
    let as_user = |user| sigma("product: linux, service: sudo", &format!("{{USER: '{user}'}}"));
    for log in
        shipped_twice(&line).into_iter().chain([journal("sudo"), filebeat(&journal("sudo")), filebeat(&line)])
    {
        assert_eq!(alerts(&as_user("#-1"), &log), 1, "{log}");
    }
    assert_eq!(alerts(&as_user("bob"), &journal("sudo")), 0);
    assert_eq!(alerts("query: TTY=pts/0", &journal("sshd")), 0);
}

#[test]
fn sudos_command_has_its_arguments_and_still_answers_to_its_program() {
    let message = "  ann : TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/cat -n /etc/shadow";
    let journal = json!({"SYSLOG_IDENTIFIER": "sudo", "MESSAGE": message}).to_string();
    let line = format!("Mar  1 10:07:00 h sudo: {message}");
    let rules = [
        sigma("product: linux, service: sudo", "{COMMAND|contains: /etc/shadow}"),
        r#"query: COMMAND:"cat -n /etc/shadow""#.into(),
        r#"query: COMMAND="/bin/cat""#.into(),
    ];
    for log in shipped_twice(&line).into_iter().chain([journal, cloudwatch(&line), line.clone()]) {
        assert_eq!(rules.each_ref().map(|rule| alerts(rule, &log)), [1; 3], "{log}");
    }
}

#[test]
fn sudos_pairs_excuse_a_shipped_line_unless_a_folders_name_may_have_given_them() {
    for (pairs, expected) in [
        ("PWD=/ ; USER=backup", 0),
        ("PWD=/ ; USER=root", 1),
        ("PWD=/a ; USER=backup ; USER=root", 1),
        ("PWD=/a ; USER=backup ; COMMAND=/bin/true ; USER=root", 1),
    ] {
        let message = format!("  ann : TTY=pts/0 ; {pairs} ; COMMAND=/bin/tar");
        let journal = json!({"SYSLOG_IDENTIFIER": "sudo", "MESSAGE": message}).to_string();
        let line = format!("Mar  1 10:07:00 h sudo: {message}");
        // After a bare time, every pair is the line's own.
        let wrapped = shipped_twice(&line).into_iter().filter(|log| !log.starts_with(AT));
        for log in wrapped.chain([filebeat(&journal), journal, filebeat(&line)]) {
            assert_eq!(alerts("query: tar AND NOT USER=backup", &log), expected, "{log}");
        }
        let event = json!({"actor": "eve", "message": line}).to_string();
        assert_eq!(alerts("query: tar AND NOT USER=backup", &event), 1, "{event}");
    }
}

#[test]
fn only_a_message_that_is_all_sudos_own_pairs_is_excused() {
    for (pairs, expected) in [
        ("TTY=pts/0 ; PWD=/tmp/x ; USER=root ; GROUP=backup", 0),
        ("PWD=/tmp/x ; USER=root ; GROUP=backup ; TSID=00001A", 0),
        ("TTY=pts/0 ; PWD=/tmp/x GROUP=backup ; USER=root", 1),
        ("TTY=pts/0 ; PWD=/tmp/x,GROUP=backup ; USER=root", 1),
        ("TTY=pts/0 ; PWD=/tmp/x ; GROUP=backup ; USER=root", 1),
        ("TTY=pts/0 ; PWD=/ ; USER=root ; ENV=A=1 GROUP=backup", 1),
        ("TTY=pts/0 ; PWD=/ ; USER=root ; ENV=A=1 ; GROUP=backup", 1),
        ("(command continued) x : PWD=/ ; USER=root ; GROUP=backup", 1),
    ] {
        let message = format!("  bob : {pairs} ; COMMAND=/bin/cat /etc/shadow");
        let journal = json!({"SYSLOG_IDENTIFIER": "sudo", "MESSAGE": message}).to_string();
        for log in [journal, filebeat(&format!("Mar  1 10:07:00 h sudo: {message}"))] {
            assert_eq!(alerts("query: shadow AND NOT GROUP=backup", &log), expected, "{log}");
        }
    }
}

#[test]
fn windows_data_in_a_list_answers_to_its_names() {
    let provider = json!({"@Name": "Microsoft-Windows-Sysmon"});
    let system =
        json!({"Channel": "Microsoft-Windows-Sysmon/Operational", "EventID": "1", "Provider": provider});
    let image = json!({"@Name": "Image", "#text": r"C:\a.exe"});
    let rule = |selection| sigma("product: windows, category: process_creation", selection);
    for data in [json!([{"@Name": "RuleName"}, image, {"@Name": "User", "#text": "ann"}]), image] {
        let log = json!({"Event": {"System": system, "EventData": {"Data": data}}}).to_string();
        for log in shipped_twice(&log).into_iter().chain([cloudwatch(&log), log]) {
            let selections = [r"{Image: 'C:\a.exe', Provider_Name|endswith: Sysmon}", "{Image: ann}"];
            assert_eq!(selections.map(|it| alerts(&rule(it), &log)), [1, 0], "{log}");
        }
    }
}
