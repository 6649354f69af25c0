//! A discoverer's line to the dispatcher, opened anew whenever a message may have been lost.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use spoor_catalog::SIXTH;
use spoor_model::{Source, SourceId};
use spoor_net::call_stream;
use spoor_store::directory_e_tag;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::remote::duty;
use super::sqs::QueueHealth;
use super::stalls::Stalls;
use crate::node::{Node, RETRY_PAUSE};
use crate::pipeline::begins_with;
use crate::protocol::glimpsed::{Glimpsed, WATCH_GLIMPSED};
use crate::protocol::{Health, News, Offer, Report, Shares, WATCH, Watch};
use crate::task::{Outcome, Reason, Task};

const PATIENCE: Duration = Duration::from_secs(5);
/// Gathers the results of listings that end together into one report.
const BETWEEN_REPORTS: Duration = Duration::from_millis(25);
/// A report walks every pending file, so a large backlog is reported less often.
const BETWEEN_REPORTS_PER_FILE: Duration = Duration::from_nanos(500);
const BETWEEN_REPORTS_MAX: Duration = Duration::from_millis(250);

pub(super) enum SessionEvent {
    /// The dispatcher may know nothing of this source.
    Opened,
    News(News),
    /// Comes before the news that these are done. Each is with whether its file seems only to have grown.
    Replaced(Vec<(Task, bool)>),
    /// Answer when there is something to report, with the time at which it held.
    ReadyToReport(oneshot::Sender<(Vec<Offer>, Health, Instant)>),
    /// The last report arrived.
    Reported(Shares),
}

pub(super) async fn run(
    node: Arc<Node>,
    source: Arc<Source>,
    queue: Arc<Mutex<QueueHealth>>,
    stalls: Stalls,
    events: mpsc::UnboundedSender<SessionEvent>,
) {
    loop {
        let dispatcher = node.dispatcher();
        let talk = async {
            if let Some(dispatcher) = &dispatcher {
                let watch = Watch { source: source.id, session: node.environment.random() };
                converse(&node, dispatcher, watch, Path::new(&source.url), &queue, &stalls, &events).await;
            }
            sleep(RETRY_PAUSE).await;
        };
        tokio::select! {
            () = talk => {}
            () = node.dispatcher_replaced(dispatcher.as_ref()) => {}
        }
    }
}

async fn converse(
    node: &Node,
    dispatcher: &String,
    watch: Watch,
    root: &Path,
    queue: &Mutex<QueueHealth>,
    stalls: &Stalls,
    events: &mpsc::UnboundedSender<SessionEvent>,
) -> Option<()> {
    let format = node.catalog.format();
    let mut news = match format >= SIXTH {
        true => {
            call_stream(&*node.transport, dispatcher, WATCH_GLIMPSED, &watch).map_ok(Glimpsed::unpack).boxed()
        }
        false => call_stream::<_, News>(&*node.transport, dispatcher, WATCH, &watch).boxed(),
    };
    timeout(PATIENCE, news.next()).await.ok()??.ok()?;
    events.send(SessionEvent::Opened).ok()?;
    let listen = async {
        loop {
            let news = news.next().await?.ok()?;
            events.send(SessionEvent::Replaced(replaced(root, &news).await?)).ok()?;
            events.send(SessionEvent::News(news)).ok()?;
        }
    };
    let report = async {
        let mut answered = Instant::now();
        while node.catalog.format() == format {
            let (ready, report) = oneshot::channel();
            events.send(SessionEvent::ReadyToReport(ready)).ok()?;
            let (offers, health, made) = report.await.ok()?;
            judge_duty(node, watch.source, &health, &queue.lock(), stalls);
            let pause = BETWEEN_REPORTS_PER_FILE.mul_f64(health.files_pending as f64);
            let report = Report { watch, offers, health, made_after: made - answered };
            let shares = match format >= SIXTH {
                true => node.ask_dispatcher(&Glimpsed::pack(report), PATIENCE).await?,
                false => node.ask_dispatcher(&report, PATIENCE).await?,
            };
            answered = Instant::now();
            events.send(SessionEvent::Reported(shares)).ok()?;
            sleep(pause.clamp(BETWEEN_REPORTS, BETWEEN_REPORTS_MAX)).await;
        }
        None
    };
    tokio::select! {
        ended = listen => ended,
        ended = report => ended,
    }
}

/// The local files that are done, but have changed. A worker reads whichever version has the name by then, so the lines that
/// were offered may still be waiting under another, or be lost.
async fn replaced(root: &Path, news: &News) -> Option<Vec<(Task, bool)>> {
    let done = news.iter().filter(|(task, outcome)| {
        *outcome == Outcome::Done && task.reason != Reason::Historical && task.version.etag.inode().is_some()
    });
    let done = Vec::from_iter(done.map(|(task, _)| task.clone()));
    if done.is_empty() {
        return Some(Vec::new());
    }
    let root = root.to_owned();
    let if_changed = move |task: Task| {
        let now = fs::metadata(root.join(&*task.key)).and_then(|metadata| directory_e_tag(&metadata)).ok();
        let has_grown = now.as_ref().is_some_and(|now| task.version.etag.has_grown_to(now))
            && task.start.is_none_or(|start| begins_with(&root, &task.key, start));
        (now.as_ref() != Some(&task.version.etag)).then_some((task, has_grown))
    };
    tokio::task::spawn_blocking(|| done.into_iter().filter_map(if_changed).collect()).await.ok()
}

fn judge_duty(node: &Node, source: SourceId, health: &Health, queue: &QueueHealth, stalls: &Stalls) {
    match health.listing_error.as_ref().or(queue.unreadable.as_ref()) {
        Some(cause) => node.catalog.duty_failed(&duty(source), cause),
        None if health.ages.full_listing.is_some() && !stalls.has_declined() => {
            node.catalog.duty_worked(&duty(source))
        }
        None => {}
    }
}
