//! The memory that one listing holds, which a reader that has stopped reading holds for as long as it likes.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::batch::Section;
use crate::error::{AlertsError, Result};

/// Besides its line and the name of its file.
const BYTES_PER_ALERT: usize = 500;
const BYTES_PER_TEXT: usize = 56;
/// The one that the alerts share, and the one on its way to the reader.
const COPIES_OF_RULE: usize = 2;
/// A listing is refused at its start unless there is room for this, so that few are cut off later.
const ROOM_AT_START: usize = 8 << 20;

/// Is told the total whenever it changes, and says whether that much may be held.
type Hold = Box<dyn FnMut(usize) -> bool + Send>;

#[derive(Clone)]
pub(crate) struct Account(Arc<Mutex<(usize, Hold)>>);

/// Given back when dropped.
pub(crate) struct Held(Account, usize);

impl Account {
    pub fn open(hold: Hold) -> Result<Self> {
        let account = Self(Arc::new(Mutex::new((0, hold))));
        drop(account.take(ROOM_AT_START)?);
        Ok(account)
    }

    pub fn hold(&self, section: &Section) -> Result<Held> {
        let Section { rule, entries, .. } = section;
        let texts = rule.tags.iter().chain(&rule.author).chain([&rule.title]);
        let of_rule: usize = texts.map(|it| BYTES_PER_TEXT + it.len()).sum();
        let of_alerts: usize =
            entries.iter().map(|it| BYTES_PER_ALERT + it.file.len() + it.counted.listed_bytes()).sum();
        self.take(COPIES_OF_RULE * of_rule + of_alerts + section.text_bytes())
    }

    pub fn take(&self, bytes: usize) -> Result<Held> {
        let (total, hold) = &mut *self.0.lock();
        if !hold(*total + bytes) {
            let advice = "the node has no memory left for listing alerts; finish or close other listings";
            return Err(AlertsError::Unavailable(advice.to_owned()));
        }
        *total += bytes;
        Ok(Held(self.clone(), bytes))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let (total, hold) = &mut *self.0.0.lock();
        *total -= self.1;
        hold(*total);
    }
}
