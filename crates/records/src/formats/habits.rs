//! What a file's first lines show of their layout, where one line alone could be a client's text.

use serde::{Deserialize, Serialize};

use super::web_client::ClientPlace;
use super::{Layout, cef, leef, panos, web_access};
use crate::Parser;
use crate::block::Context;
use crate::nodes::Span;

/// Stored with each block.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LineHabits {
    pub(super) client: Option<ClientPlace>,
    /// Most lines have pairs or more words than a header has before an event, so those are no message's start.
    pub(super) has_long_prefix: bool,
}

/// `spans` are the records in the head of the file, which is the same whatever the size of a block.
pub(crate) fn learn_line_habits(context: &mut Context, bytes: &[u8], spans: &[Span]) {
    const SAMPLE: usize = 12;
    const FEWEST: usize = 3;
    if !matches!(context.layout, Layout::Lines { .. } | Layout::Rows(_)) {
        return;
    }
    let lines = || spans.iter().map(|span| span.of(bytes));
    context.time.habits.lines.client = ClientPlace::learn(lines().filter_map(web_access::before_time));

    let (mut parser, carried) =
        (Parser::default(), [cef::FORMAT, leef::FORMAT, panos::FORMAT, web_access::FORMAT]);
    let mut events = |has_long_prefix| {
        context.time.habits.lines.has_long_prefix = has_long_prefix;
        let is_event = |line: &&[u8]| {
            let mut record = parser.begin(context, 0, line, None);
            record.leave_undecoded();
            carried.iter().any(|format| format.name == record.format())
        };
        lines().take(SAMPLE).filter(is_event).count()
    };
    let most = events(true);
    let has_long_prefix =
        most >= FEWEST && most * 2 > spans.len().min(SAMPLE) && most >= events(false) + FEWEST;
    context.time.habits.lines.has_long_prefix = has_long_prefix;
}
