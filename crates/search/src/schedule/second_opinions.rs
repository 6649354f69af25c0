//! Where to read a block again whose log file one node could not read. That node alone may lack the source's volume or profile.

use std::collections::{HashMap, HashSet};

use spoor_model::FileId;
use spoor_net::NodeAddress;

use crate::piece::{MOST_FAILURES, Piece};

/// A local file that is really gone costs a try on each.
const NODES_MAX: usize = 8;

/// For one search, the nodes that have handed back blocks of each file.
#[derive(Default)]
pub struct SecondOpinions(HashMap<FileId, Vec<NodeAddress>>);

fn failed_file(piece: &Piece) -> Option<FileId> {
    piece.block().filter(|_| piece.failures > 0).map(|block| block.info.file.id)
}

fn failed_files(pieces: &[Piece]) -> HashSet<FileId> {
    pieces.iter().filter_map(failed_file).collect()
}

impl SecondOpinions {
    /// Gives each piece that `node` has failed as many more tries as there are other nodes.
    pub fn hear(&mut self, node: &NodeAddress, handed_back: &mut [Piece], nodes: usize) {
        for file in failed_files(handed_back) {
            self.0.entry(file).or_default().push(node.clone());
        }
        for piece in handed_back {
            if failed_file(piece).is_some_and(|file| self.0[&file].len() + 1 < nodes.min(NODES_MAX)) {
                piece.failures = piece.failures.min(MOST_FAILURES - 1);
            }
        }
    }

    pub fn nodes_that_failed(&self, pieces: &[Piece]) -> Vec<NodeAddress> {
        let files = HashSet::<_>::from_iter(pieces.iter().filter_map(|it| Some(it.block()?.info.file.id)));
        let nodes = HashSet::<_>::from_iter(files.iter().filter_map(|file| self.0.get(file)).flatten());
        nodes.into_iter().cloned().collect()
    }
}
