//! Users, funds, tokens and ABIs.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Analyst,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub role: Role,
    pub funds: Option<BTreeSet<String>>,
    pub token_hash: B256,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub users: OrdMap<String, User>,
    pub signing_key: B256,
    pub cluster_keys: Vec<B256>,
}

impl Access {
    pub fn rotate_key(&mut self, secret: B256) {
        self.signing_key = secret;
        self.cluster_keys.push(SigningKey::from_bytes(&secret.0).verifying_key().to_bytes().into());
    }

    pub fn set_user(&mut self, name: String, user: Option<User>) -> Result<(), Refusal> {
        match user {
            Some(user) => drop(self.users.insert(name, user)),
            None if self.users.remove(&name).is_some() => {}
            None => return Err(Refusal::Invalid(format!("there is no user named {name}"))),
        }
        if self.users.values().all(|user| user.role != Role::Admin) {
            return Err(Refusal::Invalid("the cluster must keep an admin".into()));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub wallet: Address,
    pub from_block: Height,
    pub to_block: Option<Height>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub symbol: String,
    pub decimals: u8,
}

type Definitions = OrdMap<FundsVersion, Arc<[Ownership]>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Funds {
    pub by_name: OrdMap<String, Definitions>,
    pub version: FundsVersion,
}

impl Funds {
    pub fn get(&self, name: &str, version: FundsVersion) -> Option<(FundsVersion, &Arc<[Ownership]>)> {
        self.by_name.get(name)?.get_prev(&version).map(|(since, wallets)| (*since, wallets))
    }

    pub fn import(&mut self, funds: BTreeMap<String, Vec<Ownership>>) -> FundsVersion {
        let (before, after) = (self.version, self.version.next());
        for (name, mut wallets) in funds {
            wallets.sort_unstable();
            wallets.dedup();
            if self.get(&name, before).is_none_or(|(_, known)| **known != *wallets) {
                self.by_name.entry(name).or_default().insert(after, wallets.into());
                self.version = after;
            }
        }
        self.version
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abi {
    pub name: String,
    pub json: Arc<str>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decoders {
    pub abis: Vector<Abi>,
    pub active: DecoderVersion,
    pub newest_decoded_to: Height,
}

impl Decoders {
    pub fn newest(&self) -> DecoderVersion {
        DecoderVersion(self.abis.len() as u64)
    }

    pub fn add(&mut self, abi: Abi) -> DecoderVersion {
        if !self.abis.iter().any(|known| known.json == abi.json) {
            self.abis.push_back(abi);
            self.newest_decoded_to = 0;
        }
        self.newest()
    }
}
