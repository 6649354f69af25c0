//! Measured waits.

use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Debug, Default)]
pub struct Samples(pub Vec<Duration>);

impl Samples {
    /// Starts operations at an even rate, however slow they are, and times each from when it was due.
    pub async fn open_loop<F>(per_second: f64, span: Duration, mut operation: impl FnMut(u64) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (start, mut running) = (Instant::now(), Vec::new());
        for number in 0..(per_second * span.as_secs_f64()) as u64 {
            let due = start + Duration::from_secs_f64(number as f64 / per_second);
            sleep_until(due).await;
            let operation = operation(number);
            running.push(tokio::spawn(async move {
                operation.await;
                due.elapsed()
            }));
        }
        Self(join_all(running).await.into_iter().map(|wait| wait.expect("an operation failed")).collect())
    }
}

impl fmt::Display for Samples {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut sorted = self.0.clone();
        sorted.sort_unstable();
        let Some(last) = sorted.len().checked_sub(1) else { return f.write_str("no samples") };
        let [p50, p99, max] = [50, 99, 100].map(|percent| sorted[last * percent / 100].as_secs_f64() * 1e3);
        write!(f, "p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms (n = {})", sorted.len())
    }
}
