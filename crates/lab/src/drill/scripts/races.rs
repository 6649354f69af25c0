//! Changes that are sent to several nodes at one moment. One that is refused may or may not have been made.

use anyhow::Context;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::drill::clients::{Clients, any_of, keep_trying, status_of};
use crate::drill::history::Promise;
use crate::drill::site::EVERY_NODE;
use crate::drill::stage::Stage;
use crate::drill::{LOGS, PATIENCE};
use crate::harness::Client;

const ROUNDS: u64 = 8;

pub async fn run(stage: &Stage) -> anyhow::Result<()> {
    let clients = &stage.clients;
    clients.add_source("raced", &format!("s3://{LOGS}/raced/")).await?;
    for rounds in [0..ROUNDS, ROUNDS..2 * ROUNDS] {
        let mut acknowledged = [0; 5];
        for round in rounds {
            let counts = tokio::try_join!(
                settings(clients, round),
                different_rules(clients, round),
                one_rule(clients, round),
                one_token(clients, round),
                revocation(clients, round),
            )?;
            acknowledged.iter_mut().zip(<[_; 5]>::from(counts)).for_each(|(sum, count)| *sum += count);
        }
        let evidence = || format!("of some kind of change, none was acknowledged: {acknowledged:?}");
        clients.demand(Promise::Exercised, !acknowledged.contains(&0), evidence);
        stage.crash(&[stage.leader().await?]).await?;
    }
    stage.demand_progress(&EVERY_NODE).await
}

/// What each node answered, if it acknowledged its change.
async fn race<T>(
    clients: &Clients,
    change: impl AsyncFn(usize, Client) -> anyhow::Result<T>,
) -> Vec<(usize, T)> {
    let attempt = async |node| {
        let sent = tokio::time::timeout(PATIENCE, change(node, clients.site.client(node).ok()?));
        Some((node, sent.await.ok()?.ok()?))
    };
    join_all(EVERY_NODE.map(attempt)).await.into_iter().flatten().collect()
}

async fn read(clients: &Clients, call: &str) -> anyhow::Result<Vec<Value>> {
    keep_trying(PATIENCE, async || clients.any()?.get(call).await).await
}

async fn settings(clients: &Clients, round: u64) -> anyhow::Result<usize> {
    let changes = [
        ("retention_days", json!(3650 + round)),
        ("exclude", json!([format!("tmp{round}/*")])),
        ("field_map", json!({ "who": format!("user{round}") })),
    ];
    let made = race(clients, async |node, client| {
        client.patch("sources/raced", &json!({ changes[node].0: changes[node].1 })).await
    })
    .await;
    let sources = read(clients, "sources").await?;
    let settings =
        &sources.iter().find(|it| it["name"] == "raced").context("the source is gone")?["settings"];
    for (name, value) in made.iter().map(|&(node, ())| &changes[node]) {
        let evidence = || format!("{name} was set to {value}, but is {}", settings[name]);
        clients.demand(Promise::ChangesHold, settings[name] == *value, evidence);
    }
    Ok(made.len())
}

/// Gives the version that was saved.
async fn save(client: &Client, id: &str, text: &str) -> anyhow::Result<u64> {
    let body = json!({ "files": [{ "name": "raced.yml", "text": format!("id: {id}\n{text}") }] });
    let saved: Value = serde_json::from_slice(&client.post("rules", &body).await?)?;
    saved["version"].as_u64().context("it was refused")
}

/// Each node saves a rule of its own, and removes the one that it saved before.
async fn different_rules(clients: &Clients, round: u64) -> anyhow::Result<usize> {
    let id = |node: usize, round: u64| format!("raced-{node}-{round}");
    let made = race(clients, async |node, client| {
        save(&client, &id(node, round), "query: nothing\n").await?;
        let earlier = id(node, round.wrapping_sub(1));
        Ok(client.delete(&format!("rules/{earlier}")).await.ok().map(|()| earlier))
    })
    .await;
    let rules = read(clients, "rules").await?;
    let is_saved = |id: &str| rules.iter().any(|rule| rule["id"] == id);
    for (node, removed) in &made {
        let saved = id(*node, round);
        clients.demand(Promise::ChangesHold, is_saved(&saved), || format!("the rule {saved} is gone"));
        let is_back = removed.as_deref().is_some_and(is_saved);
        clients.demand(Promise::ChangesHold, !is_back, || format!("the rule {removed:?} is back"));
    }
    Ok(made.len())
}

/// No two saves get one version, and the highest stands.
async fn one_rule(clients: &Clients, round: u64) -> anyhow::Result<usize> {
    let text = |node: usize| format!("query: nothing{round}by{node}\n");
    let mut made = race(clients, async |node, client| save(&client, "raced", &text(node)).await).await;
    made.sort_by_key(|&(_, version)| version);
    let Some(&(last, version)) = made.last() else { return Ok(0) };
    let rule = read(clients, "rules/raced").await?.pop().context("the rule is empty")?;
    let stands =
        rule["version"] == version && rule["text"].as_str().is_some_and(|it| it.ends_with(&text(last)));
    let is_overtaken = made.len() < EVERY_NODE.len() && rule["version"].as_u64() > Some(version);
    let holds = made.is_sorted_by(|a, b| a.1 < b.1) && (stands || is_overtaken);
    clients.demand(Promise::ChangesHold, holds, || {
        format!("nodes saved the versions {made:?}, but it is {rule}")
    });
    Ok(made.len())
}

async fn create_token(client: &Client, name: &str) -> anyhow::Result<String> {
    let created = client.post("tokens", &json!({ "name": name, "role": "admin" })).await?;
    Ok(serde_json::from_slice::<Value>(&created)?["token"].as_str().context("it has no secret")?.into())
}

/// Whether a node takes the token, once it gives an answer either way.
async fn is_accepted(clients: &Clients, node: usize, token: &str) -> anyhow::Result<bool> {
    let attempt =
        async || match clients.site.client(node)?.with_token(Some(token.into())).search("nothing").await {
            Ok(_) => Ok(true),
            Err(error) if status_of(&error) == Some(401) => Ok(false),
            Err(error) => Err(error),
        };
    keep_trying(PATIENCE, attempt).await
}

/// One creation of a name wins, and its token at once works everywhere.
async fn one_token(clients: &Clients, round: u64) -> anyhow::Result<usize> {
    let name = format!("raced{round}");
    let made = race(clients, async |_, client| create_token(&client, &name).await).await;
    clients
        .demand(Promise::ChangesHold, made.len() <= 1, || format!("{} tokens are named {name}", made.len()));
    for (_, token) in &made {
        for node in EVERY_NODE {
            let works = is_accepted(clients, node, token).await?;
            clients
                .demand(Promise::ChangesHold, works, || format!("node {node} refuses the new token {name}"));
        }
    }
    Ok(made.len())
}

/// A token is revoked while a change of its is still being sent.
async fn revocation(clients: &Clients, round: u64) -> anyhow::Result<usize> {
    let (leaver, spare) = (format!("leaver{round}"), format!("spare{round}"));
    let Ok(token) = create_token(&clients.any()?, &leaver).await else { return Ok(0) };
    let (node, body) = (any_of(&EVERY_NODE), json!({ "name": spare, "role": "admin" }).to_string());
    let address = clients.site.client(node)?.url().replace("http://", "");
    let head = format!(
        "POST /api/v1/tokens HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut slow = tokio::net::TcpStream::connect(&address).await?;
    slow.write_all(head.as_bytes()).await?;
    // By the time that it has answered another request, the node has most likely read this one's head.
    is_accepted(clients, node, &token).await?;
    if clients.any()?.delete(&format!("tokens/{leaver}")).await.is_err() {
        return Ok(0);
    }
    let rest = async {
        slow.write_all(body.as_bytes()).await?;
        slow.read_to_end(&mut Vec::new()).await
    };
    // The node may as well close the connection as refuse the request.
    _ = tokio::time::timeout(PATIENCE, rest).await?;
    let is_made = read(clients, "tokens").await?.iter().any(|it| it["name"] == spare);
    clients
        .demand(Promise::ChangesHold, !is_made, || format!("{leaver} created a token after it was revoked"));
    for node in EVERY_NODE {
        let works = is_accepted(clients, node, &token).await?;
        clients.demand(Promise::ChangesHold, !works, || format!("node {node} answers the revoked {leaver}"));
    }
    Ok(1)
}
