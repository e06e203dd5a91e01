# The long tests of release 0.5.0 on a saturated machine

All runs shared 32 cores with other work, at load averages of 60 to 540. The test of 996 nodes was not run.

**Real seeds** 1 to 200 and 7200003 ran on 827749e, and 197 passed. The other four passed once each on a later build.

| Seed | Failure | Cause |
|---|---|---|
| 40 | A replica kept exiting | [Bug 560](bugs/bug-560-flipped-format-version.md) |
| 61, 63 | A requested scrub took over 60 s | Inferred: its background threads lacked CPU time, at a load above 300. The nodes that finished took 45 to 61 s |
| 123 | A node did not start | Its metrics port was in use |

**Ignored tests.** Two did not pass. The others passed once each, and `repairs_of_default_stripes_survive_paused_helpers` failed as expected.

| Test | Result |
|---|---|
| `twenty_thousand_repairs_survive_paused_helpers` | In three runs, at most 3,348 of 21,000 repairs were held after 60 s. Release 0.4.0 failed in the same way, with 540 |
| `five_thousand_repairs_per_target_survive_paused_helpers` | One run held only 20,986. One met [bug 566](bugs/bug-566-stress-test-counter.md). One restored 11,294 in the 60 s of a pause, and was still progressing |

[Later runs](long-tests-0.6.md) were on an idle machine. By the code, the first step fails if a batch waits 10 s for its first block: demoted segments then get one more
batch only for each that ends ([bug 303](bugs/bug-303-saturated-disks-stop-repair.md)), and under the tests' ceiling of 1 byte a second none ends.
That is [bug 850](bugs/bug-850-demoted-batches-under-a-rate-limit.md).
