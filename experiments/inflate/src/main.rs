//! Inflates whole single-member gzip files with each library, on one core.

use std::time::Instant;

use flate2::{Decompress, FlushDecompress};

fn main() {
    let files: Vec<Vec<u8>> = std::env::args().skip(1).map(|path| std::fs::read(path).unwrap()).collect();
    let length = |file: &[u8]| u32::from_le_bytes(*file.last_chunk().unwrap()) as usize;
    let total: usize = files.iter().map(|file| length(file)).sum();
    let mut output = vec![1; files.iter().map(|file| length(file)).max().unwrap()];
    let mut measure = |name: &str, inflate: &mut dyn FnMut(&[u8], &mut [u8]) -> usize| {
        let run = |_| {
            let start = Instant::now();
            for file in &files {
                assert_eq!(inflate(deflate_stream(file), &mut output), length(file));
            }
            start.elapsed()
        };
        print!("{name} {:.0} MB/s  ", total as f64 / 1e6 / (0..5).map(run).min().unwrap().as_secs_f64());
    };

    let mut zlib = Decompress::new(false);
    measure("zlib-rs", &mut |input, output| {
        zlib.reset(false);
        zlib.decompress(input, output, FlushDecompress::Finish).unwrap();
        zlib.total_out() as usize
    });
    let mut libdeflate = libdeflater::Decompressor::new();
    measure("libdeflate", &mut |input, output| libdeflate.deflate_decompress(input, output).unwrap());
    measure("miniz_oxide", &mut |input, output| {
        miniz_oxide::inflate::decompress_slice_iter_to_slice(output, [input].into_iter(), false, true)
            .unwrap()
    });
    println!();
}

fn deflate_stream(file: &[u8]) -> &[u8] {
    assert_eq!(file[..4], [0x1f, 0x8b, 8, 0], "expected a gzip header with no name or extras");
    &file[10..file.len() - 8]
}
