# Bug 1262: the dates of ListObjectVersions selected other versions

**Found by** model testers, in plain use. `object restore --to` a listed date restored the preceding version or deleted the key, rclone exported 2 of 5
versions of one second, and point-in-time copies omitted undeleted files.

**Cause.** The listing had the date since which a version was current, truncated to seconds.

**Fix.** It has the date of the write, in milliseconds, and `--to` without a fraction includes its second. See [the design](../version-dates.md).

**Tests.** tests/s3/test_version_dates.py, with aws-cli, mc and rclone.
