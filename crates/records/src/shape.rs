//! What a source's settings say about the shape of its records. Each block stores it, so that a change of the settings
//! never changes a record that is already indexed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::ReadSettings;

use crate::ReadError;
use crate::formats::LogFormat;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub wrapper: Option<String>,
    pub log_format: Option<String>,
}

impl Shape {
    pub fn log_format(&self) -> Result<Option<Arc<LogFormat>>, ReadError> {
        Ok(self.log_format.as_deref().map(LogFormat::new).transpose()?.map(Arc::new))
    }
}

impl From<&ReadSettings> for Shape {
    fn from(settings: &ReadSettings) -> Self {
        Self { wrapper: settings.wrapper.clone(), log_format: settings.log_format.clone() }
    }
}
