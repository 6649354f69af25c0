//! What the title of a column, or a key of JSON, says of the values under it.
//!
//! A title decides only which plain text is searched for without `--column`. What it leaves out is
//! [named](super::columns), so a title that is missing here loses nothing in silence.

use super::entry::bare_title;
use super::hosts::{has_usual_ending, is_among};

/// Titles of columns that hold indicators, with all but letters and digits removed.
const INDICATOR_COLUMNS: &str = "indicator ioc iocvalue indicatorvalue observable value ip ipaddress address dstip \
    srcip cidr network domain host hostname fqdn url hash filehash md5 sha1 sha256 md5hash sha1hash sha256hash email \
    pattern mutex useragent regkey registrykey namedpipe";
/// Titles of columns that name the file of a hash.
const FILE_COLUMNS: &str = "file filename filepath";
/// Titles under which a feed cites its sources.
const REFERENCE_COLUMNS: &str =
    "reference ref externalreference permalink urlhauslink phishdetailurl terms avatarurl";
/// Titles under which a feed talks about its indicators.
const COMMENTARY_COLUMNS: &str = "galaxy tag org orgc relatedevent comment datetime";
/// Titles that stand beside those of indicators, and are hardly ever a value.
const USUAL_COLUMNS: &str = "type note description firstseen lastseen date";
/// What the dotted fields of common schemas start with.
const FIELD_GROUPS: &str = "agent client destination dns ecs email event file host http indicator log network observer \
    process registry related rule server source threat tls url user";

/// The later it comes here, the less is taken from a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Each is an entry, whatever it looks like.
    Listed,
    File,
    /// Only what looks like an indicator is one.
    Other,
    /// The same, and no title below it says otherwise.
    Commentary,
    /// Only addresses and hashes. The rest are citations.
    Reference,
}

impl Role {
    pub fn of(title: &str) -> Self {
        let mut parts = title.rsplit('.');
        let title = bare_title(parts.next().unwrap_or(title));
        // Schemas write `filename` as `file.name`.
        if parts.next().is_some_and(|it| it.eq_ignore_ascii_case("file"))
            && is_among(FILE_COLUMNS, &format!("file{title}"))
        {
            return Self::File;
        }
        let forms = [Some(&*title), title.strip_suffix('s'), title.strip_suffix("es")];
        let known = [
            (INDICATOR_COLUMNS, Self::Listed),
            (FILE_COLUMNS, Self::File),
            (COMMENTARY_COLUMNS, Self::Commentary),
            (REFERENCE_COLUMNS, Self::Reference),
        ];
        let is_its = |titles| forms.iter().flatten().any(|form| is_among(titles, form));
        known.into_iter().find(|(titles, _)| is_its(titles)).map_or(Self::Other, |(_, role)| role)
    }
}

pub(super) fn is_known(title: &str) -> bool {
    Role::of(title) != Role::Other || is_among(USUAL_COLUMNS, &bare_title(title))
}

/// Such as `ioc_type`, whose cells say what kind the entry beside them is.
pub fn heads_kinds(title: &str) -> bool {
    bare_title(title).ends_with("type")
}

/// Such as `source.ip`, which has the shape of a host's name.
pub fn is_field_name(key: &str) -> bool {
    let is_in_group = key.split_once('.').is_some_and(|(first, _)| is_among(FIELD_GROUPS, first));
    !has_usual_ending(key) && !key.contains(['/', '@']) && (is_in_group || Role::of(key) != Role::Other)
}
