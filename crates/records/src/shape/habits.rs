//! What a file's first lines show of their layout, where one line alone could be a client's text. `formats` learns it.

use serde::{Deserialize, Serialize};

/// Stored with each block.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LineHabits {
    pub client: Option<ClientPlace>,
    /// Most lines have pairs or more words than a header has before an event, so those are no message's start.
    pub has_long_prefix: bool,
}

/// Which word of an access log's line is the client.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClientPlace {
    pub words_before: usize,
    pub shown: Shown,
}

/// What the shortest lines have there.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Shown {
    Clients {
        has_names: bool,
        has_idents: bool,
    },
    /// The file has one request, and its user may be any number of words.
    Nothing,
}
