# Joining and renewal

## Problem

By the manual, a node took seven commands on two machines and an edit, about 6,700 steps for 950 machines with
one disk each. Three of them recurred every year. Nothing here is on a data path, so the options were decided by
argument.

## Who signs

| Option | Outcome |
|---|---|
| The catalog issues certificates | Rejected. It would need the operators' keys, and could then obtain every slot |
| The token is a delegated CA key, so no service runs | Rejected. Nothing can make it single-use, a private key travels, and the previous release refuses a third certificate in a chain |
| Requests wait in the catalog, and a timer on the administration machine signs them | Rejected. It opens the catalog to callers without a certificate, and the catalog's own hosts cannot join through it |
| An issuer per party, beside its key | Chosen. The trust model stays, and neither the catalog nor the transport changes, so it needs no feature level. The cost is a key on a networked machine; the manual commands remain for a party that refuses that |

The transport requires a certificate at both ends, so the issuer has a protocol of its own: one request over
tokio-rustls. A token pins the authority's key and not the root, because a joining machine knows no revocations, and a
replaced authority key still leads to the root.

## No issuer for the Trust

Commit be71e9e also had an issuer for catalog hosts and a signer for standbys, both with the root key on a networked machine.
Whoever takes that machine can enrol four operators, grant each a slot and let repair fill them. Five certificates a year do not
justify that, so an issuer refuses the root key.

## Where a process finds its issuer

be71e9e had a key `issuer_address`. Releases 0.6.0 and 0.7.0 refuse unknown keys, so a machine that had joined could not roll
back, and `join` had to edit existing files and ask for a restart. The address is now a file beside the key, which older releases
ignore and which a process reads when a renewal is due.

## Details that matter

- "Single-use" binds a token to the first set of keys, and does not delete it. Otherwise a lost reply would cost a token,
  and `join` could not be repeated. Eight concurrent joins with one token admit one machine.
- A renewal needs a certificate of the issuer's *current* key. Accepting any valid chain would let the holder of a disclosed
  authority key exchange forged certificates for ones that outlast its revocation.
- The issuer refuses while it cannot read the revocations. A last third of four months makes that cheap.
- The lowest unused index is taken from the records *and* the map. With the records deleted, a test still gets
  no registered index twice. The map has no gateways, so their tokens name the index.
- Release 0.8.0 certified any named index, so a mistyped one gave two gateways one identity. The records alone miss a gateway
  that is older than the issuer, so the issuer also reads that identity's process record. `--reuse-index` is stored as a reserved
  index, because 0.8.0 refuses a new field in `machines.toml`.
- A new disk could take a token, which is two commands on two machines. It takes an existing node's key instead. That
  key can then create identities which its own revocation does not cover, so they are bounded and listed by machine.
- `host` defaults to the advertised name. The kernel's host name would make every operator's `store0` one machine.
- The units had `ProtectSystem=strict` with read-only credentials, which a renewal must write.
- A wrong guess: that `/etc/coravel` is always public. Without the package, the first command that stores a key creates
  it with mode 0700, and no service could read its file.

## Not done

Renewal keeps the keys. A new mask key would have to change during chains in flight.
