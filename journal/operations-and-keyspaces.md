# Tables for calls, writes and keyspaces

## The problem

Six more features were planned: Update, Batch, version history, a change queue, Scan and attachments. The last one of that size, the garbage queue,
had touched 61 Go files by the count of an independent model-run review. Nine places listed the calls by hand, the flags of a write were read in the cache, the proposer,
the announcer and the state machine, and even the storage engine knew the queue's prefix. A list that someone forgets fails silently: a snapshot
omits a span, or two different writes get one payload hash.

## Calls

Package `method` has one row per call. A message finds its row by comparing the type of its body with each row's, most frequent first, so a Get takes one comparison.
A type switch would have been a second list, and a map costs a hash. The HTTP handlers remain one function per call: each builds another response, and
the generated interface already makes the compiler check them. Get, Put and Delete keep their own constructors in the client, which save allocations.

## Writes

| Encoding | Why not |
| --- | --- |
| A `oneof` of operations in every write, translated for ranges of version 4 | A follower decodes a write into reused memory today, and would allocate for the nested message. The payload hash would still need the old layout, because a retry must match across finalization. |
| A kind and opaque bytes | The check for unknown fields cannot see into bytes, so an old replica would ignore a new condition again. |
| **The flat fields stay, frozen, and everything later goes into one optional message** | Chosen. |

These were compared by reading, and only the last was built. It has no translation, and log entries and hashes are byte for byte those of version 4, so a mixed cluster and a rollback need no code.
An operation is a Go type over the same memory as the `wire.Write`, so decoding it allocates nothing. The arguments are hashed as they are encoded, and one rule gates them in the cache and at the leader.
`WriteArguments` has no field yet, so only tests take that path.

A mutation names a keyspace and a suffix, and never a whole key. An operation therefore cannot write a record of another anchor, and checking the anchor against the range's bounds
before deduplication is right: the range that has the anchor also has the record of the first attempt. A scenario retries a write with two records after a split on either side of it, and after a move.

The state machine now counts the records that it has deleted for the compactor, which used to count delete requests, failed ones included.

## Keyspaces and scans

Everything that handles a whole range iterates over `keys.Keyspaces`. A backup's bounds had a version for a position among one key's garbage records. They now have a record's suffix,
behind a marker for every later keyspace, which leaves existing backups as they are. The engine gets its zones as an option.

The cache's two loops over ranges became one, `pagedRead`, and the store has one scan for dependent records. The store's scan of objects stays apart, because it copies encoded pages and seeks past common prefixes.

## The result

The count below is of product files, without tests and generated code, that name an identifier of the queue:

```sh
git grep -lE '[a-z.]Garbage|Garbage[A-Z.(]|garbage[A-Z]|garbagemeter|[iI]sGarbage|EnqueuePrevious' -- 'client/*.go' 'cmd/*.go' 'internal/*.go' | grep -v _test.go
```

It gives 66 files in 22 packages for `4aa021f`, and 41 in 20 afterwards. Five of the 25 went with the smaller salvage, and not with these tables. Ten of the remaining files are the queue's own.
The others carry the option `enqueue_previous` through the client, the commands and the benchmark, report a count, or are a row of a table. Five are in salvage, which exports objects even if their garbage records are damaged.

A trial added a reduced Update, which changes a location and enqueues the old one, from the schema to a passing scenario, with its HTTP handler and without the Go client and the command. It touched three schemas and six Go files.
It also found two gaps, which are closed: the cache retried a result of `NOT_FOUND` for a second, and an operation had no way to say that it does not know the new object.

`main.json` at 300,000 arrivals/s with 5 million keys for 10 + 15 s, servers on 12 EPYC cores, run alternately with one generator:

| Servers | µs per operation | Get p99, ms | Steal, % |
| --- | --- | --- | --- |
| `a68f9bdf`, before | 27.4, 27.2, 25.9, 26.1 | 8.0, 4.5, 3.9, 4.2 | 1.4, 2.3, 0.7, 1.3 |
| `db31e913`, after | 25.9, 26.4, 25.5, 27.1 | 4.0, 4.0, 4.1, 4.8 | 0.2, 0.4, 0.4, 4.4 |

The difference is within the noise, which follows the steal. The second build also has the version gate, the check for unknown fields and [the end of the old hash](old-request-hash.md). It lacks the last step, the cache's `pagedRead`.
