//! Pages of any keys, without segments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use spoor_model::{ObjectId, ObjectKind, SegmentMeta};
use spoor_store::{Reader, Store, object_path, put_immutable};

use super::input::{Gathered, Input, InputCursor};
use super::page::ObjectWriter;
use super::*;
use crate::router::RouterPart;
use crate::router::position::Line;
use crate::router::route::Route;
use crate::table::Fetcher;
use crate::{Generation, Plan};

const ID: ObjectId = ObjectId { born: 1, random: 2 };

/// The members of each key.
type Keys = BTreeMap<Position, BTreeSet<u32>>;

fn pairs_of(bands: &[Band], keys: &Keys) -> Vec<Vec<Pair>> {
    let of_band = |(band, first): (&Band, u32)| {
        let own = first..first + u32::from(band.members);
        let of_key = |(&key, members): (&Position, &BTreeSet<u32>)| {
            Vec::from_iter(members.range(own.clone()).map(|it| band.pair(band.fingerprint(key), it - first)))
        };
        Vec::from_iter(BTreeSet::from_iter(keys.iter().flat_map(of_key)))
    };
    bands.iter().zip(firsts(bands)).map(of_band).collect()
}

/// It is sized as if the first of the `stretches` were like the others.
async fn store(bands: &[Band], keys: &Keys, stretches: u32) -> (Reader, RouterPart) {
    let (mut pairs, store): (_, Store) = (pairs_of(bands, keys), Arc::new(InMemory::new()));
    let mut writer = ObjectWriter::new(ID, bands, Span::ALL, &pairs, stretches);
    (0..stretches).for_each(|at| writer.write_through(Span::ALL.share(at, stretches).last, &mut pairs));
    let (object, pages) = writer.finish();
    put_immutable(&store, &object_path(&ID.key(ObjectKind::Blob)), object.into()).await.unwrap();
    (store.into(), RouterPart { object: ID, pages })
}

async fn named(reader: &Reader, part: RouterPart, bands: &[Band], wanted: &[Position]) -> Keys {
    let (router, mut found) = (Stored { bands, all_parts: 1, parts: &[(0, part)].into() }, Keys::new());
    let add = |key, member| _ = found.entry(key).or_default().insert(member);
    find(&Fetcher::of_blobs(reader.clone()), router, wanted, add).await.unwrap();
    found
}

#[tokio::test(start_paused = true)]
async fn exactly_the_members_with_a_keys_fingerprint_are_named_and_merged_however_the_keys_bunch() {
    for seed in 0..24 {
        let mut random = StdRng::seed_from_u64(seed);
        let widths = BTreeSet::from_iter((0..random.random_range(1..6)).map(|_| random.random_range(1..=51)));
        let band = |width| Band { width, members: *[1, 2, 9, 1500].choose(&mut random).unwrap() };
        let bands = Vec::from_iter(widths.into_iter().map(band));
        let members: u32 = bands.iter().map(|it| u32::from(it.members)).sum();
        // All may lie where the sample sees none, or so close that their page keeps nothing.
        let (base, shift) =
            *[(0, 0), (0, 0), (1 << 63, 1), (1 << 63, 24), (0, 24)].choose(&mut random).unwrap();
        let mut keys = Keys::from([0, Position::MAX].map(|key| (key, [0].into())));
        for _ in 0..*[0, 100, 6000].choose(&mut random).unwrap() {
            let count =
                if random.random_ratio(1, 100) { random.random_range(1..=members.min(700)) } else { 1 };
            let key = base | random.random::<u64>() >> shift;
            keys.insert(key, (0..count).map(|_| random.random_range(0..members)).collect());
        }
        let (reader, part) = store(&bands, &keys, random.random_range(1..5)).await;
        let pairs = pairs_of(&bands, &keys);

        let absent = Vec::from_iter((0..50).map(|_| random.random()));
        let wanted = keys.keys().step_by(1 + keys.len() / 200).chain(&absent).copied();
        let wanted = Vec::from_iter(BTreeSet::from_iter(wanted.chain([Position::MAX])));
        let found = named(&reader, part, &bands, &wanted).await;
        for key in wanted {
            let of_band = |((band, pairs), first): ((&Band, &Vec<Pair>), u32)| {
                let alike = &pairs[band.within(pairs, Span { first: key, last: key })];
                Vec::from_iter(alike.iter().map(|pair| first + (pair & MEMBER_MASK) as u32))
            };
            let expected =
                BTreeSet::from_iter(bands.iter().zip(&pairs).zip(firsts(&bands)).flat_map(of_band));
            assert_eq!(found.get(&key).cloned().unwrap_or_default(), expected, "seed {seed}");
            assert!(keys.get(&key).is_none_or(|members| members.is_subset(&expected)), "seed {seed}");
        }

        let input = Input { renumbering: None, all_parts: 1, first_part: 0, parts: vec![part] };
        let (fetcher, empty) = (Fetcher::of_blobs(reader), vec![Vec::new(); bands.len()]);
        let mut cursor = InputCursor::new(&input, &fetcher, &bands, Span::ALL);
        let mut read = Gathered { rare: empty.clone(), common: empty };
        while !cursor.take(Position::MAX, &mut read).unwrap() {
            cursor.fill(8192).await.unwrap();
        }
        let joined =
            |(rare, common): (Vec<_>, _)| Vec::from_iter(BTreeSet::from_iter([rare, common].concat()));
        assert!(read.rare.into_iter().zip(read.common).map(joined).eq(pairs), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_lists_cost_their_keys_one_more_read_and_absent_keys_nothing() {
    let (mut random, bands) = (StdRng::seed_from_u64(1), [Band { width: 30, members: 4000 }]);
    let mut keys = Keys::from_iter((0..60_000).map(|at| (random.random(), [at % 4000].into())));
    let common = Vec::from_iter((0..60).map(|_| random.random()));
    for &key in &common {
        keys.insert(key, (0..4000).filter(|_| random.random_bool(0.3)).collect());
    }
    let (reader, part) = store(&bands, &keys, 1).await;
    let mut in_vain = 0;
    for _ in 0..200 {
        in_vain += named(&reader, part, &bands, &[random.random()]).await.len();
    }
    assert!(in_vain <= 1 && reader.totals().requests <= 204, "{in_vain} {:?}", reader.totals());
    let before = reader.totals().requests;
    assert_eq!(named(&reader, part, &bands, &common[..1]).await[&common[0]], keys[&common[0]]);
    assert_eq!(reader.totals().requests - before, 2);
}

#[test]
fn shares_cover_a_span_and_each_holds_the_positions_that_are_said_to_be_in_it() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let (parts, pages) = (random.random_range(2..300_000), random.random_range(2..300_000));
        for (span, of) in [(Span::ALL, parts), (Span::ALL.share(random.random_range(0..parts), parts), pages)]
        {
            let at = random.random_range(0..of - 1);
            let [share, next] = [at, at + 1].map(|it| span.share(it, of));
            assert_eq!((span.shares(0..of, of), share.last + 1), (span, next.first));
            assert_eq!(
                [share.first, share.last, next.first].map(|it| span.share_with(it, of)),
                [at, at, at + 1]
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_key_is_found_where_its_tail_puts_it_in_the_next_part() {
    let (meta, object): (SegmentMeta, &[u8]) =
        postcard::from_bytes(include_bytes!("../../../tests/index/format-3.segment")).unwrap();
    let store: Store = Arc::new(InMemory::new());
    put_immutable(&store, &object_path(&meta.id.key(ObjectKind::Segment)), object.into()).await.unwrap();
    let (plan, mut keys) = (Plan::new(&spoor_query::parse("привет").unwrap().filter), Vec::new());
    Route::new(&plan, Line::wide(Generation::Current), 9).unwrap().all_keys(&mut keys);
    let (long, short) = (keys[0], keys[0] >> 18 << 18);
    let part_of = |key, parts| Span::ALL.share_with(key, parts);
    let parts = (0..=u32::MAX).rev().find(|&parts| part_of(long, parts) != part_of(short, parts)).unwrap();

    let whole = WidePlan::new([&meta], &[], usize::MAX, u64::MAX, ID).unwrap().task(0);
    let (task, reader) = (WideTask { part: part_of(long, parts), parts, ..whole }, Reader::from(store));
    let stored = [(task.part, task.upload(&reader).await.unwrap().part)].into();
    let (router, mut is_named) = (Stored { bands: &task.bands, all_parts: parts, parts: &stored }, false);
    find(&Fetcher::of_blobs(reader), router, &[long], |_, _| is_named = true).await.unwrap();
    assert!(is_named);
}
