# Bug 260: unknown XML elements were skipped

**Found by:** a model tester of clients (`s3-mismatches`).

**Symptom:** PutObjectTagging with `<tag>` got 200, and erased the tags. DeleteObjects got 200, and left a key.

**Cause:** s3s skips unknown children of a root element and of a list, in CompleteMultipartUpload too.

**Fix:** the gateway checks those children, and answers `MalformedXML`.

**Tests:** `test_unknown_xml_elements_are_refused` fails without the fix. The script passes.

**Cost:** an XML body is parsed twice.
