# Bug 881: after a restore, deleted segments attracted a group's live data

**Found by** a model tester, in the unreleased fix of [bug 786](bug-786-restore-after-deletions-shares-host.md). A node kept the deleted segments of groups that it had given away.
After a restore it got those groups back, and went from 75% to 94% full. A later restart of the node moved groups again.

**Cause.** The registration counted all stored segments, and placement compared that with the live count. A move to a holder checked no space.

**Fix.** The node counts only live segments. It still lists a group without any, with the count 0, which keeps other slots off its host and moves nothing to the node.
A holder gets a group only if the part that it lacks fits. The format is unchanged.

**Tests.** `registration_counts_no_deleted_segment` and `holder_gets_a_partly_stored_group_only_if_the_rest_fits` fail without the fix.

**Costs.** The registration waits for the verdicts of those groups. If the query fails, the count is 0 until the next attempt, within 10 s.

**Limit.** A node of 0.5.0 counts all segments, and a running node does not recount a listed group after later deletions.
Expected failure: `outdated_segment_count_moves_no_group_to_a_full_holder`; the catalog cannot distinguish the two causes. No fix was tried: a recount would change the cluster map after deletions
in any listed group, for as long as the node keeps it.
