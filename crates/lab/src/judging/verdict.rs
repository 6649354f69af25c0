//! The promises, and the report of those that a history breaks.

use std::collections::BTreeMap;
use std::fmt;

use super::Seconds;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub enum Promise {
    /// A query sees every matching line of every file saved before it began, or names what it lacks.
    SavedIsVisible,
    NeverTwice,
    OnlyRealLines,
    /// A line says so once it is no longer in its file, and not before.
    GoneIsMarked,
    /// Order, limits and the summary agree with the lines.
    WellFormed,
    GapsHaveCauses,
    RefusalsSayRetry,
    NothingDeletedEarly,
    RoutersChangeNothing,
    OneAlertPerMatch,
    AlertsDelivered,
    LagReported,
    ChangesHold,
    Audited,
    SoundNodesGoOn,
    /// Soon after each of a drill's faults.
    Recovers,
    /// After all faults, every node is up, every file is accounted for and answers are complete.
    Converges,
    /// Of the run, not the product: it ran to its end, and did enough to mean something.
    Exercised,
    /// Not held against the program under test: before an upgrade, release 0.2.0 showed a fault that it is known for.
    /// Those are a gap wider than its cause, and a wrong lag.
    KnownOfOldRelease,
}

pub struct Violation {
    pub promise: Promise,
    pub at: Seconds,
    pub evidence: String,
}

#[derive(Default)]
pub struct Verdict {
    pub(crate) violations: Vec<Violation>,
    pub(crate) figures: Vec<(String, String)>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.count() == 0
    }

    fn count(&self) -> usize {
        self.violations.iter().filter(|violation| violation.promise != Promise::KnownOfOldRelease).count()
    }

    pub(crate) fn accuse(&mut self, promise: Promise, at: Seconds, evidence: String) {
        self.violations.push(Violation { promise, at, evidence });
    }

    pub(crate) fn by_promise(&self) -> BTreeMap<Promise, Vec<&Violation>> {
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        for violation in &self.violations {
            by_promise.entry(violation.promise).or_default().push(violation);
        }
        by_promise
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const SHOWN: usize = 8;
        for (name, figure) in &self.figures {
            writeln!(f, "{name:<52} {figure}")?;
        }
        for (promise, violations) in self.by_promise() {
            let heading = match promise {
                Promise::KnownOfOldRelease => "Known faults of 0.2.0, before the upgrade".into(),
                _ => format!("BROKEN {promise:?}"),
            };
            writeln!(f, "\n{heading}, {} times", violations.len())?;
            for Violation { at, evidence, .. } in violations.iter().step_by(violations.len().div_ceil(SHOWN))
            {
                writeln!(f, "  at {at:.3}: {evidence:.4000}")?;
            }
        }
        write!(f, "\n{} violations", self.count())
    }
}
