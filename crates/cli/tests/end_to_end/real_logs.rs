//! Logs captured from running systems, in MinIO, on three nodes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use crate::{assert_answers, path_from, scan, start_cluster, start_minio, upload};

/// Each source's folder in the test data, and the formats taken from it.
const SOURCES: [(&str, &[&str]); 5] = [
    ("cloudtrail-invictus", &["cloudtrail"]),
    ("zeek-wrccdc", &["zeek-ndjson"]),
    ("zeek-zat", &["zeek-ndjson"]),
    ("windows-otrf", &["windows-ndjson"]),
    ("web-auth-elastic", &["apache-access", "syslog"]),
];

const HUNTS: [&str; 24] = [
    "192.168.10.20",
    "83.149.9.216",
    "10.47.1.100",
    "172.18.39.5",
    "10.47.8.0/24",
    "66.249.0.0/16",
    "::1",
    "fe80::/10",
    "AKIATFQR7NSC8Q4X20BJ",
    "cc66d3e3-6fb2-4e6a-9cb3-8eff6c2c973a",
    "0f8a8afa346b03aa4ac926cc55368ee8a131e0958fd67d8e32b4a708a12ca78a",
    "CH53301MTU21BMj2Bj",
    "domain(microsoft.com)",
    "domain(semicomplete.com)",
    r#""Invalid user" admin"#,
    "*eatbel*",
    "power* NOT EventID=10",
    r"/Failed password for \w+ from/",
    "eventName=AssumeRole OR errorCode=AccessDenied",
    "userIdentity.userName=bert-jan eventSource:iam",
    r#"Image=*"\cmd.exe" EventID in (1, 7)"#,
    "id.resp_p>=3389 id.resp_p<3390 id.orig_h=10.0.0.0/8",
    "rcode_name!=NOERROR query:domain(com)",
    "answers=10.0.0.0/8",
];

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_DATA and SPOOR_TEST_MINIO"]
async fn counts_equal_the_manifest_and_hunts_equal_a_scan() {
    let scratch = tempfile::tempdir().unwrap();
    let logs = scratch.path().join("logs");
    let records = unpack(&path_from("SPOOR_TEST_DATA").join("logs"), &scratch.path().join("unpacked"), &logs);
    let minio = start_minio(scratch.path()).await;
    upload(&logs, &minio.endpoint).await;

    let cluster = start_cluster(scratch.path(), Some(minio.endpoint.clone()), 3, 1 << 20).await;
    for (source, _) in SOURCES {
        cluster.add_source(source, &format!("s3://logs/{source}")).await.unwrap();
    }
    cluster.wait_until_indexed().await.unwrap();
    let indexed = cluster.client(2).get("files?state=indexed").await.unwrap();
    let counted = indexed.iter().map(|file| {
        let [source, key] = ["source", "file"].map(|name| file[name].as_str().unwrap());
        (format!("{source}/{key}"), file["records"].as_u64().unwrap())
    });
    assert_eq!(counted.collect::<BTreeMap<_, _>>(), records);

    let mut queries = HUNTS.map(String::from).to_vec();
    queries.push("203.0.113.77".into());
    let expected = scan(&logs, &queries);
    for (query, hits) in HUNTS.iter().zip(&expected) {
        assert!(!hits.is_empty(), "{query} tests nothing");
    }
    assert_answers(&cluster, &queries, &expected).await;
}

/// Lays the chosen files out below `logs`, and gives the manifest's record count for each.
fn unpack(data: &Path, unpacked: &Path, logs: &Path) -> BTreeMap<String, u64> {
    let mut records = BTreeMap::new();
    for row in fs::read_to_string(data.join("MANIFEST.tsv")).unwrap().lines().skip(1) {
        let [file, member, format, count] = row.split('\t').collect::<Vec<_>>()[..] else { panic!("{row}") };
        let (source, _) = file.split_once('/').unwrap();
        if !SOURCES.iter().any(|(name, formats)| *name == source && formats.contains(&format)) {
            continue;
        }
        let (from, key) = if member == "-" {
            (data.join(file), file.to_string())
        } else {
            if !unpacked.join(file).exists() {
                let archive = flate2::read::GzDecoder::new(File::open(data.join(file)).unwrap());
                tar::Archive::new(archive).unpack(unpacked.join(file)).unwrap();
            }
            (unpacked.join(file).join(member), format!("{source}/{member}"))
        };
        fs::create_dir_all(logs.join(&key).parent().unwrap()).unwrap();
        fs::copy(from, logs.join(&key)).unwrap();
        records.insert(key, count.parse().unwrap());
    }
    assert!(records.len() > 90, "only {} files were found", records.len());
    records
}
