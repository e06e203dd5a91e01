# Bug 710: a copy read another object if a space was encoded as `+`

**Found by** a model tester. With the objects `PET CT` and `PET+CT`, `s5cmd mv` of the first copied the second and deleted the first. Without the second it got `NoSuchKey`.

**Cause.** s3s decodes only percent escapes in `x-amz-copy-source`. Amazon S3 also decodes `+` as a space, according to LocalStack's AWS-validated
`test_copy_object_special_character_plus_for_space`.

**Fix.** After the signature's canonical request is built, the gateway replaces `+` with `%20` in the header that s3s parses.

**Test.** `test_plus_in_a_copy_source_is_a_space` fails without the fix.

**Cost.** An application that sends a key's `+` unencoded now names the key with a space, as it would on Amazon S3.
