# A read waited for eight uploads of each node on its disk

**Found by** sampling `/proc/diskstats` during the main job on a disk whose writes had slowed to 460 MB/s. A read spent 70 to 300 ms in the device, beside up to 96 writes.

**Cause.** The scheduler limited uploads by count: eight, of up to 10 MiB each. Order in the node cannot help a read once those are in the device's queue. On a hard disk they take 250 ms and more.

**Fix.** While gateways read, a window limits the uploads' bytes at the device to what queues for 15 ms ([saturated-disks.md](../saturated-disks.md)).

**Tests.** `read_waits_for_few_of_the_uploads_that_saturate_a_device` and `uploads_yield_to_reads_when_a_shared_device_slows_down`.
