//! Which of several endpoints answers.

use ethereum_rpc::Choice;
use std::cell::RefCell;

#[tokio::test]
async fn a_silent_endpoint_is_overtaken_and_then_asked_last() {
    let (choice, asked) = (Choice::from_iter(["silent", "failing", "sound", "spare"]), &RefCell::new(Vec::new()));
    let ask = |&name| async move {
        asked.borrow_mut().push(name);
        match name {
            "silent" => std::future::pending().await,
            "failing" => Err(()),
            _ => Ok(()),
        }
    };
    for expected in [&["silent", "failing", "sound"][..], &["failing", "sound"]] {
        assert_eq!(choice.first(ask).await, Ok((&"sound", ())));
        assert_eq!(asked.take(), expected);
    }
}
