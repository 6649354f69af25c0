//! Text with one entry a line, as block lists and hosts files have it.

use spoor_query::shapes::{SINKS, is_file_name, is_lookalike, is_only_layout, is_verbatim, ranges_in, tidy};
use spoor_query::text::{Network, parse_address};

use super::cells::names_a_kind;
use super::piece::Piece;
use super::stix;
use super::value::{DELIMITERS, Run, parse, shaped};

const MOST_BYTES_WITH_RANGES: usize = 8 << 10;

/// Old Macs end a line with a lone CR.
pub(super) fn each(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.trim_end_matches('\r').split('\r'))
}

pub(super) fn is_comment(line: &str) -> bool {
    let line = line.trim_start();
    let has_mark = |mark| {
        line.strip_prefix(mark)
            .is_some_and(|rest: &str| rest.is_empty() || rest.starts_with([' ', '\r', '\n']))
    };
    line.starts_with('#') || line.starts_with("```") || [";", "//", "!"].into_iter().any(has_mark)
}

/// Of the comments and empty lines that the text starts with.
pub(super) fn length_of_comments(text: &str) -> usize {
    let lines = text.split_inclusive(['\n', '\r']);
    lines.take_while(|line| line.trim().is_empty() || is_comment(line)).map(str::len).sum()
}

pub(super) fn read(piece: &mut Piece, line: &str) {
    let (line, first) =
        (line.trim_matches(|c: char| c.is_whitespace() || c.is_control()), piece.entries.len());
    let is_layout =
        !line.contains(char::is_alphanumeric) || line.starts_with("[Adblock") || line.starts_with("```");
    if is_layout || line.starts_with(['#', ';', '!']) || line.starts_with("//") {
        return;
    }
    if line.starts_with("@@") {
        // A block list's exception names what is allowed.
        piece.withdrawn += 1;
    } else if let Some(rule) = line.strip_prefix("||") {
        // What follows `$` says which requests to block.
        piece.add(parse(rule.split('$').next().unwrap_or(rule).trim_end_matches(['^', '|'])), true);
    } else if line.split_once("##").is_some_and(|(site, _)| shaped(site).is_some()) {
        piece.pass_over("page elements", line);
    } else if is_snort_rule(line) {
        piece.reject(line, "it is a rule of Snort or Suricata; list its indicators, one a line");
    } else if !stix::add_pattern(piece, line) {
        add_entry(piece, line);
    }
    piece.end_line(first, line);
}

/// An action, a protocol, two ends with their ports and an arrow between, and options in brackets.
fn is_snort_rule(line: &str) -> bool {
    line.ends_with(')') && matches!(line.split_whitespace().nth(4), Some("->" | "<>"))
}

fn add_entry(piece: &mut Piece, line: &str) {
    if is_verbatim(line) {
        return piece.add(parse(line), true);
    }
    let is_one_word =
        !line.contains(|c: char| c.is_whitespace() || DELIMITERS.contains(&c) || "\"'`<(#“".contains(c));
    if let Some(read) = is_one_word.then(|| shaped(line)).flatten() {
        return piece.add(read, true);
    }
    let listed = tidy(without_comment(line));
    let listed =
        listed.strip_prefix(['-', '*', '•']).filter(|it| it.starts_with(' ')).unwrap_or(&listed).trim();
    if let Some(names) = names_of_a_hosts_file(listed) {
        return names.filter(|it| !is_local(it)).for_each(|name| piece.add(parse(name), true));
    }
    let Some(run) = Run::first_in(listed) else { return add_text(piece, listed) };
    // A number, a date, a label or another cell may come first.
    let label = run.before.trim_end_matches([' ', '-']);
    if run.before.contains(char::is_alphabetic)
        && (label.contains(' ') || !names_a_kind(label))
        && !run.before.trim_end_matches([' ', '"']).ends_with([',', ';', '|', '\t', ':'])
    {
        // One in brackets is a part of a longer value, as in a user agent.
        let is_alone = run.before.rfind('(') <= run.before.rfind(')')
            && matches!(&run.indicators[..], [Ok(it)] if it.target.kind() != "domain" || !is_lookalike(&it.text))
            && Run::first_in(run.after).is_none();
        if !is_alone {
            return piece.reject(
                line,
                "it has no single indicator among its words; give each a line, or write `text:` before the line",
            );
        }
        piece.pass_over("remarks", run.before.trim());
    }
    if run.after.contains(char::is_alphanumeric) {
        piece.pass_over("remarks", run.after.trim_start_matches(DELIMITERS).trim());
    }
    run.indicators.into_iter().for_each(|read| piece.add(read, true));
    add_ranges(piece, listed, true);
}

fn add_text(piece: &mut Piece, text: &str) {
    let unquoted = text.strip_prefix('"').and_then(|it| it.strip_suffix('"')).filter(|it| !it.contains('"'));
    let remark = [" - ", " (", ", ", "\t"].into_iter().filter_map(|mark| text.find(mark)).min();
    let file = remark.map(|at| &text[..at]).filter(|it| is_file_name(it) && !it.contains(' '));
    match unquoted.or(file) {
        Some(text) => piece.add(parse(text), true),
        None if text.ends_with(':') && is_only_layout(text) => {}
        None if text.ends_with(':') || is_only_layout(text) => {
            piece.reject(text, "it reads as a heading; write `#` before it, or `text:` if it is an entry");
        }
        None if text.contains(" #") || text.contains('\t') => {
            piece.reject(text, "it may end in a remark; write ` # ` before that, or `text:` before the line");
        }
        None => piece.add(parse(text), true),
    }
}

pub(super) fn add_ranges(piece: &mut Piece, text: &str, are_keys: bool) {
    // A few bytes give many networks.
    for range in ranges_in(&text[..text.floor_char_boundary(MOST_BYTES_WITH_RANGES)]) {
        match range {
            Ok(network) => piece.add(parse(&network.to_string()), are_keys),
            Err(text) => piece.reject(&text, "if it is a range, write it as a network, such as 10.0.0.0/24"),
        }
    }
}

fn without_comment(line: &str) -> &str {
    let marks = [" # ", "\t#", " ; ", " // "].into_iter().filter_map(|mark| line.find(mark));
    // `#` is no part of a name or a hash, though it may be of a URL or of a guest's account.
    let tight = line.split_once('#').filter(|(first, rest)| {
        !rest.split(' ').next().is_some_and(|it| it.contains('@'))
            && !first.contains(char::is_whitespace)
            && matches!(shaped(first), Some(Ok(it)) if matches!(it.target.kind(), "domain" | "hash" | "network"))
    });
    &line[..marks.chain(tight.map(|(first, _)| first.len())).min().unwrap_or(line.len())]
}

/// What follows an address that leads nowhere, or one of those that every system's file has.
fn names_of_a_hosts_file(line: &str) -> Option<impl Iterator<Item = &str>> {
    let (address, names) = line.split_once(char::is_whitespace)?;
    let mut names = names.split_whitespace().take_while(|it| !it.starts_with('#')).peekable();
    let is_stock = names.peek().is_some_and(|it| is_local(it) && it.contains(char::is_alphabetic))
        && parse_address(address.as_bytes()).is_some_and(is_reserved);
    (SINKS.contains(&address) || is_stock).then_some(names)
}

fn is_reserved(address: u128) -> bool {
    ["127.0.0.0/8", "255.255.255.255", "fe00::/7"]
        .into_iter()
        .filter_map(Network::parse)
        .any(|it| it.contains(address))
}

/// A name that no public server answers for.
fn is_local(name: &str) -> bool {
    !name.contains('.') || name.ends_with(".localdomain") || SINKS.contains(&name)
}
