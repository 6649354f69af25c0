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
use spoor_model::{FileRef, LogSource, Seq, Source, SourceId, TimeRange};
use spoor_net::{NodeAddress, call_stream};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::crew::{ReadResults, Stripe};
use super::pass::Findings;
use super::reading::{FileToRead, Reading, Uploaded};
use crate::failure::facts_under;
use crate::node::{Node, SourceLocation};
use crate::pipeline::admit::{Admitted, Item};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::identity::past::NoPast;
use crate::pipeline::threads::turns::Turn;
use crate::task::{Reason, Task};

pub(crate) const SERVICE: &str = "index.stripe";
/// A partner may take half as long again as the holder, and at least this much longer.
const GRACE_MIN: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    file: FileRef,
    /// As JSON. The partner's catalog may have later settings.
    source: String,
    also_in: Vec<String>,
    is_open: bool,
    needs_copy: bool,
    past: NoPast,
    as_of: Seq,
    /// Of the rules and of the watched lists. All lines of a file meet the same.
    versions: (Option<Seq>, Seq),
    /// Another release may read the same records otherwise.
    reading: spoor_model::Reading,
    stripe: Stripe,
}

/// What came of a stripe.
#[derive(Serialize, Deserialize)]
pub(crate) struct Indexed {
    /// Hashes of the file's bytes, and of how they were cut into blocks.
    read_as: (Option<u64>, u64),
    warning: Option<String>,
    time: TimeRange,
    findings: Findings,
    recognised: BTreeMap<SourceId, BTreeSet<LogSource>>,
    uploaded: Uploaded,
}

impl Request {
    /// `None` unless it would say all that reading the file depends on. No field is passed over, so that a new one must be
    /// thought of here.
    pub fn of(file: &Admitted, as_of: Seq, versions: (Option<Seq>, Seq)) -> Option<Self> {
        if !matches!(file.origin, Origin::Bucket(_)) || file.leased.suspect {
            return None;
        }
        match Item::clone(&file.item) {
            Item {
                file,
                source,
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
                stored: None,
                tail: None,
            } if left_out.is_empty() => {
                let reading = facts_under(&source.settings.read).reading;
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
                    versions,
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
        whole: &Reading,
        turn: Option<Turn>,
    ) -> Option<(ReadResults, Uploaded)> {
        let stripe = |nth: usize| Stripe { nth: nth as u64, of: partners.len() as u64 + 1 };
        let read_here = |nth, turn| read(Reading { stripe: stripe(nth), ..whole.clone() }, node, tools, turn);
        let (began, (own_is_done, own_done)) = (Instant::now(), oneshot::channel::<()>());
        let weight = turn.as_ref().map(|turn| (turn.of.clone(), turn.work));
        let another_turn = || weight.as_ref().map(|(turns, work)| turns.take(*work));
        let own = read_here(0, turn).inspect(|_| drop(own_is_done));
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
                    read_here(nth, another_turn()).await.and_then(Indexed::of)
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
        others.into_iter().try_fold(own, join)
    }

    async fn ask(&self, node: &Node, partner: &NodeAddress) -> Option<Indexed> {
        let mut replies = call_stream::<_, Option<Indexed>>(&*node.transport, partner, SERVICE, self);
        loop {
            if let Some(indexed) = timeout(SILENCE_MAX, replies.next()).await.ok()??.ok()? {
                return Some(indexed);
            }
        }
    }

    /// A partner's part.
    pub async fn serve(self, node: &Node, tools: &Tools, turn: Turn) -> Option<Indexed> {
        let Self { file, source, also_in, is_open, needs_copy, past, as_of, versions, reading, stripe } =
            self;
        let mut snapshot = node.catalog.latest();
        if snapshot.seq() < as_of {
            snapshot = node.catalog.confirmed().await.ok()?;
        }
        let (rules_version, rules) = node.rules.with_version(&snapshot).await.ok()?;
        let watcher = node.rules.lists().watcher(&snapshot).await.ok()?;
        let (file, source) = (Arc::new(file), serde_json::from_str::<Source>(&source).ok()?);
        if (rules_version, watcher.version()) != versions
            || facts_under(&source.settings.read).reading != reading
        {
            return None;
        }
        let input = (Origin::of(node, SourceLocation::of(&source)).ok()?, file.clone());
        let past = Arc::new(past.into());
        let item = Arc::new(Item { also_in, is_open, needs_copy, past, ..Item::alone(file, source.into()) });
        let files = vec![FileToRead { item, input, head: Vec::new() }];
        let output = read(Reading { files, rules, watcher, stripe }, node, tools, Some(turn)).await?;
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
    reading: Reading,
    node: &Node,
    tools: &Tools,
    turn: Option<Turn>,
) -> Option<(ReadResults, Uploaded)> {
    let output = reading.run(node, tools, turn).await.ok()?;
    output.filter(|(results, _)| !results.spoiled && results.files.iter().all(|file| file.read.is_ok()))
}

impl Indexed {
    fn of((ReadResults { mut files, recognised, .. }, uploaded): (ReadResults, Uploaded)) -> Option<Self> {
        let mut file = files.pop()?;
        file.findings.doubts.put_into_words();
        let (read_as, warning) = ((file.digest, file.blocks_hash), file.read.ok()?.warning);
        Some(Self { read_as, warning, time: file.time, findings: file.findings, recognised, uploaded })
    }
}

/// `None` unless both cut the same bytes into the same blocks, as nodes with other settings might not.
fn join(
    (mut results, mut uploaded): (ReadResults, Uploaded),
    other: Indexed,
) -> Option<(ReadResults, Uploaded)> {
    let file = results.files.first_mut().filter(|file| (file.digest, file.blocks_hash) == other.read_as)?;
    let summary = file.read.as_mut().ok()?;
    summary.warning = summary.warning.take().or(other.warning);
    file.time = file.time.hull(other.time);
    file.findings.add(other.findings);
    for (source, kinds) in other.recognised {
        results.recognised.entry(source).or_default().extend(kinds);
    }
    uploaded.segments.extend(other.uploaded.segments);
    uploaded.alerts.extend(other.uploaded.alerts);
    for (file, batches) in other.uploaded.alerts_of {
        uploaded.alerts_of.entry(file).or_default().extend(batches);
    }
    Some((results, uploaded))
}
