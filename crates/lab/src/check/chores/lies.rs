//! The false answers that a store, or a gateway before it, gives for a while.

use hyper::StatusCode;

use crate::drill::gateway::{Effect, Trouble};
use crate::store::Target;

type Area = (&'static str, fn(&Target) -> bool);

const ANSWERS: [(&str, StatusCode, &str); 4] = [
    ("false 404s", StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>"),
    ("403s", StatusCode::FORBIDDEN, "<Error><Code>AccessDenied</Code></Error>"),
    ("a gateway's 404s", StatusCode::NOT_FOUND, "<html><body>No such route</body></html>"),
    ("a gateway's pages", StatusCode::OK, "<html><body>Down for maintenance</body></html>"),
];

const AREAS: [Area; 3] = [
    ("all objects", reads_object),
    ("logs", |target| reads_object(target) && target.bucket() == "logs"),
    ("segments", |target| reads_object(target) && target.name.contains("/segments/")),
];

fn reads_object(target: &Target) -> bool {
    target.is_object && !target.kind.writes()
}

/// Each with the name of what it is about.
pub fn all() -> Vec<(&'static str, Trouble)> {
    let in_area = |(area, strikes): Area| {
        ANSWERS.map(|(name, status, text)| {
            (area, Trouble { name, strikes, effect: Effect::Reply(status, text) })
        })
    };
    AREAS.into_iter().flat_map(in_area).collect()
}
