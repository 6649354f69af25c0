//! Reads a list that is to be stored. Its indicators are those that a sweep would take, each with its row.

use spoor_model::Timestamp;

use super::Rejected;
use super::builder::{Builder, ListError};
use super::list::read_into;
use super::rows::{FeedEntry, Rows};

#[derive(Clone, Debug, Default)]
pub struct FeedOptions {
    /// As in a sweep.
    pub columns: Vec<String>,
    /// The first line is a header unless it holds an indicator, even if none of its titles is a known one.
    pub is_table: bool,
    /// Whether a table's keys are its indicators, if an earlier part of the file has settled that.
    pub takes_keys: Option<bool>,
    /// An entry that was valid only until then is withdrawn.
    pub now: Timestamp,
}

#[derive(Debug)]
pub struct Feed {
    /// In the order listed, repeats included.
    pub entries: Vec<FeedEntry>,
    /// Those that their publisher has revoked, or does not mean to be detected.
    pub withdrawn: Vec<FeedEntry>,
    /// How many texts were left out since they only narrow another indicator, as a file's name does its hash.
    pub narrowing: u64,
    pub rejected: Vec<Rejected>,
    /// The columns whose text is no indicator.
    pub unsearched: Option<Rejected>,
    /// The first few titles of the columns that hold keys.
    pub key_columns: Vec<String>,
    /// No title says where the indicators are and nothing looks like one, so the keys were taken.
    pub takes_keys: bool,
    /// Of the table that the text ends in. Further rows can be read apart, each piece after this line.
    pub header: Option<String>,
    /// Set if a chosen column is not in this text.
    pub missing_column: Option<ListError>,
}

impl Feed {
    pub fn read(file: &[u8], options: &FeedOptions) -> Result<Self, ListError> {
        let mut builder = Builder::new(&options.columns)?;
        builder.rows = Some(Rows::new(file.len(), options.now));
        let (mut builder, header) = read_into(file, builder, options.is_table)?;
        let mut rows = builder.rows.take().expect("it was set above");
        let takes_keys = rows.take_keys_as_indicators(options.takes_keys);
        let (narrowing, key_columns) = (rows.narrowing, Vec::from_iter(rows.key_columns.drain(..)));
        let (entries, withdrawn) = rows.finish();
        Ok(Self {
            entries,
            withdrawn,
            narrowing,
            rejected: builder.take_rejected(),
            missing_column: builder.columns.missing().map(|(name, titles)| ListError::NoColumn(name, titles)),
            unsearched: builder.columns.finish().filter(|_| !takes_keys),
            key_columns,
            takes_keys,
            header,
        })
    }
}
