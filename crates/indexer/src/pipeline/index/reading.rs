//! One reading of some files on this node: they are fetched and indexed, and what comes of that is uploaded.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_lists::Watcher;
use spoor_model::{AlertBatchMeta, FileId, FileRef, ObjectId, ObjectKind, SegmentMeta};
use spoor_records::ReadOptions;
use spoor_rules::RuleSet;
use spoor_store::{object_path, put_immutable};
use tokio::sync::mpsc;

use super::crew::{self, Plan, Product, ReadResults, Stripe};
use super::watching::Watching;
use crate::node::Node;
use crate::pipeline::admit::{Admitted, Item, trouble};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::threads::stall_detector::StallDetector;
use crate::pipeline::threads::turns::Turn;
use crate::task::Outcome;

const UPLOADS_AT_ONCE: usize = 2;

#[derive(Clone)]
pub(crate) struct FileToRead {
    pub item: Arc<Item>,
    pub input: (Origin, Arc<FileRef>),
    /// What a local file's text must begin with.
    pub head: Vec<u8>,
}

impl FileToRead {
    pub fn of(file: &Admitted) -> Self {
        Self { item: file.item.clone(), input: file.input(), head: file.plan.head.to_vec() }
    }
}

#[derive(Clone)]
pub(crate) struct Reading {
    pub files: Vec<FileToRead>,
    pub rules: RuleSet,
    pub watcher: Arc<Watcher>,
    pub stripe: Stripe,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Uploaded {
    pub segments: Vec<SegmentMeta>,
    pub alerts: Vec<AlertBatchMeta>,
    pub alerts_of: HashMap<FileId, Vec<ObjectId>>,
}

impl Reading {
    /// `None` if a thread hung or panicked, and no file is known to be the cause.
    pub async fn run(
        self,
        node: &Node,
        Tools { pool, fetcher }: &Tools,
        turn: Option<Turn>,
    ) -> Result<Option<(ReadResults, Uploaded)>, Outcome> {
        let (catalog, stall_detector) = (node.catalog.clone(), StallDetector::default());
        let (products, receiver) = mpsc::channel(1);
        let plan = Plan {
            stall_detector: stall_detector.clone(),
            items: self.files.iter().map(|file| file.item.clone()).collect(),
            rules: self.rules,
            watching: Watching::new(self.watcher, catalog.latest()),
            stripe: self.stripe,
            options: ReadOptions { block_bytes: node.config.block_bytes },
            segment_memory_bytes: node.config.segment_memory_bytes,
            environment: node.environment.clone(),
            born: Box::new(move || catalog.latest().seq()),
            products,
            pool: pool.clone(),
        };
        let inputs = fetcher.start(self.files.iter().map(|file| file.input.clone()));
        let inputs = inputs.into_iter().zip(&self.files).map(|(it, file)| it.starting_with(&file.head));
        let (inputs, started) =
            (inputs.map(|it| it.watched_by(&stall_detector)).collect(), stall_detector.clone());
        let work = move || {
            started.beat();
            crew::index(plan, inputs)
        };
        let index = async {
            let _turn = turn;
            pool.run_until(stall_detector.stalled(node.config.stall_limit), work).await.ok_or(())
        };
        let Ok((results, uploaded)) = tokio::try_join!(index, upload(node, receiver).map(Ok)) else {
            return Ok(None);
        };
        let uploaded = uploaded.map_err(|error| trouble(format!("cannot write to the index: {error}")))?;
        let explained = !results.spoiled || results.files.iter().any(|file| file.read.is_err());
        Ok(explained.then_some((results, uploaded)))
    }
}

async fn upload(node: &Node, mut products: mpsc::Receiver<Product>) -> object_store::Result<Uploaded> {
    let put = |key: String, bytes: Bytes| async move {
        put_immutable(&node.config.index, &object_path(&key), bytes).await
    };
    let upload = |mut product| async move {
        match &mut product {
            Product::Segment(segment) => {
                let objects = segment.objects.drain(..);
                try_join_all(objects.map(|(id, bytes)| put(id.key(ObjectKind::Segment), bytes))).await?;
            }
            Product::Alerts(batch) => {
                put(batch.meta.object.key(ObjectKind::Alerts), std::mem::take(&mut batch.bytes)).await?
            }
        }
        object_store::Result::<_>::Ok(product)
    };
    let mut uploads =
        stream::poll_fn(|context| products.poll_recv(context)).map(upload).buffer_unordered(UPLOADS_AT_ONCE);
    let mut uploaded = Uploaded::default();
    while let Some(product) = uploads.try_next().await? {
        match product {
            Product::Segment(segment) => uploaded.segments.push(segment.meta),
            Product::Alerts(batch) => {
                batch
                    .files
                    .iter()
                    .for_each(|&file| uploaded.alerts_of.entry(file).or_default().push(batch.meta.object));
                uploaded.alerts.push(batch.meta);
            }
        }
    }
    Ok(uploaded)
}
