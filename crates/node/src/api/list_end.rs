//! Says in a list itself that it is whole.
//!
//! Breaking off the response is not enough: a proxy that speaks HTTP/1.0 to the node passes that on as a clean end.

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};

use super::body::JSON_LINES;

/// With this header in a request, the response has it too, and a whole list ends with an empty line.
pub const END_MARK: &str = "spoor-end-mark";

pub(super) async fn mark(request: Request, next: Next) -> Response {
    let asked = request.headers().get(END_MARK).cloned();
    let mut response = next.run(request).await;
    let is_list = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == JSON_LINES);
    let Some(asked) = asked.filter(|_| is_list) else { return response };
    response.headers_mut().insert(END_MARK, asked);
    // The server reads no further than an error.
    response.map(|body| Body::from_stream(body.into_data_stream().chain(stream::iter([Ok("\n".into())]))))
}
