//! Stored and watched lists and subsearches, from the command line.

use serde_json::{Value, json};
use spoor_lab::harness::{Guide, Terminal};

use crate::user::{User, eventually};

const FOR_YEARS: [&str; 4] = ["--watch", "--retro", "9000d", "--wait"];

fn events(events: &[(&str, &str)]) -> String {
    let line = |(user, ip): &(&str, &str)| {
        format!("{}\n", json!({ "time": "2026-03-01T10:00:00Z", "user": user, "ip": ip }))
    };
    events.iter().map(line).collect()
}

impl User {
    async fn add_list(&self, file: &str, text: &str, options: &[&str]) {
        let name = file.split('.').next().unwrap();
        self.ok(&[&["list", "add", name, &self.write(file, text)], options].concat()).await;
    }

    /// Those of a complete answer's lines, sorted.
    async fn users(&self, query: &str) -> String {
        let mut users = Vec::from_iter(self.search(&[query]).await.iter().map(|line| user_in(line)));
        users.sort();
        users.join(" ")
    }

    async fn refusal(&self, args: &[&str]) -> String {
        let ran = self.run(args).await;
        assert_eq!(ran.code, 2, "{args:?}: {}", ran.out);
        ran.err
    }

    /// The user of each alert's line, with a star if it is historical.
    async fn alerted(&self, rule: &str) -> String {
        let describe = |it: &Value| {
            user_in(it["raw"].as_str().unwrap()) + if it["historical"] == true { "*" } else { "" }
        };
        let mut users = Vec::from_iter(self.alerts(rule, 0).await.iter().map(describe));
        users.sort();
        users.join(" ")
    }
}

fn user_in(line: &str) -> String {
    serde_json::from_str::<Value>(line).unwrap()["user"].as_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_takes_its_values_from_a_list_or_a_subsearch() {
    let user = User::new().await;
    let logged = [
        ("ann", "10.0.0.1"),
        ("Ann", "10.9.0.2"),
        ("bob", "::ffff:10.0.0.1"),
        ("cy*", "110.0.0.1"),
        ("cyd", ""),
    ];
    user.land("a.json", events(&logged)).await;
    user.add_list("staff.csv", "user,team\nann,red\ncyd,blue\n", &[]).await;
    user.add_list("nets.txt", "10.0.0.0/24\n", &[]).await;
    let many = String::from_iter((0..250).map(|n| format!("absent{n}.example.com\n10.9.{n}.2\n")));
    user.add_list("many.txt", &many, &[]).await;
    for (query, users) in [
        ("list(nets)", "ann bob"),
        ("list(many)", "Ann"),
        ("ip in list(many) NOT bob", "Ann"),
        ("NOT list(many) user=a*", "ann"),
        ("user in list(staff)", "Ann ann cyd"),
        ("user not in list(staff)", "bob cy*"),
        ("* | where ip in list(nets)", "ann bob"),
        ("user in (search 10.9.0.2 | fields user)", "Ann ann"),
        ("user in (search 110.0.0.1 | fields user)", "cy*"),
        ("user in (search nothing | fields user)", ""),
        ("ip in (search user:/b\\)?ob/ OR \")\" | fields ip)", "ann bob"),
        ("NOT user in (search ip in (search user in list(staff) | fields ip) | fields user)", "cy*"),
        ("user in (search * | sort -user | limit 1 | fields user)", "cyd"),
        ("user in (search, bob)", "bob"),
    ] {
        assert_eq!(user.users(query).await, users, "{query}");
    }
    assert!(user.ok(&["explain", "list(many)"]).await.contains("list(many)"));
    for (query, reason) in [
        ("list(nope)", "no list named"),
        ("user in (search ann)", "one column"),
        ("a in (search a=(", "one value"),
        ("a in (search a | fields a", "closed"),
    ] {
        assert!(user.refusal(&["search", query]).await.contains(reason), "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_joins_by_value_or_by_the_narrowest_network() {
    let user = User::new().await;
    let staff = "user,Team Name,cost\nANN,red,2\nbob,,3\ncy,red,1\nann,blue,2\nann,green,2\n";
    user.add_list("staff.csv", staff, &[]).await;
    let sites = "network,site\n10.0.0.0/8,campus\n10.1.0.0/16,lab\n10.1.0.7,vault\n2001:db8::/32,cloud\n";
    user.add_list("sites.csv", sites, &[]).await;
    let rules = "id: lab\nquery: '* | lookup sites by ip output site | where site=\"lab\"'\n---\n\
        id: busy\nquery: '* | lookup sites by ip output site | count by site | where count >= 2'\nwindow: 5m\n";
    user.ok(&["rule", "add", &user.write("rules.yml", rules)]).await;
    let logged = [
        ("ann", "10.2.0.1"),
        ("bob", "::ffff:10.1.0.7"),
        ("cy", "10.1.0.8"),
        ("dee", "2001:DB8:0::1"),
        ("eve", "110.1.0.7"),
        ("fay", "10.3.0.1"),
    ];
    user.land("a.json", events(&logged)).await;
    for (query, users) in [
        ("* | lookup sites by ip output site | where site in (\"vault\", \"cloud\")", "bob dee"),
        ("* | lookup sites by ip output site as user | where NOT user=*", "eve"),
        ("* | lookup staff by user output \"team name\" as team | where team=\"red\"", "ann cy"),
        ("user in (search * | lookup staff by user output cost | where cost>1 | fields user)", "ann bob"),
    ] {
        assert_eq!(user.users(query).await, users, "{query}");
    }
    let query = "ann OR bob | count by user | lookup staff by user output \"Team Name\" as team | sort user";
    let rows = user.json(&["search", query]).await;
    assert_eq!(rows[0]["values"], json!({ "user": "ann", "count": 1, "team": ["blue", "green", "red"] }));
    assert_eq!(rows[1]["values"], json!({ "user": "bob", "count": 1, "team": null }));
    assert_eq!(user.alerted("lab").await, "cy");
    assert!(user.alerts("busy", 1).await[0].to_string().contains("campus"));
    assert!(user.ok(&["rule", "backtest", "busy"]).await.contains("campus"));
    assert!(user.refusal(&["list", "remove", "sites"]).await.contains("the rule"));
    for (query, reason) in [
        ("* | lookup staff by user", "`output`"),
        ("* | lookup staff user", "`by`"),
        ("* | lookup nope by user output a", "no list named"),
        ("* | lookup staff by user output site", "it has user, Team Name, cost"),
    ] {
        assert!(user.refusal(&["search", query]).await.contains(reason), "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_rule_looks_up_a_column_that_its_list_lacks() {
    let user = User::new().await;
    user.add_list("sites.csv", "network,site,owner\n10.0.0.0/8,lab,ann\n", &[]).await;
    let rule = |column: &str| {
        let query = format!("* | lookup sites by ip output {column} as it | where it=*");
        user.write("rule.yml", format!("id: by-{column}\nquery: '{query}'\n"))
    };
    for command in ["add", "backtest"] {
        let ran = user.run(&["rule", command, &rule("sight")]).await;
        let said = ran.out + &ran.err;
        assert!(ran.code != 0 && said.contains("no column `sight`"), "{command}: {said}");
    }
    user.ok(&["rule", "add", &rule("SITE")]).await;
    user.ok(&["rule", "add", &rule("owner")]).await;
    for (kept, broken) in [("site", "by-owner"), ("owner", "by-SITE")] {
        let file = user.write("sites.csv", format!("network,{kept}\n10.0.0.0/8,lab\n"));
        assert!(user.refusal(&["list", "add", "sites", &file]).await.contains(broken));
    }
    user.ok(&["rule", "remove", "by-owner"]).await;
    user.add_list("sites.csv", "network,site\n10.1.0.0/16,lab\n", &[]).await;
    user.land("a.json", events(&[("ann", "10.1.0.1"), ("bob", "10.2.0.1")])).await;
    assert_eq!(user.alerted("by-SITE").await, "ann");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_subsearch_makes_its_query_partial_and_too_large_a_one_is_an_error() {
    let user = User::new().await;
    user.land("a.json", String::from_iter((0..=100_000).map(|n| format!("{{\"n\":{n}}}\n")))).await;
    assert!(user.refusal(&["search", "n in (search * | fields n)"]).await.contains("may give 100000 values"));
    assert_eq!(
        user.json(&["search", "n in (search n<2000 | fields n) | count"]).await[0]["values"]["count"],
        2000
    );
    user.write("other/a.json", "{\"n\":7}\n");
    user.write(
        "other/broken.json.gz",
        b"\x1f\x8b\x08\0\0\0\0\0\0\x03\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff",
    );
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["@source=logs n=7"]).await.len(), 1);
    let ran = user.run(&["search", "@source=logs n in (search @source=other | fields n)"]).await;
    assert!(
        ran.code == 3 && ran.out.lines().count() == 1 && ran.err.contains("in a subsearch"),
        "{}",
        ran.err
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_and_entry_of_a_watched_list_alerts_once_with_its_row() {
    let user = User::new().await;
    let old = events(&[("ann", "10.0.0.1"), ("ann", "10.0.0.1"), ("bob", "10.0.0.2"), ("eve", "110.0.0.1")]);
    user.land("a.json", &old).await;
    user.land("too-old.json", old.replace("2026", "1999")).await;
    user.add_list("feed.csv", "ip,actor\n10.0.0.1,bear\n", &FOR_YEARS).await;
    assert_eq!(user.alerted("list/feed").await, "ann* ann*");

    user.add_list("feed.csv", "ip,actor\n10.0.0.1,wolf\n10.0.0.2,fox\n", &["--wait"]).await;
    user.land("a.json", old + &events(&[("cy", "10.0.0.1 10.0.0.2")])).await;
    let all = "ann* ann* bob* cy cy";
    assert_eq!(user.alerted("list/feed").await, all);
    let alerts = user.alerts("list/feed", 0).await;
    let live = alerts.iter().find(|it| it["indicator"] == "10.0.0.1" && it["historical"] == false).unwrap();
    assert_eq!(live["row"], json!({ "ip": "10.0.0.1", "actor": "wolf" }));

    // An entry that leaves and comes back is hunted again, for the lines that came meanwhile.
    user.add_list("feed.csv", "ip,actor\n10.0.0.2,fox\n", &[]).await;
    user.land("b.json", events(&[("dee", "10.0.0.1")])).await;
    assert_eq!(user.alerted("list/feed").await, all);
    user.add_list("feed.txt", "10.0.0.1\n", &["--append", "--wait"]).await;
    user.ok(&["source", "reindex", "logs"]).await;
    eventually("reindexed", async || {
        user.ok(&["status", "--json"]).await.contains(r#""files_to_reindex":0,"bytes"#)
    })
    .await;
    user.ok(&["list", "remove", "feed"]).await;
    user.land("c.json", events(&[("fay", "10.0.0.1")])).await;
    assert_eq!(user.alerted("list/feed").await, format!("{all} dee*"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_old_lines_is_one_alert_with_their_count_and_live_ones_are_not_capped() {
    let user = User::new().await;
    user.land(
        "a.json",
        events(&[("ann", "10.0.0.1 evil.example.com")]).repeat(1_500) + &events(&[("bob", "10.0.0.2")]),
    )
    .await;
    user.add_list("feed.txt", "10.0.0.1\nevil.example.com\n10.0.0.2\n", &FOR_YEARS).await;
    let counts = async || {
        Vec::from_iter(user.alerts("list/feed", 0).await.iter().map(|it| it["flood"]["count"].as_u64()))
    };
    assert_eq!(counts().await, [None, Some(1_500), Some(1_500)]);
    user.ok(&["source", "reindex", "logs"]).await;
    user.land("b.json", events(&[("cy", "10.0.0.1")]).repeat(1_200)).await;
    eventually("reindexed", async || {
        user.ok(&["status", "--json"]).await.contains(r#""files_to_reindex":0,"bytes"#)
    })
    .await;
    assert_eq!(counts().await.len(), 3 + 1_200);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_would_read_too_much_is_named_and_holds_up_no_other() {
    let user = User::new().await;
    user.land("a.json", events(&[("ann", "evil.example.com")]).repeat(900)).await;
    user.land("b.json", events(&[("bob", "10.0.0.2")])).await;
    let feed = user.write("feed.txt", "evil.example.com\n10.0.0.2\n");
    let ran =
        user.run(&[&["list", "add", "feed", &feed, "--max-scan", "20kB"], &FOR_YEARS[..]].concat()).await;
    assert!(ran.code == 3 && ran.err.contains("`evil.example.com` was not hunted"), "{}", ran.err);
    assert_eq!(user.alerted("list/feed").await, "bob*");
    user.ok(&["list", "add", "feed", &feed, "--max-scan", "1GB", "--wait"]).await;
    assert_eq!(user.alerts("list/feed", 0).await.len(), 901);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_entry_no_longer_alerts() {
    let user = User::new().await;
    user.add_list("feed.txt", "10.0.0.1\n", &["--watch", "--expires", "1s"]).await;
    eventually("expired", async || user.json(&["list", "list"]).await[0]["entries"] == 0).await;
    user.add_list("feed.txt", "10.0.0.2\n", &["--append", "--expires", "never"]).await;
    user.land("a.json", events(&[("ann", "10.0.0.1"), ("bob", "10.0.0.2")])).await;
    assert_eq!(user.alerted("list/feed").await, "bob");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_follows_its_lists_and_keeps_them_from_going() {
    let user = User::new().await;
    let rule = user.write("rule.yml", "id: stranger\nquery: list(nets) NOT user in list(staff)\n");
    let log =
        user.write("sample.json", events(&[("ann", "10.0.0.1"), ("bob", "10.0.0.2"), ("cy", "10.1.0.3")]));
    user.add_list("nets.txt", "10.0.0.0/24\n", &[]).await;
    let ran = user.run(&["rule", "add", &rule]).await;
    assert!((ran.out + &ran.err).contains("no list named `staff`"));
    user.add_list("staff.txt", "ann\n", &[]).await;
    user.ok(&["rule", "add", &rule]).await;
    user.land("a.json", std::fs::read(&log).unwrap()).await;
    assert_eq!(user.alerted("stranger").await, "bob");
    user.add_list("staff.txt", "dee\n", &[]).await;
    user.land("b.json", events(&[("ann", "10.0.0.4"), ("dee", "10.0.0.5")])).await;
    assert_eq!(user.alerted("stranger").await, "ann bob");

    for tested in ["stranger", &rule] {
        assert_eq!(
            user.json(&["rule", "backtest", tested]).await.iter().filter(|it| it["raw"].is_string()).count(),
            3
        );
    }
    assert!(user.refusal(&["rule", "test", &rule, &log]).await.contains("--list nets=FILE"));
    let [nets, staff] =
        ["nets", "staff"].map(|name| format!("--list={name}={}.txt", user.path(name).display()));
    assert_eq!(user.json(&["rule", "test", &rule, &log, &nets, &staff]).await.len(), 2);
    assert!(user.refusal(&["list", "remove", "staff"]).await.contains("the rule stranger"));
    let crowd = user.write("crowd.txt", String::from_iter((0..=100_000).map(|n| format!("user{n}\n"))));
    assert!(user.refusal(&["list", "add", "staff", &crowd]).await.contains("the rule stranger"));
    user.ok(&["rule", "remove", "stranger"]).await;
    user.ok(&["list", "remove", "staff"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_unlimited_author_changes_a_list_and_that_is_audited() {
    let user = User::new().await;
    user.write("other/a.json", events(&[("bob", "10.0.0.1")]).repeat(600));
    user.ok(&["source", "add", "other", user.path("other").to_str().unwrap()]).await;
    user.land("a.json", events(&[("ann", "10.0.0.1")]).replace("10:00", "11:00").repeat(600)).await;
    let admin = format!("--token={}", user.ok(&["token", "create", "root", "--role=admin"]).await.trim());
    let token = async |options: &[&str]| {
        format!("--token={}", user.ok(&[&["token", "create", &admin], options].concat()).await.trim())
    };
    let (reader, author) = (token(&["reader"]).await, token(&["author", "--role=author"]).await);
    let limited = token(&["limited", "--role=author", "--source=logs"]).await;
    let feed = user.write("feed.txt", "10.0.0.1\n");
    user.ok(&[&["list", "add", "feed", &feed, &author], &FOR_YEARS[..]].concat()).await;
    for (token, reason) in [(&reader, "author role"), (&limited, "limited to some")] {
        assert!(user.refusal(&["list", "add", "feed", &feed, token]).await.contains(reason));
        assert!(user.refusal(&["list", "remove", "feed", token]).await.contains(reason));
    }
    // The count of the flood, and the gaps of a hunt, tell of the other source.
    for (token, sees) in [(&reader, true), (&limited, false)] {
        assert_eq!(user.json(&["alerts", token]).await.len(), usize::from(sees));
        assert_eq!(user.json(&["list", "list", token]).await[0].get("hunt").is_some(), sees);
        assert_eq!(
            user.search(&["ip in (search bob | fields ip) ann", token]).await.len(),
            600 * usize::from(sees)
        );
    }
    let audited = ["search", "--source=_audit", "action=list.add author", &admin];
    eventually("audited", async || user.run(&audited).await.out.contains("sha256")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_commands_of_the_guide_to_a_feed_work() {
    let user = User::new().await;
    user.land("a.json", "{\"user\":\"ann\",\"ip\":\"10.0.0.1\"}\n").await;
    user.write("feed.csv", "ip,actor\n10.0.0.1,bear\n");
    user.write("new.txt", "10.0.0.2\n");
    let steps = Guide(include_str!("../../../../docs/a-feed.md")).steps();
    Terminal::at(&user.cluster).follow(&steps).await.unwrap();
    assert_eq!(user.alerted("list/feed").await, "ann*");
}
