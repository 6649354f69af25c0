//! Which recorded matches are of a text that is about to be dismissed, so that erasing it touches no other.

use spoor_alerts::{MatchFinder, OwnMatches};
use spoor_catalog::{FileEntry, Ledger};
use spoor_records::Block;

use super::saved::fold;
use crate::Error;
use crate::node::Node;
use crate::pipeline::fetch::held_blocks::HeldBlocks;

pub async fn own_matches(node: &Node, ledger: &Ledger, entry: &FileEntry) -> Result<OwnMatches, Error> {
    // The batches of a rest also have the lines that later versions kept, so only its text can speak for it.
    let is_rest = entry.facts.stream.as_ref().is_some_and(|it| it.is_rest);
    if !(entry.facts.copied || is_rest) || entry.records() == 0 {
        return Ok(OwnMatches::without_copy(entry));
    }
    let mut held = HeldBlocks::of(node, ledger, vec![entry]).await?;
    if held.damage(entry).is_some() {
        if !is_rest {
            return Ok(OwnMatches::without_copy(entry));
        }
        tracing::warn!(file = entry.name(), "lines whose copy is lost keep their text in their alerts");
    }
    let finder = node.rules.match_finder(ledger, entry).await.map_err(Error::unavailable)?;
    let read = |finder: &mut MatchFinder, block: &Block<'_>, _: &[u8]| {
        block.records().for_each(|raw| finder.meet(raw.number, raw.bytes));
    };
    let finder = fold((node, entry), None, &held.take_rows(entry), finder, read).await;
    let unreadable = || Error::Unavailable(format!("the index's copy of `{}` cannot be read", entry.name()));
    Ok(finder.map_err(Error::unavailable)?.ok_or_else(unreadable)?.finish())
}
