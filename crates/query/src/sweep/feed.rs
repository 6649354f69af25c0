//! Reads a list that is to be stored. Its indicators are those that a sweep would take, each with its row.

use super::Rejected;
use super::builder::{Builder, ListError};
use super::list::read_into;
use super::rows::{FeedEntry, Rows};

#[derive(Clone, Debug, Default)]
pub struct FeedOptions {
    /// As in a sweep.
    pub columns: Vec<String>,
    /// The first line is a header, even if none of its titles is a known one.
    pub has_header: bool,
}

#[derive(Debug)]
pub struct Feed {
    /// In the order listed, repeats included.
    pub entries: Vec<FeedEntry>,
    pub rejected: Vec<Rejected>,
    /// The columns whose text is no indicator.
    pub unsearched: Option<Rejected>,
    /// Of the table that the text ends in. Further rows can be read apart, each piece after this line.
    pub header: Option<String>,
    /// Set if a chosen column is not in this text.
    pub missing_column: Option<ListError>,
}

impl Feed {
    pub fn read(file: &[u8], options: &FeedOptions) -> Result<Self, ListError> {
        let mut builder = Builder::new(&options.columns)?;
        builder.rows = Some(Rows::default());
        let (mut builder, header) = read_into(file, builder, options.has_header)?;
        let (entries, took_first_column) = builder.rows.take().unwrap_or_default().finish();
        Ok(Self {
            entries,
            rejected: builder.take_rejected(),
            missing_column: builder.columns.missing().map(|(name, titles)| ListError::NoColumn(name, titles)),
            unsearched: builder.columns.finish().filter(|_| !took_first_column),
            header,
        })
    }
}
