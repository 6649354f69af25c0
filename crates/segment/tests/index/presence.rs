//! A scan passes over the blocks that lack its fields, and over no others.

use std::collections::BTreeSet;

use spoor_segment::{Plan, Scope};

use crate::corpus::{Bucket, LogFile, Texts, lines_of, query, scan, seeds};
use crate::summaries::{NAMES, file};
use crate::traps::restore;

#[tokio::test(start_paused = true)]
async fn every_line_with_a_field_is_offered_under_any_of_its_names() {
    let (mut offered_blocks, mut all_blocks) = (0, 0);
    for seed in seeds(4) {
        let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
        let mut files = Vec::from_iter((0..12).map(|at| file(&mut texts, at % 3)));
        let with_aside = br#"{"absent":"aside","Records":[{"a":1},{"a":2}]}"#;
        files.push(LogFile::new(&mut texts.0, 0, with_aside.into(), 1 << 20));
        let halves = [bucket.index(&files[..6]).await, bucket.index(&files[6..]).await];
        let meta = bucket.merge(&halves, &[], 1 << 30).await;
        let forms =
            ["F=*", "F:/./", "F=*5*", "F=* OR G=*", "F=* G=*", "F=* NOT G=*", "F=* OR NOT G=*", "F!=x"];
        let filter = |name: &&str| {
            let [name, other] = [*name, texts.pick(&NAMES)].map(|name| format!("\"{name}\""));
            query(&texts.pick(&forms).replace('G', &other).replace('F', &name))
        };
        let mut filters = Vec::from_iter(NAMES.iter().cycle().take(3 * NAMES.len()).map(filter));
        filters.extend(["absent=*", "@line.user=*"].map(query));
        for (filter, lines) in filters.iter().zip(scan(&files, &filters, &Scope::ALL)) {
            let offered = bucket.candidates(&meta, filter, &Scope::ALL).await;
            assert!(lines.is_subset(&BTreeSet::from_iter(offered.iter().flat_map(lines_of))), "{filter}");
            (offered_blocks, all_blocks) =
                (offered_blocks + offered.len(), all_blocks + meta.blocks as usize);
        }
    }
    assert!(
        offered_blocks < all_blocks * 3 / 4,
        "too few are ruled out to show anything: {offered_blocks} of {all_blocks}"
    );
}

#[tokio::test(start_paused = true)]
async fn blocks_of_an_earlier_release_are_always_read_even_after_a_merge_with_new_ones() {
    let mut bucket = Bucket::new(2);
    let text = "{\"rare\":1}\n".to_owned() + &"{\"other\":1}\n".repeat(9);
    let new = bucket.index(&[LogFile::new(&mut Texts::new(2).0, 0, text.into(), 1)]).await;
    let old = restore(&bucket, include_bytes!("format-3.segment")).await;
    let merged = bucket.merge(&[old.clone(), new], &[], 1 << 30).await;
    for (meta, new_lines) in [(&old, 0), (&merged, 10)] {
        let (segment, mut counted) = (bucket.open(meta), 0);
        let offered = segment.probe(&Plan::new(&query("rare=*")), &Scope::ALL).await.unwrap();
        assert_eq!(offered.len() as u32, old.blocks + u32::from(new_lines > 0));
        let (field, scope) = ("rare".into(), Scope::ALL);
        let unread = segment.count_values(Some(&field), &scope, |_, _| true, |_, it| counted += it.all.lines);
        assert_eq!((unread.await.unwrap().len() as u32, counted), (old.blocks, new_lines));
    }
}
