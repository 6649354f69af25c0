//! Turns text into UTF-8 from the encoding that its source names. Bytes do not say which code page they are in.

use encoding_rs::{Decoder, Encoding, REPLACEMENT};

use super::stretches::{Ahead, Recode, Stretch};
use crate::ReadError;

pub(crate) fn encoding_named(name: Option<&str>) -> Result<Option<&'static Encoding>, ReadError> {
    let known = |name: &str| {
        Encoding::for_label(name.as_bytes()).filter(|&it| it != REPLACEMENT).ok_or_else(|| {
            let examples = "utf-8, utf-16le, windows-1251, iso-8859-2, shift_jis or gbk";
            ReadError::Refused(format!("`{name}` is not an encoding; write it like {examples}"))
        })
    };
    name.map(known).transpose()
}

/// Half a character at the end is left out, since its writer may be in the middle of it.
pub(super) struct Chosen(Decoder);

impl Chosen {
    pub fn new(encoding: &'static Encoding) -> Self {
        Self(encoding.new_decoder_with_bom_removal())
    }
}

impl Recode for Chosen {
    fn next(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let bytes = ahead.at_hand();
        text.resize(self.0.max_utf8_buffer_length(bytes.len()).expect("a piece of a file is small"), 0);
        let (_, read, written, _) = self.0.decode_to_utf8(bytes, text, false);
        text.truncate(written);
        Ok(Stretch::Recoded(read))
    }
}
