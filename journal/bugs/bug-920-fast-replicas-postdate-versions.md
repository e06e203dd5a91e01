# Bug 920: two fast replicas dated a correct gateway's versions in the future

**Found by** a model tester, in the unreleased fix of [bug 822](bug-822-slow-gateway-backdates-overwrite.md). `aws s3 sync` then skipped edits of equal size.

**Cause.** Two replicas set the lower bound against the gateway, its client and three replicas.

**Result.** That fix was undone.

**Test.** `two_fast_replicas_date_no_version_after_the_wall_clock`.
