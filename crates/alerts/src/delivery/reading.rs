//! Reads a turn's sections in order, within the node's budget for delivery.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::SIXTH;

use super::borrowing::Borrower;
use super::excerpt::Excerpt;
use super::turn::{Piece, Turn};
use crate::batch::{Opened, READ_AHEAD, Section, SectionRef};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, run_apart};
use crate::{History, ListedAlert, RuleBook};

/// One turn fetches no more at once, unless one section is larger. So its reads cannot use up the budget if they hang.
const READ_AHEAD_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub(super) struct TurnReader {
    /// It does not wait for damage to pass. The schedule does that, so that other rules go on meanwhile.
    backend: Backend,
    rules: RuleBook,
    duty: String,
    pub borrower: Arc<Borrower>,
}

impl TurnReader {
    pub fn new(backend: &Backend, rules: &RuleBook, duty: String) -> Self {
        let borrower = Arc::new(Borrower::new(backend, duty.clone()));
        Self { backend: backend.without_waiting(), rules: rules.clone(), duty, borrower }
    }

    /// Ends the turn early if need be, so that its alerts are all real, or all stand-ins.
    ///
    /// A turn has one claim at a time in each of the budget's queues, so a storm waits as often as any other rule.
    pub async fn read(&self, turn: Turn, mut excerpt: Excerpt) -> Result<(Turn, Excerpt)> {
        let largest = turn.pieces.iter().map(|piece| piece.section.stored_bytes()).fold(1, usize::max);
        #[expect(
            clippy::async_yields_async,
            reason = "room is taken in order, and the fetches then run side by side"
        )]
        let start = |piece: Piece| async move {
            let room = self.backend.rooms.delivery.for_frames([&piece.section]).await;
            let this = self.clone();
            run_apart(async move { Ok((this.fetch(&piece.section).await, piece, room)) })
        };
        let ahead = (READ_AHEAD_BYTES / largest).clamp(1, READ_AHEAD);
        let mut fetches = stream::iter(turn.pieces.clone()).then(start).buffered(ahead).boxed();
        let mut pieces = 0;
        while let Some((frame, piece, _room)) = fetches.try_next().await? {
            let opened = self.open(&piece.section, frame).await?;
            if pieces > 0 && opened.is_stand_in() != excerpt.stands_in() {
                break;
            }
            let history = History::of(&self.backend.catalog.latest());
            // A Sigma rule that format 5 saved may have `dedup`, of which its nodes keep no table.
            let has_groups = self.backend.catalog.format() >= SIXTH;
            let add = move |section: Section| {
                let Piece { section: at, entries } = piece;
                let ids = Vec::from_iter(section.entries.iter().map(|entry| entry.id));
                let alerts = ids.into_iter().zip(section.into_alerts(at));
                for (id, alert) in alerts.take(entries.end as usize).skip(entries.start as usize) {
                    let (cursor, group) =
                        (history.cursor_of(alert.cursor), alert.group.filter(|_| has_groups));
                    excerpt.add(id, ListedAlert { cursor, group, ..alert });
                }
                excerpt
            };
            (excerpt, pieces) = (opened.keep(add).await?, pieces + 1);
        }
        let is_whole = pieces == turn.pieces.len() && !excerpt.stands_in();
        Ok((if is_whole { turn } else { turn.first_pieces(pieces) }, excerpt))
    }

    async fn fetch(&self, at: &SectionRef) -> Result<Bytes> {
        let first = async {
            tokio::select! {
                biased;
                own = at.fetch(&self.backend) => own,
                borrowed = self.borrower.fetch(at) => borrowed,
            }
        };
        self.backend.catalog.attend(&self.duty, first).await
    }

    async fn open(&self, at: &SectionRef, frame: Result<Bytes>) -> Result<Opened> {
        let (backend, room) = (&self.backend, &self.backend.rooms.delivery);
        let opened = async {
            match room.open(at, frame?).await {
                // The bytes may have been another node's, and only this one's own read may find a section damaged.
                Err(AlertsError::Damaged(_)) => {
                    let fetch = || backend.catalog.attend(&self.duty, at.fetch(backend));
                    backend.patiently(|| async { room.open(at, fetch().await?).await }).await
                }
                opened => opened,
            }
        };
        match opened.await {
            Err(damage @ AlertsError::Damaged(_)) => {
                let stand_in = at.stand_in(&damage, backend, &self.rules);
                Ok(room.admit(backend.catalog.attend(&self.duty, stand_in).await?).await)
            }
            opened => opened,
        }
    }
}
