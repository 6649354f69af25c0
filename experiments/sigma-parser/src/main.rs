//! Prints what rsigma-parser makes of awkward rules, and times it on the files named as arguments.

fn show(label: &str, yaml: &str) {
    match rsigma_parser::parse_sigma_yaml(yaml) {
        Ok(found) => {
            let selections: Vec<_> = found.rules.iter().map(|rule| &rule.detection.named).collect();
            println!("{label}: errors {:?}, rules {selections:?}", found.errors);
        }
        Err(error) => println!("{label}: whole file refused: {error}"),
    }
}

fn main() {
    let rule = |selection: &str| {
        format!("title: t\nlogsource: {{product: p}}\ndetection:\n  s: {{{selection}}}\n  condition: s\n")
    };
    for selection in [
        r"f|contains: '\Temp\'",
        r"f|contains: '\*'",
        "f: 9007199254740993",
        "f: 18446744073709551615",
        "f: 0x1410",
        "f|contains: 1.10",
        "f|startswith: 1e5",
        "'|all': [aa, bb]",
        "f|neq: 1",
        "f|bogus: a",
        "f: {nested: map}",
        "f: []",
    ] {
        show(selection, &rule(selection));
    }
    show("BOM", &format!("\u{feff}{}", rule("f: a")));
    show("CRLF", &rule("f: a").replace('\n', "\r\n"));
    show("broken document first", &format!("a: [\n---\n{}", rule("f: a")));
    let texts: Vec<_> = std::env::args().skip(1).map(|path| std::fs::read_to_string(path).unwrap()).collect();
    let started = std::time::Instant::now();
    let rules: usize = texts.iter().map(|text| rsigma_parser::parse_sigma_yaml(text).unwrap().rules.len()).sum();
    println!("{rules} rules in {:?}", started.elapsed());
}
