//! Pairs of histories that leave the same files at every look, and need different answers.

use crate::scene::{Scene, sparse};

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_cut_back_and_says_its_last_line_again_alerts_again() {
    let (mut scene, start) = (Scene::bucket(true).await, sparse(0..8, 1));
    for end in [sparse(8..21, 1), sparse(20..24, 1)] {
        scene.put("app.log", start.clone() + &end).await;
        scene.rest().await;
    }
    scene.assert_once(&(start + &sparse(8..21, 1) + &sparse(20..24, 1))).await;
}
