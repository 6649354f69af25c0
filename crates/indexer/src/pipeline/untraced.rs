//! Why a file's kin could not be found.

use spoor_catalog::CatalogError;
use spoor_store::ReadError;

impl From<CatalogError> for Untraced {
    fn from(error: CatalogError) -> Self {
        Self(ReadError::Unavailable(error.to_string()))
    }
}

pub(super) struct Untraced(pub ReadError);

pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ReadError> + Send + 'static,
) -> Result<T, Untraced> {
    let done = tokio::task::spawn_blocking(work).await;
    done.unwrap_or_else(|error| Err(ReadError::Unavailable(error.to_string()))).map_err(Untraced)
}
