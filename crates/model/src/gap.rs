//! Whether waiting can close a gap in an answer.

/// The later ones are more worth waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapKind {
    /// Another search would have it too, unless a person steps in or weeks go by.
    Lasting,
    /// It may not.
    Passing,
    /// The lines are being indexed.
    Filling,
    /// Lines may also be given twice, so that not even those that are found prove anything.
    Moving,
}
