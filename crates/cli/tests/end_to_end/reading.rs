//! Records and times of files as vendors write them, and what a few stray times cost.

use std::io::Write;

use serde_json::{Value, json};

use crate::user::{User, eventually};
use crate::{assert_answers, scan, start_cluster};

pub fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn records_asides_and_times_equal_the_oracles() {
    let scratch = tempfile::tempdir().unwrap();
    let event = |n| {
        format!(
            "<Event>\n <System><EventID>4625</EventID><TimeCreated SystemTime='2026-03-01T10:00:{n:02}Z'/></System>\n \
             <EventData><Data Name='user'>ann</Data><Data Name='run'>a&amp;b 192.0.2.{n}</Data></EventData>\n</Event>"
        )
    };
    let counted = |n| format!("<13>1 - host app - - - from 192.0.2.{n}");
    let trace = |n: usize| {
        let frames = "\tat app.Pay.send(Pay.java)\n".repeat(n * 9);
        format!(
            "2026-03-01 13:{n:02}:00,5{n:02} MSK failed\napp.Refused: by 192.0.2.{n}\n{frames}end of trace\n"
        )
    };
    let vendor = |n: u64| {
        let year = [2026, 2026, 2026, 2099, 2026, 2026, 2026, 1970][n as usize % 8];
        let seen =
            json!({ "expires": "2030-01-01T00:00:00Z", "sentTime": format!("{year}-03-01T10:00:{n:02}Z") });
        format!("{}\n", json!({ "user": "ann", "ip": format!("192.0.2.{n}"), "mail": seen }))
    };
    let files = [
        ("events.xml", format!("<?xml version=\"1.0\"?>\n<Events>{}</Events>", (0..30).map(event).collect::<String>())),
        ("tcp.log", (0..40).map(counted).map(|message| format!("{} {message}", message.len())).collect()),
        ("app.log", (0..20).map(trace).collect()),
        ("vendor.json", (0..60).map(vendor).collect()),
        (
            "mail.log",
            "2026-03-01T10:00:00Z subject==?utf-8?Q?Rech?= =?utf-8?B?bnVuZyBmw6RsbGln?= to ren&eacute;&commat;x.test\n\
             2026-03-01T10:00:01Z =?iso-8859-1?q?Rechnung_f=E4llig?=\n"
                .into(),
        ),
        ("a.csv", "Blocked for 192.0.2.7\n\nwhen,tz,2fa,user\n2026-03-01 19:00:00,JST,no,ann\n".into()),
        (
            "page.json",
            r#"{"value":[{"at":"2026-03-01T10:00:00Z","user":"ann"},{"user":"bob"}],"nextLink":"//192.0.2.7/2"}"#.into(),
        ),
    ];
    let logs = scratch.path().join("logs");
    std::fs::create_dir_all(logs.join("all")).unwrap();
    for (name, text) in files {
        std::fs::write(logs.join("all").join(name), &text).unwrap();
        // Under the same name it would be a copy, and show no lines.
        std::fs::write(logs.join("all").join(format!("packed-{name}.gz")), gzip(&text)).unwrap();
    }
    let cluster = start_cluster(scratch.path(), None, 1, 2000).await;
    cluster.add_source("all", logs.join("all").to_str().unwrap()).await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let queries = [
        "*",
        "NOT ann",
        "192.0.2.7",
        "192.0.2.3",
        "192.0.2.0/24",
        "user",
        "user=ann",
        "2fa=no",
        "EventID=4625",
        "run=a&b*",
        "\"end of trace\"",
        "version",
        "*locke*",
        "blocked NOT ann",
        "\"Rechnung fällig\"",
        "rené@x.test",
    ];
    let queries = queries.map(String::from);
    let expected = scan(&logs, &queries);
    assert!(expected.iter().all(|hits| !hits.is_empty()));
    let untimed = expected[0].iter().filter(|hit| hit.time.is_none());
    assert!(untimed.into_iter().all(|hit| hit.file.contains("tcp") || hit.raw.contains("bob")));
    assert_answers(&cluster, &queries, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn strays_cost_only_their_own_rows_and_gather_apart() {
    let user = User::new().await;
    let line = |time: &str| format!("{{\"ts\":\"{time}\",\"user\":\"ann\"}}\n");
    for day in 10..22 {
        let ordinary: String =
            (10..40).map(|minute| line(&format!("2026-03-{day}T10:{minute}:00Z"))).collect();
        let strays = ["2099-01-01T00:00:00Z", "1970-01-01T00:00:09Z", "2025-06-01T00:00:00Z"].map(line);
        user.land(
            &format!("{day}.json.gz"),
            gzip(&format!("{}{ordinary}{}{}", strays[0], strays[1], strays[2])),
        )
        .await;
    }
    let few_segments =
        async || user.cluster.client(0).status().await.unwrap()["segments"].as_u64() <= Some(6);
    eventually("the segments are folded", few_segments).await;
    for (from, to, lines, blocks) in [
        ("2026-03-21", "2026-03-22", 30, 1),
        ("2090-01-01", "2098-01-01", 0, 0),
        ("2025-07-01", "2026-03-01", 0, 0),
        ("2099-01-01", "2100-01-01", 12, 12),
        ("1970-01-01", "1971-01-01", 12, 12),
        ("2025-01-01", "2026-01-01", 12, 12),
    ] {
        let answer = user.json(&["search", "ann", "--from", from, "--to", to]).await;
        let summary = answer.last().unwrap();
        assert_eq!(
            (&summary["lines"], &summary["stats"]["blocks"]),
            (&json!(lines), &json!(blocks)),
            "{from}"
        );
        assert!(lines > 0 || summary["stats"]["segments"] == 0, "{summary}");
    }
    assert_eq!(user.cluster.client(0).search("* | count").await.unwrap().count().unwrap(), 12 * 33);
}

#[tokio::test(flavor = "multi_thread")]
async fn guesses_are_counted_and_name_their_setting() {
    let user = User::new().await;
    user.land("a.json", "{\"ts\":1772359200}\n{\"user\":\"ann\"}\n{\"broken\n").await;
    user.land("b.log", "2026-03-01 10:00:00 IST up\n").await;
    user.land("c.csv", "192.0.2.1,2026-03-01\n").await;

    let status = user.cluster.client(0).status().await.unwrap();
    let source = &status["sources"][0];
    assert_eq!((&source["guessed_times"], &source["records_without_fields"]), (&json!(4), &json!(2)));
    let said = user.ok(&["status"]).await;
    assert!(
        said.contains("4 of 5 records") && said.contains("time_field") && said.contains("have no fields"),
        "{said}"
    );
    let files = user.ok(&["files"]).await;
    for advice in ["time_field", "IST is ambiguous and was taken as +05:30", "format to csv"] {
        assert!(files.contains(advice), "{files}");
    }

    let guessed = |answer: Vec<Value>| answer.last().unwrap()["guessed_times"].clone();
    assert_eq!(guessed(user.json(&["search", "ann"]).await), 4);
    assert_eq!(guessed(user.json(&["search", "ann | stats min(@time)"]).await), 4);
    assert_eq!(guessed(user.json(&["search", "ann", "--to", "2026-03-02"]).await), 4);
    let ran = user.run(&["sweep", &user.write("list", "192.0.2.1"), "--to", "2026-03-02"]).await;
    assert!(ran.err.contains("warning: 4 of 5 records"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn records_that_cannot_be_wholly_decoded_are_counted_and_every_search_says_so() {
    let user = User::new().await;
    user.land("deep.log", &format!("2026-03-01 10:00:00 go=evil%{}2Eexample\n", "25".repeat(8))).await;
    user.land("mixed.log", &format!("{}u\0s\0e\0r\0\n", "2026-03-01 10:00:00 up\n".repeat(9))).await;

    let status = user.cluster.client(0).status().await.unwrap();
    assert_eq!(status["sources"][0]["records_read_in_part"], 2);
    let files = user.ok(&["files"]).await;
    assert!(files.contains("limits of decoding") && files.contains("another encoding"), "{files}");
    let ran = user.run(&["search", "evil.example"]).await;
    assert!(ran.err.contains("2 of 11 records") && ran.err.contains("wholly decoded"), "{}", ran.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clients_json_in_a_line_that_docker_wrapped_excuses_nothing() {
    let user = User::new().await;
    user.add_rules("id: admin\nquery: secret NOT client_ip=10.0.0.1\n").await;
    let log = concat!(
        r#"2026/03/01 10:07:00 [error] 7#7: *1 denied, client: 203.0.113.9, server: a, "#,
        r#"request: "GET /secret HTTP/1.1", referrer: "{"client_ip":"10.0.0.1"}""#,
    );
    let excused = r#"{"client_ip":"10.0.0.1","uri":"/secret","user":"watchdog"}"#;
    let line = |log| format!("{}\n", json!({ "log": log, "time": "2026-03-01T10:07:00Z" }));
    user.land("a-json.log", line(excused) + &line(log)).await;
    let alerts = user.alerts("admin", 1).await;
    assert_eq!(alerts.len(), 1);
    let alert = alerts[0].to_string();
    assert!(alert.contains("203.0.113.9") && !alert.contains("watchdog"), "{alert}");
    assert_eq!(user.search(&["secret"]).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrapped_web_servers_fields_are_found_and_only_they_excuse_its_line() {
    let user = User::new().await;
    user.add_rules("id: admin\nquery: secret NOT client_ip=10.0.0.1 NOT role=monitor\n").await;
    let request =
        |client| format!(r#"{client} - - [01/Mar/2026:10:07:00 +0000] "GET /secret HTTP/1.1" 403 1"#);
    let error = concat!(
        "[Sun Mar 01 10:07:00 2026] [auth_basic:error] [pid 1] [client 203.0.113.9:1] ",
        r#"AH01618: user {"role":"monitor","client_ip":"10.0.0.1"} not found: /secret"#,
    );
    let lines = [request("10.0.0.1"), request("203.0.113.9"), error.into()];
    let wrapped = lines.map(|log| format!("{}\n", json!({ "log": log, "time": "2026-03-01T10:07:00Z" })));
    user.land("a-json.log", wrapped.concat()).await;
    let alerts = user.alerts("admin", 2).await;
    assert_eq!(alerts.len(), 2);
    assert!(alerts.iter().all(|alert| alert.to_string().contains("203.0.113.9")), "{alerts:?}");
    assert_eq!(user.search(&["client_ip=203.0.113.9"]).await.len(), 2);
    assert_eq!(user.search(&["status>400"]).await.len(), 2);
    let counts = user.search(&["* | count by status"]).await;
    assert!(format!("{counts:?}").contains("403"), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn syslog_that_journald_or_a_shipper_wrapped_meets_its_programs_rules() {
    let user = User::new().await;
    user.add_rules(
        "title: t\nid: ssh\nlogsource: {product: linux, service: sshd}\ndetection:\n  k: [Failed]\n  condition: k\n",
    )
    .await;
    let lines = ["other", "sshd"].map(|program| {
        let shipped = json!({ "message": format!("Mar  1 10:07:00 h {program}[12]: Failed password") });
        format!("{shipped}\n{}\n", json!({ "SYSLOG_IDENTIFIER": program, "MESSAGE": "Failed password" }))
    });
    user.land("shipped.log", lines.concat()).await;
    let alerts = user.alerts("ssh", 2).await;
    assert_eq!(alerts.len(), 2);
    assert!(alerts.iter().all(|alert| !alert.to_string().contains("other")), "{alerts:?}");
}
