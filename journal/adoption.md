# Key rotation, monitoring, packaging and the manual

The machine was busy throughout (load average 50 to 60), so this entry has no speed figures.

## Key rotation

The problem, from reading the code: `keyring add-key` made the new key seal at once. A second gateway
could not read new objects until it had the file, and after the next `access-key create` it could
authenticate nobody. IDs were consecutive, so keys added to two copies both got ID 2, and neither file
could be copied over the other.

| Option | Verdict |
|---|---|
| Store new keys in the catalog, sealed under the old key | No distribution step, but whoever has the old key gets the new one, which defeats the main reason to rotate. Salvage would also depend on the catalog. Not built. |
| A new key seals after a delay | Depends on the clock and on an administrator's punctuality. Not built. |
| Gateways report their keys to the catalog, which refuses an early activation | The catalog has no list of a hospital's gateways, and a stopped one reports nothing. Not built. |
| **Pending keys, random IDs, merging copies** | Chosen. Older keyring files and all sealed data stay valid. |

`activate-key` refuses a key that the named backup lacks. It cannot know that every gateway has the
key; `coravel_keyring_keys` and an alert show that. A random ID costs each manifest up to 2 more bytes.
Two keys added concurrently collide with probability 2^-21, and the merge then refuses them.

## Cluster metrics

There were none: writability and the backlog existed only in `coravel status`. A scrape is synchronous
and the status needs a quorum round, so the leader refreshes a copy every 2 s. Plain gauges on every
replica would have kept a deposed leader's last values. A collector that exports nothing without a
quorum makes their absence the signal for "no leader".

No alert uses `full_redundancy`, because it is false whenever a sixth transfer is in flight.

## What running the procedures found

A script ran the commands of docs/guides/installation.md and docs/operations/README.md as an unprivileged user, from the
unpacked package, with host names and paths mapped to loopback and one directory per machine. It
replaced `systemctl` with the units' `ExecStart` lines, so the units' sandbox has only been checked by
`systemd-analyze` (exposure 1.7 to 1.8). Prometheus 2.42 scraped that cluster, and every query of the
dashboard returned data. The dashboard has not been opened in Grafana.

| Finding | Result |
|---|---|
| `aws s3 cp s3://a s3://b` with a current aws-cli 2 got `NotImplemented`: it sends `x-amz-object-annotation-directive: EXCLUDE`. | Fixed. `test_aws_cli` covers it when aws-cli 2 is first on `PATH`. |
| A revoked gateway, which fails every request, stayed ready, so a load balancer would have kept it. | Fixed: ready only while the catalog has answered within 5 s. |
| A certificate renewed by root would be unreadable for the service (found by reading). | Fixed: the file keeps its owner. |
| A revoked gateway keeps reconnecting, and logs 130 to 250 lines a second. | Fixed later: [newcomer-review.md](newcomer-review.md). |
| An administrator's certificate cannot be revoked, and a hospital's disclosed authority key cannot be revoked without the hospital. | Open. The runbook says so. |

Wrong guess: that a rolling restart would refuse writes, because a gateway might still avoid the node
that had just returned when the next one stopped. It passed unchanged.

Of 101 reformatted variants of the three example configurations and a keyring, 80 were accepted as
expected, 20 were rejected, and one, a keyring without its `pending` line, meant an active key. That
default is what keeps older files valid. For the configurations this checked acceptance, not values.

## The format fixture

S3 requires parts of 5 MiB, and ciphertext does not compress, so a two-part object alone would take
7.5 MB. The fixture's parts are uploaded through S3 and completed through the SDK, which has no minimum.
The archive has 0.4 MB. Its nodes registered certificates that lasted 20 s, so the test already runs as
it will in ten years. The cluster ID is bound to the root, so the archive includes a root key.

## Planted faults

| Fault | Result |
|---|---|
| A new key seals at once, as before | The rotation test fails: a GET on the other gateway gets 500. |
| Two nodes stop together | The rolling restart test fails: a PUT gets 503. |
| The manual names a metric that does not exist | The metrics test fails and names it. |
