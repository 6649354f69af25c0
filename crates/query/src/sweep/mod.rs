//! Indicators for sweeps: reading a list of them, and finding them all in one pass.

mod account;
mod builder;
mod cells;
mod columns;
mod disguises;
mod doubts;
mod encoding;
mod entry;
mod hosts;
mod json;
mod list;
mod parts;
mod ranges;
mod remarks;
mod respellings;
pub mod shapes;
mod shorthand;
mod spot;
mod stix;
mod table;
mod titles;
mod url;
mod variants;

use serde::{Deserialize, Serialize, Serializer};

pub use self::builder::{IndicatorList, ListError};
pub use self::doubts::Doubt;
pub use self::encoding::list_text;
pub use self::entry::refang;
use spoor_records::composed;

use crate::{Expr, Pattern, Target, Test};

pub const MAX_INDICATORS: usize = 100_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indicator {
    /// As the user listed it.
    pub text: String,
    pub target: Target,
    /// Set if it is no entry, and is reported only if it is seen. Only the node that read the list needs it.
    #[serde(serialize_with = "as_none")]
    pub doubt: Option<Doubt>,
}

/// A node of format 5 expects the field, but does not know every kind of doubt.
fn as_none<S: Serializer>(_: &Option<Doubt>, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_none()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// From 1.
    pub line: usize,
    pub text: String,
    pub reason: String,
    /// Set if it stands for the text of these columns, and not for one entry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<String>,
    /// With `columns`: the other columns, which gave entries and were searched whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub searched: Vec<String>,
}

impl Rejected {
    pub fn new(line: usize, text: &str, reason: String) -> Self {
        Self {
            line,
            text: text.chars().take(200).collect(),
            reason,
            columns: Vec::new(),
            searched: Vec::new(),
        }
    }
}

impl Indicator {
    /// Fails with the reason.
    pub fn parse(text: &str) -> Result<Self, String> {
        let text = text.trim_matches(|c: char| c.is_whitespace() || c.is_control());
        Ok(Self { target: entry::target(&composed(text))?, text: text.to_owned(), doubt: None })
    }

    /// The same entry where it is known to name a file. By its shape alone, `invoice.zip` is a host.
    pub fn into_file_name(self) -> Self {
        match self.target.kind() {
            "domain" => {
                Self { target: Target::Word(crate::text::fold(&refang(&composed(&self.text)))), ..self }
            }
            _ => self,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<(String, Option<Doubt>)>() + self.text.len() + self.target.memory_bytes()
    }

    /// The text that matching it adds to that.
    pub fn implied_bytes(&self) -> usize {
        if let Target::Url(url) = &self.target { url.implied_bytes() } else { 0 }
    }

    /// Whether it is an entry that has the other as a part, which every line with it thus holds too.
    pub fn extends(&self, other: &Self) -> bool {
        self.doubt.is_none()
            && match (&self.target, &other.target) {
                (Target::Url(url), part) => url.extends(part),
                (Target::Word(text), Target::Word(part)) => text.contains(part),
                (Target::Domain(name), Target::Word(text)) => name == text,
                _ => false,
            }
    }

    /// The search that finds the same lines.
    pub fn to_expr(&self) -> Expr {
        self.target.to_expr()
    }

    /// Holds wherever [`Self::to_expr`] does, and narrows the index as well with fewer lookups.
    pub fn to_index_expr(&self) -> Expr {
        self.target.to_index_expr()
    }
}

impl AsRef<Target> for Indicator {
    fn as_ref(&self) -> &Target {
        &self.target
    }
}

impl Target {
    /// `address`, `network`, `domain`, `url`, `mac`, `hash`, `mail`, `key` or `text`.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Network(network) if network.is_single() => "address",
            Self::Network(_) => "network",
            Self::Domain(_) => "domain",
            Self::Url(url) if url.is_only_host() => "domain",
            Self::Url(_) => "url",
            Self::Mac(_, false) => "mac",
            Self::Word(word) if word.len() >= 32 && entry::is_hex(word) => "hash",
            Self::Word(word) if crate::text::joined_hash(word).is_some() => "hash",
            Self::Word(word) if entry::is_mail_address(word) => "mail",
            Self::Word(word) if entry::is_aws_key(word) => "key",
            Self::Word(_) | Self::Mac(_, true) => "text",
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Domain(text) | Self::Word(text) => text.len(),
                Self::Url(url) => url.memory_bytes(),
                Self::Network(_) | Self::Mac(..) => 0,
            }
    }

    /// Holds wherever [`Self::to_expr`] does, and narrows the index as well with fewer lookups.
    pub fn to_index_expr(&self) -> Expr {
        if let Self::Url(url) = self { url.to_index_expr() } else { self.to_expr() }
    }

    pub fn to_expr(&self) -> Expr {
        Expr::anywhere(match self {
            Self::Network(network) => Test::Network { network: *network, whole: false },
            Self::Domain(name) => Test::Domain(name.clone()),
            Self::Word(word) => Test::Pattern(Pattern::word(word)),
            &Self::Mac(mac, is_bare) => Test::Mac { mac, whole: false, is_bare },
            Self::Url(url) => return url.to_expr(),
        })
    }
}
