//! What a team's saved searches tell, and to whom.

use spoor_lab::harness::Cluster;

use crate::access::create_token;
use crate::{add_log, setup};

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_analyst_sees_only_searches_of_their_sources_and_changes_only_their_own() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "app", "2026-03-01T00:00:00Z ann\n").await;
    add_log(&cluster, "payroll", "2026-03-02T00:00:00Z ann\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let admin = create_token(&cluster, &["ada", "--role=admin"]).await;
    let run = async |token: &str, args: &[&str]| cluster.run(&[args, &["--token", token]].concat()).await;
    let analyst =
        async |source| create_token(&cluster, &["cleo", "--role=analyst", source, "--token", &admin]).await;
    let names = async |token: &str| {
        let listed = run(token, &["saved", "list", "--output=csv"]).await.unwrap();
        Vec::from_iter(listed.lines().skip(1).map(|row| row.split(',').next().unwrap().to_owned()))
    };
    run(&admin, &["saved", "add", "logins", "ann", "--source=app"]).await.unwrap();
    run(&admin, &["saved", "add", "raises", "ann", "--source=payroll"]).await.unwrap();
    run(&admin, &["saved", "add", "everywhere", "ann"]).await.unwrap();
    let cleo = analyst("--source=app").await;
    run(&cleo, &["saved", "add", "mine", "ann | count"]).await.unwrap();
    assert_eq!(names(&cleo).await, ["logins", "mine"]);
    assert_eq!(run(&cleo, &["saved", "run", "mine"]).await.unwrap(), "1\n");
    assert_eq!(run(&admin, &["saved", "run", "mine"]).await.unwrap(), "2\n");
    let long = "x".repeat(5000);
    for (args, reason) in [
        (&["add", "logins", "bob"][..], "someone else's"),
        (&["remove", "logins"], "someone else's"),
        (&["add", "mine", "a OR b c"], "parenthes"),
        (&["add", "mine", &long], "4096 bytes"),
        (&["add", "mine", "ann", "--source=payroll"], "no source named"),
        (&["add", "mine", "ann", "--source=pay*"], "no source named"),
    ] {
        let refusal = run(&cleo, &[&["saved"], args].concat()).await.unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }

    // A name that only a hidden search has is as free as any other.
    let refusal = run(&cleo, &["saved", "remove", "raises"]).await.unwrap_err().to_string();
    assert!(refusal.contains("no saved search named"), "{refusal}");
    for _ in 0..2 {
        run(&cleo, &["saved", "add", "raises", "ann | count", "--source=app"]).await.unwrap();
    }
    assert_eq!(names(&cleo).await, ["logins", "mine", "raises"]);
    assert_eq!(run(&cleo, &["saved", "run", "raises"]).await.unwrap(), "1\n");
    let (all, bo) =
        (names(&admin).await, create_token(&cluster, &["bo", "--role=reader", "--token", &admin]).await);
    assert_eq!((all.len(), &all), (5, &names(&bo).await));
    assert!(run(&bo, &["saved", "run", "raises"]).await.unwrap().contains("2026-03-02"));
    assert_eq!(run(&bo, &["saved", "run", &all[4]]).await.unwrap(), "1\n");
    run(&admin, &["saved", "remove", &all[4]]).await.unwrap();
    assert_eq!(names(&cleo).await, ["logins", "mine"]);
    run(&cleo, &["saved", "add", "theirs", "bob"]).await.unwrap();
    run(&admin, &["saved", "add", "theirs", "ann"]).await.unwrap();
    run(&admin, &["saved", "remove", "theirs"]).await.unwrap();
    assert_eq!(names(&admin).await, ["everywhere", "logins", "mine", "raises"]);

    // Neither a token nor a source inherits anything with its name.
    run(&admin, &["token", "revoke", "cleo"]).await.unwrap();
    let client = cluster.client(0).clone().with_token(Some(admin.clone()));
    client.delete("sources/payroll").await.unwrap();
    run(&admin, &["source", "add", "payroll", scratch.path().join("payroll").to_str().unwrap()])
        .await
        .unwrap();
    let namesake = analyst("--source=payroll").await;
    assert_eq!(names(&namesake).await, [""; 0]);
    assert!(run(&namesake, &["saved", "remove", "mine"]).await.is_err());
    run(&admin, &["saved", "remove", "mine"]).await.unwrap();
    assert_eq!(names(&admin).await, ["everywhere", "logins", "raises"]);
}
