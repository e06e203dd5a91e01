# Bug 87: behind HAProxy, the request after an early refusal failed

**Found by:** a model tester of the S3 interface (`s3/early_refusal_desynchronizes_proxy_connection`).

**Symptom:** after a PUT got 412 before its body, boto3's next request got 400 or 501, or hung.

**Cause:** a client that is refused before `100 Continue` omits the body. HAProxy dropped the gateway's `Connection: close`,
and discarded the next request as that body.

**Fix:** such a refusal has neither `Content-Length` nor chunks, so the end of the connection ends it, and HAProxy with its
defaults closes the client's connection too. Sending `100 Continue` and draining was rejected: refused requests would upload
whole bodies.

**Failed attempt:** hyper omits the length only for HTTP/1.0, and `test_large_xml_bodies_are_charged_to_their_key` failed on
that version. `InterimStream` now replaces the first eight bytes with `HTTP/1.1`.

**Tests:** `test_refusal_before_100_continue_ends_with_the_connection` fails on 0.3.0. The script passes with HAProxy 2.6; no
other proxy was run.

**Cost:** a client that cannot read a body without a length gets the status but not the error's XML.

**That cost, removed.** The AWS Common Runtime is such a client (`crt_client_loses_refusal_body`). It does not wait for `100 Continue`, and only a client that
withholds its body can desynchronize a proxy. So the length is now omitted only if no byte has followed the header, in hyper's input or in the socket.
The first version compared the input's last bytes with an empty line. A second model found that every `aws-chunked` body ends with one, so the stream now follows the header to its end.
Polling the body would have told the same, but makes hyper send `100 Continue`. Choosing by `User-Agent` would miss programs that set their own.
Test: `test_refusal_has_a_length_if_the_client_does_not_wait_for_100_continue`.
