//! Peels compression, UTF-16 and Parquet off a file until text is left.

use std::cell::{Cell, OnceCell};
use std::io::{self, BufReader, Cursor, Read};
use std::rc::Rc;

use encoding_rs::UTF_8;
use spoor_model::ReadSettings;

use super::appended_gzip::AppendedGzip;
use super::chosen::{Chosen, encoding_named};
use super::cuts::Grain;
use super::input::{Decode, uninterrupted};
use super::seek::SeekMap;
use super::sniff::{HEAD_BYTES, Sniffed, WIDE_HEAD_BYTES, has_lines_of_text, sniff};
use super::stretches::Stretches;
use super::utf16::Utf16Lines;
use super::{members, parquet, snappy, zstandard};
use crate::edition::Edition;
use crate::{ReadError, limits};

/// The file itself, which counts the bytes that every layer's expansion is measured against.
struct File<'a>(&'a mut dyn Read, Rc<Cell<u64>>);

impl Decode for File<'_> {
    fn decode(&mut self, output: &mut [u8], _: &mut SeekMap) -> Result<usize, ReadError> {
        let length = uninterrupted(|| self.0.read(output))?;
        self.1.update(|total| total + length as u64);
        Ok(length)
    }
}

struct NoText;

impl Decode for NoText {
    fn decode(&mut self, _: &mut [u8], _: &mut SeekMap) -> Result<usize, ReadError> {
        Ok(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Encoding {
    Gzip,
    Zstd,
    Snappy,
    Parquet,
    /// A format that holds no log, and so gives no text.
    NoLog(&'static str),
    Utf16,
    Chosen(&'static encoding_rs::Encoding),
}

impl Encoding {
    pub fn name(self) -> String {
        match self {
            Self::Gzip => "gzip".into(),
            Self::Zstd => "zstd".into(),
            Self::Snappy => "snappy".into(),
            Self::Parquet => "parquet".into(),
            Self::NoLog(name) => name.to_lowercase(),
            Self::Utf16 => "utf-16".into(),
            Self::Chosen(encoding) => encoding.name().to_lowercase(),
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
struct Peeked<'a> {
    head: Cursor<Vec<u8>>,
    decoder: UntilDamage<'a>,
}

impl Decode for Peeked<'_> {
    fn decode(&mut self, output: &mut [u8], map: &mut SeekMap) -> Result<usize, ReadError> {
        match self.head.read(output)? {
            0 if !output.is_empty() => self.decoder.decode(output, map),
            length => Ok(length),
        }
    }
}

pub(super) struct Layer<'a> {
    output: Peeked<'a>,
    has_recoded: Rc<Cell<bool>>,
    written: u64,
    file_bytes: Rc<Cell<u64>>,
    pub map: SeekMap,
}

impl<'a> Layer<'a> {
    /// Gives the text, and the encodings around it from the outside in.
    pub fn open(
        input: &'a mut dyn Read,
        chosen: Option<&'static encoding_rs::Encoding>,
        grain: Grain,
    ) -> Result<(Self, Vec<Encoding>), ReadError> {
        let file_bytes = Rc::new(Cell::new(0));
        let damage = Rc::new(OnceCell::new());
        let new = |decoder| {
            let decoder = UntilDamage { decoder: Some(decoder), damage: damage.clone() };
            Self::new(decoder, file_bytes.clone(), SeekMap::default())
        };
        let mut layer = new(Box::new(File(input, file_bytes.clone())))?;
        let mut encodings = Vec::new();
        loop {
            let buffered = |layer| BufReader::with_capacity(64 << 10, Box::new(layer) as Box<dyn Read>);
            let head = layer.output.head.get_ref();
            let sniffed = sniff(head);
            // A byte-order mark says more about a file than its source's setting does.
            let marked = encoding_rs::Encoding::for_bom(head).map(|(marked, _)| marked);
            if let (Sniffed::Text | Sniffed::Noisy | Sniffed::Utf16(_), Some(chosen)) = (&sniffed, chosen)
                && marked.is_none_or(|marked| marked == chosen)
            {
                encodings.extend((chosen != UTF_8).then_some(Encoding::Chosen(chosen)));
                return Ok((layer.into_text_from(chosen)?.unless_binary()?, encodings));
            }
            let starting_in = |order| Utf16Lines::starting_in(order, chosen == Some(UTF_8));
            let (encoding, next) = match sniffed {
                Sniffed::Text => return Ok((layer.into_text(starting_in(None))?, encodings)),
                Sniffed::Noisy => {
                    return Ok((layer.into_text(starting_in(None))?.unless_binary()?, encodings));
                }
                Sniffed::Binary(name) => return Err(refusal(name)),
                Sniffed::NoLog(name) => (Encoding::NoLog(name), new(Box::new(NoText))),
                Sniffed::Gzip => {
                    (Encoding::Gzip, new(Box::new(members::Decoder::new(buffered(layer), grain.has_lanes))))
                }
                Sniffed::Zstd => (Encoding::Zstd, new(Box::new(zstandard::Decoder::new(buffered(layer))))),
                Sniffed::Snappy(framing) => {
                    (Encoding::Snappy, new(snappy::decoder(framing, buffered(layer))))
                }
                Sniffed::Parquet => (Encoding::Parquet, new(Box::new(layer.into_rows()?))),
                Sniffed::Utf16(order) => {
                    (Encoding::Utf16, layer.into_text(starting_in(Some(order)))?.unless_binary())
                }
            };
            encodings.push(encoding);
            if encodings.len() > limits::LAYERS {
                return Err(ReadError::Refused(format!(
                    "more than {} layers of compression",
                    limits::LAYERS
                )));
            }
            layer = next?;
            if matches!(encoding, Encoding::Utf16 | Encoding::Parquet | Encoding::NoLog(_)) {
                return Ok((layer, encodings));
            }
        }
    }

    fn new(decoder: UntilDamage<'a>, file_bytes: Rc<Cell<u64>>, map: SeekMap) -> Result<Self, ReadError> {
        let output = Peeked { head: Cursor::default(), decoder };
        let mut layer = Self { output, has_recoded: Rc::default(), written: 0, file_bytes, map };
        layer.widen_head(HEAD_BYTES)?;
        Ok(layer)
    }

    /// The innermost layer, as UTF-8 in whatever encodings it goes on. It keeps the map.
    fn into_text(self, lines: Utf16Lines) -> Result<Self, ReadError> {
        let Self { output, has_recoded, file_bytes, map, .. } = self;
        let damage = output.decoder.damage.clone();
        let inflated: Box<dyn Decode> = match lines.order() {
            // Characters of UTF-16 may have any bytes, and so those of a member.
            Some(_) => Box::new(output),
            None => Box::new(Stretches::new(Box::new(output), AppendedGzip::default(), has_recoded.clone())),
        };
        let text = Stretches::new(inflated, lines, has_recoded.clone());
        let decoder = UntilDamage { decoder: Some(Box::new(text)), damage };
        Ok(Self { has_recoded, ..Self::new(decoder, file_bytes, map)? })
    }

    /// Likewise, from one encoding throughout.
    fn into_text_from(self, encoding: &'static encoding_rs::Encoding) -> Result<Self, ReadError> {
        if encoding == UTF_8 {
            return Ok(self);
        }
        let Self { output, has_recoded, file_bytes, map, .. } = self;
        let damage = output.decoder.damage.clone();
        let text = Stretches::new(Box::new(output), Chosen::new(encoding), has_recoded.clone());
        let decoder = UntilDamage { decoder: Some(Box::new(text)), damage };
        Ok(Self { has_recoded, ..Self::new(decoder, file_bytes, map)? })
    }

    fn into_rows(mut self) -> Result<parquet::Decoder, ReadError> {
        // Damage to the compression around it is why its footer is missing.
        parquet::Decoder::open(&mut self)
            .map_err(|error| self.damage().map_or(error, |it| ReadError::Damaged(it.into())))
    }

    fn unless_binary(mut self) -> Result<Self, ReadError> {
        match sniff(self.output.head.get_ref()) {
            Sniffed::Binary(name) => Err(refusal(name)),
            Sniffed::Noisy => {
                self.widen_head(WIDE_HEAD_BYTES)?;
                let is_text = has_lines_of_text(self.output.head.get_ref());
                if is_text { Ok(self) } else { Err(refusal("unknown binary")) }
            }
            _ => Ok(self),
        }
    }

    fn widen_head(&mut self, bytes: usize) -> Result<(), ReadError> {
        let head = self.output.head.get_mut();
        let mut length = head.len();
        head.resize(bytes, 0);
        while length < head.len() {
            match self.output.decoder.decode(&mut head[length..], &mut self.map)? {
                0 => head.truncate(length),
                more => length += more,
            }
        }
        Ok(())
    }

    /// Why the text ends before the file does. It may be known a little before the text has ended.
    pub fn damage(&self) -> Option<&str> {
        self.output.decoder.damage.get().map(String::as_str)
    }

    /// Some of the text so far is not as the file has it, so positions in the text lead nowhere in the file.
    pub fn has_recoded(&self) -> bool {
        self.has_recoded.get()
    }

    /// Gives 0 only at the end.
    pub fn next(&mut self, output: &mut [u8]) -> Result<usize, ReadError> {
        let length = self.output.decode(output, &mut self.map)?;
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

fn refusal(name: &str) -> ReadError {
    ReadError::Refused(format!("{name} is not a format that Spoor reads"))
}

/// The file's text as its blocks have it, up to any damage.
pub fn text_in<'a>(
    input: &'a mut dyn Read,
    settings: &ReadSettings,
) -> Result<impl Read + use<'a>, ReadError> {
    Ok(Layer::open(input, encoding_named(settings.encoding.as_deref())?, Grain::of(Edition::default()))?.0)
}

/// Likewise for a source that names no encoding.
pub fn text_of<'a>(input: &'a mut dyn Read) -> Result<impl Read + 'a, ReadError> {
    Ok(Layer::open(input, None, Grain::of(Edition::default()))?.0)
}

/// Whether the file's text ends before the file does.
pub fn is_damaged(input: &mut dyn Read) -> bool {
    let Ok((mut layer, _)) = Layer::open(input, None, Grain::of(Edition::default())) else { return true };
    io::copy(&mut layer, &mut io::sink()).is_err() || layer.damage().is_some()
}

/// For a layer that another one decodes further, which makes its seek points useless.
impl Read for Layer<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.map.forget_before(u64::MAX);
        self.next(output).map_err(io::Error::other)
    }
}
