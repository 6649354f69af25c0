//! How long a job waits for a source that does not answer.
//!
//! A thread that waits indexes nothing, and the other files of its batch wait with it. So a first try gives up within
//! seconds, and only files that are kept apart from the others get longer. journal/faults-of-one-file.md

use std::collections::HashMap;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use spoor_model::SourceId;
use spoor_store::{Arrivals, ReadError};
use tokio::time::{Instant, sleep_until, timeout};

/// How the cause ends if a read was given up because nothing came, or nothing more.
pub(crate) const SILENT: &str = "its reads get no reply";
const NOT_TRIED: &str = "another file of its batch got no reply";
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// By then the client has given the connection up.
const DOUBLINGS_MAX: u8 = 4;
/// For a read that is answered, however slowly.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Watches some reads of one source. Once one has gone unanswered, no more are begun, or each would wait as long.
pub(crate) struct Patience {
    limit: Duration,
    /// A bucket that throttles keeps some reads waiting for long, but answers others meanwhile.
    answered: Mutex<Instant>,
    /// If so, it waits only while the reads' own bytes keep coming.
    holds_thread: bool,
    arrivals: Arrivals,
    has_run_out: AtomicBool,
}

impl Patience {
    /// For files that have been put back so often.
    pub fn after(troubles: u8) -> Self {
        let limit = FIRST_PATIENCE * (1 << troubles.min(DOUBLINGS_MAX));
        Self {
            limit,
            answered: Instant::now().into(),
            holds_thread: false,
            arrivals: Arrivals::default(),
            has_run_out: false.into(),
        }
    }

    pub fn has_run_out(&self) -> bool {
        self.has_run_out.load(Relaxed)
    }

    pub async fn read<T, Read: Future<Output = Result<T, ReadError>>>(
        &self,
        range: Range<u64>,
        read: impl Fn(Range<u64>) -> Read,
    ) -> Result<T, ReadError> {
        if self.has_run_out() {
            return Err(ReadError::Unavailable(NOT_TRIED.into()));
        }
        let first_byte = range.start..range.end.min(range.start + 1);
        let silence = async {
            until_still(self.limit / 2, || *self.answered.lock()).await;
            // A slow link still carries one byte.
            if timeout(self.limit / 2, Box::pin(read(first_byte))).await.is_ok() {
                match self.holds_thread {
                    true => until_still(self.limit, || self.arrivals.last_step()).await,
                    false => pending().await,
                }
            }
        };
        let cause = tokio::select! {
            biased;
            read = timeout(READ_TIMEOUT, self.arrivals.watch(read(range))) => match read {
                Ok(read) => return read.inspect(|_| *self.answered.lock() = Instant::now()),
                Err(_) => "timed out",
            },
            () = silence => SILENT,
        };
        self.has_run_out.store(true, Relaxed);
        Err(ReadError::Unavailable(cause.into()))
    }
}

async fn until_still(pause: Duration, last_moved: impl Fn() -> Instant) {
    let mut since = Instant::now();
    loop {
        sleep_until(since + pause).await;
        match last_moved() {
            moved if moved > since => since = moved,
            _ => return,
        }
    }
}

/// Of one job.
pub(crate) struct PatienceBySource {
    troubles: u8,
    sources: Mutex<HashMap<SourceId, Arc<Patience>>>,
}

impl PatienceBySource {
    pub fn after(troubles: u8) -> Self {
        Self { troubles, sources: Mutex::default() }
    }

    pub fn with(&self, source: SourceId) -> Arc<Patience> {
        let new = || Patience { holds_thread: true, ..Patience::after(self.troubles) }.into();
        self.sources.lock().entry(source).or_insert_with(new).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Reads of 100 bytes that take so many seconds each, and `latency` for one byte. Gives the errors, and the time.
    async fn read(troubles: u8, latency: u64, seconds: &[u64]) -> (Vec<String>, u64) {
        let (patience, began) = (Patience::after(troubles), Instant::now());
        let read = async |&seconds: &u64| {
            let serve = async |range: Range<u64>| {
                sleep(Duration::from_secs(if range.end == 1 { latency } else { seconds })).await;
                Ok(())
            };
            patience.read(0..100, serve).await.err().map(|it| it.to_string())
        };
        (join_all(seconds.iter().map(read)).await.into_iter().flatten().collect(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn only_silence_ends_a_read_early() {
        let silent = vec![format!("store unavailable: {SILENT}")];
        assert_eq!(read(0, 999, &[999]).await, (silent.clone(), 2));
        assert_eq!(read(3, 999, &[999]).await, (silent, 16));
        assert_eq!(read(3, 10, &[10]).await, (vec![], 10), "a slow store");
        assert_eq!(read(0, 0, &[50]).await, (vec![], 50), "a slow link");
        assert_eq!(read(0, 999, &Vec::from_iter(1..30)).await, (vec![], 29), "a bucket that throttles");
    }

    #[tokio::test(start_paused = true)]
    async fn a_thread_waits_for_a_reply_only_while_it_keeps_coming() {
        // One byte always comes at once. Of the rest, so many come each second, and it ends only if that lasts for 50 s.
        let read = async |troubles, bytes_a_second, seconds| {
            let serve = async |range: Range<u64>| {
                for second in (0..50).filter(|_| range.end > 1) {
                    if second == seconds {
                        pending::<()>().await;
                    }
                    sleep(Duration::from_secs(1)).await;
                    Arrivals::note(bytes_a_second);
                }
                Ok(())
            };
            let (patience, began) = (PatienceBySource::after(troubles).with(SourceId(1)), Instant::now());
            let error = patience.read(0..2 << 20, serve).await.err();
            (error.is_some_and(|it| it.to_string().ends_with(SILENT)), began.elapsed().as_secs())
        };
        assert_eq!(read(0, 40_000, 10).await, (true, 12), "it stops midway");
        assert_eq!(read(0, 40_000, 0).await, (true, 3), "no large packet comes");
        assert_eq!(read(0, 1, 50).await, (true, 3), "a trickle");
        assert_eq!(read(0, 40_000, 50).await, (false, 50), "a slow link");
        assert_eq!(read(3, 4_000, 50).await, (false, 50), "a slower one, at a later try");
    }
}
