//! Every cell of a list is searched for, or its column is named as not searched.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_query::{IndicatorList, ListError};

use crate::fixture::pick;

const KEY: &str = "ZORKZQZQZQZQZQZQZQZQ";

fn read(list: &str, columns: &[&str]) -> Result<IndicatorList, ListError> {
    let columns = Vec::from_iter(columns.iter().map(|it| it.to_string()));
    IndicatorList::read_columns(list.replace("KEY", KEY).as_bytes(), &columns)
}

fn entries(list: &IndicatorList) -> Vec<&str> {
    list.indicators.iter().map(|it| &*it.text).collect()
}

#[test]
fn a_column_that_is_not_searched_is_named_and_can_be_chosen() {
    for (list, named, chosen) in [
        ("ip,access_key\n10.1.2.3,KEY", "access_key", "Access_Key"),
        ("ip;access_key\n10.1.2.3;KEY", "access_key", "2"),
        ("| ip | key |\n|---|---|\n| 10.1.2.3 | KEY |", "key", "key"),
        ("# \"ip\",\"key\"\n\"10.1.2.3\", \"KEY\"", "key", "key"),
        ("ip\n10.1.2.3\n\nip,\n10.1.2.3,KEY", "2", "2"),
        ("10.1.2.3,KEY\n10.1.2.4,", "remarks", "2"),
        (r#"{"result": {"ip": "10.1.2.3", "key": "KEY"}}"#, "key", "result.key"),
        ("{\"ip\": \"10.1.2.3\"}\n{\"keys\": [\"KEY\"]}", "keys", "keys"),
    ] {
        assert_eq!(read(list, &[]).unwrap().unsearched.unwrap().columns, [named], "{list}");
        let chosen = read(list, &[chosen]).unwrap();
        assert_eq!((entries(&chosen).last(), &chosen.unsearched), (Some(&KEY), &None), "{list}");
    }
    assert_eq!(read("mutex,KEY\nip,10.1.2.3", &[]).unwrap().unsearched.unwrap().columns, ["header"]);
    assert_eq!(entries(&read("owner,key\nann,KEY", &["key"]).unwrap()), [KEY]);
    assert_eq!(entries(&read(r#"[{"account": 123456789012}]"#, &["account"]).unwrap()), ["123456789012"]);
    assert_eq!(read("10.1.2.3 ; SBL1\nevil.example - phishing", &["1"]).unwrap().unsearched, None);
}

#[test]
fn a_list_that_is_searched_whole_names_nothing() {
    for list in [
        "# a feed\n10.1.2.3 # a scanner\nevil.example\nKEY\ntwo words\nC:\\a b\\c.exe",
        "Domains:\n1. evil[.]example\n- 10.1.2.3, 10.1.2.4",
        "0.0.0.0 evil.example\n127.0.0.1 worse.example",
        "type,value\nip,10.1.2.3\nusername,KEY",
        "ip,reference,note\n10.1.2.3,https://blog.example/a,\n10.1.2.4,,n/a",
        r#"{"data": ["10.1.2.3", "KEY"], "next": null}"#,
    ] {
        let list = read(list, &[]).unwrap();
        assert!(list.unsearched.is_none() && list.rejected.is_empty(), "{list:?}");
    }
}

#[test]
fn a_misspelt_column_and_a_list_with_none_to_search_are_refused() {
    for list in ["ip,key\n10.1.2.3,KEY", r#"{"ip": "10.1.2.3", "key": "KEY"}"#] {
        let refusal = read(list, &["ip", "kye"]).unwrap_err().to_string();
        assert_eq!(refusal, "the list has no column `kye`; its other titles are: key");
    }
    assert!(read(r#"{"key": "KEY"}"#, &[]).unwrap_err().to_string().contains("--column"));
}

#[test]
fn a_list_of_too_many_lines_is_refused_whatever_they_repeat() {
    let list =
        |lines: usize| String::from_iter((0..lines).map(|at| ["a\n", "\n"][at.count_ones() as usize % 2]));
    assert_eq!(read(&list(1_000_000), &[]).unwrap().indicators.len(), 1);
    assert_eq!(read(&list(1_000_001), &[]), Err(ListError::TooLong));
}

/// One text with no shape, among cells that are all searched for. So whatever is named can only be that text.
#[test]
fn text_is_searched_for_or_named_wherever_it_stands() {
    const TITLES: [&str; 12] = [
        "ip",
        "value",
        "file",
        "reference",
        "comment",
        "tags",
        "type",
        "result",
        "data",
        "x",
        "start",
        "name",
    ];
    let mut named = 0;
    for seed in 0..5000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let text = pick(random, &[KEY, "mallory", "123456789012", "svc_backup", "ann-lee", "李雷", "x9"]);
        let (width, height) = (random.random_range(1..4), random.random_range(1..4));
        let mut cells = Vec::from_iter((1..=width * height).map(|n| format!("10.1.{n}.3")));
        let form =
            pick(random, &["_", "_", "_", "@ _", "_ @", "@ (_)", "@,_", "_;@", "_|@", "@\n_", "other,_"]);
        cells[random.random_range(0..width * height)] = form.replace('_', text).replace('@', "evil.example");
        let titles = Vec::from_iter((0..width).map(|at| TITLES[(seed as usize + 5 * at) % 12].to_owned()));
        let objects =
            cells.chunks(width).map(|row| Value::from_iter(titles.iter().cloned().zip(row.to_vec())));
        let list = match pick(random, &[",", ";", "\t", "|", "lines", "array", "python", "columns", "text"]) {
            "lines" => String::from_iter(objects.map(|it| format!("{it}\n"))),
            "array" => format!("# feed\n{:#}", json!({ &titles[0]: Vec::from_iter(objects) })),
            "python" => String::from_iter(objects.map(|it| format!("{it},\n"))).replace('"', "'"),
            "columns" => json!({ &titles[0]: cells }).to_string(),
            "text" => String::from_iter(cells.chunks(width).map(|row| format!("- {}\n", row.join(" ")))),
            mark => {
                let quote = pick(random, &["", "\""]);
                let row =
                    |row: &[String]| format!("{quote}{}{quote}\n", row.join(&[quote, mark, quote].concat()));
                let header = titles.contains(&"ip".into()) || titles.contains(&"value".into());
                String::from_iter(
                    header.then_some(&titles[..]).into_iter().chain(cells.chunks(width)).map(row),
                )
            }
        };
        let Ok(read) = read(&list, &[]) else { continue };
        if !entries(&read).contains(&text) {
            named += 1;
            let reports = read.unsearched.iter().chain(&read.rejected);
            assert!(reports.count() > 0, "seed {seed}: {text} is lost from\n{list}\n{:?}", entries(&read));
        }
    }
    assert!((1000..4500).contains(&named), "{named}");
}

#[test]
fn no_guess_about_a_header_a_comment_or_a_quote_drops_a_row() {
    let lost = [
        ("type,value\ndomain,evil.example\n\nmutex,Cache\nuser,KEY", &["value"][..]),
        ("type,value\ndomain,evil.example\n\nmutex,KEY", &["2"]),
        ("kind,type,value\nnet,domain,evil.example\nhost,mutex,KEY", &["value"]),
        ("ip,type\n10.1.2.3,ip\n# more\n10.1.2.4,ip\nKEY,key", &["ip"]),
        ("type,value\nip,10.1.2.3\n\nDomains\nuser,KEY", &["value"]),
        ("case;key\nIR-7;other\n;KEY", &["key"]),
        ("type;indicator\nuser;other\n;KEY", &[]),
        ("ticket,key\n17,other\n#18,KEY", &["key"]),
        ("key\tnote\nother\t\"Fancy Bear\nKEY\tC2\nthird\tcalled \"Sofacy\"", &["key"]),
        ("note,key\n\"cut sho,KEY", &["key"]),
        ("| ip | key |\n|---|---|\n| 10.1.2.3 | KEY |", &["2"]),
        ("note,key\nx,=\"KEY\"", &["key"]),
        (r#"[{"key": "other"}, {"key": {"id": "KEY"}}]"#, &["key"]),
    ]
    .into_iter()
    .filter(|(list, columns)| !read(list, columns).is_ok_and(|it| entries(&it).contains(&KEY)));
    assert_eq!(Vec::from_iter(lost), []);
    assert!(
        entries(&read("note,ip\nCobalt Strike, beacon,10.1.2.3", &["ip"]).unwrap()).contains(&"10.1.2.3")
    );
    assert_eq!(read("note,account\na,KEY\nb,1.11E+11", &["account"]).unwrap().rejected.len(), 1);
}

#[test]
fn each_value_of_a_chosen_column_is_searched_for_or_reported() {
    let odd = [
        "", "#18", "// x", "host", "mutex", "value", "ip", "\"cut", "5\"", "a \"b\"", "a_ b", "[1]", "{}",
        "text:a", "note", "C2", "start", "end", "10.9.9.9", "\"a\nb\"",
    ];
    let (mut searched, mut lost) = (0, Vec::new());
    for seed in 0..4000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mark, width) = (pick(random, &[",", ";", "\t"]), random.random_range(2..5));
        let chosen = random.random_range(0..width);
        let mut titles = ["type", "case", "note", "owner"][..width].to_vec();
        titles[chosen] = "value";
        let (mut list, values) = (titles.join(mark), ["Mallory0", "Mallory1", "Mallory2", "Mallory3"]);
        for value in values {
            let cells = if random.random_bool(0.8) { width } else { random.random_range(chosen + 1..=width) };
            let row =
                Vec::from_iter((0..cells).map(|at| if at == chosen { value } else { pick(random, &odd) }));
            list += pick(random, &["\n", "\n", "\n", "\n\n", "\n# more\n", "\n\nHosts\n"]);
            // A row with a cell too few and a delimiter too many cannot be told from a sound one.
            list += &row
                .join(mark)
                .replace('_', if cells == width && !row.contains(&"\"cut") { mark } else { "" });
        }
        let Ok(read) = read(&list, &[pick(random, &["value", &(chosen + 1).to_string()])]) else { continue };
        let is_searched =
            |value: &&str| read.indicators.iter().chain(&read.doubtful).any(|it| it.text == *value);
        let is_reported = read.unsearched.is_some() || !read.rejected.is_empty();
        if !values.iter().all(is_searched) && !is_reported {
            lost.push(format!("seed {seed}: {list:?} gives {:?}", entries(&read)));
        }
        searched += values.into_iter().filter(is_searched).count();
    }
    assert!(lost.is_empty(), "{}", lost.join("\n"));
    assert!(searched > 14_000, "{searched}");
}

#[test]
fn chosen_columns_cut_no_entry_below_their_table() {
    let table = "id,indicator,source\n1,10.1.2.3,blog.example\n\n";
    for rest in [
        "evil.example, a.example",
        "a.example, b.example\nevil.example, c.example, d.example",
        "a.example\nevil.example, b.example",
        "Domains\nevil.example, c2 server",
        "Domains\n\nevil.example, a.example, b.example",
    ] {
        let list = read(&[table, rest].concat(), &["indicator"]).unwrap();
        assert!(entries(&list).contains(&"evil.example"), "{rest}");
    }
    let list = read(&[table, "2,10.1.2.4,blog.example\n3,10.1.2.5"].concat(), &["indicator"]).unwrap();
    assert_eq!((entries(&list), &list.unsearched), (vec!["10.1.2.3", "10.1.2.4", "10.1.2.5"], &None));
}

#[test]
fn a_column_between_bars_can_be_chosen_by_number() {
    for list in ["user|id\nKEY|7", "\"user\"|\"id\"\n\"KEY\"|\"7\"", "| who | id |\n|---|---|\n| KEY | 7 |"] {
        assert!(entries(&read(list, &["1"]).unwrap()).contains(&KEY), "{list}");
    }
}

#[test]
fn what_follows_a_row_or_a_table_costs_no_entry() {
    for (list, column) in [
        ("KEY|7\n# c\nabcd|8", "1"),
        ("a, b, c|3\nKEY|7", "1"),
        ("Weekly report,,\n,,\nuser,count,seen\nKEY,7,x", "user"),
        ("{\"id\":1,\"ioc\":\"10.1.2.3\"}\n{\"id\":2,\"ioc\":\"KEY\",}", "ioc"),
        ("KEY|7\nHosts\nabcd|8", "1"),
        ("id,indicator\n1,10.1.2.3\nDomains\nKEY.example, c2 server", "indicator"),
    ] {
        assert!(
            entries(&read(list, &[column]).unwrap()).iter().any(|it| it.trim_end_matches(".example") == KEY),
            "{list}"
        );
    }
}

#[test]
fn a_listed_network_of_mapped_addresses_is_not_all_of_ipv4() {
    for list in ["::ffff:0:0/96", "network,note\n::ffff:0.0.0.0/96,mapped", "[\"0:0:0:0:0:ffff::/96\"]"] {
        let list = read(list, &[]).unwrap();
        assert!(crate::published::finds(&list, "from ::ffff:10.1.2.3"));
        assert!(!crate::published::finds(&list, "from 10.1.2.3"));
    }
}

/// Each row has a value of its own. It must be searched for, unless the list is refused or something is named.
#[test]
fn every_row_is_searched_for_or_named_whatever_stands_between_the_rows() {
    let between = [
        "",
        "",
        "",
        "",
        "\n",
        "# c\n",
        "Domains\n",
        "Seen last week\n",
        "## Users\n",
        "---\n",
        "Hosts:\n",
        "; a|b\n",
        "{}\n",
    ];
    let others = ["7", "", "x y", "a,b", "a;b;c", "a|b", "10.9.9.9", "host", "#1", "value", "[1]", "n/a"];
    let (mut clean, mut lost) = (0, Vec::new());
    for seed in 0..20_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mark, width) = (pick(random, &[",", ";", "\t", "|", " | ", ", "]), random.random_range(2..4));
        let (chosen, has_header) = (random.random_range(0..width), random.random_bool(0.3));
        let mut titles = ["case", "note", "owner"][..width].to_vec();
        titles[chosen] = "indicator";
        let mut list = if has_header { titles.join(mark) + "\n" } else { String::new() };
        let values = &["svc_backup", "abcd", "evil.example", "Mallory"][..random.random_range(1..5)];
        for value in values {
            let mut other = || Some(pick(random, &others)).filter(|it| !it.contains(mark.trim_matches(' ')));
            let row = Vec::from_iter(
                (0..width).map(|at| if at == chosen { value } else { other().unwrap_or("8") }),
            );
            list += &format!("{}\n{}", row.join(mark), pick(random, &between));
        }
        let column =
            if has_header && random.random_bool(0.5) { "indicator".into() } else { (chosen + 1).to_string() };
        let Ok(read) = read(&list, &[&column]) else { continue };
        if read.unsearched.is_none() && read.rejected.is_empty() {
            clean += 1;
            let searched = Vec::from_iter(read.indicators.iter().chain(&read.doubtful).map(|it| &it.target));
            if !values.iter().all(|it| searched.contains(&&spoor_query::Indicator::parse(it).unwrap().target))
            {
                lost.push(format!("seed {seed}: column {column} of {list:?} gives {:?}", entries(&read)));
            }
        }
    }
    assert!(lost.is_empty(), "{} lists, such as\n{}", lost.len(), lost[..lost.len().min(20)].join("\n"));
    assert!(clean > 10_000, "{clean}");
}

#[test]
fn an_entry_that_ends_like_the_chosen_column_is_no_header() {
    for (list, column, expected) in [
        ("203.0.113.1\n\n203.0.114.1", "1", ["203.0.113.1", "203.0.114.1"]),
        ("203.0.113.1,c2\n203.0.113.7,c2", "1", ["203.0.113.1", "203.0.113.7"]),
        ("host\nevil.host\nb.example.com", "host", ["evil.host", "b.example.com"]),
    ] {
        assert_eq!(entries(&read(list, &[column]).unwrap()), expected, "{list}");
    }
}

fn is_seen(list: &str, columns: &[&str], value: &str) -> bool {
    let mut list = read(&list.replace('@', value), columns).unwrap();
    list.indicators.append(&mut list.doubtful);
    crate::published::finds(&list, &json!({ "seen": value }).to_string())
}

#[test]
fn a_chosen_cell_that_reads_as_a_comment_is_searched_for() {
    for value in ["//fileserver9/loot", "#opsroom", "# DECRYPT MY FILES #", ";reboot"] {
        for (list, column) in [
            ("share\nabcd\n@\nefgh", "share"),
            ("share\n@\nabcd", "share"),
            ("abcd\n@\nefgh", "1"),
            ("share,n\nabcd,1\n@,2", "share"),
            ("share,n\nabcd,1\n@", "share"),
            ("n,share\n1,abcd\n# 2,@", "share"),
            ("abcd,1\n@,2\nefgh,3", "1"),
            ("@,2\nabcd,1\nefgh,3", "1"),
        ] {
            assert!(is_seen(list, &[column], value), "{value} in {list:?}");
        }
        assert!(!is_seen("abcd\n@", &[], value) && !is_seen("@\nshare\nabcd", &["share"], value), "{value}");
    }
}

#[test]
fn a_chosen_cell_that_reads_as_no_value_is_an_entry() {
    for value in ["unknown", "None", "null", "n/a"] {
        for list in ["n,ioc\n1,KEY\n2,@\n3,-\n4,", r#"[{"ioc": "KEY"}, {"ioc": "@"}, {"ioc": null}]"#] {
            let list = list.replace('@', value);
            assert_eq!(entries(&read(&list, &["ioc"]).unwrap()), [KEY, value]);
            assert_eq!(entries(&read(&list, &[]).unwrap()), [KEY]);
        }
    }
}

#[test]
fn a_control_character_hides_no_entry() {
    for mark in ["\x1a", "\x04", "\x07", "\x0b", "\x0c", "\x1e", "\x7f", "\u{85}", "\u{9d}"] {
        for value in [KEY, "invoice_2026.exe", r"C:\Temp\zork", "http://bad.example.org/a/b.php?x=1&y=2"] {
            for list in ["abcd\r\n@^", "abcd\n^@\n^", "ioc,ip\n@^,", "ip,ioc\n,\"@\"^"] {
                let list = read(&list.replace('^', mark).replace('@', value), &[]).unwrap();
                assert!(entries(&list).contains(&value) && list.rejected.is_empty(), "{list:?}");
            }
            for list in ["abcd^@", "@^abcd", "10.1.2.3^@"] {
                // After an address and white space, it is a remark.
                let list = list.replace('^', mark).replace('@', value);
                let is_named = mark.trim().is_empty() && read(&list, &[]).unwrap().unsearched.is_some();
                assert!(is_named || is_seen(&list, &[], value), "{list:?}");
            }
        }
    }
}

#[test]
fn a_chosen_word_is_one_indicator_whatever_it_holds() {
    let account = "ann_corp.example#EXT#@tenant.example";
    let file = format!("account,note\n{account},left\n");
    let list = spoor_query::IndicatorList::read_columns(file.as_bytes(), &["account".into()]).unwrap();
    assert_eq!(Vec::from_iter(list.indicators.iter().map(|it| &*it.text)), [account]);
}
