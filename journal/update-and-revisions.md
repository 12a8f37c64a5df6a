# Update, revisions and the stored object

## The problem

A front end could not tag an object, or record that the data tier had moved its bytes, without a Put. That changes `version` and
`modified_at`, and so fails the customer's next conditional write. Version history, a change queue and attachments are to follow, and
all of them store objects, so the format had to be settled once.

## The stored value

A value is the version, the revision if it differs, the time, and then the body. Both numbers come from the range's counter, so no
revision of a key equals another of its versions or revisions. A Put stores the same bytes as before. The revision follows the version directly, so
reading it takes one comparison more than reading the version. The HTTP API adds it to each object that lacks it, because a script should
not have to know the rule. The Go client does that itself, so a native Get keeps its bytes.

What the later features need fits without a change to existing values:

- A promoted version keeps its version and takes a new revision, as an Update does.
- A delete marker, a null version and a source's version ID are further body fields, which take no bytes when unset. The ID is opaque, and does
  not replace `version`: the restore's gap, the salvage and `if_version` all rely on numbers from the counter. Import and replication keep a
  source's order by writing a key's versions oldest first.
- Field 15 is reserved, because a garbage record keeps its time there.

## The result of an Update

The cache cannot build the new value from the request, and a retry must return the same object. So the result carries the whole value, in the field
and the place of the deduplication record that `return_previous` uses. Admission and the throttle on those records then apply unchanged, and the cache
writes through. The cost is that an Update has no `return_previous`. `if_location` already tells a relocator what it replaced.

The reason of a failed condition is in the bits above the record's code. A range of version 4 records none, because the previous release would read it as another code.

## Identifying a garbage entry

Two relocations enqueue one version twice. We considered three designs, and built the last.

| Design | A late acknowledgement of the first entry | A collector of the previous release |
| --- | --- | --- |
| Acknowledge all entries of a version | Removes the second, and leaks its bytes | Works |
| Add `revision` to the key and to `AckGarbage` | Is harmless | Can never acknowledge the entry of an updated object, even after a change of its tags |
| Key by revision, and list it as the entry's `version` | Is harmless | Works |

The last needs no new key format and no new acknowledgement. Its price is that the listed `version` of an updated object is not the one that a Get
returned, which moves to `original_version`.

## Old caches

A cache of version 4 ignores an unknown protobuf field, so it would apply a Put without its `if_revision`. The Go client sends such a request only
on a connection whose peer has version 5. A new connection has no version yet, so the attempt first sends a ping. The commands send their writes in JSON,
which version 4 already checked. Nothing can protect a gRPC client of another language, so the upgrade guide says so.

A refusal for the version promises that nothing changed. During the finalization an earlier attempt may have reached a cache that was ahead, so after an
attempt of unknown outcome the client reports `unavailable`.

## What went wrong

`remove_metadata` was first a list of strings in the write's arguments, and the first scenario showed that it removed nothing. A store decodes without
copying, copies the arguments with `CloneVT`, and reuses the buffer. `CloneVT` shares strings. The names are now bytes, and a test forbids strings in the arguments.

Reading for uses of the version found three more places that meant the revision. The salvage took a stored object for included in a backup if its version was
below the backup's counter, which would have dropped an update. `import-unproven` wrote with `if_version`, and could have undone a relocation after the
restore. The gateway did the same when it copied an object onto itself.

## Checks

An Update in the simulation and in the promise check writes a unique value into `attributes`, while `size` still names the Put. The models treat it as a write that needs an
object, order it by revision, and require that it keeps the Put's fields. They also compare each reason with the state at the write's position in the order.

## Cost for the main job

The main workload ran at 20,000 operations per second with 100,000 keys, on two server CPUs of a busy machine, alternately. The server CPU per operation was
71.4, 68.6 and 69.1 µs before the change, and 66.0, 67.5 and 70.8 µs after it. That noise hides a difference of 2%. In a profile of such a run, the functions that evaluate
conditions, validate the new fields and decode revisions had under 0.2% of the samples together. [A later comparison](version-history.md#cost), together with Batch and version history, found 0.8%.

## The cost of all new calls for the main job

The main job has become much faster since the new calls were added, so no earlier build can show their cost, and removing them would be a rewrite. A profile was attributed by the history of each line instead.

`perf record -g` sampled the six server CPUs for 22 s of `main.json` with 5 million keys, at 220,000 arrivals per second and 21.6 µs per operation. Each frame of the 208,000 samples was mapped to its source line. A line counts as new if its file was created, or if `git blame -w -M -C` finds it last changed, by one of the 18 commits that added or changed Update, Batch, version history, the change queue, Scan, attachments and the table of keyspaces.

| Samples | Share |
| --- | --- |
| The innermost frame of the project is on a new line | 0.69% |
| Only an outer frame is | 0.84% |

The second row is mostly older work that a rewritten line now calls, such as the lookups of conditional writes. So the cost is between 0.7% and 1.5%. The method misses larger structures' effect on the CPU caches, and a line in an older file that a later commit has changed again. [The one direct comparison](version-history.md#cost), of half of the features, found 0.8%.
