//! What one cell of a table, or one member of an object, gives.

use spoor_query::shapes::{
    Role, has_usual_ending, heads_kinds, is_file_name, is_lookalike, is_rounded_by_a_sheet, tidy,
    without_folder,
};
use spoor_query::{Indicator, Target, refang};

use super::piece::{Piece, cut};
use super::stix;
use super::value::{Read, Run, key, parse};

/// What tables put in a cell that has no value.
const BLANKS: [&str; 4] = ["n/a", "none", "null", "unknown"];
/// Collections of samples are full of names such as `i` and `x86`, which are in every log.
const SHORTEST_BARE_FILE_NAME: usize = 5;
/// In one description, which is named as passed over anyway.
const MOST_MENTIONS: usize = 64;
const MOST_BYTES_OF_A_KEY_WITH_PARTS: usize = 8 << 10;

/// What a column's cells are to the list.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    /// Each is an indicator and a key, even `none`.
    Chosen,
    /// Each is an indicator, whatever it looks like.
    Indicators,
    FileNames,
    /// One that has the shape of an indicator is one.
    ByShape,
    /// A name or a URL here is more likely a victim's or a source's.
    AddressesAndHashes,
    /// The same, though nothing says so. A cell that is a name or a URL is reported.
    Unsure,
    /// As by shape, though only its cells say so. They may be victims' names, so the column is reported.
    Presumed,
    LeftOut,
}

impl Use {
    /// Where no column is chosen. `is_beside` says that another title tells where the indicators are.
    pub fn of(title: &str, role: Role, is_beside: bool) -> Self {
        match role {
            // As in Zeek's `meta.url`, which is where the indicator was reported.
            _ if title.starts_with("meta.") => Self::AddressesAndHashes,
            Role::Listed => Self::Indicators,
            Role::File => Self::FileNames,
            Role::Other if !is_beside || names_a_kind(title) => Self::ByShape,
            Role::Other => Self::Unsure,
            _ => Self::AddressesAndHashes,
        }
    }

    /// A column of nothing but indicators is one of indicators, unless its title says otherwise.
    pub fn in_view_of<'a>(self, cells: impl Iterator<Item = &'a str>) -> Self {
        if self != Self::Unsure {
            return self;
        }
        let (mut filled, mut plain, mut has_names) = (0, 0, false);
        for cell in cells.map(str::trim).filter(|it| !is_blank(it)) {
            let Some(run) = Run::first_in(cell).filter(Run::is_all) else { return self };
            filled += 1;
            plain += usize::from(run.indicators.iter().flatten().any(is_plainly_one));
            has_names |= !run.indicators.iter().flatten().all(is_address_or_hash);
        }
        match (2 * plain > filled, has_names) {
            (true, true) => Self::Presumed,
            (true, false) => Self::ByShape,
            (false, _) => self,
        }
    }
}

fn is_address_or_hash(it: &Indicator) -> bool {
    matches!(it.target.kind(), "address" | "network" | "hash")
}

/// A family of malware, such as `win.qakbot`, has the shape of a host's name too.
fn is_plainly_one(it: &Indicator) -> bool {
    it.target.kind() != "domain" || has_usual_ending(&it.text)
}

fn is_plainly_listed(cell: &str) -> bool {
    cell.contains('.')
        && Run::first_in(cell)
            .is_some_and(|run| run.is_all() && run.indicators.iter().flatten().any(is_plainly_one))
}

fn is_blank(cell: &str) -> bool {
    !cell.contains(char::is_alphanumeric) || BLANKS.iter().any(|it| it.eq_ignore_ascii_case(cell))
}

/// Whether one of its words is a title of indicators, as in `c2_domain`, `DomainName` and `DNSDomain`.
pub(super) fn names_a_kind(title: &str) -> bool {
    let is_kind = |word: &str| Role::of(word) == Role::Listed;
    let has_kind = |word: &str| {
        let by_capitals =
            word.as_bytes().chunk_by(|it, next| it.is_ascii_uppercase() || !next.is_ascii_uppercase());
        by_capitals.flat_map(str::from_utf8).any(is_kind)
    };
    title.split(|c: char| !c.is_alphanumeric()).any(|word| is_kind(word) || has_kind(word))
        || title.rfind(char::is_uppercase).is_some_and(|at| is_kind(&title[at..]))
}

pub(super) struct Cell<'a> {
    pub title: &'a str,
    pub text: &'a str,
    pub usage: Use,
    pub is_key: bool,
}

/// Adds the entries of one row. `is_untitled` says that no title tells where its indicators are.
pub(super) fn add_cells<'a>(piece: &mut Piece, cells: impl Iterator<Item = Cell<'a>>, is_untitled: bool) {
    let (first, mut names, mut doubts) = (piece.entries.len(), Vec::new(), Vec::new());
    let mut is_of_a_file = false;
    for cell in cells.filter(|it| !it.text.is_empty()) {
        let own = piece.entries.len();
        is_of_a_file |= says_file(&cell);
        let is_whole_key = add_indicators(piece, &cell, is_untitled);
        let names_files = piece.entries.len() > own && Role::of(cell.title) == Role::File;
        if names_files || cell.usage == Use::FileNames {
            piece.take_for_file_names(own);
        }
        if cell.usage == Use::FileNames || cell.usage == Use::Chosen && names_files {
            names.extend(own..piece.entries.len());
        }
        if cell.usage == Use::Unsure
            && piece.entries.len() == own
            && piece.warning.is_none()
            && is_plainly_listed(cell.text)
        {
            doubts.push((cell.title, cell.text));
        }
        if cell.is_key {
            piece.name_key(cell.title);
        }
        if cell.is_key && is_whole_key {
            let at = add_key(piece, own, cell.text);
            piece.untitled_keys.extend((is_untitled && !is_blank(cell.text)).then_some(at));
        }
    }
    // Of several indicators, the type does not say which it is of.
    if is_of_a_file
        && let [only] = &piece.entries[first..].iter().filter(|it| it.is_indicator).collect::<Vec<_>>()[..]
        && matches!(&only.target, Target::Domain(name) if name.eq_ignore_ascii_case(&only.text))
    {
        piece.take_for_file_names(first);
    }
    // A row may repeat its indicator, or the host of its URL.
    let is_repeat = |text| piece.entries[first..].iter().any(|it| it.is_indicator && it.text.contains(text));
    if let Some((title, text)) = doubts.into_iter().take(MOST_MENTIONS).find(|&(_, text)| !is_repeat(text)) {
        piece.warn(format_args!(
            "has `{}` under `{}`, which was not taken for an indicator. Give --column for each column of indicators",
            cut(text, 40),
            cut(title, 40)
        ));
    }
    // `svchost.exe` beside a hash says what that file was called, and not that every file of the name is bad.
    if !names.is_empty() && piece.has_hash(first) {
        for entry in names.into_iter().rev() {
            let name = &mut piece.entries[entry];
            if name.target.kind() != "hash" {
                name.is_indicator = false;
                piece.narrowing += 1;
                if !name.is_key {
                    piece.entries.remove(entry);
                }
            }
        }
    }
}

/// Whether it gives the kind of its row's indicator as a file's name, as Zeek's `Intel::FILE_NAME` does.
fn says_file(Cell { title, text, .. }: &Cell<'_>) -> bool {
    let kind = || text.rsplit("::").next().unwrap_or(text);
    title.ends_with(['e', 'E']) && heads_kinds(title) && !text.contains('.') && Role::of(kind()) == Role::File
}

/// Gives its place among the entries, of which those from `own` on are this cell's.
fn add_key(piece: &mut Piece, own: usize, cell: &str) -> usize {
    // Most keys have just been read as an indicator.
    if let [only] = &mut piece.entries[own..]
        && only.text == cell
        && !matches!(only.target, Target::Word(_) if cell.contains([':', '=']))
    {
        only.is_key = true;
        return own;
    }
    let key = key(cell);
    match piece.entries[own..].iter().position(|it| it.text == key.text && it.target == key.target) {
        Some(at) => {
            piece.entries[own + at].is_key = true;
            own + at
        }
        None => {
            piece.push(key, false, true);
            piece.entries.len() - 1
        }
    }
}

/// False if the cell as a whole is no value that a log could have.
fn add_indicators(
    piece: &mut Piece,
    &Cell { title, text, usage, is_key }: &Cell<'_>,
    is_untitled: bool,
) -> bool {
    let (text, usage) = (text.trim(), if usage == Use::Presumed { Use::ByShape } else { usage });
    let is_empty = if usage == Use::Chosen { !text.contains(char::is_alphanumeric) } else { is_blank(text) };
    if is_empty || usage == Use::LeftOut {
        return true;
    }
    if matches!(usage, Use::Chosen | Use::Indicators | Use::ByShape) && stix::add_pattern(piece, text) {
        return false;
    }
    let tidied = if text.contains(' ') { tidy(text) } else { text.into() };
    let run = Run::first_in(&tidied);
    match usage {
        Use::Chosen | Use::Indicators if is_rounded_by_a_sheet(text) => {
            piece.reject(text, "a spreadsheet has rounded this number; save its column as text");
        }
        Use::Chosen | Use::Indicators => match run {
            Some(run) if run.comes_first() || is_name_of_its_hash(&run) => {
                piece.narrowing += u64::from(!run.comes_first());
                if let Some(url) = url_before_words(&run) {
                    piece.warn(format_args!(
                        "has a URL that may end at a space. Write `%20` if it goes on, or else move the remark"
                    ));
                    // Nothing tells a path with spaces from a remark that ends in a file's name, so both are kept.
                    if !is_file_name(url) && is_file_name(text) {
                        piece.add(parse(&text.replace(' ', "%20")), is_key);
                    }
                }
                // A cell may list several keys, but a part of one value is none.
                let (is_all, are_several) = (run.is_all(), run.indicators.len() > 1);
                for read in run.indicators {
                    let is_whole = read.as_ref().is_ok_and(|it| it.text == tidied);
                    piece.add(read, is_key && is_all && (are_several || is_whole));
                }
                return text.len() <= MOST_BYTES_OF_A_KEY_WITH_PARTS;
            }
            _ => text
                .lines()
                .map(str::trim)
                .filter(|it| !it.is_empty())
                .for_each(|it| piece.add(parse(it), false)),
        },
        Use::FileNames if text.len() < SHORTEST_BARE_FILE_NAME && !text.contains('.') => {
            piece.pass_over(title, text)
        }
        Use::FileNames => {
            let name =
                Some(without_folder(text)).filter(|it| !it.is_empty() && !run.is_some_and(|it| it.is_all()));
            piece.add(parse(name.unwrap_or(text)), false);
        }
        _ => {
            let is_taken = |it: &Indicator| match it.target.kind() {
                _ if is_address_or_hash(it) => true,
                "domain" if is_lookalike(&it.text) => false,
                // Nobody makes a source unclickable.
                _ => usage == Use::ByShape || refang(&it.text) != it.text,
            };
            let is_wanted = |read: &Read| read.as_ref().map_or(usage == Use::ByShape && !is_key, is_taken);
            // Where no title says which cells are indicators, they may stand in a description.
            let may_have_words = is_untitled && !is_key && usage == Use::ByShape;
            if !run.as_ref().is_some_and(|run| run.is_all() && run.indicators.iter().all(is_wanted)) {
                piece.pass_over(title, text);
            }
            let runs = std::iter::successors(run.filter(|it| may_have_words || it.is_all()), |it| {
                Run::first_in(it.after)
            });
            runs.take(MOST_MENTIONS)
                .flat_map(|it| it.indicators)
                .filter(is_wanted)
                .for_each(|read| piece.add(read, false));
        }
    }
    true
}

/// The URL that a cell starts with, if it has a path, and a space and no further indicator follow it.
fn url_before_words<'a>(run: &'a Run<'_>) -> Option<&'a str> {
    let [Ok(url)] = &run.indicators[..] else { return None };
    let is_cut = url.target.kind() == "url"
        && run.before.is_empty()
        && run.after.starts_with(' ')
        && !run.is_all()
        && url.text.rsplit("://").next().is_some_and(|it| it.contains('/'))
        && Run::first_in(run.after).is_none();
    is_cut.then_some(&url.text)
}

/// MISP joins the two with a bar.
fn is_name_of_its_hash(run: &Run<'_>) -> bool {
    run.before.ends_with('|')
        && run.after.is_empty()
        && matches!(&run.indicators[..], [Ok(it)] if it.target.kind() == "hash")
}
