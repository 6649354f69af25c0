//! Walks a deflate stream's symbols without decoding them, to see what its matches refer to.
//!
//! No inflating library reports that. Only valid streams matter: on any other the walk just ends somewhere.

/// Codes up to this long take one look-up.
const TABLE_BITS: usize = 10;
const CODE_BITS_MAX: usize = 15;
const END_OF_BLOCK: usize = 256;
const LITERALS_AND_LENGTHS: usize = 288;
const DISTANCES: usize = 32;
/// The order in which a block's header gives the code for its code lengths.
const HEADER_ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];

/// A copy of earlier output.
#[derive(Clone, Copy)]
pub(super) struct Match {
    /// Where it is written, counted from the start of the walk.
    pub position: usize,
    pub distance: usize,
    pub length: usize,
}

/// Gives `visit` the matches that start within the first `length` bytes of output, going from the deflate
/// block at `bit` of `input` to the end of its gzip member at most.
pub(super) fn each_match(input: &[u8], bit: u8, length: usize, mut visit: impl FnMut(Match)) -> Option<()> {
    let (mut bits, mut position) = (Bits { input, position: bit.into() }, 0);
    while position < length && bits.position < input.len() * 8 {
        let is_last = bits.take(1) == 1;
        match bits.take(2) {
            0 => {
                bits.position = bits.position.next_multiple_of(8);
                let stored = bits.take(16);
                bits.position += 16 + 8 * stored;
                position += stored;
            }
            1 => position = walk_block(&mut bits, &fixed_codes(), position..length, &mut visit)?,
            2 => {
                let codes = read_codes(&mut bits)?;
                position = walk_block(&mut bits, &codes, position..length, &mut visit)?;
            }
            _ => return None,
        }
        if is_last {
            break;
        }
    }
    Some(())
}

/// Gives the position at which the block ended, or passed the end of `output`.
fn walk_block(
    bits: &mut Bits<'_>,
    [literals, distances]: &[Code; 2],
    output: std::ops::Range<usize>,
    visit: &mut impl FnMut(Match),
) -> Option<usize> {
    let mut position = output.start;
    while position < output.end {
        // A match takes at most 48 bits.
        let mut word = bits.word();
        match literals.read(&mut word)? {
            ..END_OF_BLOCK => position += 1,
            END_OF_BLOCK => {
                bits.position += word.taken;
                break;
            }
            symbol => {
                let length =
                    if symbol == 285 { 258 } else { 3 + word.take_scaled(symbol - END_OF_BLOCK - 1, 2) };
                let symbol = distances.read(&mut word)?;
                visit(Match { position, distance: 1 + word.take_scaled(symbol, 1), length });
                position += length;
            }
        }
        bits.position += word.taken;
    }
    Some(position)
}

fn fixed_codes() -> [Code; 2] {
    let mut lengths = [8; LITERALS_AND_LENGTHS];
    lengths[144..256].fill(9);
    lengths[256..280].fill(7);
    [Code::new(&lengths), Code::new(&[5; DISTANCES])]
}

fn read_codes(bits: &mut Bits<'_>) -> Option<[Code; 2]> {
    let (literals, distances, header_codes) = (257 + bits.take(5), 1 + bits.take(5), 4 + bits.take(4));
    let mut header = [0; HEADER_ORDER.len()];
    HEADER_ORDER[..header_codes].iter().for_each(|&symbol| header[symbol] = bits.take(3) as u8);
    let header = Code::new(&header);

    let mut lengths = [0; LITERALS_AND_LENGTHS + DISTANCES];
    let (lengths, mut done) = (&mut lengths[..literals + distances], 0);
    while done < lengths.len() {
        let mut word = bits.word();
        let symbol = header.read(&mut word)?;
        bits.position += word.taken;
        let (length, count) = match symbol {
            16 => (*lengths[..done].last()?, 3 + bits.take(2)),
            17 => (0, 3 + bits.take(3)),
            18 => (0, 11 + bits.take(7)),
            length => (length as u8, 1),
        };
        lengths.get_mut(done..done + count)?.fill(length);
        done += count;
    }
    Some([Code::new(&lengths[..literals]), Code::new(&lengths[literals..])])
}

/// Reads zeros past the end.
struct Bits<'a> {
    input: &'a [u8],
    position: usize,
}

impl Bits<'_> {
    /// The next 57 bits at least. The caller moves on by as many as it takes.
    #[inline(always)]
    fn word(&self) -> Word {
        let rest = self.input.get(self.position / 8..).unwrap_or_default();
        let bits = match rest.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => rest.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
        };
        Word { bits: bits >> (self.position % 8), taken: 0 }
    }

    fn take(&mut self, width: usize) -> usize {
        let value = self.word().take(width);
        self.position += width;
        value
    }
}

#[derive(Clone, Copy)]
struct Word {
    bits: u64,
    taken: usize,
}

impl Word {
    #[inline(always)]
    fn take(&mut self, width: usize) -> usize {
        let value = self.bits & ((1 << width) - 1);
        (self.bits, self.taken) = (self.bits >> width, self.taken + width);
        value as usize
    }

    /// Lengths and distances are small floating-point numbers: the symbol is an exponent and the top
    /// `precision` bits of a mantissa, whose other bits follow.
    #[inline(always)]
    fn take_scaled(&mut self, symbol: usize, precision: usize) -> usize {
        let extra = (symbol >> precision).saturating_sub(1);
        ((symbol - (extra << precision)) << extra) + self.take(extra)
    }
}

/// A canonical Huffman code.
struct Code {
    /// By the next bits: the symbol times 16 plus its length, or zero if that is longer.
    table: [u16; 1 << TABLE_BITS],
    /// How many symbols have each length.
    counts: [u16; CODE_BITS_MAX + 1],
    /// In the order of their codes.
    symbols: [u16; LITERALS_AND_LENGTHS],
}

impl Code {
    fn new(lengths: &[u8]) -> Self {
        let (mut counts, mut next) = ([0; CODE_BITS_MAX + 1], [0; CODE_BITS_MAX + 1]);
        let used = || (0u16..).zip(lengths.iter().map(|&length| usize::from(length))).filter(|it| it.1 > 0);
        used().for_each(|(_, length)| counts[length] += 1);
        (1..CODE_BITS_MAX).for_each(|length| next[length + 1] = next[length] + usize::from(counts[length]));
        let mut symbols = [0; LITERALS_AND_LENGTHS];
        for (symbol, length) in used() {
            symbols[next[length]] = symbol;
            next[length] += 1;
        }

        // The table is built for one bit, then doubled for each further bit.
        let (mut table, mut code, mut sorted) = ([0; 1 << TABLE_BITS], 0u32, symbols.iter());
        for (length, &count) in counts.iter().enumerate().take(TABLE_BITS + 1).skip(1) {
            table.copy_within(..1 << (length - 1), 1 << (length - 1));
            code <<= 1;
            for symbol in sorted.by_ref().take(count.into()) {
                table[(code.reverse_bits() >> (32 - length)) as usize] = symbol << 4 | length as u16;
                code += 1;
            }
        }
        Self { table, counts, symbols }
    }

    #[inline(always)]
    fn read(&self, word: &mut Word) -> Option<usize> {
        let entry = match self.table[word.bits as usize % (1 << TABLE_BITS)] {
            0 => self.long_entry(*word)?,
            entry => entry,
        };
        word.take(usize::from(entry % 16));
        Some(usize::from(entry / 16))
    }

    #[cold]
    fn long_entry(&self, mut word: Word) -> Option<u16> {
        // How far the bits so far are past the first code of their length, and how many codes are shorter.
        let (mut past_first, mut shorter) = (0, 0);
        for (length, count) in (1..).zip(self.counts[1..].iter().map(|&count| usize::from(count))) {
            past_first = past_first * 2 + word.take(1);
            if past_first < count {
                return Some(self.symbols[shorter + past_first] << 4 | length);
            }
            (past_first, shorter) = (past_first - count, shorter + count);
        }
        None
    }
}
