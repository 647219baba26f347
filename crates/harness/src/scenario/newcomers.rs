//! Questions that nothing was prepared for: about wallets in no fund, and about funds that have only just been imported.

use crate::bench::new_fund::FundsFile;
use crate::chain::Chain;
use crate::client::Client;
use crate::oracle::{Funds, TRANSFER_TOPIC};
use crate::question::{Outcome, Question, Subject};
use crate::record::Recorder;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::prelude::*;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::sleep;

/// The wallets are parties to transfers in so many of history's last blocks.
const DRAWN_BLOCKS: u64 = 8;
const MOST_WALLETS: usize = 100;

/// A fault holds up a question or an import for no longer.
const TIMEOUT: Duration = Duration::from_secs(3);

const QUESTION_PAUSE: Duration = Duration::from_millis(100);

/// The questions about one new fund, before the next is imported.
const QUESTIONS_PER_FUND: usize = 30;

/// The copies of the largest fund share its wallets, so each further one adds to every node's work.
const MOST_FUNDS: usize = 40;

pub struct Newcomers {
    clients: Vec<Client>,
    recorder: Recorder,
    wallets: Vec<String>,
    file: FundsFile,
    /// Those whose import was acknowledged.
    funds: Mutex<Vec<String>>,
}

impl Newcomers {
    /// The sources must be sound.
    pub async fn draw(chain: &Chain, clients: &[Client], recorder: &Recorder) -> Result<Self> {
        let (funds, end) = (chain.funds()?, chain.history_end());
        let logs = chain.rpc().logs(end + 1 - DRAWN_BLOCKS..=end).await?;
        let topic = const_hex::decode(TRANSFER_TOPIC)?;
        let transfers = logs.iter().filter(|log| log.topics.len() == 3 && log.topics[0].0[..] == topic[..]);
        let recipients = transfers.filter_map(|log| <[u8; 20]>::try_from(&log.topics[2].0[12..]).ok());
        let free = BTreeSet::from_iter(recipients.filter(|it| *it != [0; 20] && !funds.has_wallet(it)));
        let wallets = Vec::from_iter(free.into_iter().take(MOST_WALLETS).map(const_hex::encode_prefixed));
        ensure!(!wallets.is_empty(), "history's last blocks have no wallet that is in no fund");
        let (file, funds) = (FundsFile::read(&chain.description.funds_csv)?, Mutex::default());
        Ok(Self { clients: clients.to_vec(), recorder: recorder.clone(), wallets, file, funds })
    }

    /// It never ends unless it fails.
    pub async fn ask_forever(&self, seed: u64) -> Result<()> {
        let wallets = async {
            let mut rng = StdRng::seed_from_u64(seed);
            loop {
                let wallet = self.wallets[rng.random_range(0..self.wallets.len())].clone();
                let subject = |from, rng: &mut StdRng| match rng.random_range(0..3) {
                    0 => Subject::Wallet { wallet },
                    1 => Subject::Statement { wallet, from },
                    _ => Subject::Movements { wallet, from },
                };
                self.ask(subject, &mut rng).await;
            }
        };
        tokio::select! {
            never = wallets => never,
            failed = self.import_forever(StdRng::seed_from_u64(!seed)) => failed,
        }
    }

    /// Copies the median fund and the largest in turn.
    async fn import_forever(&self, mut rng: StdRng) -> Result<()> {
        for original in self.file.median_and_largest()?.iter().cycle() {
            let (name, client) = (Funds::name_of_copy(original, rng.random()), self.any_client(&mut rng));
            if self.funds.lock().len() < MOST_FUNDS {
                let reply = client.upload("/v1/funds", &[], self.file.copy(original, &name)?).await;
                self.funds.lock().extend(reply.is_ok_and(|it| it.status == 200).then_some(name));
            }
            let Some(owner) = self.funds.lock().last().cloned() else {
                sleep(QUESTION_PAUSE).await;
                continue;
            };
            for _ in 0..QUESTIONS_PER_FUND {
                self.ask(|_, _| Subject::Holdings { owner: owner.clone() }, &mut rng).await;
            }
        }
        Ok(())
    }

    fn any_client(&self, rng: &mut StdRng) -> Client {
        self.clients[rng.random_range(0..self.clients.len())].with_timeout(TIMEOUT)
    }

    /// Half of the questions are at W, where the newest runs and the tip's events meet. `subject` is given a first block.
    async fn ask(&self, subject: impl FnOnce(u64, &mut StdRng) -> Subject, rng: &mut StdRng) {
        sleep(QUESTION_PAUSE).await;
        let client = self.any_client(rng);
        let Ok(Some(watermark)) = client.watermark().await else { return };
        let block = if rng.random() { watermark } else { rng.random_range(0..=watermark) };
        let subject = subject(rng.random_range(0..=block), rng);
        self.recorder.ask(&client, Question::at(subject, block)).await;
    }

    /// Once the faults are over, every wallet and every acknowledged fund must get an answer.
    pub async fn insist(&self, block: u64) -> Result<()> {
        let funds = self.funds.lock().clone();
        ensure!(!funds.is_empty(), "no import was acknowledged");
        let wallets = self.wallets.iter().cloned().map(|wallet| Subject::Wallet { wallet });
        let subjects = funds.into_iter().map(|owner| Subject::Holdings { owner }).chain(wallets);
        for (subject, client) in subjects.zip(self.clients.iter().cycle()) {
            self.recorder
                .ask_until(client, Question::at(subject, block), |it| matches!(it, Outcome::Answer(_)))
                .await?;
        }
        Ok(())
    }
}
