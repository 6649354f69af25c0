//! Reads the records of a file's copy, row by row, as they were read when it was indexed.

use spoor_catalog::Sketch;
use spoor_records::{Block, BlockReader, Parser, is_asides};
use spoor_segment::Candidate;
use spoor_store::{ReadError, Reader};

use super::index_copy::unless_damaged;
use super::sketching::{Hashed, Sketcher};

/// `read` is given each row with its sidecar, on a thread that may block. `None` if one is damaged, or is no copy.
pub(super) async fn fold<T: Send + 'static>(
    index: &Reader,
    rows: &[Candidate],
    mut state: T,
    read: fn(&mut T, &Block<'_>, &[u8]),
) -> Result<Option<T>, ReadError> {
    for Candidate { info, sidecar, .. } in rows {
        let Some(sidecar) = unless_damaged(sidecar.read(index).await)? else { return Ok(None) };
        let info = info.clone();
        let open = move || {
            read(&mut state, &BlockReader::default().open(&info, &[], &sidecar).ok()?, &sidecar);
            Some(state)
        };
        let Ok(Some(next)) = tokio::task::spawn_blocking(open).await else { return Ok(None) };
        state = next;
    }
    Ok(Some(state))
}

/// For an entry that has none of its own.
pub(super) async fn sketch(index: &Reader, rows: &[Candidate]) -> Result<Option<Sketch>, ReadError> {
    let rows =
        Vec::from_iter(rows.iter().filter(|it| !is_asides(&it.info) && it.info.raw.is_empty()).cloned());
    let add = |sketcher: &mut Sketcher, block: &Block<'_>, _: &[u8]| {
        let mut parser = Parser::default();
        let lines = block.records().map(|raw| Hashed::of(&parser.parse(block, raw)));
        sketcher.add(Sketcher::of(&Vec::from_iter(lines)));
    };
    let sketcher = fold(index, &rows, Sketcher::default(), add).await?;
    Ok(sketcher.filter(|_| !rows.is_empty()).map(|it| it.sketch()))
}
