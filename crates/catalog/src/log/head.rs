//! The one object that is ever replaced, and the names of those that it points to.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{Environment, Seq, Timestamp};
use spoor_net::NodeAddress;

use crate::state::{Commit, State, adopt_reading};
use crate::{CatalogError, SEVENTH, codec};

/// A node that sleeps through more changes of leader than this can no longer tell a fork, and starts afresh.
const TERMS_KEPT: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    /// Tells this catalog from one that was made in its place.
    pub identity: u64,
    /// Counts the versions of the head.
    pub write: u64,
    /// Lets a writer whose reply was lost recognise its own write.
    pub nonce: u64,
    pub leadership: Leadership,
    pub layout: Layout,
    pub seq: Seq,
    /// `tail` holds the commits after this one. Some may be in `layout` too, but from format 7 on only in memory.
    pub tail_after: Seq,
    pub tail: Vec<Group>,
    /// The last leaders' terms, oldest first. Heads before format 3 have none.
    pub terms: Vec<Term>,
    /// The [format](crate::format) in force. It never falls. Heads before format 4 name none.
    pub format: u16,
}

/// The writes of one leader. They follow each other in one line, so a history can fork only where a term begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    first_write: u64,
    first_nonce: u64,
}

/// A version of the head, told apart from those of other catalogs and other histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    identity: u64,
    write: u64,
    term: Option<Term>,
}

/// What a stored head begins with, from format 7 on. No other head has it, not even one that was never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    mark: Mark,
    nonce: u64,
}

impl Label {
    pub fn write(&self) -> u64 {
        self.mark.write
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredHead {
    pub head: Head,
    pub etag: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    /// Rises with every change of holder.
    pub epoch: u64,
    pub holder: Option<LeaderInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderInfo {
    pub address: NodeAddress,
    /// Tells a process from an earlier one at its address.
    pub incarnation: u64,
    /// How many nodes the leader hears, itself included.
    pub support: u32,
    /// Whether the leader rewrites the head while idle. One that knows of no other node does not.
    pub renews: bool,
}

/// The immutable objects that hold everything before the tail.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub checkpoint: Option<CheckpointRef>,
    /// The commits after the checkpoint, in order.
    pub chunks: Vec<ChunkRef>,
    /// The ledger as of the checkpoint, oldest first.
    pub runs: Vec<RunRef>,
}

/// A stored [`Snapshot`](crate::Snapshot).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointRef {
    pub name: Name,
    pub seq: Seq,
    pub bytes: u64,
}

/// A stored list of [`Group`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRef {
    pub name: Name,
    pub last: Seq,
    pub bytes: u64,
}

/// Names immutable objects. Only the leader of `epoch` can make the head point to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    pub epoch: u64,
    pub random: u64,
}

/// The commits of one write of the head, compressed once and then passed on as they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub last: Seq,
    pub sealed: Bytes,
}

impl Head {
    pub fn first(environment: &Environment, format: u16) -> Self {
        let (identity, nonce) = (environment.random(), environment.random());
        let terms = vec![Term { first_write: 0, first_nonce: nonce }];
        Self { identity, nonce, terms, format, ..Self::default() }
    }

    /// A copy to change and swap in.
    pub fn successor(&self, environment: &Environment) -> Self {
        Self { write: self.write + 1, nonce: environment.random(), ..self.clone() }
    }

    /// The successor with which a node takes the lead, or leaves it vacant.
    pub fn first_of_term(&self, holder: Option<LeaderInfo>, environment: &Environment) -> Self {
        let mut head = self.successor(environment);
        head.leadership = Leadership { epoch: self.leadership.epoch + 1, holder };
        head.terms.push(Term { first_write: head.write, first_nonce: head.nonce });
        head.terms.drain(..head.terms.len().saturating_sub(TERMS_KEPT));
        head
    }

    /// For a head with no leader, which holds `state`. No node then sees the format without its reading.
    pub fn enter_format(&mut self, format: u16, state: &State, now: Timestamp) {
        let commits = Vec::from_iter(adopt_reading(state, now, format));
        (self.format, self.seq) = (format, self.seq + commits.len() as u64);
        self.tail.extend(Group::of(&commits));
    }

    pub fn mark(&self) -> Mark {
        Mark { identity: self.identity, write: self.write, term: self.terms.last().copied() }
    }

    pub fn label(&self) -> Label {
        Label { mark: self.mark(), nonce: self.nonce }
    }

    /// Whether the labelled head is this, or led to it.
    pub fn has_reached(&self, label: Label) -> bool {
        (self.write > label.write() || self.nonce == label.nonce) && self.shares_history_with(label.mark)
    }

    pub fn as_stored(&self) -> Self {
        let tail_after = if self.format < SEVENTH { self.tail_after } else { self.layout.seq() };
        Self { tail_after, ..self.without_commits_through(tail_after) }
    }

    pub fn sealed(&self) -> Bytes {
        match self.format {
            ..SEVENTH => codec::seal(self),
            SEVENTH.. => codec::seal_labelled(&self.label(), &self.as_stored()),
        }
    }

    /// For a node that has those already.
    pub fn without_commits_through(&self, seq: Seq) -> Self {
        Self { tail: self.groups_after(seq).to_vec(), ..self.clone() }
    }

    /// Whether the marked head is one before this, this, or a later one of the same term. One from before the terms
    /// that are kept may be of any history.
    pub fn shares_history_with(&self, mark: Mark) -> bool {
        let term_then = self.terms.iter().rfind(|term| term.first_write <= mark.write).copied();
        self.identity == mark.identity && term_then == mark.term
    }

    /// Whether that head of this catalog is from before all the terms that are kept.
    pub fn has_forgotten(&self, earlier: &Self) -> bool {
        self.identity == earlier.identity
            && self.terms.first().is_some_and(|it| it.first_write > earlier.write)
    }

    pub fn descends_from(&self, earlier: &Self) -> bool {
        self.has_reached(earlier.label())
    }

    pub fn groups_after(&self, seq: Seq) -> &[Group] {
        &self.tail[self.tail.partition_point(|group| group.last <= seq)..]
    }
}

impl Layout {
    pub fn checkpoint_seq(&self) -> Seq {
        self.checkpoint.map_or(0, |checkpoint| checkpoint.seq)
    }

    /// The last commit that the objects hold.
    pub fn seq(&self) -> Seq {
        self.chunks.last().map_or(self.checkpoint_seq(), |chunk| chunk.last)
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        let checkpoint = self.checkpoint.map(|checkpoint| checkpoint.name);
        let chunks = self.chunks.iter().map(|chunk| chunk.name);
        chunks.chain(checkpoint).chain(self.runs.iter().map(|run| run.name))
    }
}

impl Name {
    pub fn new(environment: &Environment, epoch: u64) -> Self {
        Self { epoch, random: environment.random() }
    }
}

pub fn size(groups: &[Group]) -> usize {
    groups.iter().map(|group| group.sealed.len()).sum()
}

impl Group {
    pub fn of(commits: &[Commit]) -> Option<Self> {
        Some(Self { last: commits.last()?.seq, sealed: codec::seal(&commits) })
    }

    pub fn commits(&self) -> Result<Vec<Commit>, CatalogError> {
        codec::unseal(&self.sealed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRef {
    pub name: Name,
    pub rows: u64,
    /// A directory of partitions.
    pub index: Extent,
}

/// One sealed value within one of a run's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub part: u32,
    pub start: u64,
    pub length: u64,
}
