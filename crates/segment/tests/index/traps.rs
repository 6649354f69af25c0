//! Faults that users of other engines reported, on a fresh segment and on one that is kept in the repository.

use spoor_model::{ObjectKind, SegmentMeta};
use spoor_segment::{Generation, Plan, Scope};
use spoor_store::{object_path, put_immutable};

use crate::corpus::{Bucket, LogFile, Texts, query};
use crate::router::route;

fn hash_and_long_token() -> (String, String) {
    ("9f86d081".repeat(8), "xy".repeat(2500))
}

async fn offers_just_the_right_blocks(bucket: &Bucket, meta: &SegmentMeta) {
    let (hash, long) = hash_and_long_token();
    let cases: [(&str, &[u64]); 16] = [
        (&hash, &[1]),
        (&long, &[1]),
        ("9f86d0819f86d0*", &[1]),
        ("10.0.0.1", &[2, 4]),
        ("10.0.0.0/8", &[2, 3, 4]),
        ("2001:db8::/32", &[5]),
        ("domain(amazonaws.com)", &[6]),
        ("user=ann AND (op=put OR host=x)", &[7]),
        ("EventID=1102", &[6]),
        ("eventid>2000", &[7]),
        ("привет", &[8]),
        (r#"*"\Temp\evil"*"#, &[8]),
        ("domain(secure-login.com)", &[9]),
        ("domain(login.com)", &[11]),
        ("*mimikatz*", &[9, 10, 11]),
        ("/Invoke-Mimi(Katz|Dogz)/", &[9]),
    ];
    for (text, records) in cases {
        let mut offered: Vec<u64> = bucket
            .candidates(meta, &query(text), &Scope::ALL)
            .await
            .iter()
            .map(|block| block.info.first_record)
            .collect();
        offered.sort_unstable();
        assert_eq!(offered, records, "{text}");
    }
}

/// `SPOOR_TEST_SAVE_SEGMENT` names a file to keep it in, for when the format gets a new version.
#[tokio::test(start_paused = true)]
async fn a_fresh_segment_avoids_them() {
    let (hash, long) = hash_and_long_token();
    let lines = [
        &format!(r#"{{"m":"{hash} {long}"}}"#),
        r#"{"m":"10.0.0.1"}"#,
        r#"{"m":"10.0.0.11 1.0.0.10"}"#,
        r#"{"m":"\nsrc=10.0.0.1:443"}"#,
        r#"{"ip":"2001:DB8:0:0:0:0:0:1"}"#,
        r#"{"ip":"s3.amazonaws.com","EventID":1102}"#,
        r#"{"user":"ann","op":"put","EventID":"4688"}"#,
        r#"{"m":"ПРИВЕТ мир","Image":"C:\\Temp\\evil.exe"}"#,
        r#"{"m":"pay.secure-login.com Invoke-MimiKatzDump","Image":"C:\\Tmp\\a.exe evil"}"#,
        &format!(r#"{{"m":"{}q {}mimikatz+evil{0}"}}"#, "0".repeat(66_000), "Z9x8".repeat(9)),
        r#"{"m":"secure-login.net login.com q7Xk2mimikatzZ9x8K3w1Q"}"#,
    ];
    let mut bucket = Bucket::new(1);
    let meta = bucket.index(&[LogFile::new(&mut Texts::new(1).0, 0, lines.join("\n").into(), 1)]).await;
    offers_just_the_right_blocks(&bucket, &meta).await;
    if let Ok(file) = std::env::var("SPOOR_TEST_SAVE_SEGMENT") {
        let object = bucket.reader.whole(&object_path(&meta.id.key(ObjectKind::Segment))).await.unwrap();
        std::fs::write(file, postcard::to_stdvec(&(meta, &object[..])).unwrap()).unwrap();
    }
}

/// A change to the rules for terms passes every other test, and silently loses lines in stored segments.
#[tokio::test(start_paused = true)]
async fn stored_segments_still_answer_and_merge_only_with_their_like() {
    let mut bucket = Bucket::new(2);
    let text = "nothing of note\n".repeat(99) + "203.0.113.9\n";
    let newer = bucket.index(&[LogFile::new(&mut Texts::new(2).0, 0, text.into(), 2000)]).await;
    assert_eq!(Generation::of(&newer), Generation::Current);
    let current = restore(&bucket, include_bytes!("format-3.segment")).await;
    let merged = bucket.merge(&[current, newer.clone()], &[], 1 << 30).await;
    offers_just_the_right_blocks(&bucket, &merged).await;
    let offered = bucket.candidates(&merged, &query("203.0.113.9"), &Scope::ALL).await;
    assert!(matches!(&offered[..], [only] if only.info.records < 20), "{offered:?}");
    let fourth = restore(&bucket, include_bytes!("format-4.segment")).await;
    offers_just_the_right_blocks(&bucket, &fourth).await;
    let mut old = Vec::new();
    for stored in [&include_bytes!("format-1.segment")[..], include_bytes!("format-2.segment")] {
        let meta = &restore(&bucket, stored).await;
        offers_just_the_right_blocks(&bucket, meta).await;
        let rewritten = bucket.merge(std::slice::from_ref(meta), &[], 300).await;
        assert_eq!([meta, &rewritten].map(Generation::of), [Generation::First; 2]);
        offers_just_the_right_blocks(&bucket, &rewritten).await;
        assert!(bucket.try_merge(&[meta.clone(), newer.clone()], &[], &[], 1 << 30).await.is_err());
        old.push(rewritten);
    }
    let both = bucket.merge(&old, &[], 1 << 30).await;
    assert_eq!(bucket.candidates(&both, &query("domain(login.com)"), &Scope::ALL).await.len(), 2);

    let (router, hash) = (route(&bucket, &old, 1 << 30).await, hash_and_long_token().0);
    let plans =
        [&hash, "10.0.0.1", "domain(login.com)", "привет", "10.0.0.99"].map(|text| Plan::new(&query(text)));
    let wide = crate::wide_router::of(&old).build(&bucket, &mut Texts::new(1)).await.unwrap();
    for router in [router, wide] {
        let named = router.excerpt(&plans, 2).unwrap().ask(&bucket.reader, &plans).await.unwrap();
        assert_eq!([0, 1].map(|member| named.plans_of(member).rising()), [[0, 1, 2, 3]; 2]);
    }
}

async fn restore(bucket: &Bucket, stored: &'static [u8]) -> SegmentMeta {
    let (meta, object): (SegmentMeta, &[u8]) = postcard::from_bytes(stored).unwrap();
    let path = object_path(&meta.id.key(ObjectKind::Segment));
    put_immutable(&bucket.store, &path, object.into()).await.unwrap();
    meta
}

/// Every block has all of its words, so only the term for the slash tells them apart.
#[tokio::test(start_paused = true)]
async fn a_path_of_common_words_is_told_from_its_near_misses() {
    let text = "C:\\Temp\\a.exe evil\n".repeat(40) + "C:\\Temp\\evil.exe\n";
    let mut bucket = Bucket::new(1);
    let meta = bucket.index(&[LogFile::new(&mut Texts::new(1).0, 0, text.into(), 1)]).await;
    let offered = bucket.candidates(&meta, &query(r#"*"\Temp\evil"*"#), &Scope::ALL).await;
    assert_eq!(Vec::from_iter(offered.iter().map(|block| block.info.first_record)), [41]);
}

#[tokio::test(start_paused = true)]
async fn a_name_before_a_port_is_told_from_longer_names() {
    let text = "to evil.com.au\nto not-evil.com.443\nto www.evil.com.443: Flags\n";
    let mut bucket = Bucket::new(1);
    let meta = bucket.index(&[LogFile::new(&mut Texts::new(1).0, 0, text.into(), 1)]).await;
    let offered = bucket.candidates(&meta, &query("domain(evil.com)"), &Scope::ALL).await;
    assert_eq!(Vec::from_iter(offered.iter().map(|block| block.info.first_record)), [3]);
}
