# Whole seconds in listings

**Problem.** `aws s3 sync` between buckets skips an object of equal size unless the source's listed date is after the destination's.
It therefore misses an overwrite in the second of its last copy. A model tester proposed to list milliseconds, as MinIO does.

**Experiment.** One line of `operations/list.rs` listed the stored milliseconds. Headers and conditions kept whole seconds.
Each column is one run of aws-cli 2.36.47 against a local cluster. The overwrites and edits have the size of the old content.

| Case | 0.6.0, whole seconds | Milliseconds |
|---|---|---|
| PUT, copy and overwrite of 10 keys without a pause, then a sync between prefixes: overwrites copied | 1 | **10** |
| 10 files, each edited between its read and its PUT, then a sync from the directory: edits uploaded | **10** | 0 |
| Three syncs of 20 unchanged objects to a directory, with `--exact-timestamps`: downloads | **20, 0, 0** | 20, 20, 20 |
| The same without that option | 20, 0, 0 | 20, 0, 0 |
| Objects whose listed date equals that of HEAD, of 20 | **20** | 0 |

- aws-cli truncates a downloaded file's mtime to seconds, and `--exact-timestamps` compares it with the listed date for equality.
  A mirror needs that option: without it, the sync to a directory missed an overwrite of equal size with both formats.
- A truncated date makes a file that was edited in the second of the commit newer than its object. Milliseconds remove that margin,
  so they replace one missed update with another.

rclone, mc and s3cmd were not run with milliseconds.

**Choice.** Whole seconds stay, because milliseconds break two uses that work on 0.6.0. `test_aws_cli` fails with milliseconds.
The missed overwrite remains a limit of P2.

Milliseconds only for a version that shares its predecessor's second would not help: the overwrite shares its second with the *copy*,
and its predecessor can be of any age.
