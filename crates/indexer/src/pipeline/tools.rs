//! What the jobs of one lane share.

use std::sync::Arc;

use super::fetch::Fetcher;
use super::pool::Pool;

#[derive(Clone)]
pub(super) struct Tools {
    pub pool: Arc<Pool>,
    pub fetcher: Fetcher,
}
