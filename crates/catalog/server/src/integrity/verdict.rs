//! Judges a replica's state hash by those of the other voters. No I/O.

use coravel_catalog_state::StateHash;
use minicbor::{Decode, Encode};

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
pub enum Verdict {
    /// At least two replicas have this hash, and more than have any other; or there is one voter.
    Confirmed,
    /// The same holds for a different hash.
    Outvoted,
    /// The replicas that are behind form a quorum with this one, and no other answered.
    SoleCopy,
    Undecided,
}

/// `replies` come from the other voters, of which there are `peer_count`.
pub fn judge_hash(own_hash: StateHash, replies: &[HashReply], peer_count: usize) -> Verdict {
    let own_reply = HashReply::Known(own_hash);
    let count_replies = |reply| replies.iter().filter(|other| **other == reply).count();
    let own_count = 1 + count_replies(own_reply);
    let rival_counts = replies
        .iter()
        .filter(|reply| matches!(reply, HashReply::Known(hash) if *hash != own_hash))
        .map(|reply| count_replies(*reply));
    let rival_count = rival_counts.max().unwrap_or(0);
    if peer_count == 0 || own_count > rival_count.max(1) {
        Verdict::Confirmed
    } else if rival_count > own_count {
        Verdict::Outvoted
    } else if count_replies(HashReply::Behind) == replies.len() && has_majority(replies, peer_count)
    {
        Verdict::SoleCopy
    } else {
        Verdict::Undecided
    }
}

/// Returns whether the other voters' replies cannot change a verdict, because a majority agrees.
pub fn is_conclusive(own_hash: StateHash, replies: &[HashReply], peer_count: usize) -> bool {
    let mut matches = replies.to_vec();
    matches.retain(|reply| *reply == HashReply::Known(own_hash));
    has_majority(&matches, peer_count)
}

/// Returns whether the senders of `replies` and this replica are a majority.
fn has_majority(replies: &[HashReply], peer_count: usize) -> bool {
    2 * (replies.len() + 1) > peer_count + 1
}

#[cfg(test)]
mod tests {
    use super::{HashReply::*, Verdict::*, *};

    #[test]
    fn one_replica_neither_confirms_itself_nor_outvotes_another() {
        let hashes = [1, 2, 3].map(StateHash);
        let [own, rival, third] = hashes.map(Known);
        let cases: [(&[HashReply], Verdict); _] = [
            (&[own, own, own, rival], Confirmed),
            (&[own, rival], Confirmed),
            (&[own, Behind], Confirmed),
            (&[rival, rival], Outvoted),
            (&[own, rival, rival, rival], Outvoted),
            (&[own, rival, rival], Undecided),
            (&[rival, Behind, Behind], Undecided),
            (&[rival, third], Undecided),
            (&[Behind, Behind, Forgotten], Undecided),
            (&[Behind], Undecided),
            (&[], Undecided),
            (&[Behind, Behind], SoleCopy),
        ];
        for (replies, expected) in cases {
            assert_eq!(judge_hash(hashes[0], replies, 4), expected, "{replies:?}");
        }
        assert_eq!(judge_hash(hashes[0], &[], 0), Confirmed);
        assert!(!is_conclusive(hashes[0], &[own, rival, rival], 4));
        assert!(is_conclusive(hashes[0], &[own, rival, own], 4));
    }
}
