//! What a source's settings and a file's head say about the shape of its records. Each block stores it, so that a change
//! of the settings never changes a record that is already indexed.

mod habits;
mod log_format;
pub(crate) mod wrapping;

use serde::{Deserialize, Serialize};
use spoor_model::ReadSettings;

pub(crate) use habits::{ClientPlace, LineHabits, Shown};
pub(crate) use log_format::LogFormat;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub wrapper: Option<String>,
    pub log_format: Option<String>,
}

impl From<&ReadSettings> for Shape {
    fn from(settings: &ReadSettings) -> Self {
        Self { wrapper: settings.wrapper.clone(), log_format: settings.log_format.clone() }
    }
}
