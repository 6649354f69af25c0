//! One turn of one queue: find its next alerts, read them and send them.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use spoor_catalog::SIXTH;
use spoor_rules::Guidance;
use tokio::sync::mpsc::UnboundedSender;

use super::borrowing::Borrower;
use super::context::Context;
use super::digest::{Digest, SAMPLES};
use super::news::News;
use super::schedule::{Allowance, Fault, Form, Queue};
use super::turn::{ALERTS_PER_TURN, Piece, Turn};
use super::{Outcome, Request, Sender, webhook};
use crate::batch::READ_AHEAD;
use crate::destination::announced::Announced;
use crate::destination::aside::{Mark, Stretch};
use crate::destination::cursor::Attempt;
use crate::destination::{Destination, Secrets};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};
use crate::{DestinationKind, ListedAlert, RuleBook};

/// A message goes without its rule's description rather than wait longer for the rules to be read.
const PATIENCE_WITH_RULES: Duration = Duration::from_secs(1);

pub(super) struct Job {
    pub backend: Backend,
    pub borrower: Arc<Borrower>,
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
    news: News,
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
        Report::Failed(Failed { reason, fault, attempt: self.attempt, turn: None, accepted: None })
    }

    fn duty(&self) -> String {
        format!("{}{}", crate::destination::PREFIX, self.destination.name)
    }

    fn is_digest(&self) -> bool {
        self.destination.kind != DestinationKind::Webhook
    }

    async fn deliver(&self) -> Result<Report> {
        let secrets = self.destination.secrets(&self.backend.cluster_key)?;
        let (mut turn, mut alerts) = self.prepare(self.is_digest().then_some(SAMPLES as u64)).await?;
        if self.is_digest() && alerts[0].group.is_some() {
            (turn, alerts) = self.prepare(Some(ALERTS_PER_TURN)).await?;
        }
        if alerts[0].unreadable {
            if !self.allowance.may_stand_in {
                return Ok(self.unsent(Fault::Unreadable, alerts[0].raw.clone()));
            }
            // A digest has read only its first few, and more may be unreadable.
            if self.is_digest() {
                (turn, alerts) = self.prepare(None).await?;
            }
        }
        // A program is sent every alert, and can group them itself.
        let news = if self.is_digest() { News::among(&alerts, &self.announced) } else { News::default() };
        if self.is_digest() && news.alerts.is_empty() {
            // Nothing is known of those that were not read.
            return Ok(Report::Delivered(turn.first_pieces(turn.pieces.len()), Form::Repeats, news.groups));
        }
        let guidance = self.guidance(&alerts[0].rule).await.unwrap_or_default();
        let context =
            Context { destination: &self.destination, page_url: self.page_url.as_deref(), guidance };
        let envelope = Envelope { secrets, context, turn: turn.stretch, news };
        Ok(self.send_all(turn, &alerts, envelope).await)
    }

    async fn guidance(&self, rule: &str) -> Option<Guidance> {
        let (book, snapshot) = (self.rules.clone(), self.backend.catalog.latest());
        // It goes on if it is too slow for this message, so that the next has the rules.
        let reading = tokio::spawn(async move { book.as_written(&snapshot).await });
        let rule =
            tokio::time::timeout(PATIENCE_WITH_RULES, reading).await.ok()?.ok()?.ok()?.get(rule)?.clone();
        compute(move || rule.guidance()).await.ok()
    }

    /// The turn's alerts are all real, or all stand-ins.
    async fn prepare(&self, samples: Option<u64>) -> Result<(Turn, Vec<ListedAlert>)> {
        let ledger = self.backend.catalog.ledger();
        let turn =
            Turn::gather(&ledger, &self.destination, self.queue, self.from, self.wanted, samples).await?;
        let mut first = None;
        let reads = stream::iter(turn.pieces.clone()).map(|piece| self.read(piece)).buffered(READ_AHEAD);
        let alike = reads.try_take_while(|alerts: &Vec<ListedAlert>| {
            future::ok(*first.get_or_insert(alerts[0].unreadable) == alerts[0].unreadable)
        });
        let read: Vec<_> = self.backend.catalog.attend(&self.duty(), alike.try_collect()).await?;
        let is_whole = read.len() == turn.pieces.len() && !read[0][0].unreadable;
        Ok((
            if is_whole { turn } else { turn.first_pieces(read.len()) },
            read.into_iter().flatten().collect(),
        ))
    }

    async fn read(&self, Piece { section, entries }: Piece) -> Result<Vec<ListedAlert>> {
        // The schedule does the waiting, so that other rules go on meanwhile.
        let (at, section) = tokio::select! {
            biased;
            own = section.clone().read_or_stand_in(self.backend.without_waiting(), self.rules.clone()) => own?,
            borrowed = self.borrower.read(&section) => (section, borrowed),
        };
        let alerts = section.into_alerts(at).take(entries.end as usize).skip(entries.start as usize);
        let history = crate::History::of(&self.backend.catalog.latest());
        // A Sigma rule that format 5 saved may have `dedup`, of which its nodes keep no table.
        let has_groups = self.backend.catalog.format() >= SIXTH;
        let alerts = alerts.map(|alert| ListedAlert {
            cursor: history.cursor_of(alert.cursor),
            group: alert.group.filter(|_| has_groups),
            ..alert
        });
        Ok(alerts.map(without_bulk).collect())
    }

    async fn send_all(&self, turn: Turn, alerts: &[ListedAlert], envelope: Envelope<'_>) -> Report {
        // Stand-ins go in one message, so that no attempt counts them as sent once the real ones are back.
        let stands_in = alerts[0].unreadable;
        let per_message = if self.is_digest() || stands_in { alerts.len() } else { webhook::IDS_PER_MESSAGE };
        let already_sent = self.attempt.filter(|_| !stands_in).map_or(0, |attempt| attempt.messages_sent);
        // Those after a failed one are sent again, so a receiver that has failed gets one at a time.
        let is_wary = self.attempt.is_some() || self.queue.is_aside;
        let at_once = if is_wary { 1 } else { self.allowance.messages_at_once };
        let messages = alerts.chunks(per_message).skip(already_sent);
        let sends = Vec::from_iter(messages.map(|alerts| self.send(alerts, &envelope)));
        let mut outcomes = stream::iter(already_sent..).zip(stream::iter(sends).buffered(at_once).boxed());
        let mut form = if stands_in { Form::StandIns } else { Form::Whole };
        while let Some((messages_sent, (outcome, lacks_text))) = outcomes.next().await {
            if lacks_text && !stands_in {
                form = Form::WithoutText;
            }
            let Some((fault, reason)) = fault_of(outcome, self.destination.kind) else {
                let attempt = Attempt { alerts: turn.stretch.alerts, messages_sent: messages_sent + 1 };
                let sent = Some(attempt.messages_sent * per_message).filter(|sent| *sent < alerts.len());
                if let Some(accepted) = sent.and_then(|sent| turn.first_alerts(sent)) {
                    // Nobody listens once the duty has moved.
                    let _ = self.headway.send((self.queue, Headway { attempt, accepted }));
                }
                continue;
            };
            let attempt = Some(Attempt { alerts: turn.stretch.alerts, messages_sent });
            let accepted =
                turn.first_alerts(messages_sent * per_message).filter(|_| messages_sent > already_sent);
            return Report::Failed(Failed { reason, fault, attempt, turn: Some(turn), accepted });
        }
        drop(outcomes);
        Report::Delivered(turn, form, envelope.news.groups)
    }

    /// Also says whether the logs' text was left out. That follows a rejection of the whole message at once, and
    /// the whole is offered once more if it succeeds, so a receiver that was only down for a while gets the text.
    async fn send(&self, alerts: &[ListedAlert], envelope: &Envelope<'_>) -> (Outcome, bool) {
        let outcome = self.sender.send(self.request(alerts, true, envelope)).await;
        let is_rejected =
            matches!(fault_of(outcome.clone(), self.destination.kind), Some((Fault::Rejected, _)));
        if !is_rejected || !self.allowance.may_leave_out_text {
            return (outcome, false);
        }
        let bare = Vec::from_iter(alerts.iter().map(without_log_text));
        let outcome = self.sender.send(self.request(&bare, false, envelope)).await;
        let is_accepted = |outcome: &Outcome| matches!(outcome, Outcome::Accepted);
        let has_text = is_accepted(&outcome)
            && is_accepted(&self.sender.send(self.request(alerts, true, envelope)).await);
        (outcome, !has_text)
    }

    fn request(&self, alerts: &[ListedAlert], has_text: bool, envelope: &Envelope) -> Request {
        let Envelope { secrets, context, turn, news } = envelope;
        let digest = Digest {
            turn: *turn,
            context,
            news: &news.alerts,
            is_of_whole_sections: !self.queue.is_aside,
            has_text,
            alerts,
        };
        match self.destination.kind {
            DestinationKind::Webhook => webhook::message(alerts, has_text, context).signed(
                secrets,
                self.backend.environment.now(),
                self.backend.shared_time(),
            ),
            DestinationKind::Slack => digest.for_slack(secrets),
            DestinationKind::Pagerduty => digest.for_pagerduty(secrets),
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
        Outcome::Broken { reason } if kind != DestinationKind::Webhook => (Fault::Outage, reason),
        Outcome::Broken { reason } | Outcome::Rejected { reason } => (Fault::Rejected, reason),
    })
}

/// A firewall before the receiver may take a logged exploit for an attack on itself.
fn without_log_text(alert: &ListedAlert) -> ListedAlert {
    let mut bare =
        ListedAlert { raw: String::new(), file: String::new(), indicator: None, row: None, ..alert.clone() };
    bare.first_seen.iter_mut().for_each(serde_json::Map::clear);
    // It may name a file.
    bare.unconfirmed.iter_mut().for_each(String::clear);
    bare.window.iter_mut().for_each(|window| window.group.clear());
    bare
}

/// No message could hold the rest of a longer line, and a turn must fit in memory whatever its lines.
fn without_bulk(mut alert: ListedAlert) -> ListedAlert {
    alert.row.take_if(|row| alert.period.is_some() && row.to_string().len() > webhook::MAX_BODY_BYTES);
    alert.raw.truncate(alert.raw.floor_char_boundary(webhook::MAX_BODY_BYTES));
    alert.raw.shrink_to_fit();
    alert
}
