# Quotas

One hospital could fill the capacity that all share.

## What counts

Bytes are counted where a segment enters and leaves the live index, so versions and parts need no rule of their own. Data in its
grace period counts: otherwise a loop of writes and deletions fills the cluster within its quota. be71e9e ended grace periods
early on a full cluster instead, which lets ransomware's overwrites destroy the originals.

The charge comes from the segment's geometry, not from `data_size`. Empty objects then count too, and the figure follows the
space on the nodes.

## Existing data

| Option | Result |
|---|---|
| Count everything in `finalize` | Every read waits for a scan of all segments |
| Count only new data | A deletion of old data cannot be subtracted, and the figure is wrong for good |
| **A scan in logged steps of 2,048 rows, with its cursor in the header** | A change is counted if the scan has passed its key, and otherwise found by the scan |

At eight steps per poll and four polls a second, 100 million segments take about 25 minutes (extrapolated). The count is a lower
bound meanwhile, so the quota is enforced from the start.

## The status code

Amazon S3 has no quota, and SDKs retry 5xx, which would send each refused body several times. So the answer is 403.
