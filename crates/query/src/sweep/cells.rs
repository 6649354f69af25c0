//! What one cell or line gives. Whatever in it looks like an indicator is taken or refused, and any other text is an
//! entry or is [named](super::columns) as not searched for.

use super::builder::{Added, Builder, ListError, parse};
use super::columns::REMARKS;
use super::doubts::DoubtKind;
use super::entry::{has_shape, is_verbatim, kind_named, refang};
use super::hosts::{host, is_among, is_archive, is_file_name, is_lookalike};
use super::parts::{last_word, parts};
use super::remarks::{QUOTES, tidy, without_folder};
use super::shorthand::abbreviated_addresses;
use super::spot::{holds_any, spot};
use super::stix::{stix, stix_within};
use super::table::DELIMITERS;
use super::titles::{Role, heads_kinds, is_field_name};
use super::{Indicator, remarks};

/// What tables put in a cell that has no value.
const BLANKS: &str = "n/a none null unknown";

const SHORTEST_BARE_FILE_NAME: usize = 5;

impl Builder {
    /// A line of free text, whose entries are its first column.
    pub fn add_line(&mut self, line: &str, separator: Option<char>) -> Added {
        REMARKS.clone_into(&mut self.column);
        self.columns.take("1");
        let line = &*tidy(line);
        self.add_implied(line)?;
        self.add_broken_hashes(line);
        if let Some((key, value)) = line.split_once([':', '=']) {
            self.add_end(key, value)?;
        }
        let whole = remarks::content(line);
        // Most lines of a long list are one word, which has neither a label nor parts.
        let is_only_text =
            whole.contains([' ', '\t', ':', '：', ',', ';']) && !holds_any(whole) && !is_verbatim(whole);
        let content = if is_only_text { remarks::after_label(whole) } else { whole };
        let entries = match stix_within(content)
            .map_or_else(|| remarks::entries(content, separator), |it| Ok(vec![it]))
        {
            Ok(entries) => entries,
            Err(_) if holds_any(line) => Vec::new(),
            Err(reason) => return self.reject(line, reason),
        };
        if is_only_text && entries.iter().all(|it| is_divisible(it)) && !whole.starts_with(QUOTES) {
            self.doubt_parts(parts(whole));
            let phrase = entries.first().filter(|it| whole.starts_with(**it));
            self.doubt_parts(phrase.and_then(|it| last_word(it)));
        }
        if entries.is_empty() && (is_only_text || remarks::is_only_layout(content)) {
            self.outcomes += 1;
        } else {
            self.account_for(content, &entries, remarks::names_a_kind);
        }
        self.add_among(line, entries)?;
        self.add_abbreviated_addresses(line, separator.is_some_and(|it| it != '\t'))
    }

    /// Notes the text if it has more to it than these entries, the indicators between them and what `is_harmless`.
    fn account_for(&mut self, text: &str, entries: &[&str], is_harmless: fn(&str) -> bool) {
        // They may also join the ends of a range.
        let has_more =
            |rest: &str| spot(rest, |_| {}) || rest.contains(['-', '–', '—', '~']) || rest.contains("..");
        // Such text is searched for whole, though it may be several entries.
        let may_be_several = |entry: &&str| {
            is_divisible(entry)
                && (entry.contains([',', ';', '|', '\t']) || !entry.contains(['\\', '/']) && holds_any(entry))
        };
        if between(text, entries.to_vec()).any(|rest| has_more(rest) && !is_harmless(rest))
            || entries.iter().any(may_be_several)
        {
            self.note_unsearched(text);
        }
    }

    fn add_abbreviated_addresses(&mut self, text: &str, is_row: bool) -> Added {
        for (address, is_sure) in abbreviated_addresses(&refang(text), is_row) {
            if is_sure {
                self.add(parse(&address))?;
                continue;
            }
            self.note_unsearched(text);
            if !(is_row && self.numbers_are_cells) {
                self.doubt(&address, DoubtKind::Abbreviated);
            }
        }
        Ok(())
    }

    pub fn add_cell(&mut self, column: &str, role: Role, cell: &str) -> Added {
        // The `ip` under `type` is a label, as it is in `ip: 10.1.2.3`.
        let is_label = role != Role::Listed && heads_kinds(column) && kind_named(cell).is_some();
        let is_chosen = role == Role::Listed && self.columns.are_chosen();
        let is_blank = cell.trim_matches(['-', ':']).is_empty()
            || !is_chosen && cell.len() < 8 && is_among(BLANKS, &cell.to_ascii_lowercase());
        if is_label || is_blank {
            self.outcomes += 1;
            return Ok(());
        }
        column.clone_into(&mut self.column);
        self.add_broken_hashes(cell);
        match role {
            Role::Listed if is_rounded_by_a_sheet(cell) => {
                self.reject(cell, "a spreadsheet has rounded this number; save its column as text")
            }
            // What `--column` chooses is a value, and whatever a word holds is at most a doubt.
            Role::Listed if is_chosen && is_one_word(cell) && is_divisible(cell) => {
                self.add_citations(cell);
                self.doubt_parts(parts(cell));
                self.add(parse(cell))
            }
            Role::Listed => {
                cell.lines().map(str::trim).filter(|it| !it.is_empty()).try_for_each(|it| self.add_item(it))
            }
            // Collections of samples are full of names such as `i` and `x86`, which are in every log.
            Role::File if cell.len() < SHORTEST_BARE_FILE_NAME && !cell.contains('.') => {
                self.note_unsearched(cell);
                Ok(())
            }
            Role::File if has_shape(cell) || without_folder(cell).is_empty() => self.add_item(cell),
            Role::File => {
                self.add_item(without_folder(cell)).and_then(|()| self.add_spotted(cell, is_address_or_hash))
            }
            // Nobody makes a source unclickable.
            Role::Reference if refang(cell) == cell && !is_lookalike(cell) => {
                self.add_citations(cell);
                self.account_for(cell, &[], |_| false);
                self.add_spotted(cell, is_address_or_hash)
            }
            Role::Other | Role::Commentary | Role::Reference => self.add_remark(&tidy(cell), role),
        }
    }

    /// A cell of which only what looks like an indicator is one.
    fn add_remark(&mut self, cell: &str, role: Role) -> Added {
        let mut entries = stix_within(cell).map_or_else(|| remarks::with_shape(cell, None), |it| vec![it]);
        let files = remarks::file_names(cell, None);
        // A description that mentions a common program does not list it.
        if cell.contains(' ') || role == Role::Commentary {
            files.for_each(|name| self.doubt(name, DoubtKind::Wrapped));
        } else {
            entries.extend(files);
        }
        self.account_for(cell, &entries, |_| false);
        self.is_beside = true;
        let added = self.add_among(cell, entries);
        self.is_beside = false;
        added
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
        let is_whole = item.starts_with("Mozilla/") || stix(item).is_some() || is_verbatim(item);
        // MISP joins a file's path and its hash with a bar.
        let is_one = item.contains('\\') && !item.rsplit_once('|').is_some_and(|(_, last)| has_shape(last))
            || is_whole;
        // And a key of the registry with its value, which logs have apart.
        if let Some((key, _)) =
            item.split_once('|').filter(|(key, _)| key.starts_with("HK") && key.contains('\\'))
        {
            self.add_among(key, vec![key])?;
        } else if is_one && !is_whole {
            self.add_delimited_paths(item)?;
        }
        // Logs have the folder that `%TEMP%` stands for.
        if is_one && item.starts_with('%') && is_file_name(without_folder(item)) {
            self.add_entry(without_folder(item))?;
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
        self.account_for(text, &entries, |_| false);
        self.add_among(text, entries)?;
        self.add_abbreviated_addresses(text, false)
    }

    /// A path is an entry if a delimiter parts it from an indicator.
    fn add_delimited_paths(&mut self, item: &str) -> Added {
        let delimiters = DELIMITERS.map(char::from);
        let is_indicator = |part: &&str| !part.contains('\\') && has_shape(part);
        let delimited = Vec::from_iter(item.split(delimiters).map(str::trim).filter(is_indicator));
        between(item, delimited)
            .map(|part| part.trim_matches(|c: char| c == ' ' || delimiters.contains(&c)))
            .filter(|part| *part != item && part.contains('\\'))
            .try_for_each(|path| self.add_item(path))
    }

    /// Adds `entries`, which are parts of `text`, and then whatever they leave over.
    fn add_among<'a>(&mut self, text: &'a str, entries: Vec<&'a str>) -> Added {
        let mut settled = Vec::new();
        for entry in entries {
            if self.add_entry(entry)? {
                settled.push(entry);
            }
        }
        between(text, settled).try_for_each(|rest| self.add_spotted(rest, |_| true))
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
        let [is_name, is_url] =
            ["domain", "url"].map(|kind| read.as_ref().is_ok_and(|it| it.target.kind() == kind));
        self.add(read)?;
        // A URL's path may have taken in what follows it.
        if is_text && is_divisible(entry)
            || is_url && (entry.contains(|c: char| c == ' ' || c.is_control()) || entry.contains(":\\"))
        {
            self.doubt_parts(parts(entry));
        }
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
}

/// Whether it is text with no shape, and nothing says that it is one entry.
fn is_divisible(entry: &str) -> bool {
    let is_one = is_verbatim(entry) || entry.contains("Mozilla/") || stix(entry).is_some();
    !is_one && parse(entry).is_ok_and(|it| it.target.kind() == "text")
}

fn is_one_word(cell: &str) -> bool {
    cell.trim_matches(|c: char| !c.is_alphanumeric()) == cell
        && !cell.contains(|c: char| !c.is_ascii_graphic() || ",;|/\\".contains(c))
}

/// Such as `1.11E+11`.
pub fn is_rounded_by_a_sheet(cell: &str) -> bool {
    cell.contains("E+") && cell.replace(',', ".").parse::<f64>().is_ok()
}

fn is_address_or_hash(text: &str) -> bool {
    Indicator::parse(text).is_ok_and(|it| matches!(it.target.kind(), "address" | "network" | "hash"))
}

/// What is left of the text without these slices of it.
fn between<'a>(text: &'a str, mut parts: Vec<&'a str>) -> impl Iterator<Item = &'a str> {
    parts.push(&text[text.len()..]);
    parts.sort_unstable_by_key(|part| part.as_ptr());
    let mut from = 0;
    parts.into_iter().map(move |part| {
        let start = part.as_ptr().addr() - text.as_ptr().addr();
        let rest = &text[from..start.max(from)];
        from = from.max(start + part.len());
        rest
    })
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
