# Bug 553: a control character in a key broke XML responses

**Found by** a model tester. With U+0001 or U+FFFF in the key, boto3 could not parse the response of CreateMultipartUpload, and reported 500.

**Cause.** XML 1.0 cannot represent those characters, not even as references.

**Fix.** The responses that only repeat the request's key omit it then: CreateMultipartUpload, ListParts, CompleteMultipartUpload and DeleteObjects.

**Test.** `test_responses_omit_a_key_that_xml_cannot_represent` fails without the fix.

**A limit.** A listing must name the key, which `encoding-type=url` allows. Without that parameter it still has a character reference, which
strict parsers refuse. Encoding it unasked, or omitting it, would give other parsers a wrong key or an incomplete listing without an error.
Amazon S3 sends the same references, according to responses quoted in aws-sdk-php's issue 169 and riak_cs's pull request 1255. Refusing such keys would break clients that store them today.

Three alternatives were tried, with a proxy that rewrote the gateway's responses to `rclone lsf`. Today rclone lists the key `a\x01b` correctly, because it
repeats a listing that it cannot parse with `encoding-type=url`.

| Response | rclone |
|---|---|
| Encoded unasked, with `<EncodingType>url</EncodingType>` | Lists the wrong key `a%01b`, and exits 0 |
| 400 `InvalidArgument` | Fails |
| XML 1.1 | Fails |

**Test of the limit:** `test_listing_of_a_control_character_needs_encoding_type`.

A second model checked the argument, and that the test asserts the behaviour which the manual states.
