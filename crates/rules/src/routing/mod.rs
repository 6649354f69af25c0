//! Which records a rule's `logsource` stands for, and what its fields are called in them.
//!
//! Every route is an expression, so live detection and a backtest recognise the same records.

mod account;
mod audit_types;
mod builtin;
mod cloud;
mod endpoints;
mod flattened;
mod mapping;
mod names;
mod number_regex;
mod ocsf;
mod paths;
mod router;
mod split_hashes;
mod split_url;
mod windows;
mod windows_layout;

use std::collections::BTreeMap;
use std::sync::LazyLock;

pub use names::Names;
use names::Naming;
pub use router::{Memo, Router};
use spoor_model::{LogSource, SourceSettings};
use spoor_query::{Comparison, Expr, Pattern, Test};
use spoor_records::FieldPath;

/// The formats of JSON, alone or after the prefix of a shipper, a container runtime or syslog.
const CARRY_JSON: &[&str] = &["json", "text", "syslog"];

/// Routes that one cheap test rules out together.
#[derive(Clone)]
pub struct Family {
    /// The record, or a text that it carries, is of one of these, as `Record::formats` names them. Empty for any.
    pub formats: &'static [&'static str],
    /// Tests only that fields are present.
    pub claim: Expr,
    pub routes: Vec<Route>,
}

#[derive(Clone)]
pub struct Route {
    /// What a record is, if it is of the family and passes `when`.
    pub kinds: Vec<LogSource>,
    /// Tests only that fields are present, and their values.
    pub when: Expr,
    pub names: Names,
    /// The user named the kind, so a rule need name only a part of it.
    declared: bool,
    /// It serves a stray rule or two of another log, and does not show that the source holds that log.
    pub is_guest: bool,
}

impl Route {
    fn new(kinds: Vec<LogSource>, when: Expr, naming: Naming) -> Self {
        Self { kinds, when, names: Names::from(naming), declared: false, is_guest: false }
    }

    pub fn serves(&self, wanted: &LogSource) -> bool {
        self.kinds.iter().any(|kind| self.serves_as(kind, wanted))
    }

    pub fn is_known_to_serve(&self, wanted: &LogSource, recognised: &[LogSource]) -> bool {
        self.kinds
            .iter()
            .any(|kind| self.serves_as(kind, wanted) && (self.declared || recognised.contains(kind)))
    }

    /// A category has its own field names, so `service: security` is not served by Security's process events
    /// under Sysmon's names, but by the route of the whole channel.
    fn serves_as(&self, kind: &LogSource, wanted: &LogSource) -> bool {
        let as_specific =
            kind.category == wanted.category && (kind.category.is_some() || kind.service == wanted.service);
        is_part_of(wanted, kind) && (self.declared || as_specific) && *wanted != LogSource::default()
    }
}

/// Whether `whole` says everything that `part` does.
pub fn is_part_of(part: &LogSource, whole: &LogSource) -> bool {
    [(&part.product, &whole.product), (&part.category, &whole.category), (&part.service, &whole.service)]
        .iter()
        .all(|(part, whole)| part.is_none() || part == whole)
}

pub fn lowercase(logsource: &LogSource) -> LogSource {
    let lower = |name: &Option<String>| name.as_deref().map(str::to_lowercase);
    let LogSource { product, category, service } = logsource;
    LogSource { product: lower(product), category: lower(category), service: lower(service) }
}

/// The settings of a source that bear on routing. Sources with equal ones share their matching tables.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Routing {
    logsource: Option<LogSource>,
    field_map: BTreeMap<String, String>,
}

static BUILT_IN: LazyLock<Vec<Family>> = LazyLock::new(|| {
    [
        windows::families().into(),
        builtin::families(),
        cloud::families(),
        endpoints::families(),
        vec![ocsf::family()],
    ]
    .concat()
});

pub fn is_recognisable(wanted: &LogSource) -> bool {
    *wanted == LogSource::default()
        || BUILT_IN.iter().flat_map(|family| &family.routes).any(|route| route.serves(wanted))
}

/// As a search reads fields, with no field map.
pub fn names_as_written() -> &'static Names {
    static NAMES: std::sync::LazyLock<Names> =
        std::sync::LazyLock::new(|| Routing::new(&Default::default()).plain_names());
    &NAMES
}

impl Routing {
    pub fn new(settings: &SourceSettings) -> Self {
        Self { logsource: settings.logsource.as_ref().map(lowercase), field_map: settings.field_map.clone() }
    }

    /// For rules with no log source.
    pub fn plain_names(&self) -> Names {
        Names::from(Naming::SAME).with_map(&self.field_map)
    }

    pub fn families(&self) -> Vec<Family> {
        let mut families = BUILT_IN.clone();
        if let Some(declared) = &self.logsource {
            let routes = BUILT_IN.iter().flat_map(|family| &family.routes);
            let alike = routes.filter(|route| route.serves(declared)).map(|route| &route.names);
            let names = Names::union(alike);
            let route = Route {
                names,
                declared: true,
                ..Route::new(vec![declared.clone()], Expr::TRUE, Naming::SAME)
            };
            // `product: windows` alone would otherwise switch off every rule that names a category.
            let is_broad = declared.category.is_none();
            for family in &mut families {
                family.routes.retain(|route| {
                    let is_finer = |kind: &LogSource| kind != declared && is_part_of(declared, kind);
                    is_broad && route.kinds.iter().any(is_finer)
                });
            }
            families.retain(|family| !family.routes.is_empty());
            families.push(Family { formats: &[], claim: Expr::TRUE, routes: vec![route] });
        }
        let plain = self.plain_names();
        for family in &mut families {
            family.claim = plain.apply(&family.claim);
            for route in &mut family.routes {
                route.when = plain.apply(&route.when);
                route.names = route.names.with_map(&self.field_map);
            }
        }
        families
    }
}

impl Family {
    /// Holds for the records that take this route of the family.
    pub fn filter(&self, route: &Route) -> Expr {
        let formats = self.formats.iter().map(|format| Expr::anywhere(Test::Format((*format).to_owned())));
        let format = if self.formats.is_empty() { Expr::TRUE } else { Expr::any(formats) };
        Expr::all([format, self.claim.clone(), route.when.clone()])
    }
}

/// Reads `product/category/service`, with nothing for a part that is not given.
fn kind(path: &str) -> LogSource {
    let mut parts = path.split('/').map(|part| (!part.is_empty()).then(|| part.to_owned()));
    let mut next = || parts.next().flatten();
    LogSource { product: next(), category: next(), service: next() }
}

/// A number is equal in any spelling, as `4688.0` is.
fn is(field: &str, values: &[&str]) -> Expr {
    let test = |value: &&str| match value.parse::<u64>() {
        Ok(number) => Test::Compare(Comparison::Equal, number.into()),
        Err(_) => Test::Pattern(Pattern::whole(value)),
    };
    Expr::any(values.iter().map(|value| Expr::field(FieldPath::new(field), test(value))))
}

fn has_any(fields: &[&str]) -> Expr {
    Expr::any(fields.iter().map(|field| Expr::field(FieldPath::new(*field), Test::Exists)))
}

/// One field of each group.
fn has_each(groups: &[&[&str]]) -> Expr {
    Expr::all(groups.iter().copied().map(has_any))
}

fn route(kinds: &[&str], when: Expr, naming: Naming) -> Route {
    Route::new(kinds.iter().copied().map(kind).collect(), when, naming)
}
