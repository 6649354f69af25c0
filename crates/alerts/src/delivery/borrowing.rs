//! Keeps alerts moving while this node's reads of them hang, by having another node read them.
//!
//! The duty stays here through a hitch. The node goes on trying one such read itself, and gives the duty up if that
//! keeps failing. See journal/stalls-in-the-check.md.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::batch::SectionRef;
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

/// Far past the store's ordinary tail, and its own hedges.
const BORROW_AFTER: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Borrower {
    backend: Backend,
    duty: String,
    own_try: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Borrower {
    pub fn new(backend: &Backend, duty: String) -> Self {
        Self { backend: backend.without_waiting(), duty, own_try: Mutex::default() }
    }

    /// This node has yet to read for itself what another has read for it.
    pub fn is_borrowing(&self) -> bool {
        self.own_try.lock().as_ref().is_some_and(|it| !it.is_finished())
    }

    /// To be raced with the node's own read, which alone may find the section damaged.
    pub async fn fetch(&self, at: &SectionRef) -> Result<Bytes> {
        if !self.is_borrowing() {
            sleep(BORROW_AFTER).await;
        }
        let frame = at.fetch_through_peers(&self.backend).await;
        if !self.is_borrowing() {
            tracing::warn!(duty = self.duty, "reads of alerts hang here, so other nodes make them");
            let own_try = keep_trying(self.backend.clone(), self.duty.clone(), at.clone());
            *self.own_try.lock() = Some(AbortOnDropHandle::new(tokio::spawn(own_try)));
        }
        frame
    }
}

async fn keep_trying(backend: Backend, duty: String, at: SectionRef) {
    let catalog = &backend.catalog;
    while let Err(AlertsError::Unavailable(cause)) = catalog.attend(&duty, at.fetch(&backend)).await {
        catalog.duty_failed(&duty, &cause);
        sleep(RETRY_PAUSE).await;
    }
    catalog.duty_worked(&duty);
}
