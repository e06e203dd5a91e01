# Segment format and sealed metadata

The result is specified in `docs/reference/format.md`. These options were compared by reasoning; only the
chosen ones were built. Times are from the `stripe` benchmark on a busy machine.

## The key stripe has a tag

**Problem.** With a purely random key stripe, a wrong key block yields a wrong key and every data
stripe then fails. The reader cannot tell whether a key block, a data block or its choice of hospital
key is wrong, and must search their product on 256 KiB stripes.

| Option | Drawback |
|---|---|
| Test each candidate key on the record stripe | needs a second range from each node before the first byte |
| A key check and a key ID in the manifest | more bytes per segment in the catalog; salvage has no manifest |
| **The last 16 bytes of the key stripe are further HKDF output** | 16 fewer random bytes; one HKDF per key tried |

A wrong key block is now found within 2 KiB, and a decoder that exists has the right key, so it can
be shared and cached. The tag could have taken the place of hidden random bits. A GF(2) rank test
gives the adversary the tag's whole symbol as well as three projections: one 512-bit symbol remains
undetermined at 8 columns, and none at 7.

A missing hospital key and a corrupt key stripe give the same error. A gateway opens the manifest
first, and that error names the missing key.

Creating an encoder and encoding the key stripe takes 18 us, and recovering the key 8 to 9 us.

## A valid tag does not clear a source

The decoder reads one bin per grid symbol, so a change to one of the few redundant bins has no effect
and is not detected. To name wrong slots, `recover_stripe` encodes the authenticated grid again and
compares whole blocks.

## The record's size is fixed before its content

The geometry is associated data of the first stripe and includes the record's column count, but the
ETag, the checksum and the start index are known only later. `compute_max_size` reserves 128 bytes
for them. The smallest stripe holds 2,032 bytes, so the reserve rarely adds a column.

## Manifests use GCM-SIV and store no nonce

A random 96-bit nonce under one key is safe for only about 2^32 seals, and takes 12 bytes per object.
A key derived from the version ID removes both. With plain GCM and a fixed nonce, however, a retry
that sealed one version with other segments would repeat a nonce. GCM-SIV tolerates that. Opening a
manifest takes 2.6 us.

The segment list is bound by a keyed 16-byte tag instead of a 32-byte hash, and part sizes are
run-length encoded. An eight-part object with a CRC32 has 72 bytes of sealed attributes.

## No copy before sealing

`seal_out_of_place_scatter` in aws-lc-rs encrypts the caller's plaintext and a static run of zeros
into a per-thread grid buffer. Padding therefore never comes from a reused buffer.

## Checks

A Python implementation written separately from the Rust code, on the `cryptography` and `blake3`
packages, produced the known answers in `vectors.rs`; they matched at the first run. Three planted
faults each failed the tests: a constant nonce, a key stripe of zeros, and a term filter that loses
its state between tiles.
