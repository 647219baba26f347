//! Follows the endpoints' finalized blocks, and serves checkpoints over HTTP.

use super::lineage::{Lineage, Progress};
use super::{Newest, NoQuorum, Signer};
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::get};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, ends_on_checkpoint};
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// How often the newest checkpoint is put to the vote again while no newer one is due, which finds one that has changed.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);

/// An earlier checkpoint is kept for so many times as long as its vote took, since its caller may have given up and ask again.
const KEPT_FOR_VOTES: u32 = 4;

type Vote = Shared<BoxFuture<'static, Result<Checkpoint, NoQuorum>>>;

/// The end of each endpoint's finalized blocks, or its problem. `None` until it is first heard.
type Ends = Vec<Option<Result<Height, String>>>;

/// `None` on a chain that has not finalized 64 blocks.
type Finding = Result<Option<Newest>, NoQuorum>;

struct Server {
    signer: Signer,
    /// `None` until enough endpoints have been heard.
    newest: watch::Sender<Option<Finding>>,
    /// Those on earlier checkpoints that are under way, or have just succeeded.
    votes: Mutex<BTreeMap<Height, Vote>>,
    lineage: Mutex<Lineage>,
}

impl Signer {
    pub async fn serve(self, listener: TcpListener) -> std::io::Result<()> {
        let (votes, lineage) = Default::default();
        let (rule, server) =
            (self.key.rule(), Arc::new(Server { signer: self, newest: Default::default(), votes, lineage }));
        let routes = Router::new()
            .route("/v1/rule", get(Json(rule)))
            .route("/v1/checkpoints/newest", get(newest))
            .route("/v1/checkpoints/{height}", get(at_height).post(take_headers));
        let count = server.signer.quorum.endpoints.len();
        let ends = watch::Sender::new(vec![None; count]);
        let following = async {
            tokio::join!(
                server.keep_newest(ends.subscribe()),
                join_all((0..count).map(|nth| server.follow(nth, &ends)))
            )
        };
        tokio::select! {
            result = axum::serve(listener, routes.with_state(server.clone())) => result,
            _ = following => Ok(()),
        }
    }
}

impl Server {
    async fn follow(&self, nth: usize, ends: &watch::Sender<Ends>) {
        let (endpoint, mut last_problem) = (&self.signer.quorum.endpoints[nth], None);
        loop {
            let end = endpoint.finalized_end(self.signer.key.chain_id).await;
            let end = end.map_err(|problem| format!("{} {problem}", endpoint.client.name()));
            if std::mem::replace(&mut last_problem, end.clone().err()) != last_problem {
                last_problem.iter().for_each(|problem| tracing::warn!("{problem}"));
            }
            ends.send_modify(|ends| ends[nth] = Some(end));
            sleep(endpoint.client.poll_interval()).await;
        }
    }

    async fn keep_newest(&self, mut ends: watch::Receiver<Ends>) {
        let (quorum, mut voted) = (&self.signer.quorum, None::<(Height, Instant)>);
        while ends.changed().await.is_ok() {
            let heard: Vec<_> = ends.borrow_and_update().iter().flatten().cloned().collect();
            let mut known: Vec<Height> = heard.iter().flatten().copied().collect();
            known.sort_unstable();
            let due = known.iter().nth_back(quorum.needed - 1).map(last_checkpoint);
            let newest = match due {
                None if heard.len() < quorum.endpoints.len() => continue,
                None => Err(quorum.missed(heard.iter().cloned().filter_map(Result::err).collect())),
                Some(None) => Ok(None),
                Some(Some(height))
                    if voted.is_some_and(|(last, at)| last == height && at.elapsed() < RECHECK_INTERVAL) =>
                {
                    continue;
                }
                Some(Some(height)) => self.sign_highest(height, &known).await.map(|newest| {
                    Some(Newest {
                        no_quorum_above: newest.no_quorum_above.or_else(|| self.missed_above(height, &heard)),
                        ..newest
                    })
                }),
            };
            voted = due.flatten().filter(|_| newest.is_ok()).map(|height| (height, Instant::now()));
            if self.newest.send_replace(Some(newest.clone())).as_ref() != Some(&newest) {
                match newest {
                    Ok(Some(Newest { checkpoint: Checkpoint { height, hash, .. }, no_quorum_above })) => {
                        tracing::info!(height, %hash, "signed");
                        no_quorum_above.iter().for_each(|error| tracing::warn!("above block {height}, {error}"));
                    }
                    Ok(None) => tracing::info!("waiting until block {} is finalized", CHECKPOINT_INTERVAL - 1),
                    Err(error) => tracing::warn!("{error}"),
                }
            }
        }
    }

    /// Signs `height`, or else the highest checkpoint at which an endpoint that lags makes a quorum. `ends` are sorted.
    async fn sign_highest(&self, height: Height, ends: &[Height]) -> Result<Newest, NoQuorum> {
        let mut signed = self.signer.sign(height).await;
        let no_quorum_above = signed.clone().err();
        let mut lower = ends.iter().rev().filter_map(last_checkpoint).filter(|lower| *lower < height);
        while let (Err(_), Some(lower)) = (&signed, lower.next()) {
            signed = self.signer.sign(lower).await.or(signed);
        }
        Ok(Newest { checkpoint: signed?, no_quorum_above })
    }

    /// The problems of the endpoints that fail, if they would make a quorum with those that are well past `height`.
    /// Half of all being past it is enough, since the rest are no quorum either.
    fn missed_above(&self, height: Height, heard: &[Result<Height, String>]) -> Option<NoQuorum> {
        let ahead = heard.iter().flatten().filter(|&&end| end.saturating_sub(height) > 2 * CHECKPOINT_INTERVAL).count();
        let (quorum, mut account) =
            (&self.signer.quorum, Vec::from_iter(heard.iter().cloned().filter_map(Result::err)));
        (ahead + account.len() >= quorum.needed || 2 * ahead >= quorum.endpoints.len()).then(|| {
            account.push("too many others lag".into());
            quorum.missed(account)
        })
    }

    /// The newest checkpoint, if one can stand at `height` below it or there.
    async fn newest_from(self: &Arc<Self>, height: Height) -> Result<Option<Checkpoint>, NoQuorum> {
        let Json(newest) = newest(State(self.clone())).await?;
        Ok(newest.map(|it| it.checkpoint).filter(|it| height <= it.height && ends_on_checkpoint(height + 1)))
    }

    fn vote(self: &Arc<Self>, height: Height) -> Vote {
        let begin = || {
            let (server, keeper, began) = (self.clone(), self.clone(), Instant::now());
            let vote = async move { server.signer.sign(height).await }.boxed().shared();
            tokio::spawn(vote.clone().then(move |signed| async move {
                if signed.is_ok() {
                    sleep(began.elapsed() * KEPT_FOR_VOTES).await;
                }
                keeper.votes.lock().remove(&height);
            }));
            vote
        };
        self.votes.lock().entry(height).or_insert_with(begin).clone()
    }
}

fn last_checkpoint(end: &Height) -> Option<Height> {
    (end - end % CHECKPOINT_INTERVAL).checked_sub(1)
}

async fn newest(State(server): State<Arc<Server>>) -> Result<Json<Option<Newest>>, NoQuorum> {
    let known = server.newest.subscribe().wait_for(Option::is_some).await.ok().and_then(|known| known.clone());
    known.expect("the server holds the sender").map(Json)
}

async fn at_height(
    State(server): State<Arc<Server>>,
    Path(height): Path<Height>,
) -> Result<Json<Option<Checkpoint>>, NoQuorum> {
    let Some(newest) = server.newest_from(height).await? else { return Ok(Json(None)) };
    let proved = server.lineage.lock().hash_at(&newest, height);
    Ok(Json(Some(match proved {
        Some(hash) => server.signer.key.sign(height, hash),
        None => server.vote(height).await?,
    })))
}

async fn take_headers(
    State(server): State<Arc<Server>>,
    Path(height): Path<Height>,
    headers: Bytes,
) -> Result<Json<Option<Progress>>, NoQuorum> {
    let Some(newest) = server.newest_from(height).await? else { return Ok(Json(None)) };
    let proved = server.lineage.lock().extend(&newest, height, &headers);
    let (Ok(progress) | Err(progress)) = proved.map(|hash| Progress::Signed(server.signer.key.sign(height, hash)));
    Ok(Json(Some(progress)))
}

impl IntoResponse for NoQuorum {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, self.0).into_response()
    }
}
