//! Reading files of rules, linking them, and what is refused.

use spoor_model::{Level, SourceId};
use spoor_rules::{Rule, RuleKind, RuleSet, alert_id, load};

use crate::{matched_ids, refusal, rule_set, source};

const RULE: &str =
    "title: Odd Login!\nlevel: high\nauthor: Ann\ntags: [a.b]\ndetection:\n  s:\n    f: x\n  condition: s\n";

#[test]
fn files_load_as_editors_save_them() {
    let windows = format!("\u{feff}---\n{RULE}").replace('\n', "\r\n");
    let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let framed = format!("%YAML 1.2\n---\n{RULE}...\n# the end\n---\n");
    let old_mac = framed.replace('\n', "\r");
    for bytes in [RULE.as_bytes(), windows.as_bytes(), &utf16, framed.as_bytes(), old_mac.as_bytes()] {
        let [Ok(rule)] = &load(bytes)[..] else { panic!("{:?}", load(bytes)) };
        assert_eq!(rule.text(), RULE);
        let info = Rule::restore(rule.text(), 3).unwrap().info().clone();
        assert_eq!((&*info.id, info.level, info.author.as_deref()), ("odd-login", Level::High, Some("Ann")));
        assert_eq!((&info.tags[..], info.version), (&["a.b".to_owned()][..], 3));
    }
}

#[test]
fn a_broken_document_spoils_no_other() {
    let loaded = load(
        format!("id: a\nquery: x\n---\nid: b\nlevel: [\n---\nid: c\nquery: '('\n---\n{RULE}").as_bytes(),
    );
    let [Ok(_), Err(syntax), Err(query), Ok(_)] = &loaded[..] else { panic!("{loaded:?}") };
    assert!(syntax.reason.contains("line 6"), "{syntax}");
    assert_eq!(query.rule.as_deref(), Some("c"));
}

#[test]
fn anchors_and_merges_are_expanded() {
    let set = rule_set("id: r\ndetection:\n  a: &a {f: x}\n  b: {<<: *a, g: y}\n  condition: b");
    assert_eq!(matched_ids(&set, &source("s"), "{\"g\":\"y\"}\n{\"f\":\"x\",\"g\":\"y\"}"), ["r"]);
}

#[test]
fn what_cannot_be_supported_is_refused_with_the_reason() {
    let selections = [
        ("f|bogus: a", "not a Sigma modifier"),
        ("f|expand: '%admins%'", "%admins%"),
        ("f|re: '(?=a)'", "look-around"),
        ("f|cidr: 10.0.0.0/33", "not a network"),
        ("f|base64: 'a*'", "wildcard"),
        ("f|gt: many", "not a number"),
        ("f|contains|endswith: a", "cannot follow"),
        ("f|i: a", "go with `re`"),
        ("f|exists: maybe", "true or false"),
        ("f: {g: a}", "list or a map"),
        ("f: []", "empty"),
        ("f: a, f: b", "twice"),
    ];
    let conditions = [
        ("t", "names no selection"),
        ("1 of t*", "names no selection"),
        ("s and", "ends too soon"),
        ("(s", "not closed"),
        ("s s", "unexpected"),
        ("2 of them", "not Sigma"),
        ("s | count() > 5", "correlation"),
    ];
    let correlations = [
        ("type: event_count, rules: [gone], timespan: 1m, condition: {gte: 2}", "`gone`"),
        ("type: event_count, rules: [c], timespan: 1m, condition: {gte: 2}", "itself"),
        ("type: event_count, rules: [a], timespan: 1M, condition: {gte: 2}", "`timespan`"),
        ("type: event_count, rules: [a], timespan: 1m, condition: {lt: 1}", "lack of matches"),
        ("type: event_count, rules: [a], timespan: 1m, group_by: [f], condition: {gte: 2}", "group_by"),
        ("type: event_count, rules: [a], timespan: 1m", "`condition` needs"),
        ("type: value_count, rules: [a], timespan: 1m, condition: {gte: 2}", "`field`"),
        ("type: magic, rules: [a], timespan: 1m", "not a type"),
    ];
    let bomb = (1..12).fold("id: r\na0: &a0 [x, x]\n".to_owned(), |yaml, n| {
        format!("{yaml}a{n}: &a{n} [{}]\n", format!("*a{}, ", n - 1).repeat(9))
    });
    let circle =
        |id, other| format!("id: {id}\ncorrelation: {{type: temporal, rules: [{other}], timespan: 1m}}\n");
    let documents = [
        ("# nothing".to_owned(), "no rule"),
        ("- a".to_owned(), "YAML map"),
        ("id: r".to_owned(), "exactly one of"),
        ("id: r\nlevel: dire\nquery: x".to_owned(), "`level`"),
        ("id: r\nquery: x | count by f | where count > 1".to_owned(), "`window`"),
        ("id: r\nwindow: 1m\nquery: x | count by f".to_owned(), "where"),
        ("id: r\nquery: x\n---\nid: r\nquery: y".to_owned(), "another rule"),
        ("id: r\nfilter: {rules: [gone], s: {f: a}, condition: not s}".to_owned(), "`gone`"),
        (format!("{}---\n{}", circle("a", "b"), circle("b", "a")), "circle"),
        (format!("id: r\nx: {}{}", "[".repeat(100), "]".repeat(100)), "too deeply"),
        (bomb, "expand too far"),
    ];
    let cases = selections
        .map(|(it, why)| (format!("id: r\ndetection: {{s: {{{it}}}, condition: s}}"), why))
        .into_iter()
        .chain(
            conditions
                .map(|(it, why)| (format!("id: r\ndetection: {{s: {{f: a}}, condition: '{it}'}}"), why)),
        )
        .chain(
            correlations
                .map(|(it, why)| (format!("id: a\nquery: x\n---\nid: c\ncorrelation: {{{it}}}"), why)),
        )
        .chain(documents);
    for (yaml, why) in cases {
        assert!(refusal(&yaml).contains(why), "{yaml}\n{}", refusal(&yaml));
    }
}

#[test]
fn no_cut_or_spliced_file_panics() {
    let text = format!(
        "%YAML 1.2\n--- é\n{RULE}--- \n...\nid: é\nwindow: 1m\nquery: é | count | where count > 1\n---"
    );
    for at in 0..text.len() {
        let (head, tail) = text.as_bytes().split_at(at);
        for bytes in [
            head.to_vec(),
            tail.to_vec(),
            [tail, head].concat(),
            [head, "\n---\u{a0}".as_bytes(), tail].concat(),
        ] {
            let loaded = load(&bytes);
            assert!(!loaded.is_empty());
            RuleSet::compile(loaded.into_iter().flatten());
        }
    }
}

#[test]
fn a_filter_narrows_the_rules_it_names() {
    let rule = |id| format!("id: {id}\nname: {id}_name\ndetection: {{s: {{f: x}}, condition: s}}\n---\n");
    let filter = |id, rules, user| {
        format!("id: {id}\nfilter: {{rules: {rules}, s: {{user: {user}}}, condition: not s}}\n---\n")
    };
    let set = rule_set(
        &[rule("a"), rule("b"), filter("one", "[a_name]", "ann"), filter("every", "any", "bob")].concat(),
    );
    let of = |user| matched_ids(&set, &source("s"), &format!(r#"{{"f":"x","user":"{user}"}}"#));
    assert_eq!([of("cy"), of("ann"), of("bob")], [&["a", "b"][..], &["b"], &[]]);
    assert_eq!(set.get("one").unwrap().kind(), RuleKind::Filter);
}

#[test]
fn native_rules_keep_to_their_sources() {
    let set = rule_set(
        "id: all\nquery: failed\n---\nid: some\nsources: [auth, _audit]\nquery: '\"Failed password\"'",
    );
    let of = |name| matched_ids(&set, &source(name), "Failed password for root\nunfailed");
    assert_eq!([of("auth"), of("_audit"), of("web")], [&["all", "some"][..], &["some"], &["all"]]);
}

#[test]
fn every_form_of_query_gets_past_the_prefilter() {
    let queries = [
        "10.1.2.3",
        "2001:db8::/32",
        "ip=10.0.0.0/8",
        "peer:10.1.2.3",
        "domain(evil.com)",
        "mimi*",
        "/re+gex/",
        "n>5",
        "n in (6, 7)",
        "peer:inner",
        "x=null",
        "NOT y=1",
        "Ünï",
        "q",
    ];
    let rules = (0..).zip(queries).map(|(id, query)| format!("---\nid: r{id}\nquery: '{query}'\n"));
    let set = rule_set(&rules.collect::<String>());
    let hit = r#"{"ip":"::ffff:10.9.9.9","peer":{"inner":"10.1.2.3:443"},"n":7,"x":null,"m":"a.EVIL.com mimik\u0061tz reegex [2001:DB8::1] üNÏ q"}"#;
    assert_eq!(matched_ids(&set, &source("s"), hit).len(), queries.len());
    let miss = r#"{"ip":"110.1.2.3","peer":"outer","n":5,"x":1,"y":1,"m":"not-evil.com amimi rgex qq"}"#;
    assert_eq!(matched_ids(&set, &source("s"), miss), [""; 0]);
}

#[test]
fn an_alert_id_follows_from_the_rule_and_the_line_and_never_changes() {
    let id = alert_id("r", SourceId(1), "k", 1, b"x");
    assert_eq!(id.to_string(), "817505921c0cf2801e1d819ddc372940");
    let others = [
        alert_id("q", SourceId(1), "k", 1, b"x"),
        alert_id("r", SourceId(2), "k", 1, b"x"),
        alert_id("r", SourceId(1), "l", 1, b"x"),
        alert_id("r", SourceId(1), "k", 2, b"x"),
        alert_id("r", SourceId(1), "k", 1, b"y"),
    ];
    assert!(!others.contains(&id));
}

#[test]
fn a_key_that_would_be_ignored_is_refused_unless_it_was_saved() {
    for (line, named) in
        [("sorces: [web]", "`sorces`"), ("disabled: true", "`disabled`"), ("enabled: maybe", "`enabled`")]
    {
        let yaml = format!("id: r\nquery: a\n{line}\n");
        assert!(refusal(&yaml).contains(named), "{line}");
        assert!(spoor_rules::Rule::restore(&yaml, 1).unwrap().is_enabled());
    }
    let off = rule_set("id: r\nquery: a\nx-ticket: 7\ndescription: b\nenabled: no\n");
    assert!(!off.alerts_by_itself(&off.rules()[0]));
}

#[test]
fn an_ambiguous_query_is_refused_when_new_and_runs_with_a_hint_when_saved() {
    for (query, advice, line) in [
        ("* | where a = b", "`a = field(b)`", r#"{"a":"b"}"#),
        (r#"Image="*x.exe""#, r#"`*"x.exe"`"#, r#"{"Image":"*x.exe"}"#),
        ("a NOT [inputlookup allow.csv]", "subsearch", "a allow.csv]"),
    ] {
        let yaml = format!("id: r\nquery: '{query}'\n");
        assert!(refusal(&yaml).contains(advice), "{query}");
        let saved = Rule::restore(&yaml, 1).unwrap();
        assert!(saved.hints()[0].contains(advice), "{query}");
        assert_eq!(matched_ids(&spoor_rules::RuleSet::compile([saved]), &source("s"), line), ["r"]);
    }
    let set = rule_set("id: r\nquery: '* | where a != field(b)'");
    assert_eq!(matched_ids(&set, &source("s"), "{\"a\":1,\"b\":1}\n{\"a\":1,\"b\":2}\n{\"a\":1}"), ["r"]);
}

#[test]
fn an_unknown_tag_or_a_filter_of_no_rules_is_refused_unless_it_is_saved_already() {
    let sigma = |item| format!("id: r\ndetection:\n  s:\n    {item}\n  condition: s\n");
    for (text, reason) in [
        (sigma("ip: !include bad.yml"), "tag"),
        (sigma("ip: !not [a, b]"), "tag"),
        (sigma("user: !str"), "tag"),
        (sigma("user: !!binary YQ=="), "tag"),
        ("id: r\nquery: !backup wipe\n".into(), "tag"),
        ("id: r\nquery: ! wipe\n".into(), "tag"),
        ("id: f\nfilter: {rules: [], s: {ip: a}, condition: not s}\n".into(), "at least one rule"),
    ] {
        assert!(refusal(&text).contains(reason), "{text}");
        Rule::restore(&text, 1).unwrap();
    }
    for item in ["user: !!str 007", "port: !!int 22", "user: '!admin'", "user: a!b"] {
        assert!(load(sigma(item).as_bytes())[0].is_ok(), "{item}");
    }
}

#[test]
fn a_slip_that_would_widen_a_filter_or_leave_out_a_source_is_refused_unless_it_was_saved() {
    let filter = |rest| format!("id: x\n{rest}\nfilter: {{rules: any, s: {{f: x}}, condition: not s}}\n");
    for (text, slip) in [
        (filter("logsource: {Product: windows}"), "`Product`"),
        (filter("logsorce: {product: windows}"), "`logsorce`"),
        (filter("expire: 2020-01-01"), "`expire`"),
        (filter("logsource:\n  product:"), "`product` is empty"),
        (filter("logsource: {product: windows, service: ' '}"), "`service` is empty"),
        (filter("logsource:"), "`logsource` is empty"),
        (filter("expires:"), "`expires` is empty"),
        ("id: r\nquery: x\nlogsource: {prodcut: windows}".into(), "`prodcut`"),
        ("id: r\nquery: x\nsources: [app, 'aws-*']".into(), "`aws-*`"),
        (format!("{RULE}sources: app, web"), "`app, web`"),
    ] {
        assert!(refusal(&text).contains(slip), "{text}");
        assert!(Rule::restore(&text, 1).is_ok());
    }
    let sound = filter("logsource: {product: windows, definition: d}\nx-ticket: 7\nstatus: test");
    for text in [sound, format!("{RULE}own: key\nsources: [_audit, aws-vpc.2]")] {
        assert!(load(text.as_bytes())[0].is_ok(), "{text}");
    }
}
