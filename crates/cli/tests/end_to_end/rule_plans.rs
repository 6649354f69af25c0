//! What a save does to other rules is told.

use serde_json::json;

use crate::user::User;

const DENIED: &str = "id: denied\ndetection: {s: {result: denied}, condition: s}\n";
const MANY: &str =
    "id: many\ncorrelation: {type: event_count, rules: [denied], timespan: 1h, condition: {gte: 2}}\n";

/// What it prints on the side.
async fn add(user: &User, yaml: &str) -> String {
    user.run(&["rule", "add", &user.write("rules.yml", yaml)]).await.err
}

#[tokio::test(flavor = "multi_thread")]
async fn adding_a_correlation_names_the_rule_that_it_silences() {
    let user = User::new().await;
    user.add_rules(DENIED).await;
    let told = add(&user, &format!("{MANY}---\nid: unreadable\n")).await;
    assert!(told.contains("denied raises no alerts of its own"), "{told}");
    let again = add(&user, MANY).await;
    assert!(!again.contains("no alerts"), "{again}");
}

#[tokio::test(flavor = "multi_thread")]
async fn adding_a_retitled_rule_names_the_one_that_it_doubles() {
    let user = User::new().await;
    user.add_rules("title: Old title\nquery: alpha\n---\ntitle: Other\nquery: beta\n").await;
    let told = add(&user, "title: New title\nquery: alpha\n").await;
    assert!(told.contains("new-title") && told.contains("old-title") && !told.contains("other"), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retitled_rule_takes_the_place_of_its_old_self() {
    let user = User::new().await;
    add(&user, "title: Old title\nquery: alpha\n").await;
    add(&user, "title: New title\nquery: alpha\n").await;
    assert_eq!(ids(&user).await, ["new-title"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retitled_rule_leaves_one_that_is_offered_too_or_that_a_correlation_names() {
    let user = User::new().await;
    let [first, second] = ["A", "B"].map(|title| format!("title: {title}\nquery: alpha\n---\n"));
    add(&user, &format!("{first}title: Denied\nquery: beta\n---\n{MANY}")).await;
    let told = add(&user, &format!("{first}{second}title: Refused\nquery: beta\n")).await;
    assert!(told.contains("alert twice"), "{told}");
    assert_eq!(ids(&user).await, ["a", "b", "denied", "many", "refused"]);
}

async fn ids(user: &User) -> Vec<serde_json::Value> {
    user.json(&["rule", "list"]).await.into_iter().map(|rule| rule["id"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_of_too_many_rules_is_refused() {
    let user = User::new().await;
    let text = String::from_iter((0..10_001).map(|n| format!("---\nid: r{n}\nquery: word{n}\n")));
    let planned = user.cluster.client(0).post("rule-plans", &json!({ "texts": [text] })).await;
    let refusal = format!("{:?}", planned.map(drop).unwrap_err());
    assert!(refusal.contains("at most 10000 rules"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_that_is_shown_to_a_pipe_can_be_saved_again() {
    let user = User::new().await;
    let rule = "id: reversed\ndetection: {s: {name|contains: 'a\u{202e}fdp'}, condition: s}\n";
    user.add_rules(rule).await;
    assert_eq!(user.run(&["rule", "show", "reversed"]).await.out, rule);
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_or_disabling_a_correlation_names_the_rule_that_then_alerts() {
    let user = User::new().await;
    add(&user, &format!("{DENIED}---\n{MANY}")).await;
    let disabled = add(&user, &format!("{MANY}enabled: false\n")).await;
    add(&user, MANY).await;
    for told in [disabled, user.run(&["rule", "remove", "many"]).await.err] {
        assert!(told.contains("denied only fed a correlation, and now alerts"), "{told}");
    }
    assert_eq!(ids(&user).await, ["denied"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_removes_the_rules_that_left_its_text_unless_a_document_is_refused() {
    let user = User::new().await;
    user.add_rules("id: a\nquery: alpha\n---\nid: b\nquery: beta\n").await;
    for (text, left) in
        [("id: a\nquery: alpha\n---\nid: c\n", &["a", "b"][..]), ("id: a\nquery: alpha\n", &["a"])]
    {
        let request = json!({ "files": [{ "text": text }], "remove": ["b"] });
        user.cluster.client(0).post("rules", &request).await.unwrap();
        assert_eq!(ids(&user).await, left);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filter_that_has_expired_is_told_of_and_listed() {
    let user = User::new().await;
    let filter =
        "id: f\nexpires: 2020-01-01\nfilter: {rules: [denied], s: {ip: 10.9.9.9}, condition: not s}\n";
    let told = add(&user, &format!("{DENIED}---\n{filter}")).await;
    assert!(told.contains("f has expired"), "{told}");
    assert_eq!(user.json(&["rule", "list"]).await[1]["expires"], "2020-01-01T00:00:00Z");
    assert!(user.ok(&["rule", "list"]).await.contains("2020-01-01"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_test_of_a_folder_with_a_refused_rule_does_not_pass() {
    let user = User::new().await;
    let folder = tempfile::tempdir().unwrap();
    let write = |name, yaml| std::fs::write(folder.path().join(name), yaml).unwrap();
    let code = async |line| {
        user.run(&["rule", "test", folder.path().to_str().unwrap(), &user.write("a.log", line)]).await.code
    };
    write("a.yml", "id: a\nquery: alpha\n");
    write("b.yml", "id: b\nquery: a AND b OR c\n");
    assert_eq!([code("alpha\n").await, code("beta\n").await], [3, 3]);
    write("a.yml", "id: a\n");
    assert_eq!(code("alpha\n").await, 2);
}
