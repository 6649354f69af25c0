//! Holds `openapi.json` to what a node really answers.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Map, Value, json};
use spoor_lab::harness::{Cluster, Setup, wait_for};
use spoor_lab::store::{Args, Server};

use crate::{add_log, request, setup};

/// These need an identity provider, or a query that is still running.
const NOT_CALLED: [&str; 5] = [
    "POST /sign-on",
    "POST /sign-on/finish",
    "DELETE /session",
    "DELETE /sessions/{person}",
    "DELETE /queries/{id}",
];
const RULES: &str = "\
id: plain\nquery: user=root\nrunbook: https://example.com/root\ndedup: {by: [user], for: 1h}\n---
id: doubtful\nsources: [missing]\nquery: usr=root\n---
id: counting\nwindow: 10m\nquery: 'user=root | count by ip | where count >= 2'\n---
id: sighting\nfirst_seen: [user]\nquery: user=*\n---
id: scheduled\nschedule: 5m\nwindow: 1h\nquery: 'user=* | count by user'\n---
id: excuse\nexpires: 2200-01-01\nfilter: {rules: [plain], it: {ip: 10.9.9.9}, condition: not it}\n";

struct Description(Value);

impl Description {
    /// With references followed, `allOf` joined, and the one of `oneOf` that has the value's `type`.
    fn resolved(&self, schema: &Value, value: &Value) -> Value {
        if let Some(reference) = schema["$ref"].as_str() {
            return self.resolved(self.0.pointer(&reference[1..]).unwrap(), value);
        }
        let each = |key| schema[key].as_array().into_iter().flatten().map(|it| self.resolved(it, value));
        if schema.get("oneOf").is_some() {
            let chosen = each("oneOf").find(|it| it["properties"]["type"]["const"] == value["type"]);
            return chosen.unwrap_or(json!({ "enum": [] }));
        }
        let mut joined = schema.clone();
        each("allOf").for_each(|part| json_patch::merge(&mut joined, &part));
        joined
    }

    /// Stricter than JSON Schema: an object whose fields are listed has no others.
    fn faults(&self, schema: &Value, value: &Value, at: &str) -> Vec<String> {
        let (schema, mut faults) = (self.resolved(schema, value), Vec::new());
        let allows = |key, value: Value| {
            schema
                .get(key)
                .is_none_or(|it| *it == value || it.as_array().is_some_and(|all| all.contains(&value)))
        };
        if !(types_of(value).iter().any(|it| allows("type", json!(it))) && allows("enum", value.clone())) {
            faults.push(format!("{at} is {value}"));
        }
        for element in value.as_array().into_iter().flatten() {
            faults.extend(self.faults(&schema["items"], element, &format!("{at}[]")));
        }
        let Some(fields) = value.as_object() else { return faults };
        let required = schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
        faults.extend(required.filter(|it| !fields.contains_key(*it)).map(|it| format!("{at} lacks {it}")));
        for (name, field) in fields {
            let at = format!("{at}.{name}");
            match schema["properties"]
                .get(name)
                .or(schema.get("additionalProperties").filter(|it| **it != false))
            {
                Some(schema) => faults.extend(self.faults(schema, field, &at)),
                None => {
                    faults.extend(schema.get("properties").map(|_| format!("{at} is not described: {field}")))
                }
            }
        }
        faults
    }

    fn calls(&self) -> BTreeSet<String> {
        let paths = self.0["paths"].as_object().unwrap().iter();
        let calls = paths.flat_map(|(path, it)| {
            it.as_object().into_iter().flat_map(Map::keys).map(move |method| (method, path))
        });
        calls.map(|(method, path)| format!("{} {path}", method.to_uppercase())).collect()
    }
}

fn types_of(value: &Value) -> &'static [&'static str] {
    match value {
        Value::Null => &["null"],
        Value::Bool(_) => &["boolean"],
        Value::Number(number) if number.is_f64() => &["number"],
        Value::Number(_) => &["number", "integer"],
        Value::String(_) => &["string"],
        Value::Array(_) => &["array"],
        Value::Object(_) => &["object"],
    }
}

struct Tour {
    server: String,
    token: Option<String>,
    description: Description,
    called: BTreeSet<String>,
    faults: BTreeSet<String>,
}

impl Tour {
    /// `call` is as described, with any parameters. `name` stands for the part in braces. Gives the last value of the reply.
    async fn ask(&mut self, call: &str, name: &str, body: Value) -> Value {
        let (described, (method, target)) = (call.split('?').next().unwrap(), call.split_once(' ').unwrap());
        let target = target.replace("{id}", name).replace("{name}", name);
        let (status, text) =
            request(&self.server, self.token.as_deref(), &format!("{method} /api/v1{target}"), body).await;
        let operation =
            &self.description.0["paths"][described.split_once(' ').unwrap().1][method.to_lowercase()];
        let content = &operation["responses"]["200"]["content"];
        let schema = match status {
            200 => &content.get("application/json").unwrap_or(&content["application/x-ndjson"])["schema"],
            _ => &self.description.0["components"]["schemas"]["Error"],
        };
        self.called.extend((status == 200).then(|| described.to_owned()));
        let values = Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        self.faults.extend(values.iter().flat_map(|value| self.description.faults(schema, value, described)));
        if status != 200 {
            println!("{call}: {text}");
        }
        values.last().cloned().unwrap_or_default()
    }

    async fn get(&mut self, target: &str) -> Value {
        self.ask(&format!("GET {target}"), "", Value::Null).await
    }

    async fn post(&mut self, target: &str, body: Value) -> Value {
        self.ask(&format!("POST {target}"), "", body).await
    }

    async fn delete(&mut self, target: &str, name: &str) {
        self.ask(&format!("DELETE {target}"), name, Value::Null).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_answers_as_it_is_described() {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(Args::local(scratch.path().join("store"))).await.unwrap();
    let setup = Setup {
        index: "s3://index/spoor".into(),
        s3_endpoint: Some(store.endpoint()),
        ..setup(scratch.path())
    };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    let server = cluster.client(0).url().to_owned();
    let description = request(&server, None, "GET /api/v1/openapi.json", Value::Null).await.1;
    let description = Description(serde_json::from_str(&description).unwrap());
    let mut tour = Tour { server, token: None, description, called: [].into(), faults: [].into() };
    add_log(&cluster, "undated", "no time here\n").await;
    set_up(&mut tour, &cluster).await;
    search(&mut tour, &cluster).await;
    detect(&mut tour).await;
    take_down(&mut tour, &cluster).await;
    assert!(tour.faults.is_empty(), "{:#?}", tour.faults);
    assert_eq!(&tour.description.calls() - &tour.called, NOT_CALLED.map(String::from).into());
}

async fn set_up(tour: &mut Tour, cluster: &Cluster) {
    let [web, more] = ["web", "more"].map(|name| cluster.setup.logs.join(name));
    let now = jiff::Timestamp::now();
    let lines = String::from_iter(
        (0..3).map(|n| format!("{}\n", json!({ "time": now, "user": "root", "ip": "203.0.113.9", "n": n }))),
    );
    for folder in [&web, &more] {
        std::fs::create_dir(folder).unwrap();
    }
    std::fs::write(more.join("a.json"), &lines).unwrap();
    tour.post("/preview", json!({ "url": more })).await;
    tour.post("/source-sets", json!({ "name": "more", "url": more })).await;
    tour.post("/sources", json!({ "name": "web", "url": web })).await;
    tour.ask("PATCH /sources/{name}", "web", json!({ "exclude": ["*.tmp"] })).await;
    tour.post(
        "/rules",
        json!({ "files": [{ "name": "a.yml", "text": RULES }, { "text": "id: bad\nquery: '('" }] }),
    )
    .await;
    tour.ask("PUT /lists/{name}?watch=true&retro=1d", "feed", json!(["203.0.113.9", "evil.example", "?"]))
        .await;
    // The node itself refuses what is sent there.
    tour.post("/destinations", json!({ "name": "pager", "url": format!("{}/none", tour.server) })).await;
    tour.get("/status?wait=true").await;
    std::fs::write(web.join("a.json"), lines).unwrap();
    std::fs::write(web.join("broken.gz"), [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3, 0xff, 0xff, 0xff, 0xff])
        .unwrap();
    tour.post("/notifications", json!({ "Records": [] })).await;
    tour.get("/status?wait=true").await;
}

async fn search(tour: &mut Tour, cluster: &Cluster) {
    for query in ["root", "/r..t/", "usr=root", "here", "* | count by user", "a OR b c"] {
        for target in ["/search", "/search.json", "/explain", "/outline"] {
            tour.post(target, json!({ "query": query, "fields": true, "limit": 2 })).await;
        }
    }
    for target in ["/sweep", "/sweep.json"] {
        tour.post(target, json!({ "indicators": ["203.0.113.9", "absent.example", "?"] })).await;
    }
    tour.post("/sweep-lists", json!({ "list": "203.0.113.9" })).await;
    tour.post("/context", json!({ "source": "web", "file": "a.json", "record": 2 })).await;
    tour.post("/saved-searches", json!({ "name": "mine", "query": "root" })).await;
    let job = tour.post("/jobs", json!({ "query": "root" })).await["id"].as_str().unwrap().to_owned();
    let is_done = || async {
        Ok(cluster.client(0).get("jobs").await?.iter().any(|it| it["state"] == "done").then_some(()))
    };
    wait_for("the job", Duration::from_secs(120), is_done).await.unwrap();
    for call in ["GET /jobs", "GET /jobs/{id}", "GET /jobs/{id}/result", "DELETE /jobs/{id}"] {
        tour.ask(call, &job, Value::Null).await;
    }
}

async fn detect(tour: &mut Tour) {
    let alert = tour.get("/alerts?rule=plain").await["id"].as_str().unwrap().to_owned();
    let change = json!({ "status": "closed", "reason": "benign", "assignee": "ada", "comment": "known" });
    tour.post("/triage", json!({ "ids": [alert], "change": change })).await;
    tour.ask("GET /alerts/{id}", &alert, Value::Null).await;
    tour.ask("POST /alerts/{id}/exception", &alert, json!({ "fields": ["ip"], "expires": "1d" })).await;
    let text = "id: synced\nquery: usr=root\n";
    tour.post("/rule-plans", json!({ "texts": [text] })).await;
    tour.post("/rule-tests", json!({ "text": "id: a\nquery: user=root", "sample": "user=root" })).await;
    tour.post("/rule-syncs", json!({ "origin": "git", "files": [{ "name": "b.yml", "text": text }] })).await;
    tour.post("/rule-costs", json!({ "id": "scheduled" })).await;
    for id in ["plain", "counting", "sighting"] {
        tour.post("/backtests", json!({ "id": id })).await;
    }
    tour.ask("GET /rules/{id}", "synced", Value::Null).await;
    tour.ask("GET /lists/{name}/entries", "feed", Value::Null).await;
    tour.ask("POST /destinations/{name}/replay", "pager", Value::Null).await;
}

async fn take_down(tour: &mut Tour, cluster: &Cluster) {
    tour.post("/alert-retention", json!({ "days": 30 })).await;
    tour.post("/cold-storage", json!({ "class": "STANDARD_IA" })).await;
    tour.post("/backups", json!({ "url": cluster.setup.logs.join("backup") })).await;
    tour.post("/take-over", json!({})).await;
    tour.token = tour.post("/tokens", json!({ "name": "ada", "role": "admin" })).await["token"]
        .as_str()
        .map(Into::into);
    tour.post("/tokens", json!({ "name": "bo", "role": "reader", "sources": ["web"], "expires": "1d" }))
        .await;
    tour.post("/groups", json!({ "name": "soc", "role": "reader" })).await;
    tour.get("/files?state=failed").await;
    for call in tour.description.calls().iter().filter(|it| it.starts_with("GET") && !it.contains('{')) {
        tour.ask(call, "", Value::Null).await;
    }
    tour.ask("POST /sources/{name}/reindex", "web", json!({})).await;
    tour.ask("POST /sources/{name}/dismissals", "web", json!({ "files": ["broken.gz"] })).await;
    tour.ask("POST /lists/{name}/removals", "feed", json!({ "entry": "evil.example" })).await;
    for (target, name) in [
        ("/saved-searches/{name}", "mine"),
        ("/rules/{id}", "doubtful"),
        ("/lists/{name}", "feed"),
        ("/destinations/{name}", "pager"),
        ("/sources/{name}?confirm=true", "undated"),
        ("/groups/{name}", "soc"),
        ("/tokens/{name}", "bo"),
    ] {
        tour.delete(target, name).await;
    }
}
