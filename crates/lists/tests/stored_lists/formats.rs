//! A file has one kind, encoding and delimiter, and gives only what is meant to be matched.

use std::io::Cursor;

use serde_json::{Value, json};
use spoor_lists::{Changes, Limits, Rank, Update};

use crate::{Rig, watched};

const MD5: &str = "d41d8cd98f00b204e9800998ecf8427e";

/// The indicators, sorted and parted by `¦`.
async fn read(update: &Update, file: impl AsRef<[u8]>) -> (String, Changes) {
    let rig = Rig::start(Limits { whole_text_bytes: 1_000, ..Limits::default() }).await;
    let (_, changes) = rig.lists.update(update, Cursor::new(file.as_ref().to_vec())).await.unwrap();
    let mut texts =
        Vec::from_iter(rig.entries_after(Rank::default()).await.into_iter().map(|it| it.listed.text));
    texts.sort();
    (texts.join("¦"), changes)
}

fn table() -> Update {
    Update { is_table: Some(true), ..watched() }
}

async fn assert_clear(update: &Update, cases: &[(&str, &str)]) {
    for (file, expected) in cases {
        let (indicators, changes) = read(update, file).await;
        assert_eq!((&*indicators, changes.rejected, changes.warnings), (*expected, vec![], vec![]), "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_has_one_header_and_every_other_record_is_a_row() {
    let cases = [
        ("Konto;Name, Vorname\r\nann;Example, Ann\r\nbob;Sample, Bob\r\n", "ann¦bob"),
        ("user\tname, first\nann\tExample, Ann\n", "ann"),
        ("sep=|\nuser|a,b,c\nann|1,2,3\n", "ann"),
        ("user,team,access\nbob,network,email\ncy,legal,vault\n", "bob¦cy"),
        ("group\nSales (EMEA)\nIT - Helpdesk\nTeam #4\na;b\n", "IT - Helpdesk¦Sales (EMEA)¦Team #4¦a;b"),
        ("client.userAgent,count\n\"curl, new\",1\n", "curl, new"),
        ("ip,\"Last seen\n(UTC)\"\n203.0.113.9,2026-01-01\n", "203.0.113.9"),
        ("login,office,note\nann,Paris,x\n\nbob,Berlin\n", "ann¦bob"),
        ("key,pattern,revoked\nk-two,reports,true\n", "reports"),
        ("user,team\rann,red\ruser,team\r#general,blue\r", "#general¦ann"),
        ("Weekly report,,\n,,\nip,actor,seen\n203.0.113.9,bear,today\n", "203.0.113.9"),
        ("ip,note\n203.0.113.9,\"5 inch\n203.0.113.10,x\n", "203.0.113.10¦203.0.113.9"),
        (
            "id,url,reference\n1,https://a.example/#ann@corp.example,https://b.example/c\n",
            "https://a.example/#ann@corp.example",
        ),
        ("ip,c2_domain,note\n203.0.113.9,a.example,imitates b.example\n", "203.0.113.9¦a.example"),
        ("date,description\n2026-01-01,C2 at 203.0.113.9\n", "203.0.113.9"),
        ("account,note\nann_corp.example#EXT#@tenant.example,left\n", "ann_corp.example#EXT#@tenant.example"),
        ("1.0.0.0,1.0.0.255,AU\n1.0.1.0,1.0.1.127,CN\n", "1.0.0.0/24¦1.0.1.0/25"),
        ("a.example\nb.example\n", "a.example¦b.example"),
        ("Details,,Values\nindicator,actor,score\na.example,bear,2\n", "a.example"),
        ("```csv\nuser;team\nann;red\n```\n", "ann"),
    ];
    assert_clear(&table(), &cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_feed_needs_no_options() {
    let bazaar = format!(
        "# A feed\n# \"seen\",\"md5_hash\",\"file_name\"\n\"2026\", \"{MD5}\", \"a, b.exe\"\n# 1 entry\n"
    );
    let zeek = "#fields\tindicator\tindicator_type\tmeta.url\na.example\tIntel::DOMAIN\thttp://b.example/c\n";
    let hosts = "127.0.0.1 localhost\n::1 localhost\n255.255.255.255 broadcasthost\n0.0.0.0 a.example b.example # c.example\n";
    let cases = [
        (&*bazaar, MD5),
        (zeek, "a.example"),
        (hosts, "a.example¦b.example"),
        (
            "[Adblock Plus 2.0]\n! A list\n||a.example^$third-party\n@@||b.example^\nc.example##.ad\n",
            "a.example",
        ),
        (
            "; DROP\n1.10.16.0/20 ; SBL1\n203.0.113.9\t8\n203.0.113.10#4#2\n",
            "1.10.16.0/20¦203.0.113.10¦203.0.113.9",
        ),
        ("Doe, John\nSales (EMEA)\nmimikatz # a tool\n", "Doe, John¦Sales (EMEA)¦mimikatz"),
        ("| ip | note |\n|---|---|\n| 203.0.113.9 | x |\n", "203.0.113.9"),
        (
            r#"{"source":"https://b.example/c","data":[{"ipAddress":"203.0.113.9","family":"win.qakbot"}]}"#,
            "203.0.113.9",
        ),
    ];
    assert_clear(&watched(), &cases).await;
    assert_clear(&Update { columns: Some(vec!["indicator".into()]), ..watched() }, &[(zeek, "a.example")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn what_is_ambiguous_is_named() {
    for (update, file, named) in [
        (table(), "a,b;c\nann,x;y\n", "`sep=;`"),
        (table(), "user,team\nann,red,blue\n", "more cells"),
        (table(), "Staff\nuser,team\nann,red\n", "no title"),
        (table(), "evil.ninja,x\nbad.example,y\n", "may be a row"),
        (table(), "Details,,Values\nuser,team,cost\nann,red,2\n", "no title"),
        (watched(), "user,team\nann,red\n", "--header"),
        (watched(), "a.example\nIt calls b.example and c.example\n", "no single indicator"),
        (watched(), "a.example\nsqlmap/1.7 (https://b.example)\n", "no single indicator"),
        (watched(), "a.example\nalert udp any any -> 203.0.113.9 53 (sid:1;)\n", "Snort"),
        (table(), "url,target\nhttp://a.example/b,Other\nhttp://a.example/c,Amazon.com\n", "under `target`"),
        (watched(), r#"[{"ip":"203.0.113.9","c2":"a.example"}]"#, "under `c2`"),
        (table(), "url,tag\nhttp://a.example/my files,x\n", "%20"),
        (watched(), "a.example\nTeam #4\n", "remark"),
        (watched(), "{\"ip\":\"10.0.0.1\"}\n{\"ip\":10.0.0.2}\n", "broken"),
    ] {
        let changes = read(&update, file).await.1;
        let said = format!("{:?} {:?}", changes.warnings, changes.rejected);
        assert!(said.contains(named), "{file}: {said}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_node_decodes_a_file_once_and_says_how() {
    let text = "login;office\r\njosé;München\r\n";
    let utf16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let latin = Vec::from_iter(text.chars().map(|c| c as u8));
    for (file, encoding, warnings) in
        [(text.into(), "UTF-8", 0), (utf16, "UTF-16", 0), (latin, "Windows-1252", 1)]
    {
        let (indicators, Changes { added, read_as, warnings: said, .. }) = read(&table(), file).await;
        assert_eq!((&*indicators, added, said.len()), ("josé", 1, warnings));
        assert_eq!((read_as.kind, read_as.encoding, read_as.delimiter), ("table", encoding, Some(';')));
    }
}

#[tokio::test(start_paused = true)]
async fn stix_and_misp_give_only_their_indicators_and_attributes() {
    let indicator = |id: u32, name: &str| json!({ "type": "indicator", "id": format!("indicator--{id}"), "pattern": format!("[domain-name:value = '{name}']") });
    let with = |mut object: Value, key: &str, value: Value| {
        object[key] = value;
        object
    };
    let objects = [
        indicator(1, "a.example"),
        indicator(2, "revoked.example"),
        json!({ "type": "domain-name", "id": "domain-name--1", "value": "revoked.example" }),
        json!({ "type": "file", "id": "file--1", "name": "lsass.exe", "hashes": { "MD5": MD5 } }),
        json!({ "type": "indicator", "id": "indicator--3", "pattern_type": "sigma", "pattern": "title: x\nip: 10.0.0.53" }),
        json!({ "type": "note", "id": "note--1", "content": "x".repeat(5_000) }),
        with(indicator(2, "revoked.example"), "revoked", true.into()),
    ];
    let lines = String::from_iter(objects.iter().map(|it| format!("{it}\n")));
    for file in [lines, format!("{:#}", json!({ "type": "bundle", "objects": objects }))] {
        let (indicators, changes) = read(&watched(), file).await;
        assert_eq!((&*indicators, changes.rejected_count, changes.read_as.kind), ("a.example", 1, "stix"));
    }
    let observables = json!({ "type": "bundle", "objects": objects[2..4] }).to_string();
    assert_eq!(read(&watched(), observables).await.0, format!("{MD5}¦revoked.example"));

    let attribute = |kind: &str, value: &str| json!({ "type": kind, "value": value, "to_ids": true });
    let event = json!({ "Event": {
        "Orgc": { "name": "cert.example" },
        "Attribute": [attribute("ip-dst|port", "203.0.113.9|80"), attribute("yara", "rule x {\n}"), attribute("link", "https://b.example/c")],
        "Object": [
            { "name": "file", "Attribute": [attribute("filename", "rundll32.exe"), attribute("md5", MD5)] },
            { "name": "domain-ip", "deleted": true, "Attribute": [attribute("domain", "gone.example")] },
        ],
    }});
    let (indicators, changes) = read(&watched(), event.to_string()).await;
    assert_eq!(
        (indicators, changes.rejected_count, changes.read_as.kind),
        (format!("203.0.113.9¦{MD5}"), 1, "misp")
    );
}

#[tokio::test(start_paused = true)]
async fn the_kind_beside_a_name_is_no_title() {
    let cases = [
        ("domain,a.example\ndomain,b.example\nip,203.0.113.9\n", "203.0.113.9¦a.example¦b.example"),
        ("a.example\thostname\nb.example\thostname\n", "a.example¦b.example"),
        ("2026-01-01,domain,a.example\n2026-01-02,domain,b.example\n", "a.example¦b.example"),
        ("domain,a.example.com\n", "a.example.com"),
        ("domain,cdn.name\na.example,\n", "a.example"),
        ("hostname,os.name\nweb1,Linux\n", "web1"),
    ];
    assert_clear(&table(), &cases).await;
    assert_clear(&watched(), &cases[..5]).await;
}

#[tokio::test(start_paused = true)]
async fn a_title_or_a_label_names_its_kind_in_any_of_its_words() {
    let cases = [
        (
            "ip,DomainName,C2URL\n,a.example,http://b.example/c\n203.0.113.9,,\n",
            "203.0.113.9¦a.example¦http://b.example/c",
        ),
        ("ExitAddress 203.0.113.9 2026-01-01 01:00:00\nDomain - a.example\n", "203.0.113.9¦a.example"),
    ];
    assert_clear(&watched(), &cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_column_of_nothing_but_indicators_is_taken_and_named_whatever_its_title() {
    let cases = [
        (
            "ip,c2,port\n203.0.113.9,a.example,443\n203.0.113.10,n/a,80\n",
            "203.0.113.10¦203.0.113.9¦a.example",
        ),
        (
            "ipaddress,domainname,senderemail\n203.0.113.9,a.example,e@b.example\n",
            "203.0.113.9¦a.example¦e@b.example",
        ),
    ];
    for (file, expected) in cases {
        let (indicators, changes) = read(&table(), file).await;
        assert_eq!(indicators, expected);
        assert!(changes.warnings.iter().any(|it| it.contains("--column")), "{file}");
    }
    let clear = [
        ("ioc,malware,reference\na.example,win.qakbot,https://b.example/c\n", "a.example"),
        ("ioc,c2\na.example,203.0.113.9\n", "203.0.113.9¦a.example"),
    ];
    assert_clear(&table(), &clear).await;
}

#[tokio::test(start_paused = true)]
async fn a_line_with_one_indicator_among_its_words_gives_that() {
    let named = format!("evil.exe {MD5}\n");
    let cases = [
        ("deny 203.0.113.9;\ndeny 198.51.100.0/24;\n", "198.51.100.0/24¦203.0.113.9"),
        ("add bad 203.0.113.9\nadd bad 203.0.113.10 timeout 60\n", "203.0.113.10¦203.0.113.9"),
        (&*named, MD5),
        ("a.example#phishing\nb.example#seen twice\n", "a.example¦b.example"),
        ("ann_corp.example#EXT#@tenant.example\n", "ann_corp.example#EXT#@tenant.example"),
    ];
    assert_clear(&watched(), &cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_url_may_go_on_to_the_name_of_its_file() {
    let file = "url,tag\nhttp://a.example/Invoice 2024.exe,x\n";
    let (indicators, changes) = read(&table(), file).await;
    let both = "http://a.example/Invoice¦http://a.example/Invoice%202024.exe";
    assert_eq!((&*indicators, changes.rejected, changes.warnings.len()), (both, vec![], 1));
}

/// Either the indicators are these, or the reply says what it doubts.
async fn assert_right_or_named(update: &Update, file: &str, expected: &str) {
    let (indicators, changes) = read(update, file).await;
    let is_named = !changes.warnings.is_empty() || changes.read_as.doubtful_title.is_some();
    assert!(indicators == expected || is_named, "{file}: {indicators}");
}

#[tokio::test(start_paused = true)]
async fn a_remark_that_ends_in_a_files_name_does_not_hide_its_url() {
    for remark in ["drops payload.exe", "- invoice.doc"] {
        let file = format!("url,tag\nhttp://a.example/k {remark},x\n");
        let (indicators, changes) = read(&table(), &file).await;
        assert!(indicators.split('¦').any(|it| it == "http://a.example/k"), "{indicators}");
        assert_eq!(changes.warnings.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_not_watched_may_have_a_second_column_of_addresses() {
    let staff = "email,manager\nbob@corp.example,ann@corp.example\n";
    for (watch, warnings) in [(false, 0), (true, 1)] {
        assert_eq!(read(&Update { watch: Some(watch), ..table() }, staff).await.1.warnings.len(), warnings);
    }
}

#[tokio::test(start_paused = true)]
async fn a_column_of_victims_gives_no_indicators_in_silence() {
    assert_right_or_named(
        &table(),
        "id,url,target\n1,https://a.example/b,Amazon.com\n",
        "https://a.example/b",
    )
    .await;
    assert_right_or_named(&table(), "ip,VictimName\n203.0.113.9,d.example\n", "203.0.113.9").await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known issue: a column of nothing but names is taken whatever its title"]
async fn known_issue_a_column_of_victims_gives_no_indicators() {
    assert_eq!(read(&table(), "ip,VictimName\n203.0.113.9,d.example\n").await.0, "203.0.113.9");
}

#[tokio::test(start_paused = true)]
async fn a_word_above_addresses_is_not_lost() {
    assert_right_or_named(&table(), "mimikatz\n203.0.113.50\n", "203.0.113.50¦mimikatz").await;
}

#[tokio::test(start_paused = true)]
async fn no_empty_answer_gives_an_indicator() {
    let update = Update { append: true, ..watched() };
    for file in [
        r#"{"status":"ok","data":null}"#,
        r#"{"query_status":"no_result"}"#,
        r#"{"count":0,"hits":[]}"#,
        r#"{"status":"ok","data":{"state":"empty"}}"#,
    ] {
        let rig = Rig::start(Limits::default()).await;
        rig.lists.update(&watched(), Cursor::new("a.example\n")).await.unwrap();
        let _ = rig.lists.update(&update, Cursor::new(file)).await;
        assert_eq!(rig.entries_after(Rank::default()).await.len(), 1, "{file}");
    }
    let rows = [(r#"[{"user":"ann"}]"#, "ann"), ("{\"user\":\"ann\"}\n{\"user\":\"bob\"}\n", "ann¦bob")];
    assert_clear(&watched(), &rows).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_title_that_looks_like_an_entry_is_named() {
    for (file, doubt) in [
        ("mimikatz\nrubeus\n", Some("mimikatz")),
        ("mimikatz\nrubeus\na.example\n", Some("mimikatz")),
        ("mutex\nrubeus\n", None),
        ("c2\na.example\n", Some("c2")),
        ("c2_domain\na.example\n", None),
        ("user,team\nann,red\n", None),
    ] {
        assert_eq!(read(&table(), file).await.1.read_as.doubtful_title.as_deref(), doubt, "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn observed_data_gives_its_observables() {
    let seen = json!({ "0": { "type": "domain-name", "value": "a.example" } });
    let data = json!({ "type": "observed-data", "first_observed": "2020-01-01T00:00:00Z", "objects": seen });
    assert_clear(&watched(), &[(&json!({ "type": "bundle", "objects": [data] }).to_string(), "a.example")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn what_is_withdrawn_is_left_out_however_it_is_wrapped() {
    let pattern = |name: &str| format!("[domain-name:value = '{name}.example']");
    let indicator = |name: &str, revoked: bool, until: &str| {
        json!({
            "type": "indicator", "id": format!("indicator--{name}"), "name": format!("{name}.example"),
            "pattern": pattern(name), "revoked": revoked, "valid_until": format!("{until}-01-01T00:00:00Z"),
        })
    };
    let all = [indicator("a", false, "2200"), indicator("b", true, "2200"), indicator("c", false, "1971")];
    let wrapped = json!({ "source": "x", "indicators": all }).to_string();
    let [a, b, c] = ["a", "b", "c"].map(pattern);
    let rows =
        format!("id,pattern,revoked,valid_until\n1,{a},false,\n2,{b},true,\n3,{c},,1971-01-01T00:00:00Z\n");
    let attributes = r#"{"data":[{"value":"a.example","to_ids":true},{"value":"b.example","to_ids":false}]}"#;
    for file in [&*wrapped, &rows, attributes, "ioc,to_ids\na.example,1\nb.example,0\n"] {
        assert_clear(&watched(), &[(file, "a.example")]).await;
    }
    let named = Update { columns: Some(vec!["name".into()]), ..watched() };
    assert_clear(&named, &[(&json!({ "type": "bundle", "objects": all }).to_string(), "a.example")]).await;

    let rig = Rig::start(Limits::default()).await;
    rig.add(&watched(), &wrapped).await.unwrap();
    let revocation = json!({ "indicators": [indicator("a", true, "2200")] }).to_string();
    rig.add(&Update { append: true, ..watched() }, &revocation).await.unwrap();
    assert_eq!(rig.list().entries(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_answer_with_nothing_new_adds_nothing() {
    let rig = Rig::start(Limits::default()).await;
    rig.add(&watched(), "a.example\n").await.unwrap();
    let appended = Update { append: true, ..watched() };
    for answer in [
        r#"{"more":false}"#,
        r#"{"more":false,"objects":[]}"#,
        r#"{"count":0,"results":[]}"#,
        r#"{"status":"ok","data":[]}"#,
    ] {
        assert_eq!(rig.add(&appended, answer).await.unwrap().added, 0, "{answer}");
    }
    let lone = rig.add(&appended, r#"{"port":4444,"tags":[]}"#).await.unwrap();
    assert!(lone.added == 0 && lone.warnings[0].contains("--column port"), "{:?}", lone.warnings);
    assert_eq!(rig.add(&appended, r#"[{"port":4444,"tags":[]}]"#).await.unwrap().added, 1);
    let rows = "{\"id\":1,\"items\":[]}\n{\"id\":2,\"items\":[]}\n";
    assert_eq!(rig.add(&appended, rows).await.unwrap().added, 2);
}

#[tokio::test(start_paused = true)]
async fn a_name_under_a_title_of_files_is_no_host() {
    let rig = Rig::start(Limits::default()).await;
    rig.add(&table(), "filename,domain\ninvoice.zip,evil.zip\n").await.unwrap();
    let entries = rig.entries_after(Rank::default()).await;
    let mut kinds = Vec::from_iter(entries.iter().map(|it| (&*it.listed.text, it.listed.target.kind())));
    kinds.sort();
    assert_eq!(kinds, [("evil.zip", "domain"), ("invoice.zip", "text")]);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_its_feed_says_is_a_files_is_no_host() {
    for (update, file) in [
        (watched(), r#"{"Event":{"Attribute":[{"type":"filename","value":"a.zip","to_ids":true}]}}"#),
        (watched(), r#"{"type":"file","id":"file--1","name":"a.zip"}"#),
        (watched(), r#"[{"file":{"name":"a.zip"}}]"#),
        (watched(), r#"[{"indicator":"a.zip","type":"FilePath"}]"#),
        (watched(), "#fields\tindicator\tindicator_type\na.zip\tIntel::FILE_NAME\n"),
        (watched(), "filename: a.zip\n"),
        (table(), "file.name,note\na.zip,x\n"),
        (table(), "type,value\nfile name,a.zip\n"),
    ] {
        let rig = Rig::start(Limits::default()).await;
        rig.add(&update, file).await.unwrap();
        let entries = rig.entries_after(Rank::default()).await;
        let targets = Vec::from_iter(entries.iter().map(|it| &it.listed.target));
        assert_eq!(targets, [&spoor_query::Target::Word("a.zip".into())], "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn empty_pages_give_no_indicators_however_they_were_saved() {
    for page in [r#"{"status":"ok","data":[]}"#, r#"{"count":1000,"results":[]}"#] {
        for file in [format!("{page}\n{page}\n"), format!("[{page}]")] {
            let (indicators, changes) = read(&watched(), &file).await;
            assert_eq!((&*indicators, changes.warnings.len()), ("", 1), "{file}");
        }
    }
    assert_eq!(read(&watched(), r#"[{"error":"none"}]"#).await.0, "");
}

#[tokio::test(start_paused = true)]
async fn a_files_row_keeps_its_host_and_a_nested_name_beside_a_hash_is_no_indicator() {
    let hash = "a3".repeat(32);
    for (update, file, expected) in [
        (table(), format!("type,sha256,domain\nfile,{hash},evil.example\n"), &["domain", "hash"][..]),
        (table(), "type,url\nfile,http://evil.example/\n".into(), &["domain"]),
        (
            watched(),
            format!(r#"[{{"file":{{"name":"svchost.exe","hash":{{"sha256":"{hash}"}}}}}}]"#),
            &["hash"],
        ),
    ] {
        let rig = Rig::start(Limits::default()).await;
        rig.add(&update, &file).await.unwrap();
        let entries = rig.entries_after(Rank::default()).await;
        let mut kinds = Vec::from_iter(entries.iter().map(|it| it.listed.target.kind()));
        kinds.sort();
        assert_eq!(kinds, expected, "{file}");
    }
}
