//! An access log's lines by the source's `log_format`, which is written as for nginx or Apache.
//!
//! With the layout given, nothing is guessed, so no text of a client can pass for another column.

use std::sync::Arc;

use memchr::memmem;

use crate::ReadError;
use crate::edition::Edition;
use crate::shape::Shape;
use crate::text::split::{is_escaped, is_ipv6, is_number};
use crate::time;

/// Every block stores the setting.
const BYTES_MAX: usize = 4 << 10;

/// nginx's variables, in lower case, whose values have the same names as in a log that is read without the setting.
const NAMES: &[(&str, &str)] = &[
    ("remote_addr", "client_ip"),
    ("remote_port", "client_port"),
    ("remote_user", "user"),
    ("time_local", "time"),
    ("time_iso8601", "time"),
    ("request_method", "method"),
    ("request_uri", "uri"),
    ("server_protocol", "protocol"),
    ("body_bytes_sent", "bytes"),
    ("http_referer", "referer"),
    ("http_user_agent", "user_agent"),
    ("http_x_forwarded_for", "forwarded_for"),
    ("host", "vhost"),
];

/// Apache's letters, as nginx's variables.
const LETTERS: &[(char, &str)] = &[
    ('a', "remote_addr"),
    ('A', "server_addr"),
    ('b', "body_bytes_sent"),
    ('B', "body_bytes_sent"),
    ('D', "request_microseconds"),
    ('f', "request_filename"),
    ('h', "remote_addr"),
    ('H', "server_protocol"),
    ('I', "request_length"),
    ('k', "connection_requests"),
    ('l', "ident"),
    ('L', "request_id"),
    ('m', "request_method"),
    ('O', "body_bytes_sent"),
    ('p', "server_port"),
    ('P', "pid"),
    ('q', "args"),
    ('r', "request"),
    ('R', "handler"),
    ('s', "status"),
    ('S', "bytes_transferred"),
    ('T', "request_time"),
    ('u', "remote_user"),
    ('U', "request_uri"),
    ('v', "host"),
    ('V', "host"),
    ('X', "connection_status"),
];

#[derive(Debug)]
pub(crate) struct LogFormat {
    start: String,
    columns: Vec<Column>,
}

#[derive(Debug)]
struct Column {
    name: String,
    /// The text between it and the next. Only the last has none.
    end: String,
}

impl LogFormat {
    pub fn of(shape: &Shape) -> Result<Option<Arc<Self>>, ReadError> {
        shape.log_format.as_deref().map(|layout| Self::compile(layout).map(Arc::new)).transpose().map_err(
            |cause| {
                let example = r#"$remote_addr - $remote_user [$time_local] "$request" $status"#;
                ReadError::Refused(format!(
                    "log_format {cause}; write it as for nginx or Apache, like {example}"
                ))
            },
        )
    }

    fn compile(layout: &str) -> Result<Self, String> {
        if layout.len() > BYTES_MAX {
            return Err(format!("is longer than {BYTES_MAX} bytes"));
        }
        let layout = layout.replace("\\\"", "\"").replace("\\t", "\t");
        // These parts of one target are written with nothing between them.
        let layout = layout.replace("%U%q", "%U").replace("$uri$is_args$args", "$request_uri");
        let mark = if layout.contains('$') { '$' } else { '%' };
        let layout = if mark == '%' { layout.replace("%t", "[%{}t]") } else { layout };
        let (start, mut rest) = layout.split_at(layout.find(mark).ok_or("has no variable")?);
        let (mut columns, mut before) = (Vec::new(), start);
        while !rest.is_empty() {
            let variable = if mark == '$' { of_nginx(&rest[1..]) } else { of_apache(&rest[1..]) };
            let (name, after) = variable.ok_or_else(|| format!("has an unknown variable at `{rest}`"))?;
            let (end, next) = after.split_at(after.find(mark).unwrap_or(after.len()));
            // The index knows whole words only.
            if before.ends_with(char::is_alphanumeric)
                || end.starts_with(char::is_alphanumeric)
                || end.is_empty() && !next.is_empty()
            {
                return Err(format!(
                    "has no space or punctuation beside `{name}`, so let one variable stand for the whole word"
                ));
            }
            let usual = NAMES.iter().find(|(variable, _)| variable.eq_ignore_ascii_case(&name));
            columns.push(Column { name: usual.map_or(name, |(_, usual)| (*usual).into()), end: end.into() });
            (rest, before) = (next, end);
        }
        Ok(Self { start: start.into(), columns })
    }

    pub fn fits(&self, line: &[u8]) -> bool {
        self.each_value(line, |_, _| {}).is_some()
    }

    /// Visits each column's name and value. None if the line does not fit.
    pub fn each_value<'a>(&self, line: &'a [u8], mut visit: impl FnMut(&str, &'a [u8])) -> Option<()> {
        let mut rest = line.strip_prefix(self.start.as_bytes())?;
        // A user's name may be any number of words, so a header before the request would pass for its first columns.
        let starts_with_host = matches!(self.columns[0].name.as_str(), "client_ip" | "vhost");
        if starts_with_host && (rest.starts_with(b"<") || time::scan(rest, Edition::OF_LOG_FORMATS).is_some())
        {
            return None;
        }
        for (index, column) in self.columns.iter().enumerate() {
            let length = column.length(rest, self.columns.get(index + 1))?;
            visit(&column.name, &rest[..length]);
            rest = rest[length..].strip_prefix(column.end.as_bytes())?;
        }
        rest.is_empty().then_some(())
    }
}

impl Column {
    /// Of its value, at the start of `text`. A value ends at the first `end` that cannot be a part of it.
    fn length(&self, text: &[u8], next: Option<&Self>) -> Option<usize> {
        let end = self.end.as_bytes();
        if let Some(length) = self.length_of_time(text) {
            return Some(length);
        }
        if end.is_empty() {
            return self.admits(text).then_some(text.len());
        }
        if end.starts_with(b":") {
            let word = text.split(|byte| !byte.is_ascii_hexdigit() && !b":.".contains(byte)).next()?;
            if let Some(colon) = memchr::memrchr(b':', word).filter(|&colon| is_ipv6(&word[..colon])) {
                return Some(colon);
            }
        }
        // Servers escape no space or bracket in a user's name.
        let is_before_time = |at: usize| {
            next.filter(|next| next.name == "time" && self.name == "user")
                .is_none_or(|next| next.length_of_time(&text[at + end.len()..]).is_some())
        };
        let is_list = self.name == "forwarded_for" || self.name.starts_with("upstream_");
        let is_in_list = |at: usize| {
            is_list
                && end.starts_with(b" ")
                && (matches!(text[..at], [.., b','] | [.., b' ', b':']) || text[at..].starts_with(b" : "))
        };
        let is_escaped_quote = |at: usize| end[0] == b'"' && is_escaped(text, at);
        let is_end = |&at: &usize| !is_escaped_quote(at) && !is_in_list(at) && is_before_time(at);
        memmem::find_iter(text, end).find(is_end).filter(|&at| self.admits(&text[..at]))
    }

    /// A time shows where it ends, although it may hold spaces.
    fn length_of_time(&self, text: &[u8]) -> Option<usize> {
        if self.name != "time" {
            return None;
        }
        let (_, length) = time::scan(text, Edition::OF_LOG_FORMATS)?;
        text[length..].starts_with(self.end.as_bytes()).then_some(length)
    }

    /// So that a line of another layout is reported, and not read with its columns shifted.
    fn admits(&self, value: &[u8]) -> bool {
        match self.name.as_str() {
            "status" | "bytes" => is_number(value) || value == b"-",
            "client_ip" | "vhost" => !value.contains(&b' '),
            _ => true,
        }
    }
}

/// The name after a `$`, and the rest. In braces it may be any name, as `${c-ip}`.
fn of_nginx(text: &str) -> Option<(String, &str)> {
    let is_past_name = |c: char| !c.is_ascii_alphanumeric() && c != '_';
    let (name, rest) = match text.strip_prefix('{') {
        Some(braced) => braced.split_once('}')?,
        None => text.split_at(text.find(is_past_name).unwrap_or(text.len())),
    };
    (!name.is_empty()).then(|| (name.into(), rest))
}

/// Likewise after a `%`, as in `%>s` and `%{Referer}i`.
fn of_apache(text: &str) -> Option<(String, &str)> {
    let text = text.trim_start_matches(|c: char| "<>!,".contains(c) || c.is_ascii_digit());
    let (argument, text) = match text.strip_prefix('{') {
        Some(braced) => braced.split_once('}')?,
        None => ("", text),
    };
    let (letter, argument) = (text.chars().next()?, argument.to_lowercase().replace('-', "_"));
    let name = match (letter, argument.as_str()) {
        ('t', _) => "time_local".into(),
        ('p', "remote") => "remote_port".into(),
        ('a' | 'h', "c") => "realip_remote_addr".into(),
        ('i', header) => format!("http_{header}"),
        ('o', header) => format!("sent_http_{header}"),
        ('C', cookie) => format!("cookie_{cookie}"),
        ('e' | 'n' | 'x', _) if !argument.is_empty() => argument,
        _ => LETTERS.iter().find(|(known, _)| *known == letter)?.1.into(),
    };
    Some((name, &text[1..]))
}
