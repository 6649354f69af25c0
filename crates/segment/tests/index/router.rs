//! A router may name too many members, never too few, and damage gives an error.

use futures::future::try_join_all;
use rand::RngExt;
use spoor_model::{Environment, ObjectKind, SegmentMeta, SystemClock};
use spoor_query::{Expr, Pattern, Test};
use spoor_segment::{Named, Plan, Router, RouterPlan, Scope, SegmentError};
use spoor_store::{object_path, put_immutable};

use crate::corpus::{Bucket, LogFile, Texts, query, scan, seeds};

pub async fn route(bucket: &Bucket, members: &[SegmentMeta], task_bytes: u64) -> Router {
    let environment = Environment::seeded(task_bytes, std::sync::Arc::new(SystemClock));
    let plan = RouterPlan::new(members.to_vec(), task_bytes, 0).unwrap();
    let parts = (0..plan.tasks()).map(|task| plan.run(task, &bucket.reader, &environment));
    let (value, blobs) = plan.finish(try_join_all(parts).await.unwrap()).encode();
    Router::decode(&value, &blobs).unwrap()
}

pub async fn ask(bucket: &Bucket, router: &Router, plans: &[Plan]) -> Result<Named, SegmentError> {
    router.whole(router.members.len()).ask(&bucket.reader, plans).await
}

#[tokio::test(start_paused = true)]
async fn every_member_with_a_match_is_named() {
    let (mut excluded, mut matching) = (0, 0);
    for seed in seeds(6) {
        let (mut texts, mut bucket, mut values) = (Texts::new(seed), Bucket::new(seed), Vec::new());
        let files: Vec<LogFile> =
            (0..14).map(|at| texts.file(at % 3, 1 + at as usize * 3, &mut values)).collect();
        let mut members = Vec::new();
        for file in files.chunks(1) {
            members.push(bucket.index(file).await);
        }
        let mut leaf = || match texts.0.random_range(0..4) {
            0 => query(&texts.address()),
            1 => Expr::anywhere(Test::Domain(texts.name(&[".", "-"]))),
            _ => Expr::anywhere(Test::Pattern(Pattern::word(&values[texts.0.random_range(0..values.len())]))),
        };
        let filter = |at: usize| match at % 6 {
            0 => Expr::And(vec![leaf(), leaf()]),
            1 => Expr::Or(vec![leaf(), leaf()]),
            2 => Expr::And(vec![leaf(), Expr::Not(leaf().into())]),
            _ => leaf(),
        };
        let filters: Vec<Expr> = (0..300).map(filter).collect();
        let plans: Vec<Plan> = filters.iter().map(Plan::new).collect();
        let router = route(&bucket, &members, [1 << 30, 3000][seed as usize % 2]).await;
        let together = ask(&bucket, &router, &plans).await.unwrap();
        let mut alone = Vec::new();
        for plan in plans.chunks(1) {
            alone.push(match router.excerpt(plan, members.len()) {
                Some(excerpt) => Some(excerpt.ask(&bucket.reader, plan).await.unwrap()),
                None => None,
            });
        }
        for (member, file) in files.chunks(1).enumerate() {
            let named = together.plans_of(member).rising();
            for (at, lines) in scan(file, &filters, &Scope::ALL).iter().enumerate() {
                let is_named = named.contains(&(at as u32))
                    && alone[at].as_ref().is_none_or(|named| named.plans_of(member).rising() == [0]);
                assert!(is_named || lines.is_empty(), "{:?}", filters[at]);
                excluded += usize::from(!is_named);
                matching += usize::from(!lines.is_empty());
            }
        }
    }
    assert!(excluded > 5000 && matching > 2000, "{excluded} {matching}");
}

pub fn token(member: u64, number: u64) -> String {
    format!("k{:015x}", (member << 32 | number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 4)
}

/// Enough keys that a part is sorted in several stretches.
pub async fn many_keys(texts: &mut Texts, bucket: &mut Bucket, keys: u64) -> Vec<SegmentMeta> {
    let mut members = Vec::new();
    for member in 0..8 {
        let text: String = (0..keys).map(|number| token(member, number) + "\n").collect();
        members.push(bucket.index(&[LogFile::new(&mut texts.0, 0, text.into(), 1 << 20)]).await);
    }
    members
}

#[tokio::test(start_paused = true)]
async fn a_key_costs_one_request_and_under_two_bytes_and_is_seldom_named_in_vain() {
    const KEYS: u64 = 150_000;
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let members = many_keys(&mut texts, &mut bucket, KEYS).await;
    let router = route(&bucket, &members, 1 << 30).await;
    let plans = |member, step| {
        Vec::from_iter((0..KEYS).step_by(step).map(|at| Plan::new(&query(&token(member, at)))))
    };

    let present = plans(3, 7);
    assert_eq!(ask(&bucket, &router, &present).await.unwrap().plans_of(3).len(), present.len());
    let absent = plans(9, 10);
    let named = ask(&bucket, &router, &absent).await.unwrap();
    let in_vain: usize = (0..8).map(|member| named.plans_of(member).len()).sum();
    assert!(in_vain < 8 * absent.len() / 700, "{in_vain}");

    let before = bucket.reader.totals();
    router.excerpt(&absent[..1], 8).unwrap().ask(&bucket.reader, &absent[..1]).await.unwrap();
    let after = bucket.reader.totals();
    assert_eq!((after.requests - before.requests, after.bytes - before.bytes), (1, 4096));
    let terms =
        |meta| bucket.open(meta).bytes_by_table().into_iter().find(|(table, _)| table == "Terms").unwrap().1;
    assert!(router.bytes() < members.iter().map(terms).sum::<u64>() / 2);
}

#[tokio::test(start_paused = true)]
async fn damage_is_an_error_or_harmless() {
    let (mut texts, mut bucket) = (Texts::new(2), Bucket::new(2));
    let members = many_keys(&mut texts, &mut bucket, 1000).await;
    let router = route(&bucket, &members, 1 << 30).await;
    let plans = Vec::from_iter((0..1000).map(|at| Plan::new(&query(&token(5, at)))));
    let path = object_path(&router.id().key(ObjectKind::Blob));
    let good = bucket.reader.whole(&path).await.unwrap();
    for _ in 0..100 {
        let (mut bytes, at) = (good.to_vec(), texts.0.random_range(0..good.len()));
        match texts.0.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => bytes[at / 4096 * 4096..][..4096].fill(0),
            2 => bytes.copy_within(..4096, 4096),
            _ => bytes[at] ^= 1 << texts.0.random_range(0..8),
        }
        put_immutable(&bucket.store, &path, bytes.into()).await.unwrap();
        assert!(matches!(ask(&bucket, &router, &plans).await, Err(SegmentError::Corrupt { .. })));
    }
}
