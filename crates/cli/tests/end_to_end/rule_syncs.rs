//! Rules from a folder, and the samples that they carry.

use std::process::Command;

use crate::user::User;

/// Each saved rule's ID and version.
async fn saved(user: &User) -> String {
    let rules = user.json(&["rule", "list"]).await;
    Vec::from_iter(rules.iter().map(|it| format!("{}:{}", it["id"].as_str().unwrap(), it["version"])))
        .join(" ")
}

async fn sync(user: &User, folder: &str, options: &[&str]) -> String {
    user.ok(&[&["rule", "sync", user.path(folder).to_str().unwrap()], options].concat()).await
}

async fn assert_refused(user: &User, folder: &str, reason: &str) {
    let before = saved(user).await;
    let ran = user.run(&["rule", "sync", user.path(folder).to_str().unwrap()]).await;
    assert!(ran.code == 2 && ran.err.contains(reason), "{}", ran.err);
    assert_eq!(saved(user).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_guide_to_rules_in_ci_can_be_followed() {
    let (user, guide) = (User::new().await, include_str!("../../../../docs/guides/rules-in-ci.md"));
    let block =
        |kind: &str| guide.split_once(&format!("```{kind}\n")).unwrap().1.split_once("```").unwrap().0;
    user.write("rules/root-login.yml", block("yaml"));
    let (folder, mut after_each) = (user.path("rules"), Vec::new());
    for line in block("sh").lines() {
        let words =
            line.split(' ').skip(1).map(|word| if word == "rules" { folder.to_str().unwrap() } else { word });
        user.ok(&Vec::from_iter(words)).await;
        after_each.push(saved(&user).await);
    }
    assert_eq!(after_each, ["", "", "root-login:1"]);
    user.land("a.json", "{\"action\": \"login\", \"user\": \"root\"}\n").await;
    assert_eq!(user.alerts("root-login", 1).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_touches_only_the_rules_of_its_folder() {
    let user = User::new().await;
    user.add_rules("id: by-hand\nquery: x").await;
    user.write("cloud/rules/a.yml", "id: a\nquery: x\n---\nid: b\nquery: x\n---\nid: c\nquery: x");
    user.write("web/rules/a.yml", "id: web\nquery: x");
    sync(&user, "cloud/rules", &[]).await;
    sync(&user, "web/rules", &[]).await;
    user.add_rules("id: c\nquery: edited").await;
    user.write("cloud/rules/a.yml", "id: a\nquery: x\n---\nid: c\nquery: x\n---\nid: d\nquery: x");
    let plan = sync(&user, "cloud/rules", &[]).await;
    assert!(plan.starts_with("remove b\nchange c\nadd    d\n"), "{plan}");
    assert_eq!(saved(&user).await, "a:1 by-hand:1 c:3 d:1 web:1");
    user.cluster.wait_until_indexed().await.unwrap();
    assert_eq!(user.search(&["--source=_audit", "action=rule.remove details.id=b"]).await.len(), 1);

    user.write("web/rules/b.yml", "id: by-hand\nquery: x\n---\nid: a\nquery: x");
    assert_refused(&user, "web/rules", "was added by hand").await;
    assert_refused(&user, "web/rules", "cloud/rules; --adopt").await;
    sync(&user, "web/rules", &["--adopt"]).await;
    std::fs::remove_file(user.path("web/rules/b.yml")).unwrap();
    sync(&user, "web/rules", &[]).await;
    assert_eq!(saved(&user).await, "c:3 d:1 web:1");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_checkouts_of_a_repository_are_one_folder() {
    let user = User::new().await;
    for (checkout, remote) in
        [("one", "git@git.invalid:acme/soc.git"), ("two", "https://git.invalid/acme/soc")]
    {
        user.write(&format!("{checkout}/rules/a.yml"), format!("id: {checkout}\nquery: x"));
        for arguments in [&["init", "--quiet"][..], &["remote", "add", "origin", remote]] {
            assert!(
                Command::new("git")
                    .current_dir(user.path(checkout))
                    .args(arguments)
                    .status()
                    .unwrap()
                    .success()
            );
        }
        assert!(sync(&user, &format!("{checkout}/rules"), &[]).await.contains("git.invalid/acme/soc/rules:"));
    }
    assert_eq!(saved(&user).await, "two:1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_is_whole_or_nothing() {
    let (user, many) = (
        User::new().await,
        "correlation: {type: event_count, rules: [login], timespan: 5m, condition: {gte: 3}}",
    );
    user.write("rules/a.yml", format!("id: old\nname: login\nquery: x\n---\nid: many\n{many}"));
    sync(&user, "rules", &[]).await;
    user.write("rules/a.yml", format!("id: new\nname: login\nquery: x\n---\nid: many\n{many}"));
    sync(&user, "rules", &[]).await;
    assert_eq!(saved(&user).await, "many:1 new:1");

    user.add_rules(&format!("id: theirs\n{many}")).await;
    user.write("rules/b.yml", "id: sound\nquery: x");
    for (text, reason) in [
        ("id: [", "a.yml"),
        ("", "holds no rule"),
        ("id: other\nquery: x", "the saved rule theirs"),
        ("id: new\nname: login\nquery: x\ntests: {match: y}", "raises no alert"),
    ] {
        user.write("rules/a.yml", text);
        assert_refused(&user, "rules", reason).await;
    }
    ["rules/a.yml", "rules/b.yml"].iter().for_each(|file| std::fs::remove_file(user.path(file)).unwrap());
    assert_refused(&user, "rules", "no .yml").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_that_is_excluded_is_removed_with_its_exceptions() {
    let user = User::new().await;
    user.write("rules/a.yml", "id: a\nquery: x");
    user.write("rules/more/b.yml", "id: b\nquery: evil");
    sync(&user, "rules", &[]).await;
    user.land("a.json", "{\"user\": \"ann\", \"word\": \"evil\"}\n").await;
    let alert = user.alerts("b", 1).await.remove(0);
    user.ok(&["alerts", "except", alert["id"].as_str().unwrap(), "--field", "user", "--expires", "1d"]).await;
    user.write("rules/more/broken.yml", "id: [");
    let plan = sync(&user, "rules", &["--exclude", "more"]).await;
    assert!(plan.starts_with("remove b\nremove exception-"), "{plan}");
    assert_eq!(saved(&user).await, "a:1");
}

#[test]
fn samples_of_each_kind_of_rule_pass_and_fail_with_no_node() {
    const RULES: &str = r#"
id: failed
query: result=failed
sources: [vpn]
tests: {match: '{"result": "failed"}', no_match: ['{"result": "ok"}', '{"result": "failed", "ip": "10.9.9.9"}']}
---
id: twice
correlation: {type: event_count, rules: [failed], group-by: [ip], timespan: 5m, condition: {gte: 2}}
tests:
  match:
    - |
      {"result": "failed", "ip": "10.0.0.1"}
      {"result": "failed", "ip": "10.0.0.1"}
  no_match: '{"result": "failed", "ip": "10.0.0.1"}'
---
id: scanner
filter: {rules: [failed], it: {ip: 10.9.9.9}, condition: not it}
tests: {match: '{"result": "failed"}', no_match: '{"result": "failed", "ip": "10.9.9.9"}'}
---
id: own-kind
logsource: {product: acme}
detection: {it: {a: 1}, condition: it}
tests: {match: '{"a": 1}', no_match: '{"a": 2}'}
"#;
    let test = |yaml: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, yaml).unwrap();
        let ran = Command::new(env!("CARGO_BIN_EXE_spoor"))
            .args(["rule", "test"])
            .arg(file.path())
            .output()
            .unwrap();
        (ran.status.code().unwrap(), String::from_utf8(ran.stderr).unwrap())
    };
    let swapped = RULES.replace("no_match", "other").replace("match", "no_match").replace("other", "match");
    for (yaml, code, said) in [
        (RULES, 0, "9 passed and 0 failed"),
        (&swapped, 1, "0 passed and 9 failed"),
        (&RULES.replace("acme", "okta"), 1, "sample 1 of `no_match` is not a record"),
        (&RULES.replace("no_match", "nomatch"), 1, "has no `nomatch`"),
        ("id: a\nfilter: {rules: [absent], it: {a: 1}, condition: not it}", 3, "refused a"),
    ] {
        let ran = test(yaml);
        assert!(ran.0 == code && ran.1.contains(said), "{ran:?}");
    }
}
