//! Peels compression and UTF-16 off a file until text is left.

use std::cell::{Cell, OnceCell};
use std::io::{self, BufReader, Cursor, Read};
use std::rc::Rc;

use encoding_rs_io::DecodeReaderBytesBuilder;

use super::input::{Decode, uninterrupted};
use super::seek::SeekMap;
use super::sniff::{HEAD_BYTES, Sniffed, WIDE_HEAD_BYTES, has_lines_of_text, sniff};
use super::{members, zstandard};
use crate::{ReadError, limits};

/// A reader that has no seek points to offer.
struct Opaque<R>(R);

impl<R: Read> Decode for Opaque<R> {
    fn decode(&mut self, output: &mut [u8], _: &mut SeekMap) -> Result<usize, ReadError> {
        uninterrupted(|| self.0.read(output))
    }
}

/// The file itself, which counts the bytes that every layer's expansion is measured against.
struct File<'a>(&'a mut dyn Read, Rc<Cell<u64>>);

impl Decode for File<'_> {
    fn decode(&mut self, output: &mut [u8], _: &mut SeekMap) -> Result<usize, ReadError> {
        let length = uninterrupted(|| self.0.read(output))?;
        self.1.update(|total| total + length as u64);
        Ok(length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Encoding {
    Gzip,
    Zstd,
    Utf16,
}

impl Encoding {
    pub fn name(self) -> &'static str {
        match self {
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
            Self::Utf16 => "utf-16",
        }
    }
}

/// Ends a decoder's output at damage, so that the layers above give all that came before it.
struct UntilDamage<'a> {
    /// None once it has met damage.
    decoder: Option<Box<dyn Decode + 'a>>,
    /// The first that any layer met, which is the cause of the others'.
    damage: Rc<OnceCell<String>>,
}

impl UntilDamage<'_> {
    fn decode(&mut self, output: &mut [u8], map: &mut SeekMap) -> Result<usize, ReadError> {
        match self.decoder.as_mut().map_or(Ok(0), |decoder| decoder.decode(output, map)) {
            Err(ReadError::Damaged(cause)) => {
                self.damage.get_or_init(|| cause);
                self.decoder = None;
                Ok(0)
            }
            outcome => outcome,
        }
    }
}

/// The output of one decoder, whose beginning has been looked at.
pub(super) struct Layer<'a> {
    head: Cursor<Vec<u8>>,
    decoder: UntilDamage<'a>,
    written: u64,
    file_bytes: Rc<Cell<u64>>,
    pub map: SeekMap,
}

impl<'a> Layer<'a> {
    /// Gives the text, and the encodings around it from the outside in.
    pub fn open(input: &'a mut dyn Read) -> Result<(Self, Vec<Encoding>), ReadError> {
        let file_bytes = Rc::new(Cell::new(0));
        let damage = Rc::new(OnceCell::new());
        let new = |decoder| {
            Self::new(UntilDamage { decoder: Some(decoder), damage: damage.clone() }, file_bytes.clone())
        };
        let mut layer = new(Box::new(File(input, file_bytes.clone())))?;
        let mut encodings = Vec::new();
        let refusal = |name| ReadError::Refused(format!("{name} is not a format that Spoor reads"));
        loop {
            let buffered = |layer| BufReader::with_capacity(64 << 10, Box::new(layer) as Box<dyn Read>);
            let (encoding, decoder): (_, Box<dyn Decode>) = match sniff(layer.head.get_ref()) {
                Sniffed::Text => return Ok((layer, encodings)),
                Sniffed::Noisy => {
                    layer.widen_head(WIDE_HEAD_BYTES)?;
                    let is_text = has_lines_of_text(layer.head.get_ref());
                    return if is_text { Ok((layer, encodings)) } else { Err(refusal("unknown binary")) };
                }
                Sniffed::Binary(name) => return Err(refusal(name)),
                Sniffed::Gzip => (Encoding::Gzip, Box::new(members::Decoder::new(buffered(layer)))),
                Sniffed::Zstd => (Encoding::Zstd, Box::new(zstandard::Decoder::new(buffered(layer)))),
                Sniffed::Utf16(encoding) => {
                    let text = DecodeReaderBytesBuilder::new().encoding(Some(encoding)).build(layer);
                    (Encoding::Utf16, Box::new(Opaque(text)))
                }
            };
            encodings.push(encoding);
            if encodings.len() > limits::LAYERS {
                return Err(ReadError::Refused(format!(
                    "more than {} layers of compression",
                    limits::LAYERS
                )));
            }
            layer = new(decoder)?;
        }
    }

    fn new(decoder: UntilDamage<'a>, file_bytes: Rc<Cell<u64>>) -> Result<Self, ReadError> {
        let mut layer =
            Self { head: Cursor::default(), decoder, written: 0, file_bytes, map: SeekMap::default() };
        layer.widen_head(HEAD_BYTES)?;
        Ok(layer)
    }

    fn widen_head(&mut self, bytes: usize) -> Result<(), ReadError> {
        let head = self.head.get_mut();
        let mut length = head.len();
        head.resize(bytes, 0);
        while length < head.len() {
            match self.decoder.decode(&mut head[length..], &mut self.map)? {
                0 => head.truncate(length),
                more => length += more,
            }
        }
        Ok(())
    }

    /// Why the text ends before the file does. It may be known a little before the text has ended.
    pub fn damage(&self) -> Option<&str> {
        self.decoder.damage.get().map(String::as_str)
    }

    /// Gives 0 only at the end.
    pub fn next(&mut self, output: &mut [u8]) -> Result<usize, ReadError> {
        let length = match self.head.read(output)? {
            0 if !output.is_empty() => self.decoder.decode(output, &mut self.map)?,
            length => length,
        };
        self.written += length as u64;
        let ratio = limits::EXPANSION_RATIO;
        if self.written > limits::EXPANSION_FREE_BYTES.max(self.file_bytes.get().saturating_mul(ratio)) {
            return Err(ReadError::Refused(format!(
                "it expands more than {ratio} times, which is the limit"
            )));
        }
        Ok(length)
    }
}

/// The file's text as its blocks have it, up to any damage.
pub fn text_of<'a>(input: &'a mut dyn Read) -> Result<impl Read + 'a, ReadError> {
    Ok(Layer::open(input)?.0)
}

/// For a layer that another one decodes further, which makes its seek points useless.
impl Read for Layer<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.map.forget_before(u64::MAX);
        self.next(output).map_err(io::Error::other)
    }
}
