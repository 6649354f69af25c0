//! Rules that are written for a vendor's own log meet the same events in OCSF.

use serde_json::{Value, json};
use spoor_rules::Detector;

use crate::security_lake::{Version, delivered};
use crate::{for_each_record, matched_ids, matches, rule_set, source};

/// A selection, the members of an event that meets it, and those of one that does not.
const CLOUDTRAIL: &[[&str; 3]] = &[
    ["errorCode: null", r#""readOnly":true"#, r#""errorCode":"AccessDenied""#],
    ["responseElements: null", r#""readOnly":true,"responseElements":null"#, r#""responseElements":{"a":1}"#],
    [
        "requestParameters: null",
        r#""readOnly":true,"requestParameters":null"#,
        r#""requestParameters":{"a":1}"#,
    ],
    [
        "requestParameters: null",
        r#""readOnly":true"#,
        r#""readOnly":true,"requestParameters":{"userName":"ann"}"#,
    ],
    ["eventTime|hour: 3", r#""eventTime":"2026-03-04T03:00:00Z""#, r#""readOnly":true"#],
    ["errorMessage|contains: '*'", r#""errorMessage":"no""#, r#""readOnly":true"#],
    ["status: success", r#""readOnly":true"#, r#""errorCode":"AccessDenied""#],
    ["readOnly: false", r#""readOnly":false"#, r#""readOnly":true"#],
    ["eventType: AwsServiceEvent", r#""eventType":"AwsServiceEvent""#, r#""eventType":"AwsApiCall""#],
    ["sourceIPAddress: AWS Internal", r#""sourceIPAddress":"AWS Internal""#, r#""sourceIPAddress":"::1""#],
    [
        "sourceIPAddress|cidr: 10.0.0.0/8",
        r#""sourceIPAddress":"10.1.2.3""#,
        r#""sourceIPAddress":"11.1.2.3""#,
    ],
    [
        "additionalEventData.MFAUsed: 'NO'",
        r#""additionalEventData":{"MFAUsed":"No"}"#,
        r#""additionalEventData":{"MFAUsed":"Yes","MobileVersion":"No"}"#,
    ],
    [
        "responseElements.ConsoleLogin: Failure",
        r#""responseElements":{"ConsoleLogin":"Failure"}"#,
        r#""responseElements":{"ConsoleLogin":"Success"}"#,
    ],
    [
        "userIdentity.arn|endswith: eve",
        r#""userIdentity":{"arn":"user/eve","principalId":"A:ann"}"#,
        r#""userIdentity":{"arn":"user/ann","principalId":"A:eve"}"#,
    ],
    [
        "userIdentity.sessionContext.sessionIssuer.type: Role",
        r#""userIdentity":{"sessionContext":{"sessionIssuer":{"type":"Role"}}}"#,
        r#""userIdentity":{"type":"Role"}"#,
    ],
    [
        "userIdentity.userName|fieldref: requestParameters.userName",
        r#""userIdentity":{"userName":"ann"},"requestParameters":{"userName":"ann"}"#,
        r#""userIdentity":{"userName":"eve"},"requestParameters":{"userName":"ann"}"#,
    ],
    [
        "requestParameters.enable: 'false'",
        r#""requestParameters":{"enable":false}"#,
        r#""requestParameters":{"enable":true}"#,
    ],
    [
        "requestParameters|contains: GetObject",
        r#""requestParameters":{"policy":"{\"Action\":\"s3:GetObject\"}"}"#,
        r#""requestParameters":{"policy":"{\"Action\":\"s3:PutObject\"}"}"#,
    ],
    [
        "requestParameters.layers|contains: '*'",
        r#""requestParameters":{"layers":["a"]}"#,
        r#""requestParameters":{"b":1}"#,
    ],
    [
        "requestParameters.rules.items.port: 22",
        r#""requestParameters":{"rules":{"items":[{"port":80},{"port":22},{"port":443}]}}"#,
        r#""requestParameters":{"rules":{"items":[{"port":122},{"port":2222}]}}"#,
    ],
    [
        "requestParameters.rules.items.ranges.items.cidr: 0.0.0.0/0",
        r#""requestParameters":{"rules":{"items":[{"ranges":{"items":[{"cidr":"a"},{"cidr":"0.0.0.0/0"}]}}]}}"#,
        r#""requestParameters":{"rules":{"items":[{"ranges":{"items":[{"cidr":"10.0.0.0/0"}]}}]}}"#,
    ],
    [
        "requestParameters.hosts.ip|cidr: 10.0.0.0/8",
        r#""requestParameters":{"hosts":[{"ip":"11.0.0.1"},{"ip":"10.0.0.1"}]}"#,
        r#""requestParameters":{"hosts":[{"ip":"11.0.0.1"},{"ip":"110.0.0.1"}]}"#,
    ],
    [
        "requestParameters.users.name|re: '^ro+t$'",
        r#""requestParameters":{"users":[{"name":"ann"},{"name":"root"},{"name":"bob"}]}"#,
        r#""requestParameters":{"users":[{"name":"groot"},{"name":"roots"}]}"#,
    ],
    [
        "resources.ARN|startswith: key/",
        r#""resources":[{"ARN":"bucket/a"},{"ARN":"key/b"}]"#,
        r#""resources":[{"ARN":"bucket/key/a"}]"#,
    ],
];

fn event(members: &str) -> Value {
    let head =
        r#""eventTime":"2026-03-04T10:00:00Z","eventSource":"iam.amazonaws.com","eventName":"ConsoleLogin""#;
    format!("{{{head},{members}}}").parse().unwrap()
}

/// As CloudTrail writes them, and as each version of Security Lake does.
fn in_each_form(events: &[Value]) -> [Vec<u8>; 3] {
    [
        json!({ "Records": events }).to_string().into(),
        delivered(events, Version::First),
        delivered(events, Version::Second),
    ]
}

fn rule(logsource: &str, selection: &str, condition: &str) -> String {
    format!(
        "id: r\ntitle: r\nlogsource: {{{logsource}}}\ndetection:\n  it: {{{selection}}}\n  condition: {condition}\n"
    )
}

#[test]
fn a_selection_and_an_exclusion_hold_for_the_same_events_in_each_form() {
    let mut wrong = Vec::new();
    for [selection, meets, misses] in CLOUDTRAIL {
        for (condition, record) in [("it", 1), ("not it", 2)] {
            let set = rule_set(&rule("product: aws, service: cloudtrail", selection, condition));
            let found =
                in_each_form(&[event(meets), event(misses)]).map(|it| matches(&set, &source("s"), &it));
            if found.iter().any(|it| *it != [(record, "r".to_owned())]) {
                wrong.push(format!("{condition} {selection}: {found:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_policy_that_is_now_quoted_twice_still_meets_its_rule() {
    let set = rule_set(&rule("product: aws", r#"requestParameters|contains: '"s3:GetObject"'"#, "it"));
    for file in in_each_form(&[event(r#""requestParameters":{"policy":"{\"Action\":\"s3:GetObject\"}"}"#)]) {
        assert_eq!(matches(&set, &source("s"), &file).len(), 1);
    }
}

#[test]
fn events_have_the_same_time_and_are_counted_alike_in_each_form() {
    let set = rule_set(
        "id: r\nlogsource: {product: aws}\nwindow: 5m\n\
         query: 'eventName=* | stats distinct(resources.ARN) as n by userIdentity.arn, sourceIPAddress | where n >= 2'",
    );
    let event = event(
        r#""userIdentity":{"arn":"user/eve","principalId":"A"},"sourceIPAddress":"10.1.2.3",
           "resources":[{"ARN":"a"},{"ARN":"b"}],"requestParameters":{"@timestamp":"2020-01-01T00:00:00Z"}"#,
    );
    let [raw, first, second] = in_each_form(&[event]).map(|file| {
        let (mut detector, mut counted) = (Detector::new(&set, &source("s")), Vec::new());
        for_each_record(&file, &source("s"), |record| {
            detector.detect(record, |it| counted.push((record.time(), it.is_time_guessed, it.tallies)));
        });
        counted
    });
    assert_eq!(raw[0].2.len(), 1);
    assert_eq!([&first, &second], [&raw, &raw]);
}

#[test]
fn requests_lookups_and_kubernetes_events_meet_the_rules_of_their_kind() {
    let eks = r#""class_uid":6003,"metadata":{"product":{"name":"Amazon EKS"}},"api":{"operation":"create"}"#;
    let host_paths = format!(r#"{eks},"unmapped":{{"requestObject.spec.volumes[].hostPath.path":"/tmp,X"}}"#);
    let resource = format!(r#"{eks},"resources":[{{"type":"X"}}]"#);
    for (logsource, selection, members, [meets, misses]) in [
        ("product: kubernetes, service: audit", "verb: create, hostPath: /", &*host_paths, ["/", "/var"]),
        (
            "product: kubernetes",
            "objectRef.resource: pods, objectRef.subresource: exec",
            &resource,
            ["pods/exec", "pods"],
        ),
        (
            "category: webserver",
            "cs-method: GET, cs-uri-query|contains: '/a.php?cmd='",
            r#""class_uid":4002,"http_request":{"http_method":"GET","url":{"path":"/a.php"},"args":"X"}"#,
            ["cmd=id", "a=1"],
        ),
        (
            "category: webserver",
            "cs-cookie|contains: jndi",
            r#""class_uid":4002,"http_request":{"http_headers":[{"name":"X","value":"${jndi:a}"}]}"#,
            ["cookie", "accept"],
        ),
        (
            "category: webserver",
            "cs-uri-stem: /a.php, cs-uri-query|contains: '/a.php?cmd='",
            r#""class_uid":4002.0,"http_request":{"url":{"url_string":"https://shop.example/a.php?X"}}"#,
            ["cmd=id", "a=1"],
        ),
        (
            "category: webserver",
            "cs-user-agent: sqlmap",
            r#""class_uid":4002,"http_request":{"http_headers":[{"name":"X","value":"sqlmap"}]}"#,
            ["User-Agent", "accept"],
        ),
        (
            "category: webserver",
            "cs-method: GET, sc-status: 200, cs-referer: null, cs-user-agent: sqlmap, cs-uri-query|contains: 'php?cmd='",
            r#""cs_method":"GET","sc_status":"200","cs_Referer":"-","cs_User_Agent":"sqlmap","cs_uri_stem":"/a.php","cs_uri_query":"X""#,
            ["cmd=id", "-"],
        ),
        (
            "product: windows, category: process_creation",
            "Image: a.exe",
            r#""Channel":"Security","EventID":X,"NewProcessName":"a.exe""#,
            ["4688.0", "4688.5"],
        ),
        (
            "category: dns",
            "query|endswith: .evil.example",
            r#""query_timestamp":"2026-03-04T10:00:00Z","query_type":"A","query_name":"X""#,
            ["a.evil.example.", "a.evil.example.org."],
        ),
        (
            "category: dns",
            "query|endswith: .evil.example",
            r#""class_uid":4003,"query":{"hostname":"X"}"#,
            ["a.evil.example.", "a.evil.example.org."],
        ),
        (
            "product: aws",
            "eventName: StopLogging, actor.user.name: eve",
            r#""class_uid":6003,"api":{"operation":"StopLogging","service":{"name":"X"}},"actor":{"user":{"name":"eve"}}"#,
            ["cloudtrail.amazonaws.com", "logging.googleapis.com"],
        ),
    ] {
        let set = rule_set(&rule(logsource, selection, "it"));
        let count =
            |value| matched_ids(&set, &source("s"), &format!("{{{}}}", members.replace('X', value))).len();
        assert_eq!([meets, misses].map(count), [1, 0], "{selection}");
    }
}

#[test]
fn a_comparison_meets_each_item_of_a_joined_list_as_in_the_original() {
    const NUMBERS: [f64; 14] =
        [-101.0, -100.0, -0.5, 0.0, 0.05, 0.5, 0.55, 9.0, 99.0, 100.0, 100.01, 101.0, 190.0, 1000.0];
    for modifier in ["gt", "gte", "lt", "lte"] {
        for bound in NUMBERS {
            let set = rule_set(&rule(
                "product: aws",
                &format!("requestParameters.rules.port|{modifier}: {bound}"),
                "it",
            ));
            let other = if modifier.starts_with('g') { -5000 } else { 5000 };
            for port in NUMBERS {
                let holds =
                    if port == bound { modifier.ends_with('e') } else { (port > bound) == (other < 0) };
                let rules = json!({"rules": [{"port": other}, {"port": port}, {"port": other}]});
                for file in in_each_form(&[event(&format!(r#""requestParameters":{rules}"#))]) {
                    assert_eq!(
                        matches(&set, &source("s"), &file).len(),
                        usize::from(holds),
                        "{port} {modifier} {bound}"
                    );
                }
            }
        }
    }
}

#[test]
fn lists_are_followed_to_any_depth() {
    let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    for (depth, test) in [(5, ": x"), (6, ": x"), (7, "|gt: 4"), (12, "|startswith: x")] {
        let path = names[..depth].join(".");
        let set = rule_set(&rule("product: aws", &format!("requestParameters.{path}{test}"), "it"));
        for lists in (0..1 << depth).step_by(if depth > 7 { 37 } else { 1 }) {
            for (value, count) in [(if depth == 7 { "5" } else { "x" }, 1), ("3", 0)] {
                let nested = (0..depth).rev().fold([json!("1"), json!(value)], |[other, it], at| {
                    let both =
                        if lists >> at & 1 == 1 { [json!([other]), json!([other, it])] } else { [other, it] };
                    both.map(|it| json!({names[at]: it}))
                });
                for file in in_each_form(&[event(&format!(r#""requestParameters":{}"#, nested[1]))]) {
                    assert_eq!(matches(&set, &source("s"), &file).len(), count, "{}", nested[1]);
                }
            }
        }
    }
}

#[test]
fn a_test_of_the_event_times_text_meets_the_lakes_number() {
    for (test, count) in [
        ("|startswith: '2026-03'", 1),
        (": '2026-03-04T03:00:07Z'", 1),
        ("|contains: 't03:'", 1),
        ("|re: 'T0[0-5]:'", 1),
        ("|startswith: '2026-04'", 0),
    ] {
        for (condition, count) in [("it", count), ("not it", 1 - count)] {
            let set = rule_set(&rule("product: aws", &format!("eventTime{test}"), condition));
            for file in in_each_form(&[event(r#""eventTime":"2026-03-04T03:00:07Z""#)]) {
                assert_eq!(matches(&set, &source("s"), &file).len(), count, "{condition}: {test}");
            }
        }
    }
}

#[test]
fn a_list_and_a_value_with_a_comma_are_one_row_of_the_lake_which_meets_the_rules_of_both() {
    let [of_two, of_one] = [r#"["a","b"]"#, r#"["a,b"]"#]
        .map(|it| in_each_form(&[event(&format!(r#""additionalEventData":{{"x":{it}}}"#))]));
    let alike = Vec::from_iter(of_two.into_iter().zip(of_one).filter(|(a, b)| a == b));
    assert!(!alike.is_empty());
    for value in ["b", "a,b"] {
        let set = rule_set(&rule("product: aws", &format!("additionalEventData.x: '{value}'"), "it"));
        assert!(alike.iter().all(|(file, _)| matches(&set, &source("s"), file).len() == 1), "{value}");
    }
}
