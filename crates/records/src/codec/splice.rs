//! Reopens a gzip block with libdeflate, which is quicker than our own decoder but can only start at the start.
//!
//! So it is given a start: a stored deflate block that holds the window, then empty blocks that take up as
//! many bits as bring the file's own bytes into line. It cannot go on into another member, and does not
//! promise what it leaves in the output when the stream stops short. Only the block's checksum can tell
//! whether the result is right.

use libdeflater::Decompressor;

/// Values and their widths in bits.
type Bits = [(u32, u32)];

/// Ten bits: not final, fixed codes, end of block.
const EMPTY_FIXED_BLOCK: &Bits = &[(0, 1), (1, 2), (0, 7)];

/// Ninety-five bits, for the odd offsets that fixed blocks cannot reach.
#[rustfmt::skip]
const EMPTY_DYNAMIC_BLOCK: &Bits = &[
    // Not final, dynamic codes: 257 for literals, 2 for distances, 19 for code lengths.
    (0, 1), (2, 2), (0, 5), (1, 5), (15, 4),
    // Of those 19, only "a run of zeros" (the third) and "length 1" (the eighteenth) are in use.
    (0, 6), (1, 3), (0, 21), (0, 21), (1, 3), (0, 3),
    // Literal 0 has length 1, then 138 and 117 have none, then the end and both distances have length 1.
    (0, 1), (1, 1), (138 - 11, 7), (1, 1), (117 - 11, 7), (0, 3),
    // End of block.
    (1, 1),
];

#[derive(Default)]
pub(super) struct Splicer {
    decompressor: Decompressor,
    stream: Vec<u8>,
}

impl Splicer {
    /// Fills `output` with the window, and then with what `input` decodes to from `bit` on. It stops before a
    /// match that does not fit, so it needs room for the longest.
    pub fn inflate(&mut self, window: &[u8], input: &[u8], bit: u8, output: &mut [u8]) {
        let Some((first, rest)) = input.split_first() else { return };
        let stream = &mut self.stream;
        stream.clear();
        stream.push(0);
        stream.extend_from_slice(&(window.len() as u16).to_le_bytes());
        stream.extend_from_slice(&(!window.len() as u16).to_le_bytes());
        stream.extend_from_slice(window);

        let bit = u32::from(bit % 8);
        let (mut pending, mut width) = (0u32, 0);
        while width != bit {
            for (value, bits) in if (width ^ bit) % 2 == 1 { EMPTY_DYNAMIC_BLOCK } else { EMPTY_FIXED_BLOCK }
            {
                (pending, width) = (pending | value << width, width + bits);
                while width >= 8 {
                    stream.push(pending as u8);
                    (pending, width) = (pending >> 8, width - 8);
                }
            }
        }
        stream.push(pending as u8 | first >> bit << bit);
        stream.extend_from_slice(rest);
        // Unless this is the member's last block, it ends in an error for want of input or of room.
        _ = self.decompressor.deflate_decompress(stream, output);
    }
}

#[cfg(test)]
mod tests {
    use flate2::{Compress, Compression, FlushCompress};

    use super::super::symbols::OUTPUT_SLACK_BYTES;
    use super::*;

    /// A fault here would cost only speed, so no other test would notice it.
    #[test]
    fn a_stream_that_is_cut_short_is_decoded_from_any_bit() {
        let window = b"an earlier line that the later ones repeat\n";
        let text = window.repeat(50);
        let mut compressor = Compress::new(Compression::default(), false);
        compressor.set_dictionary(window).unwrap();
        let mut stream = Vec::with_capacity(1000);
        compressor.compress_vec(&text, &mut stream, FlushCompress::Partial).unwrap();

        for bit in 0..8 {
            let pairs = [0xff].iter().chain(&stream).zip(stream.iter().chain(&[0]));
            let shifted: Vec<_> =
                pairs.map(|(&low, &high)| (u16::from_le_bytes([low, high]) << bit >> 8) as u8).collect();
            let mut output = vec![0; window.len() + 1000 + OUTPUT_SLACK_BYTES];
            Splicer::default().inflate(window, &shifted, bit, &mut output);
            assert_eq!(output[window.len()..][..1000], text[..1000], "bit {bit}");
        }
    }
}
