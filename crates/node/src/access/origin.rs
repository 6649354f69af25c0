//! Keeps web pages of other origins from using a node that needs no token.

use std::net::IpAddr;

use axum::http::request::Parts;
use axum::http::uri::Authority;

/// Whether a browser sent this for a page that is not this node's own, or through a name that an
/// outsider could have pointed at the loopback address.
pub(super) fn is_foreign(request: &Parts) -> bool {
    let header = |name| request.headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = header("host").or(request.uri.authority().map(Authority::as_str)).unwrap_or("localhost");
    let other_origin = header("origin")
        .is_some_and(|origin| origin.split_once("://").is_none_or(|(_, named)| named != host));
    let other_site = header("sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"));
    other_origin || other_site || !host.parse().is_ok_and(|host| is_loopback(&host))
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
