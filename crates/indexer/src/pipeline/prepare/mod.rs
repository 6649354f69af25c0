//! Decides where a file is read from and with which settings, and which of its lines are too old to page.

pub(super) mod earlier_settings;
pub(super) mod excluded;
pub(super) mod from_copy;
pub(super) mod from_gap;
pub(super) mod from_old_version;
pub(super) mod kin;
pub(super) mod old_text;
pub(super) mod older_files;
pub(super) mod skipped_versions;
pub(super) mod unchanged;
