# Attachments

A safe S3 PUT took the example gateway 8 calls and a write to one cluster-wide key, and a multipart completion took 22 and [a claim protocol](s3-multipart-claim.md).
Both change an object together with a second record, and two keys can be in two ranges. [The manual](../docs/attachments.md) has the calls. The options below were
compared by reading, and only the chosen ones were built.

| Question | Choice | Reason |
| --- | --- | --- |
| Is an attachment only opaque bytes? | No, it also has a `location` | A replaced part or a swept intent must free its bytes. With an opaque value the front end would read, delete and then free, and leak on a crash. Now the garbage queue does it atomically. |
| One revision per attachment, or per write? | Per write | A retry gets its result from a deduplication record, which has one version. |
| Under which number does a location enter the garbage queue? | A new one | Garbage is keyed by the owner and a revision. Two parts of one write share theirs, as does the object of a `Put`, so one entry would have replaced the other. |
| How does a caller learn which condition failed? | Three new reasons, and the index in the message | The gateway must tell `NoSuchUpload` from a failed `If-None-Match`. The index takes the place of the version in the deduplication record, so its format stays. |
| How are uploads listed without their 10,000 parts? | `name_prefix`, with a seek | A second keyspace ordered by name would double every write, and could not be split with its keys. The scan tries one step before it seeks, because most keys have one or two attachments. |
| Is there a limit per key? | 1,000,000, counted in a head record | Customers can start any number of uploads of one key, and a key cannot be split. The price is that every attachment is read before it is written, and that the first and the last one also write the head. |
| Where are those reads? | In the grouped lookups of the entry | A front end has an intent on nearly every PUT. Reads during the evaluation would each wait for the disk alone. |
| Does a `WriteAttachments` announce its key to the witnesses? | No, only the constant hash of the acknowledgements | It cannot change the answer of a Get, so the cached object stays valid. |

The first limit on a request's attachments was 32 KiB everywhere. A `Put` with 4,161 metadata entries takes 38 KB by itself, so that did not fit the 64 KiB of a native
frame, and would have closed the connection. `Put` and `Delete` have 24 KiB, and an integration test sends the largest one through a proxy.

## Restoring one bucket

A whole restore takes the cluster back to a state that it had, and attachments need no rule. A restore of one bucket mixes two times. Suppose the backup has an intent,
and its object was committed later. If the restore brings back the intent while that object lives, in the same bucket or under the original name, the next sweep frees the
object's bytes without anyone having deleted it. So attachments are restored only into a bucket without objects, and those with a location only under its own name.
For the same reason `import-unproven` does not repeat a logged `Put` that had attachments: the object would come back without the deletion of its intent.

## Checks and cost

The model of [version histories](version-history.md#checks) also has three attachments per key, so one linearizability check covers their atomicity with the object, in
the simulation and the promise check, and in backups and salvages. At the end of a seed, each location that was put must be exactly once among the attachments and the garbage.

A write without attachments passes two more checks for none. `BenchmarkEngine` took 1.90, 1.31 and 2.02 µs per write before the feature and 1.78, 1.76 and 1.54 after
it, in alternating runs on a busy machine. The main workload was not compared.

One run had a `zephyr dev` cluster and a Go client with 128 callers on the same two CPUs. It added 10,000 parts to one upload at 14,600 per second, listed them in 29 ms, and listed
the bucket's uploads beside them in 2 ms. In three alternating phases, an intent and its Put ran at 7,200 to 7,900 pairs per second, against 14,200 to 17,300 for a Put with
`enqueue_previous` alone.

That run also showed a page that was too cheap. After 100,000 intents had been put and deleted, an empty listing took 40 ms in one page of many scans, and the stores reported
no cost for passing tombstones. They now do, and such a page ends after the work of one full scan.

## Next

- An intent is deleted soon after it is put, so a busy bucket leaves two tombstones per PUT, with its head's. A listing of uploads passes them until a merge drops them. In the
  run above it took 1 ms again 10 s after the load. It has not been measured under a lasting load.
- `Batch` has no operation for `WriteAttachments`, which a sweeper in another language would want.
