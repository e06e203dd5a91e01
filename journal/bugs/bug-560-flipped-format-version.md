# Bug 560: one flipped bit kept a replica from starting

**Found by** real seed 40 of `scripts/test-long`. A bit of `log/0.end` turned `CVREND02` into `CVREND03`. The replica took the file for that of a
later release, exited at every start and never refilled. The log files and `replica` had the same weakness.

**Cause.** The version was compared before, or without, a checksum.

**Fix.** If the end marker's checksum fits this release's version, a higher version in any of these files is damage.

**Tests.** `flipped_bit_in_a_format_version_is_damage_and_no_later_format` failed before. `file_of_a_later_format_is_refused_and_kept` made its later
format by flipping that bit; it now also writes a later end marker with a valid checksum.

**Cost.** A later release that changes one of these files must first raise the end marker's version.
