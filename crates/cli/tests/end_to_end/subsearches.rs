//! Subsearches from the command line.

use serde_json::{Value, json};

use crate::user::User;

async fn with_logins() -> User {
    let logged = [
        ("ann", "10.0.0.1"),
        ("Ann", "10.9.0.2"),
        ("bob", "::ffff:10.0.0.1"),
        ("cy*", "110.0.0.1"),
        ("cyd", ""),
    ];
    let line = |(user, ip)| format!("{}\n", json!({ "user": user, "ip": ip, "count": 7 }));
    let user = User::new().await;
    user.land("a.json", logged.map(line).concat()).await;
    user
}

async fn refusal(user: &User, args: &[&str]) -> String {
    let ran = user.run(args).await;
    assert_eq!(ran.code, 2, "{args:?}: {}", ran.out);
    ran.err
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_takes_its_values_from_a_subsearch() {
    let user = with_logins().await;
    let user_in =
        |line: &String| serde_json::from_str::<Value>(line).unwrap()["user"].as_str().unwrap().to_owned();
    for (query, expected) in [
        ("user in (search 10.9.0.2 | fields user)", "Ann ann"),
        ("user in (search 110.0.0.1 | fields user)", "cy*"),
        ("user in (search nothing | fields user)", ""),
        ("ip in (search user:/b\\)?ob/ OR \")\" | fields ip)", "ann bob"),
        ("NOT user in (search ip in (search user in (ann, cyd) | fields ip) | fields user)", "cy*"),
        ("user in (search * | sort -user | limit 1 | fields user)", "cyd"),
        ("user in (search, bob)", "bob"),
        ("bob count in (search ann | fields count)", "bob"),
    ] {
        let mut users = Vec::from_iter(user.search(&[query]).await.iter().map(user_in));
        users.sort();
        assert_eq!(users.join(" "), expected, "{query}");
    }
    assert!(user.ok(&["explain", "a in (search b | fields c)"]).await.contains("(search b | fields c)"));
    for (query, reason) in [
        ("user in (search ann)", "one column"),
        ("a in (search a=(", "one value"),
        ("a in (search a | fields a", "closed"),
    ] {
        assert!(refusal(&user, &["search", query]).await.contains(reason), "{query}");
    }
    let rule = user.write("a.yml", "id: a\nquery: 'a in (search b | fields c)'");
    assert!(user.run(&["rule", "add", &rule]).await.err.contains("cannot hold a subsearch"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subsearch_without_values_is_pointed_out_whatever_is_found() {
    let user = with_logins().await;
    for (not, lines) in [("", 0), ("NOT", 5)] {
        let ran = user.run(&["search", &format!("{not} user in (search ann | fields usr)")]).await;
        assert_eq!(ran.out.lines().count(), lines);
        assert!(ran.err.contains("`ann | fields usr` gave no value"), "{}", ran.err);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_page_has_the_values_of_the_first() {
    let user = with_logins().await;
    let query = "user in (search * | top 1 user | fields user) OR cyd";
    let page = async |cursor: Value| {
        let request = json!({ "query": query, "limit": 1, "cursor": cursor });
        let body = user.cluster.client(0).post("search", &request).await.unwrap();
        serde_json::Deserializer::from_slice(&body)
            .into_iter::<Value>()
            .map(Result::unwrap)
            .collect::<Vec<_>>()
    };
    let mut pages = vec![page(Value::Null).await];
    user.land("b.json", "{\"user\":\"bob\"}\n".repeat(3)).await;
    while let Some(cursor) = pages.last().unwrap().last().unwrap().get("cursor").cloned() {
        pages.push(page(cursor).await);
    }
    let records = pages.iter().flatten().filter_map(|event| event.get("record")?.as_u64());
    assert_eq!(Vec::from_iter(records), [5, 2, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_subsearch_makes_its_query_partial_and_too_large_a_one_is_an_error() {
    let user = User::new().await;
    user.land("a.json", String::from_iter((0..=100_000).map(|n| format!("{{\"n\":{n}}}\n")))).await;
    assert!(
        refusal(&user, &["search", "n in (search * | fields n)"]).await.contains("may give 100000 values")
    );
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
    let answer = user.cluster.client(0).search("@source=logs n in (search @source=other | fields n)").await;
    let gaps = answer.unwrap().summary.uncovered;
    assert!(gaps.iter().any(|it| it["source"] == "*" && it["code"] == "files_failed"), "{gaps:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_greatest_value_finds_its_line_however_it_is_spelt() {
    let user = User::new().await;
    user.land("a.json", "{\"amount\":10.25}\n{\"amount\":990.50}\n".to_owned()).await;
    assert_eq!(user.search(&["amount in (search * | stats max(amount))"]).await, [r#"{"amount":990.50}"#]);
}
