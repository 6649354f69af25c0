//! Segments of formats 3 and 4 are asked, merged and routed together.

use std::collections::BTreeSet;

use spoor_model::{Reading, SegmentMeta};
use spoor_query::Expr;
use spoor_segment::{Plan, Scope};

use crate::corpus::{Bucket, LogFile, Texts, query, scan, seeds};
use crate::router::route;
use crate::sections::{file, hunt, indicator, popular};

/// Their short keys are equal.
const TWINS: [&str; 2] = ["umqkrhgguser42", "tjgooigguser42"];

fn as_in_format_5(file: LogFile) -> LogFile {
    LogFile { reading: Reading::OF_FORMAT_5, ..file }
}

#[tokio::test(start_paused = true)]
async fn a_long_key_tells_apart_terms_that_share_a_short_one_even_after_a_merge() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let mut twins = || LogFile::new(&mut texts.0, 0, TWINS.join("\n").into(), 1);
    let (old, new) = (bucket.index(&[as_in_format_5(twins())]).await, bucket.index(&[twins()]).await);
    let both = bucket.merge(&[old.clone(), new.clone()], &[], 1 << 30).await;
    let again =
        bucket.merge(&[both.clone(), bucket.merge(std::slice::from_ref(&new), &[], 99).await], &[], 99).await;
    for (meta, offered) in [(old, 2), (new, 1), (both, 3), (again, 4)] {
        for twin in TWINS {
            assert_eq!(bucket.candidates(&meta, &query(twin), &Scope::ALL).await.len(), offered);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_blocks_of_the_sixth_reading_make_a_segment_of_format_4_and_no_mix_loses_a_line() {
    for seed in seeds(3) {
        let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
        let mut files = Vec::from_iter((0..7).map(|at| as_in_format_5(file(&mut texts, at % 3))));
        files.extend((0..5).map(|at| file(&mut texts, at % 3)));
        let mut filters: Vec<Expr> = (1000..1045).map(|number| query(&indicator(number))).collect();
        filters.extend((0..40).map(|_| query(&popular(&mut texts))));
        filters.extend((0..40).map(|_| query(&format!("{} {}", popular(&mut texts), popular(&mut texts)))));
        let mut inputs = Vec::new();
        for batch in files.chunks(3) {
            inputs.push(bucket.index(batch).await);
        }
        let task_bytes = texts.pick(&[3000, 1 << 30]);
        let old = bucket.merge(&inputs[..2], &[], task_bytes).await;
        let halves = [old, bucket.merge(&inputs[2..], &[], task_bytes).await];
        let all = [bucket.merge(&halves, &[], task_bytes).await];
        let formats = |segments: &[SegmentMeta]| Vec::from_iter(segments.iter().map(|it| it.layout[0]));
        assert_eq!([&inputs[..], &halves, &all].map(formats), [&[3, 3, 4, 4][..], &[3, 4], &[4]]);

        let plans = Vec::from_iter(filters.iter().map(Plan::new));
        let needed = scan(&files, &filters, &Scope::ALL);
        for segments in [&inputs[..], &halves, &all] {
            let router = route(&bucket, segments, task_bytes).await;
            let named = router.whole(99).ask(&bucket.reader, &plans).await.unwrap();
            let mut found = vec![BTreeSet::new(); filters.len()];
            for (member, meta) in segments.iter().enumerate() {
                for at in named.plans_of(member).rising().into_iter().map(|at| at as usize) {
                    found[at].extend(hunt(&bucket, meta, &files, &filters[at]).await.0);
                }
            }
            assert_eq!(found, needed);
        }
    }
}
