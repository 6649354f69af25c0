//! Waits for the first of a few attempts at one request.
//!
//! There is nearly always one or none, for which `FuturesUnordered` would allocate the room of a further attempt.

use std::task::Poll;

use futures::future::BoxFuture;

/// Takes out the first that ends. With none, it waits for ever.
pub(crate) async fn first_of<T>(attempts: &mut Vec<BoxFuture<'_, T>>) -> T {
    std::future::poll_fn(|context| {
        for at in 0..attempts.len() {
            if let Poll::Ready(outcome) = attempts[at].as_mut().poll(context) {
                drop(attempts.remove(at));
                return Poll::Ready(outcome);
            }
        }
        Poll::Pending
    })
    .await
}
