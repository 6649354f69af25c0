//! Where to read a block again whose log file one node could not read. That node alone may lack the source's volume or profile.

use std::collections::{HashMap, HashSet};

use spoor_model::SegmentId;
use spoor_net::NodeAddress;

use crate::piece::{MOST_FAILURES, Piece};

/// A local file that is really gone costs a try on each.
const NODES_MAX: usize = 8;
/// A slice mixes files, and some nodes are avoided, so a block may come to the same node again.
const TRIES_MAX: usize = 2 * NODES_MAX;

type Block = (SegmentId, u64);

/// For one search, the nodes that have handed back each block.
#[derive(Default)]
pub struct SecondOpinions(HashMap<Block, Vec<NodeAddress>>);

fn failed_block(piece: &Piece) -> Option<Block> {
    piece.block().filter(|_| piece.failures > 0).map(|block| (piece.segment, block.number.into()))
}

impl SecondOpinions {
    /// Leaves each piece that `node` has failed another try, until all `nodes` have.
    pub fn hear(&mut self, node: &NodeAddress, handed_back: &mut [Piece], nodes: usize) {
        for piece in handed_back {
            let Some(tries) = failed_block(piece).map(|it| self.0.entry(it).or_default()) else { continue };
            tries.push(node.clone());
            if tries.len() < TRIES_MAX && HashSet::<_>::from_iter(&*tries).len() < nodes.min(NODES_MAX) {
                piece.failures = piece.failures.min(MOST_FAILURES - 1);
            }
        }
    }

    /// Its next try is its last, and may be anywhere.
    pub fn waive(&mut self, piece: &mut Piece) {
        if let Some(block) = failed_block(piece) {
            self.0.remove(&block);
        }
        piece.failures = MOST_FAILURES;
    }

    /// Those of the piece that is nearest to being given up.
    pub fn nodes_that_failed(&self, pieces: &[Piece]) -> Vec<NodeAddress> {
        let tries = pieces.iter().filter_map(|piece| self.0.get(&failed_block(piece)?));
        tries.max_by_key(|tries| tries.len()).cloned().unwrap_or_default()
    }
}
