//! Lists as they are pasted, against logs that write their indicators in other ways.

use serde_json::Value;
use spoor_lab::oracle;

use crate::scan;
use crate::user::User;

const HASH: &str = "0a1b2c3d4e5f60718293a4b5c6d7e8f90a1b2c3d4e5f60718293a4b5c6d7e8f9";

fn of_type<'a>(events: &'a [Value], kind: &str) -> Vec<&'a Value> {
    events.iter().filter(|event| event["type"] == kind).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pasted_list_finds_what_the_oracle_does_and_names_the_rest() {
    let user = User::new().await;
    let lines = [
        r#"{"host": "files.example", "uri": "/dl/tool.bin", "from": "192.0.2.7"}"#,
        r#"{"url": "http://files.example:80/dl/tool.bin?id=77"}"#,
        r#"{"host": "files.example", "stem": "/gate.php", "query": "id=77"}"#,
        r#"{"host": "other.example", "uri": "/dl/tool.bin"}"#,
        r#"{"host": "other.example", "uri": "/dl/tool.bin", "referer": "https://files.example/list"}"#,
        &format!(r#"{{"digest": "{HASH}"}}"#),
    ];
    user.land("proxy.jsonl", lines.join("\n") + "\n").await;
    let entries = [
        "hxxps://files[.]example/dl/tool.bin",
        "url:files.example/gate.php?id=77",
        &format!("sha256:{HASH}"),
        "[ipv4-addr:value = '192.0.2.7']",
    ];
    let pasted: String =
        (1..).zip(entries).map(|(at, entry)| format!("{at}. {entry} - seen today\n")).collect();
    let list = user.write("list.txt", format!("Indicators:\n{pasted}• 192.0.2.777\n"));
    let events = user.json(&["sweep", &list]).await;

    let counts: Vec<_> =
        of_type(&events, "indicator").iter().map(|it| it["count"].as_u64().unwrap()).collect();
    let queries = entries.map(|entry| oracle::query_for(entry).unwrap());
    assert_eq!(counts, Vec::from_iter(scan(&user.path("logs"), &queries).iter().map(|it| it.len() as u64)));
    assert_eq!(counts, [2, 1, 1, 1]);
    for (report, count) in of_type(&events, "indicator").iter().zip(counts) {
        assert_eq!(user.search(&[report["query"].as_str().unwrap()]).await.len() as u64, count);
    }
    assert!(
        matches!(of_type(&events, "rejected")[..], [broken, rest] if broken["line"] == 6 && rest["columns"][0] == "remarks")
    );
    assert_eq!(user.run(&["sweep", &list]).await.code, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_entry_is_left_out_until_its_scan_is_asked_for() {
    let user = User::new().await;
    user.land("a.log", "port 80 is quiet\n".repeat(2_000) + "port 81 of files.example\n").await;
    let list = user.write("list.txt", "files.example\n81\n");
    for limit in [&[][..], &["--max-scan", "20KB"]] {
        let events = user.json(&[&["sweep", &list], limit].concat()).await;
        let summary = events.last().unwrap();
        assert!(matches!(of_type(&events, "indicator")[..], [only] if only["count"] == 1));
        assert!(
            matches!(of_type(&events, "skipped")[..], [only] if only["cost"]["log_bytes"].as_u64() > Some(30_000))
        );
        assert!(summary["status"] == "partial" && summary["stats"]["blocks"] == 1, "{summary}");
    }
    let told = user.run(&["sweep", &list, "--output=csv"]).await;
    assert!(told.code == 3 && told.out.contains("81,not searched") && told.err.contains("--max-scan 1GB"));
    assert!(user.ok(&["sweep", &list, "--output=csv", "--max-scan", "1GB"]).await.contains("\n81,1,"));
    assert!(user.ok(&["sweep", &user.write("list.txt", "81"), "--output=csv"]).await.contains("\n81,1,"));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_list_only_cites_is_reported_if_it_is_seen() {
    let user = User::new().await;
    user.land("a.log", "GET http://blog.example/post from 192.0.2.77 port 81\n").await;
    let sweep = async |list: &str| user.run(&["sweep", &user.write("list.txt", list)]).await;
    let quiet = sweep("ip,reference\n10.1.2.3,http://blog.example/other").await;
    assert!(quiet.code == 1 && !(quiet.out + &quiet.err).contains("blog"));
    for (list, seen) in [
        ("ip,reference\n10.1.2.3,http://blog.example/post", "line 2, `http://blog.example/post`"),
        ("192.0.2.30,77", "line 1, `192.0.2.77`"),
        ("10.1.2.3\n0xC000024D", "line 2, `192.0.2.77`"),
    ] {
        let told = sweep(list).await;
        assert!(
            told.code == 3 && told.err.contains(seen) && told.err.contains("1 line holds"),
            "{}",
            told.err
        );
        let events = user.json(&["sweep", &user.write("list.txt", list)]).await;
        assert!(
            of_type(&events, "indicator").iter().all(|it| it["count"] == 0)
                && events.last().unwrap()["status"] == "partial",
            "{events:?}"
        );
    }
    assert_eq!(sweep("81\n# Reference: http://blog.example/other").await.code, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_counts_an_ipv6_address_before_a_short_port() {
    let user = User::new().await;
    user.land("a.log", "from 2001:db8::1:443 closed\nfrom 2001:db8::1 to 2001:db8::1:80\n2001:db8::1:2\n")
        .await;
    assert_eq!(user.search(&["2001:db8::1"]).await.len(), 2);
    assert_eq!(user.ok(&["search", "2001:db8::1 | count", "--output=raw"]).await.trim(), "2");
    let swept = user.ok(&["sweep", &user.write("list.txt", "2001:db8::1"), "--output=csv"]).await;
    assert!(swept.contains("\n2001:db8::1,2,"), "{swept}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_that_is_not_searched_gives_no_all_clear() {
    let user = User::new().await;
    user.land("a.log", "ZORKZQZQZQZQZQZQZQZQ was used from 192.0.2.7\n").await;
    let list = user.write("list.csv", "ip,access_key\n10.1.2.3,ZORKZQZQZQZQZQZQZQZQ\n");
    let told = user.run(&["sweep", &list]).await;
    assert!(told.code == 3 && told.err.contains("not searched: access_key (ZORK"), "{}", told.err);
    let events = user.json(&["sweep", &list]).await;
    assert!(events[0]["columns"][0] == "access_key" && events.last().unwrap()["status"] == "partial");
    assert_eq!(user.run(&["sweep", &list, "--column", "ip"]).await.code, 1);
    assert_eq!(user.run(&["sweep", &list, "--column", "key"]).await.code, 2);

    let both = ["sweep", &list, "--column", "ip", "--column", "access_key"];
    assert!(user.ok(&both).await.lines().nth(1).unwrap().starts_with("ZORK"), "hits come first");
    assert!(user.ok(&[&both[..], &["-o", "csv"]].concat()).await.lines().nth(2).unwrap().starts_with("ZORK"));
    let told = user.run(&["sweep", &user.write("list.csv", "ip,note\n192.0.2.7,scanner\n")]).await;
    assert!(told.code == 0 && told.err.contains("note (scanner)"), "{}", told.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_that_is_seen_is_no_hit_and_no_all_clear() {
    let user = User::new().await;
    user.land("a.log", "the tool mimikatz ran\n").await;
    let told = user.run(&["sweep", &user.write("list.txt", "Tool: mimikatz\n")]).await;
    assert!(told.code == 0 && told.err.contains("warning: Line 1, `Tool`"), "{}", told.err);
    for list in ["Tool: rclone\n", "mimikatz: dumps passwords\n", "Dropped mimikatz\n"] {
        let told = user.run(&["sweep", &user.write("list.txt", list), "--column", "1"]).await;
        assert!(told.code == 3 && told.err.contains("1 line holds it"), "{list}: {}", told.err);
    }
    assert_eq!(user.run(&["sweep", &user.write("list.txt", "Malware: rclone\n")]).await.code, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_adjoins_an_indicator_in_its_log_or_its_list_gives_no_all_clear() {
    let (user, print) = (User::new().await, "9e:10:7d:9d:37:2b:b6:82:6b:d8:1d:35:42:a4:19:d6");
    user.land("a.log", format!("ca:{print}:22\nfrom 2001:db8:5::99\nmac 00:1a:2b:0c:4d:5f\n")).await;
    let mut all_clears = Vec::new();
    for list in [print, "Server-2001:db8:5::99", "node1-2001:db8:5::99", "_00:1a:2b:0c:4d:5f_"] {
        let told = user.run(&["sweep", &user.write("list.txt", list)]).await;
        all_clears.extend((!matches!(told.code, 0 | 3)).then_some(list));
    }
    assert_eq!(all_clears, [""; 0]);
    assert_eq!(user.run(&["sweep", &user.write("list.txt", print)]).await.code, 0);
    let absent = user.run(&["sweep", &user.write("list.txt", "IPv6: 2001:db8:5::98")]).await;
    assert_eq!(absent.code, 1, "{}", absent.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_files_name_that_could_be_a_hosts_is_not_missed_inside_a_longer_one() {
    let user = User::new().await;
    user.land("a.log", "saved my_invoice.zip\nran stage.py.bak\nasked for evil.ninja\n").await;
    let titled = user.write("titled.csv", "ip,filename\n192.0.2.1,invoice.zip\n192.0.2.2,stage.py\n");
    for options in [&[][..], &["--column", "filename"]] {
        let events = user.json(&[&["sweep", &titled], options].concat()).await;
        assert_eq!(events.iter().filter(|it| it["count"] == 1).count(), 2, "{events:?}");
    }
    let ran = user.run(&["sweep", &user.write("bare.txt", "invoice.zip\n")]).await;
    assert!(ran.code == 3 && ran.err.contains("`filename:`"), "{}", ran.err);
    let ran = user.run(&["sweep", &user.write("host.txt", "evil.ninja\n")]).await;
    assert!(ran.code == 0 && !ran.err.contains("`filename:`"), "{}", ran.err);
}
