//! A value that expires, fetched once for all who ask.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Refusal;

/// However many requests fail, there is no more than one fetch in this time.
const REST: Duration = Duration::from_secs(1);
/// Some denials last, and must not have a value fetched for each.
const DOUBTED_AFTER: Duration = Duration::from_secs(20);

/// With how long it is good for.
pub(crate) type Fetched<T> = Result<(T, Duration), Refusal>;

/// It is fetched again from the middle of its life, in the background, and serves to its end if that fails.
pub(super) struct Renewed<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    lease: Option<Lease<T>>,
    failure: Option<(Refusal, Instant)>,
    fetching: Option<Shared<BoxFuture<'static, ()>>>,
    is_discarded: bool,
}

struct Lease<T> {
    value: Arc<T>,
    from: Instant,
    good_for: Duration,
    is_doubted: bool,
}

impl<T> Default for Renewed<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { lease: None, failure: None, fetching: None, is_discarded: false })))
    }
}

impl<T> Clone for Renewed<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Send + Sync + 'static> Renewed<T> {
    /// `fetch` is told whether the last value was discarded.
    pub async fn get<F>(&self, fetch: impl FnOnce(bool) -> F) -> Fetched<Arc<T>>
    where
        F: Future<Output = Fetched<T>> + Send + 'static,
    {
        let fetching = {
            let (mut state, now) = (self.0.lock(), Instant::now());
            let is_due = state
                .lease
                .as_ref()
                .is_none_or(|lease| lease.is_doubted || now >= lease.from + lease.good_for / 2);
            let has_rested = state.failure.as_ref().is_none_or(|(_, at)| now >= *at + REST);
            if is_due && has_rested && state.fetching.is_none() {
                state.fetching = Some(self.start(fetch(std::mem::take(&mut state.is_discarded))));
            }
            match state.current(now) {
                Some(current) => return Ok(current),
                None => state.fetching.clone(),
            }
        };
        futures::future::OptionFuture::from(fetching).await;
        let state = self.0.lock();
        state.current(Instant::now()).ok_or_else(|| match &state.failure {
            Some((refusal, _)) => refusal.clone(),
            None => Refusal::passing("credentials expired as they arrived"),
        })
    }

    /// A task of its own, since the request that set it off may lose to its hedge.
    fn start(
        &self,
        fetch: impl Future<Output = Fetched<T>> + Send + 'static,
    ) -> Shared<BoxFuture<'static, ()>> {
        let (state, from) = (self.0.clone(), Instant::now());
        let task = tokio::spawn(async move {
            let fetched = fetch.await;
            let mut state = state.lock();
            (state.fetching, state.failure) = (None, None);
            match fetched {
                Ok((value, good_for)) => {
                    state.lease = Some(Lease { value: Arc::new(value), from, good_for, is_doubted: false })
                }
                Err(refusal) => {
                    state.failure = Some((refusal, Instant::now()));
                    state.lease.iter_mut().for_each(|lease| lease.is_doubted = false);
                }
            }
        });
        let state = Arc::downgrade(&self.0);
        let lost_with_its_runtime = move |ended: Result<(), _>| {
            state.upgrade().filter(|_| ended.is_err()).inspect(|state| state.lock().fetching = None);
        };
        task.map(lost_with_its_runtime).boxed().shared()
    }

    /// For a value that may have been revoked, which looks like any denial. It serves until the next has come.
    pub fn doubt(&self) {
        self.0
            .lock()
            .lease
            .iter_mut()
            .for_each(|lease| lease.is_doubted |= lease.from.elapsed() >= DOUBTED_AFTER);
    }

    /// For a value that was refused before its time.
    pub fn discard(&self) {
        let mut state = self.0.lock();
        state.is_discarded |= state.lease.take_if(|lease| lease.from.elapsed() >= REST).is_some();
    }
}

impl<T> State<T> {
    fn current(&self, now: Instant) -> Option<(Arc<T>, Duration)> {
        let lease = self.lease.as_ref()?;
        Some((lease.value.clone(), (lease.from + lease.good_for).checked_duration_since(now)?))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_fetch_serves_all_and_is_renewed_before_it_ends_and_outlasts_failures() {
        let (renewed, fetches) = (Renewed::default(), AtomicU32::new(0));
        let hundred_ask = async |after_seconds, works: bool| {
            sleep(Duration::from_secs(after_seconds)).await;
            let fetch = |_| {
                let nth = fetches.fetch_add(1, Relaxed) + 1;
                let fetched = works.then_some((nth, Duration::from_secs(100))).ok_or(Refusal::lasting("no"));
                sleep(Duration::from_millis(200)).map(|()| fetched)
            };
            let all = futures::future::join_all((0..100).map(|_| renewed.get(fetch))).await;
            (all[99].as_ref().ok().map(|(value, _)| **value), fetches.load(Relaxed))
        };
        assert_eq!(hundred_ask(0, true).await, (Some(1), 1));
        assert_eq!(hundred_ask(40, true).await, (Some(1), 1));
        assert_eq!(hundred_ask(20, true).await, (Some(1), 2));
        assert_eq!(hundred_ask(90, false).await, (Some(2), 3));
        assert_eq!(hundred_ask(20, false).await, (None, 4));
        assert_eq!(hundred_ask(0, true).await, (None, 4));
        assert_eq!(hundred_ask(2, true).await, (Some(5), 5));
        renewed.discard();
        assert_eq!(hundred_ask(2, true).await, (Some(5), 5));
        renewed.discard();
        assert_eq!(hundred_ask(0, true).await, (Some(6), 6));
        renewed.doubt();
        assert_eq!(hundred_ask(20, true).await, (Some(6), 6));
        renewed.doubt();
        assert_eq!(hundred_ask(0, true).await, (Some(6), 7));
        assert_eq!(hundred_ask(1, true).await, (Some(7), 7));
    }
}
