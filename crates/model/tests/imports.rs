//! Keeps circles of imports out of the crates, so that each module can be understood before those that use it.
//!
//! Modules with one parent are compared, each together with all below it. What a module takes from its parent's
//! own code does not count, and nor do tests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Where circles remain, as the start of the lines that `circles` gives. One that is undone must be struck off.
const KNOWN: &[&str] = &[
    // A term may hold a filter in parentheses, so the grammar itself is a circle.
    "query: parse::filter uses parse::term:",
    "query: parse::term uses parse::filter:",
    // A relay scatters as a coordinator does, and a scatter runs some slices on its own node.
    "search: coordinator uses",
    "search: local_node uses",
    "search: scatter uses",
    "search: config uses",
    "search: worker uses",
    "search: worker::busy uses",
    "search: worker::pool uses",
    "store: ",
];

type ModulePath = Vec<String>;

/// The text of each module that has a file.
type Modules = BTreeMap<ModulePath, String>;

fn read_modules(folder: &Path, parent: &[String], modules: &mut Modules) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let child = [parent, &[name.to_owned()]].concat();
        if path.is_dir() && name != "bin" {
            read_modules(&path, &child, modules);
        } else if path.extension().is_some_and(|it| it == "rs") && !name.ends_with("tests") {
            let text = fs::read_to_string(&path).unwrap();
            let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
            let code = Vec::from_iter(code.filter(|line| !line.trim_start().starts_with("//"))).join("\n");
            modules
                .insert(if ["lib", "main", "mod"].contains(&name) { parent.to_vec() } else { child }, code);
        }
    }
}

/// Takes one path, or a tree of them such as `a::{b, c::d}`, off the front of `text`.
fn take_paths(text: &mut &str) -> Vec<ModulePath> {
    let mut paths = Vec::new();
    if text.starts_with('{') {
        while text.starts_with(['{', ',']) {
            *text = text[1..].trim_start();
            paths.extend(take_paths(text));
            *text = text.trim_start_matches(|c| c != ',' && c != '}');
        }
        *text = &text[1..];
        return paths;
    }
    let (name, rest) =
        text.split_at(text.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(text.len()));
    *text = rest.strip_prefix("::").unwrap_or(rest);
    let tails = if rest.starts_with("::") { take_paths(text) } else { vec![Vec::new()] };
    tails
        .into_iter()
        .filter(|_| !name.is_empty())
        .map(|tail| [vec![name.to_owned()], tail].concat())
        .collect()
}

/// The module that defines what `path` names in `module`, through any `use` on the way.
fn resolve(modules: &Modules, module: &[String], path: &[String]) -> ModulePath {
    let Some((name, rest)) = path.split_first() else { return module.to_vec() };
    let child = [module, std::slice::from_ref(name)].concat();
    match name.as_str() {
        "crate" => resolve(modules, &[], rest),
        "super" => resolve(modules, &module[..module.len().saturating_sub(1)], rest),
        "self" => resolve(modules, module, rest),
        _ if modules.contains_key(&child) => resolve(modules, &child, rest),
        _ => {
            let uses = modules[module].split("use ").skip(1).flat_map(|mut text| take_paths(&mut text));
            let mut origins = uses.filter(|used| used.len() > 1 && used.last() == Some(name));
            origins.next().map_or(module.to_vec(), |origin| resolve(modules, module, &origin))
        }
    }
}

/// The names that each module takes from each of its siblings.
fn imports(modules: &Modules) -> BTreeMap<(ModulePath, ModulePath), BTreeSet<String>> {
    let mut imports = BTreeMap::<(ModulePath, ModulePath), BTreeSet<String>>::new();
    for (module, code) in modules {
        let starts = code.match_indices("crate::").chain(code.match_indices("super::"));
        let starts = starts.filter(|(at, _)| !code[..*at].ends_with("::"));
        for path in starts.flat_map(|(at, _)| take_paths(&mut &code[at..])) {
            let target = resolve(modules, module, &path);
            if let Some(fork) = module.iter().zip(&target).position(|(ours, theirs)| ours != theirs) {
                let siblings = (module[..=fork].to_vec(), target[..=fork].to_vec());
                imports.entry(siblings).or_default().extend(path.last().cloned());
            }
        }
    }
    imports
}

/// Each import that lies on a circle.
fn circles(modules: &Modules) -> Vec<String> {
    let imports = imports(modules);
    let leads_to = |from: &ModulePath, to: &ModulePath| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
        while let Some(module) = next.pop() {
            next.extend(imports.keys().filter(|(a, b)| a == module && seen.insert(b)).map(|(_, b)| b));
        }
        seen.contains(to)
    };
    let on_circles = imports.iter().filter(|((from, to), _)| leads_to(to, from));
    on_circles
        .map(|((from, to), names)| format!("{} uses {}: {names:?}", from.join("::"), to.join("::")))
        .collect()
}

#[test]
fn no_crate_gains_a_circle_of_imports() {
    let mut found = Vec::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let (entry, mut modules) = (entry.unwrap(), Modules::new());
        read_modules(&entry.path().join("src"), &[], &mut modules);
        found.extend(
            circles(&modules).iter().map(|import| format!("{}: {import}", entry.file_name().display())),
        );
    }
    for known in KNOWN {
        assert!(found.extract_if(.., |import| import.starts_with(known)).count() > 0, "`{known}` is undone");
    }
    assert!(found.is_empty(), "these imports form circles:\n{}", found.join("\n"));
}

#[test]
fn each_layer_of_records_uses_only_those_above_it_in_its_table() {
    let (source, mut modules) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../records/src"), Modules::new());
    read_modules(&source, &[], &mut modules);
    let overview = fs::read_to_string(source.join("lib.rs")).unwrap();
    let layers =
        Vec::from_iter(overview.lines().filter_map(|row| row.strip_prefix("//! | `")?.split('`').next()));
    // What the table leaves out comes before every layer.
    let rank = |module: &ModulePath| layers.iter().position(|layer| *layer == module[0]);
    assert!(layers.len() > 1);
    for ((from, to), names) in imports(&modules) {
        assert!(rank(&from) >= rank(&to), "{} uses {}: {names:?}", from[0], to[0]);
    }
}

#[test]
fn no_parser_names_a_release() {
    let mut modules = Modules::new();
    read_modules(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../records/src"), &[], &mut modules);
    modules.retain(|module, _| module.last().is_none_or(|name| name != "edition" && name != "older"));
    for (module, code) in modules {
        for mut rest in code.split("Edition::").skip(1) {
            let name = take_paths(&mut rest).concat().concat();
            assert!(
                ["default", "of_reading"].contains(&&*name) || name.starts_with("OF_"),
                "{module:?} should ask for a `Change`, not for {name}"
            );
        }
    }
}

#[test]
fn a_circle_is_found_through_folders_and_re_exports() {
    let modules = |last: &str| {
        let files = [("", "pub use a::A;"), ("a", "use crate::{b::{B, x::X}};"), ("b", ""), ("b x", last)];
        Modules::from(
            files.map(|(path, code)| (path.split_whitespace().map(Into::into).collect(), code.into())),
        )
    };
    assert_eq!(circles(&modules("use super::B;")), [""; 0]);
    assert_eq!(circles(&modules("fn f(_: crate::A) {}")), [r#"a uses b: {"B", "X"}"#, r#"b uses a: {"A"}"#]);
}
