//! Takes notifications from an SQS queue, and deletes each only once its files are committed, or noted as waiting.
//!
//! A message is hidden from other receivers only briefly, and that is renewed while its files wait. So a node that dies
//! holds none back for long, and a backlog sends none to a dead-letter queue.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{self, select_all};
use object_store::client::{HttpClient, HttpRequestBody};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_model::Access;
use spoor_store::{Cloud, Provider, Refusal, RefusalKind, http_client};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinError;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::absences::Absences;
use super::remote::{NO_ROOM, Sender, announce, confirm_sources};
use super::sns;
use crate::Error;
use crate::node::Node;
use crate::notification::{self, Object};

/// Each gets up to ten messages a round trip.
const RECEIVERS: usize = 4;
/// Batches that wait can take only some of these places, so that the others are there for sources that are well.
const BATCHES_IN_FLIGHT: usize = 1_500;
/// So many wait until their files are committed. The files of further ones are only noted.
const COMMITTING_IN_FLIGHT: usize = 500;
/// So many that their source has refused are held, to be tried again.
const REFUSED_IN_FLIGHT: usize = 500;
/// A source that takes longer to note some files counts as refusing them.
const NOTE_PATIENCE: Duration = Duration::from_secs(10);
/// For so long such messages may hold up a FIFO queue.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(25);
const LONG_POLL: Duration = Duration::from_secs(20);
const VISIBILITY: Duration = Duration::from_secs(30);
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// For a role that may not change a message's visibility.
const VISIBILITY_WITHOUT_RENEWAL: Duration = Duration::from_secs(120);
/// A message of unknown shape may be another consumer's, so it stays in the queue. It is hidden for so long each time.
const REST_OF_UNKNOWN: Duration = Duration::from_mins(5);
/// In a FIFO queue, the later messages of its group come only along with it.
const REST_OF_UNKNOWN_IN_FIFO: Duration = Duration::from_secs(2);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(2);
const ERROR_TEXT_MAX: usize = 300;

type AnyError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, Default)]
pub(super) struct QueueHealth {
    pub error: Option<String>,
    /// Why this node gets no messages, which another might.
    pub unreadable: Option<String>,
    pub unknown_messages: u64,
}

impl QueueHealth {
    fn note_reading(&mut self, error: Option<String>) {
        (self.error, self.unreadable) = (error.clone(), error);
    }
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Message {
    receipt_handle: String,
    body: String,
    #[serde(default)]
    attributes: Value,
    #[serde(skip)]
    objects: Arc<[Object]>,
    /// In whole or in part.
    #[serde(skip)]
    is_unknown: bool,
}

struct Queue {
    url: String,
    /// Requests go to the host in the queue's URL and nowhere else.
    endpoint: String,
    region: Option<String>,
    cloud: Arc<Cloud>,
    access: Access,
    client: HttpClient,
    /// False from a change of visibility that was denied until one works.
    can_renew: AtomicBool,
    places_for_committing: Semaphore,
    places_for_refused: Semaphore,
    refusals: Mutex<Absences>,
}

/// Gives the endpoint, and the region if the host names one.
pub(crate) fn check_queue_url(url: &str) -> Result<(String, Option<String>), String> {
    let bad =
        || format!("`{url}` is not a queue URL like https://sqs.us-east-1.amazonaws.com/123456789012/logs");
    let uri: http::Uri = url.parse().map_err(|_| bad())?;
    let (Some(scheme @ ("http" | "https")), Some(authority), 2..) =
        (uri.scheme_str(), uri.authority(), uri.path().len())
    else {
        return Err(bad());
    };
    let region = match authority.host() {
        "queue.amazonaws.com" => Some("us-east-1".to_owned()),
        host => host.split('.').find(|label| sns::is_region(label)).map(str::to_owned),
    };
    Ok((format!("{scheme}://{authority}/"), region))
}

impl Queue {
    fn open(node: &Node, url: &str, access: Access) -> Result<Self, AnyError> {
        let ((endpoint, region), cloud) = (check_queue_url(url)?, node.config.cloud.clone());
        cloud.check_server(url, &access)?;
        let client = http_client(&endpoint, LONG_POLL * 2);
        Ok(Self {
            url: url.to_owned(),
            endpoint,
            region,
            cloud,
            access,
            client,
            can_renew: true.into(),
            places_for_committing: Semaphore::new(COMMITTING_IN_FLIGHT),
            places_for_refused: Semaphore::new(REFUSED_IN_FLIGHT),
            refusals: Mutex::new(Absences::new(REFUSAL_PATIENCE)),
        })
    }

    fn is_in_use(&self, node: &Node) -> bool {
        node.catalog.latest().sources().any(|it| it.source.settings.sqs_queue_url.as_ref() == Some(&self.url))
    }

    async fn call(&self, action: &str, mut request: Value) -> Result<Value, AnyError> {
        request["QueueUrl"] = self.url.as_str().into();
        let mut request = http::Request::post(&self.endpoint)
            .header("content-type", "application/x-amz-json-1.0")
            .header("x-amz-target", format!("AmazonSQS.{action}"))
            .body(HttpRequestBody::from(request.to_string()))?;
        let grant = self.cloud.grant(&self.access).await?;
        let region = self.region.as_ref().or(self.access.region.as_ref()).unwrap_or(&grant.region);
        grant.sign(&mut request, "sqs", region).await?;
        let reply = self.client.execute(request).await;
        let (head, body) = reply.map_err(|error| Refusal::unreachable(&self.endpoint, &error))?.into_parts();
        let body = body.bytes().await?;
        if !head.status.is_success() {
            let text = String::from_utf8_lossy(&body[..body.len().min(ERROR_TEXT_MAX)]);
            // After a wrong signature, SQS goes on to quote the request, with its session token.
            let text = text.split("The Canonical String").next().unwrap_or_default();
            self.cloud.learn_from_refusal(&self.access, &grant, &head, text);
            let action = action.trim_end_matches("Batch");
            let kind =
                if text.contains("AccessDenied") { RefusalKind::Lasting } else { RefusalKind::Passing };
            return Err(Refusal::new(
                kind,
                format!("sqs:{action} for {} gave {}: {text}", grant.who, head.status),
            )
            .into());
        }
        Ok(serde_json::from_slice(&body)?)
    }

    async fn receive(&self) -> Result<Vec<Message>, String> {
        let visibility = if self.can_renew.load(Relaxed) { VISIBILITY } else { VISIBILITY_WITHOUT_RENEWAL };
        let request = json!({
            "AttributeNames": ["ApproximateReceiveCount"],
            "MaxNumberOfMessages": 10,
            "WaitTimeSeconds": LONG_POLL.as_secs(),
            "VisibilityTimeout": visibility.as_secs(),
        });
        let reply = self.call("ReceiveMessage", request).await.map_err(|error| error.to_string())?;
        Ok(Option::deserialize(&reply["Messages"]).map_err(|error| error.to_string())?.unwrap_or_default())
    }

    /// Each message's entry is `fields` and its names. Gives the first failure among them.
    async fn call_for_each(
        &self,
        action: &str,
        messages: &[Message],
        fields: Value,
    ) -> Result<Option<Value>, AnyError> {
        let entry = |(n, message): (usize, &Message)| {
            let mut entry = fields.clone();
            (entry["Id"], entry["ReceiptHandle"]) =
                (n.to_string().into(), message.receipt_handle.as_str().into());
            entry
        };
        let entries: Value = messages.iter().enumerate().map(entry).collect();
        let reply = self.call(action, json!({"Entries": entries})).await?;
        Ok(reply["Failed"].get(0).cloned())
    }

    fn is_fifo(&self) -> bool {
        self.url.ends_with(".fifo")
    }

    async fn announce(&self, node: &Node, objects: &[Object]) -> Result<(), Error> {
        // A FIFO queue holds a group's next messages back until these are deleted, so their files need only be noted.
        let place = self.places_for_committing.try_acquire().ok().filter(|_| !self.is_fifo());
        let announced = announce(node, objects, None, Sender::Queue(&self.access), place.is_some());
        if place.is_some() || self.is_fifo() {
            return announced.await.map(drop);
        }
        let noted = timeout(NOTE_PATIENCE, announced).await;
        noted.map_err(|_| Error::unavailable("a source is slow to take its messages"))?.map(drop)
    }

    /// Deletes those that were understood.
    async fn finish(&self, messages: Vec<Message>) -> Result<(), String> {
        let (unknown, known): (Vec<_>, Vec<_>) = messages.into_iter().partition(|it| it.is_unknown);
        let deleted = match known.is_empty() {
            true => Ok(None),
            false => self.call_for_each("DeleteMessageBatch", &known, json!({})).await,
        };
        if !unknown.is_empty() {
            let rest = match self.is_fifo() {
                true if known.is_empty() => REST_OF_UNKNOWN_IN_FIFO,
                true => Duration::ZERO,
                false => REST_OF_UNKNOWN,
            };
            self.hide_for(&unknown, rest).await;
        }
        let failed = deleted.map_err(|error| error.to_string())?;
        failed.map_or(Ok(()), |failed| Err(format!("cannot delete a message: {failed}")))
    }

    /// If it fails, the messages come back sooner or later than they should, which loses nothing. Gives when to ask again,
    /// if that is of any use.
    async fn hide_for(&self, messages: &[Message], time: Duration) -> Option<Duration> {
        let fields = json!({"VisibilityTimeout": time.as_secs()});
        match self.call_for_each("ChangeMessageVisibilityBatch", messages, fields).await {
            Ok(failed) => {
                self.can_renew.store(true, Relaxed);
                failed
                    .map_or(Some(RENEW_EVERY), |it| (it["SenderFault"] == false).then_some(PAUSE_AFTER_ERROR))
            }
            Err(error)
                if error.downcast_ref::<Refusal>().is_some_and(|it| it.kind == RefusalKind::Lasting) =>
            {
                if self.can_renew.swap(false, Relaxed) {
                    tracing::warn!(%error, "messages whose files wait for over two minutes will be received again");
                }
                None
            }
            Err(_) => Some(PAUSE_AFTER_ERROR),
        }
    }

    /// Ends when the messages may be with another receiver.
    async fn keep_hidden(&self, node: &Node, messages: &Mutex<Vec<Message>>, stop: &CancellationToken) {
        sleep(RENEW_EVERY).await;
        let held = || messages.lock().clone();
        while stop.run_until_cancelled(node.catalog.until_in_touch()).await.is_some()
            && let Some(pause) = self.hide_for(&held(), VISIBILITY).await
        {
            sleep(pause).await;
        }
        sleep(VISIBILITY_WITHOUT_RENEWAL - RENEW_EVERY).await;
    }
}

pub(super) async fn consume(node: Arc<Node>, url: String, access: Access, health: Arc<Mutex<QueueHealth>>) {
    node.catalog.end_of_trial().await;
    let queue = match Queue::open(&node, &url, access) {
        Ok(queue) => queue,
        Err(cause) => return health.lock().note_reading(Some(cause.to_string())),
    };
    // The queue may give messages to a poll that was dropped, and then hides them. So polls outlive their discoverer.
    let stop = CancellationToken::new();
    let polling = tokio::spawn(poll(Arc::downgrade(&node), queue, health, stop.clone()));
    let _stop_when_dropped = stop.drop_guard();
    if let Err(Ok(panic)) = polling.await.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}

/// After `stop` it begins no poll, and handles what those under way bring.
async fn poll(node: Weak<Node>, queue: Queue, health: Arc<Mutex<QueueHealth>>, stop: CancellationToken) {
    let (queue, health, stop, has_backlog) = (&queue, &*health, &stop, &watch::Sender::new(false));
    let node = &node;
    let receive = |receiver: usize| async move {
        // An empty reply is charged like any other, so one receiver waits alone until there is more to do.
        let turn =
            async { _ = has_backlog.subscribe().wait_for(|&has_backlog| has_backlog || receiver == 0).await };
        stop.run_until_cancelled(turn).await?;
        // A node that is cut off can commit nothing, and would hide messages from the one that has the duty now.
        stop.run_until_cancelled(node.upgrade()?.catalog.until_in_touch()).await?;
        let received = queue.receive().await;
        health.lock().note_reading(received.as_ref().err().cloned());
        has_backlog.send_replace(received.as_ref().is_ok_and(|messages| !messages.is_empty()));
        if received.is_err() {
            sleep(PAUSE_AFTER_ERROR).await;
        }
        Some((received.unwrap_or_default(), receiver))
    };
    let receivers = (0..RECEIVERS).map(|receiver| stream::unfold(receiver, receive).boxed());
    let handle = |messages: Vec<Message>| async move {
        if messages.is_empty() {
            return;
        }
        let Some(node) = node.upgrade().filter(|node| queue.is_in_use(node)) else {
            queue.hide_for(&messages, Duration::ZERO).await;
            return;
        };
        if let Err(cause) = handle(&node, queue, messages, health, stop).await {
            health.lock().error = Some(cause);
        }
    };
    select_all(receivers).for_each_concurrent(BATCHES_IN_FLIGHT, handle).await;
}

async fn handle(
    node: &Node,
    queue: &Queue,
    messages: Vec<Message>,
    health: &Mutex<QueueHealth>,
    stop: &CancellationToken,
) -> Result<(), String> {
    let (mut done, mut unconfirmed) = (Vec::new(), Ok(()));
    for mut message in messages {
        let read = notification::parse(message.body.as_bytes());
        (message.objects, message.is_unknown) = (read.objects.into(), read.unknown || read.is_too_large);
        let is_new = message.attributes["ApproximateReceiveCount"].as_str().is_none_or(|count| count == "1");
        health.lock().unknown_messages += u64::from(message.is_unknown && is_new);
        if let Some(subscription) = read.subscription
            && let Err(error) = sns::confirm(node, &subscription).await
        {
            tracing::warn!(%error, "a subscription in the queue is not confirmed");
            unconfirmed = Err(error.to_string());
            if matches!(error, Error::Unavailable(_)) {
                continue;
            }
        }
        done.push(message);
    }
    if done.is_empty() {
        return unconfirmed;
    }
    let held = &Mutex::new(done);
    tokio::select! {
        deleted = pass_on(node, queue, held, health) => deleted.and(unconfirmed),
        () = queue.keep_hidden(node, held, stop) => unconfirmed,
    }
}

/// Any source in S3 may have messages in the queue, whichever names it.
fn may_be_shared(node: &Node) -> bool {
    let snapshot = node.catalog.latest();
    let sources = snapshot.sources().map(|state| &state.source);
    sources.filter(|it| !it.is_internal() && Provider::of(&it.url) == Some(Provider::Aws)).nth(1).is_some()
}

/// Deletes each message once its sources have taken it. Receiving one again would count against it, so it is held meanwhile.
async fn pass_on(
    node: &Node,
    queue: &Queue,
    held: &Mutex<Vec<Message>>,
    health: &Mutex<QueueHealth>,
) -> Result<(), String> {
    let (is_fifo, mut messages) = (queue.is_fifo(), held.lock().clone());
    let all = Vec::from_iter(messages.iter().flat_map(|message| message.objects.iter().cloned()));
    while let Err(error) = confirm_sources(node, &all, None).await {
        health.lock().error = Some(error.to_string());
        sleep(PAUSE_AFTER_ERROR).await;
    }
    if queue.announce(node, &all).await.is_ok() {
        return queue.finish(messages).await;
    }
    let mut place = None;
    loop {
        let answers = join_all(messages.iter().map(|it| queue.announce(node, &it.objects))).await;
        let mut done = Vec::new();
        for (message, answer) in std::mem::take(&mut messages).into_iter().zip(answers) {
            let Err(cause) = answer.map_err(|error| error.to_string()) else {
                done.push(message);
                continue;
            };
            let lacks_room = cause.ends_with(NO_ROOM);
            if lacks_room && !may_be_shared(node) {
                // Once all places are taken, the others wait in the queue, where that does not count against them.
                messages.push(message);
            } else if lacks_room || !is_fifo {
                // One that is let go comes back later.
                place = place.or_else(|| queue.places_for_refused.try_acquire().ok());
                messages.extend(place.is_some().then_some(message));
            } else if queue.refusals.lock().has_lasted(0, Instant::now()) {
                tracing::warn!(
                    cause,
                    "a message that holds up its queue is deleted, and listings will find its files"
                );
                done.push(message);
            } else {
                messages.push(message);
            }
            health.lock().error = Some(cause);
        }
        held.lock().clone_from(&messages);
        queue.finish(done).await?;
        if messages.is_empty() {
            return Ok(());
        }
        sleep(RENEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_region_comes_from_the_host() {
        let region = |url| check_queue_url(url).unwrap().1;
        for url in [
            "https://sqs.eu-west-1.amazonaws.com/1/q",
            "https://sqs.eu-west-1.amazonaws.com.cn/1/q",
            "https://vpce-1.sqs.eu-west-1.vpce.amazonaws.com/1/q",
            "https://sqs.eu-west-1.api.amazonwebservices.com.cn/1/q",
            "https://eu-west-1.queue.amazonaws.com/1/q",
        ] {
            assert_eq!(region(url).as_deref(), Some("eu-west-1"), "{url}");
        }
        assert_eq!(region("https://queue.amazonaws.com/1/q").as_deref(), Some("us-east-1"));
        assert_eq!(check_queue_url("http://localhost:9324/1/q"), Ok(("http://localhost:9324/".into(), None)));
        for url in ["logs", "ftp://host/1/q", "https://host", "arn:aws:sqs:us-east-1:1:q"] {
            assert!(check_queue_url(url).is_err(), "{url}");
        }
    }
}
