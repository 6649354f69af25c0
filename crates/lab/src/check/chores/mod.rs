//! `spoor-lab check --chores`: an operator's chores and overwrites of logs, each while the store gives false answers. Once
//! those have passed, every answer must be exact and complete again. No gap is excused, since the index or the bucket has
//! every line.

mod lies;
mod logs;

use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use spoor_store::Store;
use tokio::time::{Instant, sleep, timeout};

use self::logs::{Logs, SHORT_RETENTION_DAYS, Saved, Shown};
use super::Args;
use crate::drill::gateway::{Gateway, Trouble};
use crate::harness::{Cluster, Node, Setup, bucket, spoor_program};
use crate::store;

const SOURCE: &str = "chores";
const PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
enum Chore {
    LoseSegment,
    Reindex,
    Dismiss,
    ShortenRetention,
}

struct Stage {
    cluster: Cluster,
    /// One for each node.
    gateways: Vec<Gateway>,
    logs: Store,
    index: Store,
    patience: Duration,
    _store: store::Server,
    _objects: tempfile::TempDir,
}

pub async fn run(args: &Args, episodes: usize) -> Result<()> {
    let (stage, random) = (Stage::start(args).await?, &mut SmallRng::seed_from_u64(args.seed));
    let (mut logs, mut deck) = (Logs::default(), Vec::new());
    stage.write(logs.change(random, false), Duration::ZERO).await?;
    stage.becomes_exact(&logs).await?;
    for episode in 0..episodes {
        if deck.is_empty() {
            deck = lies::all();
            deck.shuffle(random);
        }
        // While logs have only grown, the index holds nothing that the bucket lacks.
        let only_grow = episode < episodes.div_ceil(4);
        let chore = match only_grow {
            true => Chore::LoseSegment,
            false => [Chore::Reindex, Chore::Dismiss, Chore::ShortenRetention][episode % 3],
        };
        let (area, lie) = deck.remove(0);
        let spared = if args.calm {
            args.nodes
        } else {
            random.random_range(0..args.nodes) * usize::from(random.random_ratio(1, 3))
        };
        let what = format!("{chore:?} during {} for {area}, on {} nodes", lie.name, args.nodes - spared);
        let (saved, writes, pick) = (logs.saved(), logs.change(random, !only_grow), random.random());
        // A lie outlasts a poll, so that the writes are found during it.
        let [lie_from, lie_for, write_at, chore_at] = [0.0..1.0, 7.0..14.0, 0.5..2.0, 0.0..4.0]
            .map(|it| Duration::from_secs_f64(random.random_range(it)));
        let play = async {
            tokio::try_join!(
                stage.lie(lie, spared, lie_from, lie_for),
                stage.write(writes, write_at),
                stage.carry_out(chore, chore_at, pick),
            )?;
            stage.becomes_exact(&logs).await
        };
        let began = Instant::now();
        tokio::select! {
            played = play => played,
            wrong = stage.keep_searching(&saved) => wrong,
        }
        .with_context(|| {
            format!("episode {episode}, {what}; the nodes' logs are in {}", args.out.display())
        })?;
        println!("{episode:>3}  exact after {:>3} s  {what}", began.elapsed().as_secs());
    }
    Ok(())
}

impl Stage {
    async fn start(args: &Args) -> Result<Self> {
        std::fs::create_dir_all(&args.out)?;
        let objects = tempfile::tempdir_in(&args.out)?;
        let store = store::Server::start(store::Args::local(objects.path().into())).await?;
        let setup = Setup {
            spoor: spoor_program(args.spoor.as_deref())?,
            index: "s3://index/spoor".into(),
            s3_endpoint: Some(store.endpoint()),
            node_args: vec!["--cores=2".into()],
            logs: std::path::absolute(&args.out)?,
        };
        let (mut nodes, mut gateways) = (Vec::new(), Vec::new());
        for _ in 0..args.nodes {
            let gateway = Gateway::start(store.endpoint()).await?;
            nodes.push(
                Node::start(&Setup { s3_endpoint: Some(gateway.endpoint.clone()), ..setup.clone() }).await?,
            );
            gateways.push(gateway);
        }
        let (cluster, rule) = (Cluster { setup, nodes }, args.out.join("rule.yml"));
        cluster.wait_until_joined().await?;
        std::fs::write(&rule, logs::RULE)?;
        cluster.run(&["rule", "add", &rule.to_string_lossy()]).await?;
        cluster.run(&["source", "add", SOURCE, &format!("s3://logs/{SOURCE}/"), "--copy=always"]).await?;
        let (logs, index) = (bucket(&store.endpoint(), "logs")?, bucket(&store.endpoint(), "index")?);
        let patience = Duration::from_secs_f64(args.patience);
        Ok(Self { cluster, gateways, logs, index, patience, _store: store, _objects: objects })
    }

    async fn write(&self, files: Vec<(String, String)>, after: Duration) -> Result<()> {
        sleep(after).await;
        for (key, text) in files {
            self.logs.put(&format!("{SOURCE}/{key}").into(), text.into()).await?;
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn lie(&self, lie: Trouble, spared: usize, after: Duration, lasting: Duration) -> Result<()> {
        for (pause, trouble) in [(after, Some(lie)), (lasting, None)] {
            sleep(pause).await;
            self.gateways[spared..].iter().for_each(|gateway| gateway.set(trouble));
        }
        Ok(())
    }

    async fn carry_out(&self, chore: Chore, after: Duration, pick: u32) -> Result<()> {
        sleep(after).await;
        match chore {
            Chore::Reindex => self.insist(&["source", "reindex", SOURCE]).await,
            Chore::Dismiss => self.insist(&["source", "dismiss", SOURCE]).await,
            Chore::ShortenRetention => {
                let short = format!("--retention={SHORT_RETENTION_DAYS}d");
                self.insist(&["source", "set", SOURCE, &short, "--yes"]).await?;
                sleep(after * 2).await;
                self.insist(&["source", "set", SOURCE, "--retention="]).await
            }
            Chore::LoseSegment => {
                let objects: Vec<_> = self.index.list(Some(&"spoor/segments".into())).try_collect().await?;
                // Some have been merged away, so one alone might not be missed.
                for object in objects.iter().skip(pick as usize % 2).step_by(2) {
                    self.index.delete(&object.location).await?;
                }
                Ok(())
            }
        }
    }

    /// The operator tries a command until it is taken.
    async fn insist(&self, command: &[&str]) -> Result<()> {
        self.in_the_end(async || self.cluster.run(command).await.map(drop)).await
    }

    async fn in_the_end(&self, attempt: impl AsyncFn() -> Result<()>) -> Result<()> {
        let mut last = anyhow::anyhow!("there was no reply");
        let attempts = async {
            while let Err(error) = attempt().await {
                last = error;
                sleep(PAUSE).await;
            }
        };
        let outcome = timeout(self.patience, attempts).await;
        outcome.map_err(|_| last.context(format!("still so after {:?}", self.patience)))
    }

    /// It must get there by itself, and stay there once all that is due has been done.
    async fn becomes_exact(&self, logs: &Logs) -> Result<()> {
        let is_exact = async || {
            for node in &self.cluster.nodes {
                logs.check_exact(&node.client).await?;
            }
            Ok(())
        };
        self.in_the_end(is_exact).await?;
        self.insist(&["status", "--wait"]).await?;
        self.in_the_end(is_exact).await
    }

    /// Any refusal or gap is accepted meanwhile.
    async fn keep_searching(&self, saved: &Saved) -> Result<()> {
        for turn in 0.. {
            sleep(PAUSE).await;
            if let Ok(shown) = Shown::by(self.cluster.client(turn)).await {
                shown.check(saved)?;
            }
        }
        Ok(())
    }
}
