use std::collections::HashSet;

use spoor_loggen::{Compression, Corpus, Source, Spec};

fn contents(corpus: &Corpus, index: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    corpus.write_file(index, &mut bytes).unwrap();
    bytes
}

fn uncompressed(bytes: u64) -> Spec {
    Spec { compression: Compression::None, size_spread: 0.0, files: 32, ..Spec::sized(bytes) }
}

#[test]
fn a_file_depends_only_on_the_spec_and_its_index() {
    let [first, again, other] = [1, 1, 2].map(|seed| Corpus::new(Spec { seed, ..uncompressed(2_000_000) }));
    contents(&first, 4);
    assert_eq!(contents(&first, 5), contents(&again, 5));
    assert_ne!(contents(&first, 5), contents(&other, 5));
}

#[test]
fn json_sources_are_valid_and_hold_the_records_they_report() {
    let corpus = Corpus::new(uncompressed(8_000_000));
    for (index, file) in corpus.files().iter().enumerate().filter(|(_, file)| file.key.ends_with(".json")) {
        let mut bytes = Vec::new();
        let written = corpus.write_file(index, &mut bytes).unwrap();
        let values = serde_json::Deserializer::from_slice(&bytes).into_iter::<serde_json::Value>();
        let mut values: Vec<_> = values.map(Result::unwrap).collect();
        if file.source == Source::CloudTrail {
            values = values[0]["Records"].as_array().unwrap().clone();
        }
        assert_eq!(values.len() as u64, written.records, "{}", file.path());
    }
}

#[test]
fn the_logs_are_as_hard_as_real_ones() {
    let spec = uncompressed(64_000_000);
    let plain = Corpus::new(spec.clone());
    let gzip = Corpus::new(Spec { compression: Compression::Gzip { level: 6 }, ..spec });
    let files: Vec<_> = (0..32).map(|index| contents(&plain, index)).collect();
    let stored: usize = (0..32).map(|index| contents(&gzip, index).len()).sum();
    let raw: usize = files.iter().map(Vec::len).sum();
    assert!((6..10).contains(&(raw / stored)), "{raw} bytes compress to {stored}");

    // Only the second half counts, when the common tokens have been seen.
    let mut seen = HashSet::new();
    let [_, new] = [&files[..16], &files[16..]].map(|half| {
        let tokens = half.iter().flat_map(|file| file.split(|byte| !byte.is_ascii_alphanumeric()));
        tokens.filter(|&token| seen.insert(token)).count()
    });
    assert!(new / 32 >= 3_000, "{} new tokens per MB", new / 32);
}
