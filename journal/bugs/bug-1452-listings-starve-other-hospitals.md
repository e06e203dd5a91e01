# Bug 1452: one hospital's listings delayed every other request of the leader

**Found by** a flood of 512 concurrent ListObjectVersions. Another hospital's GETs had a p99 of 350 to 620 ms.

**Cause.** A party could run 48 scans on threads of their own, which the kernel schedules like those of Raft and of the other hospitals.

**Fix.** A hospital's scans run on at most half of the CPUs ([the measurements](../hospital-floods.md#listings)).

**Test.** `backlog_of_one_hospital_does_not_delay_the_query_of_another`.
