# Bug 111: F3 had no test with full segments and default settings

**Found by:** a model checker of the previous release. `repairs_of_default_stripes_survive_paused_helpers` measured 4,195 KiB per repair against a limit of 1,024.

**Cause:** a target holds the whole projection, rounded up to a huge page, and each helper about 0.5 MiB. That test raises `max_buffer_bytes` to 4 GB.

**Not fixed:** the limit needs streaming at all five parties, which was not attempted. The projection of 1 MiB alone reaches it, and the target
writes nothing before it has verified the digest. The test keeps its limit and workload. It first ended at the first excess, of any size. It now runs every
scenario, fails above 4.5 MiB, and only its last assertion, of 1 MiB, is expected to fail.

**Reduced:** that ceiling was raised to 5.2 MiB after a run took 4,626 KiB, and is back. A buffer below 2 MiB now uses small pages, which lowered the
peak from 4,537 to 2,995 KiB (one run each). A direct transfer of 0.6 to 1.25 MiB can now be split into several device requests; that was not measured.

**New test:** `full_segments_with_default_settings_survive_paused_helpers` (long) restores 189 segments of 16 MiB through a pause of 30 s. Only the rate ceiling that
holds repairs in flight is not a default repair setting. Its first complete run failed the existing limit of 256 MiB per node, with 296 MiB: a projection
of just over 4 MiB took three huge pages. The part of a buffer beyond its last whole huge page now uses small pages, and the test passed with 216 MiB
(one run each). The effect on speed was not measured.
It does not show 20,000 full segments at once, which are 480 GB.
