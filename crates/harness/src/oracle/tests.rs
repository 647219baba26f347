use super::funds::Address;
use super::items::TRANSFER_BATCH;
use super::tally::{Event, Tally};
use super::*;
use crate::client::Unread;
use crate::question::{Outcome, Question};
use crate::rpc::Position;

const TOKEN: Address = [7; 20];

fn wallet(number: u8) -> String {
    const_hex::encode_prefixed([number; 20])
}

fn word(wallet: u8) -> [u8; 32] {
    std::array::from_fn(|index| if index < 12 { 0 } else { wallet })
}

/// A chain of 256 blocks. In each, wallet 1 is minted 10 and passes 3 to wallet 2, beside item 9 and two look-alikes.
/// Fund `alpha` owns wallet 1 throughout, and `beta` owns wallet 2 in blocks 10 to 19.
pub(crate) fn small_oracle(every: u64) -> Oracle {
    let mut funds = Funds::default();
    funds.add("alpha", &wallet(1), 0, None).unwrap();
    funds.add("beta", &wallet(2), 10, Some(20)).unwrap();
    let mut tally = Tally::new(funds, Grid { through: 255, every }, Detail::Full);
    tally.wallets.insert([1; 20]);
    let transfer = const_hex::decode_to_array(TRANSFER_TOPIC).unwrap();
    let amount = |amount: u8| [vec![0; 31], vec![amount]].concat();
    let logs = [
        (vec![transfer, word(0), word(1)], amount(10)),
        (vec![transfer, word(1), word(2)], amount(3)),
        (vec![transfer, word(0), word(1), word(9)], vec![]),
        (vec![transfer, word(0), [1; 32]], amount(100)),
        (vec![transfer, word(0), word(1)], vec![1; 33]),
    ];
    for block in (0..256).rev() {
        let events = logs.iter().zip(0..).map(|((topics, data), event_index)| {
            let position = Position { block, tx_index: 0, event_index };
            Event { position, tx_hash: &[0; 32], contract: &TOKEN, topics, data }
        });
        tally.add_block(block, [block as u8; 32], events);
    }
    tally.finish()
}

fn balances(oracle: &Oracle, owner: &str, block: u64) -> Vec<String> {
    oracle
        .holdings(owner, block)
        .unwrap()
        .filter(|(asset, _)| asset.id.is_none())
        .map(|(_, balance)| balance.to_string())
        .collect()
}

#[test]
fn only_well_formed_erc20_transfers_move_balances() {
    let oracle = small_oracle(1);
    assert_eq!(balances(&oracle, "alpha", 4), ["35"]);
    assert_eq!(oracle.expect(&Subject::EventCount { from: 3 }, 4).unwrap(), "10");
    assert_eq!(oracle.expect(&Subject::TransferSum { from: 3 }, 4).unwrap(), "4 transfers of 26 in all");
}

#[test]
fn items_have_balances_of_their_own_and_only_a_well_formed_batch_moves_them() {
    let oracle = small_oracle(1);
    let (item, balance) = oracle.holdings("alpha", 4).unwrap().last().unwrap();
    assert_eq!(
        (item, balance),
        (&Asset { token: TOKEN, id: Some(dashu_int::UBig::from_be_bytes(&word(9))) }, &5.into())
    );
    let moved = |numbers: &[u8]| {
        let data = Vec::from_iter(numbers.iter().flat_map(|&number| [vec![0; 31], vec![number]].concat()));
        let (position, topics) =
            (Position { block: 0, tx_index: 0, event_index: 0 }, [TRANSFER_BATCH, word(3), word(1), word(2)]);
        let event = Event { position, tx_hash: &[0; 32], contract: &TOKEN, topics: &topics, data: &data };
        let numbers = event.item_transfer()?.items.into_iter().flat_map(|(item, amount)| [item.id.unwrap(), amount]);
        Some(Vec::from_iter(numbers.map(|number| u8::try_from(number).unwrap())))
    };
    assert_eq!(moved(&[64, 160, 2, 7, 8, 2, 3, 4]), Some(vec![7, 3, 8, 4]));
    assert_eq!([moved(&[64, 64, 1, 7, 1, 3]), moved(&[64, 128, 1, 7, 1, 3, 4]), moved(&[64])], [None, None, None]);
}

#[test]
fn a_wallet_joins_and_leaves_a_fund_with_its_whole_balance() {
    let oracle = small_oracle(1);
    assert!(balances(&oracle, "beta", 9).is_empty());
    assert_eq!(balances(&oracle, "beta", 10), ["33"]);
    assert_eq!(balances(&oracle, "beta", 19), ["60"]);
    assert!(balances(&oracle, "beta", 20).is_empty());
}

#[test]
fn a_wallets_movements_and_statement_are_right_only_if_every_cell_is() -> Result<()> {
    use serde_json::{Value, json};
    let (oracle, token, id) = (small_oracle(1), wallet(7), UBig::from_be_bytes(&word(9)).to_string());
    let movement = |event_index: u8, kind, sender, recipient, amount, balance, id: Option<&str>| {
        json!({"block": 4, "tx_index": 0, "event_index": event_index, "tx_hash": const_hex::encode_prefixed([0; 32]),
               "kind": kind, "token": token, "token_id": id, "sender": wallet(sender), "recipient": wallet(recipient),
               "amount": amount, "balance": balance})
    };
    let movements = vec![
        movement(0, "in", 0, 1, "10", "38", None),
        movement(1, "out", 1, 2, "3", "35", None),
        movement(2, "in", 0, 1, "1", "5", Some(&id)),
    ];
    let line = |id: Option<&str>, [opening, received, paid, closing]: [&str; 4]| {
        json!({"token": token, "token_id": id, "opening": opening, "in": received, "out": paid, "joined": "0",
               "left": "0", "internal": "0", "closing": closing})
    };
    let lines = vec![line(None, ["28", "10", "3", "35"]), line(Some(&id), ["4", "1", "0", "5"])];
    for (subject, list, rows) in [
        (Subject::Movements { wallet: wallet(1), from: 4 }, "movements", movements),
        (Subject::Statement { wallet: wallet(1), from: 4 }, "lines", lines),
    ] {
        let right = Outcome::Answer(oracle.answer(&subject, 4).unwrap());
        let is_right = |rows: &[Value]| {
            let body = json!({"certified": true, "block": 4, "block_hash": oracle.hash(4), list: rows});
            Question::at(subject.clone(), 4).outcome(Ok(Unread {
                status: 200,
                bytes: body.to_string().into(),
                timing: None,
            })) == right
        };
        assert!(is_right(&rows) && !is_right(&rows[1..]));
        for (nth, row) in rows.iter().enumerate() {
            for (column, cell) in row.as_object().unwrap() {
                let mut wrong = rows.clone();
                wrong[nth][column] = match cell.as_str() {
                    _ if cell.is_number() => json!(3),
                    Some("in" | "out") => json!("internal"),
                    Some(text) if text.starts_with("0x") => json!(format!("0xff{}", &text[4..])),
                    _ => json!("77"),
                };
                assert!(!is_right(&wrong), "{column} of row {nth}");
            }
        }
    }
    Ok(())
}

#[test]
fn a_sparse_oracle_agrees_on_its_marks_and_is_silent_elsewhere() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    small_oracle(7).save(file.path())?;
    let (dense, sparse) = (small_oracle(1), Oracle::load(file.path())?);
    for subject in [Subject::Holdings { owner: "beta".into() }, Subject::Events { from: 7 }] {
        for block in [6, 13, 20, 255] {
            assert_eq!(sparse.expect(&subject, block), Some(dense.expect(&subject, block).unwrap()));
            assert_eq!(sparse.hash(block), dense.hash(block));
        }
        assert_eq!(sparse.expect(&subject, 14), None);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn json_rpc_and_the_generator_give_the_same_oracle() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let profile = "history_blocks = 640\nhistory_events = 30_000\nfunds = 40\nmix = { malformed = 3, awkward = 3 }";
    let simulator = corvid_sim::Simulator::open(corvid_sim::Profile::parse(profile)?, dir.path())?;
    std::fs::write(dir.path().join("funds.csv"), simulator.funds_csv())?;
    let (funds, grid) = (Funds::read(&dir.path().join("funds.csv"))?, Grid::every_block(639));
    let direct = Oracle::from_generator(&simulator, funds.clone(), grid, Detail::Full, 20_000)?;
    assert!(direct.holdings(direct.largest_owner().unwrap(), 639).unwrap().count() > 0);
    agrees_in_brief(&simulator, &funds);

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let rpc = crate::rpc::Rpc::new(&format!("http://{}", listener.local_addr()?))?;
    tokio::spawn(async move { simulator.serve(listener).await });
    // Only the generator can draw a sample before the pass.
    assert!(!direct.sampled_transactions().is_empty());
    assert!(Oracle::from_rpc(&rpc, funds, grid).await? == Oracle { sample: Default::default(), ..direct });
    Ok(())
}

fn agrees_in_brief(simulator: &corvid_sim::Simulator, funds: &Funds) {
    let grid = Grid { through: 639, every: 101 };
    let mut oracles = [Detail::Full, Detail::Brief]
        .map(|it| Oracle::from_generator(simulator, funds.clone(), grid, it, 20_000).unwrap());
    assert!(oracles[0].sample == oracles[1].sample);
    assert_eq!(oracles[1].expect(&Subject::Events { from: 0 }, 639), None);
    let answers = |oracle: &Oracle| {
        let subjects = oracle.owners().into_iter().map(|owner| Subject::Holdings { owner });
        let subjects = subjects.chain([Subject::EventCount { from: 101 }, Subject::TransferSum { from: 0 }]);
        Vec::from_iter(subjects.flat_map(|it| [201, 605, 639].map(|block| oracle.answer(&it, block).unwrap())))
    };
    let whole = answers(&oracles[0]);
    assert_eq!(whole, answers(&oracles[1]));
    oracles.iter_mut().for_each(Oracle::drop_items);
    assert_eq!(answers(&oracles[0]), answers(&oracles[1]));
    assert_ne!(whole, answers(&oracles[1]));
}

const DENSE: &str =
    "history_blocks = 640\nhistory_events = 100_000\nevents_per_account = 100\nfunds = 40\nitem_flows = true\n";

/// An oracle that so many threads make of a chain whose folder is `dir`.
fn made_by(threads: usize, dir: &Path, detail: Detail) -> Result<Oracle> {
    let simulator = corvid_sim::Simulator::load_unprepared(dir.join("profile.toml"), dir)?;
    let (funds, grid) = (Funds::parse(&simulator.funds_csv())?, Grid { through: 639, every: 101 });
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    pool.install(|| Oracle::from_generator(&simulator, funds, grid, detail, 200))
}

fn folder_of(profile: &str) -> Result<tempfile::TempDir> {
    let dir = tempfile::tempdir()?;
    std::fs::write(dir.path().join("profile.toml"), profile)?;
    Ok(dir)
}

#[test]
fn parts_give_exactly_what_one_pass_gives_and_make_the_same_checkpoints() -> Result<()> {
    let [prepared, new] = [folder_of(DENSE)?, folder_of(DENSE)?];
    corvid_sim::Simulator::load(prepared.path().join("profile.toml"), &prepared)?;
    for detail in [Detail::Brief, Detail::Full] {
        let whole = made_by(1, prepared.path(), detail)?;
        assert!(whole.sampled_wallets().len() > 100 && whole.sampled_transactions().len() > 100);
        assert!(made_by(7, new.path(), detail)? == whole, "{detail:?}");
        let [theirs, ours] = [&prepared, &new].map(|dir| std::fs::read(dir.path().join("checkpoints.bin")));
        assert_eq!(theirs?, ours?);
    }
    Ok(())
}

#[test]
fn one_amount_that_is_wrong_by_one_shows_in_just_the_answers_that_have_it() -> Result<()> {
    let plain = folder_of(DENSE)?;
    let funds = corvid_sim::Simulator::load_unprepared(plain.path().join("profile.toml"), &plain)?.funds_csv();
    let owned = funds.lines().find_map(|line| line.strip_prefix("fund-0002,")?.strip_suffix(",0,")).unwrap();
    let sampled = made_by(3, plain.path(), Detail::Brief)?.sampled_wallets().remove(0);
    let with_amount = |amount: u64| {
        let dir = folder_of(&format!("{DENSE}extra_events = 'extra.jsonl'"))?;
        let topics = [TRANSFER_TOPIC, owned, &sampled].map(|topic| format!("0x{:0>64}", &topic[2..]));
        let event = serde_json::json!({"block": 400, "address": wallet(7), "topics": topics, "data": format!("0x{amount:064x}")});
        std::fs::write(dir.path().join("extra.jsonl"), event.to_string())?;
        made_by(3, dir.path(), Detail::Brief)
    };
    let (right, wrong) = (with_amount(5)?, with_amount(6)?);
    let differs =
        |subject: &Subject, block| right.expect(subject, block).unwrap() != wrong.expect(subject, block).unwrap();
    for subject in [
        Subject::Holdings { owner: "fund-0002".into() },
        Subject::Wallet { wallet: sampled.clone() },
        Subject::Statement { wallet: sampled.clone(), from: 303 },
        Subject::Movements { wallet: sampled.clone(), from: 303 },
        Subject::TransferSum { from: 0 },
    ] {
        assert_eq!([302, 403, 639].map(|block| differs(&subject, block)), [false, true, true], "{subject:?}");
    }
    assert!(!differs(&Subject::Holdings { owner: "fund-0001".into() }, 639));
    Ok(())
}

#[test]
fn a_brief_oracle_follows_the_busiest_wallets_and_a_giant_apart_from_the_funds() -> Result<()> {
    let dir = folder_of(DENSE)?;
    let simulator = corvid_sim::Simulator::load(dir.path().join("profile.toml"), &dir)?;
    let (funds, grid) = (Funds::parse(&simulator.funds_csv())?, Grid { through: 639, every: 101 });
    let brief = Oracle::of_long_history(&simulator, funds.clone(), grid, 10, 50)?;
    assert_eq!(brief.owners(), funds.names());
    assert_eq!(brief.unlisted.busiest.len(), BUSIEST_WALLETS);

    let ((wallets, answer), mut listed) = (brief.giant().unwrap(), funds);
    assert_eq!(wallets.len(), 50);
    wallets.iter().try_for_each(|wallet| listed.add("giant", wallet, 0, None))?;
    brief.unlisted.busiest.keys().try_for_each(|wallet| listed.add(wallet, wallet, 0, None))?;
    let full = Oracle::from_generator(&simulator, listed, grid, Detail::Full, 0)?;
    let holdings = |owner: &str| full.answer(&Subject::Holdings { owner: owner.into() }, 639).unwrap();
    assert_eq!(answer, holdings("giant"));
    for (wallet, history) in &brief.unlisted.busiest {
        assert_eq!(history.fingerprint(639).to_string(), holdings(wallet).summary);
    }
    Ok(())
}

#[test]
fn the_first_page_of_a_whole_answer_has_its_lowest_assets() -> Result<()> {
    let ids = || std::iter::once(None).chain((1..1200u32).map(Some));
    let rows =
        ids().map(|id| serde_json::json!({"token": wallet(7), "token_id": id.map(|id| id.to_string()), "amount": "3"}));
    let holdings = Vec::from_iter(rows.rev());
    let body = serde_json::json!({"certified": true, "block": 1, "block_hash": "0x", "holdings": holdings});
    let (answer, page) = crate::lists::read_first_page_of_whole(body.to_string().as_bytes())?;
    let token = const_hex::decode(wallet(7))?;
    let of = |id: Option<u32>| Fingerprint::of(&token, id.map(UBig::from).as_ref(), &UBig::from(3u8));
    assert_eq!(page, ids().take(PAGE_ROWS).map(of).sum());
    assert_eq!(answer.summary, ids().map(of).sum::<Fingerprint>().to_string());
    Ok(())
}

#[test]
fn a_fingerprint_tells_apart_assets_signs_and_wrapped_amounts() {
    let of = |token, id: Option<u8>, amount| Fingerprint::of_balance(&[token; 20], id.map(UBig::from).as_ref(), amount);
    let five = || IBig::from(5);
    let others = [of(8, None, five()), of(7, Some(0), five()), of(7, None, -five())];
    let wrapped = [64, 128, 256].map(|bits| of(7, None, five() + (IBig::ONE << bits)));
    assert!(others.iter().chain(&wrapped).all(|&other| other != of(7, None, five())));
}
