# Suspected bugs of the S3 gateway

Model testers suspected these. Each test fails on 0.3.0.

| Symptom and cause | Fix | Test |
|---|---|---|
| A misspelt `x-amz-copy-source-if-*` made a copy unconditional, because the allowlist had a wildcard | It names the four conditions; others get 501 | `test_unknown_copy_source_condition_is_refused` |
| GetObjectAttributes never evaluated `If-Match`, and described a newer version | It checks the conditions of GetObject | `test_object_attributes_obey_conditions` |
| An empty XML body returned before its hash checks, so CreateBucket succeeded with its signed body removed | Every write verifies an empty body, except CopyObject and CreateMultipartUpload, whose headers describe the object | `test_empty_xml_body_is_verified` |
| A request with `Origin` read the CORS rules before authentication, so anyone could queue catalog queries without a limit | The lookup follows admission. Unauthenticated ones share one queue | `test_unauthenticated_cors_lookups_pass_admission` |

CORS rules under a lost key are part of [bug 21](bugs/bug-021-lost-key-locks-out-hospital.md).
