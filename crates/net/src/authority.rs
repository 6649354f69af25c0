//! The cluster's certificate authority. Whoever holds its key is a node.

use std::path::Path;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use sha2::{Digest, Sha256};

/// What nodes call each other in the handshake. It tells their connections from clients' on one port.
pub(crate) const NODE_NAME: &str = "node.spoor.invalid";

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
    #[error(transparent)]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Verifier(#[from] rustls::server::VerifierBuilderError),
}

/// Its certificates never expire, so a node with a wrong clock can still join.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: rcgen::Certificate,
}

type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

impl Authority {
    /// A new private key in PEM.
    pub fn generate_key() -> Result<String, TlsError> {
        Ok(KeyPair::generate()?.serialize_pem())
    }

    pub fn from_key(pem: &str) -> Result<Self, TlsError> {
        let key = KeyPair::from_pem(pem)?;
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Spoor cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self { certificate: params.self_signed(&key)?, issuer: Issuer::new(params, key) })
    }

    /// What a client must trust to reach a node that was given no certificate of its own.
    pub fn certificate_pem(&self) -> String {
        self.certificate.pem()
    }

    /// A key that every node of the cluster has and no client does.
    pub fn shared_key(&self, purpose: &str) -> [u8; 32] {
        Sha256::new().chain_update(purpose).chain_update(self.issuer.key().serialized_der()).finalize().into()
    }

    /// TLS for clients, valid for these host names and addresses.
    pub fn client_facing_tls(&self, names: Vec<String>) -> Result<ServerConfig, TlsError> {
        for_clients(self.issue(names)?)
    }

    pub(crate) fn accepting_nodes(&self) -> Result<ServerConfig, TlsError> {
        let (chain, key) = self.issue(vec![NODE_NAME.to_owned()])?;
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots()?, crypto()).build()?;
        Ok(ServerConfig::builder_with_provider(crypto())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?)
    }

    pub(crate) fn dialling_nodes(&self) -> Result<ClientConfig, TlsError> {
        let (chain, key) = self.issue(vec![NODE_NAME.to_owned()])?;
        Ok(ClientConfig::builder_with_provider(crypto())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(chain, key)?)
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, TlsError> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate.der().clone())?;
        Ok(Arc::new(roots))
    }

    fn issue(&self, names: Vec<String>) -> Result<Identity, TlsError> {
        let key = KeyPair::generate()?;
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, "Spoor node");
        // Where the clock of a machine starts until it is set.
        params.not_before = rcgen::date_time_ymd(1970, 1, 1);
        params.use_authority_key_identifier_extension = true;
        let certificate = params.signed_by(&key, &self.issuer)?;
        Ok((vec![certificate.into()], PrivateKeyDer::Pkcs8(key.serialize_der().into())))
    }
}

/// TLS for clients from the operator's PEM files.
pub fn client_facing_tls(certificate: &Path, key: &Path) -> Result<ServerConfig, TlsError> {
    let chain = CertificateDer::pem_file_iter(certificate)?.collect::<Result<_, _>>()?;
    for_clients((chain, PrivateKeyDer::from_pem_file(key)?))
}

fn for_clients((chain, key): Identity) -> Result<ServerConfig, TlsError> {
    let mut config = ServerConfig::builder_with_provider(crypto())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(config)
}

fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

#[test]
fn a_node_whose_clock_was_never_set_accepts_its_peers() {
    let authority = Authority::from_key(&Authority::generate_key().unwrap()).unwrap();
    let (chain, _) = authority.issue(vec![NODE_NAME.to_owned()]).unwrap();
    let verifier = WebPkiClientVerifier::builder_with_provider(authority.roots().unwrap(), crypto());
    let at_boot = rustls::pki_types::UnixTime::since_unix_epoch(Default::default());
    verifier.build().unwrap().verify_client_cert(&chain[0], &[], at_boot).unwrap();
}
