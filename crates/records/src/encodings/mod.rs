//! Taking encodings off text: percent signs, backslashes, entities and the like. It knows no record; `decode` says
//! which of a record's texts are decoded.
//!
//! To add an encoding, give it a sign in `signs.rs`, a decoder in `layers.rs`, and a line in `hidden.rs`.

mod audit;
mod backslash;
pub(crate) mod code_page;
mod hidden;
mod inner_names;
mod innermost;
mod layers;
mod links;
mod marks;
mod mime;
mod percent;
mod signs;

use self::layers::Layers;
use self::signs::Sign;

pub(crate) use self::audit::whole_value as audit_value;
pub(crate) use self::backslash::is_path_or_account;
pub use self::hidden::{Hidden, find_hidden};
pub use self::layers::composed;
pub(crate) use self::marks::{COLOUR_ESCAPE, strip_colours};
pub(crate) use self::signs::{Encoding, find_signs, has_signs, is_in_journald_name};

/// Only kept to be reused.
#[derive(Default)]
pub(crate) struct Buffers {
    pub signs: Vec<Sign>,
    pub layers: Layers,
    pub copy: Vec<u8>,
}
