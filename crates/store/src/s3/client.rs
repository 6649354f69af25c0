//! HTTP clients, which share all that makes a connection dear to open.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use object_store::client::HttpClient;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{CipherSuite, ClientConfig, RootCertStore};

use super::Refusal;
use super::chains::KnownChains;
use super::renewed::Renewed;

pub(super) const AGENT: &str = concat!("spoor/", env!("CARGO_PKG_VERSION"));
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Each item of an object's metadata is one, and the clouds allow it 8 KiB.
const HEADERS_MAX: usize = 4_200;
/// S3 closes them sooner, but other stores do not.
pub(super) const CONNECTION_IDLE_FOR: Duration = Duration::from_secs(30);
/// S3's records last five seconds, and so does the first half of this.
const ADDRESSES_GOOD_FOR: Duration = Duration::from_secs(10);

pub(super) static TLS: SharedTls = SharedTls { kept: Mutex::new(None), load: system_roots };

pub(super) struct SharedTls {
    /// With the sessions that servers allow to be resumed.
    kept: Mutex<Option<Arc<ClientConfig>>>,
    load: fn() -> RootCertStore,
}

impl SharedTls {
    /// Finding no certificates may be a passing failure, as for a lack of file descriptors, so that is not kept.
    pub fn get(&self) -> Arc<ClientConfig> {
        let mut kept = self.kept.lock();
        kept.clone().unwrap_or_else(|| {
            let roots = (self.load)();
            let (has_any, config) = (!roots.is_empty(), Arc::new(tls(roots)));
            *kept = has_any.then(|| config.clone());
            config
        })
    }

    /// The certificate that was wanted may be in a file that could not be read at the time.
    pub fn note_failed_handshake(&self, error: &std::io::Error) {
        if let Some(rustls::Error::InvalidCertificate(_)) = error.get_ref().and_then(|it| it.downcast_ref()) {
            self.kept.lock().take();
        }
    }
}

fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let bundle = std::env::var_os("AWS_CA_BUNDLE").and_then(|file| CertificateDer::pem_file_iter(file).ok());
    roots.add_parsable_certificates(bundle.into_iter().flatten().flatten());
    roots
}

pub(super) fn tls(roots: RootCertStore) -> ClientConfig {
    let mut crypto = aws_lc_rs::default_provider();
    // Processors have instructions for SHA-256, and none for the SHA-384 of the usual first choice.
    crypto.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let (crypto, roots) = (Arc::new(crypto), Arc::new(roots));
    let builder = ClientConfig::builder_with_provider(crypto.clone()).with_safe_default_protocol_versions();
    let mut config =
        builder.expect("the defaults agree").with_root_certificates(roots.clone()).with_no_client_auth();
    // With no roots there is none, and nothing would pass.
    if let Ok(verifier) = WebPkiServerVerifier::builder_with_provider(roots, crypto).build() {
        config.dangerous().set_certificate_verifier(Arc::new(KnownChains::new(verifier)));
    }
    config
}

/// For requests that carry credentials, so it follows no redirect. It obeys the usual proxy variables.
pub fn http_client(url: &str, timeout: Duration) -> HttpClient {
    // Loading the system's certificates would be most of a worker's start-up time.
    let tls =
        if url.starts_with("http:") { tls(RootCertStore::empty()) } else { ClientConfig::clone(&TLS.get()) };
    let client = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .redirect(reqwest::redirect::Policy::none())
        .user_agent(AGENT)
        .http1_only()
        .http1_max_headers(HEADERS_MAX)
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(CONNECTION_IDLE_FOR)
        .timeout(timeout);
    HttpClient::new(client.build().expect("these settings are valid"))
}

/// A lookup for each connection would take a thread each, and EC2 drops those beyond 1,024 a second.
pub(super) async fn addresses_of(host: &str) -> Result<Vec<SocketAddr>, Refusal> {
    static KNOWN: LazyLock<Mutex<HashMap<String, Renewed<Vec<SocketAddr>>>>> = LazyLock::new(Mutex::default);
    let (known, host) = (KNOWN.lock().entry(host.to_owned()).or_default().clone(), host.to_owned());
    let look_up = |_| async move {
        let found = tokio::net::lookup_host((host, 0)).await.map_err(Refusal::passing)?;
        Ok((found.collect(), ADDRESSES_GOOD_FOR))
    };
    let mut addresses = Vec::clone(&known.get(look_up).await?.0);
    // S3 asks that connections be spread over its addresses. IPv6 is last, since a machine may have no route for it.
    addresses.shuffle(&mut rand::rng());
    addresses.sort_by_key(SocketAddr::is_ipv6);
    Ok(addresses)
}

#[test]
fn certificates_are_loaded_again_if_there_were_none_or_one_was_lacking() {
    let is_kept = |tls: &SharedTls| Arc::ptr_eq(&tls.get(), &tls.get());
    assert!(!is_kept(&SharedTls { kept: Mutex::default(), load: RootCertStore::empty }));
    let load = || {
        let (subject, subject_public_key_info) = (vec![1].into(), vec![2].into());
        let root =
            rustls::pki_types::TrustAnchor { subject, subject_public_key_info, name_constraints: None };
        RootCertStore { roots: vec![root] }
    };
    let tls = SharedTls { kept: Mutex::default(), load };
    assert!(is_kept(&tls));
    let (before, unknown) = (tls.get(), rustls::Error::from(rustls::CertificateError::UnknownIssuer));
    tls.note_failed_handshake(&std::io::Error::other(unknown));
    assert!(!Arc::ptr_eq(&before, &tls.get()));
}
