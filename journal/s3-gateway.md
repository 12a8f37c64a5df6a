# S3 gateway: freeing bytes without locks

## Problem

Several gateways share one object directory, and have only per-key linearizability to coordinate with. Replaced bytes must be freed, a GET must survive a concurrent overwrite, and no unknown write outcome may cost live bytes.

## Options

None of the rejected options was built or measured; they were rejected by reasoning.

| question | rejected | chosen |
| --- | --- | --- |
| Copy and multipart | Sharing blobs between records. It needs reference counts, and so a transaction over two keys. | One record per blob. Copy and complete rewrite the bytes. |
| GET against overwrite | Removing blobs after a delay. It still fails for a paused reader, and loses its queue in a crash. | Remove at once. A reader that gets ENOENT reads the record again; the same version twice means real loss. |
| Unknown outcome | Reading the key back and removing the unreferenced blob. The write can still be applied after that read. | Keep both blobs, and sweep later. `first_sent_at` bounds how late a record can appear, which makes the sweep safe. |
| Bucket deletion | List, then delete. A PUT between the two is acknowledged and then lost. | A mark on the bucket's record, which a PUT clears before it answers. It costs one more Get per PUT. |
| Sweep against the wrong cluster | Trusting `--endpoint`. An empty cluster refers to nothing, so every blob would go. | An owner ID in both the cluster and the directory. |

versitygw was chosen because it verifies SigV4 and takes a custom backend. Its source shows that it leaves the `x-amz-checksum-*` headers of streamed bodies to the backend, and refuses keys with dot segments unless the backend opts in.

## Measured

One run of `examples/s3gateway/check-clients.sh`, with AWS CLI 2.36.47 and rclone 1.73.3, client retries off. The machine had 32 cores and a load average of 65 to 78 from other work, so the times say nothing about speed.

| client | 10,000 files, leading store killed halfway | `rclone check` through the other gateway |
| --- | --- | --- |
| AWS CLI | 122 s, no failed request | 0 differences, by download |
| rclone | 28 s, no failed request | 0 differences, by checksum; the AWS CLI's download was also identical |

## What went wrong

The first pagination test never ended. It followed `NextMarker` in ListObjects, which S3, and therefore versitygw, omits when the request has no delimiter. The test was wrong, and now continues from the last key.

The signature test failed in one run of eight, with what looked like an accepted forgery. The AWS SDK caches a signing key by access key and date, so a
client that was given the wrong secret still signed with the right key, unless another access key had come first. Each set of credentials now has its own client.
