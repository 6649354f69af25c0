//! Remembers for a minute which chains of certificates have been verified.
//!
//! A large hunt opens hundreds of connections, and each is shown the same chain. That the server holds the chain's key
//! is still checked in every handshake.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const REMEMBERED_MAX: usize = 32;

#[derive(Debug)]
pub(super) struct KnownChains {
    verifier: Arc<dyn ServerCertVerifier>,
    /// The newest first.
    known: Mutex<VecDeque<Known>>,
}

#[derive(Debug)]
struct Known {
    name: ServerName<'static>,
    own: CertificateDer<'static>,
    intermediates: Vec<CertificateDer<'static>>,
    /// It was verified for both ends.
    good_in: RangeInclusive<UnixTime>,
}

impl KnownChains {
    pub fn new(verifier: Arc<dyn ServerCertVerifier>) -> Self {
        Self { verifier, known: Mutex::default() }
    }
}

impl ServerCertVerifier for KnownChains {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_it = |it: &Known| {
            it.good_in.contains(&now)
                && it.name == *name
                && it.own == *own
                && it.intermediates == intermediates
        };
        if self.known.lock().iter().any(is_it) {
            return Ok(ServerCertVerified::assertion());
        }
        let verify = |at| self.verifier.verify_server_cert(own, intermediates, name, ocsp_response, at);
        let verified = verify(now)?;
        let later = UnixTime::since_unix_epoch(Duration::from_secs(now.as_secs()) + REMEMBERED_FOR);
        if verify(later).is_ok() {
            let owned = |it: &CertificateDer<'_>| it.clone().into_owned();
            let (own, intermediates) = (owned(own), intermediates.iter().map(owned).collect());
            let mut known = self.known.lock();
            known.truncate(REMEMBERED_MAX - 1);
            known.push_front(Known { name: name.to_owned(), own, intermediates, good_in: now..=later });
        }
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

#[test]
fn a_chain_that_is_remembered_passes_only_where_it_would_anyway() {
    let end = rcgen::date_time_ymd(2030, 1, 1);
    let [trusted, stranger] = [(); 2].map(|()| {
        let mut params = rcgen::CertificateParams::new(["store".into()]).unwrap();
        params.not_after = end;
        params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().der().clone()
    });
    let mut roots = rustls::RootCertStore::empty();
    roots.add(trusted.clone()).unwrap();
    let crypto = rustls::crypto::aws_lc_rs::default_provider().into();
    let verifier = rustls::client::WebPkiServerVerifier::builder_with_provider(roots.into(), crypto);
    let (chains, end) = (KnownChains::new(verifier.build().unwrap()), end.unix_timestamp() as u64);
    for (own, name, second, passes, remembered) in [
        (&trusted, "store", end - 100, true, 1),
        (&trusted, "store", end - 90, true, 1),
        (&trusted, "other", end - 90, false, 1),
        (&stranger, "store", end - 90, false, 1),
        (&trusted, "store", 0, false, 1),
        (&trusted, "store", end - 10, true, 1),
        (&trusted, "store", end + 10, false, 1),
    ] {
        let now = UnixTime::since_unix_epoch(Duration::from_secs(second));
        let outcome = chains.verify_server_cert(own, &[], &name.try_into().unwrap(), &[], now);
        assert_eq!((outcome.is_ok(), chains.known.lock().len()), (passes, remembered), "{name} {second}");
    }
}
