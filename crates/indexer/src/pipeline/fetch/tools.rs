//! What the jobs of one lane share.

use std::io::Read;
use std::sync::Arc;

use spoor_model::FileRef;
use spoor_store::ReadError;

use super::fetcher::Fetcher;
use super::origin::Origin;
use crate::pipeline::text::marks::Marker;
use crate::pipeline::threads::pool::Pool;

#[derive(Clone)]
pub(crate) struct Tools {
    pub pool: Arc<Pool>,
    pub fetcher: Fetcher,
}

impl Tools {
    /// `None` if decoding panics.
    pub async fn read_marks(
        &self,
        file: (Origin, Arc<FileRef>),
        marker: Marker,
    ) -> Result<Option<Marker>, ReadError> {
        self.read(file, move |stored| marker.read(stored)).await
    }

    /// Likewise.
    pub async fn read<T: Send + 'static>(
        &self,
        file: (Origin, Arc<FileRef>),
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<Option<T>, ReadError> {
        let mut input = self.fetcher.start([file]).remove(0);
        let read = self.pool.run(move || (read(&mut input), input.take_error())).await;
        read.map(|(text, error)| error.map_or(Ok(text), Err)).transpose()
    }
}
