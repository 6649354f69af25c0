//! What a block knows of its file and its source, and each of its records is parsed by.

use std::sync::Arc;

use super::{Envelopes, Layout};
use crate::edition::Edition;
use crate::shape::{LineHabits, LogFormat, Shape};
use crate::time::{FirstTimes, Inherited, TimeRules};

/// All that parsing needs beside a record's bytes.
#[derive(Clone, Default)]
pub(crate) struct Context {
    pub edition: Edition,
    pub layout: Layout,
    pub shape: Shape,
    /// That of `shape`, ready for use.
    pub log_format: Option<Arc<LogFormat>>,
    pub habits: LineHabits,
    pub time: TimeRules,
    pub envelopes: Envelopes,
    pub inherited: Inherited,
    pub first_times: FirstTimes,
    /// Every record is known to have the file's time.
    pub is_undated: bool,
    /// The file looks like a table, but no row of names was found. Known only while it is indexed.
    pub is_unnamed_table: bool,
    /// The indexes of the records that are this block's, if others in its bytes belong to another.
    pub owned: Option<Vec<u32>>,
}
