//! What each form of a query matches.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use spoor_lists::{Limits, Update};
use spoor_query::{Computation, ComputationBuffers, Lists, Matcher, Origin, parse, project};
use spoor_records::Parser;

use crate::{Rig, watched};

/// Whether `list()` and `in list()` find a line with the value. `lookup` must find a row exactly where the latter does.
async fn finds(update: &Update, files: &[&str], values: &[&str]) -> Vec<(bool, bool)> {
    let rig = Rig::start(Limits::default()).await;
    for (at, file) in files.iter().enumerate() {
        rig.add(&Update { append: at > 0, ..update.clone() }, file).await.unwrap();
    }
    let lists = Lists::from([("feed".to_owned(), rig.lists.members(&rig.list()).await.unwrap())]);
    let filter = |query: &str| parse(query).unwrap().with_lists(&lists).filter;
    let lookup = Computation::of_additions(&filter("* | lookup feed by v output tag")).unwrap().unwrap();
    let of_value = |value: &&str| {
        let (line, mut parser) = (serde_json::json!({ "v": value }).to_string(), Parser::default());
        let (record, mut buffers) = (parser.parse_line(line.as_bytes()), ComputationBuffers::default());
        let [anywhere, is_key] =
            ["list(feed)", "v in list(feed)"].map(|it| Matcher::new(&filter(it)).unwrap().matches(&record));
        let context = lookup.run(&record, Origin::default(), &mut buffers).unwrap().unwrap();
        let has_row = !project(lookup.fields(), &record, context)["tag"].is_null();
        assert_eq!(has_row, is_key && files[0].contains("tag"), "{value} in {files:?}");
        (anywhere, is_key)
    };
    values.iter().map(of_value).collect()
}

const KEY_AND_INDICATOR: (bool, bool) = (true, true);
const KEY: (bool, bool) = (false, true);
const INDICATOR: (bool, bool) = (true, false);
const NEITHER: (bool, bool) = (false, false);

#[tokio::test(start_paused = true)]
async fn only_the_first_or_the_chosen_column_holds_keys() {
    type Case = (&'static [&'static str], &'static str, &'static [(&'static str, (bool, bool))]);
    let cases: &[Case] = &[
        (
            &[],
            "user,manager,tag\nann@corp.example,left@corp.example,x\n",
            &[("ANN@corp.example", KEY_AND_INDICATOR), ("left@corp.example", INDICATOR)],
        ),
        (
            &[],
            "user,manager,tag\nann,boss@corp.example,x\nboss@corp.example,,y\n",
            &[("ann", KEY), ("boss@corp.example", KEY_AND_INDICATOR)],
        ),
        (
            &[],
            "network,dns,tag\n10.1.2.0/24,8.8.8.8,x\n",
            &[("10.1.2.3:443", KEY_AND_INDICATOR), ("8.8.8.8", INDICATOR), ("10.1.3.1", NEITHER)],
        ),
        (&[], "10.1.2.0/24,8.8.8.8\n", &[("10.1.2.3", KEY_AND_INDICATOR), ("8.8.8.8", INDICATOR)]),
        (
            &[],
            "10.1.2.0/24 # its resolver is 8.8.8.8\n",
            &[("10.1.2.3", KEY_AND_INDICATOR), ("8.8.8.8", NEITHER)],
        ),
        (
            &[],
            "image,tag\nC:\\Windows\\cmd.exe,x\n",
            &[("c:\\windows\\cmd.exe", KEY_AND_INDICATOR), ("cmd.exe", NEITHER)],
        ),
        (
            &[],
            "ioc,tag\n203.0.113.9:443,x\nevil[.]example.com,y\n",
            &[
                ("203.0.113.9", KEY_AND_INDICATOR),
                ("evil.example.com", KEY_AND_INDICATOR),
                ("a.evil.example.com", INDICATOR),
            ],
        ),
        (
            &[],
            "host,tag\nbücher.example.net,x\n00:1a:2b:0c:4d:5e,y\n",
            &[("xn--bcher-kva.example.net", KEY_AND_INDICATOR), ("001a.2b0c.4d5e", KEY_AND_INDICATOR)],
        ),
        (
            &[],
            "start,end,tag\n203.0.113.0,203.0.113.100,x\n10.0.0.1,10.0.0.2,y\n",
            &[
                ("203.0.113.9", KEY_AND_INDICATOR),
                ("10.0.0.2", KEY_AND_INDICATOR),
                ("203.0.113.101", NEITHER),
            ],
        ),
        (
            &["ioc"],
            "seen,ioc,tag\nMonday,203.0.113.9,x\n",
            &[("203.0.113.9", KEY_AND_INDICATOR), ("Monday", NEITHER)],
        ),
        (
            &[],
            r#"{"user":"ann","boss":"left@corp.example","tag":"x"}"#,
            &[("ann", KEY), ("left@corp.example", INDICATOR)],
        ),
        (
            &[],
            r#"[{"tag":"x","ip":"10.0.0.1","note":"like 10.0.0.2"}]"#,
            &[("10.0.0.1", KEY_AND_INDICATOR), ("10.0.0.2", NEITHER)],
        ),
    ];
    for (columns, file, expected) in cases {
        let columns = Some(columns.iter().map(|&it| it.to_owned()).collect());
        let (values, wanted): (Vec<_>, Vec<_>) = expected.iter().copied().unzip();
        let update = Update { columns, is_table: Some(true), ..watched() };
        assert_eq!(finds(&update, &[file], &values).await, wanted, "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_chosen_title_finds_the_header_below_title_rows() {
    let update = Update { is_table: Some(true), columns: Some(vec!["user".into()]), ..watched() };
    for titles in
        ["Staff\n", "Staff list,,\n", "Staff,,\n,,\n", "Staff list\nAs of: 1 March\n\n", "\"Staff, all\",,\n"]
    {
        let file = format!("{titles}user,site,tag\nann,Oslo,x\n");
        let found = finds(&update, &[&file], &["ann", "user", "Staff", "Staff list"]).await;
        assert_eq!(found, [KEY_AND_INDICATOR, NEITHER, NEITHER, NEITHER], "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_row_is_taken_for_a_title_or_for_the_header_below_one() {
    let mut lost = Vec::new();
    for header in
        ["user,\n", "user name,\n", "user name,\n\n", "user,\n,\n", "user\n", "Staff list\nuser,site\n"]
    {
        for rows in [
            "ann,new\nbob,left\ncy,new\n",
            "ann,\nbob,left\ncy,new\ndee,new\n",
            "ann\nbob,left\ncy,new\n",
            "ann\nbob,left\ncy,new\ndee\neve\n",
        ] {
            let (file, update) = (format!("{header}{rows}"), Update { is_table: Some(true), ..watched() });
            let found = finds(&update, &[&file], &["ann", "bob", "cy"]).await;
            lost.extend(found.iter().any(|(_, is_key)| !is_key).then_some(file));
        }
    }
    assert_eq!(lost, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_appended_row_takes_no_other_rows_key() {
    let files =
        ["user,manager,tag\nann,boss@corp.example,x\n", "user,manager,tag\nbob,boss@corp.example,x\n"];
    assert_eq!(
        finds(&Update { is_table: Some(true), ..watched() }, &files, &["ann", "bob"]).await,
        [KEY, KEY]
    );
}

#[tokio::test(start_paused = true)]
async fn lookup_finds_a_row_for_just_the_values_that_are_in_the_list() {
    let values = Vec::from_iter(
        "10.1.2.3 10.1.2.3:443 10.1.2.3.443 10.1.2.3#53 ::ffff:10.1.2.3 [::ffff:10.1.2.3]:80 8.8.4.4 8.8.4.4:53 ::2 \
         2001:db8::1 2001:db8::1:443 [2001:db8::1]:443 fe80::1%eth0 1.3.6.1.4 José Jose\u{301} JOSÉ 00:1a:2b:0c:4d:5e \
         001a.2b0c.4d5e 001A2B0C4D5E d41d8cd98f00b204e9800998ecf8427e d4:1d:8c:d9:8f:00:b2:04:e9:80:09:98:ec:f8:42:7e \
         bücher.example.net xn--bcher-kva.example.net evil[.]example.com evil.example.com user:root root 10.1.x.x a*b"
            .split(' '),
    );
    let keys = [&values[..], &["::/0", "::/8", "10.0.0.0/8", "2001:db8::/32"]].concat();
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..60 {
        let count = random.random_range(1..4);
        let listed = Vec::from_iter(keys.sample(&mut random, count).copied());
        let file = format!("key,tag\n{}", String::from_iter(listed.iter().map(|it| format!("{it},x\n"))));
        let found = finds(&Update { is_table: Some(true), ..watched() }, &[&file], &values).await;
        let lost = values.iter().zip(found).find(|(value, (_, is_key))| listed.contains(value) && !is_key);
        assert_eq!(lost, None, "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_is_its_whole_cell_whatever_stands_around_it() {
    let update = Update { is_table: Some(true), ..watched() };
    let stix = r#"{"pattern":"[url:value = 'http://a.example/b']","tag":"x"}"#;
    let cases: [(&[&str], &[&str], &[&str]); 5] = [
        (
            &["cmd,tag\n\"\"\"C:\\a b\"\" -x\",x\n\" pad \",x\nsh -c 'id',x\n"],
            &["\"C:\\a b\" -x", " pad ", "sh -c 'id'"],
            &["pad"],
        ),
        (&["name,tag\nuser: root,x\n"], &["user: root"], &["root"]),
        (
            &["email,boss,tag\nann@a.example,,x\n", "email,boss,tag\ncy@a.example,ann@a.example,x\n"],
            &["ann@a.example", "cy@a.example"],
            &[],
        ),
        (&["ip_from,ip_to,tag\n3405803904,3405803976,x\n"], &["203.0.113.150"], &["203.0.113.201"]),
        (&[stix], &["http://a.example/b"], &[]),
    ];
    for (files, keys, others) in cases {
        let found =
            Vec::from_iter(finds(&update, files, &[keys, others].concat()).await.iter().map(|it| it.1));
        assert_eq!(found, [vec![true; keys.len()], vec![false; others.len()]].concat(), "{files:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn another_spelling_of_an_indicator_finds_a_line_and_never_excludes_one() {
    let rig = Rig::start(Limits::default()).await;
    rig.add(&watched(), "d41d8cd98f00b204e9800998ecf8427e").await.unwrap();
    let lists = Lists::from([("feed".to_owned(), rig.lists.members(&rig.list()).await.unwrap())]);
    for line in
        ["d41d8cd98f00b204e9800998ecf8427e", "d4:1d:8c:d9:8f:00:b2:04:e9:80:09:98:ec:f8:42:7e", "other"]
    {
        let finds = |query: &str| {
            let filter = parse(query).unwrap().with_lists(&lists).filter;
            Matcher::new(&filter).unwrap().matches(&Parser::default().parse_line(line.as_bytes()))
        };
        for not in ["", "NOT "] {
            assert_eq!(
                finds(&format!("{not}list(feed)")),
                finds(&format!("{not}d41d8cd98f00b204e9800998ecf8427e")),
                "{not}{line}"
            );
        }
    }
}
