//! Admits requests: who may have one more open, when each gets its turn, and what its answer is charged.
//!
//! A refusal for load is made from this node's own view of the ledger, before the body is read or any other node is
//! asked. The turn is taken later, by [`Caller`], so that none is held while an upload or an election is waited for.

use super::connections::{Connection, InUse};
use super::error::{ApiError, Result};
use super::logging::{Entry, turn_away};
use super::reply::{self, PART_BYTES};
use super::request::{self, Caller};
use super::{LEDGER_REVISION, body};
use crate::node::Node;
use admission::{Account, Arrival, Budget, Busy, Congestion, Held, Limits, Meter, Turn, Turns};
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{Method, request::Parts};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use ledger::{Ledger, Revision, Role, User};
use parking_lot::Mutex;
use std::borrow::Cow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::Notify;

/// Questions of one kind that may run at once for each core, however long they take and however short.
const TURNS: (usize, usize) = (4, 64);
/// A node with fewer cores is given the turns of this many: most of a question's time is spent on other nodes.
const LEAST_CORES: usize = 4;
/// Questions of one kind that may wait, however slowly the others end. More would only wait out their patience.
const QUEUE: usize = 16;
const CROWD: usize = 8;
const PATIENCE: Duration = Duration::from_secs(8);
/// Reading a body takes a core all the while, and may take many seconds.
const READING_TURNS: (usize, usize) = (1, 4);
const READING_CROWD: usize = 64;
const READING_PATIENCE: Duration = Duration::from_secs(60);
/// A list or a status computes all the while, so more turns would only take the cores from questions. Analysts have one for so
/// many cores, and at least two.
const CORES_PER_LISTING: usize = 2;
/// A change mostly waits for the ledger.
const CHANGING_TURNS: (usize, usize) = (16, 64);
/// What a streamed reply is charged, for the parts that are made ahead of its reader.
const STREAM_BYTES: usize = 8 << 20;
/// A larger reply costs more to send than a few refusals do.
const LARGE_BYTES: u64 = 64 << 10;
/// How long a large reply keeps its turn while it is sent. A slower reader is the client's own affair.
const SENDING_TIME: Duration = Duration::from_secs(1);

/// Kinds of question whose costs differ by orders of magnitude are measured apart.
pub struct Admission {
    funds: Turns,
    new_funds: Turns,
    wallets: Turns,
    movements: Turns,
    reports: Turns,
    state: Turns,
    breaks: Turns,
    analysts: Others,
    admins: Others,
    requests: Budget,
}

/// The turns of one role's requests that are no questions. So those are never refused for the load of questions.
struct Others {
    reads: Turns,
    changes: Turns,
    bodies: Turns,
}

enum Kind<'a> {
    Question(&'a Turns),
    /// The engine has its own turns, and ends its own statements.
    Sql,
    /// Any route that is not named here.
    Other,
}

impl Admission {
    /// One user may have requests open on two thirds of the `connections`.
    pub fn new(cores: usize, connections: usize, congestion: &Congestion) -> Self {
        let (listings, cores) = ((cores / CORES_PER_LISTING).max(2), cores.max(LEAST_CORES));
        let limits = |(least, most), crowd, patience| Limits {
            least: least * cores,
            most: most * cores,
            queue: QUEUE,
            crowd,
            patience,
            is_brief: false,
        };
        let turns = |what| Turns::new(what, limits(TURNS, CROWD, PATIENCE));
        let brief = |what| {
            Turns::sharing(what, Limits { is_brief: true, ..limits(TURNS, CROWD, PATIENCE) }, congestion.clone())
        };
        let reading = |what| Turns::new(what, limits(READING_TURNS, READING_CROWD, READING_PATIENCE));
        let (listing, roomy) =
            (|it| Turns::new("requests for lists and the status", it), limits(TURNS, READING_CROWD, PATIENCE));
        let changing = || Turns::new("changes", limits(CHANGING_TURNS, READING_CROWD, READING_PATIENCE));
        Self {
            funds: brief("questions about funds"),
            new_funds: turns("questions about large funds that are still being summed"),
            wallets: brief("questions about wallets"),
            movements: brief("pages of movements and events"),
            reports: turns("requests for reports and proofs"),
            state: turns("questions about the chain's state"),
            breaks: turns("questions about breaks"),
            analysts: Others {
                reads: listing(Limits { least: listings, most: listings, ..roomy }),
                changes: changing(),
                bodies: reading("files and long statements"),
            },
            // A backup takes minutes.
            admins: Others { reads: listing(roomy), changes: changing(), bodies: reading("imports") },
            requests: Budget::new("open requests", connections * 2 / 3),
        }
    }

    fn others(&self, user: &User) -> &Others {
        if user.role == Role::Admin { &self.admins } else { &self.analysts }
    }

    /// `None` for SQL.
    fn turns<'a>(&'a self, kind: &Kind<'a>, method: &Method, user: &User) -> Option<&'a Turns> {
        match kind {
            Kind::Question(turns) => Some(turns),
            Kind::Sql => None,
            Kind::Other if method.is_safe() => Some(&self.others(user).reads),
            Kind::Other => Some(&self.others(user).changes),
        }
    }

    fn kind(&self, view: &ledger::State, uri: &axum::http::Uri) -> Kind<'_> {
        // Each of their rows takes reads of the stored events.
        let lists_events = matches!(uri.path(), "/v1/movements" | "/v1/unexplained");
        let [wallets, funds] = if lists_events { [&self.movements; 2] } else { [&self.wallets, &self.funds] };
        let turns_of = |(key, value): (Cow<str>, Cow<str>)| match &*key {
            "wallet" => Some(wallets),
            "fund" => holdings::is_being_summed(view, &value).then_some(&self.new_funds),
            _ => None,
        };
        match uri.path() {
            "/v1/sql" => Kind::Sql,
            "/v1/holdings" | "/v1/statement" | "/v1/movements" | "/v1/unexplained" | "/v1/console/balances" => {
                let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
                Kind::Question(parameters.find_map(turns_of).unwrap_or(funds))
            }
            "/v1/holdings/wallets" | "/v1/console/movements.csv" | "/v1/console/wallets.csv" => {
                Kind::Question(&self.reports)
            }
            "/v1/reconcile" | "/v1/certificate" | "/v1/proof/event" | "/v1/proof/link" | "/v1/proof/dispute" => {
                Kind::Question(&self.reports)
            }
            "/v1/package" | "/v1/restatements" | "/v1/unexplained/summary" => Kind::Question(&self.reports),
            "/v1/reconcile/transactions" | "/v1/certificate/transactions" => Kind::Question(&self.reports),
            "/v1/balances/native" | "/v1/balances/tokens" => Kind::Question(&self.state),
            path if path.starts_with("/v1/breaks") || path == "/v1/registers" => match path.split('/').nth(4) {
                Some("explanation" | "approval") => Kind::Other,
                _ => Kind::Question(&self.breaks),
            },
            _ => Kind::Other,
        }
    }
}

/// What a request holds from when its user is known. It is among the request's extensions.
#[derive(Clone, Default)]
pub struct Pass {
    admitted: Arc<Mutex<Option<Admitted>>>,
    /// Of what was read from its body.
    meters: Arc<Mutex<Vec<Meter>>>,
    /// That of the first view that was confirmed for it.
    revision: Arc<OnceLock<Revision>>,
    /// Told when it has its turn.
    started: Arc<Notify>,
}

/// A request's place in its queue, until it asks for its turn. It is among the request's extensions too.
#[derive(Clone)]
struct Place(Arc<Mutex<Option<Arrival>>>);

struct Admitted {
    user: User,
    in_use: InUse,
    open: Held,
    /// Of a question. The engine keeps a statement's.
    memory: Option<Account>,
    turn: Option<Turn>,
}

impl Pass {
    /// The account of a [`Caller`]'s question. What is taken from it stays charged until the reply is charged in its place.
    pub fn memory(&self) -> Account {
        self.question_memory().expect("a question has been admitted")
    }

    pub fn question_memory(&self) -> Option<Account> {
        self.admitted.lock().as_ref()?.memory.clone()
    }

    /// For a request that only waits from now on.
    pub fn end_turn(&self) {
        drop(self.admitted.lock().as_mut().map(|admitted| admitted.turn.take()));
    }

    /// See [`Turn::shed`].
    async fn shed(&self) -> Busy {
        self.started.notified().await;
        let shed = self.admitted.lock().as_ref().and_then(|admitted| admitted.turn.as_ref()).map(Turn::shed);
        match shed {
            Some(shed) => shed.await,
            None => std::future::pending().await,
        }
    }

    /// Keeps the meter's charge until the reply has been made, or streamed.
    pub fn keep(&self, meter: Meter) {
        self.meters.lock().push(meter);
    }

    /// Does nothing the second time.
    fn admit(&self, node: &Node, parts: &Parts, user: &User) -> std::result::Result<(), Busy> {
        let mut admitted = self.admitted.lock();
        let Some(connection) = parts.extensions.get::<Arc<Connection>>().filter(|_| admitted.is_none()) else {
            return Ok(());
        };
        let in_use = connection.use_for_user(&user.name);
        let open = node.admission.requests.account(&user.name).try_hold(1).inspect_err(|busy| {
            turn_away(node, &user.name, (&parts.method, &parts.uri), busy);
        })?;
        parts.extensions.get::<Entry>().expect("it comes with the pass").open(node, &user.name);
        let is_question = matches!(node.admission.kind(&node.ledger.view(), &parts.uri), Kind::Question(_));
        let memory = is_question.then(|| node.engine.memory(&user.name).for_request());
        *admitted = Some(Admitted { user: user.clone(), in_use, open, memory, turn: None });
        Ok(())
    }
}

/// Whether the sender's queue or the node's memory is full. In a flood nine requests in ten end here, so this comes
/// before the router.
pub fn check_queue<B>(
    node: &Node,
    request: &mut axum::http::Request<B>,
    connection: &Connection,
) -> std::result::Result<(), Busy> {
    let view = node.ledger.view();
    let user = request::bearer(request.headers()).ok().and_then(|token| view.access.authenticate(token));
    let Some(user @ User { name, .. }) = user.as_deref() else { return Ok(()) };
    connection.note_user(name);
    let kind = node.admission.kind(&view, request.uri());
    let admitted = match node.admission.turns(&kind, request.method(), user) {
        _ if matches!(request.uri().path(), "/healthz" | "/readyz") => Ok(()),
        _ if !matches!(kind, Kind::Other)
            && let Err(busy) = node.engine.memory(name).check_node() =>
        {
            Err(busy)
        }
        Some(turns) => turns.arrive(name).map(|arrival| {
            request.extensions_mut().insert(Place(Arc::new(Some(arrival).into())));
        }),
        None => node.engine.check_admission(name),
    };
    admitted.inspect_err(|busy| turn_away(node, name, (request.method(), request.uri()), busy))
}

/// Waits for the request's turn, which lasts until its reply is made, or a large one has been sent.
pub async fn take_turn(node: &Node, parts: &Parts, Caller { user, view }: &Caller) -> Result<()> {
    let Some(pass) = parts.extensions.get::<Pass>() else { return Ok(()) };
    pass.revision.get_or_init(|| view.revision);
    pass.admit(node, parts, user)?;
    parts.extensions.get::<Entry>().expect("it comes with the pass").confirm();
    let kind = node.admission.kind(&node.ledger.view(), &parts.uri);
    let Some(turns) = node.admission.turns(&kind, &parts.method, user) else { return Ok(()) };
    if pass.admitted.lock().as_ref().is_some_and(|admitted| admitted.turn.is_none()) {
        drop(parts.extensions.get::<Place>().map(|place| place.0.lock().take()));
        let _waiting = runtime::Activity::Turn.begin();
        let turn = turns.admit(&user.name).await?;
        if let Kind::Question(_) = kind {
            // An answer is charged once it is made, so none is begun while those before it fill the budget.
            node.engine.memory(&user.name).try_hold(0)?;
        }
        pass.admitted.lock().as_mut().into_iter().zip([turn]).for_each(|(admitted, turn)| admitted.turn = Some(turn));
        pass.started.notify_one();
    }
    Ok(())
}

/// The turns in which a request's body is read, unless it is a question's.
pub fn turns_to_read(node: &Node, request: &Parts, sender: &User) -> Option<Turns> {
    match node.admission.kind(&node.ledger.view(), &request.uri) {
        Kind::Question(_) => None,
        Kind::Other => Some(node.admission.others(sender).bodies.clone()),
        Kind::Sql => Some(node.admission.analysts.bodies.clone()),
    }
}

/// A list is charged only once it is made, and nothing else keeps those that nobody reads from piling up. What others hold
/// never refuses it.
fn unless_full(list: Response, owner: &Account) -> Response {
    let is_large = list.body().size_hint().lower() > LARGE_BYTES;
    match (is_large && owner.used() > owner.limit()).then(|| owner.try_hold(0)) {
        Some(Err(busy)) => ApiError::from(busy).into_response(),
        _ => list,
    }
}

pub async fn admit(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let ((mut parts, body), pass) = (request.into_parts(), Pass::default());
    let kind = node.admission.kind(&node.ledger.view(), &parts.uri);
    let (is_question, is_other) = (matches!(kind, Kind::Question(_)), matches!(kind, Kind::Other));
    let only_reads = parts.method == Method::GET;
    let entry = Entry::new(&parts.method, &parts.uri, !is_other);
    parts.extensions.insert(entry.clone());
    // A token that is newer than this node's view is admitted once it has been confirmed.
    let user = Caller::identify(node.ledger.view(), &parts.headers).map(|caller| caller.user).ok();
    if let Some(Err(busy)) = user.as_ref().map(|user| pass.admit(&node, &parts, user)) {
        body::discard(body);
        return ApiError::from(busy).into_response();
    }
    let memory = pass.question_memory();
    let owner = memory.clone().or_else(|| user.as_ref().map(|user| node.engine.memory(&user.name)));
    let ended = async move {
        match memory {
            Some(memory) => memory.ended().await,
            None => std::future::pending().await,
        }
    };
    let revoked = async {
        match user.filter(|_| is_question) {
            Some(user) => user.revocation(&*node.ledger).map(|()| query::revocation(&node.ledger.view(), &user)).await,
            None => std::future::pending().await,
        }
    };
    parts.extensions.insert(pass.clone());
    let handled = next.run(Request::from_parts(parts, body));
    let handled = match owner {
        Some(owner) => owner.own(handled).left_future(),
        None => handled.right_future(),
    };
    let mut response = tokio::select! {
        biased;
        response = handled => response,
        error = revoked => ApiError::from(error).into_response(),
        busy = ended => ApiError::from(busy).into_response(),
        busy = pass.shed() => ApiError::from(busy).into_response(),
    };
    // A change that is made from what was read names this, and so undoes none that came in between.
    if let Some(revision) = pass.revision.get().filter(|_| only_reads) {
        response.headers_mut().insert(LEDGER_REVISION, revision.0.into());
    }
    let Some(Admitted { user, in_use, open, turn, .. }) = pass.admitted.lock().take() else {
        return entry.record(&mut response, PART_BYTES).await.map_or_else(IntoResponse::into_response, |_| response);
    };
    let owner = node.engine.memory(&user.name);
    if is_other && only_reads {
        response = unless_full(response, &owner);
    }
    let bytes = response.body().size_hint().exact();
    let unread = owner.hold(bytes.map_or(STREAM_BYTES, |bytes| bytes as usize));
    // Much of a large reply's work is still to do. Were the next begun now, such replies would pile up behind the turns.
    let mut turn = turn.filter(|_| bytes.is_none_or(|bytes| bytes > LARGE_BYTES));
    // One sync carries any number of entries, so the wait for it takes no turn.
    let paused = turn.as_mut().map(Turn::pause);
    let sending = match entry.record(&mut response, PART_BYTES).await {
        Ok(sending) => sending,
        Err(error) => return error.into_response(),
    };
    drop(paused);
    let turn = turn.map(|turn| admission::spawn(tokio::time::sleep(SENDING_TIME).map(|()| drop(turn))));
    let meters = if bytes.is_none() { std::mem::take(&mut *pass.meters.lock()) } else { Vec::new() };
    // The reply to a change stands, since that change may be what has ended its sender's token.
    let is_receipt = is_other && !only_reads && bytes.is_some_and(|bytes| bytes <= PART_BYTES as u64);
    let reader = (!is_receipt && response.status().is_success()).then_some((node, user));
    reply::send(response, (reader, owner), sending, in_use, (open, unread, meters, turn))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_list_is_refused_only_to_a_user_whose_own_share_is_full() {
        let memory = Budget::new("memory", 100);
        let status = |user, bytes| unless_full(Response::new(vec![0; bytes].into()), &memory.account(user)).status();
        let _unread = memory.account("ann").hold(200);
        assert_eq!([status("ann", 1 << 20), status("ann", 100), status("bob", 1 << 20)], [503, 200, 200]);
    }
}
