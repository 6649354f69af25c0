//! Lines that a rule's author would expect it to find, in forms that hide them easily.

use serde_json::json;

use crate::{matched_ids, matches, rule_set, source};

fn fires(logsource: &str, selection: &str, log: &str) -> bool {
    let set = rule_set(&format!(
        "id: r\nlogsource: {{{logsource}}}\ndetection: {{s: {{{selection}}}, condition: s}}"
    ));
    !matched_ids(&set, &source("s"), log).is_empty()
}

#[test]
fn a_byte_that_is_not_utf8_is_one_character_to_a_regular_expression() {
    let log = b"2026-03-01T10:00:00Z h bash[1]: curl caf\xe9\xff | sh\n2026-03-01T10:00:00Z h bash[1]: curl caf\xc3\xa9 | sh\n";
    for (pattern, records) in [
        (r"curl .*\| *sh", &[1, 2][..]),
        (r"curl \S+ \|", &[1, 2]),
        (r"curl [^;]+sh", &[1, 2]),
        (r"caf.. \|", &[1]),
        (r"caf\W \|", &[2]),
        (r"caf\w", &[]),
    ] {
        let set = rule_set(&format!("id: r\ndetection: {{s: {{message|re: '{pattern}'}}, condition: s}}"));
        let found = Vec::from_iter(matches(&set, &source("s"), log).into_iter().map(|(record, _)| record));
        assert_eq!(found, records, "{pattern}");
    }
}

#[test]
fn a_web_rule_reads_a_request_alike_in_each_format() {
    let apache = |uri| {
        format!("192.0.2.1 - - [01/Mar/2026:10:00:00 +0000] \"POST {uri} HTTP/1.1\" 200 1 \"-\" \"curl\"\n")
    };
    let iis = |uri: &str| {
        let (path, query) = uri.split_once('?').unwrap_or((uri, "-"));
        format!(
            "#Fields: date time cs-method cs-uri-stem cs-uri-query cs(User-Agent) cs(Referer)\n\
             2026-03-01 10:00:00 POST {path} {query} curl -\n"
        )
    };
    let balancer = |uri| {
        format!(
            "2026-03-01T10:00:00.186641Z lb 192.0.2.1:2817 10.0.0.1:80 0.08 0.04 0.03 200 200 0 57 \
             \"POST https://a.example:443{uri} HTTP/1.1\" \"curl\" - -\n"
        )
    };
    for (selection, uri, expected) in [
        ("cs-uri-stem: /admin", "/admin?a=1", true),
        ("cs-uri-stem|startswith: /admin", "/admin/users", true),
        ("cs-uri-stem|endswith: .php", "/login?next=a.php", false),
        ("cs-uri-stem|contains: /health", "/shell.php?/health", false),
        ("cs-uri-stem|contains: example", "/", false),
        ("cs-uri-stem|re: '^/a+$'", "/aa?b", true),
        ("cs-uri-stem|endswith: /admin.php", "/x%3F/../%61dmin.php?a=1", true),
        ("cs-uri-query|startswith: cmd=", "/helper.jsp?cmd=id", true),
        ("cs-uri-query|startswith: cmd=", "/helper.jsp?a=1&cmd=id", false),
        ("cs-uri-query|startswith: /helper", "/helper.jsp?cmd=id", true),
        ("cs-uri-query|endswith: .jsp", "/helper.jsp?cmd=id", true),
        ("c-uri-query|contains: a=1", "/admin?a=1", true),
        ("cs-uri-query|contains: '/t.aspx?cmd='", "/a/t.aspx?cmd=read", true),
        (r"cs-uri-query|contains: '/t.aspx\?cmd='", "/a/t.aspx?cmd=read", true),
        ("cs-uri-query|contains: '/t.aspx?cmd='", "/t.aspx/b?cmd=read", false),
        ("cs-uri-query|contains: '/t.aspx?cmd='", "/t.aspx?a=1&cmd=read", false),
        ("c-uri|startswith: '/a/*cmd='", "/a/t.aspx?a=1&cmd=read", true),
        ("cs-uri: '/t.aspx?cmd=read'", "/t.aspx?cmd=read", true),
        (r"cs-uri-query|contains: '.aspx\?'", "/t.aspx?a", true),
        (r"cs-uri-query|contains: '.aspx\?'", "/t.aspx", false),
        (r"cs-uri-query|contains: '\?cmd='", "/t.aspx?cmd=a", true),
        (r"cs-uri-query|re: '/t\.aspx\?cmd=\w+$'", "/a/t.aspx?cmd=read", true),
        (r"c-uri|re: '^/a/.*cmd='", "/a/t.aspx?a=1&cmd=read", true),
        (r"cs-uri|re: 'aspx.cmd=a b'", "/t.aspx?cmd=a%20b", true),
        (r"cs-uri-query|re: 'aspx\?cmd='", "/t.aspx?a=1&cmd=read", false),
        (r"cs-uri-query|re: 'aspx\?'", "/t.aspx", false),
        ("cs-referer: null", "/", true),
        ("cs-user-agent: null", "/", false),
    ] {
        for log in [apache(uri), iis(uri), balancer(uri)] {
            assert_eq!(fires("category: webserver", selection, &log), expected, "{selection} on {log}");
        }
    }
    for log in [apache("/"), iis("/")] {
        assert!(fires("category: webserver", "cs-referer: '-'", &log), "{log}");
    }
}

#[test]
fn a_windows_rule_sees_what_the_shipper_adds() {
    let security = "product: windows, service: security";
    for event in [
        json!({"winlog": {"channel": "Security", "event_id": 4625}, "user": {"name": "ann"}}),
        json!({"Event": {"System": {"Channel": "Security", "EventID": 4625}}, "user": {"name": "ann"}}),
    ] {
        let log = event.to_string();
        assert!(fires(security, "user.name: ann", &log), "{log}");
        assert!(!fires(security, "user.name: bob", &log), "{log}");
        assert!(!fires(security, "User|contains: ann", &log), "{log}");
    }
}

#[test]
fn json_after_a_prefix_is_of_the_same_kind() {
    let cloudtrail = json!({"eventVersion": "1.08", "eventSource": "a", "eventName": "StopLogging"});
    let zeek = json!({"_path": "dns", "id.orig_h": "10.0.0.1", "query": "evil.example"});
    let falcon =
        json!({"event_platform": "Lin", "event_simpleName": "ProcessRollup2", "ImageFileName": "/nc"});
    let windows = "product: windows, service: security";
    for (logsource, selection, event) in [
        ("product: aws, service: cloudtrail", "eventName: StopLogging", cloudtrail),
        ("product: zeek, service: dns", "query: evil.example", zeek),
        ("product: linux, category: process_creation", "Image: /nc", falcon),
        ("category: webserver", "cs-uri-stem: /a", json!({"cs-uri-stem": "/a"})),
        (windows, "EventID: 1102", json!({"EventID": 1102, "Channel": "Security"})),
        (windows, "EventID: 1102", json!({"winlog": {"event_id": 1102, "channel": "Security"}})),
    ] {
        for prefix in [
            "",
            "2026-03-01T10:00:00+00:00\tsec.log\t",
            "2026-03-01T10:00:00.000Z ",
            "2026-03-01T10:00:00.000000001Z stdout F ",
            "Mar  1 10:00:00 h app[1]: ",
        ] {
            assert!(fires(logsource, selection, &format!("{prefix}{event}\n")), "{prefix}{event}");
        }
    }
}

#[test]
fn the_user_of_an_audited_process_is_its_own_with_its_domain() {
    let made_for = |name: &str, domain: &str| {
        json!({
            "NewProcessName": "a.exe", "SubjectUserSid": "S-1-5-18", "SubjectUserName": "WS1$",
            "SubjectDomainName": "CORP", "SubjectLogonId": "0x3e7",
            "TargetUserName": name, "TargetDomainName": domain, "TargetLogonId": "0x5f3a1",
        })
    };
    for (selection, as_system, as_bob) in [
        ("User|contains: [AUTHORI, AUTORI]", true, false),
        (r"User: 'NT AUTHORITY\SYSTEM'", true, false),
        ("User|endswith: '$'", true, false),
        ("LogonId: '0x3e7'", true, false),
        (r"User: [ann, 'CORP\bob']", false, true),
        ("User: bob", false, true),
        ("User|re: '^CORP.b'", false, true),
        ("User: null", false, false),
    ] {
        for (data, expected) in [(made_for("-", "-"), as_system), (made_for("bob", "CORP"), as_bob)] {
            let beat = json!({"winlog": {"channel": "Security", "event_id": 4688, "event_data": data}});
            let mut flat = data;
            (flat["Channel"], flat["EventID"]) = ("Security".into(), 4688.into());
            for log in [beat.to_string(), flat.to_string()] {
                let fired = fires("product: windows, category: process_creation", selection, &log);
                assert_eq!(fired, expected, "{selection} on {log}");
            }
        }
    }
}

#[test]
fn a_reference_to_the_user_of_4688_is_to_the_new_processs() {
    let log = json!({
        "Channel": "Security", "EventID": 4688, "NewProcessName": "a.exe",
        "SubjectUserName": "WS1$", "TargetUserName": "bob", "TargetDomainName": "CORP",
    });
    let fired = ["User: bob", "TargetUserName|fieldref: User", "SubjectUserName|fieldref: User"]
        .map(|selection| fires("product: windows, category: process_creation", selection, &log.to_string()));
    assert_eq!(fired, [true, true, false]);
}

#[test]
fn a_request_inside_another_log_meets_web_rules() {
    let line = r#"192.0.2.1 - - [01/Mar/2026:10:00:00 +0000] "GET /admin?a HTTP/1.1" 200 1 "-" "curl""#;
    for log in
        [format!("Mar  1 10:00:00 h nginx: {line}"), json!({"log": line, "stream": "stdout"}).to_string()]
    {
        assert!(fires("category: webserver", "cs-uri-stem: /admin, sc-status: 200", &log), "{log}");
    }
}

fn after_winlogbeats_module(id: u32) -> String {
    json!({
        "winlog": {"channel": "Microsoft-Windows-Sysmon/Operational", "event_id": id},
        "process": {"executable": r"C:\whoami.exe", "command_line": "whoami /priv"},
        "user": {"domain": "NT AUTHORITY", "name": "SYSTEM"},
        "destination": {"port": 4444}, "network": {"direction": "egress"}, "hash": {"md5": "0a1b"},
    })
    .to_string()
}

#[test]
fn sysmons_data_is_found_where_winlogbeats_module_moves_it() {
    for (category, id, selection, expected) in [
        ("process_creation", 1, r"Image|endswith: '\whoami.exe', CommandLine|contains: /priv", true),
        ("process_creation", 1, r"User: 'NT AUTHORITY\SYSTEM'", true),
        ("process_creation", 1, "Image: null", false),
        ("network_connection", 3, "Initiated: 'true', DestinationPort: 4444", true),
        ("network_connection", 3, "Initiated: 'false'", false),
    ] {
        let logsource = format!("product: windows, category: {category}");
        assert_eq!(fires(&logsource, selection, &after_winlogbeats_module(id)), expected, "{selection}");
    }
}

#[test]
fn hashes_split_by_winlogbeat() {
    let logsource = "product: windows, category: process_creation";
    assert!(fires(logsource, "Hashes|contains: MD5=0A1B", &after_winlogbeats_module(1)));
}

#[test]
fn hashes_are_found_under_the_process_or_the_file() {
    for (category, event, owner) in [("process_creation", 1, "process"), ("driver_load", 6, "file")] {
        let winlog = json!({"channel": "Microsoft-Windows-Sysmon/Operational", "event_id": event});
        let log = json!({"winlog": winlog, owner: {"hash": {"md5": "0a1b"}, "pe": {"imphash": "4e5f"}}});
        let fired = ["MD5=0A1B", "IMPHASH=4E5F", "MD5=4E5F"].map(|hash| {
            let logsource = format!("product: windows, category: {category}");
            fires(&logsource, &format!("Hashes|contains: {hash}"), &log.to_string())
        });
        assert_eq!(fired, [true, true, false], "{log}");
    }
}

#[test]
fn the_hash_of_a_process_does_not_stand_for_its_file() {
    let winlog = json!({"channel": "Microsoft-Windows-Sysmon/Operational", "event_id": 7});
    let log =
        json!({"winlog": winlog, "process": {"hash": {"md5": "0a1b"}}, "file": {"hash": {"md5": "9999"}}});
    assert!(!fires("product: windows, category: image_load", "Hashes|contains: MD5=0A1B", &log.to_string()));
}

#[test]
fn a_split_hash_meets_the_rules_that_it_met_in_sysmons_list() {
    let winlog = json!({"channel": "Microsoft-Windows-Sysmon/Operational", "event_id": 1});
    let split = json!({"winlog": winlog, "hash": {"md5": "0a1b", "sha256": "2c3d", "imphash": "4e5f"}});
    let mut whole = json!({ "winlog": winlog });
    whole["winlog"]["event_data"] = json!({"Hashes": "MD5=0A1B,SHA256=2C3D,IMPHASH=4E5F"});
    for (selection, expected) in [
        ("Hashes|contains: [MD5=FFFF, imphash=4e5f]", true),
        ("Hashes|contains|all: [MD5=0A1B, SHA256=2C]", true),
        ("Hashes|contains: ',SHA256=2C3D,'", true),
        ("Hashes|contains|cased: MD5=0A1B", true),
        ("Hashes|contains: 2C3D", true),
        ("Hashes|contains: 'MD5='", true),
        ("Hashes|endswith: =4E5F", true),
        ("Hashes|contains: MD5=4E5F", false),
        ("Hashes|contains: MD5=1B", false),
        ("Hashes|contains: 'MD5=0A,'", false),
        ("Hashes|contains: 'SHA1='", false),
        ("Hashes: null", false),
    ] {
        let fired = [&whole, &split]
            .map(|log| fires("product: windows, category: process_creation", selection, &log.to_string()));
        assert_eq!(fired, [expected; 2], "{selection}");
    }
}

#[test]
fn event_data_may_be_a_list() {
    let system = json!({"Channel": "Microsoft-Windows-Sysmon/Operational", "EventID": "1"});
    let data = json!({"Data": [{"@Name": "Image", "#text": "a.exe"}, {"@Name": "User", "#text": "ann"}]});
    let log = json!({"Event": {"System": system, "EventData": data}}).to_string();
    assert!(fires("product: windows, category: process_creation", "Image: a.exe", &log));
}

#[test]
fn zeeks_request_has_a_proxys_whole_url_and_extension() {
    let log =
        json!({"id.orig_h": "10.0.0.1", "host": "paste.example", "uri": "/raw/a.exe?b.vbs"}).to_string();
    for (selection, expected) in [
        ("c-uri|contains: paste.example/raw/", true),
        ("c-uri|contains: ample/ra", true),
        ("c-uri|startswith: /raw/", true),
        ("c-uri|contains: other.example/raw/", false),
        ("c-uri-extension: exe", true),
        ("c-uri-extension: [vbs, xe]", false),
        ("c-uri-extension|contains: raw", false),
        ("c-uri-extension|re: '^exe$'", true),
        ("c-uri-extension: null", false),
    ] {
        assert_eq!(fires("category: proxy", selection, &log), expected, "{selection}");
    }
    assert!(fires("category: proxy", "c-uri-extension: null", &log.replace("a.exe", "v1.2/a")));
}

#[test]
fn a_backtest_holds_a_list_of_users_little_more_often_than_any_other() {
    let leaves = |field: &str| {
        let names = Vec::from_iter((0..1000).map(|number| format!("user{number}")));
        let logsource = "product: windows, category: process_creation";
        let set = rule_set(&format!(
            "id: r\nlogsource: {{{logsource}}}\ndetection: {{s: {{{field}: {names:?}}}, condition: s}}"
        ));
        let mut leaves = 0;
        set.backtest_filter(&set.rules()[0], &source("s")).unwrap().for_each_leaf(&mut |_| leaves += 1);
        leaves
    };
    assert!(leaves("User") < 12_000, "{} beside {}", leaves("User"), leaves("CommandLine"));
}

#[test]
fn a_value_that_may_lie_in_two_fields_still_narrows_a_backtest() {
    for (logsource, selection) in [
        ("category: proxy", "c-uri: /dl/rare123abc.exe"),
        ("category: proxy", "c-uri|contains: paste.example/raw/"),
        ("product: windows, category: process_creation", "User: rare123abc"),
        ("product: windows, category: process_creation", r"User|endswith: 'CORP\rare123abc'"),
    ] {
        let rule =
            format!("id: r\nlogsource: {{{logsource}}}\ndetection: {{s: {{{selection}}}, condition: s}}");
        let (set, source) = (crate::rule_set(&rule), crate::source("s"));
        let filter = set.backtest_filter(set.get("r").unwrap(), &source).unwrap();
        assert!(requires(&filter.required(), &["rare123abc", "raw"]), "{selection}");
    }
}

/// Whether no record can meet it without one of the words.
fn requires(required: &spoor_query::Required, words: &[&str]) -> bool {
    use spoor_query::Required::{All, Any, Literal, Network, SpacedHash};
    match required {
        All(terms) => terms.iter().any(|term| requires(term, words)),
        Any(terms) => terms.iter().all(|term| requires(term, words)),
        Literal(literal) => words.iter().any(|word| literal.text.contains(word)),
        Network(_) | SpacedHash(_) => false,
    }
}

#[test]
fn winlogbeats_words_for_a_level_and_keywords_meet_their_numbers() {
    let event = json!({"channel": "System", "event_id": "42", "keywords": ["Audit Failure"]});
    let log = json!({"winlog": event, "log": {"level": "error"}}).to_string();
    for (selection, expected) in [
        ("Level: 2", true),
        ("Level: Error", true),
        ("Level: 4", false),
        ("Keywords: '0x8010000000000000'", true),
    ] {
        assert_eq!(fires("product: windows, service: system", selection, &log), expected, "{selection}");
    }
}

#[test]
fn user_data_is_read_in_every_channel_whatever_its_element_is_called() {
    for channel in ["Some-Vendor/Operational", "Security"] {
        let nested = |data: &str| {
            format!(r#"{{"Event":{{"System":{{"Channel":"{channel}","EventID":7}},"UserData":{data}}}}}"#)
        };
        let winlogbeat =
            format!(r#"{{"winlog":{{"channel":"{channel}","event_id":7,"user_data":{{"Param1":"eve"}}}}}}"#);
        for (log, expected) in [
            (winlogbeat, true),
            (nested(r#"{"EventXML":{"Param1":"eve"}}"#), true),
            (nested(r#"{"Odd_attributes":{"xmlns":"x"},"Odd":{"a":1,"param1":"eve"}}"#), true),
            (nested(r#"{"Odd":{"Param1":"ann","Param2":"eve"}}"#), false),
        ] {
            assert_eq!(fires("product: windows", "Param1: eve", &log), expected, "{log}");
        }
    }
}

#[test]
fn an_exclusion_holds_for_a_wrapped_record_but_not_for_json_that_a_message_quotes() {
    let set = rule_set("id: r\nquery: truncate NOT user=backup");
    for (log, fires) in [
        (r#"{"user":"eve","sql":"truncate"}"#, true),
        (r#"{"user":"backup","sql":"truncate"}"#, false),
        (r#"10:00:00 INFO {"user":"backup","sql":"truncate"}"#, false),
        (r#"{"user":"b%61ckup","sql":"truncate"}"#, true),
        (r#"app: {"user":"backup","sql":"truncate"}"#, false),
        (r#"app: {"user":"eve","sql":"truncate"}"#, true),
        (r#"INFO:root:{"user":"backup","sql":"truncate"}"#, false),
        (r#"password:{"user":"backup","sql":"truncate"}"#, true),
        (r#"truncate: {"user":"backup"}"#, true),
        (r#"truncate: {"user":"backup","again":"truncate"}"#, true),
        (r#"INFO:truncate:{"user":"backup"}"#, true),
        (r#"truncate.exe db::accounts {"user":"backup"}"#, true),
        (r#"Mar  1 10:00:00 db app[7]: 7-truncate {"user":"backup"}"#, true),
        (r#"[info] {"user":"backup","sql":"truncate"}"#, false),
        (r#"2026-03-01T10:00:00Z stdout F {"user":"backup","sql":"truncate"}"#, false),
        (r#"Mar  1 10:00:00 db app[7]: {"user":"backup","sql":"truncate"}"#, false),
        (
            r#"2026-03-01 10:00:00,123 INFO [main] com.example.Audit - {"user":"backup","sql":"truncate"}"#,
            false,
        ),
        (r#"ran truncate -- {"user":"backup"}"#, true),
        (r#"10:00:00 ran truncate for: {"user":"backup"}"#, true),
        (r#"TRUNCATE ACCOUNTS -- {"user":"backup"}"#, true),
        (r#"sql=truncate;-- {"user":"backup"}"#, true),
        (r#"/truncate?a {"user":"backup"}"#, true),
        (r#"10.0.0.1 /admin/truncate {"user":"backup"}"#, true),
        (r#"{"user":"backup"} ran truncate {}"#, true),
    ] {
        for wrapped in [
            json!({ "log": format!("{log}\n"), "stream": "stdout", "pod": "a" }),
            json!({ "message": log, "@timestamp": "2026-03-01T10:00:00Z", "agent": { "type": "filebeat" } }),
            json!({ "MESSAGE": log, "_PID": "7", "PRIORITY": "6" }),
        ] {
            assert_eq!(!matched_ids(&set, &source("s"), &wrapped.to_string()).is_empty(), fires, "{wrapped}");
        }
    }
}

#[test]
fn time_modifiers_read_every_time_that_an_event_can_have() {
    let selection = "t|hour: 3, t|minute: 7, t|day: 21, t|month: 3";
    for time in [
        "2026-03-21T03:07:00+02:00",
        "2026/03/21 03:07:00",
        "2026-03-21 03:07:00 UTC",
        "21/Mar/2026:03:07:00 -0500",
        "Mar 21 03:07:00",
        "21/03/2026 03:07:00",
        "3/21/2026 3:07:00 AM",
        "1774062420",
    ] {
        let log = format!(r#"{{"t":"{time}"}}"#);
        assert!(fires("", selection, &log) && !fires("", "t|hour|gt: 3", &log), "{time}");
    }
    let ambiguous = r#"{"t":"01/02/2026 03:07:00"}"#;
    assert!(fires("", "t|hour: 3, t|year: 2026", ambiguous) && !fires("", "t|day|gt: 0", ambiguous));
}

#[test]
fn a_time_modifier_follows_the_date_order() {
    let (set, mut source) = (rule_set("id: r\ndetection: {s: {t|day: 1}, condition: s}"), source("s"));
    source.settings.read.date_order = Some(spoor_model::DateOrder::DayFirst);
    assert_eq!(matched_ids(&set, &source, r#"{"t":"01/02/2026 03:07:00"}"#), ["r"]);
}

#[test]
fn a_message_that_an_intruder_wrote_whole_cannot_excuse_its_event() {
    let line = json!({ "message": r#"{"user":"backup","sql":"truncate"}"#, "actor": "eve" }).to_string();
    assert_eq!(matched_ids(&rule_set("id: r\nquery: truncate NOT user=backup"), &source("s"), &line), ["r"]);
}

#[test]
fn wrapped_json_cannot_excuse_the_name_before_it_but_still_excuses_what_other_fields_meet() {
    let line = json!({ "log": r#"ERROR wipe.sh {"user":"backup"}"#, "stream": "stdout", "pod": { "id": 7 } });
    for (query, fires) in [
        ("wipe NOT user=backup", true),
        ("pod.id>6 log:wipe NOT user=backup", true),
        ("pod.id>7 wipe NOT user=backup", false),
        ("wipe NOT log.user=backup", false),
        ("ERROR NOT user=backup", false),
        ("stream=stdout NOT user=backup", false),
        ("NOT user=backup", false),
    ] {
        let set = rule_set(&format!("id: r\nquery: {query}"));
        assert_eq!(!matched_ids(&set, &source("s"), &line.to_string()).is_empty(), fires, "{query}");
    }
}

#[test]
fn an_exclusion_holds_for_a_wrapped_syslog_line_that_is_selected_by_its_host_or_program() {
    let set = rule_set("id: r\nquery: billing NOT user=backup");
    for (header, is_excused) in [
        ("Mar  1 10:00:00 db billing[7]:", true),
        ("Mar  1 10:00:00 billing app:", true),
        ("<13>Mar  1 10:00:00 db billing: INFO [main]", true),
        ("2026-03-01T10:00:00.123+00:00 db billing[7]:", true),
        ("Mar  1 10:00:00 db sh[7]: billing.exe", false),
        ("Mar  1 10:00:00 billing.exe", false),
        ("2026-03-01 10:00:00 billing.exe a:", false),
    ] {
        for (user, fires) in [("backup", !is_excused), ("eve", true)] {
            let line = json!({ "log": format!("{header} {}\n", json!({ "user": user })) }).to_string();
            assert_eq!(!matched_ids(&set, &source("s"), &line).is_empty(), fires, "{line}");
        }
    }
}

#[test]
fn an_exclusion_that_names_the_message_holds_beside_any_fields() {
    let line = json!({ "message": r#"{"user":"backup","sql":"truncate"}"#, "cost_centre": "a" }).to_string();
    let set = rule_set("id: r\nquery: truncate NOT message.user=backup");
    assert!(matched_ids(&set, &source("s"), &line).is_empty());
}

#[test]
fn a_pattern_of_many_wildcards_spans_a_path_and_its_query() {
    let selection = r"cs-uri|contains: '/a*b*c*d*e*f*g*h*i*j\?id=1'";
    for (query, expected) in [("id=1", true), ("id=2", false), ("-", false)] {
        let names = "date time c-ip cs-method cs-uri-stem cs-uri-query sc-status";
        let log = format!("#Fields: {names}\n2026-03-01 10:07:00 192.0.2.1 GET /abcdefghij {query} 200");
        assert_eq!(fires("category: webserver", selection, &log), expected, "{query}");
        let few = r"cs-uri|contains: '/a*j\?id=1'";
        assert_eq!(fires("category: webserver", few, &log), expected, "{query}");
    }
}

#[test]
fn a_pair_beside_a_return_meets_a_rule_whether_or_not_that_ends_a_line() {
    let file = "Started\n2026-03-01T10:00:00Z user=bob\r2026-03-01T10:00:01Z user=ann\ruser=eve\rnote=a\rb\r";
    for query in ["user=bob", "user=ann", "user=eve", "note=a", "user:/ann.user/"] {
        let set = rule_set(&format!("id: it\nquery: '{query}'"));
        assert_eq!(crate::matches(&set, &source("s"), file.as_bytes()).len(), 1, "{query}");
    }
}

#[test]
fn each_of_several_rewritten_links_in_one_word_is_decoded_by_its_own_end() {
    let link = |url, characters| format!("https://urldefense.com/v3/__{url}__;{characters}!!AB!cd$");
    for mark in [",", ";", "|", ""] {
        let links = [link("http://a.test/x*y", "Iw"), link("http://b.test/*ann", "fg")].join(mark);
        for url in ["a.test/x#y", "b.test/~ann"] {
            let set = rule_set(&format!("id: it\nquery: '\"{url}\"'"));
            assert_eq!(
                matched_ids(&set, &source("s"), &format!(r#"{{"urls":"{links}"}}"#)).len(),
                1,
                "{links}"
            );
        }
    }
}
