//! The header of a deflate block, and its Huffman codes as tables. What zlib refuses is refused here too.

const CODE_BITS_MAX: usize = 15;
const END_OF_BLOCK: usize = 256;
const LITERALS_AND_LENGTHS: usize = 288;
const DISTANCES: usize = 32;
/// The order in which a block's header gives the code for its code lengths.
const HEADER_ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
pub(super) const LITERAL_TABLE: usize = 1 << 11;
/// No header is longer.
pub(super) const HEADER_BYTES_MAX: usize = 640;

/// Says what is wrong with a stream.
pub(super) type Invalid = &'static str;

/// Reads zeros past the end.
pub(super) struct Bits<'a> {
    pub input: &'a [u8],
    pub position: usize,
}

impl Bits<'_> {
    /// The next 57 bits at least. The caller moves on by as many as it takes.
    #[inline(always)]
    pub fn word(&self) -> u64 {
        let rest = self.input.get(self.position / 8..).unwrap_or_default();
        let bits = match rest.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => rest.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
        };
        bits >> (self.position % 8)
    }

    fn take(&mut self, width: usize) -> usize {
        let value = self.word() & ((1 << width) - 1);
        self.position += width;
        value as usize
    }
}

/// What the next bits stand for.
///
/// ```text
/// base value: 16 bits   flags: 2 bits   length of the code: 6 bits   with the extra bits after it: 8 bits
/// ```
///
/// In a table of [pairs](Code::pair_literals) the value is one or two literals, and their number stands for the code's length.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Symbol(pub u32);

impl Symbol {
    const LITERAL: u32 = 1 << 15;
    /// Neither a literal nor part of a match.
    const SPECIAL: u32 = 1 << 14;
    /// The code is too long for the table, or there is none.
    const UNKNOWN: Self = Self(Self::SPECIAL);
    /// Takes no bits and gives no bytes.
    pub const NOTHING: Self = Self(0);

    const fn number(base: usize, extra_bits: usize) -> Self {
        Self((base << 16 | extra_bits) as u32)
    }

    /// Lengths and distances are small floating-point numbers: the symbol is an exponent and the top
    /// `precision` bits of a mantissa, whose other bits follow.
    const fn scaled(least: usize, symbol: usize, precision: usize) -> Self {
        let extra = (symbol >> precision).saturating_sub(1);
        Self::number(least + ((symbol - (extra << precision)) << extra), extra)
    }

    fn literal_or_length(symbol: usize) -> Self {
        match symbol {
            ..END_OF_BLOCK => Self((symbol as u32) << 16 | Self::LITERAL),
            END_OF_BLOCK => Self(Self::SPECIAL | 1 << 16),
            257..285 => Self::scaled(3, symbol - END_OF_BLOCK - 1, 2),
            285 => Self::number(258, 0),
            _ => Self::UNKNOWN,
        }
    }

    fn distance(symbol: usize) -> Self {
        if symbol < 30 { Self::scaled(1, symbol, 1) } else { Self::UNKNOWN }
    }

    fn with_code_bits(self, bits: usize) -> Self {
        if self == Self::UNKNOWN { self } else { Self(self.0 + bits as u32 * 0x101) }
    }

    #[inline(always)]
    pub fn is_literal(self) -> bool {
        self.0 & Self::LITERAL != 0
    }

    /// From [`Code::read`], this is the end of the block.
    #[inline(always)]
    pub fn is_special(self) -> bool {
        self.0 & Self::SPECIAL != 0
    }

    /// How many bits it takes.
    #[inline(always)]
    pub fn bits(self) -> u32 {
        self.0 & 0xff
    }

    #[inline(always)]
    pub fn literal(self) -> u8 {
        (self.0 >> 16) as u8
    }

    #[inline(always)]
    pub fn base(self) -> u32 {
        self.0 >> 16
    }

    /// A literal as a table of pairs has it.
    #[inline(always)]
    pub fn alone(self) -> Self {
        Self(self.0 & !0x3f00 | 0x100)
    }

    /// Both are [alone](Self::alone).
    #[inline(always)]
    fn followed_by(self, next: Self) -> Self {
        Self(self.0 + (next.base() << 24 | 0x100 | next.bits()))
    }

    /// Of one from a table of pairs.
    #[inline(always)]
    pub fn literal_count(self) -> u32 {
        self.0 >> 8 & 3
    }

    /// The bits that follow it, given those from its start.
    #[inline(always)]
    pub fn after(self, word: u64) -> u64 {
        word.wrapping_shr(self.0)
    }

    /// Given the bits from its start.
    #[inline(always)]
    pub fn value(self, word: u64) -> usize {
        self.short_value(word as u32) as usize
    }

    /// No symbol takes more than 28 bits.
    #[inline(always)]
    pub fn short_value(self, word: u32) -> u32 {
        self.base() + (word & !u32::MAX.wrapping_shl(self.0)).wrapping_shr(self.0 >> 8)
    }
}

/// A canonical Huffman code. Codes that fit the table take one look-up.
pub(super) struct Code<const TABLE: usize> {
    table: [Symbol; TABLE],
    /// How many symbols have each length.
    counts: [u16; CODE_BITS_MAX + 1],
    /// In the order of their codes.
    symbols: [Symbol; LITERALS_AND_LENGTHS],
}

impl<const TABLE: usize> Default for Code<TABLE> {
    fn default() -> Self {
        Self { table: [Symbol::UNKNOWN; _], counts: [0; _], symbols: [Symbol::UNKNOWN; _] }
    }
}

impl<const TABLE: usize> Code<TABLE> {
    /// Says whether every string of bits begins with a code. Only a code of one symbol or none may fall short of that.
    fn set(&mut self, lengths: &[u8], meaning: impl Fn(usize) -> Symbol) -> Result<bool, Invalid> {
        let used = || lengths.iter().map(|&length| usize::from(length)).enumerate().filter(|it| it.1 > 0);
        self.counts.fill(0);
        used().for_each(|(_, length)| self.counts[length] += 1);
        let (mut next, mut space) = ([0; CODE_BITS_MAX + 2], 0);
        for length in 1..=CODE_BITS_MAX {
            next[length + 1] = next[length] + usize::from(self.counts[length]);
            space = 2 * space + usize::from(self.counts[length]);
        }
        let is_complete = space == 1 << CODE_BITS_MAX;
        if !is_complete && (next[2] > 1 || next[2] != next[CODE_BITS_MAX + 1]) {
            return Err("invalid code lengths");
        }
        for (symbol, length) in used() {
            self.symbols[next[length]] = meaning(symbol).with_code_bits(length);
            next[length] += 1;
        }

        // The table is built for one bit, then doubled for each further bit.
        let (mut code, mut sorted) = (0u32, self.symbols.iter());
        self.table[0] = Symbol::UNKNOWN;
        for length in 1..=TABLE.ilog2() as usize {
            self.table.copy_within(..1 << (length - 1), 1 << (length - 1));
            code <<= 1;
            for &symbol in sorted.by_ref().take(self.counts[length].into()) {
                self.table[(code.reverse_bits() >> (32 - length)) as usize] = symbol;
                code += 1;
            }
        }
        Ok(is_complete)
    }

    /// Fills a table with the literals that any bits begin with: two if both fit, or one, or nothing.
    #[inline(always)]
    pub fn pair_literals(&self, pairs: &mut [Symbol; TABLE]) {
        // The literals with their codes as they are read, and where those of each length end.
        let (mut literals, mut ends) = ([(0, Symbol::NOTHING); END_OF_BLOCK], [0; CODE_BITS_MAX + 1]);
        let (mut code, mut sorted, mut count) = (0u32, self.symbols.iter(), 0);
        pairs[0] = Symbol::NOTHING;
        for length in 1..=TABLE.ilog2() as usize {
            pairs.copy_within(..1 << (length - 1), 1 << (length - 1));
            code <<= 1;
            for symbol in sorted.by_ref().take(self.counts[length].into()) {
                if symbol.is_literal() {
                    let bits = code.reverse_bits() >> (32 - length);
                    (literals[count], pairs[bits as usize]) = ((bits, symbol.alone()), symbol.alone());
                    count += 1;
                }
                code += 1;
            }
            ends[length] = count;
            let of_length = |length: usize| &literals[ends[length - 1]..ends[length]];
            for first_length in 1..length {
                for &(low, first) in of_length(first_length) {
                    for &(high, second) in of_length(length - first_length) {
                        pairs[(low | high << first_length) as usize % TABLE] = first.followed_by(second);
                    }
                }
            }
        }
    }

    /// If the answer is special, ask [`Self::read`].
    #[inline(always)]
    pub fn glance(&self, word: u64) -> Symbol {
        self.table[word as usize % TABLE]
    }

    #[inline(always)]
    pub fn read(&self, word: u64) -> Option<Symbol> {
        let symbol = self.glance(word);
        if symbol.is_special() { self.read_slowly(word) } else { Some(symbol) }
    }

    #[cold]
    fn read_slowly(&self, word: u64) -> Option<Symbol> {
        // How far the bits so far are past the first code of their length, and how many codes are shorter.
        let (mut past_first, mut shorter) = (0, 0);
        for (bit, count) in self.counts[1..].iter().map(|&count| usize::from(count)).enumerate() {
            past_first = past_first * 2 + (word >> bit & 1) as usize;
            if past_first < count {
                return Some(self.symbols[shorter + past_first]).filter(|&symbol| symbol != Symbol::UNKNOWN);
            }
            (past_first, shorter) = (past_first - count, shorter + count);
        }
        None
    }
}

#[derive(Default)]
pub(super) struct Codes {
    pub literals: Code<LITERAL_TABLE>,
    pub distances: Code<{ 1 << 9 }>,
    /// A file that was flushed after every line has a block with the fixed codes for each.
    are_fixed: bool,
}

pub(super) struct Header {
    pub is_last: bool,
    /// None if the block has codes.
    pub stored_bytes: Option<usize>,
}

impl Codes {
    /// Takes on the block's codes, if it has any.
    pub fn read_header(&mut self, bits: &mut Bits<'_>) -> Result<Header, Invalid> {
        let (is_last, mut lengths) = (bits.take(1) == 1, [8; LITERALS_AND_LENGTHS + DISTANCES]);
        let kind = bits.take(2);
        let (literals, distances) = match kind {
            0 => {
                bits.position = bits.position.next_multiple_of(8);
                let length = bits.take(16);
                let header = (length ^ bits.take(16) == 0xffff)
                    .then_some(Header { is_last, stored_bytes: Some(length) });
                return header.ok_or("invalid stored block lengths");
            }
            1 if self.are_fixed => return Ok(Header { is_last, stored_bytes: None }),
            1 => {
                lengths[144..256].fill(9);
                lengths[256..280].fill(7);
                lengths[LITERALS_AND_LENGTHS..].fill(5);
                lengths.split_at(LITERALS_AND_LENGTHS)
            }
            2 => read_lengths(bits, &mut lengths)?,
            _ => return Err("invalid block type"),
        };
        self.are_fixed = kind == 1;
        self.literals.set(literals, Symbol::literal_or_length)?;
        self.distances.set(distances, Symbol::distance)?;
        Ok(Header { is_last, stored_bytes: None })
    }
}

/// Gives the code lengths of the literals and of the distances.
fn read_lengths<'a>(bits: &mut Bits<'_>, room: &'a mut [u8]) -> Result<(&'a [u8], &'a [u8]), Invalid> {
    let (literals, distances, header_codes) = (257 + bits.take(5), 1 + bits.take(5), 4 + bits.take(4));
    let (mut header_lengths, mut header) = ([0; HEADER_ORDER.len()], Code::<{ 1 << 7 }>::default());
    HEADER_ORDER[..header_codes].iter().for_each(|&symbol| header_lengths[symbol] = bits.take(3) as u8);
    if literals > 286 || distances > 30 || !header.set(&header_lengths, |symbol| Symbol::number(symbol, 0))? {
        return Err("invalid block header");
    }

    let (lengths, mut done) = (&mut room[..literals + distances], 0);
    while done < lengths.len() {
        let symbol = header.read(bits.word()).ok_or("invalid code length")?;
        bits.position += symbol.bits() as usize;
        let (length, count) = match symbol.literal() {
            16 => (*lengths[..done].last().ok_or("invalid repeat")?, 3 + bits.take(2)),
            17 => (0, 3 + bits.take(3)),
            18 => (0, 11 + bits.take(7)),
            length => (length, 1),
        };
        lengths.get_mut(done..done + count).ok_or("invalid repeat")?.fill(length);
        done += count;
    }
    if lengths[END_OF_BLOCK] == 0 {
        return Err("no code ends the block");
    }
    Ok(lengths.split_at(literals))
}
