//! Why the catalog could not answer.

#[derive(Clone, Debug, thiserror::Error)]
pub enum CatalogError {
    /// Trying again later may work.
    #[error("the catalog is unavailable: {0}")]
    Unavailable(String),
    #[error("the catalog is damaged: {0}")]
    Corrupt(String),
    /// It passes if this node's own history comes back.
    #[error("another catalog, or an earlier state of it, was put in this one's place; restart every node")]
    Displaced,
    #[error("this node has missed so many changes of leader that it cannot go on from what it knew")]
    LeftBehind,
    /// An object that an older head named is gone. A newer head may no longer need it.
    #[error("the catalog object {0} is missing")]
    Missing(String),
    #[error(
        "the index has no catalog/head; restore it, make an index from a backup with `spoor restore`, or start with an empty index"
    )]
    NoHead,
    #[error(
        "this index is as an earlier release left it, and that release could not import an export in the present \
         format; export it with that release, or upgrade it first by starting a node"
    )]
    OfEarlierRelease,
    #[error(
        "a later release has upgraded the index to format {format}; this Spoor knows up to {known}, so run that release"
    )]
    OfLaterRelease { format: u16, known: u16 },
    #[error(
        "nodes are running on this index in format 4 or earlier, and this Spoor cannot work beside them; stop all nodes \
         first, or upgrade them to 0.4.0 and wait until format 5 is in force"
    )]
    OldFormatInUse,
    #[error("the index already has a catalog")]
    AlreadyExists,
}
