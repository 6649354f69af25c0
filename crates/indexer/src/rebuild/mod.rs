//! Rebuilds damaged and lost segments: their files are indexed again as replacements, and then they are dropped.
//!
//! All are rebuilt together, in *rounds*. A missing segment cannot say which files it had, and finding those takes a pass
//! over its sources' whole ledger, which must not be made once for each of thousands. One node makes that pass, and has
//! all nodes index the files, newest first. Answers become complete from the present backwards.

mod asking;
mod damage;
mod examine;
pub(crate) mod lasting;
mod remaining;
mod round;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use spoor_catalog::{Segment, Snapshot};
use spoor_model::{SegmentId, Seq, SourceId};
use tokio::time::{Instant, sleep};

use self::damage::Damage;
use self::examine::{examine, first_objects, mark_all_that_are_missing, missing_among};
use crate::Error;
use crate::node::Node;

const DUTY: &str = "rebuild";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(3_600);
/// Rounds are cut short or repeated so seldom that reading the ledger takes at most one part in this many of the time.
const SURVEY_SHARE: u32 = 10;

/// What a round began with. A change of it is worth another at once.
#[derive(Default)]
struct Outset {
    reported: BTreeSet<SegmentId>,
    /// Falls when files that could not be read come back or are dismissed.
    files_gone: u64,
    /// Rises with a change of settings or an order, after which more files may be rebuilt.
    revised: Option<Seq>,
    /// Rises when someone waits.
    asked: Seq,
}

impl Outset {
    fn of(node: &Node) -> Self {
        let snapshot = node.catalog.latest();
        let is_internal = |id: &SourceId| snapshot.source(*id).is_some_and(|it| it.source.is_internal());
        // Until a restore ends, a segment may be missing only for now, and so may the audit log's files.
        let can_begin = |it: &&Segment| {
            !node.config.restoring.is_under_way()
                || (it.is_lost() && !it.meta.sources.iter().any(is_internal))
        };
        let damaged = snapshot.segments().filter(|it| it.damaged.is_some());
        Self {
            reported: damaged.filter(can_begin).map(|it| it.meta.id).collect(),
            files_gone: snapshot.sources().map(|state| state.totals.files_gone).sum(),
            revised: snapshot.sources().map(|state| state.revised).max(),
            asked: asking::asked(&snapshot),
        }
    }

    fn has_more_damage_than(&self, earlier: &Self) -> bool {
        !self.reported.is_subset(&earlier.reported)
    }
}

/// Returns once each file of each damaged segment has been tried since the call. One that failed before may be back.
pub(crate) async fn finished(node: &Node) -> Result<(), Error> {
    let has_damage = node.catalog.latest().segments().any(|segment| segment.damaged.is_some());
    let asked = if has_damage { asking::ask(node).await? } else { 0 };
    let all_were_tried = |snapshot: &Arc<Snapshot>| {
        let is_answered = asking::answered(snapshot) >= asked;
        let mut damaged = snapshot.segments().filter(|segment| segment.damaged.is_some());
        damaged.all(|segment| is_answered && snapshot.unrebuilt(segment).all_were_tried())
    };
    let _ = node.catalog.changes().wait_for(all_were_tried).await;
    Ok(())
}

pub(crate) async fn run(node: Arc<Node>) {
    let (mut last, mut pause, mut retry_at) = (Outset::default(), FIRST_PAUSE, Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        if !node.catalog.owns(DUTY) {
            last = Outset::default();
            continue;
        }
        let now = Outset::of(&node);
        let has_news = now.has_more_damage_than(&last)
            || now.files_gone < last.files_gone
            || now.revised > last.revised
            || now.asked > last.asked;
        let known = std::mem::replace(&mut last, now);
        if last.reported.is_empty() {
            // A failure leaves them to the next look.
            let _ = round::forget_rebuilt(&node).await;
        } else if has_news || Instant::now() >= retry_at {
            let warn = |error: &Error| {
                tracing::warn!(%error, "cannot rebuild damaged segments yet");
                node.catalog.duty_failed(DUTY, &error.to_string());
            };
            let surveyed_in = rebuild(&node, &known, &mut last).await.inspect_err(warn);
            // Only files that stay unreadable are worth ever longer pauses.
            pause = match surveyed_in {
                Ok(took) if has_news => FIRST_PAUSE.max(took * SURVEY_SHARE),
                Ok(took) => (pause * 2).min(LONGEST_PAUSE).max(took * SURVEY_SHARE),
                Err(_) => FIRST_PAUSE,
            };
            let snapshot = node.catalog.latest();
            let is_untried =
                |id| snapshot.segment(id).is_some_and(|it| !snapshot.unrebuilt(it).all_were_tried());
            let was_cut_short =
                last.reported.iter().copied().any(is_untried) || asking::answered(&snapshot) < last.asked;
            retry_at = Instant::now() + if was_cut_short { FIRST_PAUSE } else { pause };
        }
    }
}

/// Gives how long the ledger took to read. `outset` gains the segments that it finds missing itself.
async fn rebuild(node: &Arc<Node>, known: &Outset, outset: &mut Outset) -> Result<Duration, Error> {
    let snapshot = node.catalog.latest();
    let reported = first_objects(outset.reported.iter().filter_map(|id| snapshot.segment(*id)));
    let missing = missing_among(node, reported).await;
    if missing.iter().any(|id| !known.reported.contains(id)) {
        // If that fails they are news again next time.
        outset.reported.clone_from(&known.reported);
        mark_all_that_are_missing(node).await?;
        *outset = Outset::of(node);
    }
    let (began, outset, missing) = (Instant::now(), &*outset, &missing);
    let damage = Damage::new(examine(node, outset.reported.iter().copied().collect()).await);
    let was_cut_short = &AtomicBool::new(false);
    let should_end = |surveyed_in: Duration| async move {
        let snapshot = node.catalog.latest();
        let sample = first_objects(missing.iter().filter_map(|id| snapshot.segment(*id)).take(1));
        let is_back = async { !sample.is_empty() && !examine::is_missing(node, sample[0].1).await };
        let ends = !node.catalog.owns(DUTY)
            || (began.elapsed() >= surveyed_in * SURVEY_SHARE
                && (Outset::of(node).has_more_damage_than(outset) || is_back.await));
        was_cut_short.store(ends, Relaxed);
        ends
    };
    let surveyed_in = round::run(node, &damage, should_end).await?;
    if !was_cut_short.load(Relaxed) {
        asking::answer(node, outset.asked).await?;
    }
    Ok(surveyed_in)
}
