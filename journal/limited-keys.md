# Limited access keys

One write key could destroy a hospital's archive, so keys now have prefixes, an expiry, an append right and a
separate right to configure buckets.

## Older gateways

All keys are one JSON document, which every gateway rewrites when it seals the secrets for a new gateway. Releases 0.6.0
and 0.7.0 ignore unknown fields and drop them in that rewrite.

| Option | Result on an older gateway |
|---|---|
| New fields beside the two lists of buckets | Ignores the limits: a wider key |
| Empty lists and a new field (be71e9e) | Narrower, but its next rewrite removes the rights for good, so creation must wait for the feature level |
| A new document version | Cannot authenticate any key |
| **The grants as one JSON text in `read_buckets`** | No bucket has that name, so it grants nothing, and the rewrite preserves it. Needs no feature level, and survives a roll-back |

## Append

The gateway adds `If-None-Match: *`, so the catalog decides at the commit, and two appending writers cannot both succeed.
be71e9e let an append key add versions to an existing key. That still replaces what every application reads, so it is refused.

## The cap on retention

A retained version cannot be deleted by anyone, so a stolen key could fill shared capacity for good. The cap is per key and
defaults to zero: a default long enough for medical records (30 years) would cap nothing that matters.

A legal hold has no end, and in 0.8.0 an append key could set one with a header of its upload. That now needs the write right,
like PutObjectLegalHold. Counting a hold against the cap was rejected: 0.8.0 documents that a write key sets holds, and unlike
a compliance retention, a hold can be released by the hospital.

## Deleting a configured bucket

In 0.8.0 a write key could delete an empty bucket with a default retention, and create it again without one. Later uploads
succeeded, unprotected.

| Option | Result |
|---|---|
| DeleteBucket always needs `configure` | Breaks every program that removes its own scratch buckets, for no gain |
| Keep the configuration for the next bucket of that name | Differs from S3, and Object Lock could never be removed |
| The gateway reads the configuration, then deletes | A change with an earlier ticket can commit between the two. Used below level 9 only |
| **The catalog refuses unless every setting is on the gateway's list of ignored ones** | Atomic, and a new kind of setting is protected by default |

Suspended versioning and the public access flags protect nothing, and the write right covers CORS rules, so these do not count.
Sealed names count only on a gateway that does not seal new buckets. On one that does, programs can still remove their scratch buckets,
and asking for a plain bucket needs `configure` instead.

## XML

The former check listed the elements whose unknown children s3s skips, so each new document was unchecked by default.
be71e9e forgot its lock and lifecycle documents: `<rule>` removed a default retention, and `<Filter>tmp/</Filter>` expired a
whole bucket. `http/schema.rs` now describes every accepted document, and refuses everything else.
