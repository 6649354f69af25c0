//! A condition on every commit that some piece of work makes, such as that the token which asked for it still stands.

use serde::{Deserialize, Serialize};
use spoor_model::Seq;

use super::{Refusal, Snapshot};

tokio::task_local! {
    static CURRENT: Option<Proviso>;
}

/// Holds for as long as the register stays at this version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proviso {
    pub register: String,
    pub version: Seq,
}

impl Proviso {
    /// The leader refuses each commit of `work` that reaches it once the proviso has lapsed, however long the
    /// commit was under way. Tasks that `work` spawns are not bound by it.
    pub async fn bind<T>(proviso: Option<Self>, work: impl Future<Output = T>) -> T {
        CURRENT.scope(proviso, work).await
    }

    pub fn holds_in(&self, snapshot: &Snapshot) -> bool {
        snapshot.register(&self.register).is_some_and(|register| register.version == self.version)
    }

    pub(crate) fn current() -> Option<Self> {
        CURRENT.try_with(Clone::clone).ok().flatten()
    }

    pub(crate) fn check(&self, snapshot: &Snapshot) -> Result<(), Refusal> {
        if self.holds_in(snapshot) { Ok(()) } else { Err(Refusal::Lapsed(self.register.clone())) }
    }
}
