//! Reads a list of indicators as feeds publish it and people save it.

use super::bars::with_tabs_for_bars;
use super::builder::{Added, Builder, IndicatorList, ListError, MAX_LIST_BYTES};
use super::comments::is_banner;
use super::encoding::{list_text, without_colours};
use super::entry::has_shape;
use super::layout::{
    RangeColumns, Role, Table, cells, common_separator, has_even_rows, is_comment, is_rule, is_wrapping,
    json_member, tidy,
};
use super::ranges::{End, Ends, across_lines};
use super::runs::without_long_runs;
use super::shorthand::are_all_neighbours;
use super::spot::holds_any;
use super::{feeds, json_lines};

impl IndicatorList {
    /// Reads pasted text, tables, a hosts file or a JSON feed, in UTF-8 or UTF-16.
    pub fn read(file: &[u8]) -> Result<Self, ListError> {
        if file.len() > MAX_LIST_BYTES {
            return Err(ListError::TooLong);
        }
        let text = list_text(file);
        let text = without_colours(&text);
        if text.contains('\0') {
            return Err(ListError::Binary);
        }
        let mut builder = Builder::default();
        match feeds::json(&text, &mut builder) {
            Some(added) => added?,
            None => {
                builder = Builder::default();
                read_lines(&with_tabs_for_bars(&tidy(&text)), &mut builder)?;
            }
        }
        builder.finish()
    }

    /// Takes each item as one entry, which may be a phrase.
    pub fn from_items(items: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, ListError> {
        let mut builder = Builder::default();
        for item in items {
            builder.line += 1;
            let item = item.as_ref().trim();
            builder.add_item(item)?;
            builder.add_implied(item)?;
        }
        builder.finish()
    }
}

fn read_lines(text: &str, builder: &mut Builder) -> Added {
    // A tab at either end stands for an empty cell.
    let lines = text.split('\n').zip(1..).flat_map(|(line, number)| {
        let parts = line.trim_start_matches('\u{feff}').trim_end_matches('\r').split('\r');
        parts.map(move |it| (number, it.trim_matches(|c: char| c.is_whitespace() && c != '\t')))
    });
    let mut separator = common_separator(lines.clone().map(|(_, it)| it.trim()).filter(|it| !it.is_empty()));
    let opening = lines.clone().map(|(_, it)| it.trim()).take_while(|it| it.is_empty() || is_comment(it));
    let has_banner = is_banner(opening);
    builder.numbers_are_cells = separator.is_some_and(|separator| {
        let rows = lines.clone().map(|(_, it)| it).filter(|it| it.contains(separator) && !is_comment(it));
        has_even_rows(rows.clone(), separator) && !are_all_neighbours(rows)
    });
    let (mut range_columns, mut member_ends) = (None, Ends::default());
    let (mut table, mut follows_gap, mut is_first) = (None::<Table>, true, true);
    let mut lines = without_long_runs(lines);
    while let Some((number, line)) = lines.next() {
        let trimmed = line.trim();
        if trimmed.is_empty() {
            (follows_gap, builder.has_unmistakable) = (true, false);
            continue;
        }
        builder.line = number;
        if is_wrapping(trimmed) {
            continue;
        }
        let is_row = || table.as_ref().is_some_and(|it| it.has_row(line, follows_gap));
        if !(trimmed.starts_with('"') && is_row())
            && let Some(added) = json_lines::read(trimmed, builder)
        {
            added?;
            continue;
        }
        if json_lines::is_begun(trimmed) {
            builder
                .reject(trimmed, "its JSON is broken; only what looks like an indicator was searched for")?;
            if trimmed.contains("\":") && !is_row() {
                builder.add_cell(Role::Other, trimmed)?;
                builder.add_implied(trimmed)?;
                continue;
            }
        }
        if let Some((key, text)) = json_member(trimmed) {
            builder.add_title(key)?;
            builder.add_cell(Role::of(key), text.trim())?;
            builder.add_implied(&text)?;
            builder.add_ranges(End::of(key).and_then(|end| member_ends.with(end, &text)))?;
            continue;
        }
        let new_range_columns = RangeColumns::headed(line.trim_start_matches('#'));
        let heads_ranges = new_range_columns.is_some();
        range_columns = new_range_columns.or(range_columns);
        if !is_comment(trimmed) {
            builder.add_implied(trimmed)?;
            builder.add_broken_hashes(trimmed);
            if let Some((key, value)) = trimmed.split_once([':', '=']).filter(|(_, value)| value.len() < 64) {
                builder.add_ranges(End::of(key).and_then(|end| member_ends.with(end, value)))?;
            }
            if let Some(RangeColumns { separator, ends: titles }) = &range_columns {
                let (mut ends, row) = (Ends::default(), titles.iter().zip(cells(line, *separator)));
                builder.add_ranges(row.filter_map(|(&end, cell)| ends.with(end?, cell)))?;
            }
        }
        let next = lines.clone().map(|(_, it)| it).find(|it| !it.trim().is_empty()).unwrap_or_default();
        if !is_comment(trimmed)
            && !trimmed.contains('\t')
            && let Some(range) = across_lines(trimmed, next.trim())
        {
            builder.add_implied(&range)?;
        }
        if let Some(names) = numbered_names(trimmed, next.trim()) {
            names.into_iter().try_for_each(|name| builder.add_item(name))?;
        }
        // Among rows, `hostname,web7` is another row.
        let may_be_header = follows_gap || table.is_none() && !builder.has_unmistakable;
        let header = Table::headed(line.trim_start_matches('#'), may_be_header, is_rule(next));
        let is_title = std::mem::take(&mut is_first) && is_title_of_table(trimmed, next);
        let followed_gap = std::mem::replace(&mut follows_gap, is_comment(trimmed));
        match (header, &table) {
            (Some(header), _) => {
                builder.add_title(trimmed)?;
                if header.width() == 1 {
                    separator = None;
                }
                table = (header.width() > 1 && header.lists_any()).then_some(header);
            }
            _ if is_title || heads_ranges && table.is_none() && !holds_any(line) => {}
            _ if is_comment(trimmed) => builder.add_comment(trimmed, has_banner)?,
            (_, Some(known)) if known.has_row(line, followed_gap) => {
                let row = known.row(line, &mut lines);
                for (at, cell) in cells(&row, known.separator).enumerate() {
                    builder.add_cell(known.roles.get(at).copied().unwrap_or(Role::Other), cell)?;
                }
            }
            _ => builder.add_line(trimmed, separator)?,
        }
    }
    Ok(())
}

/// `1.a.com` and `2.b.com` are valid names, but more likely two items of a numbered list.
fn numbered_names<'a>(line: &'a str, next: &'a str) -> Option<[&'a str; 2]> {
    let item = |line: &'a str| {
        let (number, rest) = line.split_once('.')?;
        let number = number.parse::<u16>().ok()?;
        let name = rest.split_whitespace().next().filter(|_| rest.starts_with(char::is_alphabetic))?;
        has_shape(name).then_some((u32::from(number), name))
    };
    let ((number, name), (next_number, next_name)) = (item(line)?, item(next)?);
    (number + 1 == next_number && name != next_name).then_some([name, next_name])
}

/// Such as `Weekly report`, above the header of a sheet.
fn is_title_of_table(line: &str, next: &str) -> bool {
    let line = line.trim_end_matches([',', ';']);
    line.contains(' ')
        && line.chars().all(|c| c.is_alphanumeric() || " -".contains(c))
        && !holds_any(line)
        && Table::headed(next, true, false).is_some_and(|table| table.width() > 1)
}

#[test]
fn a_long_run_of_one_line_is_not_read_line_by_line() {
    let text = format!("10.0.0.1\n{}10.0.0.2\n", "# 10.9.9.9\n".repeat(2 * super::MAX_INDICATORS));
    let list = IndicatorList::read(text.as_bytes()).unwrap();
    assert_eq!(Vec::from_iter(list.indicators.iter().map(|it| &it.text)), ["10.0.0.1", "10.0.0.2"]);
    assert_eq!(list.rejected.len(), super::runs::REPEATS_READ + 1);
}

#[test]
fn nor_are_lines_that_repeat_in_turn() {
    let cycle = "# 10.9.9.9\n\nevil.com\n# 10.9.9.8\n";
    let text = format!("10.0.0.1\n{}10.0.0.2\n# 10.9.9.7", cycle.repeat(super::MAX_INDICATORS));
    let list = IndicatorList::read(text.as_bytes()).unwrap();
    assert_eq!(
        Vec::from_iter(list.indicators.iter().map(|it| &it.text)),
        ["10.0.0.1", "evil.com", "10.0.0.2"]
    );
    assert_eq!(list.rejected.len(), 2 * (super::runs::REPEATS_READ + 1) + 1);
    assert_eq!(list.rejected.last().unwrap().line, 4 * super::MAX_INDICATORS + 3);
}

#[test]
#[ignore = "known issue: a list's repeats are all read if they come in no cycle, which takes about 4 s a million"]
fn known_issue_repeats_in_no_cycle_are_all_read() {
    let lines = (0..100_000_usize).map(|at| (at, ["10.0.0.1", "evil.com"][at.count_ones() as usize % 2]));
    let read = without_long_runs(lines).count();
    assert!(read < 10_000, "{read}");
}
