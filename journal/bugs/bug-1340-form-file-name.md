# Bug 1340: form uploads of different files overwrote one key

**Found by** a model tester. Four files whose names had `\"` or only `filename*` all got 204, and left one object, `in/`.

**Cause.** A handwritten parser ended a value at an escaped quote, and ignored `filename*`. An empty name was then substituted silently.

**Fix.** `mailparse` parses the parameters ([alternatives](../form-uploads.md#the-parser)), and a key with `${filename}` is refused if the name is empty or undecodable. A second tester found that a `/` in the base64 of an RFC 2047 word still counted as a directory, so such a word is decoded first.

**Tests.** `test_files_of_different_names_get_different_keys`, `every_notation_gives_the_whole_file_name`.
