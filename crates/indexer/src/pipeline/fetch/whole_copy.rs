//! Puts a file's text together from the rows of its copy.

use spoor_catalog::FileEntry;
use spoor_model::BlockInfo;
use spoor_records::{Sections, is_asides, line_end_of, narrow, own_records, preamble_of, split_asides};
use spoor_segment::Candidate;
use spoor_store::{ReadError, Reader};

use super::index_copy::{IndexCopy, open, own_text};

/// `None` unless every row of the file that is left is a copy.
pub(crate) async fn assemble(
    index: &Reader,
    entry: &FileEntry,
    rows: Vec<Candidate>,
    may_have_expired: bool,
) -> Result<Option<IndexCopy>, ReadError> {
    let (mut of_asides, mut rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| is_asides(&row.info));
    let held: Option<u64> = rows.iter().map(|row| own_records(&row.info)).sum();
    let is_copied = !rows.is_empty() && rows.iter().all(|row| row.info.raw.is_empty());
    let Some(held) = held.filter(|held| is_copied && (*held == entry.records() || may_have_expired)) else {
        return Ok(None);
    };
    // Records that have expired, or that other files have taken, leave their text in the blocks, and must not come back.
    let has_only_its_own = |blocks: &Vec<Candidate>| {
        held == entry.records() && blocks.iter().map(|row| u64::from(row.info.records)).sum::<u64>() == held
    };
    let (blocks, own_bytes) = match without_overlaps(rows.clone()).filter(has_only_its_own) {
        Some(blocks) => (blocks, None),
        None => {
            let mut bytes = 0;
            for row in &rows {
                let Some(text) = own_text(index, row).await? else { return Ok(None) };
                bytes += text.len() as u64;
            }
            rows.sort_by_key(|row| row.info.first_record);
            (rows, Some(bytes))
        }
    };
    of_asides.sort_by_key(|row| row.info.first_record);
    let mut preamble = preamble_of(&blocks[0].info);
    if !preamble.is_empty() {
        let Some(body) = open(index, &blocks[0]).await? else { return Ok(None) };
        let mut asides = Vec::new();
        if let Some(row) = of_asides.first() {
            let Some(text) = open(index, row).await? else { return Ok(None) };
            asides.extend(split_asides(&text).map(<[u8]>::to_vec));
        }
        let line_end = line_end_of(&blocks[0].info);
        preamble = as_written(preamble, &asides, line_end);
        // Only 0.1.0 and 0.2.0 put the header's line end in the first block.
        let has_line_end = own_bytes.is_none() && matches!(body[..], [b'\r' | b'\n', ..]);
        preamble.extend((!has_line_end).then_some(char::from(line_end)));
    }
    Ok(Some(IndexCopy { index: index.clone(), preamble, own_bytes, blocks, asides: of_asides }))
}

/// Records with stray times have rows of their own, which share sections with the block's other rows.
pub(crate) fn without_overlaps(mut rows: Vec<Candidate>) -> Option<Vec<Candidate>> {
    let end = |info: &BlockInfo| info.first_record + u64::from(info.records);
    rows.sort_by_key(|row| row.info.first_record);
    let (mut blocks, mut next) = (Vec::new(), 1);
    for mut row in rows {
        if end(&row.info) <= next {
            continue;
        }
        if row.info.first_record != next {
            let last = Sections::MOST as u8 - 1;
            let mut ends = (1..=last).filter_map(|first| narrow(&row.info, Sections::between(first, last)));
            row.info = ends.find(|info| info.first_record == next)?;
        }
        next = end(&row.info);
        blocks.push(row);
    }
    Some(blocks)
}

/// A table's first asides are its title and its row of names.
fn as_written(names: String, asides: &[Vec<u8>], line_end: u8) -> String {
    let letters = |text: &[u8]| Vec::from_iter(text.iter().copied().filter(u8::is_ascii_alphanumeric));
    let wanted = letters(names.as_bytes());
    let row = asides.iter().position(|aside| !wanted.is_empty() && letters(aside) == wanted);
    row.and_then(|row| String::from_utf8(asides[..=row].join(&line_end)).ok()).unwrap_or(names)
}
