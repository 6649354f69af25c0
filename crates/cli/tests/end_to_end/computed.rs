//! `parse` and `eval` from the command line, in searches, rules and backtests.

use serde_json::{Value, json};

use crate::user::User;

const PARSE: &str = r"Failed | parse message /for (?<who>\S+) from (?<ip>\S+)/";

fn failures(who_and_ip: &[(&str, &str)]) -> String {
    let line = |(at, (who, ip))| {
        format!("2026-03-01T10:00:0{at}Z gw sshd[7]: Failed password for {who} from {ip} port 22\n")
    };
    who_and_ip.iter().copied().enumerate().map(line).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lines_own_fields_are_counted_from_summaries_and_computed_ones_by_a_scan() {
    let user = User::new().await;
    user.land("auth.log", failures(&[("ann", "10.0.0.1"), ("bob", "10.0.0.2")])).await;
    let unscanned = async |query| user.search(&[query, "--max-scan=1", "--output=csv"]).await;
    assert_eq!(unscanned("* | count by program").await, ["program,count", "sshd,2"]);
    let listed = unscanned(r#"* | fieldsummary | where field = "message" | fields lines, distinct"#).await;
    assert_eq!(listed, ["lines,distinct", "2,2"]);
    assert!(user.ok(&["explain", "* | top program"]).await.contains("segment's summaries"));
    let refused = user.run(&["search", "* | eval p = program | count by p", "--max-scan=1"]).await;
    assert!(refused.code == 2 && refused.err.contains("would scan"), "{}", refused.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_shows_and_counts_computed_fields() {
    let user = User::new().await;
    user.land("eu/auth.log", failures(&[("ann", "10.0.0.1"), ("bob", "10.0.0.2"), ("ann", "8.8.8.8")])).await;
    let counted = user.search(&[&format!("{PARSE} | count by who"), "--output=csv"]).await;
    assert_eq!(counted, ["who,count", "ann,2", "bob,1"]);
    let outside = user.json(&["search", &format!("{PARSE} | where NOT ip = 10.0.0.0/8")]).await;
    assert_eq!(outside[0]["fields"], json!({ "who": "ann", "ip": "8.8.8.8" }));
    let pivot = format!(
        r#"{PARSE} | where who in (search {PARSE} | eval n = (len(ip) / 7) / 1, who = replace(who,/\)/, "") | where n = 1 | fields who) | count"#
    );
    assert_eq!(user.search(&[&pivot]).await, ["2"]);
    let glance = r"* | parse @file /^(?<region>\w+)/ | limit 1 | fields region";
    assert_eq!(user.search(&[glance, "--output=csv"]).await, ["region", "eu"]);
    assert!(user.ok(&["explain", glance, "--json"]).await.contains(r#""must_scan":false"#));
    for stage in ["count by n", "where n > 0"] {
        let misspelt = user.run(&["search", &format!("Failed | eval n = len(mesage) | {stage}")]).await;
        assert!(misspelt.err.contains("hint") && misspelt.err.contains("`mesage`"), "{}", misspelt.err);
    }
    let doubling = format!("* | eval a = @raw{} | count", ", a = concat(a, a)".repeat(60));
    let refused = user.run(&["search", &doubling]).await;
    assert!(refused.code == 2 && refused.err.contains("too much of one line"), "{}", refused.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn rules_and_their_backtests_agree_on_computed_fields() {
    let user = User::new().await;
    let outside =
        format!("id: outside\nquery: '{PARSE} | eval inside = isprivate(ip) | where inside = false'\n");
    let spray = format!(
        "id: spray\nwindow: 5m\nquery: '{PARSE} | eval net = network(ip, 24), who = lower(who) | where who not in (\"cy\") \
         | stats distinct(who) as n by net | where n >= 2'\n"
    );
    user.add_rules(&format!("{outside}---\n{spray}")).await;
    let logged = [
        ("ann", "10.0.0.1"),
        ("ANN", "10.0.0.2"),
        ("cy", "10.0.0.3"),
        ("ann", "10.0.1.1"),
        ("bob", "10.0.1.2"),
        ("di", "8.8.8.8"),
    ];
    user.land("auth.log", failures(&logged)).await;
    let shown = |alerts: Vec<Value>, pointer| {
        Value::from_iter(alerts.iter().filter_map(|it| it.pointer(pointer).cloned()))
    };
    let backtest = async |rule| user.json(&["rule", "backtest", &user.write("draft.yml", rule)]).await;
    assert_eq!(shown(user.alerts("outside", 1).await, "/record"), json!([6]));
    assert_eq!(shown(backtest(&outside).await, "/record"), json!([6]));
    assert_eq!(shown(user.alerts("spray", 1).await, "/window/group"), json!([[["net", "10.0.1.0/24"]]]));
    assert_eq!(shown(backtest(&spray).await, "/values/group"), json!([{ "net": "10.0.1.0/24" }]));
    let routed = user.write("draft.yml", format!("{outside}logsource: {{product: linux}}\n"));
    assert!(user.run(&["rule", "add", &routed]).await.err.contains("not `logsource`"));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_reading_excuses_a_line_from_a_search_and_it_keeps_its_new_fields() {
    let user = User::new().await;
    user.land(
        "a.json",
        ["trusted%2Eexe", "Trusted.exe"].map(|it| format!("{{\"image\":\"{it}\"}}\n")).concat(),
    )
    .await;
    for query in [
        r#"* | eval i = upper(image) | where i != "trusted.exe""#,
        r#"NOT image=trusted.exe | eval i = upper(image) | where i = t*"#,
        r#"NOT image=trusted.exe | eval i = upper(image)"#,
    ] {
        let counted = user.search(&[&format!("{query} | count by i"), "--output=csv"]).await;
        assert_eq!(counted, ["i,count", "TRUSTED%2EEXE,1"], "{query}");
    }
}
