//! Zeek's tab-separated logs.

use memchr::memchr;

use super::escapes::{add_unescaped, byte_escape};
use super::header::{Head, Header, HeaderFormat, HeaderLine};
use crate::edition::Edition;
use crate::limits;
use crate::table::Fields;
use crate::text::split::{plain, split_once, with_name};

pub(super) const FORMAT: HeaderFormat =
    HeaderFormat { name: "zeek", detect, classify, parse, has_quotes: false };

fn detect(head: &Head<'_>, _: bool) -> Option<(Header, usize)> {
    let delimiter = head.directives().find_map(|line| match line.strip_prefix(b"#separator ") {
        Some([b'\\', escape @ ..]) => byte_escape(escape).map(|(byte, _)| byte),
        Some(&[byte]) => Some(byte),
        _ => line.starts_with(b"#fields\t").then_some(b'\t'),
    });
    let delimiter =
        delimiter.filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric() && !b":.".contains(byte))?;
    Some((Header { delimiter, ..Header::default() }, 0))
}

fn classify(header: &Header, line: &[u8], _: Edition) -> HeaderLine {
    let Some(directive) = line.strip_prefix(b"#") else { return HeaderLine::Record };
    match split_once(directive, header.delimiter) {
        Some((b"fields", names)) => header.with_columns(plain(names, header.delimiter)),
        Some((b"types", types)) => {
            let is_list =
                |name: &[u8]| [&b"set["[..], b"vector[", b"table["].iter().any(|kind| name.starts_with(kind));
            let types = (0..).zip(plain(types, header.delimiter).take(limits::COLUMNS));
            let lists = types.filter(|(_, name)| is_list(name)).map(|(index, _)| index).collect();
            HeaderLine::Changes(Header { unusual: lists, ..header.clone() })
        }
        Some((b"path", path)) if path.len() <= 256 => HeaderLine::Changes(Header {
            log_type: Some(String::from_utf8_lossy(path).into()),
            ..header.clone()
        }),
        _ => HeaderLine::Ignored,
    }
}

pub(super) fn directives(header: &Header) -> Vec<String> {
    let between = char::from(header.delimiter).to_string();
    let type_of = |index| if header.unusual.contains(&(index as u16)) { "set[string]" } else { "string" };
    let types = Vec::from_iter((0..header.columns.len()).map(type_of));
    let mut lines = vec![
        format!("#separator \\x{:02x}", header.delimiter),
        format!("#fields{between}{}", header.columns.join(&between)),
        format!("#types{between}{}", types.join(&between)),
    ];
    lines.extend(header.log_type.iter().map(|path| format!("#path{between}{path}")));
    lines
}

fn parse(header: &Header, line: &[u8], fields: &mut Fields<'_>) {
    let has_escapes = memchr(b'\\', line).is_some();
    let mut lists = header.unusual.iter().peekable();
    for (index, value) in plain(line, header.delimiter).enumerate() {
        let is_list = lists.next_if(|&&list| usize::from(list) == index).is_some();
        let add = |fields: &mut Fields<'_>, value| match has_escapes {
            true => with_name(&header.columns, index, |name| add_unescaped(fields, name, value, byte_escape)),
            false => header.add(fields, index, value),
        };
        match value {
            b"-" => {}
            b"(empty)" => add(fields, &value[..0]),
            _ if is_list => plain(value, b',').for_each(|element| add(fields, element)),
            _ if has_escapes => add(fields, value),
            _ => header.add(fields, index, value),
        }
    }
}
