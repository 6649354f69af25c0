//! A wide router never names too few members, loses no precision when it is merged, and reads no member again.

use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use rand::RngExt;
use rand::seq::SliceRandom;
use spoor_model::{ObjectId, ObjectKind, Reading, SegmentId, SegmentMeta};
use spoor_query::Expr;
use spoor_segment::{Plan, Router, Scope, SegmentError, WidePart, WidePlan, WideTask};
use spoor_store::{object_path, put_immutable};

use crate::corpus::{Bucket, LogFile, Texts, query, scan, seeds, sent};
use crate::never_too_few::filter as random_filter;
use crate::router::{ask, many_keys, route as route_narrowly, token};

pub struct Routing<'a> {
    members: &'a [SegmentMeta],
    routers: &'a [Router],
    estate_segments: usize,
    task_bytes: u64,
}

pub fn of(members: &[SegmentMeta]) -> Routing<'_> {
    Routing { members, routers: &[], estate_segments: 0, task_bytes: 1 << 30 }
}

impl Routing<'_> {
    pub async fn build(self, bucket: &Bucket, texts: &mut Texts) -> Result<Router, SegmentError> {
        let name = ObjectId { born: 1, random: texts.0.random() };
        let mut plan =
            WidePlan::new(self.members, self.routers, self.estate_segments, self.task_bytes, name)?;
        let run = async |tasks: Vec<WideTask>| -> Result<Vec<WidePart>, SegmentError> {
            try_join_all(sent(&tasks).iter().map(|task| task.upload(&bucket.reader))).await
        };
        let prepared = run(plan.preparations()).await?;
        plan.prepared(prepared);
        let parts = run((0..plan.tasks()).map(|at| plan.task(at)).collect()).await?;
        let (value, blobs) = plan.finish(&parts).encode();
        Ok(Router::decode(&value, &blobs).unwrap())
    }
}

/// For each of the `members`, the plans that it is named for.
async fn named(bucket: &Bucket, router: &Router, members: &[SegmentMeta], plans: &[Plan]) -> Vec<Vec<u32>> {
    let named = ask(bucket, router, plans).await.unwrap();
    members.iter().map(|meta| named.plans_of(place(router, meta.id)).rising()).collect()
}

fn place(router: &Router, member: SegmentId) -> usize {
    router.members.iter().position(|&id| id == member).unwrap()
}

fn plans_of(texts: impl Iterator<Item = String>) -> Vec<Plan> {
    texts.map(|text| Plan::new(&query(&text))).collect()
}

#[tokio::test(start_paused = true)]
async fn every_member_with_a_match_is_named_after_any_merges_of_routers() {
    let (mut excluded, mut matching) = (0, 0);
    for seed in seeds(4) {
        let (mut texts, mut bucket, mut values) = (Texts::new(seed), Bucket::new(seed), Vec::new());
        // Some have the short keys of format 3, and the merged one has both kinds.
        let file = |at: u32| LogFile {
            reading: if at.is_multiple_of(3) { Reading::OF_FORMAT_5 } else { Reading::VERSION },
            ..texts.file(at % 3, 1 + at as usize * 3, &mut values)
        };
        let files = Vec::from_iter((0..14).map(file));
        let mut members = Vec::new();
        for file in files.chunks(1) {
            members.push((bucket.index(file).await, file));
        }
        let inputs = Vec::from_iter(members.drain(11..).map(|(meta, _)| meta));
        members.push((bucket.merge(&inputs, &[], texts.pick(&[3000, 1 << 30])).await, &files[11..]));
        let mut filters: Vec<Expr> = (0..150).map(|_| random_filter(&mut texts, &values, 2)).collect();
        for _ in 0..50 {
            let address = texts.address();
            let prefix = texts.pick(if address.contains(':') { &[63, 64, 120] } else { &[8, 22, 24, 28] });
            filters.push(query(&format!("{address}/{prefix}")));
        }
        let plans = Plan::of_each(&filters);

        let mut routers = Vec::new();
        for taken in [0..4, 4..7, 0..9, 9..12, 2..12] {
            let mut metas = Vec::from_iter(members[taken].iter().map(|(meta, _)| meta.clone()));
            metas.shuffle(&mut texts.0);
            let (estate_segments, task_bytes) =
                (texts.pick(&[0, 40_000, usize::MAX]), texts.pick(&[1 << 30, 20_000, 3000]));
            let routing = Routing { members: &metas, routers: &routers, estate_segments, task_bytes };
            let router = routing.build(&bucket, &mut texts).await.unwrap();
            routers.retain(|old| !old.members.iter().any(|id| router.members.contains(id)));
            routers.push(router);
        }
        let [router] = &routers[..] else { panic!("{routers:?}") };
        let together = ask(&bucket, router, &plans).await.unwrap();
        let mut alone = Vec::new();
        for plan in plans.chunks(1) {
            alone.push(match router.excerpt(plan, router.members.len()) {
                Some(excerpt) => Some(sent(&excerpt).ask(&bucket.reader, plan).await.unwrap()),
                None => None,
            });
        }
        for (meta, files) in &members[2..] {
            let member = place(router, meta.id);
            for (at, lines) in scan(files, &filters, &Scope::ALL).iter().enumerate() {
                let is_named = together.plans_of(member).rising().contains(&(at as u32))
                    && alone[at].as_ref().is_none_or(|named| named.plans_of(member).rising() == [0]);
                assert!(is_named || lines.is_empty(), "seed {seed}: {:?}", filters[at]);
                excluded += usize::from(!is_named);
                matching += usize::from(!lines.is_empty());
            }
        }
    }
    assert!(excluded > 1500 && matching > 1000, "{excluded} {matching}");
}

#[tokio::test(start_paused = true)]
async fn a_merge_reads_no_member_and_names_just_what_its_inputs_did() {
    // So many that a part is sorted in several stretches.
    const KEYS: u64 = 60_000;
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let members = many_keys(&mut texts, &mut bucket, KEYS).await;
    let plans = plans_of((0..10).flat_map(|member| (0..KEYS).step_by(30).map(move |at| token(member, at))));
    let (mut routers, mut before) = (Vec::new(), Vec::new());
    for (members, task_bytes) in [(&members[..5], 700_000), (&members[5..], 1 << 30)] {
        routers.push(Routing { task_bytes, ..of(members) }.build(&bucket, &mut texts).await.unwrap());
        before.extend(named(&bucket, &routers[routers.len() - 1], members, &plans).await);
    }
    for object in members.iter().flat_map(|meta| &meta.objects) {
        bucket.store.delete(&object_path(&object.key(ObjectKind::Segment))).await.unwrap();
    }
    let merged = Routing { routers: &routers, estate_segments: 1 << 20, ..of(&members[1..]) };
    let merged = merged.build(&bucket, &mut texts).await.unwrap();
    assert!(named(&bucket, &merged, &members[1..], &plans).await == before[1..]);
    for (member, named) in before.iter().enumerate() {
        let own = named.iter().filter(|&&plan| plan as usize / 2000 == member).count();
        assert!(own == 2000 && named.len() < own + plans.len() / 500, "{own} of {}", named.len());
    }
    assert!(merged.bytes() < routers.iter().map(Router::bytes).sum());

    let requests = bucket.reader.totals();
    merged.excerpt(&plans[..1], 8).unwrap().ask(&bucket.reader, &plans[..1]).await.unwrap();
    let after = bucket.reader.totals();
    assert_eq!((after.requests - requests.requests, after.bytes - requests.bytes), (1, 4096));
}

#[tokio::test(start_paused = true)]
async fn a_larger_estate_gets_longer_fingerprints_and_narrow_routers_are_read_from_their_members() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let members = many_keys(&mut texts, &mut bucket, 4000).await;
    let (absent, narrow) =
        (plans_of((0..20_000).map(|at| token(9, at))), route_narrowly(&bucket, &members, 1 << 30).await);
    let mut in_vain = Vec::new();
    for estate_segments in [100, 32_768] {
        let routing = Routing { estate_segments, routers: std::slice::from_ref(&narrow), ..of(&members) };
        let router = routing.build(&bucket, &mut texts).await.unwrap();
        in_vain.push(named(&bucket, &router, &members, &absent).await.concat().len());
        assert_eq!(
            named(&bucket, &router, &members[3..4], &plans_of([token(3, 7)].into_iter())).await,
            [[0]]
        );
    }
    // One in 1,024 would be 156, and one in 32,768 five.
    assert!((60..320).contains(&in_vain[0]) && in_vain[1] < 16, "{in_vain:?}");
}

#[tokio::test(start_paused = true)]
async fn networks_and_short_numbers_are_routed() {
    let (mut texts, mut bucket, mut members) = (Texts::new(1), Bucket::new(1), Vec::new());
    for member in 0..6 {
        let line = |at| {
            format!("10.{member}.{at}.9 2001:db8:{member}:{at:x}::1 {}\n", 71_000_000 + member * 1000 + at)
        };
        let text: String = (0..200).map(line).collect();
        members.push(bucket.index(&[LogFile::new(&mut texts.0, 0, text.into(), 1000)]).await);
    }
    let present = ["10.4.77.0/24", "10.4.76.0/22", "10.4.77.8/29", "2001:db8:4:c7::/64", "71004199"];
    let absent = ["10.4.222.0/24", "11.0.0.0/8", "2001:db8:4:c8::/64", "71004200"];
    let plans = plans_of(present.into_iter().chain(absent).map(String::from));
    // With small tasks, the networks are sorted first.
    for task_bytes in [1 << 30, 2000] {
        let routing = Routing { task_bytes, estate_segments: 1 << 20, ..of(&members) };
        let router = routing.build(&bucket, &mut texts).await.unwrap();
        let named = named(&bucket, &router, &members, &plans).await;
        assert_eq!(named, [vec![], vec![], vec![], vec![], vec![0, 1, 2, 3, 4], vec![]]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_costs_only_its_own_keys_and_is_built_again_from_the_members_that_are_left() {
    let (mut texts, mut bucket, mut members) = (Texts::new(1), Bucket::new(1), Vec::new());
    let words = |member: u64, at: u64| [token(member, at), format!("10.{member}.{at}.0/24")];
    for member in 0..6 {
        let line = |at| format!("{} 10.{member}.{at}.9\n", token(member, at));
        let text: String = (0..20 << member.min(3)).map(line).collect();
        members.push(bucket.index(&[LogFile::new(&mut texts.0, 0, text.into(), 1000)]).await);
    }
    let plans = plans_of((0..7).flat_map(|member| (0..160).flat_map(move |at| words(member, at))));
    let whole = Routing { task_bytes: 2000, ..of(&members) }.build(&bucket, &mut texts).await.unwrap();
    let (expected, mut router) = (named(&bucket, &whole, &members, &plans).await, whole.clone());
    // With small tasks, the networks are sorted first.
    for (part, task_bytes) in [(0, 1 << 30), (whole.objects().len() - 1, 100)] {
        let lost = [whole.objects()[part]];
        bucket.store.delete(&object_path(&lost[0].key(ObjectKind::Blob))).await.unwrap();
        let answer = ask(&bucket, &router, &plans).await.unwrap();
        assert_eq!(answer.damaged_objects(&router), lost);
        let around = named(&bucket, &router, &members[1..], &plans).await;
        for (around, expected) in around.iter().zip(&expected[1..]) {
            assert!(expected.iter().all(|it| around.contains(it)) && around.len() < plans.len() / 2);
        }
        router = router.with_damage(&lost).unwrap();
        assert_eq!(ask(&bucket, &router, &plans).await.unwrap().damaged_objects(&router), []);

        let (left, name) = (|id| members[1..].iter().find(|it| it.id == id), ObjectId { born: 2, ..lost[0] });
        let mut plan = WidePlan::to_mend(&router, left, task_bytes, name).unwrap().unwrap();
        let preparations = plan.preparations();
        assert_eq!(preparations.is_empty(), part == 0);
        plan.prepared(try_join_all(preparations.iter().map(|it| it.upload(&bucket.reader))).await.unwrap());
        let written = plan.task(0).upload(&bucket.reader).await.unwrap();
        router = plan.finish_mending(router, written);
        assert!(router.id() == whole.id() && router.damaged_part().is_none());
        assert!(!router.members.contains(&members[0].id));
        assert!(named(&bucket, &router, &members[1..], &plans).await == expected[1..]);
    }
    let many = Routing { task_bytes: 200, ..of(&members) }.build(&bucket, &mut texts).await.unwrap();
    assert_eq!(many.with_damage(many.objects()), None);
}

#[tokio::test(start_paused = true)]
async fn damage_is_an_error_that_names_the_router_or_is_harmless() {
    let (mut texts, mut bucket, mut members) = (Texts::new(2), Bucket::new(2), Vec::new());
    // Enough members for lists in the heap.
    for _ in 0..700 {
        let text: String = (0..40).filter(|_| texts.0.random()).map(|at| token(0, at) + "\n").collect();
        members.push(bucket.index(&[LogFile::new(&mut texts.0, 0, text.into(), 1 << 20)]).await);
    }
    let routers = [of(&members).build(&bucket, &mut texts).await.unwrap()];
    let (id, plans) = (routers[0].id(), plans_of((0..40).map(|at| token(0, at))));
    let path = object_path(&id.key(ObjectKind::Blob));
    let good = bucket.reader.whole(&path).await.unwrap();
    let expected = named(&bucket, &routers[0], &members, &plans).await;
    let mut in_heap = 0;
    for round in 0..30 {
        let (mut bytes, at) = (good.to_vec(), texts.0.random_range(0..good.len()));
        match round % 3 {
            0 => bytes.truncate(at),
            _ => bytes[at] ^= 1 << texts.0.random_range(0..8),
        }
        put_immutable(&bucket.store, &path, bytes.into()).await.unwrap();
        match ask(&bucket, &routers[0], &plans).await {
            Ok(_) => assert!(named(&bucket, &routers[0], &members, &plans).await == expected),
            Err(SegmentError::Corrupt { cause, .. }) => in_heap += usize::from(cause.contains("a list")),
            Err(error) => panic!("{error}"),
        }
        if round == 29 {
            bucket.store.delete(&path).await.unwrap();
        }
        let merged = Routing { routers: &routers, ..of(&members) }.build(&bucket, &mut texts).await;
        assert!(matches!(merged, Err(SegmentError::Corrupt { segment, .. }) if segment == id), "{merged:?}");
    }
    assert!(in_heap > 0);
}
