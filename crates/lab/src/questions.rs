//! Heavy questions about a generated corpus whose answers are known.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use anyhow::{Context, ensure};
use spoor_loggen::{Indicator, IndicatorKind};

use crate::harness::Answer;

const SWEPT_INDICATORS: usize = 10_000;

/// A query that finds the substring `planted` but that no index can prune, and the indicators it finds.
pub fn unprunable_regex(indicators: &[Indicator], planted: usize) -> anyhow::Result<(String, Vec<usize>)> {
    // With these letters left open no three in a row are known, yet only planted substrings can match.
    let letters = indicators[planted].value.chars().enumerate();
    let pattern: String = letters
        .map(|(at, letter)| if [1, 3, 5, 8, 10].contains(&at) { "[a-z]".into() } else { letter.to_string() })
        .collect();
    let regex = regex::Regex::new(&pattern)?;
    let matching = (0..indicators.len()).filter(|&at| regex.is_match(&indicators[at].value)).collect();
    Ok((format!("/(?i){pattern}/"), matching))
}

/// Indicators to sweep for, with their hits. Most are absent: one in twenty has a hit and one in a hundred has 20.
pub struct ThreatFeed(BTreeMap<String, u64>);

impl ThreatFeed {
    pub fn new(planted: &[Indicator]) -> ThreatFeed {
        Self::padded(planted, SWEPT_INDICATORS)
    }

    /// With more absent indicators, to make `size` in all.
    pub fn padded(planted: &[Indicator], size: usize) -> ThreatFeed {
        let mut expected = BTreeMap::new();
        for kind in [IndicatorKind::Ipv4, IndicatorKind::Ipv6, IndicatorKind::Hash, IndicatorKind::Domain] {
            for (hits, one_in) in [(0, 8), (1, 80), (20, 400)] {
                let chosen =
                    planted.iter().filter(|indicator| indicator.kind == kind && indicator.hits == hits);
                let chosen = chosen.take(SWEPT_INDICATORS / one_in);
                expected.extend(chosen.map(|indicator| (indicator.value.clone(), hits)));
            }
        }
        for nth in expected.len()..size {
            let bits = xxhash_rust::xxh3::xxh3_128(&nth.to_le_bytes());
            // No generated address starts with 200 to 215.
            let address = Ipv4Addr::from((200 << 24) + (bits as u32 >> 4));
            let absent =
                if nth % 2 == 0 { address.to_string() } else { format!("{bits:032x}{:032x}", !bits) };
            expected.insert(absent, 0);
        }
        ThreatFeed(expected)
    }

    pub fn indicators(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    pub fn hits(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn check(&self, answer: &Answer) -> anyhow::Result<()> {
        ensure!(answer.summary.status == "complete", "the sweep is partial: {:?}", answer.summary.uncovered);
        let counts = answer.rows.iter().map(|row| Some((row["indicator"].as_str()?, row["count"].as_u64()?)));
        let found: BTreeMap<&str, u64> =
            counts.collect::<Option<_>>().context("a sweep's row has no count")?;
        for (indicator, hits) in &self.0 {
            let count = found.get(indicator.as_str());
            ensure!(count == Some(hits), "the sweep counted {indicator} {count:?} times, not {hits}");
        }
        Ok(())
    }
}
