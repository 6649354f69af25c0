//! Keeps web pages of other origins from using a node that needs no token.

use std::net::IpAddr;

use axum::http::request::Parts;
use axum::http::uri::Authority;

/// Whether a browser sent this for a page that is not this node's own, or through a name that an
/// outsider could have pointed at the loopback address.
pub(super) fn is_foreign(request: &Parts) -> bool {
    let other_site =
        header(request, "sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"));
    is_of_other_origin(request) || other_site || !host(request).parse().is_ok_and(|host| is_loopback(&host))
}

pub(crate) fn is_of_other_origin(request: &Parts) -> bool {
    header(request, "origin")
        .is_some_and(|origin| origin.split_once("://").is_none_or(|(_, named)| named != host(request)))
}

fn header<'a>(request: &'a Parts, name: &str) -> Option<&'a str> {
    request.headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn host(request: &Parts) -> &str {
    header(request, "host").or(request.uri.authority().map(Authority::as_str)).unwrap_or("localhost")
}

fn is_loopback(authority: &Authority) -> bool {
    let host = authority.host().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn foreign(headers: &[(&str, &str)]) -> bool {
        let request = headers
            .iter()
            .fold(axum::http::Request::builder(), |request, (name, value)| request.header(*name, *value));
        is_foreign(&request.body(()).unwrap().into_parts().0)
    }

    #[test]
    fn only_programs_and_the_nodes_own_page_get_in() {
        assert!(!foreign(&[("host", "127.0.0.1:7878")]));
        assert!(!foreign(&[
            ("host", "[::1]:7878"),
            ("origin", "http://[::1]:7878"),
            ("sec-fetch-site", "same-origin")
        ]));
        assert!(foreign(&[("host", "localhost:7878"), ("origin", "http://localhost:3000")]));
        assert!(foreign(&[("host", "localhost:7878"), ("origin", "null")]));
        assert!(foreign(&[("host", "localhost:7878"), ("sec-fetch-site", "cross-site")]));
        assert!(foreign(&[("host", "rebound.example:7878"), ("origin", "http://rebound.example:7878")]));
    }
}
