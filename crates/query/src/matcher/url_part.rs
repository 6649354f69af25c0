//! The parts of a URL that is logged whole.

use memchr::{memchr, memchr_iter, memchr2, memrchr2};
use spoor_records::{FieldPath, Record};

use super::has_text;
use crate::UrlPart;

impl UrlPart {
    /// The one text that stands for this part, as where lines are grouped by it.
    pub fn of(self, url: &str) -> &str {
        let request = &url[url.len() - without_origin(url.as_bytes()).len()..];
        let path = request.split_once('?').map_or(request, |(path, _)| path);
        match self {
            Self::Request | Self::Any => url,
            Self::Path => path,
            Self::Extension => extension(path.as_bytes()).map_or("", |it| &path[path.len() - it.len()..]),
        }
    }
}

fn extension(path: &[u8]) -> Option<&[u8]> {
    memrchr2(b'.', b'/', path).filter(|&at| path[at] == b'.').map(|at| &path[at + 1..])
}

/// Whether that part of the field passes, as written or decoded.
pub(super) fn any_text(
    record: &Record<'_>,
    field: &FieldPath,
    part: UrlPart,
    mut passes: impl FnMut(&[u8]) -> bool,
) -> bool {
    let mut check = |url: &[u8], marks_in_path: usize| {
        let request = without_origin(url);
        let cut = memchr_iter(b'?', request).nth(marks_in_path);
        let path = &request[..cut.unwrap_or(request.len())];
        match part {
            UrlPart::Path => passes(path),
            UrlPart::Request => passes(url) || passes(request),
            UrlPart::Any => {
                passes(url)
                    || passes(request)
                    || cut.is_some_and(|at| passes(path) || passes(&request[at + 1..]))
            }
            UrlPart::Extension => extension(path).is_some_and(&mut passes),
        }
    };
    let written = || record.get(field).filter(has_text).map(|value| value.bytes);
    if written().any(|url| check(url, 0)) {
        return true;
    }
    // Once decoded, `%3F` in a path looks like the start of the query, and would hide the rest of the path.
    let escaped = written().next().map_or(0, escaped_marks_in_path);
    record.decoded(field).any(|url| check(url, 0) || (escaped > 0 && check(url, escaped)))
}

fn without_origin(url: &[u8]) -> &[u8] {
    let scheme = url.iter().take_while(|byte| byte.is_ascii_alphanumeric()).count();
    match url[scheme..].strip_prefix(b"://") {
        Some(rest) => &rest[memchr2(b'/', b'?', rest).unwrap_or(rest.len())..],
        None => url,
    }
}

fn escaped_marks_in_path(url: &[u8]) -> usize {
    let path = &url[..memchr(b'?', url).unwrap_or(url.len())];
    let escapes_a_mark = |&at: &usize| {
        let mut rest = &path[at + 1..];
        while let Some(inner) = rest.strip_prefix(b"25") {
            rest = inner;
        }
        matches!(rest, [b'3', b'f' | b'F', ..])
    };
    memchr_iter(b'%', path).filter(escapes_a_mark).count()
}
