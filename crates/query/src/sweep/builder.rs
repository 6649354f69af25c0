//! Collects a list's entries. Whatever in a line or cell looks like an indicator is taken or reported.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::comments::{Comment, is_defanged};
use super::doubts::{Doubt, DoubtKind, Doubts};
use super::entry::{has_shape, is_verbatim, refang};
use super::hosts::{has_usual_ending, host, is_among, is_archive, is_file_name, is_lookalike};
use super::layout::{Role, tidy, without_folder};
use super::ranges::{Range, each_range_in};
use super::respellings::{each_respelled, numbered_address};
use super::shorthand::abbreviated_addresses;
use super::spot::{holds_any, spot};
use super::stix::{stix, stix_within};
use super::variants::{BrokenHashes, variants, with_plain_ampersands};
use super::{Indicator, MAX_INDICATORS, Rejected, Target, remarks};

pub(super) const MAX_LIST_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndicatorList {
    /// In the order listed, each once.
    pub indicators: Vec<Indicator>,
    /// To be searched for too. Each has a [`Doubt`].
    pub doubtful: Vec<Indicator>,
    /// To be shown: these were not searched for.
    pub rejected: Vec<Rejected>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    #[error("the list holds no indicators; give one a line")]
    Empty,
    #[error("the list holds nothing that can be searched for; line {}, `{}`: {}", .0.line, .0.text, .0.reason)]
    AllRejected(Rejected),
    #[error("the list is not text; save it as CSV, or with one indicator a line")]
    Binary,
    #[error("a sweep takes {MAX_INDICATORS} indicators, in a list of up to {} MiB; split this one", MAX_LIST_BYTES >> 20)]
    TooLong,
}

/// What tables put in a cell that has no value.
const BLANKS: &str = "n/a none null unknown";

/// Of ranges, repeats included. A few bytes give many, so the length of the list does not bound that work.
const MOST_NETWORKS_MADE: usize = 30 * MAX_INDICATORS;

const SHORTEST_BARE_FILE_NAME: usize = 5;

/// What the dotted fields of common schemas start with.
const FIELD_GROUPS: &str = "agent client destination dns ecs email event file host http indicator log network observer \
    process registry related rule server source threat tls url user";

pub(super) type Added = Result<(), ListError>;

#[derive(Default)]
pub(super) struct Builder {
    list: IndicatorList,
    seen: HashSet<Target>,
    doubts: Doubts,
    networks_made: usize,
    broken_hashes: BrokenHashes,
    /// Whether the lines are rows of one width, so that a number after an address is another cell.
    pub numbers_are_cells: bool,
    /// The line, or in JSON the item, that is being read.
    pub line: usize,
    /// Whether an entry other than plain text has come since this was last cleared.
    pub has_unmistakable: bool,
    /// Whether the text being read only stands beside the list's entries.
    is_beside: bool,
}

impl Builder {
    pub fn is_empty(&self) -> bool {
        self.list.indicators.is_empty()
    }

    pub fn reject(&mut self, text: &str, reason: &str) -> Added {
        self.add(Err((text, reason.to_owned())))
    }

    /// A line of free text.
    pub fn add_line(&mut self, line: &str, separator: Option<char>) -> Added {
        if let Some(pattern) = stix_within(line) {
            return self.add_among(line, vec![pattern]);
        }
        match remarks::entries(line, separator) {
            Ok(entries) => self.add_among(line, entries),
            Err(_) if holds_any(line) => self.add_among(line, Vec::new()),
            Err(reason) => self.add(Err((line, reason.to_owned()))),
        }?;
        self.add_abbreviated_addresses(line, separator.is_some_and(|it| it != '\t'))
    }

    fn add_abbreviated_addresses(&mut self, text: &str, is_row: bool) -> Added {
        for (address, is_sure) in abbreviated_addresses(&refang(text), is_row) {
            if is_sure {
                self.add(parse(&address))?;
            } else if !(is_row && self.numbers_are_cells) {
                self.doubt(&address, DoubtKind::Abbreviated);
            }
        }
        Ok(())
    }

    /// The ranges and the odd spellings of a line or a value, wherever in it they stand.
    pub fn add_implied(&mut self, text: &str) -> Added {
        if is_verbatim(text) {
            return Ok(());
        }
        self.add_respelled(text);
        if let Some(plain) = with_plain_ampersands(text) {
            spot(&plain, |found| {
                if found.contains('&') {
                    self.doubt(found, DoubtKind::Respelled);
                }
            });
        }
        each_range_in(text, |range| self.add_ranges([range]))
    }

    fn add_respelled(&mut self, text: &str) {
        each_respelled(text, |usual| self.doubt(&usual, DoubtKind::Respelled));
    }

    /// A number of JSON, where a string would be an entry.
    pub fn add_number(&mut self, number: u64) {
        if let Some(address) = numbered_address(&number.to_string()) {
            self.line = self.line.max(1);
            self.doubt(&address, DoubtKind::Respelled);
        }
    }

    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = Range>) -> Added {
        let reason =
            "if it is a range, write it as a network, such as 10.0.0.0/24; only its ends were searched for";
        ranges.into_iter().try_for_each(|range| match range {
            Range::Sure(networks) | Range::Unlikely(networks) if !self.may_make(networks.len()) => {
                Err(ListError::TooLong)
            }
            Range::Sure(networks) => networks.iter().try_for_each(|it| self.add(parse(&it.to_string()))),
            Range::Unlikely(networks) => {
                networks.iter().for_each(|it| self.doubt(&it.to_string(), DoubtKind::InRange));
                Ok(())
            }
            Range::Perhaps(text) => self.add(Err((&text, reason.to_owned()))),
        })
    }

    fn may_make(&mut self, networks: usize) -> bool {
        self.networks_made += networks;
        self.networks_made <= MOST_NETWORKS_MADE
    }

    pub fn add_broken_hashes(&mut self, line: &str) {
        for word in line.split_whitespace() {
            if let Some(hash) = self.broken_hashes.ending_with(word) {
                self.doubt(&hash, DoubtKind::Wrapped);
            }
        }
    }

    fn doubt(&mut self, text: &str, kind: DoubtKind) {
        // A guess that has no shape, such as `a.exe` or `1.2`, would be looked for as text.
        if let Ok(indicator) = parse(text)
            && (kind != DoubtKind::Respelled || indicator.target.kind() != "text")
        {
            self.doubts.add(indicator, Doubt { line: self.line, kind });
        }
    }

    /// Those that free text would list, in a line that is read by its keys.
    pub fn add_mentioned_files(&mut self, line: &str) {
        let ends_path =
            |name: &str| line[..name.as_ptr().addr() - line.as_ptr().addr()].ends_with(['/', '\\']);
        for name in remarks::file_names(line, None).filter(|it| !ends_path(it)) {
            self.doubt(name, DoubtKind::Wrapped);
        }
    }

    fn add_citations(&mut self, text: &str) {
        self.add_respelled(text);
        spot(text, |found| {
            if !is_lookalike(found) {
                self.doubt(found, DoubtKind::Cited);
            }
        });
    }

    /// Somebody may have put an entry out of use, or written it as a heading.
    pub fn add_comment(&mut self, comment: &str, has_banner: bool) -> Added {
        let (text, mut is_entry) = (comment.trim_start_matches(['#', ';', '/', ' ']), false);
        let is_in_banner = has_banner && self.is_empty();
        let kind = Comment::of(text, is_in_banner);
        spot(text, |it| {
            is_entry |= match kind {
                Comment::Plain => true,
                Comment::Citation if !is_in_banner => !it.contains('/') || is_address_or_hash(it),
                _ => is_address_or_hash(it) || it == text && !it.contains("://"),
            }
        });
        if is_entry {
            return self.add(Err((comment, "it stands in a comment".to_owned())));
        }
        self.add_citations(text);
        Ok(())
    }

    pub fn add_cell(&mut self, role: Role, cell: &str) -> Added {
        if cell.trim_matches(['-', ':']).is_empty()
            || cell.len() < 8 && is_among(BLANKS, &cell.to_ascii_lowercase())
        {
            return Ok(());
        }
        match role {
            Role::Listed => self.add_item(cell),
            // Collections of samples are full of names such as `i` and `x86`, which are in every log.
            Role::File if cell.len() < SHORTEST_BARE_FILE_NAME && !cell.contains('.') => Ok(()),
            Role::File if has_shape(cell) || without_folder(cell).is_empty() => self.add_item(cell),
            Role::File => {
                self.add_item(without_folder(cell)).and_then(|()| self.add_spotted(cell, is_address_or_hash))
            }
            Role::Other | Role::Commentary => {
                let cell = &*tidy(cell);
                let mut entries =
                    stix_within(cell).map_or_else(|| remarks::with_shape(cell, None), |it| vec![it]);
                // A description that mentions a common program does not list it.
                if !cell.contains(' ') && role == Role::Other {
                    entries.extend(remarks::file_names(cell, None));
                }
                self.is_beside = true;
                let added = self.add_among(cell, entries);
                self.is_beside = false;
                added
            }
            Role::Reference if is_defanged(cell) => self.add_cell(Role::Other, cell),
            Role::Reference => {
                self.add_citations(cell);
                self.add_spotted(cell, is_address_or_hash)
            }
        }
    }

    /// A title or a key. Those of fields are often dotted.
    pub fn add_title(&mut self, title: &str) -> Added {
        self.add_respelled(title);
        if is_file_name(title) && !is_field_name(title) {
            return self.add_item(title);
        }
        self.add_spotted(title, |it| !is_field_name(it))
    }

    /// One entry, which may be a phrase, unless it holds indicators.
    pub fn add_item(&mut self, item: &str) -> Added {
        // MISP joins a file's path and its hash with a bar.
        let is_one = item.contains('\\') && !item.rsplit_once('|').is_some_and(|(_, last)| has_shape(last))
            || item.starts_with("Mozilla/")
            || stix(item).is_some()
            || is_verbatim(item);
        // And a key of the registry with its value, which logs have apart.
        if let Some((key, _)) =
            item.split_once('|').filter(|(key, _)| key.starts_with("HK") && key.contains('\\'))
        {
            self.add_among(key, vec![key])?;
        }
        if is_one {
            return self.add_among(item, vec![item]);
        }
        let text = &*tidy(item);
        let mut entries = remarks::with_shape(text, None);
        let files = if entries == [text] { Vec::new() } else { remarks::file_names(text, None).collect() };
        match entries[..] {
            [] if files.len() < 2 || text.contains(' ') && !text.contains([',', ';', '\n']) => {
                entries.push(text)
            }
            [only] => {
                if only != item
                    && let Ok(indicator) = parse(only)
                {
                    self.add(Ok(Indicator { text: item.to_owned(), ..indicator }))?;
                }
                entries.extend(files);
            }
            _ => entries.extend(files),
        }
        self.add_among(text, entries)?;
        self.add_abbreviated_addresses(text, false)
    }

    /// Adds `entries`, which are parts of `text`, and then whatever they leave over.
    fn add_among<'a>(&mut self, text: &'a str, entries: Vec<&'a str>) -> Added {
        let mut settled = Vec::new();
        for entry in entries {
            if self.add_entry(entry)? {
                settled.push(entry);
            }
        }
        self.add_between(text, settled)
    }

    fn add_between<'a>(&mut self, text: &'a str, mut parts: Vec<&'a str>) -> Added {
        parts.sort_unstable_by_key(|part| part.as_ptr());
        let mut from = 0;
        for part in parts {
            let start = part.as_ptr().addr() - text.as_ptr().addr();
            self.add_spotted(&text[from..start.max(from)], |_| true)?;
            from = from.max(start + part.len());
        }
        self.add_spotted(&text[from..], |_| true)
    }

    /// False if the entry may be an indicator together with something that touches it.
    fn add_entry(&mut self, entry: &str) -> Result<bool, ListError> {
        if let Some(mut all) = stix(entry) {
            if let [Ok(only)] = &mut all[..] {
                entry.clone_into(&mut only.text);
            }
            return all.into_iter().try_for_each(|read| self.add(read)).map(|()| true);
        }
        let read = parse(entry);
        // What was refused as a query or as markup may still hold indicators.
        let is_text = read.as_ref().map_or(entry.contains(['=', '<', '>']), |it| it.target.kind() == "text");
        let is_settled = read.is_err() && !is_text || is_verbatim(entry);
        let is_name = read.as_ref().is_ok_and(|it| it.target.kind() == "domain");
        self.add(read)?;
        if is_name {
            run_together(entry)
                .into_iter()
                .flatten()
                .try_for_each(|part| self.add_spotted(part, |_| true))?;
        }
        if is_text && !is_settled && (entry.contains('\\') || entry.starts_with(['/', '~'])) {
            return self.add_spotted(entry, |it| !is_archive(it)).map(|()| true);
        }
        let is_text = is_text || entry.matches("://").count() > 1;
        Ok(is_settled
            || !is_text && entry.is_ascii() && !entry.starts_with(['-', '_']) && !entry.ends_with('_'))
    }

    fn add_spotted(&mut self, text: &str, is_wanted: fn(&str) -> bool) -> Added {
        let mut added = Ok(());
        spot(text, |found| {
            if added.is_ok() && is_wanted(found) {
                added = self.add(parse(found));
            }
        });
        added
    }

    fn add(&mut self, read: Result<Indicator, (&str, String)>) -> Added {
        match read {
            Ok(it) if self.is_beside && it.target.kind() == "domain" && is_lookalike(&it.text) => {}
            Ok(indicator) => {
                self.has_unmistakable |= indicator.target.kind() != "text";
                variants(&indicator).into_iter().for_each(|(text, kind)| self.doubt(&text, kind));
                let is_url = indicator.target.kind() == "url";
                let plain = is_url.then(|| with_plain_ampersands(&indicator.text)).flatten();
                if self.seen.insert(indicator.target.clone()) {
                    self.list.indicators.push(indicator);
                }
                if let Some(Ok(plain)) = plain.as_deref().map(parse) {
                    self.add(Ok(plain))?;
                }
            }
            Err((text, reason)) => self.list.rejected.push(Rejected::new(self.line, text, reason)),
        }
        let longest = self.list.indicators.len().max(self.list.rejected.len());
        if longest > MAX_INDICATORS { Err(ListError::TooLong) } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<IndicatorList, ListError> {
        if !self.is_empty() {
            let (doubtful, left_out) = self.doubts.finish(&self.seen);
            self.list.doubtful = doubtful;
            self.list.rejected.extend(left_out);
            return Ok(self.list);
        }
        Err(self.list.rejected.into_iter().next().map_or(ListError::Empty, ListError::AllRejected))
    }
}

fn parse(entry: &str) -> Result<Indicator, (&str, String)> {
    Indicator::parse(entry).map_err(|reason| (entry, reason))
}

fn is_address_or_hash(text: &str) -> bool {
    Indicator::parse(text).is_ok_and(|it| matches!(it.target.kind(), "address" | "network" | "hash"))
}

fn is_field_name(key: &str) -> bool {
    let is_in_group = key.split_once('.').is_some_and(|(first, _)| is_among(FIELD_GROUPS, first));
    !has_usual_ending(key) && !key.contains(['/', '@']) && (is_in_group || Role::of(key) != Role::Other)
}

/// The parts of `10.1.2.3-evil.com` or `evil.com.Then`, though each is a valid name too.
fn run_together(name: &str) -> [Option<&str>; 2] {
    let after_address =
        name.split_once('-').filter(|(first, _)| host(first).is_some_and(|it| it.kind() == "address"));
    let starts_sentence =
        |word: &str| word.starts_with(char::is_uppercase) && word.ends_with(char::is_lowercase);
    match after_address {
        Some((address, rest)) if rest.contains('.') => [Some(address), Some(rest)],
        _ => [name.rsplit_once('.').filter(|(_, last)| starts_sentence(last)).map(|(rest, _)| rest), None],
    }
}
