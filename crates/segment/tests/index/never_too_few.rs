//! The index may offer too many blocks, never too few.

use std::collections::BTreeSet;

use rand::RngExt;
use spoor_model::{BlockInfo, FileId, SegmentMeta, SourceId, TimeRange, Timestamp};
use spoor_query::text::{Network, Number, is_joining, is_unspaced};
use spoor_query::{Comparison, Edge, Expr, Part, Pattern, Test};
use spoor_records::narrow;
use spoor_segment::{BlockSet, Candidate, Plan, Scope, Sidecar};

use crate::corpus::{Bucket, FIELDS, LogFile, MANY_FROM, START, Texts, lines_of, scan, seeds};

/// Mostly cut from the logs, so that it matches something.
fn leaf(texts: &mut Texts, values: &[String]) -> Expr {
    let sample = [(); 2].map(|()| &values[texts.0.random_range(0..values.len())]);
    let value: Vec<char> = sample.into_iter().max_by_key(|value| value.len()).unwrap().chars().collect();
    let cut = |texts: &mut Texts| {
        let edges: Vec<usize> = (0..=value.len())
            .filter(|&at| at == 0 || at == value.len() || is_joining(value[at - 1]) != is_joining(value[at]))
            .collect();
        if texts.0.random_ratio(1, 3) { texts.0.random_range(0..=value.len()) } else { texts.pick(&edges) }
    };
    let mut ends = [cut(texts), cut(texts), cut(texts)];
    ends.sort_unstable();
    let part = |from: usize, to: usize| value[from..to].iter().collect::<String>();
    let (text, whole) = (part(ends[0], ends[2]), part(0, value.len()));
    let [start, end] = [ends[0].wrapping_sub(1), ends[2]].map(|beyond| match value.get(beyond) {
        Some(&c) if is_joining(c) && !text.contains(is_unspaced) => Edge::Open,
        _ => texts.pick(&[Edge::Word, Edge::Word, Edge::Open]),
    });
    let comparisons = [
        Comparison::Less,
        Comparison::LessOrEqual,
        Comparison::Equal,
        Comparison::NotEqual,
        Comparison::GreaterOrEqual,
        Comparison::Greater,
    ];
    let test = match texts.0.random_range(0..16) {
        0 => {
            let network = Network::parse(&texts.address()).unwrap();
            let prefix = texts.pick(&[0, 32, 45, 48, 64, 96, 100, 104, 112, 117, 120, 125, 128, 128, 128]);
            Test::Network {
                network: Network::new(network.first(), prefix),
                whole: texts.0.random_ratio(1, 4),
            }
        }
        1 => {
            let test =
                Test::Compare(texts.pick(&comparisons), Number::parse(texts.number().as_bytes()).unwrap());
            return Expr::field(texts.pick(&["N.X", "port", "list"]).into(), test);
        }
        2 => return Expr::field(texts.pick(&FIELDS).into(), Test::Pattern(Pattern::whole(&whole))),
        3 => Test::Domain(texts.name(&[".", ".", "-"])),
        7 => Test::Pattern(Pattern::word(&texts.name(&[".", ".", "-", "_"]))),
        8 => {
            let number =
                Number::from(texts.pick(&MANY_FROM) - 1 + texts.pick(&[0, 1, 4, 150, 151, 195, 200]));
            return Expr::field("many".into(), Test::Compare(texts.pick(&comparisons), number));
        }
        4 => {
            let escaped: String = text.chars().map(|c| format!("\\x{{{:x}}}", u32::from(c))).collect();
            Test::Regex(format!("{}{escaped}(x|y)?", texts.pick(&["", "(?i)", "\\b"])))
        }
        5 => {
            let parts =
                [Part::Literal(part(ends[0], ends[1])), Part::AnyRun, Part::Literal(part(ends[1], ends[2]))];
            Test::Pattern(Pattern::new(start, parts, end))
        }
        6 => Test::Pattern(Pattern::literal(start, &text.to_uppercase(), end)),
        _ => Test::Pattern(Pattern::literal(start, &text, end)),
    };
    if texts.0.random_ratio(1, 6) {
        Expr::field(texts.pick(&FIELDS).into(), test)
    } else {
        Expr::anywhere(test)
    }
}

pub fn filter(texts: &mut Texts, values: &[String], depth: u32) -> Expr {
    let choice = if depth == 0 { u32::MAX } else { texts.0.random_range(0..16) };
    let mut inner = || filter(texts, values, depth - 1);
    match choice {
        0 => Expr::And(vec![inner(), inner()]),
        1 => Expr::Or(vec![inner(), inner()]),
        2 => Expr::Not(Box::new(inner())),
        _ => leaf(texts, values),
    }
}

/// Gives how many of the filters both matched something and were pruned.
async fn check(
    bucket: &Bucket,
    segments: &[SegmentMeta],
    files: &[LogFile],
    filters: &[Expr],
    scope: &Scope,
) -> usize {
    let plans: Vec<Plan> = filters.iter().map(Plan::new).collect();
    let (mut offered, mut in_scope) = (vec![BTreeSet::new(); filters.len()], 0);
    for meta in segments {
        let segment = bucket.open(meta);
        let all = segment.blocks(&BlockSet::from(0..meta.blocks), scope).await.unwrap();
        assert!(all.is_sorted_by_key(|block| std::cmp::Reverse(block.info.time.to)));
        in_scope += all.iter().flat_map(lines_of).count();
        for (blocks, offered) in segment.probe_many(&plans, scope).await.unwrap().iter().zip(&mut offered) {
            for block in all.iter().filter(|block| blocks.contains(block.number)) {
                let info = narrow(&block.info, blocks.sections(block.number)).unwrap_or(block.info.clone());
                offered.extend(lines_of(&Candidate { info, ..block.clone() }));
            }
        }
    }
    let mut telling = 0;
    for (at, ((needed, offered), filter)) in
        scan(files, filters, scope).iter().zip(offered).zip(filters).enumerate()
    {
        assert!(offered.is_superset(needed), "{filter:?} misses {:?}", needed.difference(&offered));
        telling += usize::from(!needed.is_empty() && offered.len() < in_scope);
        if at % 10 == 0 {
            let mut alone = BTreeSet::new();
            for meta in segments {
                alone.extend(bucket.candidates(meta, filter, scope).await.iter().flat_map(lines_of));
            }
            assert!(alone.is_superset(needed), "{filter:?} misses {:?}", needed.difference(&alone));
        }
    }
    telling
}

#[tokio::test(start_paused = true)]
async fn random_filters_find_every_block_before_and_after_merges() {
    let (mut telling, mut asked) = (0, 0);
    for seed in seeds(12) {
        let (mut texts, mut bucket, mut values) = (Texts::new(seed), Bucket::new(seed), Vec::new());
        let mut files: Vec<LogFile> =
            (0..12).map(|at| texts.file(at % 3, 1 + at as usize * 11, &mut values)).collect();
        let filters: Vec<Expr> = (0..300).map(|_| filter(&mut texts, &values, 3)).collect();
        let mut segments = Vec::new();
        for batch in files.chunks(2) {
            segments.push(bucket.index(batch).await);
        }
        for round in 0..3 {
            telling += check(&bucket, &segments, &files, &filters, &Scope::ALL).await;
            asked += filters.len();
            check(&bucket, &segments, &files, &filters, &texts.scope(&files)).await;
            let hidden = [files.remove(texts.0.random_range(0..files.len())).file.id];
            let mut merged = Vec::new();
            for group in segments.chunks(3 - round % 3) {
                merged.push(bucket.merge(group, &hidden, texts.pick(&[3000, 20_000, 1 << 30])).await);
            }
            segments = merged;
        }
    }
    assert!(telling * 3 > asked, "only {telling} of {asked} filters put the index to the test");
}

#[tokio::test(start_paused = true)]
async fn a_merge_keeps_blocks_and_sidecars_and_describes_only_what_is_left() {
    let (mut with_sidecars, mut expired_in_part) = (0, 0);
    for seed in seeds(6) {
        let (mut texts, mut bucket) = (Texts::new(seed), Bucket::new(seed));
        let files: Vec<LogFile> = (0..18).map(|at| texts.file(at % 3, 120, &mut Vec::new())).collect();
        let segments = [
            bucket.index(&files[..1]).await,
            bucket.index(&files[1..9]).await,
            bucket.index(&files[9..]).await,
        ];
        let hidden: Vec<FileId> = [0, 3].map(|at| files[at].file.id).into();
        let bound = Timestamp(START.0 + 90_000_000_000);
        let expired = [(SourceId(1), Timestamp::MAX), (SourceId(2), bound)];
        let merged = bucket
            .try_merge(&segments, &hidden, &expired, texts.pick(&[9000, 1 << 30]))
            .await
            .unwrap()
            .unwrap();

        let contents = async |segments: &[SegmentMeta]| {
            let mut all = Vec::new();
            for meta in segments {
                let blocks = bucket.candidates(meta, &Expr::TRUE, &Scope::ALL).await;
                let sidecars: Vec<&Sidecar> = blocks.iter().map(|block| &block.sidecar).collect();
                let sidecars = Sidecar::read_all(&bucket.reader, &sidecars).await.unwrap();
                all.extend(blocks.into_iter().map(|block| block.info).zip(sidecars));
            }
            all.sort_by_key(|(info, _)| (info.file.id, info.first_record));
            all
        };
        let mut kept = contents(&segments).await;
        let of_expiring =
            |blocks: &[(BlockInfo, _)]| blocks.iter().filter(|(info, _)| info.file.source.0 == 2).count();
        let expiring = of_expiring(&kept);
        kept.retain(|(info, _)| match info.file.source.0 {
            0 => !hidden.contains(&info.file.id),
            1 => false,
            _ => info.time.to > bound,
        });
        assert_eq!(contents(std::slice::from_ref(&merged)).await, kept);
        with_sidecars += u64::from(kept.iter().any(|(_, sidecar)| !sidecar.is_empty()));
        expired_in_part += u64::from((1..expiring).contains(&of_expiring(&kept)));

        let infos = || kept.iter().map(|(info, _)| info);
        let kept_files: BTreeSet<FileId> = infos().map(|info| info.file.id).collect();
        let listed = bucket.open(&merged).files().await.unwrap();
        assert!(listed.iter().map(|file| &file.id).eq(&kept_files));
        assert_eq!((merged.files, merged.blocks), (kept_files.len() as u64, kept.len() as u32));
        assert_eq!(merged.records, infos().map(|info| u64::from(info.records)).sum::<u64>());
        assert_eq!(merged.time, infos().fold(TimeRange::EMPTY, |time, info| time.hull(info.time)));
        assert!(merged.sources.iter().eq(&infos().map(|info| info.file.source).collect::<BTreeSet<_>>()));
        assert!(merged.sources.contains(&SourceId(0)) && !merged.sources.contains(&SourceId(1)));
        assert_eq!(bucket.try_merge(&segments[..1], &hidden, &[], 1 << 30).await, Ok(None));
    }
    // Chance decides which files have sidecars and which have expired, but most seeds must try both.
    assert!(with_sidecars.min(expired_in_part) * 4 >= seeds(6).end * 3, "{with_sidecars} {expired_in_part}");
}
