//! Classifies a replica's state hash by those of the voters (I18), without I/O or clocks.
//!
//! Only a majority of all voters decides, so while a minority is wrong, no wrong state is served or
//! copied, and no right one is replaced.

use crate::types::ReplicaId;
use coravel_catalog_state::StateHash;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

/// What a replica knows about its state at one commit index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum HashReply {
    #[n(0)]
    Known(#[n(0)] StateHash),
    /// It has not applied that command.
    #[n(1)]
    Behind,
    /// It applied that command too long ago, or before its restart.
    #[n(2)]
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HashVote {
    pub hash: StateHash,
    /// Whether the replica has passed the restart rule.
    pub is_active: bool,
}

/// The known hashes at one commit index, including that of the replica that compares them.
pub type HashVotes = BTreeMap<ReplicaId, HashVote>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A majority of the voters has this hash.
    Confirmed,
    /// A majority has one other hash. It is active, so it remains a quorum without this replica.
    Outvoted,
    /// A voter has another hash, and no majority decides.
    Disputed,
    /// No voter has another hash, and too few have this one.
    Unconfirmed,
}

impl Verdict {
    /// Returns whether a replica may answer clients after this verdict. `was_trusted` is false in
    /// a new process.
    pub fn update_trust(self, was_trusted: bool) -> bool {
        match self {
            Self::Confirmed => true,
            Self::Unconfirmed => was_trusted,
            Self::Outvoted | Self::Disputed => false,
        }
    }
}

/// A majority is one in each of `voter_sets`. Votes of other replicas are ignored.
pub fn classify_hash(
    own_hash: StateHash,
    votes: &HashVotes,
    voter_sets: &[BTreeSet<ReplicaId>],
) -> Verdict {
    let has_majority = |is_counted: &dyn Fn(&HashVote) -> bool| {
        !voter_sets.is_empty()
            && voter_sets.iter().all(|voters| {
                let votes = voters.iter().filter_map(|id| votes.get(id));
                votes.filter(|vote| is_counted(vote)).count() > voters.len() / 2
            })
    };
    let voter_votes = voter_sets.iter().flatten().filter_map(|id| votes.get(id));
    let mut other_hashes = voter_votes
        .map(|vote| vote.hash)
        .filter(|&hash| hash != own_hash)
        .peekable();
    if has_majority(&|vote| vote.hash == own_hash) {
        Verdict::Confirmed
    } else if other_hashes.peek().is_none() {
        Verdict::Unconfirmed
    } else if other_hashes.any(|hash| has_majority(&|vote| vote.is_active && vote.hash == hash)) {
        Verdict::Outvoted
    } else {
        Verdict::Disputed
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};
    use coravel_types::CatalogHostId;

    /// Character N of `hashes` is the hash of host N: `-` if unknown, and in upper case if the
    /// replica is not active. The own hash is `a`.
    fn classify_text(hashes: &str, voter_sets: &[&[u32]]) -> Verdict {
        let get_id = |host| ReplicaId::from_founding_host(CatalogHostId(host));
        let get_hash = |letter: u8| StateHash(letter.to_ascii_lowercase().into());
        let known_hashes = (0..).zip(hashes.bytes()).filter(|(_, byte)| *byte != b'-');
        let votes = known_hashes.map(|(host, letter)| {
            let (hash, is_active) = (get_hash(letter), letter.is_ascii_lowercase());
            (get_id(host), HashVote { hash, is_active })
        });
        let to_ids = |hosts: &&[u32]| hosts.iter().copied().map(get_id).collect();
        let voter_sets: Vec<_> = voter_sets.iter().map(to_ids).collect();
        classify_hash(get_hash(b'a'), &votes.collect(), &voter_sets)
    }

    #[test]
    fn only_a_majority_of_all_voters_decides() {
        for (hashes, expected) in [
            ("aaabb", Confirmed),
            ("aAA--", Confirmed),
            ("aa---", Unconfirmed),
            ("aab--", Disputed),
            ("abb--", Disputed),
            ("aabb-", Disputed),
            ("abbcc", Disputed),
            ("aabbB", Disputed),
            ("aabbb", Outvoted),
            ("abb--bb", Disputed),
            ("aa---ab", Unconfirmed),
        ] {
            let verdict = classify_text(hashes, &[&[0, 1, 2, 3, 4]]);
            assert_eq!(verdict, expected, "{hashes}");
        }
    }

    #[test]
    fn every_voter_set_needs_a_majority() {
        let joint_sets: &[&[u32]] = &[&[0, 1, 2], &[0, 3, 4]];
        assert_eq!(classify_text("aa---", joint_sets), Unconfirmed);
        assert_eq!(classify_text("aa-a-", joint_sets), Confirmed);
        assert_eq!(classify_text("abbb-", joint_sets), Disputed);
        assert_eq!(classify_text("a", &[&[0]]), Confirmed);
        assert_eq!(classify_text("a", &[]), Unconfirmed);
    }
}
