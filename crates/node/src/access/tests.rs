//! Sessions and groups in a real catalog, on simulated time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use spoor_catalog::{Catalog, ClusterClock, Config, FIFTH, Member, Proviso, latest_format};
use spoor_model::Environment;
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_store::Store;
use spoor_store::testing::{Faults, FaultyStore};

use super::sessions::{self, Session};
use super::{Caller, Grant, Person, Role, Tokens, groups};
use crate::error::ApiError;
use crate::jobs::Jobs;
use crate::saved_searches::SavedSearches;

struct Node {
    catalog: Catalog,
    tokens: Tokens,
    store: FaultyStore,
}

async fn start(count: u64, latest_format: u16) -> (Vec<Node>, Network) {
    let (bucket, network, mut nodes) = (Arc::new(InMemory::new()) as Store, Network::default(), Vec::new());
    for number in 0..count {
        let (services, me) = (Services::default(), Member::new(number.to_string(), 1));
        let (store, environment) =
            (FaultyStore::new(bucket.clone(), number, Faults::s3()), Environment::system());
        let (transport, config) =
            (network.join(&me.address, services.clone()), Config { latest_format, ..Config::default() });
        let catalog =
            Catalog::start(Arc::new(store.clone()), transport, &services, me, environment.clone(), config);
        let catalog = catalog.await.unwrap();
        let tokens = Tokens::new(catalog.clone(), clock(), environment, Some("secret"), true).unwrap();
        nodes.push(Node { catalog, tokens, store });
    }
    (nodes, network)
}

fn clock() -> ClusterClock {
    ClusterClock::new(Environment::system(), || None)
}

fn staff(sources: &str) -> Grant {
    Grant { name: "staff".into(), role: Role::Reader, sources: Some([sources.to_owned()].into()) }
}

fn session_of(name: &str) -> Session {
    let person =
        Person { name: name.into(), issuer: "id".into(), subject: name.into(), other_names: [].into() };
    let created_at = Environment::system().now();
    Session {
        person,
        groups: ["staff".into()].into(),
        created_at,
        expires_at: created_at.plus(Duration::from_secs(86_400)),
    }
}

/// As a client does that is told to ask again.
async fn persistently<T>(ask: impl AsyncFn() -> Result<T, ApiError>) -> T {
    for _ in 0..100 {
        if let Ok(answer) = ask().await {
            return answer;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("it never succeeded");
}

async fn is_let_in(node: &Node, secret: &str) -> bool {
    let ask = async { node.tokens.confirm(&node.tokens.grant_of(secret).await?.1).await };
    ask.await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn nothing_that_format_5_does_not_know_is_stored_while_it_is_in_force() {
    let node = start(1, FIFTH).await.0.remove(0);
    let caller = Caller::signing_on(session_of("ada").person, ([127, 0, 0, 1], 1).into());
    let search = serde_json::from_str(r#"{"name": "all", "query": "*"}"#).unwrap();
    let refusals = [
        groups::save(&node.catalog, staff("web")).await.err(),
        node.tokens.begin_session(session_of("ada")).await.err(),
        node.tokens.create(staff("aws-*"), None).await.err(),
        node.tokens.create(Grant { role: Role::Analyst, ..staff("web") }, None).await.err(),
        node.tokens.create(staff("web"), Some(clock().now())).await.err(),
        Jobs::new(node.catalog.clone(), clock(), Environment::system())
            .add(&caller, Default::default())
            .await
            .err(),
        SavedSearches::of(node.catalog.clone()).save(&caller, search).await.err(),
    ];
    for refusal in refusals {
        assert!(refusal.unwrap().body.to_string().contains("upgrade every node"));
    }
    node.tokens.create(staff("web"), None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn confirmed_sign_ons_and_revocations_hold_on_every_node_under_faults() {
    let (nodes, network) = start(3, latest_format()).await;
    groups::save(&nodes[0].catalog, staff("web")).await.unwrap();
    nodes.iter().for_each(|it| it.store.set_faults(Faults { error_rate: 0.1, ..Faults::s3() }));
    let person = async |number: usize| {
        tokio::time::sleep(Duration::from_millis(200 * number as u64)).await;
        let (name, is_leaver) = (format!("person {number}"), number.is_multiple_of(2));
        let secret =
            persistently(async || nodes[number % 3].tokens.begin_session(session_of(&name)).await).await;
        if is_leaver {
            persistently(async || sessions::end_all_of(&nodes[(number + 1) % 3].catalog, &name).await).await;
            assert!(!is_let_in(&nodes[(number + 2) % 3], &secret).await, "{name}");
        }
        (secret, is_leaver)
    };
    let cuts = async {
        for node in &nodes {
            network.isolate(&node.catalog.me().address);
            tokio::time::sleep(Duration::from_secs(8)).await;
            network.heal();
        }
    };
    let (people, ()) = tokio::join!(join_all((0..120).map(person)), cuts);
    for node in &nodes {
        node.store.set_faults(Faults::default());
        persistently(async || Ok(node.catalog.confirmed().await?)).await;
        for (secret, is_leaver) in &people {
            assert_eq!(is_let_in(node, secret).await, !is_leaver);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_is_refused_once_a_group_of_its_caller_has_changed() {
    let node = start(1, latest_format()).await.0.remove(0);
    groups::save(&node.catalog, staff("web")).await.unwrap();
    let secret = node.tokens.begin_session(session_of("ada")).await.unwrap();
    let (_, super::tokens::Pass::Session(session)) = node.tokens.grant_of(&secret).await.unwrap() else {
        panic!("it is a session");
    };
    let change = || Proviso::bind(Some(session.rights.clone()), groups::save(&node.catalog, staff("pci")));
    change().await.unwrap();
    assert!(change().await.is_err());
    assert!(is_let_in(&node, &secret).await);
}

#[tokio::test(start_paused = true)]
async fn a_person_s_further_sessions_end_their_own_oldest() {
    let node = start(1, latest_format()).await.0.remove(0);
    groups::save(&node.catalog, staff("web")).await.unwrap();
    let (other, mut own) = (node.tokens.begin_session(session_of("bob")).await.unwrap(), Vec::new());
    let first = Environment::system().now();
    for second in 0..22 {
        let session = Session { created_at: first.plus(Duration::from_secs(second)), ..session_of("ada") };
        own.push(node.tokens.begin_session(session).await.unwrap());
    }
    for (secret, stands) in [(&other, true), (&own[1], false), (&own[2], true), (&own[21], true)] {
        assert_eq!(is_let_in(&node, secret).await, stands);
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_added_again_revives_no_session() {
    let node = start(1, latest_format()).await.0.remove(0);
    let listed = async || sessions::list(&node.catalog, Environment::system().now()).await.unwrap().len();
    groups::save(&node.catalog, staff("web")).await.unwrap();
    for is_removed in [true, false] {
        let secret = node.tokens.begin_session(session_of("ada")).await.unwrap();
        groups::save(&node.catalog, staff("old")).await.unwrap();
        assert!(is_let_in(&node, &secret).await && listed().await == 1);
        match is_removed {
            true => groups::remove(&node.catalog, "staff").await.unwrap(),
            false => node.tokens.withdraw_name("old").await.unwrap(),
        }
        assert_eq!(listed().await, 0);
        groups::save(&node.catalog, staff("pci")).await.unwrap();
        assert!(!is_let_in(&node, &secret).await && listed().await == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_person_is_revoked_by_any_name_in_any_case() {
    let node = start(1, latest_format()).await.0.remove(0);
    groups::save(&node.catalog, staff("web")).await.unwrap();
    let session = || {
        let session = session_of("Ada");
        Session { person: Person { subject: "00uX".into(), ..session.person }, ..session }
    };
    for name in ["aDA".to_owned(), "00Ux".to_owned(), session().person.unique_name().to_uppercase()] {
        node.tokens.begin_session(session()).await.unwrap();
        assert_eq!(sessions::end_all_of(&node.catalog, &name).await.unwrap(), 1, "{name}");
    }
}
