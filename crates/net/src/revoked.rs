//! The nodes whose certificates no longer count, although their authority is still trusted.

use rustls::CommonState;
use std::collections::BTreeSet;
use tokio::sync::watch;

/// What the holder of such a certificate is told, in a [`crate::CallError::Invalid`].
pub const REVOKED: &str = "this node has been removed from the cluster, and its keys are refused";

/// By the names in their certificates. Clones share the list.
#[derive(Clone, Default)]
pub struct Revoked(watch::Sender<BTreeSet<String>>);

impl Revoked {
    /// Replaces the list. The connections that these nodes have open are closed.
    pub fn set(&self, names: BTreeSet<String>) {
        self.0.send_if_modified(|known| std::mem::replace(known, names) != *known);
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.0.borrow().contains(name)
    }

    pub(crate) async fn until_it_has(&self, name: &str) {
        self.0.subscribe().wait_for(|names| names.contains(name)).await.expect("this is the sender");
    }
}

/// The name in the certificate at the other end. It is all that [`crate::Authority::issue`] puts in a subject.
pub(crate) fn peer_name(connection: &CommonState) -> Option<String> {
    let certificate = webpki::EndEntityCert::try_from(connection.peer_certificates()?.first()?).ok()?;
    let attribute = |reader: yasna::BERReader| {
        reader.read_sequence(|fields| fields.next().read_oid().and_then(|_| fields.next().read_utf8string()))
    };
    yasna::parse_der(certificate.subject(), |reader| reader.collect_set_of(attribute)).ok()?.pop()
}
