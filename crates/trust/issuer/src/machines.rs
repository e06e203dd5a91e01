//! The durable record of a party's tokens, and of the processes that each has certified.

use crate::{IssuerConfig, IssuerError};
use coravel_admin::{AUTHORITY_INDEX, DeploymentError, RecordFile, Records};
use coravel_issuance::{JoinToken, TokenSecret};
use coravel_pki::{Authority, Subject};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::PublicKey;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

/// Bounds the identities that the holder of one token, or of one node's key, can obtain.
const MAX_NODES_PER_MACHINE: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MachineRecords {
    /// Indexes that `certificate issue` has certified, or that `--reuse-index` has named.
    #[serde(default)]
    reserved_indexes: BTreeSet<u32>,
    #[serde(default)]
    machines: Vec<MachineRecord>,
}

impl Records for MachineRecords {
    const FORMAT_VERSION: u32 = 1;
}

/// A token, and the machine that has used it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineRecord {
    token_digest: String,
    pub token_expiry_unix_seconds: u64,
    pub token_index: Option<u32>,
    /// The machine's own statement. `None` until the token is used.
    pub host: Option<String>,
    /// The index of each process, by its key.
    #[serde(default)]
    pub indexes: BTreeMap<PublicKey, u32>,
}

/// What the catalog says about the party's indexes. The records may be an outdated copy.
#[derive(Default)]
pub(crate) struct KnownIndexes {
    pub by_key: BTreeMap<PublicKey, u32>,
    pub used: BTreeSet<u32>,
}

pub struct TokenOptions {
    pub token_count: u32,
    /// Gives each token one process, with consecutive indexes from this one.
    pub first_index: Option<u32>,
    /// Allows an index that a process already has.
    pub reuses_index: bool,
    pub lifetime: Duration,
}

/// `machines.toml` in an authority's directory.
pub struct MachineRegistry(pub(crate) RecordFile<MachineRecords>);

impl MachineRegistry {
    pub fn new(authority_dir: &Path) -> Self {
        Self(RecordFile::new(authority_dir, "machines"))
    }

    /// Creates the files, unless they exist.
    pub fn create_files(&self) -> Result<(), DeploymentError> {
        self.0.create_files()
    }

    pub fn list_machines(&self) -> Result<Vec<MachineRecord>, DeploymentError> {
        Ok(self.0.read_records()?.machines)
    }

    /// Keeps an issuer from choosing `index`. Does nothing if the authority has no issuer.
    pub fn reserve_index(&self, index: u32) -> Result<(), DeploymentError> {
        if !self.0.is_created() {
            return Ok(());
        }
        self.0.update_records(|records| {
            records.cancel_unused_tokens(index);
            records.reserved_indexes.insert(index);
            Ok(())
        })
    }

    /// Ends the validity of every token. Returns the number of those that were unused.
    pub fn cancel_tokens(&self) -> Result<usize, DeploymentError> {
        self.0.update_records(|records| {
            let mut unused_count = 0;
            for machine in records
                .machines
                .iter_mut()
                .filter(|machine| !machine.is_token_expired())
            {
                unused_count += usize::from(machine.host.is_none());
                machine.token_expiry_unix_seconds = 0;
            }
            Ok(unused_count)
        })
    }

    /// Returns the tokens once their digests are durable.
    pub fn create_tokens(
        &self,
        config: &IssuerConfig,
        options: &TokenOptions,
    ) -> Result<Vec<JoinToken>, IssuerError> {
        let authority = Authority::load(&config.issuer.authority_dir)?;
        let mut tokens = Vec::new();
        for offset in 0..options.token_count {
            let index = options
                .first_index
                .map(|first| first.saturating_add(offset));
            check_token_index(authority.get_subject(), index)?;
            tokens.push(JoinToken {
                issuer_address: config.issuer.advertised_address.0.clone(),
                authority: authority.get_subject(),
                authority_key: authority.get_public_key()?,
                index,
                secret: TokenSecret(rand::random()),
            });
        }
        let expiry = read_unix_seconds().saturating_add(options.lifetime.as_secs());
        self.0.update_records(|records| {
            for index in tokens.iter().filter_map(|token| token.index) {
                if options.reuses_index {
                    records.reserved_indexes.insert(index);
                } else if records.is_index_certified(index) {
                    return Err(IssuerError::IndexInUse { index });
                }
                records.cancel_unused_tokens(index);
            }
            records
                .machines
                .retain(|machine| !machine.indexes.is_empty() || !machine.is_token_expired());
            records
                .machines
                .extend(tokens.iter().map(|token| MachineRecord {
                    token_digest: compute_digest(token.secret),
                    token_expiry_unix_seconds: expiry.min(i64::MAX as u64),
                    token_index: token.index,
                    host: None,
                    indexes: BTreeMap::new(),
                }));
            Ok(tokens)
        })
    }
}

/// The cluster map lists only nodes, so the issuer cannot know which other indexes are unused.
fn check_token_index(authority: Subject, index: Option<u32>) -> Result<(), IssuerError> {
    match (authority, index) {
        (_, Some(AUTHORITY_INDEX)) => Err(IssuerError::InvalidIndex),
        (Subject::Root, _) => Err(DeploymentError::RootIssuer.into()),
        (Subject::Operator(_), _) | (_, Some(_)) => Ok(()),
        (_, None) => Err(IssuerError::MissingIndex { authority }),
    }
}

impl MachineRecord {
    pub fn is_token_expired(&self) -> bool {
        read_unix_seconds() >= self.token_expiry_unix_seconds
    }
}

impl MachineRecords {
    fn is_index_certified(&self, index: u32) -> bool {
        let mut indexes = self
            .machines
            .iter()
            .flat_map(|machine| machine.indexes.values());
        self.reserved_indexes.contains(&index) || indexes.any(|&other| other == index)
    }

    /// Two valid tokens with one index would certify two processes under one identity.
    fn cancel_unused_tokens(&mut self, index: u32) {
        self.machines
            .retain(|machine| machine.host.is_some() || machine.token_index != Some(index));
    }

    /// Returns the index that the token names. Fails unless the token is valid.
    pub fn find_token_index(&self, secret: TokenSecret) -> Result<Option<u32>, IssuerError> {
        Ok(self.machines[self.find_token(secret)?].token_index)
    }

    /// Returns the position of the token's record.
    fn find_token(&self, secret: TokenSecret) -> Result<usize, IssuerError> {
        let digest = compute_digest(secret);
        self.machines
            .iter()
            .position(|machine| machine.token_digest == digest && !machine.is_token_expired())
            .ok_or(IssuerError::InvalidToken)
    }

    /// Consumes the token, and returns the index of each of `keys`. Afterwards the token is valid
    /// only for those keys, so that a join whose reply was lost can be repeated.
    pub fn join_machine(
        &mut self,
        secret: TokenSecret,
        host: &str,
        keys: &[PublicKey],
        known: &KnownIndexes,
    ) -> Result<Vec<u32>, IssuerError> {
        if host.len() > 255 || !host.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(IssuerError::InvalidHost);
        }
        let position = self.find_token(secret)?;
        let machine = &mut self.machines[position];
        if let Some(host) = machine.host.clone()
            && !keys.iter().all(|key| machine.indexes.contains_key(key))
        {
            return Err(IssuerError::UsedToken { host });
        }
        machine.host.get_or_insert_with(|| host.to_owned());
        let Some(index) = machine.token_index else {
            return self.assign_indexes(position, keys, known);
        };
        check_key_count(keys, 1)?;
        match self.remove_key(keys[0], known) {
            Some(other) if other != index => return Err(IssuerError::KeyInUse { index: other }),
            // The process was certified before `issuer init`, or the records are outdated.
            None if known.used.contains(&index) && !self.reserved_indexes.contains(&index) => {
                return Err(IssuerError::IndexInUse { index });
            }
            _ => self.machines[position].indexes.insert(keys[0], index),
        };
        Ok(vec![index])
    }

    /// Returns the index of each of `keys`, or `None` unless `caller_key` is of a joined machine.
    pub fn add_nodes(
        &mut self,
        caller_key: PublicKey,
        keys: &[PublicKey],
        known: &KnownIndexes,
    ) -> Option<Result<Vec<u32>, IssuerError>> {
        let position = self
            .machines
            .iter()
            .position(|machine| machine.indexes.contains_key(&caller_key))?;
        // Only a token restores an existing identity, because its certificate may have expired.
        for key in keys {
            if !self.machines[position].indexes.contains_key(key)
                && let Some(index) = self.remove_key(*key, known)
            {
                return Some(Err(IssuerError::KeyInUse { index }));
            }
        }
        Some(self.assign_indexes(position, keys, known))
    }

    /// A key keeps the index that it has. Any other receives the lowest unused one.
    fn assign_indexes(
        &mut self,
        position: usize,
        keys: &[PublicKey],
        known: &KnownIndexes,
    ) -> Result<Vec<u32>, IssuerError> {
        check_key_count(keys, MAX_NODES_PER_MACHINE)?;
        let mut used = &known.used | &self.reserved_indexes;
        for machine in &self.machines {
            used.extend(machine.indexes.values().chain(&machine.token_index));
        }
        let mut unused = (0..AUTHORITY_INDEX).filter(|index| !used.contains(index));
        let mut indexes = Vec::new();
        for &key in keys {
            let index = self.remove_key(key, known).or_else(|| unused.next());
            let index = index.ok_or(IssuerError::InvalidIndex)?;
            self.machines[position].indexes.insert(key, index);
            indexes.push(index);
        }
        let machine_keys = Vec::from_iter(self.machines[position].indexes.keys().copied());
        check_key_count(&machine_keys, MAX_NODES_PER_MACHINE).map(|()| indexes)
    }

    /// Removes `key` from its machine, and returns the index for which it has been certified.
    fn remove_key(&mut self, key: PublicKey, known: &KnownIndexes) -> Option<u32> {
        let recorded = self
            .machines
            .iter_mut()
            .find_map(|machine| machine.indexes.remove(&key));
        recorded.or(known.by_key.get(&key).copied())
    }
}

fn check_key_count(keys: &[PublicKey], max_count: usize) -> Result<(), IssuerError> {
    let actual_count = keys.len();
    if !(1..=max_count).contains(&actual_count) || BTreeSet::from_iter(keys).len() < actual_count {
        return Err(IssuerError::ProcessCount {
            max_count,
            actual_count,
        });
    }
    Ok(())
}

fn compute_digest(secret: TokenSecret) -> String {
    blake3::hash(&secret.0).to_string()
}

fn read_unix_seconds() -> u64 {
    read_wall_clock_ms() / 1000
}
