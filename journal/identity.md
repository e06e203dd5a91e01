# Identities and certificates

## Problem

Operators are untrusted, yet each must add its own nodes without the Trust. Repair masks are private
only if a node's X25519 key and its operator's slot cannot be relabelled, not even by the catalog (I2).

## Options

Nothing here is on a data path, so these were decided by argument and not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Format | X.509, verified by rustls-webpki | Raw public keys with our own signed statements: a smaller parser, but validity and path checks written by hand, and nothing that `openssl x509` can show |
| Confining an intermediate | Our check that the leaf's subject names its issuer (`Subject::get_issuer`) | X.509 name constraints: they restrict only the name types present, so the check would still be needed for the rest |
| Where the slot is | A separate `SlotGrant` | In the operator's certificate: a replacement enrols and starts its nodes before it has a slot, so every node would need a new chain at the moment that the rebuild should start |
| Who names the subject | The issuer. Only two public keys are copied from a request | The request: the Trust numbers operators at enrolment, and copying requested extensions is how a leaf becomes a CA |
| Revocation | Root-signed identities or keys in the cluster map | CRLs: a second distribution channel, and they close no existing connection |
| Files | One key file, one certificate file | One file per item: renewal would need several renames, and a crash between them leaves a mixed chain |

## Details that matter

- webpki treats the presented intermediates as a pool. The issuer must be taken from the verified path,
  not from the second certificate presented: otherwise an unrelated, valid `operator 2` certificate next
  to a leaf would vouch for it. `certificate_beside_the_signing_path_confers_nothing` covers this.
- The root key signs both certificates and grants. A grant starts with a text label, which is not DER.
- rcgen derives the default serial number from the public key. Renewal keeps the key, so serial numbers
  are random instead.
- Every party generates a mask key, although only a node's is certified. That keeps one key file format
  and one kind of request.

## Limits

- A request does not prove possession of the mask key, so a node can register another's public key. I6
  makes that harmless by binding positions and keys into each mask.
- Renewal keeps the keys. A compromised key is replaced by revoking the identity and enrolling a new index.
- The root key cannot be rotated: the cluster ID is derived from it.
- `Authority` is stateless. Its caller must not reuse a number or grant one operator two slots.

## Revocations that last

A restore undid revocations, and a disclosed administrator key could revoke everyone and could not be revoked.

| Option | Outcome |
|---|---|
| Each process keeps the union of all maps | Rejected. One flipped bit in one replica, or a stolen catalog key, would revoke a party for good in every process that read that map. A catalog also could not take revocations back from untrusted nodes |
| The root key signs each revocation | Chosen. Any process can return one, and an administrator's key has no power over them. The cost: `revoke` needs `root_dir` |
| Serial numbers instead of public keys | Rejected. Renewal keeps the key, so one disclosed key has many certificates |

- Unsigned revocations of version 1 cannot be told from forged ones. No later catalog adds any, so a process
  makes those of its first map permanent, and applies later ones only while they are listed.
- `revoke` connects with a key that it certifies on the spot. With the stored key, revoking that key closes
  the connection before the reply.
- Version 1 revoked an access key by removing it, which leaves no tombstone. A gateway therefore records
  which keys existed at the upgrade, and revokes any other that an older backup brings. Checked on a cluster
  written by 0.1.0: the key got 403 on both gateways after the upgrade, and after restoring an earlier backup.
- That rule also revoked a key that 0.1.0 created after a rollback. Nothing in the list tells the two apart but
  the key's creation time, so a gateway records when it saw the upgrade and exempts later keys. The exemption is
  wrong only for a key that was created under a clock later than that, revoked by 0.1.0, and restored.

### The check before a revocation

The check was one request and the revocation another, so three concurrent commands all passed. It also counted
a voter whose key had just been revoked, and ignored a replaced host that still voted.

- The check now carries the signed revocation, and the leader observes the cluster under the lock of the map.
  A new command would have needed a feature level, and left the race until `upgrade finalize`. An earlier leader
  skips the new field, so the command always repeats the revocation without a check.
- The leader does not know its peers' keys. It applies the map's revocations to its connections, and counts the
  voters that answer a heartbeat sent after that. This costs one heartbeat, or an election timeout if a voter is down.
- A refusal of the second check leaves the leader with a valid signature that it did not use. The catalog is
  trusted for availability, and the unsigned first check keeps this to races.

## S3 secrets out of the keyring's reach

SigV4 needs the secret itself, so a hash will not do. All gateways need a second key that no backup has.

| Option | Why not, or why |
|---|---|
| Another shared file | It would be backed up beside the keyring, and every hospital must distribute it before upgrading |
| Store that key as a segment on the operators | The strongest, and nothing to operate. But a hidden object shows in every count, quota and salvage, and authentication would need four operators |
| Derive it from the catalog hosts' keys | The catalog is not trusted for secrecy |
| Seal for each gateway's own key | The first design. It upgrades by itself, but fails `lost_gateway_is_replaced_from_the_backup`: the successor of a hospital's only gateway has nobody to get the secrets from |
| Derive it from the authority's key, and deliver it in gateway certificates | Alone it needs every certificate reissued at once, and breaks when the authority's key changes |
| The last two together | Chosen. The authority's key with the keyring already gave everything, so no new party gains access |

### A list that only grew

Every gateway certificate stayed a recipient until it expired, at 3.5 KB each. After 297 within a year the
setting exceeded 1 MiB, and a revocation, which rewrites it, failed.

| Option | Outcome |
|---|---|
| One entry per identity | Rejected. Two running processes with one identity and different keys would replace each other twice a second |
| One entry per key, the last to arrive | Rejected. A gateway that has not reloaded its certificate yet would undo the renewal |
| One entry per key, the last issued, and at most 100 | Chosen. More than 100 *running* gateways of one hospital would evict each other continually; the whole design has 40 |
| Reserve space for revocations | Rejected. It needs a bound on every part, also in documents that are already stored. Removing a key frees more than its ID takes, so a revocation that does not reseal always fits |

Revoked IDs stay for good, at 23 bytes each: about 25,000 fit beside 100 recipients.

### The derived key of a replaced authority

After the documented rotation, a disclosed gateway still opened new secrets: the other gateways' earlier
certificates stayed listed, and with them the key that the old authority derives. Replacing predecessors is not
enough, because a gateway may be stopped or not renewed yet.

| Option | Outcome |
|---|---|
| Retire the derived key when one of its gateways is revoked | Rejected. Every lost gateway would then need a new authority key, or the next one takes the access keys with it |
| Seal for the newest authority's derived key only | Rejected. Secrecy would depend on the order of two certificates' times |
| Seal for no derived key while two authorities are listed | Chosen. It has no state and no clock. Until the last old certificate is renewed, revoked or expired, a new gateway needs a running one |

A gateway of the previous release seals for every listed key, so the rotation needs upgraded gateways.

## The keyring's first backup

Making `keyring create` write a backup puts it on the same disk and asks nobody to move it. Refusing every
keyring without a mark would stop existing gateways. So a new keyring carries a mark until `keyring backup`
removes it. The first version exempted a loopback gateway whose file was not the created one, so a `mv` counted
as a backup, and it accepted a backup on the same disk. Now nothing is exempt, and a backup needs another file system
that is not a tmpfs, or `--allow-local-copy`. A file cut between two keys was valid TOML. A new field would have stopped
a gateway that is rolled back, so the key count is a comment.
A rotation needed no change: `activate-key` already requires a backup with the key.

## A gateway with an outdated keyring

It was ready, and failed every object that a newer key had sealed.

| Option | Outcome |
|---|---|
| Not ready after it meets an unknown key | Rejected. It is ready until a client has failed, and one object under a lost key takes every gateway out of service |
| Seal the access keys again after a rotation | Rejected. Such a gateway could not authenticate a request, even for an older object |
| One setting that names the newest key | Rejected. If that key is lost, no gateway can tell whether it may replace the setting |
| A marker for each superseded key | Chosen. It is written once, costs a gateway two queries a second, and a further rotation ends the effect of a lost key |

It does not detect two gateways that each activate a different key without the other's.
