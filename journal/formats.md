# Formats that can change

Release 0.1.0 stored the catalog's rows, commands and Raft records as positional postcard of the types
that the code works with. Any added field made old data unreadable, and most of the planned fixes add one.

## The encoding

| Option | Result |
|---|---|
| Postcard with one enum variant per version | A copy of a type for every added field, and an older reader cannot skip one. Not built |
| MessagePack or CBOR through serde, with field names | The names are repeated in every row, and a rename changes the format. Not built for rows |
| **minicbor, with a number per field** | Rows about as small as postcard's. Fields can be renamed, added and skipped |

`metadata_scale` with 100,000 objects, on tmpfs, one run each. Bytes of database per object, at 879daba
and at 16832c3, which is before the page checksums:

| Layout | Postcard | minicbor | Change |
|---|---|---|---|
| 4 segments, as loaded | 1,209 | 1,344 | +11% |
| 4 segments, after an import | 761 | 840 | +10% |
| 1 segment, as loaded | 702 | 765 | +9% |
| 1 segment, after an import | 474 | 515 | +9% |

A struct is a CBOR array, so the numbers themselves cost nothing. The growth is one header per struct and
byte string, and integers that grow in steps of 1, 2, 3, 5 and 9 bytes. A listing reads only field 0 of an
object's row: skipping the other fields would walk up to 131,072 segment keys.

openraft's types have only serde, so a log entry is CBOR with names. That is about 70 bytes for each
entry, which is a whole batch. A known answer fails if an update of openraft renames a field.

## Old commands

After the full stop, the replicas have different checkpoints and different logs, and an uncommitted entry
may still commit. So one replica upgrades the rows that a command wrote, while another upgrades first and
then applies that command. Both must get the same bytes.

| Option | Result |
|---|---|
| Require a clean stop with equal positions | Needs operator action, and does not help an archive, which is a snapshot and a log |
| Keep the whole version 1 state machine | A second copy of every handler. Not built |
| Convert old commands into current ones when they are read | Correct only until someone changes a handler, which placement did at once |
| **Keep them marked as version 1, and test the shared handlers against a recording** | Only the cluster commands needed a copy |

The recording is about 1,300 seeded commands of every kind with six snapshots, made by 879daba. The test
upgrades at each snapshot, replays the rest and compares all rows. It failed on both planted faults: a
field removed from a frozen type, and another value for the marker horizon in the live handler. It cannot
see a change in a branch that the recording does not reach, such as a limit. The cluster test starts replicas
whose checkpoints are at commit indexes 21, 21, 45, 50 and 53. With a planted change to the header in each
version 1 command, it fails on the state hash.

## Old files

Rewriting logs and archives would need a commit point across several files, and write access to backups.
Instead each record states its version. The prefix `82 00` is the number 2 as an overlong varint, which
postcard never writes, so it cannot start a version 1 record.

That leaves the state file. Its export is piped into the ordinary snapshot import, which converts rows
and renames a new file over the old one. Backups and archives take the same path, and the page checksums and
the state hash needed no migration code of their own.

| Check | Result |
|---|---|
| SIGKILL, injected by strace, at each write, sync, truncation, rename and unlink of two upgrades | 263 kills; each reopened with the same export |
| 0.1.0 under load, SIGKILL of all 18 processes, then `dev up` of this release | Writable after 1.4 s; all 869 acknowledged objects read back |
| 300,000 objects of 4 segments; dev profile, tmpfs, load average 80 on 32 cores | 4.7 to 5.0 s in three runs, with the check of every old page |

The first cluster fixture was meant to end in an uncommitted `node mark-in`. The three logs had equal
sizes: the command reads the map first, which needs a quorum, so nothing was appended. It now ends in a
revocation. Its certificates were issued under faketime, so that they are valid on a machine whose clock is earlier.

## The segment format version

It is a field of `Geometry`, which already travels in the descriptor, the catalog row and the projection
header, and reaches the cipher. A field in each of those types would have allowed them to disagree.
The segment list tag hashed `ManifestSegment` through serde, so an added field would have invalidated
every stored manifest. It now lists its inputs.

## Two rules that were false

The module said that an unknown variant is an error, and that any field can be added with a default. minicbor's derive
turns an unknown variant inside an `Option` into `None`, so a map delta with a new kind of revocation could lose its
membership. It also writes `null` for a skipped field number, which `#[cbor(default)]` rejects. The three optional fields that
contain an enum now use `decode_strictly`, and a new field takes the highest number. Nothing enforces either rule for a new field.

The mask label was the serde encoding of the live plan, so an added field would have broken chains that mix releases. It is now
built from primitive fields, and a test has a known answer from the code of 0.2.0.
