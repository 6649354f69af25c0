//! One reading of some files on this node: they are fetched and indexed, and what comes of that is uploaded.

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use spoor_alerts::{Batch, Numbering};
use spoor_lists::Watcher;
use spoor_model::{AlertBatchMeta, FileId, FileRef, ObjectId, ObjectKind, SegmentMeta};
use spoor_records::ReadOptions;
use spoor_rules::RuleSet;
use spoor_store::{object_path, put_immutable};
use tokio::sync::mpsc;

use super::crew::{self, Plan, Product, ReadResults, Stripe};
use crate::node::Node;
use crate::pipeline::admit::{Admitted, Item, trouble};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::threads::stall_detector::StallDetector;
use crate::pipeline::threads::workload::Slot;
use crate::task::Outcome;
use crate::timeline;

const UPLOADS_AT_ONCE: usize = 2;
/// They are held in memory until all stripes are done. A file with more is read by one node, which uploads as it goes.
const STRIPES_ALERT_BYTES_MAX: usize = 16 << 20;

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
pub(crate) struct Assignment {
    pub files: Vec<FileToRead>,
    pub rules: RuleSet,
    pub watcher: Arc<Watcher>,
    pub stripe: Stripe,
}

#[derive(Default)]
pub(crate) struct Uploaded {
    pub segments: Vec<SegmentMeta>,
    pub alerts: Vec<AlertBatchMeta>,
    pub alerts_of: HashMap<FileId, Vec<ObjectId>>,
    pub numbering: Option<Numbering>,
    /// The alerts of a stripe. The node that commits them must number the equal lines of all stripes, and then uploads them.
    pub unnumbered: Vec<Batch>,
}

impl Assignment {
    /// `None` if a thread hung or panicked, and no file is known to be the cause, or if a stripe has too many alerts.
    pub async fn run(
        self,
        node: &Node,
        Tools { pool, fetcher }: &Tools,
        slot: Option<Slot>,
    ) -> Result<Option<(ReadResults, Uploaded)>, Outcome> {
        let keys = || self.files.iter().map(|file| &*file.item.file.key);
        timeline::reached("admitted", keys());
        let catalog = node.catalog.clone();
        let (products, mut receiver) = mpsc::channel(1);
        let stall_detector = StallDetector::default();
        let plan = Plan {
            stall_detector: stall_detector.clone(),
            items: self.files.iter().map(|file| file.item.clone()).collect(),
            rules: self.rules,
            watcher: self.watcher,
            stripe: self.stripe,
            options: ReadOptions { block_bytes: node.config.block_bytes, ..Default::default() },
            segment_memory_bytes: node.config.segment_memory_bytes,
            format: catalog.format(),
            environment: node.environment.clone().signing(spoor_catalog::signature_of(&node.config.me)),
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
            let _slot = slot;
            let results = pool.run_until(stall_detector.stalled(node.config.stall_limit), work).await;
            timeline::reached("indexed", keys());
            results.ok_or(())
        };
        let (is_whole, mut alerts, mut alert_bytes) = (self.stripe.of == 1, Vec::new(), 0);
        let products = stream::poll_fn(move |context| receiver.poll_recv(context)).filter_map(|product| {
            ready(match product {
                Product::Alerts(batch) if !is_whole => {
                    alert_bytes += batch.bytes.len();
                    alerts.extend((alert_bytes <= STRIPES_ALERT_BYTES_MAX).then_some(batch));
                    None
                }
                other => Some(other),
            })
        });
        let Ok((results, uploaded)) = tokio::try_join!(index, upload(node, products).map(Ok)) else {
            return Ok(None);
        };
        for (file, result) in self.files.iter().zip(&results.files) {
            let is_whole = result.read.as_ref().is_ok_and(|it| it.unreadable.is_none() && !it.is_unfinished);
            if is_whole && result.digest.is_some() && result.mark.bytes > 0 {
                fetcher.fetched.note_text(&file.item.file, result.mark);
            }
        }
        let uploaded = Uploaded {
            unnumbered: alerts,
            ..uploaded.map_err(|error| trouble(format!("cannot write to the index: {error}")))?
        };
        let explained = !results.spoiled || results.files.iter().any(|file| file.read.is_err());
        Ok((explained && alert_bytes <= STRIPES_ALERT_BYTES_MAX).then_some((results, uploaded)))
    }
}

pub(crate) async fn upload(
    node: &Node,
    products: impl Stream<Item = Product> + Send,
) -> Result<Uploaded, String> {
    let put = |key: String, bytes: Bytes| async move {
        put_immutable(&node.config.index, &object_path(&key), bytes).await.map_err(|error| error.to_string())
    };
    let upload = |mut product| async move {
        match &mut product {
            Product::Segment(segment) => {
                (node.config.written)(segment);
                let objects = segment.objects.drain(..);
                try_join_all(objects.map(|(id, bytes)| put(id.key(ObjectKind::Segment), bytes))).await?;
            }
            Product::Alerts(batch) => {
                put(batch.meta.object.key(ObjectKind::Alerts), std::mem::take(&mut batch.bytes)).await?
            }
        }
        Ok::<_, String>(product)
    };
    let (mut products, mut numbering) = (products.boxed(), node.rules.numbering());
    let numbered = stream::try_unfold((&mut products, &mut numbering), |(products, numbering)| async move {
        let product = match products.next().await {
            Some(Product::Alerts(batch)) => {
                let batch = numbering.number(batch).await;
                Some(Product::Alerts(batch.map_err(|error| error.to_string())?))
            }
            other => other,
        };
        Ok(product.map(|product| (product, (products, numbering))))
    });
    let mut uploads = numbered.map_ok(upload).try_buffer_unordered(UPLOADS_AT_ONCE).boxed();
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
    drop(uploads);
    Ok(Uploaded { numbering: Some(numbering), ..uploaded })
}
