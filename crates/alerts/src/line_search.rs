//! How counting searches the index, for the lines of a window that were indexed before its rule was saved.
//!
//! This crate must not know how searches work, so the node supplies one.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use spoor_model::TimeRange;
use spoor_rules::{BacktestSearch, SearchedRow};

pub type LineSearch = Arc<dyn Fn(BacktestSearch, TimeRange) -> BoxStream<'static, Searched> + Send + Sync>;

pub enum Searched {
    Row(SearchedRow),
    /// Indexed lines of this time could not be read, for this reason.
    Gap(TimeRange, String),
    /// Likewise, and another search would fare no better.
    LastingGap(TimeRange, String),
}

pub(crate) fn no_search() -> LineSearch {
    Arc::new(|_, time| stream::iter([Searched::Gap(time, "this node cannot search".to_owned())]).boxed())
}
