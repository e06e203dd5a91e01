# Bug 1455: under a lasting overload, every large read waited 25 s

**Found by** an open loop at five times a gateway's capacity. With a client timeout of 20 s, goodput fell to 38%.

**Cause.** The queue admitted a transfer whenever it could start within 25 s, which suits a burst, and never shortened.

**Fix.** After 256 refusals without a pause, the queue is kept short ([the measurements](../admission.md#large-reads)).

**Test.** `lasting_overload_of_transfers_has_a_short_queue_and_fixed_threads_have_no_refusal`.
