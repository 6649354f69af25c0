//! Stored lists, from the command line.

use serde_json::{Value, json};

use crate::user::{User, eventually};

pub fn events(events: &[(&str, &str)]) -> String {
    let line = |(user, ip): &(&str, &str)| {
        format!("{}\n", json!({ "time": "2026-03-01T10:00:00Z", "user": user, "ip": ip }))
    };
    events.iter().map(line).collect()
}

impl User {
    pub async fn add_list(&self, file: &str, text: &str, options: &[&str]) {
        let name = file.split('.').next().unwrap();
        self.ok(&[&["list", "add", name, &self.write(file, text)], options].concat()).await;
    }

    /// Those of a complete answer's lines, sorted.
    async fn users(&self, query: &str) -> String {
        let mut users = Vec::from_iter(self.search(&[query]).await.iter().map(|line| user_in(line)));
        users.sort();
        users.join(" ")
    }

    pub async fn why_refused(&self, args: &[&str]) -> String {
        let ran = self.run(args).await;
        assert_eq!(ran.code, 2, "{args:?}: {}", ran.out);
        ran.err
    }

    /// The user of each alert's line, with a star if it is historical.
    pub async fn alerted(&self, rule: &str) -> String {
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
        assert!(user.why_refused(&["search", query]).await.contains(reason), "{query}");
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
    assert!(user.why_refused(&["list", "remove", "sites"]).await.contains("the rule"));
    for (query, reason) in [
        ("* | lookup staff by user", "`output`"),
        ("* | lookup staff user", "`by`"),
        ("* | lookup nope by user output a", "no list named"),
        ("* | lookup staff by user output site", "it has user, Team Name, cost"),
    ] {
        assert!(user.why_refused(&["search", query]).await.contains(reason), "{query}");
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
        assert!(user.why_refused(&["list", "add", "sites", &file]).await.contains(broken));
    }
    user.ok(&["rule", "remove", "by-owner"]).await;
    user.add_list("sites.csv", "network,site\n10.1.0.0/16,lab\n", &[]).await;
    user.land("a.json", events(&[("ann", "10.1.0.1"), ("bob", "10.2.0.1")])).await;
    assert_eq!(user.alerted("by-SITE").await, "ann");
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
    assert!(user.why_refused(&["rule", "test", &rule, &log]).await.contains("--list nets=FILE"));
    let [nets, staff] =
        ["nets", "staff"].map(|name| format!("--list={name}={}.txt", user.path(name).display()));
    assert_eq!(user.json(&["rule", "test", &rule, &log, &nets, &staff]).await.len(), 2);
    assert!(user.why_refused(&["list", "remove", "staff"]).await.contains("the rule stranger"));
    let crowd = user.write("crowd.txt", String::from_iter((0..=100_000).map(|n| format!("user{n}\n"))));
    assert!(user.why_refused(&["list", "add", "staff", &crowd]).await.contains("the rule stranger"));
    user.ok(&["rule", "remove", "stranger"]).await;
    user.ok(&["list", "remove", "staff"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_is_shown_loses_an_entry_and_says_when_it_is_empty() {
    let user = User::new().await;
    user.land("a.json", events(&[("ann", "10.0.0.1"), ("bob", "10.0.0.2")])).await;
    user.add_list("feed.csv", "seen,ip\nMonday,10.0.0.1\nTuesday,10[.]0.0.2\n", &[]).await;
    let ran = user.run(&["search", "ip in list(feed)"]).await;
    assert!(ran.code == 1 && ran.err.contains("its column `seen`"), "{}", ran.err);
    let shown = user.json(&["list", "show", "feed", "0.0.2"]).await;
    assert_eq!((shown.len(), &shown[0]["row"]["seen"]), (1, &json!("Tuesday")));
    user.ok(&["rule", "add", &user.write("rule.yml", "id: r\nquery: list(feed)\n")]).await;
    user.ok(&["list", "remove", "feed", "--entry", "10.0.0.2"]).await;
    assert_eq!(user.users("list(feed)").await, "ann");
    assert!(
        user.why_refused(&["list", "remove", "feed", "--entry", "10.0.0.2"]).await.contains("no such entry")
    );

    user.add_list("feed.txt", "10.0.0.1\n", &["--expires", "1s"]).await;
    eventually("expired", async || user.json(&["list", "list"]).await[0]["entries"] == 0).await;
    for args in
        [&["search", "list(feed)"][..], &["search", "NOT ip in list(feed)"], &["rule", "backtest", "r"]]
    {
        assert!(user.why_refused(args).await.contains("`feed` is empty"), "{args:?}");
    }
    for args in [&["status"][..], &["rule", "list", "-ojsonl"]] {
        assert!(user.run(args).await.out.contains("The list feed is empty"), "{args:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_unlimited_author_changes_a_list_and_that_is_audited() {
    let user = User::new().await;
    user.land("a.json", events(&[("ann", "10.0.0.1")])).await;
    let admin = format!("--token={}", user.ok(&["token", "create", "root", "--role=admin"]).await.trim());
    let token = async |options: &[&str]| {
        format!("--token={}", user.ok(&[&["token", "create", &admin], options].concat()).await.trim())
    };
    let (reader, author) = (token(&["reader"]).await, token(&["author", "--role=author"]).await);
    let limited = token(&["limited", "--role=author", "--source=logs"]).await;
    let feed = user.write("feed.txt", "10.0.0.1\n");
    user.ok(&["list", "add", "feed", &feed, &author]).await;
    for (token, reason) in [(&reader, "author role"), (&limited, "limited to some")] {
        assert!(user.why_refused(&["list", "add", "feed", &feed, token]).await.contains(reason));
        assert!(user.why_refused(&["list", "remove", "feed", token]).await.contains(reason));
        assert!(
            user.why_refused(&["list", "remove", "feed", "--entry=10.0.0.1", token]).await.contains(reason)
        );
        assert_eq!(user.search(&["list(feed)", token]).await.len(), 1);
    }
    let audited = ["search", "--source=_audit", "action=list.add author", &admin];
    eventually("audited", async || user.run(&audited).await.out.contains("sha256")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_whose_upload_breaks_off_at_a_line_s_end_changes_nothing() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (user, feed) = (User::new().await, "10.0.0.1\n10.0.0.2\n10.0.0.3\n");
    user.add_list("feed.txt", feed, &[]).await;
    let (server, start) = (user.cluster.client(0).url(), &feed[..18]);
    let address = server.strip_prefix("http://").unwrap();
    for rest in [
        format!("Content-Length: {}\r\n\r\n{start}", feed.len()),
        format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{start}\r\n", start.len()),
    ] {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let request = format!("PUT /api/v1/lists/feed HTTP/1.1\r\nHost: {address}\r\n{rest}");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        assert!(reply.starts_with("HTTP/1.1 400"), "{reply}");
        assert_eq!(user.json(&["list", "list"]).await[0]["entries"], 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_word_that_only_the_files_name_makes_a_header_is_named() {
    let user = User::new().await;
    let file = user.write("tools.csv", "mimikatz\nrubeus\n");
    let ran = user.run(&["list", "add", "tools", &file, "--watch"]).await;
    assert!(ran.code == 3 && ran.err.contains("`mimikatz`"), "{}", ran.err);
    user.ok(&["list", "add", "tools", &file, "--header"]).await;

    let ran = user.run(&["list", "add", "staff", &user.write("staff.csv", "user\nann\nbob\n")]).await;
    assert!(ran.code == 0 && ran.err.contains("`user`"), "{}", ran.err);
}
