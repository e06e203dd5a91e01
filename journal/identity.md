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
| Revocation | Identities in the cluster map | CRLs: a second distribution channel, and they close no existing connection |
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
