# Bug 960: presigned uploads of the AWS SDK for JavaScript 2 got 501

**Found by** a model tester, with `ContentType`, `ContentMD5` or `CacheControl` in `getSignedUrl`.

**Cause.** That SDK repeats headers as capitalized query parameters. The gateway knew only the lowercase `content-md5` and `content-type`.

**Fix.** Those two, `Cache-Control`, `Content-Disposition`, `Content-Encoding` and `Content-Language` count as headers in any case. Version 2 does not sign the last four,
as headers or as parameters. A header that differs from its parameter still gets 400.

**Test.** `test_presigned_url_carries_capitalized_headers_as_parameters` fails without the fix. The script passes.
