# The CPU cost of a rebuild, and its effect on reads

Unless stated, figures are from 8 vCPUs of a Zen 5 whose other 24 were compiling: 12 nodes, 4 gateways, tmpfs with huge pages,
100 objects of 60 MB. Equal runs differ by 10%. Costs are CPU-seconds per restored GB.

## Cache misses under the masks

A helper's checksum was the first pass over a block that a disk thread had read a megabyte earlier, so it ran at the speed of
DRAM. The target's copy into its record missed in the same way. XOR commutes, so the masks now go first, and their kernel prefetches
the block that the next pass needs. Checksum and term then run per block of 64 KiB, not per message.
