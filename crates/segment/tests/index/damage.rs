//! Damage gives an error that names the segment, or the right answer. Never a wrong one, and never a panic.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use rand::RngExt;
use spoor_model::{ObjectKind, SegmentMeta};
use spoor_query::text::Network;
use spoor_segment::{Plan, Scope, SegmentError, SegmentReader, Sidecar, prints_apart};
use spoor_store::{object_path, put_immutable};

use crate::corpus::{Bucket, LogFile, Texts, query, seeds};

/// Touches every table.
async fn answers(bucket: &Bucket, meta: &SegmentMeta) -> Result<String, SegmentError> {
    let segment = SegmentReader::new(bucket.reader.clone(), meta)?;
    let plans = ["evil", "*mimikatz*", "domain(evil.com)", "::/0", "port>100", "web01 cafe", "NOT a"]
        .map(|text| Plan::new(&query(text)));
    let sets = segment.probe_many(&plans, &Scope::ALL).await?;
    let zones = segment.zones(&sets[6], &Scope::ALL).await?;
    let blocks = segment.blocks(&sets[6], &Scope::ALL).await?;
    let sidecars =
        Sidecar::read_all(&bucket.reader, &Vec::from_iter(blocks.iter().map(|block| &block.sidecar))).await?;
    let sightings = segment.sightings(&[Network::parse("10.1.0.1").unwrap().first()], &Scope::ALL).await?;
    let sets: Vec<Vec<u32>> = sets.iter().map(|set| set.iter().collect()).collect();
    let infos: Vec<_> = blocks.iter().map(|block| &block.info).collect();
    Ok(format!("{:?}", (sets, zones.len(), infos, sidecars, sightings)))
}

async fn sample(seed: u64) -> (Texts, Bucket, SegmentMeta) {
    let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
    let mut files: Vec<LogFile> = (0..6).map(|at| texts.file(at % 3, 60, &mut Vec::new())).collect();
    files.iter_mut().for_each(|file| file.block_bytes = 1);
    let meta = bucket.index(&files).await;
    (texts, bucket, meta)
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_is_noticed_or_harmless() {
    for seed in seeds(2) {
        let (mut texts, bucket, meta) = sample(seed).await;
        let right = answers(&bucket, &meta).await.unwrap();
        let path = object_path(&meta.objects[0].key(ObjectKind::Segment));
        let good = bucket.reader.whole(&path).await.unwrap();
        SegmentReader::new(bucket.reader.clone(), &meta).unwrap().verify().await.unwrap();
        let mut merges_refused = 0;
        for _ in 0..150 {
            let mut bytes = good.to_vec();
            let [at, from] = [(); 2].map(|()| texts.0.random_range(0..bytes.len() - 2048));
            match texts.0.random_range(0..5) {
                0 => bytes.truncate(at + 1),
                1 => bytes[at..at + 2048].fill(0),
                2 => bytes.copy_within(at + 1024..at + 2048, at),
                3 => bytes.copy_within(from..from + 2048, at),
                _ => bytes[at] ^= 1 << texts.0.random_range(0..8),
            }
            put_immutable(&bucket.store, &path, bytes.into()).await.unwrap();
            let blames_it = |error: SegmentError| {
                let named = matches!(error, SegmentError::Corrupt { segment, .. } if segment == meta.id);
                assert!(named || matches!(error, SegmentError::Read(_)), "{error}");
            };
            answers(&bucket, &meta).await.map_or_else(blames_it, |answers| assert!(answers == right));
            let verdict = SegmentReader::new(bucket.reader.clone(), &meta).unwrap().verify().await;
            // A merge must not launder damage into a segment with good checksums.
            let merged = bucket.try_merge(std::slice::from_ref(&meta), &[], &[], 1 << 30).await;
            assert!(verdict.is_err() || merged.is_ok() && answers(&bucket, &meta).await.is_ok());
            match merged {
                Ok(merged) => assert!(answers(&bucket, &merged.unwrap()).await.unwrap() == right),
                Err(error) => {
                    assert!(
                        matches!(error, SegmentError::Corrupt { segment, .. } if segment == meta.id),
                        "{error}"
                    );
                    merges_refused += 1;
                }
            }
        }
        assert!(merges_refused > 140, "{merges_refused}");
    }
}

#[tokio::test(start_paused = true)]
async fn another_segments_object_is_refused() {
    let (mut texts, mut bucket, _) = sample(1).await;
    let files = [texts.file(0, 50, &mut Vec::new())];
    let [one, twin] = [bucket.index(&files).await, bucket.index(&files).await];
    let path = |meta: &SegmentMeta| object_path(&meta.objects[0].key(ObjectKind::Segment));
    let bytes: Bytes = bucket.reader.whole(&path(&twin)).await.unwrap();
    put_immutable(&bucket.store, &path(&one), bytes).await.unwrap();
    assert!(matches!(answers(&bucket, &one).await, Err(SegmentError::Corrupt { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_layout_is_noticed_and_a_forged_one_cannot_panic() {
    let (mut texts, bucket, good) = sample(3).await;
    let reseal = |layout: &mut Vec<u8>| {
        let (covered, checksum) = layout.split_last_chunk_mut().unwrap();
        *checksum = crc32fast::hash(covered).to_le_bytes();
    };
    for _ in seeds(500) {
        let mut meta = good.clone();
        let at = texts.0.random_range(1..meta.layout.len());
        meta.layout[at] ^= texts.0.random_range(1..=255);
        assert!(matches!(answers(&bucket, &meta).await, Err(SegmentError::Corrupt { .. })));
        reseal(&mut meta.layout);
        let _ = answers(&bucket, &meta).await;
    }
    let mut newer = good.clone();
    newer.layout[0] += 1;
    reseal(&mut newer.layout);
    assert!(matches!(answers(&bucket, &newer).await, Err(SegmentError::Unsupported { .. })));
}

async fn prints_of(bucket: &Bucket, meta: &SegmentMeta) -> Vec<Bytes> {
    let mut rows = bucket.open(meta).blocks_of(|_| true, spoor_model::TimeRange::ALL).await.unwrap();
    rows.sort_by_key(|row| (row.info.file.id, row.info.first_record));
    let places = Vec::from_iter(rows.iter().filter_map(|row| row.prints.as_deref()));
    Sidecar::read_all(&bucket.reader, &places).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn prints_outlast_merges_and_their_damage_is_noticed() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    bucket.keeps_prints = true;
    let mut meta =
        bucket.index(&Vec::from_iter((0..6).map(|at| texts.file(at % 3, 60, &mut Vec::new())))).await;
    let (prints, right) = (prints_of(&bucket, &meta).await, answers(&bucket, &meta).await.unwrap());
    for (task_bytes, lie_apart) in [(1 << 30, false), (4 << 10, true), (8 << 10, true), (1 << 30, false)] {
        meta = bucket.merge(&[meta], &[], task_bytes).await;
        assert_eq!(prints_of(&bucket, &meta).await, prints);
        bucket.open(&meta).verify().await.unwrap();
        let (apart, bytes) = prints_apart(&meta);
        assert_eq!((bytes as f64 / prints.concat().len() as f64).round(), f64::from(u8::from(lie_apart)));

        let path = object_path(&apart.first().unwrap_or(&meta.id).key(ObjectKind::Segment));
        let good = bucket.reader.whole(&path).await.unwrap();
        let mut bytes = good.to_vec();
        bytes[good.windows(prints[0].len()).position(|it| it == prints[0]).unwrap()] ^= 1;
        put_immutable(&bucket.store, &path, bytes.into()).await.unwrap();
        assert!(bucket.open(&meta).verify().await.is_err());
        assert!(bucket.try_merge(std::slice::from_ref(&meta), &[], &[], task_bytes).await.is_err());
        if lie_apart {
            bucket.store.delete(&path).await.unwrap();
            assert!(answers(&bucket, &meta).await.unwrap() == right, "a search has read prints");
        }
        put_immutable(&bucket.store, &path, good).await.unwrap();
    }
}
