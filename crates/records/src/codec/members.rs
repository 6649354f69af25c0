//! Streams a gzip file of any number of members. Every deflate block boundary is a seek point.
//!
//! zlib can stop at those boundaries too, but is much slower.

use std::io::BufRead;

use super::codes::{Bits, HEADER_BYTES_MAX, Invalid};
use super::gzip::{cut_short, damaged, skip_member_header};
use super::input::{Decode, Input, fill};
use super::seek::{SeekMap, SeekPoint};
use super::symbols::{INPUT_SLACK_BYTES, Inflater, OUTPUT_SLACK_BYTES, Output};
use super::window::WINDOW_BYTES;
use crate::ReadError;

/// Decoded bytes are moved back to the start of their buffer once they reach this far.
const TEXT_BYTES_MAX: usize = 4 * WINDOW_BYTES;

#[derive(Clone, Copy)]
enum Next {
    Member,
    Block,
    Symbols,
    Stored {
        bytes: usize,
    },
    Trailer,
    /// Once what was salvaged has been given out.
    Failed,
}

pub(super) struct Decoder<'a> {
    source: Source<'a>,
    next: Next,
    is_last_block: bool,
    inflater: Inflater,
    /// The member's latest text. It is decoded up to `decoded`, and given out up to `given`.
    text: Vec<u8>,
    decoded: usize,
    given: usize,
    /// In all members.
    total_bytes: u64,
    member_bytes: u64,
    checksum: crc32fast::Hasher,
    failure: Option<ReadError>,
}

/// The part of the file that is being decoded.
struct Source<'a> {
    input: Input<'a>,
    /// Zeros follow the end of the file, so that decoding need not watch for it.
    buffer: Vec<u8>,
    /// Where the file ends in the buffer, once that is known.
    end: Option<usize>,
    bytes_before: u64,
    bit: usize,
}

impl Source<'_> {
    /// Buffers enough for any header.
    fn top_up(&mut self, map: &mut SeekMap) -> Result<(), ReadError> {
        while self.end.is_none() && self.buffer.len() < self.bit / 8 + HEADER_BYTES_MAX {
            self.buffer.drain(..self.bit / 8);
            self.bytes_before += self.bit as u64 / 8;
            self.bit %= 8;
            let more = fill(&mut self.input)?;
            map.add_input(more);
            self.buffer.extend_from_slice(more);
            match more.len() {
                0 => {
                    self.end = Some(self.buffer.len());
                    self.buffer.extend([0; INPUT_SLACK_BYTES]);
                }
                length => self.input.consume(length),
            }
        }
        Ok(())
    }

    /// Nothing that came of the zeros after the end may be believed, not even an error.
    fn decode<T>(&mut self, work: impl FnOnce(&mut Bits<'_>) -> Result<T, Invalid>) -> Result<T, ReadError> {
        let mut bits = Bits { input: &self.buffer, position: self.bit };
        let outcome = work(&mut bits);
        self.bit = bits.position;
        if self.end.is_some_and(|end| self.bit > end * 8) {
            Err(cut_short())
        } else {
            outcome.map_err(damaged)
        }
    }

    /// From the next whole byte on. Empty only at the end of the file.
    fn bytes(&mut self, map: &mut SeekMap) -> Result<&[u8], ReadError> {
        self.bit = self.bit.next_multiple_of(8);
        self.top_up(map)?;
        Ok(&self.buffer[self.bit / 8..self.end.unwrap_or(self.buffer.len())])
    }

    fn take<const N: usize>(&mut self, map: &mut SeekMap) -> Result<[u8; N], ReadError> {
        let bytes = *self.bytes(map)?.first_chunk().ok_or_else(cut_short)?;
        self.bit += 8 * N;
        Ok(bytes)
    }

    fn position_in_bits(&self) -> u64 {
        self.bytes_before * 8 + self.bit as u64
    }

    /// Tape tools and some uploaders put zeros after a member. False if nothing else follows.
    fn skip_padding(&mut self, map: &mut SeekMap) -> Result<bool, ReadError> {
        loop {
            let bytes = self.bytes(map)?;
            match bytes.iter().take_while(|&&byte| byte == 0).count() {
                0 => return Ok(!bytes.is_empty()),
                zeros => self.bit += 8 * zeros,
            }
        }
    }
}

impl<'a> Decoder<'a> {
    pub fn new(input: Input<'a>, has_lanes: bool) -> Self {
        let source = Source { input, buffer: Vec::new(), end: None, bytes_before: 0, bit: 0 };
        let (is_last_block, text, decoded, given, total_bytes, member_bytes, checksum) = Default::default();
        Self {
            source,
            next: Next::Member,
            is_last_block,
            inflater: Inflater::new(has_lanes),
            text,
            decoded,
            given,
            total_bytes,
            member_bytes,
            checksum,
            failure: None,
        }
    }

    /// Takes one step, which decodes about `wanted` bytes at most. False at the end of the file.
    fn advance(&mut self, wanted: usize, map: &mut SeekMap) -> Result<bool, ReadError> {
        self.source.top_up(map)?;
        match self.next {
            Next::Member if !self.source.skip_padding(map)? => return Ok(false),
            Next::Member => {
                skip_member_header(|| self.source.take(map).map(|[byte]| byte))?;
                (self.decoded, self.given, self.member_bytes, self.is_last_block) = (0, 0, 0, false);
                self.end_block(map);
            }
            Next::Block => {
                let header = self.source.decode(|bits| self.inflater.read_header(bits))?;
                self.is_last_block = header.is_last;
                self.next = header.stored_bytes.map_or(Next::Symbols, |bytes| Next::Stored { bytes });
            }
            Next::Symbols => {
                let goal = self.make_room(wanted);
                let before = (self.source.bit, self.decoded);
                let mut output = Output { bytes: &mut self.text, written: &mut self.decoded, window: () };
                match self.source.decode(|bits| self.inflater.inflate(bits, &mut output, goal)) {
                    Ok(has_ended) => self.note_decoded(has_ended, map),
                    Err(error) => {
                        (self.source.bit, self.decoded) = before;
                        self.salvage(goal, map);
                        self.next = Next::Failed;
                        self.failure = Some(error);
                    }
                }
            }
            Next::Stored { bytes } => {
                let (goal, input) = (self.make_room(wanted), self.source.bytes(map)?);
                let length = bytes.min(goal - self.decoded).min(input.len());
                if length == 0 && bytes > 0 {
                    return Err(cut_short());
                }
                self.text[self.decoded..][..length].copy_from_slice(&input[..length]);
                self.decoded += length;
                self.source.bit += 8 * length;
                self.next = Next::Stored { bytes: bytes - length };
                self.note_decoded(length == bytes, map);
            }
            Next::Failed => return Err(self.failure.take().unwrap_or_else(cut_short)),
            Next::Trailer => {
                if u32::from_le_bytes(self.source.take(map)?) != std::mem::take(&mut self.checksum).finalize()
                {
                    return Err(damaged("incorrect data check"));
                }
                if u32::from_le_bytes(self.source.take(map)?) != self.member_bytes as u32 {
                    return Err(damaged("incorrect length check"));
                }
                self.next = Next::Member;
            }
        }
        Ok(true)
    }

    /// Decodes again, a symbol at a time, what lies before the end of the file or a code that is invalid.
    #[cold]
    fn salvage(&mut self, goal: usize, map: &mut SeekMap) {
        while self.decoded < goal {
            let before = (self.source.bit, self.decoded);
            let mut output = Output { bytes: &mut self.text, written: &mut self.decoded, window: () };
            if !matches!(self.source.decode(|bits| self.inflater.inflate_one(bits, &mut output)), Ok(false)) {
                (self.source.bit, self.decoded) = before;
                break;
            }
        }
        self.note_decoded(false, map);
    }

    /// Gives the place in `text` to decode up to. All before has been given out.
    fn make_room(&mut self, wanted: usize) -> usize {
        if self.decoded >= TEXT_BYTES_MAX {
            self.text.copy_within(self.decoded - WINDOW_BYTES..self.decoded, 0);
            (self.decoded, self.given) = (WINDOW_BYTES, WINDOW_BYTES);
        }
        let goal = (self.decoded + wanted).min(TEXT_BYTES_MAX);
        self.text.resize(self.text.len().max(goal + OUTPUT_SLACK_BYTES), 0);
        goal
    }

    fn note_decoded(&mut self, block_has_ended: bool, map: &mut SeekMap) {
        let text = &self.text[self.given..self.decoded];
        self.checksum.update(text);
        self.total_bytes += text.len() as u64;
        self.member_bytes += text.len() as u64;
        map.add_mark(self.total_bytes, self.source.position_in_bits().div_ceil(8));
        if block_has_ended {
            self.end_block(map);
        }
    }

    fn end_block(&mut self, map: &mut SeekMap) {
        self.next = if self.is_last_block { Next::Trailer } else { Next::Block };
        if !self.is_last_block {
            let window = self.member_bytes.min(WINDOW_BYTES as u64) as usize;
            map.add_point(SeekPoint {
                output: self.total_bytes,
                input_bit: self.source.position_in_bits(),
                window,
            });
        }
    }
}

impl Decode for Decoder<'_> {
    fn decode(&mut self, output: &mut [u8], map: &mut SeekMap) -> Result<usize, ReadError> {
        while self.given == self.decoded && self.advance(output.len(), map)? {}
        let length = output.len().min(self.decoded - self.given);
        output[..length].copy_from_slice(&self.text[self.given..][..length]);
        self.given += length;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufReader, Read};

    use flate2::read::{GzEncoder, MultiGzDecoder};
    use flate2::{Compress, Compression, FlushCompress};
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::super::window::tests::text;
    use super::*;

    /// With any of the optional headers, and all three kinds of block.
    fn member(random: &mut StdRng, text: &[u8]) -> Vec<u8> {
        let flags = random.random_range(0..32);
        let mut file = vec![0x1f, 0x8b, 8, flags, 1, 2, 3, 4, 0, 3];
        for (flag, part) in [(4, &b"\x03\0a\0c"[..]), (8, b"name\0"), (16, b"\0")] {
            file.extend(part.iter().filter(|_| flags & flag != 0));
        }
        if flags & 2 != 0 {
            file.extend((crc32fast::hash(&file) as u16).to_le_bytes());
        }
        let mut compressor = Compress::new(Compression::new(random.random_range(0..10)), false);
        file.reserve(3 * text.len() + 1000);
        for piece in text.chunks(random.random_range(10..300) << random.random_range(0..12)) {
            let flush =
                *[FlushCompress::None, FlushCompress::Partial, FlushCompress::Sync].choose(random).unwrap();
            compressor.compress_vec(piece, &mut file, flush).unwrap();
        }
        compressor.compress_vec(&[], &mut file, FlushCompress::Finish).unwrap();
        file.extend([crc32fast::hash(text), text.len() as u32].map(u32::to_le_bytes).as_flattened());
        file
    }

    /// In pieces of random sizes, on both sides.
    fn inflate(random: &mut StdRng, file: &[u8]) -> Result<Vec<u8>, ReadError> {
        let input =
            BufReader::with_capacity(1 << random.random_range(0..17), Box::new(file) as Box<dyn Read>);
        let (mut decoder, mut map, mut text) = (Decoder::new(input, true), SeekMap::default(), Vec::new());
        loop {
            let mut piece = vec![0; 1 << random.random_range(0..18)];
            match decoder.decode(&mut piece, &mut map)? {
                0 => return Ok(text),
                length => text.extend_from_slice(&piece[..length]),
            }
        }
    }

    #[test]
    fn any_members_give_their_text() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..150 {
            let (mut file, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..random.random_range(1..4) {
                let length = random.random_range(0..400_000) >> random.random_range(0..20);
                let mut text = text(&mut random, length);
                text.extend(b"abc"[random.random_range(0..3)..].repeat(random.random_range(0..400)));
                text.truncate(random.random_range(length..=text.len()));
                file.extend(member(&mut random, &text));
                file.extend(vec![0; random.random_range(0..2) * 2000]);
                expected.extend(text);
            }
            assert!(inflate(&mut random, &file).unwrap() == expected);
        }
    }

    /// Each is long enough for the lanes, and hard for them in its own way.
    fn awkward_texts(random: &mut StdRng) -> [Vec<u8>; 5] {
        let mut letters = |count: usize, letter: fn(u32) -> u32| -> Vec<u8> {
            (0..count).map(|_| letter(random.random()) as u8).collect()
        };
        let codes_of_one_length = letters(30_000, |bits| bits % 64);
        let long_codes = letters(60_000, |bits| if bits % 64 == 0 { bits >> 24 } else { bits % 4 });
        let overlaps = letters(4000, |bits| bits).into_iter().flat_map(|it| vec![it; it.into()]).collect();
        let short_codes = letters(700, |bits| bits).repeat(600);
        [codes_of_one_length, long_codes, overlaps, short_codes, text(random, 100_000)]
    }

    #[test]
    fn long_blocks_are_read_and_their_damage_is_judged_as_zlib_does() {
        let mut random = StdRng::seed_from_u64(3);
        for level in [1, 3, 6] {
            for text in awkward_texts(&mut random) {
                let mut whole = Vec::new();
                GzEncoder::new(&text[..], Compression::new(level)).read_to_end(&mut whole).unwrap();
                assert!((0..4).all(|_| inflate(&mut random, &whole).unwrap() == text));
                for _ in 0..10 {
                    let (mut file, mut expected) = (whole.clone(), Vec::new());
                    let at = random.random_range(1..whole.len());
                    let cut = inflate(&mut random, &file[..at]).map(drop).unwrap_err();
                    assert_eq!(cut.to_string(), cut_short().to_string());
                    file[at] ^= 1 << random.random_range(0..8);
                    let is_sound = MultiGzDecoder::new(&file[..]).read_to_end(&mut expected).is_ok();
                    assert!(inflate(&mut random, &file).ok() == is_sound.then_some(expected));
                }
            }
        }
    }

    #[test]
    fn damage_is_judged_as_zlib_judges_it_and_a_cut_is_named() {
        let (mut random, mut accepted) = (StdRng::seed_from_u64(2), 0);
        for _ in 0..200 {
            let length = random.random_range(1..3000);
            let text = &text(&mut random, length)[..length];
            let whole = member(&mut random, text);
            for _ in 0..50 {
                let (mut file, mut expected) = (whole.clone(), Vec::new());
                file[random.random_range(0..whole.len()) >> random.random_range(0..4)] ^=
                    1 << random.random_range(0..8);
                let expected =
                    MultiGzDecoder::new(&file[..]).read_to_end(&mut expected).ok().map(|_| expected);
                accepted += usize::from(expected.is_some());
                assert_eq!(inflate(&mut random, &file).ok(), expected);
            }
            let cut = &whole[..random.random_range(1..whole.len())];
            assert_eq!(inflate(&mut random, cut).unwrap_err().to_string(), cut_short().to_string());
        }
        assert!((1..2_000).contains(&accepted), "{accepted}");
    }
}
