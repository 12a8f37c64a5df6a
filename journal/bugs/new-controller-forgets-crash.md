# A new controller forgets that a witness or cache has crashed

**Found by** an independent model-run test of [the earlier fix](finalize-ignores-departed-nodes.md). A witness of version 5 crashed, the stores were upgraded, and `upgrade finalize` succeeded.

**Cause.** The list of crashes was soft state. The committed record of a departed witness does not say whether an operator has removed it, and a cache has no record.
A cache was also forgotten if the controller changed between its unlisting after 3 s and its dead timeout.

**Fix.** The membership record has the list, and a cache enters it when it is unlisted. The record also has the version at which the list was written. An earlier release keeps both fields and raises only the record's own
version, so a controller knows when such a release has written since. It then counts every departed witness that was not drained, and every cache whose registration has expired, as crashed.
The fields need no gate, because the earlier releases ignore them and this one is right without them. A record's value is opaque bytes in the log and in snapshots, and both releases decode it with `proto.Unmarshal`, which keeps unknown fields. A gate would disable the list until the finalization, which is when it is needed.

**A wrong guess** was that a field cannot help an upgrade whose old controller has recorded the crash. It can, because the guess is made once, and `zephyr remove` corrects it for good.

**Cost.** After an upgrade, witnesses and caches that were removed under the old release are `DOWN` for ten dead timeouts, and hold up the finalization until then or until they are removed again.
A cache that falls silent for 3 s, and its return, each cost one commit.

**Tests.** `TestNewControllerKnowsWhichNodesHaveCrashed` and `TestDeparturesInARecordOfAnEarlierReleaseCountAsCrashes`.
