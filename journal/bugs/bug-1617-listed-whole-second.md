# Bug 1617: `object restore --to` a listed date of .000 restored a later version

**Found by** a model tester. aws-cli prints such a date without its fraction.

**Cause.** A time without a fraction includes its whole second.

**Fix.** ListObjectVersions shows that date as .001. Versions of a key are 2 ms apart, so it selects the same one. The manual also no longer says that `Last-Modified` selects every version, or that mc
accepts a listed date: mc compares strictly.

**Test.** `listed_date_of_a_version_always_has_a_fraction`.
