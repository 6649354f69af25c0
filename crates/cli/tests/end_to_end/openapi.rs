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

#[test]
fn every_setting_is_described() {
    let description: Value =
        serde_json::from_str(include_str!("../../../node/src/api/openapi.json")).unwrap();
    let described = &description["components"]["schemas"]["Settings"]["properties"];
    // Unlike the settings themselves, the refusal of an unknown one names even those that are unset.
    let refusal = serde_json::from_str::<spoor_model::SourceSettings>(r#"{"?": 1}"#).unwrap_err().to_string();
    let settings = Vec::from_iter(refusal.split('`').skip(3).step_by(2));
    assert!(settings.len() > 5, "{refusal}");
    assert_eq!(settings.into_iter().find(|name| described.get(name).is_none()), None);
}
