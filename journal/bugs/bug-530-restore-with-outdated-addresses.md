# Bug 530: a restore with outdated `catalog_addresses` dropped a replacement host

**Found by** a model tester as a lead, and reproduced in the test. The restored catalog listed the replaced host, and not its successor.

**Cause.** A restore takes its hosts from the configuration, which a replacement does not change on the other hosts.

**Fix.** It refuses a configuration that omits a host of the backup and lists another with a lower number. It cannot simply use the backup's hosts,
because a restore may move to new ones.

**Test.** `restore_refuses_catalog_addresses_from_before_a_replacement` fails without the fix.

**Cost.** The rule assumes the runbook's numbering. To move to a lower number, restore with the backup's host listed, and then replace it.
