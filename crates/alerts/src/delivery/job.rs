//! One turn of one queue: find its next alerts, read them and send them.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use spoor_rules::Guidance;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::UnboundedSender;

use super::context::Context;
use super::digest::Digest;
use super::excerpt::Excerpt;
use super::news::News;
use super::reading::TurnReader;
use super::schedule::{Allowance, Fault, Form, LastRequest, Queue};
use super::shown::{SAMPLES, without_log_text};
use super::turn::{ALERTS_PER_TURN, Turn};
use super::{Outcome, Request, Sender, webhook};
use crate::budget::Room;
use crate::destination::announced::Announced;
use crate::destination::aside::{Mark, Stretch};
use crate::destination::cursor::Attempt;
use crate::destination::{Destination, Secrets};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};
use crate::{DestinationKind, RuleBook};

/// A message goes without its rule's description rather than wait longer for the rules to be read.
const PATIENCE_WITH_RULES: Duration = Duration::from_secs(1);

pub(super) struct Job {
    pub backend: Backend,
    pub reader: TurnReader,
    /// For one turn of this destination that finds the node's budget used up, so that others cannot hold it up.
    pub reserve: Arc<Semaphore>,
    pub rules: RuleBook,
    pub sender: Arc<dyn Sender>,
    pub destination: Arc<Destination>,
    pub page_url: Option<String>,
    pub announced: Arc<Announced>,
    pub queue: Queue,
    pub from: Mark,
    /// The most alerts to send.
    pub wanted: u64,
    pub attempt: Option<Attempt>,
    pub allowance: Allowance,
    pub headway: UnboundedSender<(Queue, Headway)>,
}

/// The start of a turn that is still under way, which has been accepted.
#[derive(Clone, Copy)]
pub(super) struct Headway {
    pub attempt: Attempt,
    pub accepted: Stretch,
}

pub(super) enum Report {
    /// With the groups that its message announced.
    Delivered(Turn, Form, Announced),
    Failed(Failed),
}

pub(super) struct Failed {
    pub reason: String,
    pub fault: Fault,
    pub request: LastRequest,
    pub attempt: Option<Attempt>,
    /// None if the receiver saw nothing of it.
    pub turn: Option<Turn>,
    /// The start of the turn, if more of it has been accepted than before.
    pub accepted: Option<Stretch>,
}

/// What all the messages of a turn share.
struct Envelope<'a> {
    secrets: Secrets,
    context: Context<'a>,
    turn: Stretch,
    excerpt: &'a Excerpt,
}

/// A turn that has been read.
struct Prepared {
    turn: Turn,
    excerpt: Excerpt,
    _room: Room,
}

impl Job {
    pub async fn run(self) -> (Queue, Report) {
        let outcome = self.deliver().await;
        // Unlike a receiver's refusal, this may be the node's own trouble.
        if let Err(AlertsError::Unavailable(cause)) = &outcome {
            self.backend.catalog.duty_failed(&self.duty(), cause);
        }
        (self.queue, outcome.unwrap_or_else(|error| self.unsent(Fault::Unreached, error.to_string())))
    }

    fn unsent(&self, fault: Fault, reason: String) -> Report {
        let request = LastRequest::default();
        Report::Failed(Failed { reason, fault, request, attempt: self.attempt, turn: None, accepted: None })
    }

    fn duty(&self) -> String {
        format!("{}{}", crate::destination::PREFIX, self.destination.name)
    }

    fn is_digest(&self) -> bool {
        self.destination.kind != DestinationKind::Webhook
    }

    async fn deliver(&self) -> Result<Report> {
        let secrets = self.destination.secrets(&self.backend.cluster_key)?;
        let mut prepared = self.prepare(self.is_digest().then_some(SAMPLES as u64)).await?;
        if self.is_digest() && prepared.excerpt.first().group.is_some() {
            drop(prepared);
            prepared = self.prepare(Some(ALERTS_PER_TURN)).await?;
        }
        if prepared.excerpt.stands_in() {
            if !self.allowance.may_stand_in {
                return Ok(self.unsent(Fault::Unreadable, prepared.excerpt.first().raw.to_string()));
            }
            // A digest has read only its first few, and more may be unreadable.
            if self.is_digest() {
                drop(prepared);
                prepared = self.prepare(None).await?;
            }
        }
        let Prepared { turn, excerpt, _room } = prepared;
        if matches!(&excerpt, Excerpt::ForPeople(news) if news.samples.is_empty()) {
            // Nothing is known of those that were not read.
            return Ok(Report::Delivered(
                turn.first_pieces(turn.pieces.len()),
                Form::Repeats,
                Announced::default(),
            ));
        }
        let guidance = self.guidance(&excerpt.first().rule).await.unwrap_or_default();
        let context =
            Context { destination: &self.destination, page_url: self.page_url.as_deref(), guidance };
        let envelope = Envelope { secrets, context, turn: turn.stretch, excerpt: &excerpt };
        Ok(self.send_all(turn, envelope).await)
    }

    async fn guidance(&self, rule: &str) -> Option<Guidance> {
        let (book, snapshot) = (self.rules.clone(), self.backend.catalog.latest());
        // It goes on if it is too slow for this message, so that the next has the rules.
        let reading = tokio::spawn(async move { book.as_written(&snapshot).await });
        let rule =
            tokio::time::timeout(PATIENCE_WITH_RULES, reading).await.ok()?.ok()?.ok()?.get(rule)?.clone();
        compute(move || rule.guidance()).await.ok()
    }

    async fn prepare(&self, samples: Option<u64>) -> Result<Prepared> {
        let turn =
            Turn::gather(&self.backend, &self.destination, self.queue, self.from, self.wanted, samples)
                .await?;
        let excerpt = match self.is_digest() {
            true => Excerpt::ForPeople(News::since(self.announced.clone()).into()),
            false => Excerpt::ForProgram {
                drafts: Vec::new(),
                may_leave_out_text: self.allowance.may_leave_out_text,
            },
        };
        let _room = tokio::select! {
            biased;
            room = self.backend.rooms.turns.take(excerpt.bytes_for(turn.alerts_to_read())) => room,
            Ok(room) = self.reserve.clone().acquire_owned() => room,
        };
        let (turn, excerpt) = self.reader.read(turn, excerpt).await?;
        Ok(Prepared { turn, excerpt, _room })
    }

    async fn send_all(&self, turn: Turn, envelope: Envelope<'_>) -> Report {
        let (stands_in, messages) = (envelope.excerpt.stands_in(), envelope.excerpt.messages());
        // All but a turn's last message are full.
        let first_messages =
            |count| turn.first_alerts(count * webhook::IDS_PER_MESSAGE).filter(|_| count < messages);
        let already_sent = self.attempt.filter(|_| !stands_in).map_or(0, |attempt| attempt.messages_sent);
        // Those after a failed one are sent again, so a receiver that has failed gets one at a time.
        let is_wary = self.attempt.is_some() || self.queue.is_aside;
        let at_once = if is_wary { 1 } else { self.allowance.messages_at_once };
        let send = |message| {
            self.send(message, self.allowance.starts_without_text && message == already_sent, &envelope)
        };
        let sends = Vec::from_iter((already_sent..messages).map(send));
        let mut outcomes = stream::iter(already_sent..).zip(stream::iter(sends).buffered(at_once).boxed());
        let mut form = if stands_in { Form::StandIns } else { Form::Whole };
        while let Some((messages_sent, (outcome, lacks_text))) = outcomes.next().await {
            if lacks_text && !stands_in {
                form = Form::WithoutText;
            }
            let went_unanswered = matches!(outcome, Outcome::Unanswered { .. });
            let Some((fault, reason)) = fault_of(outcome, self.destination.kind) else {
                let attempt = Attempt { alerts: turn.stretch.alerts, messages_sent: messages_sent + 1 };
                if let Some(accepted) = first_messages(attempt.messages_sent) {
                    // Nobody listens once the duty has moved.
                    let _ = self.headway.send((self.queue, Headway { attempt, accepted }));
                }
                continue;
            };
            let attempt = Some(Attempt { alerts: turn.stretch.alerts, messages_sent });
            let accepted = first_messages(messages_sent).filter(|_| messages_sent > already_sent);
            let owes_bare_message = lacks_text && matches!(fault, Fault::Throttled(_));
            let request = LastRequest { went_unanswered, lacked_text: lacks_text, owes_bare_message };
            return Report::Failed(Failed { reason, fault, request, attempt, turn: Some(turn), accepted });
        }
        drop(outcomes);
        let groups = match envelope.excerpt {
            // Without the logs' text, nobody has seen a line or a value of them.
            Excerpt::ForPeople(news) if form == Form::Whole => news.groups.clone(),
            _ => Announced::default(),
        };
        Report::Delivered(turn, form, groups)
    }

    /// Also says whether the logs' text was left out. That follows a rejection of the whole message at once, and
    /// the whole is offered once more if it succeeds, so a receiver that was only down for a while gets the text.
    async fn send(&self, message: usize, was_rejected: bool, envelope: &Envelope<'_>) -> (Outcome, bool) {
        if !was_rejected {
            let outcome = self.sender.send(self.request(message, true, envelope)).await;
            let is_rejected =
                matches!(fault_of(outcome.clone(), self.destination.kind), Some((Fault::Rejected, _)));
            if !is_rejected || !self.allowance.may_leave_out_text {
                return (outcome, false);
            }
        }
        let outcome = self.sender.send(self.request(message, false, envelope)).await;
        let is_accepted = |outcome: &Outcome| matches!(outcome, Outcome::Accepted);
        let has_text = is_accepted(&outcome)
            && is_accepted(&self.sender.send(self.request(message, true, envelope)).await);
        (outcome, !has_text)
    }

    fn request(&self, message: usize, has_text: bool, envelope: &Envelope) -> Request {
        let Envelope { secrets, context, turn, excerpt } = envelope;
        let news = match excerpt {
            Excerpt::ForPeople(news) => news,
            Excerpt::ForProgram { drafts, .. } => {
                let (now, shared_time) = (self.backend.environment.now(), self.backend.shared_time());
                return webhook::message(&drafts[message], has_text, context).signed(
                    secrets,
                    now,
                    shared_time,
                );
            }
        };
        let bare = Vec::from_iter(news.samples.iter().map(without_log_text));
        let samples = if has_text { &news.samples } else { &bare };
        let is_of_whole_sections = !self.queue.is_aside;
        let digest = Digest { turn: *turn, context, news, samples, is_of_whole_sections, has_text };
        match self.destination.kind {
            DestinationKind::Slack => digest.for_slack(secrets),
            _ => digest.for_pagerduty(secrets),
        }
    }
}

/// None if the message was accepted.
fn fault_of(outcome: Outcome, kind: DestinationKind) -> Option<(Fault, String)> {
    Some(match outcome {
        Outcome::Accepted => return None,
        Outcome::Failed { reason, retry_after: Some(wait) }
        | Outcome::Doubtful { reason, retry_after: Some(wait) } => (Fault::Throttled(wait), reason),
        Outcome::Failed { reason, .. } => (Fault::Unreached, reason),
        Outcome::Doubtful { reason, .. } => (Fault::Outage, reason),
        Outcome::Gone { reason } => (Fault::Gone, reason),
        // Slack and PagerDuty refuse content with a 4xx. Someone's own program may choke on it.
        Outcome::Broken { reason } | Outcome::Unanswered { reason } if kind != DestinationKind::Webhook => {
            (Fault::Outage, reason)
        }
        Outcome::Broken { reason } | Outcome::Unanswered { reason } | Outcome::Rejected { reason } => {
            (Fault::Rejected, reason)
        }
    })
}
