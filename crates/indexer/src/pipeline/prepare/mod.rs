//! Decides how an admitted file is read: from where, whether its index can stay, and which of its lines are too old to page.
//!
//! A new object needs none of this, so it is kept apart from the steps that every file takes.

pub(super) mod from_copy;
pub(super) mod from_old_version;
pub(super) mod old_text;
pub(super) mod older_files;
pub(super) mod unchanged;
