//! What people do to alerts, and the state that follows from it. No I/O.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

const ASSIGNEE_BYTES_MAX: usize = 255;
const COMMENT_BYTES_MAX: usize = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Open,
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reason {
    TruePositive,
    Benign,
    FalsePositive,
    Duplicate,
}

/// What it leaves out stays as it is, so two people's changes both count.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TriageChange {
    pub status: Option<Status>,
    pub reason: Option<Reason>,
    /// Empty for nobody.
    pub assignee: Option<String>,
    pub comment: Option<String>,
}

impl TriageChange {
    pub fn check(&self) -> Result<(), String> {
        let bytes = |text: &Option<String>| text.as_ref().map_or(0, String::len);
        if *self == Self::default() {
            return Err("give a status, an assignee or a comment".to_owned());
        }
        if (self.status == Some(Status::Closed)) != self.reason.is_some() {
            return Err("closing takes a reason, and nothing else does".to_owned());
        }
        if self.comment.as_ref().is_some_and(|it| it.trim().is_empty()) {
            return Err("the comment is empty".to_owned());
        }
        if bytes(&self.assignee) > ASSIGNEE_BYTES_MAX || bytes(&self.comment) > COMMENT_BYTES_MAX {
            return Err(format!(
                "an assignee is at most {ASSIGNEE_BYTES_MAX} bytes, and a comment {COMMENT_BYTES_MAX}"
            ));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TriageEvent {
    pub at: Timestamp,
    pub by: String,
    pub change: TriageChange,
}

impl TriageEvent {
    pub(super) fn bytes(&self) -> usize {
        let texts = self.change.assignee.iter().chain(&self.change.comment).chain([&self.by]);
        16 + texts.map(String::len).sum::<usize>()
    }
}

/// Of one alert. The default is that of one that nobody has touched.
#[derive(Clone, Copy, Default)]
pub(crate) struct State<'a> {
    /// None while it is open.
    pub reason: Option<Reason>,
    pub assignee: Option<&'a str>,
}

impl<'a> State<'a> {
    pub(super) fn apply(&mut self, change: &'a TriageChange) {
        if change.status.is_some() {
            self.reason = change.reason;
        }
        if let Some(name) = &change.assignee {
            self.assignee = (!name.is_empty()).then_some(name);
        }
    }

    pub fn status(&self) -> Status {
        if self.reason.is_some() { Status::Closed } else { Status::Open }
    }
}
