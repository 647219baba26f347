//! How a firm's people sign in: its OpenID Connect provider, and what each of its groups may do.

use crate::{Role, digest};
use corvid::B256;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Text that is encrypted under a key which only query nodes have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed(pub Vec<u8>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rights {
    pub role: Role,
    /// The only funds that may be seen. `None` means all.
    pub funds: Option<BTreeSet<String>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SignIn {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<Sealed>,
    pub scopes: Vec<String>,
    /// Further parameters of the authorization request.
    pub parameters: BTreeMap<String, String>,
    /// The audience of the provider's access tokens that are accepted. By default none is.
    pub audience: Option<String>,
    pub name_claim: String,
    pub groups_claim: String,
    /// How long the provider's word about a person holds.
    pub revocation_seconds: u32,
    pub session_hours: u16,
    pub groups: BTreeMap<String, Rights>,
    /// When the cluster came back to this issuer and audience. No access token that was issued by then is taken, since
    /// it may have been signed out while the cluster could not check it.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    pub tokens_since: Option<Timestamp>,
}

impl SignIn {
    pub const MOST_REVOCATION_SECONDS: u32 = 86_400;

    /// Stands for the settings that decide who a person is. Sessions end when it changes.
    pub fn identity(&self) -> B256 {
        digest(&(&self.issuer, &self.client_id, &self.audience, &self.name_claim, &self.groups_claim))
    }

    /// Stands for the settings that decide which access tokens can be checked, if any can.
    pub fn audience_id(&self) -> Option<B256> {
        self.audience.as_ref().map(|audience| digest(&(&self.issuer, audience)))
    }

    pub fn revocation_time(&self) -> SignedDuration {
        SignedDuration::from_secs(self.revocation_seconds.into())
    }

    pub fn session_time(&self) -> SignedDuration {
        SignedDuration::from_hours(self.session_hours.into())
    }

    /// All that any of `groups` may do, or `None` if none of them is listed.
    pub fn rights_of(&self, groups: &BTreeSet<String>) -> Option<Rights> {
        groups.iter().filter_map(|group| self.groups.get(group)).cloned().reduce(|all, next| Rights {
            role: if next.role == Role::Admin { Role::Admin } else { all.role },
            funds: all.funds.zip(next.funds).map(|(all, next)| all.into_iter().chain(next).collect()),
        })
    }
}
