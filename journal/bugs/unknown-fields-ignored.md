# Unknown commands and conditions were ignored

**Found by** an independent model-run review, with two tests.

**Symptom.** A replica applied a command that it did not know as a success without effect, and dropped unknown fields of the range's state. A cache and a leader ignored unknown fields of a write, so a new condition would have become an unconditional write. Only JSON refused them. Nothing went wrong as long as all nodes ran one release.

**Cause.** Protobuf decoders accept what their schema lacks, and nothing looked at it afterwards.

**Fix.** A generator gives every message `CheckKnownFields`, which also covers nested messages and enum values. Caches call it for each request, stores for each request that reads or changes data, and the state machine for each entry, loaded state and snapshot. A replica stops applying at an unknown entry, as it does at missing import files, so the store's other ranges continue. Reserved numbers pass, because logs of disk format 1 have one.

**Options.** A walk by reflection allocates for each list and costs more than the decoder. A second pass over the encoding parses each request twice. Hand-written checks would miss the next nested message. The generated code compares one length per message.

**Tests.** `TestReplicaStopsAtUnknownEntry`, `TestRequestWithUnknownFieldIsRefused`, `knownfields.TestUnknownFieldIsFoundInEveryNestedMessage`, `httpapi.TestUnknownBinaryFieldNeverReachesBackend` and those of `apply/unknown_test.go`.

**Merges beside a stopped replica.** A stopped follower of either range leaves nothing frozen: the merge commits or aborts (`TestMergeBesideAReplicaThatHasStoppedLeavesNoRangeFrozen`). If the left range's leader has stopped,
only a replica that can read the entry ends the merge, so the right range stays frozen until one returns (`TestMergeBesideALeaderThatHasStoppedWaitsForIt`). That is the documented outage of a frozen range beside a neighbour that is out of service.
Unfreezing without the left range would be unsafe, because the unknown entry may be the merge. The version gates keep such an entry from being written.
