//! Tells a file that has no text from one that this node failed to decode, as when its temporary folder is full.
//!
//! Damage only ends a text early here, and is for indexing to report. Any other failure must be an error, since a later
//! attempt may read lines that a comparison with "no text" would show and judge a second time.

use std::io::{self, Read};

use spoor_model::ReadSettings;
use spoor_records::{ReadError as DecodeError, text_in};
use spoor_store::ReadError;

/// `None` if the file is damaged or refused.
pub(crate) fn unless_undecodable<T>(read: Result<T, DecodeError>) -> Result<Option<T>, ReadError> {
    match read {
        Err(DecodeError::Io(error)) => Err(ReadError::Unavailable(error.to_string())),
        read => Ok(read.ok()),
    }
}

/// What `read` makes of a stored file's text, or `None` if it has none. `read` may take any error for the end.
pub(crate) fn with_text<T>(
    stored: &mut dyn Read,
    settings: &ReadSettings,
    read: impl FnOnce(&mut dyn Read) -> T,
) -> Result<Option<T>, ReadError> {
    let Some(text) = unless_undecodable(text_in(stored, settings))? else { return Ok(None) };
    let mut text = Watched { text, failure: None };
    let result = read(&mut text);
    text.failure.map_or(Ok(Some(result)), Err)
}

struct Watched<R> {
    text: R,
    failure: Option<ReadError>,
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.text.read(buffer).map_err(DecodeError::from).map_err(|error| {
            if let DecodeError::Io(cause) = &error {
                self.failure = Some(ReadError::Unavailable(cause.to_string()));
            }
            io::Error::other(error)
        })
    }
}
