//! The system's certificate authorities, read once for all of a process's clients.

use std::sync::LazyLock;

use object_store::{Certificate, ClientConfigKey, ClientOptions};

static ROOTS: LazyLock<Vec<Certificate>> = LazyLock::new(|| {
    let found = rustls_native_certs::load_native_certs().certs.into_iter();
    // A client refuses to start with one that it cannot parse, and old systems have such.
    let usable = found.filter(|root| webpki::anchor_from_trusted_cert(root).is_ok());
    usable.filter_map(|root| Certificate::from_der(&root).ok()).collect()
});

/// Left to itself, each new client would take several milliseconds to read them again.
pub(crate) fn with_shared_roots(options: ClientOptions) -> ClientOptions {
    if options.get_config_value(&ClientConfigKey::NoSystemCertificates).is_some_and(|it| it == "true") {
        return options;
    }
    ROOTS
        .iter()
        .cloned()
        .fold(options.with_no_system_certificates(true), ClientOptions::with_root_certificate)
}
