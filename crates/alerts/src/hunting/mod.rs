//! The duty that lets the old entries of lists expire.

use std::time::Duration;

use spoor_lists::Lists;
use tokio::time::sleep;

use crate::error::Result;
use crate::stored::Backend;

const EXPIRY: &str = "list-expiry";
const PAUSE: Duration = Duration::from_millis(500);

pub(crate) async fn expire_entries(backend: &Backend, lists: &Lists) {
    repeat(backend, EXPIRY, || async { Ok(lists.expire().await?) }).await
}

async fn repeat<F: Future<Output = Result<()>> + Send>(
    backend: &Backend,
    duty: &str,
    step: impl Fn() -> F + Sync,
) {
    let catalog = &backend.catalog;
    let run = || async {
        loop {
            sleep(PAUSE).await;
            if spoor_lists::version_in(&catalog.latest()) == 0 || !catalog.owns(duty) {
                continue;
            }
            match step().await {
                Ok(()) => catalog.duty_worked(duty),
                Err(error) => {
                    tracing::warn!(duty, %error, "a duty of the lists failed, and will start again");
                    catalog.duty_failed(duty, &error.to_string());
                    sleep(4 * PAUSE).await;
                }
            }
        }
    };
    catalog.keep_running(duty, run).await;
}
