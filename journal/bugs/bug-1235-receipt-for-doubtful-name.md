# Bug 1235: a receipt was complete for a directory marker, or for mistyped names

**Found by** model testers. `object erase s3://scans/patient1/` erased only the empty marker. A key file with trailing spaces got a complete receipt with
`--receipt-only`, which the first error had advised.

**Cause.** Only unmatched names were checked for keys under them, and `--receipt-only` accepted any other unmatched name.

**Fix.** Every selected name is checked for unselected keys under it, also in a dry run. An unmatched name needs `--exact-names`. Because the error advises that option,
it still refuses a name that matches without its spaces, quotes or separators.

**Test.** `test_directory_marker_does_not_pass_for_the_keys_under_it`, `test_doubtful_selection_erases_nothing`.

**Cost.** Two more queries per selected key. A receipt later than 2 days after the grace period needs the option.
