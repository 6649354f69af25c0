//! Says whether the subject may be half written, so that comparing it should wait.
//!
//! A copy that is under way can look like a log of its own, whose lines would then be shown twice.

use spoor_model::TimeRange;
use spoor_model::rotation::uncompressed;
use spoor_store::ReadError;

use super::{Comparison, bytes_of};
use crate::pipeline::identity::earlier::has_text;
use crate::pipeline::text::marks::has_hole;

/// A file that is never still stops being waited for at this multiple of the patience, so that it alerts in time.
const PATIENCES_OF_A_BUSY_FILE: u32 = 3;

impl Comparison<'_> {
    pub(super) fn may_wait(&self) -> bool {
        !self.subject.is_still && !self.subject.is_old
    }

    /// Lines of one instant soon end, or go on to another. Those without times may repeat all day.
    pub(super) fn may_wait_with(&self, shared: TimeRange) -> bool {
        self.may_wait() && (!shared.is_empty() || self.is_young())
    }

    fn is_young(&self) -> bool {
        let age_max =
            self.context.node.config.writer_patience_for(&self.subject.source) * PATIENCES_OF_A_BUSY_FILE;
        self.file.stat.as_ref().is_none_or(|it| it.born.is_some_and(|born| it.changed.since(born) < age_max))
    }

    /// A download in parts has zeros where a part is still to come.
    pub(super) async fn is_being_filled(&self) -> Result<bool, ReadError> {
        let (is_plain, from) = (uncompressed(&self.file.key) == self.file.key, self.plan.old_bytes);
        let may_wait = self.file.stat.is_some() && is_plain && self.may_wait() && self.is_young();
        if !may_wait || self.is_emptied().await? {
            return Ok(false);
        }
        self.read_text(move |text| has_hole(text, from)).await
    }

    /// A log that is emptied while its writer goes on at the old place has zeros for good. Filling a hole changes a file's
    /// text too, but never takes away what was written, so its last byte is still there.
    async fn is_emptied(&self) -> Result<bool, ReadError> {
        let inode = self.file.version.etag.inode();
        let Some(own) = self.subject.own.filter(|own| own.file.version.etag.inode() == inode) else {
            return Ok(false);
        };
        let has_had_text = if has_text(own) { !self.plan.continues_own } else { own.facts.generation > 0 };
        match own.facts.stream.as_ref().and_then(|it| it.mark.bytes.checked_sub(1)) {
            Some(last) if has_had_text => {
                self.read_text(move |text| matches!(bytes_of(text, last, 1)[..], [] | [0])).await
            }
            _ => Ok(has_had_text),
        }
    }
}
