# Bug 3: an empty PUT got no `100 Continue`

**Found by:** a model tester of the S3 interface (`s3/missing_100_continue_acknowledges_failed_put`,
`s3/missing_100_continue_loses_moved_files`).

**Symptom:** behind HAProxy, `aws s3 mv` exited with 0 and deleted local studies whose PUT had failed with their gateway.

**Cause:** hyper ignores `Expect` for an empty body. botocore keeps a status line that arrives instead of `100 Continue`, and
reports it for the connection's next PUT. The gateway's workaround, `Connection: close`, is hop-by-hop, and HAProxy drops it.

**Fix:** `InterimStream`, between hyper and TLS, writes `100 Continue` when hyper flushes. hyper's buffer is empty then, so
the line cannot enter a pipelined response. The connection now stays open.

**Tests:** `test_empty_put_gets_100_continue` and `test_100_continue_follows_the_whole_previous_response`, over HTTP and
HTTPS. They fail on 0.3.0. Both scripts pass.

**Cost:** none. A gateway that is not upgraded yet still has the bug.
