# Form uploads

s3s implements POST forms, but holds the whole file in memory, before the gateway has checked the key's rights or admitted the
request, and verifies the signature by its own rules. The gateway therefore converts a form to a PutObject, and rights,
admission, checksums and the audit record have one implementation.

A write needs its size before its first byte, and a form declares only the size of its whole body.

| Option | Result |
|---|---|
| Buffer the file | Up to 5 GiB of memory per request, or plaintext on the gateway's disk |
| Write it as a multipart upload | Another ETag than S3's, and an upload left behind by a crash |
| **Derive the size from `Content-Length`** | Streams, and checks `content-length-range` before the file. The file must be the last field |

Amazon S3 ignores fields after the file. Here they get 400: the decoder searches the file for the delimiter, because the
derived size would otherwise store them as content.

## The parser

A handwritten parser of header parameters [truncated file names](bugs/bug-1340-form-file-name.md). The libraries were read, not measured:

| Library | Result |
|---|---|
| `multer` for the whole form | It reads its stream into memory until the stream is pending, which has no bound. It hides the file's offset, which gives the size, and ignores `filename*` |
| `mediatype` for parameters | Strict, so it refuses `boundary====1===` and `filename=IMG~1.DCM`, which release 0.9.0 accepted |
| **`mailparse` for parameters** | Decodes quoted pairs and RFC 2231. It drops the backslashes of a Windows path and prefers `filename` to `filename*`, so the caller corrects both |

The framing stays in the gateway. It consists of `memchr`'s search for the delimiter and `httparse`'s headers.
