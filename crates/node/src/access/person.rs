//! What a provider's claims say of a person: who they are, and which groups they are in.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::secret::sha256;

pub(super) type Claims = Map<String, Value>;

const NAME_BYTES_MAX: usize = 255;
/// What a provider's console may show a person by. Entra's lasting name is `oid`: its subject differs for each client.
const NAMING_CLAIMS: [&str; 4] = ["email", "preferred_username", "upn", "oid"];

/// Someone who has signed on. The issuer and the subject say who.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Person {
    /// A verified address. Any other name may be of the person's own choosing, so it ends in a hash of who they are.
    pub name: String,
    pub issuer: String,
    pub subject: String,
    /// They only serve to end sessions, so they need not be verified.
    pub other_names: BTreeSet<String>,
}

/// The values of a claim in the first document that has it. An address counts only if that same document vouches for it.
pub(super) fn values_of(claim: &str, documents: &[Claims]) -> Option<BTreeSet<String>> {
    // Cognito writes the word.
    let is_verified = |it: &Claims| it.get("email_verified").is_some_and(|it| it == true || it == "true");
    let value =
        documents.iter().filter(|it| claim != "email" || is_verified(it)).find_map(|it| it.get(claim))?;
    let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    Some(values.iter().filter_map(Value::as_str).map(str::to_owned).collect())
}

impl Person {
    pub(super) fn described_in(documents: &[Claims], issuer: &str, subject: &str) -> Self {
        let cut = |name: &str| name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned();
        let first = |claim| values_of(claim, documents)?.first().map(|it| cut(it));
        let names = documents.iter().flat_map(|it| NAMING_CLAIMS.map(|claim| it.get(claim)?.as_str()));
        let person = |name| Self {
            name,
            issuer: issuer.to_owned(),
            subject: subject.to_owned(),
            other_names: names.clone().flatten().map(cut).collect(),
        };
        person(first("email").unwrap_or_else(|| {
            person(first("preferred_username").unwrap_or_else(|| cut(subject))).unique_name()
        }))
    }

    /// An address may pass to someone else. No token's name has a `#`.
    pub fn unique_name(&self) -> String {
        let mark = self.mark();
        format!("{}{mark}", self.name.trim_end_matches(&mark))
    }

    /// What every unique name ends with that the person has had.
    pub(super) fn mark(&self) -> String {
        format!("#{}", &sha256(&format!("{} {}", self.issuer, self.subject))[..12])
    }

    pub fn is_called(&self, name: &str) -> bool {
        let unique = self.unique_name();
        let mut names = self.other_names.iter().chain([&self.name, &self.subject, &unique]);
        names.any(|it| it.to_lowercase() == name.to_lowercase())
    }
}

#[test]
fn an_address_counts_only_if_its_own_document_vouches_for_it() {
    let addresses = |documents| values_of("email", &serde_json::from_str::<Vec<Claims>>(documents).unwrap());
    assert_eq!(addresses(r#"[{"email": "a", "email_verified": "true"}]"#), Some(["a".to_owned()].into()));
    assert_eq!(addresses(r#"[{"email": "a", "email_verified": false}, {"email": "a"}]"#), None);
    let second = addresses(r#"[{"email": "a"}, {"email": "b", "email_verified": true}]"#);
    assert_eq!(second, Some(["b".to_owned()].into()));
}
