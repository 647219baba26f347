//! The calls about a store's copies, and how it answers each.

use super::Share;
use super::share::{Need, Verdict};
use bytes::Bytes;
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub(super) struct Keep {
    pub name: String,
    pub bytes: Bytes,
    pub need: Need,
}

impl Call for Keep {
    const NAME: &'static str = "query-log/keep-copy";
    type Reply = Result<Verdict, String>;
}

/// Says that two other stores have an object whole.
#[derive(Serialize, Deserialize)]
pub(super) struct TakeBack(pub String);

impl Call for TakeBack {
    const NAME: &'static str = "query-log/take-back-copy";
    type Reply = Result<(), String>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Fetch(pub String);

impl Call for Fetch {
    const NAME: &'static str = "query-log/fetch-copy";
    type Reply = Result<Option<Bytes>, String>;
}

/// Asks for the names in a folder.
#[derive(Serialize, Deserialize)]
pub(super) struct List {
    pub folder: String,
    /// Whether each is read. One that is damaged is removed, so that it is reported once.
    pub verifies: bool,
}

impl Call for List {
    const NAME: &'static str = "query-log/list-copies";
    /// Each with whether it may be whole.
    type Reply = Result<Vec<(String, bool)>, String>;
}

/// Says that a comparison which began so long ago has found every object on some store.
#[derive(Serialize, Deserialize)]
pub(super) struct AllFit(pub Duration);

impl Call for AllFit {
    const NAME: &'static str = "query-log/all-fit";
    type Reply = Result<(), String>;
}

pub(super) fn serve(own: &Arc<Share>, routes: &mut Routes) {
    let share = own.clone();
    routes.handle(move |Keep { name, bytes, need }| {
        // In a task, so that a caller who gives up leaves no step half done.
        let share = share.clone();
        let kept = tokio::spawn(async move { share.keep(name, bytes, need).await });
        async { kept.await.unwrap_or_else(|error| Err(error.into())).map_err(|error| format!("{error:#}")) }
    });
    let share = own.clone();
    routes.handle(move |TakeBack(name)| {
        let share = share.clone();
        async move { share.take_back(name).await.map_err(|error| format!("{error:#}")) }
    });
    let copies = own.copies.clone();
    routes.handle(move |Fetch(name)| {
        let copies = copies.clone();
        async move { copies.run(move |copies| copies.read(&name)).await.map_err(|error| error.to_string()) }
    });
    let copies = own.copies.clone();
    routes.handle(move |List { folder, verifies }| {
        let copies = copies.clone();
        async move {
            let listed = copies.run(move |copies| {
                let judge =
                    |name: String| (if verifies { copies.verify(&name) } else { Some(true) }).map(|it| (name, it));
                Ok(copies.list(&folder)?.into_iter().filter_map(judge).collect())
            });
            listed.await.map_err(|error| error.to_string())
        }
    });
    let share = own.clone();
    routes.handle(move |AllFit(ago)| {
        let share = share.clone();
        async move { share.forget_dropped(ago).await.map_err(|error| error.to_string()) }
    });
}
