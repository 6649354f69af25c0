//! Which columns the user chose, and which hold text that was not searched for.
//!
//! Nothing tells an access key from a remark, and searching for every remark would read every log. So a list's
//! reader accounts for all its text: what does not become an entry or a refusal is named here, by its column.

use indexmap::{IndexMap, IndexSet};

use super::Rejected;

/// The column of all that stands beside the entries of a line that is in no table.
pub(super) const REMARKS: &str = "remarks";
const MOST_NAMED: usize = 100;
const MOST_CHARACTERS_SHOWN: usize = 40;

#[derive(Default)]
pub(super) struct Columns {
    /// Each with whether the list has it.
    chosen: Vec<(String, bool)>,
    passed_over: IndexSet<String>,
    /// The first line and text of each.
    unsearched: IndexMap<String, (usize, String)>,
    /// Those that gave an entry.
    searched: IndexSet<String>,
    /// The first, with its line.
    unknown_title: Option<(usize, String)>,
}

impl Columns {
    pub fn new(chosen: &[String]) -> Self {
        Self {
            chosen: Vec::from_iter(chosen.iter().map(|it| (it.trim().to_owned(), false))),
            ..Self::default()
        }
    }

    pub fn are_chosen(&self) -> bool {
        !self.chosen.is_empty()
    }

    pub fn are_numbered(&self) -> bool {
        self.chosen.iter().any(|(name, _)| name.parse::<usize>().is_ok())
    }

    pub fn are_titled(&self) -> bool {
        self.chosen.iter().any(|(name, _)| name.parse::<usize>().is_err())
    }

    /// The entries of free text are its first column. Any other that is chosen may be among the remarks.
    pub fn leave_out_remarks(&self) -> bool {
        let numbers = self.chosen.iter().filter_map(|(name, _)| name.parse::<usize>().ok());
        numbers.max() == Some(1)
    }

    pub fn is_chosen(&self, path: &str) -> bool {
        self.chosen.iter().any(|(name, _)| is_named(path, name))
    }

    pub fn is_chosen_in_full(&self, path: &str) -> bool {
        self.chosen.iter().any(|(name, _)| name.eq_ignore_ascii_case(path))
    }

    /// As [`Self::is_chosen`], for a column that the list is now known to have.
    pub fn take(&mut self, path: &str) -> bool {
        self.chosen.iter_mut().for_each(|(name, is_there)| *is_there |= is_named(path, name));
        let is_chosen = self.is_chosen(path);
        if !is_chosen && path.parse::<usize>().is_err() && self.passed_over.len() < MOST_NAMED {
            self.passed_over.insert(shown(path));
        }
        is_chosen
    }

    pub fn note_unsearched(&mut self, column: &str, line: usize, text: &str) {
        if self.unsearched.len() <= MOST_NAMED {
            self.unsearched.entry(shown(column)).or_insert_with(|| (line, shown(text.trim())));
        }
    }

    pub fn note_searched(&mut self, column: &str) {
        // The entries of free text are its first column.
        let column = if column == REMARKS { "1" } else { column };
        if self.searched.len() < MOST_NAMED && !self.searched.contains(column) {
            self.searched.insert(column.to_owned());
        }
    }

    /// `mutex,Bad81` may be a row and no header.
    pub fn note_unknown_title(&mut self, line: usize, title: &str) {
        self.unknown_title.get_or_insert_with(|| (line, shown(title)));
    }

    /// A chosen column that the list lacks, with the titles that it has.
    pub fn missing(&self) -> Option<(String, String)> {
        let (name, _) = self.chosen.iter().find(|(_, is_there)| !is_there)?;
        Some((shown(name), Vec::from_iter(self.passed_over.iter().map(String::as_str)).join(", ")))
    }

    /// One report of all that was not searched for.
    pub fn finish(mut self) -> Option<Rejected> {
        // Any other report already asks for the columns, and choosing them confirms the header.
        if self.unsearched.is_empty() && !self.are_chosen() {
            self.unsearched.extend(self.unknown_title.map(|title| ("header".to_owned(), title)));
        }
        let (_, &(line, _)) = self.unsearched.first()?;
        let named = self.unsearched.iter().take(MOST_NAMED);
        let text =
            Vec::from_iter(named.clone().map(|(column, (_, text))| format!("{column} ({text})"))).join(", ");
        let more = if self.unsearched.len() > MOST_NAMED { " and more" } else { "" };
        let reason = "of these columns, only what looks like an indicator was searched for; \
            choose the columns to search with --column, by title or number";
        let columns = named.map(|(column, _)| column.clone()).collect();
        let searched =
            self.searched.into_iter().filter(|it| !self.unsearched.contains_key(&shown(it))).collect();
        Some(Rejected { line, text: text + more, reason: reason.to_owned(), columns, searched })
    }
}

/// `value` and `Attribute.value` both name `Event.Attribute.value`.
pub fn is_named(path: &str, name: &str) -> bool {
    let parts = path.len().checked_sub(name.len()).and_then(|at| path.split_at_checked(at));
    parts.is_some_and(|(above, end)| {
        end.eq_ignore_ascii_case(name)
            && (above.is_empty() || above.ends_with('.') && name.parse::<usize>().is_err())
    })
}

fn shown(text: &str) -> String {
    text.chars().take(MOST_CHARACTERS_SHOWN).collect()
}
