//! Looks at the files of a directory, which may grow or be rotated meanwhile.

pub(super) mod file;
pub(super) mod filled;
pub(super) mod first_look;
pub(super) mod folder;
pub(super) mod neighbours;
pub(super) mod old_logs;
pub(super) mod whereabouts;
