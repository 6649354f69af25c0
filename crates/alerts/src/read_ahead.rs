//! Reads a listing's sections in order, and only so many bytes ahead of its reader.
//!
//! A section's size in the store says nothing of what it unpacks to, so fetching and opening have a window each.

use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use tokio::sync::Semaphore;

use crate::RuleBook;
use crate::batch::{Section, SectionRef};
use crate::budget::Room;
use crate::error::{AlertsError, Result};
use crate::held::{Account, Held};
use crate::stored::{Backend, run_apart};

/// Steady indexing leaves only a few alerts in each section, so many small ones are read at once.
const SMALL_SECTIONS_AHEAD: usize = 64;
const SECTIONS_AHEAD: usize = 8;
const FETCHED_BYTES: usize = 8 << 20;
const OPENED_BYTES: usize = 16 << 20;

#[derive(Clone)]
struct Window {
    room: Arc<Semaphore>,
    bytes: usize,
}

impl Window {
    fn of(bytes: usize) -> Self {
        Self { room: Semaphore::new(bytes).into(), bytes }
    }

    /// A section that is larger than the window has it alone.
    fn take(&self, at: &SectionRef, bytes: usize) -> impl Future<Output = Room> + use<> {
        let least = self.bytes / if at.is_small() { SMALL_SECTIONS_AHEAD } else { SECTIONS_AHEAD };
        let room = self.room.clone().acquire_many_owned(bytes.clamp(least, self.bytes) as u32);
        async { room.await.expect("nothing closes a window") }
    }
}

/// Each section comes with what must be dropped when its last alert has gone, and with what it was given with.
pub(crate) fn read_ahead<T: Send + 'static>(
    sections: impl Stream<Item = Result<(Backend, SectionRef, T)>>,
    book: RuleBook,
    account: Account,
) -> impl Stream<Item = Result<((Held, Room), SectionRef, Section, T)>> {
    let (fetching, opening, for_frames) =
        (Window::of(FETCHED_BYTES), Window::of(OPENED_BYTES), account.clone());
    let fetch = move |(backend, at, rest): (Backend, SectionRef, T)| {
        let (room, account) = (fetching.take(&at, at.stored_bytes()), for_frames.clone());
        async move {
            let held = (room.await, account.take(at.stored_bytes())?);
            Ok(run_apart(async move { Ok((at.fetch_once(&backend).await, held, (backend, at, rest))) }))
        }
    };
    let fetched = sections.and_then(fetch).try_buffered(SMALL_SECTIONS_AHEAD);
    let opened = fetched.and_then(move |(fetched, held, (backend, at, rest))| {
        let room = opening.take(&at, at.opened_bytes(fetched.as_deref().unwrap_or_default()));
        let (book, account) = (book.clone(), account.clone());
        async move {
            let room = room.await;
            Ok(run_apart(async move {
                let opened = match async { backend.rooms.queries.open(&at, fetched?).await }.await {
                    Err(AlertsError::Damaged(_)) => at.read_or_stand_in(&backend, &book).await,
                    opened => opened,
                };
                drop(held);
                let hold = move |section| Result::Ok((account.hold(&section)?, section));
                let (held, section) = opened?.keep(hold).await??;
                Ok(((held, room), at, section, rest))
            }))
        }
    });
    opened.try_buffered(SMALL_SECTIONS_AHEAD)
}
