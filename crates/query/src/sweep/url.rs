//! URLs, which logs write whole, with their default port, or as host, path and query in fields of their own.

use std::borrow::Cow;

use percent_encoding::percent_decode_str;

use super::hosts::{host, is_among, split_port};
use crate::target::{Target, Url};
use crate::text::names::{Names, other_spellings};
use crate::text::{fold, is_word_char};
use crate::{Edge, Expr, Pattern, Test};

/// After any other, only an address or a dotted name is a host.
const SCHEMES: &str = "http https ftp ftps sftp ws wss tcp udp tls ldap ldaps rmi";

fn other_hosts(host: &Target) -> Vec<String> {
    if let Target::Domain(name) = host { other_spellings(name, Names::Whole) } else { Vec::new() }
}

/// As listed, and as a log that decodes URLs has it. Each ends with its last word, since a value follows the `=` of `?id=`.
fn spellings(part: &str) -> impl Iterator<Item = String> {
    let decoded = percent_decode_str(part).decode_utf8().ok().filter(|decoded| decoded != part);
    let to_last_word = |part: Cow<'_, str>| fold(part.trim_end_matches(|c: char| c.is_ascii_punctuation()));
    [part.into()].into_iter().chain(decoded).map(to_last_word).filter(|part| part.contains(is_word_char))
}

fn name_of(host: &Target) -> Option<String> {
    match host {
        Target::Domain(name) | Target::Word(name) => Some(name.clone()),
        Target::Network(address) => Some(address.to_string()),
        Target::Url(_) | Target::Mac(..) => None,
    }
}

impl Url {
    /// Fails where the host stands only in URLs with paths of their own, such as a referrer. A path elsewhere in that
    /// record is another host's.
    pub(crate) fn stands_apart(hosts: &[Target]) -> Expr {
        let name = |host: &Target| name_of(host).map(|name| regex_syntax::escape(&name));
        let host = format!("({})(:[0-9]+)?", Vec::from_iter(hosts.iter().filter_map(name)).join("|"));
        let regex = |regex| Expr::anywhere(Test::Regex(regex));
        Expr::any([
            regex(format!(r"(?i):\/\/[a-z0-9._-]*{host}\/")).negated(),
            regex(format!(r"(?i){host}([^\/:0-9]|:[^0-9]|$)")),
        ])
    }

    pub(super) fn of_host(host: Target) -> Target {
        let others = other_hosts(&host);
        if others.is_empty() {
            return host;
        }
        let hosts = [host].into_iter().chain(others.into_iter().map(Target::Domain)).collect();
        Target::Url(Self { hosts, paths: Vec::new(), before_paths: Vec::new(), queries: Vec::new() }.into())
    }

    /// Each spelling. They are made when needed, since a long path would be kept five times.
    pub(crate) fn spelt_paths(&self) -> impl Iterator<Item = Target> {
        self.paths
            .iter()
            .flat_map(|path| self.before_paths.iter().map(move |it| Target::Word([&**it, path].concat())))
    }

    /// What its spellings take beyond what it keeps.
    pub(super) fn implied_bytes(&self) -> usize {
        self.paths.iter().map(String::len).sum::<usize>() * self.before_paths.len().saturating_sub(1)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let texts = self.paths.iter().chain(&self.before_paths).map(|it| size_of::<String>() + it.len());
        size_of::<Self>()
            + texts.chain(self.hosts.iter().chain(&self.queries).map(Target::memory_bytes)).sum::<usize>()
    }

    /// As text, and as a target that is found wherever the URL is.
    pub(super) fn host(&self) -> (String, Target) {
        let text = self.hosts.first().and_then(name_of).unwrap_or_default();
        (
            text,
            Target::Url(
                Self {
                    hosts: self.hosts.clone(),
                    paths: Vec::new(),
                    before_paths: Vec::new(),
                    queries: Vec::new(),
                }
                .into(),
            ),
        )
    }

    pub(super) fn extends(&self, start: &Target) -> bool {
        let Target::Url(start) = start else { return self.hosts.contains(start) };
        let goes_on = |long: Option<String>, short: Option<String>| {
            let long = long.unwrap_or_default();
            short.is_none_or(|it| long.strip_prefix(&it).is_some_and(|rest| !rest.starts_with(is_word_char)))
        };
        self.hosts == start.hosts
            && goes_on(self.paths.first().cloned(), start.paths.first().cloned())
            && goes_on(self.queries.first().and_then(name_of), start.queries.first().and_then(name_of))
    }

    pub(crate) fn is_only_host(&self) -> bool {
        self.paths.is_empty() && self.queries.is_empty()
    }

    /// Just the host, if nothing follows it. Logs often leave out the scheme or have the other one.
    pub(super) fn target(text: &str) -> Option<Target> {
        let (scheme, after_scheme) =
            text.split_once("://").filter(|(scheme, _)| scheme.chars().all(char::is_alphanumeric)).unzip();
        // A browser does not send the fragment.
        let sent = after_scheme.unwrap_or(text).split('#').next()?;
        let (authority, rest) = sent.split_at(sent.find(['/', '?']).or(after_scheme.map(|_| sent.len()))?);
        let authority = if after_scheme.is_some() { authority.rsplit('@').next()? } else { authority };
        let (name, port) = split_port(authority);
        let is_one_label = scheme.is_some_and(|scheme| is_among(SCHEMES, &scheme.to_ascii_lowercase()))
            && name.contains(char::is_alphabetic)
            && name.chars().all(|c| is_word_char(c) || "-_.".contains(c));
        let host = host(authority).or_else(|| is_one_label.then(|| Target::Word(fold(name))))?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let path = path.trim_end_matches(['/', '*']);
        let is_prefix_length = path.len() > 1 && path[1..].bytes().all(|byte| byte.is_ascii_digit());
        if rest.trim_end_matches('*').contains('*')
            || after_scheme.is_none()
                && matches!(host, Target::Network(_))
                && port.is_none()
                && is_prefix_length
        {
            return None;
        }
        let mut ports = vec![80, 443];
        ports.extend(port.filter(|port| !ports.contains(port)));
        let (others, mut before) = (other_hosts(&host), vec![String::new()]);
        for name in [name.trim_start_matches("*.").trim_end_matches('.')]
            .into_iter()
            .chain(others.iter().map(String::as_str))
        {
            before.push(name.to_owned());
            before.extend(ports.iter().map(|port| format!("{name}:{port}")));
        }
        let paths = Vec::from_iter(spellings(path));
        let before_paths = before.iter().filter(|_| !paths.is_empty()).map(|it| fold(it)).collect();
        let queries = spellings(query).map(Target::Word);
        let hosts = [host.clone()].into_iter().chain(others.into_iter().map(Target::Domain));
        let url = Self { hosts: hosts.collect(), paths, before_paths, queries: queries.collect() };
        Some(if url.is_only_host() { Self::of_host(host) } else { Target::Url(url.into()) })
    }

    pub(super) fn to_expr(&self) -> Expr {
        self.with_paths(self.spelt_paths().map(|path| match path.is_bare_path() {
            true => Expr::all([path.to_expr(), Self::stands_apart(&self.hosts)]),
            false => path.to_expr(),
        }))
    }

    /// Every spelling of a path ends in the path by itself.
    pub(super) fn to_index_expr(&self) -> Expr {
        let open = |path: &String| Pattern { start: Edge::Open, ..Pattern::word(path) };
        self.with_paths(self.paths.iter().map(|path| Expr::anywhere(Test::Pattern(open(path)))))
    }

    fn with_paths(&self, paths: impl Iterator<Item = Expr>) -> Expr {
        let one_of =
            |list: &[Target]| (!list.is_empty()).then(|| Expr::any(list.iter().map(Target::to_expr)));
        let paths = (!self.paths.is_empty()).then(|| Expr::any(paths));
        Expr::all([one_of(&self.hosts), paths, one_of(&self.queries)].into_iter().flatten())
    }
}
