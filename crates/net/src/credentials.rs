//! The cluster's certificate authority, and what it issues to nodes.
//!
//! Certificates are valid from 1975 to 4096, and nodes take an earlier clock to say 1976, so no clock jump cuts a node
//! off. They end when their authority is no longer trusted.

use crate::durable;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{CipherSuite, ClientConfig, NamedGroup, RootCertStore, ServerConfig, crypto::CryptoProvider};
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc, time::Duration};

/// The name in every node's certificate that its peers check, whatever address they dialled.
pub(crate) const PEER_NAME: &str = "node.ledgerproof.invalid";

const FILE_NAMES: [&str; 3] = ["ca.pem", "node.pem", "node.key"];
const KEY_BEGINS: &str = "-----BEGIN PRIVATE KEY-----";

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("an authority is a PEM certificate followed by its private key")]
    NoAuthority,
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("the credentials are not valid PEM: {0}")]
    Pem(#[from] pem::Error),
    #[error("the credentials are unusable: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot set the listener's options: {0}")]
    Listener(io::Error),
    #[error("the credentials trust no authority: {0}")]
    Trust(#[from] VerifierBuilderError),
}

/// Whoever holds it can admit nodes to the cluster.
pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, CredentialsError> {
        let key = new_key()?;
        let params = authority_params(&key);
        Ok(Self { certificate: params.self_signed(&key)?.pem(), issuer: Issuer::new(params, key) })
    }

    /// Its certificate and its private key.
    pub fn to_pem(&self) -> String {
        self.certificate.clone() + &self.issuer.key().serialize_pem()
    }

    pub fn from_pem(pem: &str) -> Result<Self, CredentialsError> {
        let (certificate, key) = pem.split_at(pem.find(KEY_BEGINS).ok_or(CredentialsError::NoAuthority)?);
        CertificateDer::from_pem_slice(certificate.as_bytes())?;
        let key = KeyPair::from_pem(key)?;
        Ok(Self { certificate: certificate.to_owned(), issuer: Issuer::new(authority_params(&key), key) })
    }

    /// The public half, which clients trust.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// `hosts` are the DNS names and IP addresses at which clients reach the node.
    pub fn issue(&self, name: &str, hosts: &[String]) -> Result<Credentials, CredentialsError> {
        let key = new_key()?;
        // A certificate's names have no final dot, even where clients dial one.
        let hosts = hosts.iter().map(|host| host.trim_end_matches('.'));
        let mut params =
            CertificateParams::new(Vec::from_iter([PEER_NAME].into_iter().chain(hosts).map(String::from)))?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authorities: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }
}

/// P-256, because a handshake with P-384 keys takes many times the CPU, and browsers do not accept Ed25519.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// They follow from the key alone, so that an authority can be loaded without parsing its certificate.
fn authority_params(key: &KeyPair) -> CertificateParams {
    let tag: String = key.public_key_raw().iter().rev().take(6).map(|byte| format!("{byte:02x}")).collect();
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("LedgerProof cluster {tag}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// One node's identity, as PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// The certificates of the authorities that it trusts, one after another: several while they are being rotated.
    pub authorities: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    /// Writes `ca.pem`, `node.pem` and `node.key`.
    pub fn save(&self, dir: &Path) -> Result<(), CredentialsError> {
        let save = || {
            durable::create_dir(dir)?;
            let mut files = FILE_NAMES.iter().zip([&self.authorities, &self.certificate, &self.key]);
            files.try_for_each(|(name, pem)| durable::write(&dir.join(name), pem.as_bytes()))
        };
        save().map_err(|cause| CredentialsError::File { path: dir.to_owned(), cause })
    }

    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let [authorities, certificate, key] = FILE_NAMES.map(|name| {
            let path = dir.join(name);
            fs::read_to_string(&path).map_err(|cause| CredentialsError::File { path, cause })
        });
        Ok(Self { authorities: authorities?, certificate: certificate?, key: key? })
    }

    /// For serving clients, who show no certificate.
    pub fn server_config(&self) -> Result<ServerConfig, CredentialsError> {
        let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
        Ok(builder.with_no_client_auth().with_single_cert(certificates(&self.certificate)?, self.private_key()?)?)
    }

    /// Whether a client that dials `host` would take the certificate for that host's.
    pub fn is_for(&self, host: &str) -> Result<bool, CredentialsError> {
        let own = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        let own = ParsedCertificate::try_from(&own)?;
        Ok(ServerName::try_from(host).is_ok_and(|name| rustls::client::verify_server_name(&own, &name).is_ok()))
    }

    pub(crate) fn accepting_config(&self) -> Result<ServerConfig, CredentialsError> {
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider()).build()?;
        Ok(ServerConfig::builder_with_details(provider(), Arc::new(PeerClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(certificates(&self.certificate)?, self.private_key()?)?)
    }

    pub(crate) fn dialling_config(&self) -> Result<ClientConfig, CredentialsError> {
        Ok(ClientConfig::builder_with_details(provider(), Arc::new(PeerClock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(certificates(&self.certificate)?, self.private_key()?)?)
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, CredentialsError> {
        let mut roots = RootCertStore::empty();
        certificates(&self.authorities)?.into_iter().try_for_each(|authority| roots.add(authority))?;
        Ok(Arc::new(roots))
    }

    fn private_key(&self) -> Result<PrivateKeyDer<'static>, pem::Error> {
        PrivateKeyDer::from_pem_slice(self.key.as_bytes())
    }
}

/// The time at which peers' certificates are checked. A machine whose battery is dead starts in 1970.
#[derive(Debug)]
struct PeerClock;

impl TimeProvider for PeerClock {
    fn current_time(&self) -> Option<UnixTime> {
        let earliest = UnixTime::since_unix_epoch(Duration::from_hours(6 * 366 * 24));
        Some(UnixTime::now().max(earliest))
    }
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).collect()
}

fn provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // P-384 takes many times the CPU, and a server that has it asks for it, whatever the order here.
    provider.kx_groups.retain(|group| [NamedGroup::X25519, NamedGroup::secp256r1].contains(&group.name()));
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    // AWS-LC uses vector AES only with AVX-512, and `ring` with AVX2. See journal/one-machine.md.
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        provider.cipher_suites = rustls::crypto::ring::DEFAULT_CIPHER_SUITES.to_vec();
    }
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}
