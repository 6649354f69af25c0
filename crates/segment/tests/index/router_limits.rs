//! At and past each limit of size, a router names every member that has a key, and gives the plans in order.

use spoor_model::SegmentMeta;
use spoor_segment::{Named, NamedPlans, Plan, Router};

use crate::corpus::{Bucket, LogFile, Texts, query, sent};
use crate::router::{ask, route as route_narrowly, token};
use crate::wide_router::of;

async fn members(
    texts: &mut Texts,
    bucket: &mut Bucket,
    all: impl Iterator<Item = String>,
) -> Vec<SegmentMeta> {
    let mut members = Vec::new();
    for text in all {
        members.push(bucket.index(&[LogFile::new(&mut texts.0, 0, text.into(), 1 << 20)]).await);
    }
    members
}

/// For each of the `members`, as a node of any release receives them.
fn plans_of_each(named: &Named, router: &Router, members: &[SegmentMeta]) -> Vec<NamedPlans> {
    let places: std::collections::HashMap<_, _> = router.members.iter().zip(0..).collect();
    members.iter().map(|meta| named.plans_of(places[&meta.id])).collect()
}

fn as_sent(plans: &NamedPlans) -> Vec<u32> {
    postcard::from_bytes(&postcard::to_stdvec(plans).unwrap()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn past_a_million_names_the_common_plans_are_shared_and_stay_in_order_with_a_rare_one() {
    const MEMBERS: usize = 256;
    const FITTING: usize = (1 << 20) / MEMBERS;
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let text = |member| format!("{} {}\n", token(MEMBERS as u64, 0), token(member as u64, 1));
    let members = members(&mut texts, &mut bucket, (0..MEMBERS).map(text)).await;
    let routers = [
        route_narrowly(&bucket, &members, 1 << 30).await,
        of(&members).build(&bucket, &mut texts).await.unwrap(),
    ];
    let [common, rare] = [token(MEMBERS as u64, 0), token(7, 1)].map(|it| query(&it));
    for (router, count) in routers.iter().flat_map(|it| [FITTING, FITTING + 1, 2 * FITTING].map(|n| (it, n)))
    {
        let plans = Vec::from_iter(std::iter::repeat_n(&common, count).chain([&rare]).map(Plan::new));
        let named = sent(&ask(&bucket, router, &plans).await.unwrap());
        assert_eq!(named.members().is_some(), count == FITTING);
        let of_each = plans_of_each(&named, router, &members);
        assert_eq!(as_sent(&of_each[7]), Vec::from_iter(0..=count as u32));
        for plans in &of_each {
            assert!(plans.rising().into_iter().take(count).eq(0..count as u32));
            assert!(plans.memory_bytes() <= size_of::<u32>() * (FITTING + 1));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_router_names_each_of_its_members() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let own = |member| token(member as u64, 1);
    let text = |member| format!("{} {}\n", own(member), token(0, 0));
    let members = members(&mut texts, &mut bucket, (0..Router::WIDE_MEMBERS_MAX).map(text)).await;
    let narrow = route_narrowly(&bucket, &members[..Router::MEMBERS_MAX], 1 << 30).await;
    for router in [narrow, of(&members).build(&bucket, &mut texts).await.unwrap()] {
        let count = router.members.len();
        let keys = [token(0, 0)].into_iter().chain((0..count).map(own));
        let plans = Vec::from_iter(keys.map(|it| Plan::new(&query(&it))));
        let named = ask(&bucket, &router, &plans).await.unwrap();
        for (own, plans) in (1..).zip(plans_of_each(&named, &router, &members[..count])) {
            let plans = as_sent(&plans);
            assert!(plans.is_sorted() && plans[0] == 0 && plans.contains(&own) && plans.len() < 100, "{own}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn networks_on_either_side_of_the_widest_that_is_routed_are_named_in_order() {
    let (mut texts, mut bucket) = (Texts::new(1), Bucket::new(1));
    let text = |member| format!("10.{member}.255.255 2001:db8:{member}:ff::1\n");
    let members = members(&mut texts, &mut bucket, (0..20).map(text)).await;
    let router = of(&members).build(&bucket, &mut texts).await.unwrap();
    let ipv4 = (8..=32).map(|prefix| format!("10.3.255.255/{prefix}"));
    let ipv6 = (32..=128).map(|prefix| format!("2001:db8:3:ff::1/{prefix}"));
    let plans = Vec::from_iter(ipv4.chain(ipv6).map(|it| Plan::new(&query(&it))));
    let named = router.whole(1 << 20).ask(&bucket.reader, &plans).await.unwrap();
    let of_each = plans_of_each(&named, &router, &members);
    assert_eq!(as_sent(&of_each[3]), Vec::from_iter(0..plans.len() as u32));
    assert!((1..plans.len()).contains(&of_each[19].len()));
}
