//! Hunts read only some sections of a block, and find there all that a scan finds.

use std::collections::BTreeSet;
use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use rand::RngExt;
use spoor_model::SegmentMeta;
use spoor_query::{Expr, Matcher};
use spoor_records::{BlockReader, Parser, needs_sidecar};
use spoor_segment::{Scope, Sidecar};

use crate::corpus::{Bucket, Line, LogFile, Texts, query, scan, seeds};

const BLOCK_BYTES: usize = 12_000;
const KINDS: u32 = 15;

/// Short and long ones, alone and joined to others, as the tokeniser's caches tell them apart.
pub fn indicator(number: u32) -> String {
    let hash = xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes());
    match number % KINDS {
        0 => format!("10.9.{}.{}", number / 256, number % 256),
        1 => format!("2001:db8::{number:x}"),
        2 => format!("{hash:032x}{hash:032x}"),
        3 => format!("AKIA{:016X}", hash as u64),
        4 => format!("{:08x}-4abc-{:012x}", hash as u32, hash >> 80),
        5 => format!("site{number}.example"),
        6 => format!("a-very-long-name-of-a-site{number}.example.com"),
        7 => format!("web-prod-{number:05}.corp.example.com"),
        8 => format!("SRV{number}"),
        9 => format!("00:1a:2b:3c:{:02x}:{:02x}", number / 256, number % 256),
        10 => format!("00-1A-2B-3C-{:02X}-{:02X}", number / 256, number % 256),
        11 => format!("https://host{number}.example/login/page.php"),
        12 => format!("user{number}@example.com"),
        13 => format!("bücher{number}.example"),
        _ => format!("élan{:012x}", hash >> 80),
    }
}

/// Low numbers are in every section, and high ones once or never.
pub fn popular(texts: &mut Texts) -> String {
    indicator(texts.0.random_range(0..4096) >> texts.0.random_range(0..11))
}

pub fn file(texts: &mut Texts, source: u32) -> LogFile {
    let (opening, between, closing) = texts.pick(&[("", "\n", "\n"), ("{\"Records\":[", ",", "]}")]);
    let lines: Vec<String> = (0..texts.pick(&[3, 60, 700]))
        .map(|_| {
            format!(r#"{{"a":"{}","b":"{}{}"}}"#, popular(texts), texts.pick(&["", "x/"]), popular(texts))
        })
        .collect();
    let mut text = [opening, &lines.join(between), closing].concat().into_bytes();
    if texts.0.random_ratio(2, 3) {
        let mut gzip = GzEncoder::new(Vec::new(), Compression::default());
        for deflate_block in text.chunks(texts.pick(&[700, 2500])) {
            gzip.write_all(deflate_block).and_then(|()| gzip.flush()).unwrap();
        }
        text = gzip.finish().unwrap();
    }
    LogFile::new(&mut texts.0, source, text, BLOCK_BYTES)
}

/// The matching lines of what the index offers, and the size of each block that was read.
pub async fn hunt(
    bucket: &Bucket,
    meta: &SegmentMeta,
    files: &[LogFile],
    filter: &Expr,
) -> (Vec<Line>, Vec<u32>) {
    let (matcher, mut reader, mut parser) =
        (Matcher::new(filter).unwrap(), BlockReader::default(), Parser::default());
    let (mut lines, mut sizes) = (Vec::new(), Vec::new());
    for candidate in bucket.candidates(meta, filter, &Scope::ALL).await {
        let info = &candidate.info;
        let file = files.iter().find(|file| file.file == info.file).unwrap();
        let sidecar = candidate.sidecar.read(&bucket.reader).await.unwrap();
        let sent: Sidecar = postcard::from_bytes(&postcard::to_stdvec(&candidate.sidecar).unwrap()).unwrap();
        assert_eq!(sent.read(&bucket.reader).await.unwrap(), sidecar);
        let raw = &file.text[info.raw.start as usize..info.raw.end as usize];
        let block = reader.open(info, raw, if needs_sidecar(info) { &sidecar } else { &[] }).unwrap();
        let matching = block.records().filter(|&raw| matcher.matches(&parser.parse(&block, raw)));
        lines.extend(matching.map(|raw| (info.file.id, raw.number)));
        sizes.push(info.bytes);
    }
    lines.sort_unstable();
    (lines, sizes)
}

#[tokio::test(start_paused = true)]
async fn sections_hold_every_match_before_and_after_merges() {
    let mut sizes_for_rare = [const { Vec::new() }; KINDS as usize];
    for seed in seeds(4) {
        let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
        let mut files: Vec<LogFile> = (0..12).map(|at| file(&mut texts, at % 3)).collect();
        // One input has no sections at all.
        files[..2].iter_mut().for_each(|file| file.block_bytes = 1);
        let mut filters: Vec<Expr> = (1000..1090).map(|number| query(&indicator(number))).collect();
        filters.extend(
            (1010..1090)
                .step_by(KINDS as usize)
                .map(|number| query(&format!("domain({})", indicator(number)))),
        );
        let rare = filters.len();
        for _ in 0..150 {
            let [a, b, c] = [(); 3].map(|()| popular(&mut texts));
            let shapes =
                [a.clone(), format!("{a} {b}"), format!("{a} OR {b}"), format!("({a} OR {b}) NOT {c}")];
            filters.push(query(&shapes[texts.0.random_range(0..shapes.len())]));
        }
        let inputs = [
            bucket.index(&files[2..7]).await,
            bucket.index(&files[..2]).await,
            bucket.index(&files[7..]).await,
        ];
        let hidden = [files[8].file.id];
        let merged = bucket.merge(&inputs, &hidden, texts.pick(&[9000, 1 << 30])).await;

        for (segments, hidden) in [(&inputs[..], &[][..]), (&[merged], &hidden)] {
            let needed = scan(&files, &filters, &Scope { hidden: hidden.to_vec(), ..Scope::ALL });
            for (at, (filter, needed)) in filters.iter().zip(needed).enumerate() {
                let mut found = BTreeSet::new();
                for meta in segments {
                    let (lines, sizes) = hunt(&bucket, meta, &files, filter).await;
                    assert!(lines.into_iter().all(|line| found.insert(line)));
                    sizes_for_rare[at % KINDS as usize]
                        .extend(sizes.into_iter().filter(|&bytes| at < rare && bytes > 300));
                }
                assert_eq!(found, needed, "{filter:?}");
            }
        }
    }
    let mean = |sizes: &[u32]| sizes.iter().sum::<u32>() as usize / sizes.len();
    for (sizes, number) in sizes_for_rare.iter().zip(1000..) {
        assert!(mean(sizes) < BLOCK_BYTES / 3, "{} for such as {}", mean(sizes), indicator(number));
    }
    let all = sizes_for_rare.concat();
    assert!(all.len() > 200 && mean(&all) < BLOCK_BYTES / 5, "{} in {}", mean(&all), all.len());
}

/// Blocks of the usual size, which can afford the padding.
#[tokio::test(start_paused = true)]
async fn a_hit_takes_two_requests_of_the_index_with_its_sidecar() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let mut gzip = GzEncoder::new(Vec::new(), Compression::default());
    for line in 0..100_000 {
        let rare = if line % 5000 == 4999 { format!("10.7.7.{}", line / 5000) } else { String::new() };
        let (user, port) = (texts.0.random_range(0..500), texts.0.random_range(0..60_000));
        writeln!(gzip, "user{user} port={port} {rare} {}", "was let in at the usual door ".repeat(6))
            .unwrap();
    }
    let meta = bucket.index(&[LogFile::new(&mut texts.0, 0, gzip.finish().unwrap(), 1 << 20)]).await;
    let mut with_sidecars = 0;
    for host in 0..20 {
        let filter = spoor_query::parse(&format!("10.7.7.{host}")).unwrap().filter;
        let before = bucket.reader.totals().requests;
        let [hit] = &bucket.candidates(&meta, &filter, &Scope::ALL).await[..] else { panic!("{host}") };
        with_sidecars += usize::from(!hit.sidecar.read(&bucket.reader).await.unwrap().is_empty());
        assert_eq!(bucket.reader.totals().requests - before, 2);
    }
    assert!(with_sidecars >= 18);
}
