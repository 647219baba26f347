//! Nodes on loopback, for the tests of whatever makes calls.

use crate::{Authority, Credentials, Peers, Routes};
use tokio::net::TcpListener;

/// Credentials of a new cluster. Any number of nodes may share them.
pub fn credentials() -> Credentials {
    let authority = Authority::generate().expect("a key can be made");
    authority.issue("test", &["127.0.0.1".into()]).expect("the host is well formed")
}

/// A listener on a free port, and its address.
pub async fn listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let address = listener.local_addr().expect("it is bound").to_string();
    (listener, address)
}

/// Serves `routes`, and returns a caller with the address to call.
pub async fn pair(routes: Routes) -> (Peers, String) {
    let (credentials, (listener, address)) = (credentials(), listener().await);
    routes.serve(listener, &credentials).expect("the credentials are new");
    (Peers::new(&credentials).expect("the credentials are new"), address)
}
