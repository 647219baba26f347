//! Looking up hosts' names, with name servers that may be slower than any call can wait.
//!
//! Each new connection asks again, so that a host which moves is followed. A look-up outlives the call that began it,
//! and its result stands in while later ones are slow or fail. An outdated address is harmless to a call that names its
//! node: see `client`.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a look-up may hold up the connections to a host whose addresses are known.
const PATIENCE: Duration = Duration::from_millis(200);

/// By `host:port`. Like the C library's resolver, it serves the whole process.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// From the last look-up that succeeded.
    addresses: Vec<SocketAddr>,
    failure: Option<String>,
    /// There is one look-up at a time, so that a dead name server holds one thread for each name.
    asked_since: Option<Instant>,
}

/// The IP addresses of `place`, which is `host:port`. There is at least one.
pub async fn look_up(place: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = place.parse() {
        return Ok(vec![address]);
    }
    let name = NAMES.lock().entry(place.to_owned()).or_default().clone();
    let (mut changes, mut since) = (name.subscribe(), Instant::now());
    let is_idle = name.send_if_modified(|name| {
        let is_idle = name.asked_since.is_none();
        since = *name.asked_since.get_or_insert(since);
        is_idle
    });
    if is_idle {
        ask(place.to_owned(), &name);
    }
    let is_known = !name.borrow().addresses.is_empty();
    let ended = async { changes.wait_for(|name| name.asked_since != Some(since)).await.is_ok() };
    if is_known {
        timeout_at(since + PATIENCE, ended).await.ok();
    } else {
        ended.await;
    }
    let Name { addresses, failure, .. } = &*name.borrow();
    if addresses.is_empty() {
        return Err(io::Error::other(failure.as_deref().unwrap_or("its name has no address")));
    }
    Ok(addresses.clone())
}

/// On a thread of its own, since callers of several runtimes wait for it.
fn ask(place: String, name: &watch::Sender<Name>) {
    let end = |name: &watch::Sender<Name>, found: io::Result<Vec<SocketAddr>>| {
        name.send_modify(|name| {
            name.asked_since = None;
            name.failure = found.map(|addresses| name.addresses = addresses).err().map(|error| error.to_string());
        });
    };
    let asked = name.clone();
    let work = move || end(&asked, place.to_socket_addrs().map(Vec::from_iter));
    if let Err(error) = std::thread::Builder::new().name("look-up".into()).spawn(work) {
        end(name, Err(error));
    }
}
