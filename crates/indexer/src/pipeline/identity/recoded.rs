//! Knows a text again after its source was given another encoding. Marks are of the text as it was decoded then.

use std::io::Read;

use spoor_catalog::{FileEntry, Mark};
use spoor_model::ReadSettings;
use spoor_store::ReadError;

use super::subject::{Context, Seen, Subject};
use crate::pipeline::text::decoding::with_text;
use crate::pipeline::text::marks::Marker;

/// How much of the file's text, as it is decoded now, was the entry's.
pub(super) async fn length_of(
    context: &Context<'_>,
    subject: &Subject<'_>,
    file: &Seen,
    entry: &FileEntry,
) -> Result<Option<u64>, ReadError> {
    let Some(mark) = entry.facts.stream.as_ref().filter(|it| !it.is_rest).map(|it| it.mark) else {
        return Ok(None);
    };
    let digest = entry.facts.digest.map(|hash| Mark { bytes: entry.file.version.size, hash });
    // One that ended in half a record has no digest, and compression changes that.
    for (old, is_as_stored) in digest.map(|it| (it, true)).into_iter().chain([(mark, false)]) {
        let settings = subject.source.settings.read.clone();
        let measure = move |stored: &mut dyn Read| match is_as_stored {
            true => decoded_length(stored, old, &settings),
            false => {
                with_text(stored, &ReadSettings::default(), |text| decoded_length(text, old, &settings))?
                    .unwrap_or(Ok(None))
            }
        };
        if let Some(bytes) = subject.read(context.tools, file, measure).await?.transpose()?.flatten() {
            return Ok(Some(bytes));
        }
    }
    Ok(None)
}

/// `None` unless the bytes have this start.
fn decoded_length(
    bytes: &mut dyn Read,
    start: Mark,
    settings: &ReadSettings,
) -> Result<Option<u64>, ReadError> {
    let mut marked = Marked(bytes.take(start.bytes), Marker::stopping_at([]));
    let length = with_text(&mut marked, settings, |text| {
        Marker::stopping_at([u64::MAX]).read_text(text).mark_before_fill().bytes
    })?;
    Ok(length.filter(|_| marked.1.mark() == start))
}

struct Marked<R>(R, Marker);

impl<R: Read> Read for Marked<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(buffer).inspect(|&length| self.1.add(&buffer[..length]))
    }
}

/// A saved record that was not decoded, as it would be now.
pub(super) fn record(saved: &[u8], settings: &ReadSettings) -> Option<Vec<u8>> {
    settings.encoding.as_ref().filter(|_| str::from_utf8(saved).is_err())?;
    let mut decoded = Vec::new();
    with_text(&mut &*saved, settings, |text| text.read_to_end(&mut decoded)).ok()??.ok()?;
    Some(decoded)
}
