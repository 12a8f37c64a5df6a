# Writes without versioning to a key with versions

Stores hold no bucket configuration, and a plain Put reads nothing. So a Put without `versioning` replaced a versioned object for good and reported success, and with
`enqueue_previous` it freed the bytes too. It also left the index record of that version's `source_version`. A front end whose cached state of a bucket is a few seconds
old makes exactly this write. The manual warned of it, which protects nobody.

## What such a write should do

| Behaviour | Verdict |
| --- | --- |
| Act as `VERSIONING_SUSPENDED` | It removes a noncurrent null version for good, such as the object from before versioning was enabled. That is still a silent loss. A leader would also admit it as a write that copies nothing, and a delete would add a record to a full disk. |
| Act as `VERSIONING_ENABLED` | Wrong for a suspended bucket, and the caller would not learn that its object has a version ID. |
| **Fail with the reason `has_versions`** | Chosen. Nothing is lost or guessed, and the front end learns that its state is outdated. |

A key with only a current null version is not affected, so programs that never set `versioning` never see the error on their own keys.

## How a replica knows without reading

These were compared by reading, and only the last was built.

| Option | Verdict |
| --- | --- |
| Every Put reads | The main job would pay a lookup on three replicas, and a disk read beyond memory. |
| A versioned put also writes its version to the history at once | No write could then destroy it, but every versioned bucket would double in size. |
| Every versioned key has a head, and a plain Put looks up only that | One more record per key, and a lookup for every Put on a store that has any history. |
| A flag per range | The first range of a cluster would pass it on to all others. |
| **Each range has the set of its buckets that have had a versioned write** | Chosen. A Put in a range without any pays one comparison with zero, and elsewhere a binary search. |

The set is replicated state beside the descriptor. It only has to be a superset, because the outcome depends on the key's records alone. A split keeps the buckets that
overlap each part, and a merge takes the union. An import adds the buckets of its versioned records: replicas see those of a log entry, and the importer names those of
files, which no replica decodes. Nothing leaves the set when the last version is removed.

Beyond 32 spans, the two with the most similar names are joined. A plain Put in a bucket between them then reads as a conditional one does, also after that bucket
has grown into ranges of its own. That costs speed and never an answer.

The writes of an entry share one group of lookups. So their buckets enter the set before any of them is evaluated, or a plain Put could follow the first versioned one
without having been read.

## What remains

An import creates any key that has no object, also above a delete marker, and a restore does not load the object of a key that a client has written meanwhile. Neither
destroys a stored version. In the second case an index record can name a version that was not loaded. It has no effect, because a lookup through it finds no version and
numbers are not reused.

## Cost

`BenchmarkEngine`, whose range has no versions, took 1.84, 1.52 and 2.00 µs per write before this change and 1.72, 1.82 and 1.62 after it, in alternating runs on a busy
machine. A difference of a few percent would not show in that. A test requires that a plain Put beside a versioned bucket reads nothing.

The simulation did not catch a split that drops the set in 100 seeds, because its next versioned write restores the set at once. A unit test does.
