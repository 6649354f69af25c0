//! Plans for an append blob that has no text in reach but its own, without reading it.
//!
//! Lines of a tail could be saved already only in a namesake or in a text that is gone. If there is either, the whole
//! comparison runs.

use spoor_model::Timestamp;
use spoor_store::ReadError;

use super::{Comparison, bytes_of};
use crate::pipeline::identity::earlier::Earlier;
use crate::pipeline::identity::plan::{Gift, Plan};
use crate::pipeline::identity::subject::unavailable;
use crate::pipeline::text::marks::HEAD_BYTES;

impl Comparison<'_> {
    pub(super) async fn plan_for_tail(mut self) -> Result<Option<Plan>, ReadError> {
        let mut head = self.file.clone();
        head.version.size = head.version.size.min(HEAD_BYTES);
        let read = self.subject.read(self.context.tools, &head, |text| bytes_of(text, 0, HEAD_BYTES));
        self.plan.head = read.await?.unwrap_or_default();
        let mut found = std::mem::take(&mut self.found);
        self.search.by_clues(&mut found, &self.plan.head, &[]).await.map_err(unavailable)?;
        if self.search.may_have_gone_texts() {
            let is_near = |it: &Earlier| self.relation(it).is_near();
            self.search.by_time(&mut found, Timestamp::MIN, is_near).await.map_err(unavailable)?;
        }
        self.found = found;
        let [only] = &self.found.entries[..] else { return Ok(None) };
        let is_own = Some(&only.entry) == self.subject.own && only.may_start_like(&self.plan.head);
        let Some(stream) = only.stream().filter(|_| is_own) else { return Ok(None) };
        self.give(0, Gift::Whole(stream.mark.bytes));
        Ok(Some(Plan { is_for_tail: true, marks: Vec::new(), ..self.into_plan().await? }))
    }
}
