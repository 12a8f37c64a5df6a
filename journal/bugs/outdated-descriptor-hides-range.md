# An outdated descriptor hid an unreachable range

## How it showed

An independent model-run test of restarts stopped one store during a split. Later it killed the three stores of the new range, changed the controller, and started the first store. `status` showed a flawless cell. The controller retired the three stores, and when they returned with intact disks they deleted the range's only copies.

## Cause

The routing table keeps what remains of a wide, outdated descriptor, and `Table.Covers` counted that remainder. So the controller believed that it knew every range. It then judged a returning store by the replicas in its first heartbeat, which during a replay lack those that a split has yet to create.

## Fix

- `Covers` counts only a descriptor that no newer one overlaps, and the controller examines a range's former keys again whenever it shrinks.
- A store is retired, or told that it is, only if every range of the cell is confirmed: a quorum of its voters work and report exactly the controller's descriptor, and the directory is current. Otherwise a retired store gets its ID back.
- A store that replays its log counts as suspect, and acts on no destructive answer to a heartbeat from that time.

## Wrong guesses

The report suggested counting a route only if it is the newest of its range. That fails when both halves are unreachable, because the wide descriptor is then the newest that anybody reports. The test's second case shows it.

## Cost

While any range of a cell lacks a quorum, or the root controller is unreachable, the cell retires no store by itself, and no store deletes quarantined data.

## Tests

`TestOutdatedDescriptorDoesNotHideAnUnreachableRange`, and the mutants `outdated-descriptor-covers-its-keys` and `one-report-confirms-a-descriptor`. The property test of the routing table had the bug in its oracle, which is now stricter.
