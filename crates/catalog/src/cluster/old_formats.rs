//! An index of a format before the fifth opens, but that format is never in force again. A node that finds one raises
//! the head before it does any work, unless nodes still run in it.
//!
//! The look for those nodes only spares the operator an outage. One that it misses, being paused or cut off, can commit
//! nothing afterwards, and exits when it reads the head.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::admission::Knock;
use super::node::Node;
use crate::CatalogError;
use crate::format::FIFTH;
use crate::log::{Head, Name, Swap};

/// A leader with followers writes the head every second, and they replace one that has not for two.
const PATIENCE: Duration = Duration::from_secs(4);

pub async fn leave_behind(node: &Arc<Node>) -> Result<(), CatalogError> {
    let (replica, found) = (&node.replica, node.replica.view());
    if found.head.format >= FIFTH {
        return Ok(());
    }
    let (answers, ()) = tokio::join!(timeout(PATIENCE, leader_answers(node, &found.head)), sleep(PATIENCE));
    let view = replica.confirm().await?;
    if answers != Ok(true) && view.head.nonce == found.head.nonce {
        let mut head = view.head.first_of_term(None, &node.environment);
        head.enter_format(node.config.latest_format, &view.state, node.environment.now());
        if let Swap::Won(_) = replica.bucket.swap_head(Some(&view.etag), &head).await? {
            tracing::info!(
                format = head.format,
                "no earlier release runs, so a later format is now in force"
            );
        }
    }
    // Another node that has just started may have raised it.
    if replica.confirm().await?.head.format >= FIFTH { Ok(()) } else { Err(CatalogError::OldFormatInUse) }
}

/// A lone leader writes nothing while it is idle. One that uses another store leads the original of this index.
async fn leader_answers(node: &Arc<Node>, head: &Head) -> bool {
    let Some(leader) = head.leadership.holder.as_ref().filter(|it| it.address != node.me.address) else {
        return false;
    };
    let (bucket, token) = (&node.replica.bucket, Name::new(&node.environment, head.leadership.epoch));
    let knock = Knock { from: node.me.address.clone(), token };
    let answers = bucket.put(token, 0, "x".into()).await.is_ok()
        && matches!(node.ask(&leader.address, knock).await, Ok(Some(true)));
    bucket.discard(token).await;
    answers
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use spoor_model::Environment;
    use spoor_net::Services;
    use spoor_net::memory::Network;
    use spoor_store::Store;

    use super::*;
    use crate::log::Bucket;
    use crate::replica::Replica;
    use crate::{Catalog, Command, Config, Member, latest_format};

    struct Site(Store, Network);

    impl Site {
        /// With so many nodes of format 4, and a source that they have added.
        async fn with_old_nodes(count: usize) -> (Self, Vec<Arc<Node>>) {
            let (site, mut nodes) = (Self(Arc::new(InMemory::new()), Network::default()), Vec::new());
            for address in (0..count).map(|number| format!("old{number}")) {
                let (config, environment) =
                    (Config { latest_format: FIFTH - 1, ..Config::default() }, Environment::system());
                let (mut bucket, services) = (Bucket::new(site.0.clone(), PATIENCE), Services::default());
                bucket.latest_format = config.latest_format;
                let replica = Replica::open_or_create(bucket, 1 << 20, &environment).await.unwrap();
                let transport = site.1.join(&address, services.clone());
                let node = Node::new(replica, transport, Member::new(address, 1), environment, config);
                super::super::join(&node, &services);
                nodes.push(node);
                sleep(PATIENCE).await;
            }
            let (name, url, added_at) = ("logs".into(), "s3://logs".into(), Environment::system().now());
            let source = Command::AddSource { name, url, settings: Default::default(), added_at };
            nodes[0].commit(source).await.unwrap();
            (site, nodes)
        }

        async fn start(&self, address: &str) -> Result<Catalog, CatalogError> {
            let (services, me) = (Services::default(), Member::new(address, 1));
            let transport = self.1.join(address, services.clone());
            Catalog::start(self.0.clone(), transport, &services, me, Environment::system(), Config::default())
                .await
        }

        fn kill(&self, node: &Node) {
            node.stop.cancel();
            self.1.leave(&node.me.address);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_refuses_to_start_while_any_of_format_4_runs() {
        for (count, killed) in [(1, 0), (2, 0), (2, 1), (3, 2)] {
            let (site, old) = Site::with_old_nodes(count).await;
            old[..killed].iter().for_each(|node| site.kill(node));
            let refusal = site.start("new").await.err();
            assert!(matches!(refusal, Some(CatalogError::OldFormatInUse)), "{count}, {killed}: {refusal:?}");
            assert_eq!(old[killed].replica.confirm().await.unwrap().head.format, FIFTH - 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_start_together_after_a_stop_begin_in_the_latest_format() {
        let (site, old) = Site::with_old_nodes(2).await;
        old.iter().for_each(|node| site.kill(node));
        for new in futures::future::join_all(["new", "old1", "old0"].map(|it| site.start(it))).await {
            assert_eq!(new.unwrap().format(), latest_format());
        }
        assert!(matches!(old[0].replica.confirm().await, Err(CatalogError::OfLaterRelease { .. })));
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_is_raised_while_its_original_runs() {
        use object_store::ObjectStoreExt;
        let (original, old) = Site::with_old_nodes(1).await;
        let (copy, head) = (Site(Arc::new(InMemory::new()), original.1.clone()), "catalog/head".into());
        let bytes = original.0.get(&head).await.unwrap().bytes().await.unwrap();
        copy.0.put(&head, bytes.into()).await.unwrap();
        assert_eq!(copy.start("new").await.unwrap().format(), latest_format());
        assert_eq!(old[0].replica.confirm().await.unwrap().head.format, FIFTH - 1);
    }
}
