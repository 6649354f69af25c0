//! The manifest of a generated corpus: the right answers.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use spoor_loggen::{Indicator, IndicatorKind, Source, Spec, WrittenFile};

/// A line's identity: source, file and record number.
pub type LineId = (String, String, u64);

#[derive(Serialize, Deserialize)]
pub struct Truth {
    pub spec: Spec,
    /// Their hits are those of the whole corpus, even if `files` is only a share of it.
    pub indicators: Vec<Indicator>,
    pub files: Vec<WrittenFile>,
}

impl Truth {
    pub fn load(path: &Path) -> anyhow::Result<Truth> {
        let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("writing {}", path.display()))
    }

    pub fn records(&self) -> u64 {
        self.files.iter().map(|file| file.records).sum()
    }

    pub fn raw_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.raw_bytes).sum()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.stored_bytes).sum()
    }

    /// The sources that have files.
    pub fn sources(&self) -> BTreeSet<Source> {
        self.files.iter().map(|file| file.source).collect()
    }

    /// Positions in `indicators` of those with this kind and number of hits.
    pub fn select(&self, kind: IndicatorKind, hits: u64) -> impl Iterator<Item = usize> {
        (0..self.indicators.len())
            .filter(move |&at| self.indicators[at].kind == kind && self.indicators[at].hits == hits)
    }

    /// For each indicator, the lines that hold it.
    pub fn lines(&self) -> Vec<BTreeSet<LineId>> {
        let mut lines = vec![BTreeSet::new(); self.indicators.len()];
        for file in &self.files {
            for planted in &file.planted {
                lines[planted.indicator].insert((
                    file.source.name().into(),
                    file.key.clone(),
                    planted.record,
                ));
            }
        }
        lines
    }
}
