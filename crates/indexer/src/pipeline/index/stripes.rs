//! One large new file on several nodes at once, so that it alerts about as soon as a small one.
//!
//! A compressed stream has no way in but its start, so each node inflates all of it. That is the small part of the
//! work, and each indexes only its stripe of the blocks. The lease's holder commits all the stripes together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{pending, try_join_all};
use futures::{FutureExt, Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_alerts::{Batch, RuleBook};
use spoor_catalog::{Mark, SIXTH};
use spoor_model::{FileRef, LogSource, Reading, SegmentMeta, Seq, Source, SourceId, TimeRange};
use spoor_net::{NodeAddress, call_stream};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::assignment::{Assignment, FileToRead, Uploaded, upload};
use super::crew::{FileResult, Product, ReadResults, Stripe};
use super::findings::Findings;
use crate::failure::reading_of;
use crate::node::{Node, Place};
use crate::pipeline::admit::{Admitted, Item};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::identity::past::NoPast;
use crate::pipeline::threads::workload::Slot;
use crate::protocol::{FindPartners, LeaseId, THREADS_PER_FILE_MAX};
use crate::task::{Reason, Task};

/// Since format 6.
pub(crate) const STRIPE: &str = "index.stripe";
/// A partner may take half as long again as the holder, and at least this much longer.
const GRACE_MIN: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StripeRequest {
    file: FileRef,
    /// As JSON. The partner's catalog may have later settings.
    source: String,
    also_in: Vec<String>,
    is_open: bool,
    needs_copy: bool,
    past: NoPast,
    as_of: Seq,
    /// All lines of a file meet the same rules and watched lists.
    rules_version: Option<Seq>,
    lists_version: Seq,
    reading: Reading,
    stripe: Stripe,
}

/// A file's text, the hash of how it was cut into blocks, and the version that those name.
type ReadAs = (Mark, u64, Option<Box<str>>);

/// What came of a stripe.
#[derive(Serialize, Deserialize)]
pub(crate) struct Indexed {
    read_as: ReadAs,
    warning: Option<String>,
    about_zone: Option<String>,
    time: TimeRange,
    findings: Findings,
    recognised: BTreeMap<SourceId, BTreeSet<LogSource>>,
    segments: Vec<SegmentMeta>,
    unnumbered: Vec<Batch>,
}

/// None for a file that this node's threads are enough for.
pub(crate) async fn partners(node: &Node, lease: LeaseId, task: &Task) -> Vec<NodeAddress> {
    let wanted = task.work() / node.config.file_work_per_thread;
    let own = node.config.threads.min(THREADS_PER_FILE_MAX) as u64;
    if wanted <= own || node.catalog.format() < SIXTH {
        return Vec::new();
    }
    node.ask_dispatcher(&FindPartners { lease, wanted, own }, GRACE_MIN).await.unwrap_or_default()
}

impl StripeRequest {
    /// `None` unless it would say all that reading the file depends on. No field is passed over, so that a new one must be
    /// thought of here.
    pub fn of(
        admitted: &Admitted,
        as_of: Seq,
        rules_version: Option<Seq>,
        lists_version: Seq,
    ) -> Option<Self> {
        let task = &admitted.leased.task;
        // Most of the work of reading Parquet would be done by each node.
        if !matches!(admitted.origin, Origin::Bucket(_)) || admitted.leased.suspect || task.is_of_table() {
            return None;
        }
        match Item::clone(&admitted.item) {
            Item {
                file,
                source,
                reading,
                also_in,
                historical: false,
                is_redone: false,
                is_leaving: false,
                is_open,
                runs_rules: true,
                needs_copy,
                past,
                left_out,
                fewest_records: None,
                text_of_file: None,
                is_decoded: false,
                readable_bytes: None,
                is_of_rows: false,
                kept: None,
                // Only a copy has these.
                numbering: _,
                rows_of_copy: _,
            } if left_out.is_empty() && file.version == task.version => {
                let (file, source) = (FileRef::clone(&file), serde_json::to_string(&*source).ok()?);
                let (past, stripe) = (past.if_none()?, Stripe::WHOLE);
                Some(Self {
                    file,
                    source,
                    also_in,
                    is_open,
                    needs_copy,
                    past,
                    as_of,
                    rules_version,
                    lists_version,
                    reading,
                    stripe,
                })
            }
            _ => None,
        }
    }

    pub fn work(&self) -> u64 {
        Task::of(self.file.clone(), Reason::Fresh).work() / self.stripe.of
    }

    /// The holder's part. `whole` is how it would read the file alone. `None` if anything is amiss.
    pub async fn read_with(
        &self,
        partners: &[NodeAddress],
        node: &Node,
        tools: &Tools,
        whole: &Assignment,
        slot: Option<Slot>,
    ) -> Option<(ReadResults, Uploaded)> {
        let stripe = |nth: usize| Stripe { nth: nth as u64, of: partners.len() as u64 + 1 };
        let read_here =
            |nth, slot| read(Assignment { stripe: stripe(nth), ..whole.clone() }, node, tools, slot);
        let (began, (own_is_done, own_done)) = (Instant::now(), oneshot::channel::<()>());
        let copier = slot.as_ref().map(Slot::copier);
        let another_slot = || copier.as_ref().map(|copy| copy());
        let own = read_here(0, slot).inspect(|_| drop(own_is_done));
        let grace_is_over = own_done.then(|_| sleep(GRACE_MIN.max(began.elapsed() / 2))).shared();
        let of_partner = |nth: usize| {
            let (request, grace_is_over) =
                (Self { stripe: stripe(nth), ..self.clone() }, grace_is_over.clone());
            async move {
                let (partner, has_failed) = (&partners[nth - 1], Notify::new());
                let there = async {
                    if let Some(indexed) = request.ask(node, partner).await {
                        return indexed;
                    }
                    has_failed.notify_one();
                    pending().await
                };
                let here = async {
                    tokio::select! { biased; () = grace_is_over => {}, () = has_failed.notified() => {} }
                    tracing::info!(
                        partner,
                        file = self.file.key,
                        "a stripe is overdue, and is indexed here too"
                    );
                    read_here(nth, another_slot()).await.and_then(Indexed::of)
                };
                tokio::select! {
                    biased;
                    indexed = there => Ok(indexed),
                    indexed = here => indexed.ok_or(()),
                }
            }
        };
        let others = try_join_all((1..=partners.len()).map(of_partner));
        let (own, others) = tokio::try_join!(own.map(|own| own.ok_or(())), others).ok()?;
        let (results, Uploaded { segments, unnumbered, .. }) = others.into_iter().try_fold(own, join)?;
        let alerts = upload(node, stream::iter(unnumbered).map(Product::Alerts)).await.ok()?;
        Some((results, Uploaded { segments, ..alerts }))
    }

    async fn ask(&self, node: &Node, partner: &NodeAddress) -> Option<Indexed> {
        let mut replies = call_stream::<_, Option<Indexed>>(&*node.transport, partner, STRIPE, self);
        loop {
            if let Some(indexed) = timeout(SILENCE_MAX, replies.next()).await.ok()??.ok()? {
                return Some(indexed);
            }
        }
    }

    /// A partner's part.
    pub async fn serve(self, node: &Node, tools: &Tools, slot: Slot) -> Option<Indexed> {
        let Self {
            file,
            source,
            also_in,
            is_open,
            needs_copy,
            past,
            as_of,
            rules_version,
            lists_version,
            reading,
            stripe,
        } = self;
        let mut snapshot = node.catalog.latest();
        if snapshot.seq() < as_of.max(lists_version) {
            snapshot = node.catalog.confirmed().await.ok()?;
        }
        let (file, source) = (Arc::new(file), serde_json::from_str::<Source>(&source).ok()?);
        if RuleBook::version_in(&snapshot) != rules_version || reading_of(&snapshot, &source) != reading {
            return None;
        }
        let rules = node.rules.for_snapshot(&snapshot).await.ok()?;
        let watcher =
            node.rules.lists().watcher(&snapshot).await.ok().filter(|it| it.version() == lists_version)?;
        let (input, past) =
            ((Origin::of(node, Place::of(&source)).ok()?, file.clone()), Arc::new(past.into()));
        let item = Item { reading, also_in, is_open, needs_copy, past, ..Item::alone(file, source.into()) };
        let files = vec![FileToRead { item: item.into(), input, head: Vec::new() }];
        let output = read(Assignment { files, rules, watcher, stripe }, node, tools, Some(slot)).await?;
        // As before a commit: only a read of the head shows that the uploads went to the cluster's store.
        node.catalog.confirmed().await.ok()?;
        Indexed::of(output)
    }
}

/// What a partner sends: signs of life, and last the outcome, unless it has failed.
pub(crate) fn replies(
    work: impl Future<Output = Option<Indexed>> + Send + 'static,
) -> impl Stream<Item = Option<Indexed>> {
    stream::unfold(Some(work.boxed()), |work| async move {
        let mut work = work?;
        match timeout(SILENCE_MAX / 4, &mut work).await {
            Ok(indexed) => Some((Some(indexed?), None)),
            Err(_) => Some((None, Some(work))),
        }
    })
}

async fn read(
    assignment: Assignment,
    node: &Node,
    tools: &Tools,
    slot: Option<Slot>,
) -> Option<(ReadResults, Uploaded)> {
    let output = assignment.run(node, tools, slot).await.ok()?;
    output.filter(|(results, _)| !results.spoiled && results.files.iter().all(|file| file.read.is_ok()))
}

fn read_as(file: &FileResult) -> ReadAs {
    (file.mark, file.blocks_hash, file.version_id.clone().map(|it| it.0))
}

impl Indexed {
    fn of((ReadResults { mut files, recognised, .. }, uploaded): (ReadResults, Uploaded)) -> Option<Self> {
        let file = files.pop()?;
        Some(Self {
            read_as: read_as(&file),
            warning: file.read.ok()?.warning,
            about_zone: file.findings.doubts.about_zone(),
            time: file.time,
            findings: file.findings,
            recognised,
            segments: uploaded.segments,
            unnumbered: uploaded.unnumbered,
        })
    }
}

/// `None` unless both cut the same bytes into the same blocks, as nodes with other settings might not. A doubt about a time
/// zone comes only in words, so the holder must have it too.
fn join(
    (mut results, mut uploaded): (ReadResults, Uploaded),
    other: Indexed,
) -> Option<(ReadResults, Uploaded)> {
    let file = results.files.first_mut().filter(|file| read_as(file) == other.read_as)?;
    if other.about_zone.is_some() && other.about_zone != file.findings.doubts.about_zone() {
        return None;
    }
    let summary = file.read.as_mut().ok()?;
    summary.warning = summary.warning.take().or(other.warning);
    file.time = file.time.hull(other.time);
    file.findings.add(other.findings);
    for (source, kinds) in other.recognised {
        results.recognised.entry(source).or_default().extend(kinds);
    }
    uploaded.segments.extend(other.segments);
    uploaded.unnumbered.extend(other.unnumbered);
    Some((results, uploaded))
}
