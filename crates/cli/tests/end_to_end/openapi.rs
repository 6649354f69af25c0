//! What generators of clients need of the API's description.

use serde_json::Value;

/// A generator drops a response whose media types it does not know, and then reads that answer as the `default` one.
#[test]
fn json_lines_are_also_described_as_text_and_never_taken_for_a_refusal() {
    let description: Value =
        serde_json::from_str(include_str!("../../../node/src/api/openapi.json")).unwrap();
    let mut streams = 0;
    for (path, methods) in description["paths"].as_object().unwrap() {
        for responses in methods.as_object().unwrap().values().map(|operation| &operation["responses"]) {
            if responses["200"]["content"].get("application/x-ndjson").is_some() {
                streams += 1;
                assert!(
                    responses["200"]["content"].get("text/plain").is_some(),
                    "{path} needs `text/plain` too"
                );
                assert!(responses.get("default").is_none(), "{path} needs `4XX` and `5XX` for `default`");
            }
        }
    }
    assert!(streams >= 10);
}
