//! The end of a file, which says what its columns are and where they lie.

use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};
use parquet::file::reader::{ChunkReader, Length};

use super::error::{damaged, refused};
use super::spool::Spool;
use super::thrift::outline;
use crate::{ReadError, limits};

/// The footer's length, and the signature again.
const TAIL_BYTES: u64 = 8;

pub(super) fn read(file: &Spool) -> Result<ParquetMetaData, ReadError> {
    let encrypted = || refused("that is encrypted");
    let end = file.len().saturating_sub(TAIL_BYTES);
    let length = match *file.get_bytes(end, (file.len() - end) as usize)? {
        [a, b, c, d, b'P', b'A', b'R', b'1'] => u32::from_le_bytes([a, b, c, d]) as usize,
        [.., b'P', b'A', b'R', b'E'] => return Err(encrypted()),
        _ => return Err(damaged("it has no footer, so it is cut short or still being written")),
    };
    let start =
        end.checked_sub(length as u64).ok_or_else(|| damaged("its footer is longer than the file"))?;
    if length > limits::PARQUET_FOOTER_BYTES {
        return Err(refused(format!("with a footer of over {} MiB", limits::PARQUET_FOOTER_BYTES >> 20)));
    }
    let footer = file.get_bytes(start, length)?;
    let outline = outline(&footer).ok_or_else(|| damaged("its footer cannot be decoded"))?;
    if outline.is_encrypted {
        return Err(encrypted());
    }
    if outline.depth > limits::PARQUET_NESTING {
        return Err(refused(format!("whose columns nest over {} deep", limits::PARQUET_NESTING)));
    }
    let options = ParquetMetaDataOptions::new()
        .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
    let footer = ParquetMetaDataReader::decode_metadata_with_options(&footer, Some(&options))?;
    if has_seam_before(start, &footer, file)? {
        return Err(refused("files that are joined into one"));
    }
    Ok(footer)
}

/// Whether one file ends and another begins between the columns that the footer names and the footer itself. Its
/// offsets would lead to the first one's rows.
fn has_seam_before(start: u64, footer: &ParquetMetaData, file: &Spool) -> Result<bool, ReadError> {
    const SEAM: &[u8] = b"PAR1PAR1\x15";
    const STEP: usize = 1 << 20;
    let columns = footer.row_groups().iter().flat_map(|group| group.columns());
    // A column's index holds some of its values.
    let ends = columns.map(|it| {
        let (offset, length) = it.byte_range();
        (offset + length).max(it.column_index_range().map_or(0, |range| range.end))
    });
    let end = ends.max().unwrap_or(0);
    for from in (end..start).step_by(STEP) {
        let part = file.get_bytes(from, (STEP + SEAM.len()).min((start - from) as usize))?;
        if memchr::memmem::find(&part, SEAM).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
