//! What an answer does not cover. Programs act on a gap's code, and people read its reason.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use spoor_model::{GapKind, TimeRange, Timestamp};

/// Each is described in `docs/search.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCode {
    /// The caller's own limit cut the answer.
    Limit,
    /// A sweep left out some entries of its list.
    Skipped,
    ScanLimit,
    Expired,
    Restoring,
    /// Lines are moving between a source and one within it.
    Splitting,
    /// Files, or their ends, could not be indexed.
    FilesFailed,
    FileDeleted,
    FileChanged,
    /// It is archived, or access to it is denied.
    FileUnreadable,
    Undecoded,
    /// An earlier release indexed the files, and today's reading may find more.
    OlderReading,
    IndexMissing,
    IndexDamaged,
    /// The catalog knows that a segment is lost, and it has yet to be rebuilt.
    IndexLost,
    /// The store or a node could not be reached.
    Unavailable,
    Stalled,
    Crashed,
    /// It was a gap when the first page was read.
    FirstPage,
    /// Lasting gaps that were too many to list. Others keep their code.
    TooMany,
    /// Old files of the source are still unread.
    Backfill,
    /// Also any code of a later release.
    #[serde(other)]
    Other,
}

impl GapCode {
    /// For every duty that would wait for a gap to close. None if the lines that it leaves out are owed to nobody.
    pub fn kind(self) -> Option<GapKind> {
        use GapCode::*;
        Some(match self {
            Limit | Expired => return None,
            Skipped | ScanLimit | FilesFailed | FileDeleted | FileUnreadable | Undecoded | OlderReading
            | TooMany => GapKind::Lasting,
            FileChanged | IndexMissing | IndexDamaged | Unavailable | Stalled | Crashed | FirstPage
            | Other => GapKind::Passing,
            Backfill | Restoring | IndexLost => GapKind::Filling,
            Splitting => GapKind::Moving,
        })
    }
}

/// Why there is a gap.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GapReason {
    text: Cow<'static, str>,
    code: GapCode,
    file: Option<String>,
}

impl GapReason {
    pub const LIMIT: Self = Self::fixed(GapCode::Limit, "limit");
    pub const SKIPPED: Self = Self::fixed(GapCode::Skipped, "skipped");

    pub const fn fixed(code: GapCode, text: &'static str) -> Self {
        Self { text: Cow::Borrowed(text), code, file: None }
    }

    pub fn new(code: GapCode, text: String) -> Self {
        Self { text: text.into(), code, file: None }
    }

    /// What stands for it in an answer that has too many reasons to list.
    pub fn in_brief(&self) -> Self {
        let code = if self.code.kind() == Some(GapKind::Lasting) { GapCode::TooMany } else { self.code };
        Self::fixed(code, "more could not be read than can be listed")
    }

    pub fn in_file(self, key: &str) -> Self {
        Self { file: Some(key.into()), ..self }
    }

    pub fn over(&self, source: &str, TimeRange { from, to }: TimeRange) -> Uncovered {
        let Self { text, code, file } = self.clone();
        Uncovered { source: source.into(), from, to, code, reason: text.into(), file }
    }
}

/// Lines of this source in this range may be missing from the answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Received")]
pub struct Uncovered {
    pub source: String,
    pub from: Timestamp,
    pub to: Timestamp,
    pub code: GapCode,
    pub reason: String,
    /// The log file that could not be read, if one is the cause.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
}

/// A node of 0.4.0 gives no code. Two of its reasons are codes themselves, and they decide the exit status.
#[derive(Deserialize)]
struct Received {
    source: String,
    from: Timestamp,
    to: Timestamp,
    code: Option<GapCode>,
    reason: String,
    file: Option<String>,
}

impl From<Received> for Uncovered {
    fn from(Received { source, from, to, code, reason, file }: Received) -> Self {
        let code = code.or_else(|| serde_json::from_value(reason.as_str().into()).ok());
        Self { source, from, to, code: code.unwrap_or(GapCode::Other), reason, file }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_gaps_of_earlier_and_later_releases_are_understood() {
        let code_of = |code: Option<&str>, reason: &str| {
            let (from, to) = ("2026-03-01T00:00:00Z", "2026-03-02T00:00:00Z");
            let gap = json!({"source": "web", "from": from, "to": to, "code": code, "reason": reason});
            serde_json::from_value::<Uncovered>(gap).unwrap().code
        };
        assert_eq!(code_of(None, "limit"), GapCode::Limit);
        assert_eq!(code_of(None, "skipped"), GapCode::Skipped);
        assert_eq!(code_of(None, "the store is unavailable"), GapCode::Other);
        assert_eq!(code_of(Some("file_deleted"), "limit"), GapCode::FileDeleted);
        assert_eq!(code_of(Some("not_yet_invented"), "limit"), GapCode::Other);
    }
}
