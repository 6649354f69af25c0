//! Rules with `first_seen`, from the command line.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::user::{User, eventually};

const NEW_COUNTRY: &str = "id: new-country\nfirst_seen: [user, country]\nquery: action=login\n";

/// Each is a day of March, a user and a country.
fn logins(all: &[(u32, &str, &str)]) -> String {
    let line = |(day, user, country): &(u32, &str, &str)| {
        let time = format!("2026-03-{day:02}T10:00:00Z");
        format!("{}\n", json!({ "time": time, "action": "login", "user": user, "country": country }))
    };
    all.iter().map(line).collect()
}

/// The values of each alert or row, sorted.
fn values(found: &[Value]) -> Vec<String> {
    let joined = |it: &Value| {
        let values = it.get("values").unwrap_or(it)["first_seen"].as_object().unwrap().values();
        Vec::from_iter(values.map(|it| it.as_str().unwrap())).join(" ")
    };
    let mut all = Vec::from_iter(found.iter().filter(|it| it["type"] != "summary").map(joined));
    all.sort();
    all
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_combination_that_no_kept_line_has_alerts_live_in_a_backtest_and_in_a_test() {
    let user = User::new().await;
    let logout = logins(&[(1, "bob", "fr")]).replace("login", "logout");
    user.land("old.json", logins(&[(1, "ann", "de"), (2, "bob", "de"), (2, "ann", "fr")]) + &logout).await;
    user.add_list("geo.csv", "country,region\nde,eu\nfr,eu\nus,na\n", &[]).await;
    let samples = format!(
        "tests: {{match: ['{}'], no_match: ['{{\"action\":\"login\"}}']}}",
        logins(&[(1, "a", "b")]).trim()
    );
    user.write("rules/a.yml", format!("{NEW_COUNTRY}{samples}"));
    let by_region =
        "id: new-region\nfirst_seen: [region]\nquery: action=login | lookup geo by country output region";
    user.write("rules/b.yml", by_region);
    user.write("rules/c.yml", "id: back\nfirst_seen: [user]\nwindow: 7d\nquery: action=login");
    user.ok(&["rule", "sync", user.path("rules").to_str().unwrap()]).await;

    user.write("logs/b.json", logins(&[(9, "ann", "de"), (10, "bob", "fr"), (10, "Ann", "us")]));
    user.land("a.json", logins(&[(9, "ann", "fr"), (10, "bob", "fr"), (10, "Ann", "us")])).await;
    assert_eq!(values(&user.alerts("new-country", 2).await), ["Ann us", "bob fr"]);
    user.land("late.json", logins(&[(8, "Ann", "us"), (11, "cy", "de")])).await;
    let alerts = user.alerts("new-country", 3).await;
    assert_eq!(values(&alerts), ["Ann us", "bob fr", "cy de"]);
    assert!(alerts.iter().all(|it| it["source"] == "logs" && it.get("unconfirmed").is_none()));
    assert_eq!((&alerts[2]["file"], &alerts[2]["record"]), (&json!("late.json"), &json!(2)));
    assert_eq!(values(&user.alerts("back", 3).await), ["Ann", "bob", "cy"]);
    assert_eq!(values(&user.alerts("new-region", 1).await), ["na"]);

    for (rule, from, expected) in [
        ("new-country", "2026-03-02", &["Ann us", "ann fr", "bob de", "bob fr", "cy de"][..]),
        ("new-country", "2026-03-09", &["bob fr", "cy de"]),
        ("new-region", "2026-03-03", &["na"]),
        ("back", "2026-03-03", &["Ann", "bob", "cy"]),
    ] {
        assert_eq!(values(&user.json(&["rule", "backtest", rule, "--from", from]).await), expected, "{rule}");
    }
    let [rule, log] = ["rules/a.yml", "logs/late.json"].map(|it| user.path(it).display().to_string());
    assert_eq!(values(&user.json(&["rule", "test", &rule, &log]).await), ["Ann us", "cy de"]);

    let id = alerts[2]["id"].as_str().unwrap();
    user.ok(&["alerts", "except", id, "--field=user", "--expires=1d"]).await;
    user.land("c.json", logins(&[(12, "cy", "us"), (12, "di", "us")])).await;
    assert_eq!(values(&user.alerts("new-country", 4).await), ["Ann us", "bob fr", "cy de", "di us"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alert_says_what_could_not_be_searched_and_needs_rights_to_all_that_was() {
    let user = User::new().await;
    let named =
        |id: &str, sources| format!("{}sources: [{sources}]\n", NEW_COUNTRY.replace("new-country", id));
    user.add_rules(&[NEW_COUNTRY, &named("both", "logs, other"), &named("one", "other")].join("---\n")).await;
    user.write("other/old.json", logins(&[(1, "old", "de")]));
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.land("b.json.gz", b"\x1f\x8b\x08 not sound").await;
    user.write("other/a.json", logins(&[(2, "old", "de"), (2, "ann", "de")]));
    for (rule, is_confirmed) in [("one", true), ("both", false), ("new-country", false)] {
        let alerts = user.alerts(rule, 1).await;
        assert_eq!(values(&alerts), ["ann de"]);
        assert_eq!(
            alerts[0]["unconfirmed"].as_str().is_some_and(|it| it.starts_with("logs: ")),
            !is_confirmed
        );
    }
    assert_eq!(user.run(&["rule", "backtest", "both", "--from=2026-03-02"]).await.code, 3);

    let admin = format!("--token={}", user.ok(&["token", "create", "root", "--role=admin"]).await.trim());
    for (name, sources, rules) in [
        ("of-one", &["--source=other"][..], &["one"][..]),
        ("of-both", &["--source=other", "--source=logs"], &["both", "one"]),
    ] {
        let token = user.ok(&[&["token", "create", name, &admin], sources].concat()).await;
        let token = &format!("--token={}", token.trim());
        for (command, key) in [(&["alerts", token][..], "rule"), (&["rule", "list", token], "id")] {
            let shown = user.json(command).await;
            let shown = BTreeSet::from_iter(shown.iter().map(|it| it[key].as_str().unwrap()));
            assert_eq!(Vec::from_iter(shown), rules, "{command:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erased_line_takes_its_values_out_of_the_alert() {
    let user = User::new().await;
    user.add_rules(NEW_COUNTRY).await;
    user.land("app.log", logins(&[(1, "ann", "de"), (2, "hunter2", "de")])).await;
    user.alerts("new-country", 2).await;
    user.land("app.log", logins(&[(1, "ann", "de")])).await;
    user.ok(&["source", "dismiss", "logs", "app.log"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    let is_erased = async || values(&user.alerts("new-country", 2).await) == ["(erased) (erased)", "ann de"];
    eventually("the erasure", is_erased).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_are_gone_for_good_delay_no_first_sighting() {
    let login = |user: &str, country: &str, second: usize| {
        format!("{{\"time\":{},\"user\":\"{user}\",\"country\":\"{country}\"}}\n", 1_772_359_200 + second)
    };
    let gzip = |text: String| {
        let mut file = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        std::io::Write::write_all(&mut file, text.as_bytes()).unwrap();
        file.finish().unwrap()
    };
    for files in [1, 210] {
        let user = User::new().await;
        let keys = Vec::from_iter((0..files).map(|it| format!("logs/{it}.json.gz")));
        for (second, key) in keys.iter().enumerate() {
            user.write(key, gzip(login("ann", "de", second) + &login("bob", "fr", second)));
        }
        user.cluster.wait_until_indexed().await.unwrap();
        match files {
            1 => drop(user.write(&keys[0], gzip(login("cy", "it", 500)))),
            _ => keys.iter().for_each(|key| std::fs::remove_file(user.path(key)).unwrap()),
        }
        user.cluster.wait_until_indexed().await.unwrap();
        user.add_rules("id: r\nfirst_seen: [user, country]\nquery: user=*").await;
        user.land("new.json", login("ann", "fr", 1_000)).await;
        // A gap that may pass is waited for longer than this waits.
        assert!(user.alerts("r", 1).await[0]["unconfirmed"].is_string(), "{files}");
    }
}
