//! A place that holds log files, and the user's settings for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// Never reused, so a source that is removed and added again starts afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub id: SourceId,
    pub name: String,
    pub url: String,
    pub added_at: Timestamp,
    pub settings: SourceSettings,
}

impl Source {
    /// Spoor's own, as the audit log is. No user can give a source such a name.
    pub fn is_internal(&self) -> bool {
        self.name.starts_with('_')
    }

    /// Its own, and that of the source that it was split from. Whatever names either one means this source too.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        [&self.name].into_iter().chain(&self.settings.split_from)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SourceSettings {
    pub read: ReadSettings,
    // Off by default, because expired lines whose files are gone are lost. It frees the index of older lines; the saving was not
    // measured. Set it to how long the bucket keeps its files. See journal/merge-policy.md and
    // journal/reindexing.md.
    pub retention_days: Option<u32>,
    /// Routes rules to this source, in place of what is recognised from each record.
    pub logsource: Option<LogSource>,
    /// From the name that rules use to the name in the records.
    pub field_map: BTreeMap<String, String>,
    // Off by default, because the bucket's owner must set up the queue. For a source with a file a second, it cut
    // listings from $13 a month to $0.14, and the median wait for an alert from 0.9 s to 0.3 s. Set it for large or
    // quiet sources, whose late or rare files listings find slowly. See journal/listing-cost.md.
    pub sqs_queue_url: Option<String>,
    /// If there are any, only the keys that match one of these globs are logs, whatever their names look like.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub include: Vec<String>,
    /// Globs of keys that are not logs. `*` also matches `/`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub exclude: Vec<String>,
    // Off by default, because old files dated after it then page. In a source too large to list when it is added, it
    // keeps an upload that began long before from being taken for an old file. Set it if uploads take over 15 minutes,
    // or a day in parts. See journal/which-files.md.
    /// No file that is dated from this time on is taken for historical by its date.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub live_from: Option<Timestamp>,
    #[serde(skip_serializing_if = "Access::is_default")]
    pub access: Access,
    #[serde(skip_serializing_if = "Overwrites::is_default")]
    pub overwrites: Overwrites,
    // Unset by default, because a last line with no line end is found, and alerts, only after this long. A longer time keeps
    // half a record from raising a false alert, and a stalled copy from doubling. Set it if a writer pauses inside
    // records, as one that flushes whole buffers does. See journal/line-identity.md.
    /// How long a local file must stand still before half a record in it, or a possible copy, is taken as it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer_patience_seconds: Option<u32>,
    /// The source that had this one's files until they were split off. Rules that name that one read this one too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split_from: Option<String>,
    // Off by default, because old lines of a few forms are then never found, and answers warn of that for as long as they last.
    // It saves fetching nearly all the logs once. Turn it on where that is too dear, as in a cold class. See journal/surveys.md.
    /// From format 6 on. An upgrade reads only the files that its survey has marked.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub skip_last_pass: bool,
}

/// What becomes of a key's lines when it gets a text that does not start with the last one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Overwrites {
    /// Every line stays, and two equal lines are one only on evidence.
    #[default]
    Keep,
    // Off by default, because a new event that repeats a line of the last version then raises no alert. It ends the
    // doubling of rewritten files without times. Turn it on for exports and reports. See journal/line-identity.md.
    /// Every line stays, and equal lines of one key are one.
    Merge,
    // Off by default, because a log that is cut, emptied or slid looks like a corrected one, and loses saved lines.
    // It makes corrections and redactions take effect. Turn it on where each version is the whole truth. See
    // journal/line-identity.md.
    /// As `Merge`, and the lines that the new version lacks are dismissed.
    Replace,
}

impl Overwrites {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// How a source's bucket and queue are reached, where that differs from the node's own settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    pub region: Option<String>,
    pub endpoint: Option<String>,
    pub role_arn: Option<String>,
    pub external_id: Option<String>,
    /// In the AWS configuration files of every node.
    pub profile: Option<String>,
    // Off by default, because it moves the bill to us. It gains only access, so nothing was measured. Turn it on
    // when a bucket refuses reads without it. journal/accounts.md covers a source's access, but does not weigh this
    // switch.
    /// Agrees to pay for requests to a bucket that asks for it.
    pub requester_pays: bool,
}

impl Access {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Overrides for what is otherwise recognised from a file's content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadSettings {
    pub format: Option<String>,
    pub time_field: Option<String>,
    /// A `strptime` layout.
    pub time_format: Option<String>,
    /// For times that carry no offset. UTC if unset.
    pub timezone: Option<String>,
    pub date_order: Option<DateOrder>,
    pub copy: CopyPolicy,
    // These are left out while unset, because the JSON of this struct is the fingerprint that indexed files carry.
    /// The field in which a shipper put each log line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wrapper: Option<String>,
    /// A name from the WHATWG Encoding Standard, such as `windows-1251`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub encoding: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line_end: Option<LineEnd>,
    /// An access log's layout, as nginx's `log_format` or Apache's `LogFormat` gives it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_format: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LineEnd {
    /// With or without a CR before it.
    Lf,
    Cr,
    Nul,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}

/// When the index keeps a compressed copy of the logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CopyPolicy {
    /// Only for files that cannot be read well in place.
    #[default]
    Auto,
    // Off by default, because a copy of ordinary gzip takes 13.1% of the logs' size against 0.23%, and halves
    // decompression and framing (972 to 493 MB/s). Lines then outlive their files, and scans decode 2,433 MB/s
    // against 1,938; the requests saved on tiny files were not measured. Turn it on if files are deleted, archived
    // or overwritten within the retention. See journal/copies.md.
    /// For buckets whose files expire.
    Always,
}

/// Sigma's description of a kind of log.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSource {
    pub product: Option<String>,
    pub category: Option<String>,
    pub service: Option<String>,
}
