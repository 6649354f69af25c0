//! Indicators for sweeps: reading a list of them, and finding them all in one pass.

mod anchors;
mod layout;
mod list;
mod matcher;
mod tokens;

use std::sync::LazyLock;

use regex::{Captures, Regex};
use serde::{Deserialize, Serialize};

pub use self::list::{IndicatorList, ListError, MAX_INDICATORS, Rejected};
pub use self::matcher::{IndicatorMatcher, SweepBuffers};
use crate::parse::domain_name;
use crate::text::{Network, fold, is_word_char};
use crate::{Expr, Pattern, Test};

const MAX_INDICATOR_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indicator {
    /// As the user listed it.
    pub text: String,
    pub target: Target,
}

/// Each matches exactly what the same term does in a search.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Target {
    Network(Network),
    /// Folded. Subdomains match too.
    Domain(String),
    /// Folded. A hash, URL, mail address, file name or any other text.
    Word(String),
}

impl Indicator {
    /// Fails with the reason.
    pub fn parse(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if text.len() > MAX_INDICATOR_BYTES {
            return Err(format!("it is longer than {MAX_INDICATOR_BYTES} bytes"));
        }
        if !text.contains(is_word_char) {
            return Err("it has no letter or digit".to_owned());
        }
        let plain = refang(text);
        let target = if let Some(network) = network_in(&plain) {
            Target::Network(network)
        } else if plain
            .split_once('/')
            .is_some_and(|(it, length)| Network::parse(it).is_some() && length.parse::<u8>().is_ok())
        {
            return Err("the network's prefix is too long".to_owned());
        } else if let Some(name) = domain_name(without_port(&plain)).filter(|name| is_host_name(name)) {
            Target::Domain(name)
        } else {
            // Logs often hold a URL without its scheme, or under the other one.
            let url = ["http://", "https://"].iter().find_map(|scheme| plain.strip_prefix(scheme));
            return match url.map(|rest| rest.trim_end_matches('/')) {
                Some(rest) if !rest.contains('/') && !rest.contains("://") => {
                    Ok(Self { text: text.to_owned(), ..Self::parse(rest)? })
                }
                rest => {
                    Ok(Self { text: text.to_owned(), target: Target::Word(fold(rest.unwrap_or(&plain))) })
                }
            };
        };
        Ok(Self { text: text.to_owned(), target })
    }

    /// `address`, `network`, `domain`, `hash` or `text`.
    pub fn kind(&self) -> &'static str {
        match &self.target {
            Target::Network(network) if network.is_single() => "address",
            Target::Network(_) => "network",
            Target::Domain(_) => "domain",
            Target::Word(word) if word.len() >= 32 && word.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
                "hash"
            }
            Target::Word(_) => "text",
        }
    }

    /// The search that finds the same lines.
    pub fn to_expr(&self) -> Expr {
        Expr::anywhere(match &self.target {
            Target::Network(network) => Test::Network { network: *network, whole: false },
            Target::Domain(name) => Test::Domain(name.clone()),
            Target::Word(word) => Test::Pattern(Pattern::word(word)),
        })
    }
}

fn without_port(text: &str) -> &str {
    text.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(text, |(host, _)| host)
}

/// Feeds list `10.1.2.3:443` and `[2001:db8::1]:443`, and logs keep the port in another field.
fn network_in(text: &str) -> Option<Network> {
    Network::parse(text).or_else(|| Network::parse(without_port(text).trim_matches(['[', ']'])))
}

/// `evil.exe` has the shape of a name, but a file of that name must be found in `not-evil.exe.bak` too.
fn is_host_name(name: &str) -> bool {
    const FILE_TYPES: &str = "bat bin cmd dat dll doc docm docx elf exe hta iso jar js lnk msi pdf php ps1 rar \
                              scr sys tmp txt vbs xls xlsm xlsx";
    name.rsplit_once('.').is_some_and(|(_, last)| {
        last.starts_with(char::is_alphabetic) && !FILE_TYPES.split(' ').any(|ending| ending == last)
    })
}

/// Undoes the ways in which reports make indicators unclickable: `hxxp://evil[.]com`, `a[at]b(dot)c`.
pub fn refang(text: &str) -> String {
    static FANGS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?i-u) ?[\[({](\.|dot|:|://|/|@|at)[\])}] ?|^(?:hxxp|h\*\*p)(s?)\b")
            .expect("the pattern is valid")
    });
    if !text.contains(['[', '(', '{']) && !text.starts_with(['h', 'H']) {
        return text.to_owned();
    }
    let restore = |found: &Captures<'_>| match found.get(1).map(|inner| inner.as_str().to_ascii_lowercase()) {
        Some(word) if word == "dot" => ".".to_owned(),
        Some(word) if word == "at" => "@".to_owned(),
        Some(symbol) => symbol,
        None => format!("http{}", found[2].to_ascii_lowercase()),
    };
    FANGS.replace_all(text, restore).into_owned()
}
