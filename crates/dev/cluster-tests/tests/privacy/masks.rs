//! The masks of `docs/internals/security.md`, implemented independently of the repair crate.

use aegis::aegis128x2::Aegis128X2;
use aes::cipher::{KeyIvInit, StreamCipher};
use anyhow::{Context, Result};
use coravel_pki::Credentials;
use coravel_protocol::node::{MaskCipher, RepairPlan};
use coravel_types::Slot;

/// The positions of two parties that share a mask.
pub type Pair = [usize; 2];

pub const PAIRS: [Pair; 6] = [[0, 2], [0, 3], [0, 4], [1, 3], [1, 4], [2, 4]];

/// Returns whether the output of the helper at `position` contains the mask of `pair`.
pub fn is_mask_on_link([first, second]: Pair, position: usize) -> bool {
    (first..second).contains(&position)
}

/// Returns the mask of `pair`, whose parties have `credentials`.
pub fn derive_mask(
    plan: &RepairPlan,
    cipher: Option<MaskCipher>,
    slots: [Slot; 5],
    pair: Pair,
    credentials: [&Credentials; 2],
) -> Result<Vec<u8>> {
    let [first, second] =
        credentials.map(|credentials| credentials.get_mask_secret().context("not a node"));
    let (first, second_key) = (first?, second?.get_public_key());
    let cluster = credentials[0].get_trust_anchor().get_cluster_id();
    let keys = [(pair[0], first.get_public_key()), (pair[1], second_key)];
    let mut material = first.compute_shared_secret(&second_key)?.to_vec();
    material.extend(postcard::to_stdvec(&(cluster, plan, slots, keys))?);
    let (geometry, slot) = (plan.segment.geometry, slots[4]);
    let mut mask = vec![0; geometry.get_projection_size(slot)];
    if cipher == Some(MaskCipher::Aegis128X2) {
        let key = blake3::derive_key("coravel 2 repair mask", &material);
        for (_, block) in geometry.locate_blocks(slot, 0..geometry.get_stripe_count()) {
            let nonce = (block.start as u128).to_le_bytes();
            Aegis128X2::<16>::new(key[..16].try_into()?, &nonce).stream(&mut mask[block]);
        }
    } else {
        let key = blake3::derive_key("coravel 1 repair mask", &material);
        ctr::Ctr64LE::<aes::Aes128>::new(key[..16].try_into()?, &Default::default())
            .apply_keystream(&mut mask);
    }
    Ok(mask)
}
