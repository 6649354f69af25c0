//! A segment's filter may pass too much, never too little, and damage gives an error.

use rand::RngExt;
use spoor_model::ObjectKind;
use spoor_query::Expr;
use spoor_segment::{FilterSize, KeyFilter, Plan, Scope, SegmentError, SoughtKeys};
use spoor_store::{object_path, put_immutable};

use crate::corpus::{Bucket, LogFile, Texts, query, scan, seeds};
use crate::never_too_few::filter as random_filter;
use crate::router::token;

fn passes(filter: &KeyFilter, text: &str) -> bool {
    filter.may_match(&SoughtKeys::of(&[Plan::new(&query(text))]).unwrap())
}

#[tokio::test(start_paused = true)]
async fn no_segment_with_a_match_or_a_candidate_is_ruled_out() {
    let (mut ruled_out, mut matching) = (0, 0);
    for seed in seeds(8) {
        let (mut texts, mut bucket, mut values) = (Texts::new(seed), Bucket::new(seed), Vec::new());
        let files = Vec::from_iter((0..10).map(|at| texts.file(at % 3, 1 + at as usize * 7, &mut values)));
        let queries: Vec<Expr> = (0..600).map(|_| random_filter(&mut texts, &values, 3)).collect();
        let plans = Plan::of_each(&queries);
        let mut segments = Vec::new();
        for file in files.chunks(1) {
            segments.push((bucket.index(file).await, file));
        }
        let inputs = Vec::from_iter(segments[6..].iter().map(|(meta, _)| meta.clone()));
        segments.push((bucket.merge(&inputs, &[], texts.pick(&[3000, 1 << 30])).await, &files[6..]));
        for (meta, files) in segments {
            let filter = KeyFilter::build(bucket.reader.clone(), &meta).await.unwrap();
            let candidates = bucket.open(&meta).probe_many(&plans, &Scope::ALL).await.unwrap();
            let lines = scan(files, &queries, &Scope::ALL);
            // A search has several plans where its sources map a field differently.
            for wanted in (1..plans.len()).flat_map(|at| [at..at + 1, at - 1..at + 1]) {
                let Some(sought) = SoughtKeys::of(&plans[wanted.clone()]) else { continue };
                let has_match = wanted.clone().any(|at| !lines[at].is_empty());
                assert!(filter.may_match(&sought) || !has_match, "{:?}", &queries[wanted]);
                // A probe of one key uses all of its plan, so nothing that it offers may be ruled out either.
                let is_offered = |at: usize| plans[at].lookups() == 1 && !candidates[at].is_empty();
                assert!(
                    filter.may_match(&sought) || !wanted.clone().any(is_offered),
                    "{:?}",
                    &queries[wanted]
                );
                ruled_out += usize::from(!filter.may_match(&sought));
                matching += usize::from(has_match);
            }
        }
    }
    assert!(ruled_out > 10_000 && matching > 5000, "{ruled_out} {matching}");
}

#[tokio::test(start_paused = true)]
async fn a_filter_takes_few_requests_and_bytes_and_passes_under_one_absent_key_in_a_hundred() {
    let address =
        |member: u64, number: u64| std::net::Ipv4Addr::from((member << 24 | number) as u32).to_string();
    let kinds = [(token as fn(_, _) -> _, 50_000, 1), (address, 50_000, 1), (token, 900_000, 2)];
    for (key, count, requests) in kinds {
        let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
        let text: String = (0..count).map(|number| key(10, number) + "\n").collect();
        let meta = bucket.index(&[LogFile::new(&mut texts.0, 0, text.into(), 1 << 16)]).await;
        let filter = KeyFilter::build(bucket.reader.clone(), &meta).await.unwrap();
        assert_eq!(bucket.reader.totals().requests, requests);
        assert!(FilterSize::of(&meta).unwrap().memory_bytes < 4 * count);
        assert!((0..count).step_by(count as usize / 5000).all(|number| passes(&filter, &key(10, number))));
        let in_vain = (0..10_000).filter(|&number| passes(&filter, &key(11, number))).count();
        assert!(in_vain < 100, "{in_vain} of {}, in {:?}", key(11, 0), FilterSize::of(&meta));
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_segment_gives_an_error_or_a_whole_filter() {
    let (mut texts, mut bucket) = (Texts::new(2), Bucket::new(2));
    let keys = (0..150).flat_map(|at| [token(1, at), format!("10.1.2.{at}"), format!("2001:db8::{at}")]);
    let keys = Vec::from_iter(keys);
    let meta = bucket.index(&[LogFile::new(&mut texts.0, 0, (keys.join("\n") + "\n").into(), 1 << 20)]).await;
    let path = object_path(&meta.id.key(ObjectKind::Segment));
    let (good, mut errors) = (bucket.reader.whole(&path).await.unwrap(), 0);
    for _ in 0..100 {
        let (mut bytes, at) = (good.to_vec(), texts.0.random_range(0..good.len()));
        match texts.0.random_range(0..3) {
            0 => bytes.truncate(at),
            1 => bytes[at..].fill(0),
            _ => bytes[at] ^= 1 << texts.0.random_range(0..8),
        }
        put_immutable(&bucket.store, &path, bytes.into()).await.unwrap();
        match KeyFilter::build(bucket.reader.clone(), &meta).await {
            Ok(filter) => assert!(keys.iter().all(|key| passes(&filter, key))),
            Err(SegmentError::Corrupt { .. }) => errors += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!((30..100).contains(&errors), "{errors}");
}
