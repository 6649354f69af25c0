//! One turn of one queue: find its next alerts, read them and send them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_model::{Level, Timestamp};

use super::digest::{Digest, SAMPLES};
use super::schedule::Queue;
use super::{Outcome, Request, Sender, webhook};
use crate::batch::{READ_AHEAD, SectionRef, sections_of};
use crate::destination::aside::{Mark, Stretch};
use crate::destination::cursor::Attempt;
use crate::destination::lane_key::LaneKey;
use crate::destination::{Destination, Secrets};
use crate::error::{AlertsError, Result};
use crate::stored::Backend;
use crate::{DestinationKind, ListedAlert, RuleBook};

/// A webhook's turn ends once it has this many alerts or sections, so that a noisy rule soon gives way.
const ALERTS_PER_TURN: u64 = 8_000;
const SECTIONS_PER_TURN: usize = 64;

pub(super) struct Job {
    pub backend: Backend,
    pub rules: RuleBook,
    pub sender: Arc<dyn Sender>,
    pub destination: Arc<Destination>,
    pub queue: Queue,
    pub from: Mark,
    /// The most alerts to send.
    pub wanted: u64,
    pub attempt: Option<Attempt>,
    pub messages_at_once: usize,
    /// A message that is rejected is at once sent again without the logs' text.
    pub may_leave_out_text: bool,
}

pub(super) enum Report {
    Delivered {
        turn: Tried,
        left_out_text: bool,
    },
    Failed {
        reason: String,
        retry_after: Option<Duration>,
        attempt: Option<Attempt>,
        blame: Blame,
        /// The start of the turn, if more of it has been accepted than before.
        accepted: Option<Stretch>,
    },
}

/// Whether these very alerts may have caused a failure.
pub(super) enum Blame {
    None,
    Unlikely(Tried),
    Likely(Tried),
    /// They did, unless the receiver wants no more at all.
    Gone(Tried),
}

#[derive(Clone, Copy)]
pub(super) struct Tried {
    pub stretch: Stretch,
    pub last_recorded_at: Timestamp,
}

/// Some alerts of a section.
type Piece = (SectionRef, Range<u64>);

impl Job {
    pub async fn run(self) -> (Queue, Report) {
        let unread = |error: AlertsError| Report::Failed {
            reason: error.to_string(),
            retry_after: None,
            attempt: self.attempt,
            blame: Blame::None,
            accepted: None,
        };
        let outcome = self.deliver().await;
        // Unlike a receiver's refusal, this may be the node's own trouble.
        if let Err(AlertsError::Unavailable(cause)) = &outcome {
            self.backend.catalog.duty_failed(&self.duty(), cause);
        }
        (self.queue, outcome.unwrap_or_else(unread))
    }

    fn duty(&self) -> String {
        format!("{}{}", crate::destination::PREFIX, self.destination.name)
    }

    async fn deliver(&self) -> Result<Report> {
        let secrets = self.destination.secrets(&self.backend.cluster_key)?;
        let (turn, pieces) = self.gather().await?;
        let reads = stream::iter(pieces.clone()).map(|piece| self.read(piece)).buffered(READ_AHEAD);
        let alerts: Vec<ListedAlert> = self.backend.catalog.attend(&self.duty(), reads.try_concat()).await?;
        let per_message = if self.is_digest() { alerts.len() } else { webhook::IDS_PER_MESSAGE };
        let already_sent = self.attempt.map_or(0, |attempt| attempt.messages_sent);
        // Those after a failed one are sent again, so a receiver that has failed gets one at a time.
        let at_once = if self.attempt.is_some() || self.queue.is_aside { 1 } else { self.messages_at_once };
        let messages = alerts.chunks(per_message).skip(already_sent);
        let sends = Vec::from_iter(messages.map(|alerts| self.send(alerts, turn.stretch, &secrets)));
        let mut outcomes = stream::iter(already_sent..).zip(stream::iter(sends).buffered(at_once).boxed());
        let mut left_out_text = false;
        while let Some((messages_sent, (outcome, lacks_text))) = outcomes.next().await {
            left_out_text |= lacks_text;
            let (reason, retry_after, blame) = match outcome {
                Outcome::Accepted => continue,
                Outcome::Failed { reason, retry_after } => (reason, retry_after, Blame::None),
                Outcome::Doubtful { reason, retry_after } => (reason, retry_after, Blame::Unlikely(turn)),
                Outcome::Gone { reason } => (reason, None, Blame::Gone(turn)),
                Outcome::Rejected { reason } => (reason, None, Blame::Likely(turn)),
            };
            let attempt = Some(Attempt { alerts: turn.stretch.alerts, messages_sent });
            let accepted = start_of(turn.stretch, &pieces, messages_sent * per_message)
                .filter(|_| messages_sent > already_sent);
            return Ok(Report::Failed { reason, retry_after, attempt, blame, accepted });
        }
        Ok(Report::Delivered { turn, left_out_text })
    }

    fn is_digest(&self) -> bool {
        self.destination.kind != DestinationKind::Webhook
    }

    async fn read(&self, (section, entries): Piece) -> Result<Vec<ListedAlert>> {
        let (at, section) = section.read_or_stand_in(self.backend.clone(), self.rules.clone()).await?;
        let alerts = section.into_alerts(at).take(entries.end as usize).skip(entries.start as usize);
        Ok(alerts.map(without_bulk).collect())
    }

    /// Also says whether the logs' text was left out. That follows a rejection of the whole message at once, so a
    /// receiver that was only down for a while gets the text.
    async fn send(&self, alerts: &[ListedAlert], turn: Stretch, secrets: &Secrets) -> (Outcome, bool) {
        match self.sender.send(self.request(alerts, true, turn, secrets)).await {
            Outcome::Rejected { .. } if self.may_leave_out_text => {
                let bare = Vec::from_iter(alerts.iter().map(without_log_text));
                (self.sender.send(self.request(&bare, false, turn, secrets)).await, true)
            }
            outcome => (outcome, false),
        }
    }

    fn request(&self, alerts: &[ListedAlert], has_text: bool, turn: Stretch, secrets: &Secrets) -> Request {
        let digest = Digest { turn, is_of_whole_sections: !self.queue.is_aside, has_text, alerts };
        match self.destination.kind {
            DestinationKind::Webhook => {
                webhook::message(alerts, has_text).signed(secrets, self.backend.environment.now())
            }
            DestinationKind::Slack => digest.for_slack(&self.destination, secrets),
            DestinationKind::Pagerduty => digest.for_pagerduty(&self.destination, secrets),
        }
    }

    /// Reads only the catalog's summaries. For a digest, the pieces are only the first few.
    async fn gather(&self) -> Result<(Tried, Vec<Piece>)> {
        let (from, mut pieces) = (self.from, Vec::new());
        let (mut alerts, mut level, mut since) = (0, Level::Informational, Timestamp::MAX);
        let mut batches = self.backend.catalog.ledger().alert_batches(from.0.batch - 1);
        while let Some(batch) = batches.try_next().await? {
            for section in sections_of(&batch)? {
                let start = if section.place == from.0 { from.1 } else { 0 };
                if section.place < from.0
                    || start >= section.matches
                    || LaneKey::of(&section, &self.destination) != Some(self.queue.key)
                {
                    continue;
                }
                // A lane's place cannot point inside a section.
                let most = if self.queue.is_aside { start + self.wanted - alerts } else { u64::MAX };
                let end = section.matches.min(most);
                if !self.is_digest() || alerts < SAMPLES as u64 {
                    pieces.push((section.clone(), start..end));
                }
                alerts += end - start;
                (level, since) = (level.max(section.label.level), since.min(section.recorded_at));
                if alerts >= self.wanted
                    || (!self.is_digest() && (alerts >= ALERTS_PER_TURN || pieces.len() == SECTIONS_PER_TURN))
                {
                    let stretch = Stretch { from, last: (section.place, end - 1), alerts, since, level };
                    return Ok((Tried { stretch, last_recorded_at: section.recorded_at }, pieces));
                }
            }
        }
        Err(AlertsError::Damaged("the catalog has fewer alerts than are waiting".to_owned()))
    }
}

/// The first so many alerts of the turn that is made of these pieces.
fn start_of(turn: Stretch, pieces: &[Piece], alerts: usize) -> Option<Stretch> {
    let mut marks =
        pieces.iter().flat_map(|(section, entries)| entries.clone().map(|entry| (section.place, entry)));
    Some(Stretch { last: marks.nth(alerts.checked_sub(1)?)?, alerts: alerts as u64, ..turn })
}

/// A firewall before the receiver may take a logged exploit for an attack on itself.
fn without_log_text(alert: &ListedAlert) -> ListedAlert {
    let mut bare = ListedAlert { raw: String::new(), file: String::new(), ..alert.clone() };
    bare.window.iter_mut().for_each(|window| window.group.clear());
    bare
}

/// No message could hold the rest of a longer line, and a turn must fit in memory whatever its lines.
fn without_bulk(mut alert: ListedAlert) -> ListedAlert {
    alert.raw.truncate(alert.raw.floor_char_boundary(webhook::MAX_BODY_BYTES));
    alert.raw.shrink_to_fit();
    alert
}
