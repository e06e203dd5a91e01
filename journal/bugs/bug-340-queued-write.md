# Bug 340: a write that was abandoned in a proxy's queue undid a newer one

**Found by** a model that read the code. Through HAProxy 2.6 with `maxconn 1`, PUTs of 10 bytes, 60 kB and 1 MB that their client
had given up each undid its next write. With `option abortonclose` none did, with or without `timeout queue`, but that is [only a race](bug-714-abortonclose.md).

**Cause.** A gateway dates a request by its arrival, and the proxy keeps its own connection open.

**Fix.** [The earlier argument](../leads-ordering.md) compared the clocks of two clients. The dates of one client are comparable.
From feature level 5 a key stores the last client's signed date, and the catalog refuses a mutation that this client signed
earlier by more than its transfer took. That covers PUT, copy, completion, DELETE and tags.

| Rejected | Why |
|---|---|
| Refuse by the age on the gateway's clock | A client that is 5 minutes slow could overwrite nothing that is under 5 minutes old |
| Compare the dates of all clients | The same, for whatever another client wrote: a consumer could not delete what it has just read |
| A header with the proxy's time | It needs the proxy's configuration, as `abortonclose` does |

**Tests:** `mutation_undoes_none_that_its_signer_signed_after_its_deadline`, which shows the old outcome at level 4, and
`test_queued_writes.py`, whose three refusals fail on 0.4.0.

**Cost.** About 12 bytes per object and marker, from which the catalog can tell which keys share a writer. Hosts that share an access key,
an address and their software count as one client, and the slower one gets 503 for the other's recent keys. Bugs [451](bug-451-corrected-client-clock.md) and
[452](bug-452-tags-replace-signed-date.md) followed.

**Second fix.** In 0.5.0 only objects and tags had dates. From feature level 6, parts, uploads, buckets and settings have them too.

| Queued request | What it undid |
|---|---|
| UploadPart | A confirmed part of that number, so the completion got `InvalidPart` |
| Abort, completion | Confirmed parts that it did not list |
| DeleteBucket | Uploads with their parts, CORS rules, or a later CreateBucket. Never an object |
| CreateBucket; a change of CORS rules | A later deletion; a later change |

`queued_mutation_discards_no_part_that_its_signer_signed_later` and `queued_bucket_operation_undoes_none_that_its_signer_signed_later` show each
old outcome at level 5. All four cases of `test_request_that_was_signed_before_a_newer_part_is_refused` fail on 0.5.0.
It costs about 12 bytes per part and upload, and a marker per client and changed bucket or setting. The 503 for a shared or corrected clock now covers these requests.

**Open.** The newer write is from another client, is presigned, or is signed under 2 s later. For another client the earlier argument
holds: no gateway can tell. **Expected failure:** `queued_write_of_another_client`.
