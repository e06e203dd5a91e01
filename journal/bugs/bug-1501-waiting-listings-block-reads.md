# Bug 1501: listings that waited for an index blocked their access key's other reads

**Found by** a model tester, who sent 150 listings to a gateway with two threads during a scan. Reads of another bucket got `SlowDown` after 10 s.

**Cause.** A waiting listing kept its weight in the read queue. While the index file was being opened and verified, each one also blocked a thread.

**Fix.** A listing has no weight while it waits for the shared update, and only that update opens the file. The weight returns without a new admission, because a refusal
could then only abort a response that has started.

The tester's script still failed after that, for a second cause. The scan chose as many parallel pages as took 5 s, and a read's two queries each waited behind them on the
same link, for 5.4 to 10 s in all. A round now aims at 0.5 s, so a slow link carries one page at a time.

**Tests.** `round_stays_short_on_a_slow_link`, `test_waiting_listings_do_not_block_other_reads` and `test_listings_that_wait_for_the_index_file_do_not_block_other_reads`.
