//! The one loop that sends a failed request again.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use tokio::time::{Instant, sleep};

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const GROWTH: f64 = 2.5;
/// A try that has taken so long counts as several, or a request that hangs would be waited for eight times over.
const LONG_TRY: Duration = Duration::from_secs(30);
const TRIES_PER_LONG_TRY: u32 = 3;

/// The second try follows at once, since a lone failure is mostly chance and a hunt waits for it. After that
/// pauses grow, and each is drawn from the upper half of its range, so that those who failed together part.
#[derive(Clone, Copy)]
pub struct Retry {
    tries: u32,
    longest_pause: Duration,
}

/// Whether a failure is worth another try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Again {
    No,
    Yes,
    /// And it does not count as a try.
    Regardless,
}

impl From<bool> for Again {
    fn from(may_pass: bool) -> Self {
        if may_pass { Self::Yes } else { Self::No }
    }
}

impl Retry {
    /// Gives up after about two seconds.
    pub const BRIEFLY: Self = Self { tries: 8, longest_pause: Duration::from_secs(1) };
    /// For the few requests on which all else waits.
    pub const FOR_EVER: Self = Self { tries: u32::MAX, longest_pause: Duration::from_millis(250) };

    /// The first success, or the last failure.
    pub async fn run<T, E, F: Future<Output = Result<T, E>>>(
        self,
        mut attempt: impl FnMut() -> F,
        mut judge: impl FnMut(&E) -> Again,
    ) -> Result<T, E> {
        let (started, mut pause, mut tries_left) = (Instant::now(), Duration::ZERO, self.tries);
        loop {
            let began = Instant::now();
            let outcome = attempt().await;
            let tries = if began.elapsed() < LONG_TRY { 1 } else { TRIES_PER_LONG_TRY };
            match outcome {
                Ok(value) => return Ok(value),
                Err(error) => match judge(&error) {
                    Again::Regardless => {}
                    Again::Yes if tries_left > tries => tries_left -= tries,
                    _ => return Err(error),
                },
            }
            if !pause.is_zero() {
                sleep(pause.mul_f64(jitter(started.elapsed()))).await;
            }
            pause = pause.mul_f64(GROWTH).clamp(FIRST_PAUSE, self.longest_pause);
        }
    }
}

/// From a half to one. A real clock's nanoseconds are as good as random, and a simulated one's repeat with its seed.
fn jitter(elapsed: Duration) -> f64 {
    let mut hasher = DefaultHasher::new();
    elapsed.hash(&mut hasher);
    1.0 - hasher.finish() as f64 / u64::MAX as f64 / 2.0
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn times_of_tries(latency: u64, verdicts: &[Again]) -> Vec<u128> {
        let (started, mut times, mut verdicts) = (Instant::now(), Vec::new(), verdicts.iter());
        let attempt = || {
            times.push(started.elapsed().as_millis());
            futures::FutureExt::map(sleep(Duration::from_millis(latency)), Err::<(), ()>)
        };
        Retry::BRIEFLY.run(attempt, |()| *verdicts.next().unwrap_or(&Again::Yes)).await.unwrap_err();
        times
    }

    #[tokio::test(start_paused = true)]
    async fn tries_are_counted_and_grow_apart() {
        assert_eq!(times_of_tries(0, &[Again::No]).await, [0]);
        assert_eq!(times_of_tries(0, &[Again::Yes, Again::No]).await, [0, 0]);
        assert_eq!(times_of_tries(0, &[Again::Regardless; 20]).await.len(), 28);
        assert_eq!(times_of_tries(30_000, &[]).await.len(), 3);
        let ends = futures::future::join_all((0..20).map(|latency| times_of_tries(latency, &[]))).await;
        assert!(
            ends.iter().all(|times| times.len() == 8 && times[1] < 32 && (1_300..2_800).contains(&times[7]))
        );
        let last = || ends.iter().map(|times| times[7]);
        assert!(last().max().unwrap() - last().min().unwrap() > 400, "{ends:?}");
    }
}
