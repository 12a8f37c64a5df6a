# Rebuilding a system range under a new epoch

## The problem

Two lost disks of a system range needed a new cluster, even if every user range still had a majority. Without the range there is no controller,
so nothing was repaired, restarted stores completed no quorum, and `zephyr recover`, which the controller runs, was out of reach.

## Options

| Design | Why not |
| --- | --- |
| Recover the range from its survivor, like a user range. | The survivor may lack a revocation, a registration, an issued ID or a recovery. Each of those gaps can cause a stale read, and there may be no survivor. |
| Keep the witnesses' IDs, and merge the stores' rosters. | Rosters are only in memory. After a power loss nothing shows which witnesses were revoked. |
| Give system ranges six voters, so that the loss is rarer. | It remains possible, and a cell of three machines gains nothing. |
| Run it as an admin call on a cache. | The caches are in the lost stores' processes, and a restarted one never becomes ready. |
| Let the command collect the directory. | It can have a million spans, and each cell has a copy already. |

## The choice

The new range starts from the stores' descriptors, and assumes the worst about all else: every witness is revoked, every registration has ended,
and 1,024 more IDs were issued. That costs 12 s and the cached entries, once. An epoch is the generation divided by the gap of a recovery, so no
descriptor has a new field, and the existing rules for obsolete replicas and routes apply.

The fence needed no new message. A booting store already asks its other voters, its position holders and the witnesses, and each answer now
carries the epoch. Each of the three is the only one that works in some layout, and has a test.

Only one store creates the range, as in a recovery. A first sketch created it on all voters, which left states between two epochs to reason about.

## Wrong guesses

- The plan asked the controller for its list of cells to learn whether it runs. A leader whose followers had just been lost still answered, on 4 of 24 seeds.
  The plan now asks questions that need a ReadIndex round.
- The fence was first refused if the store knew the epoch already. But the epoch spreads from the stores that have the fence, faster than the command. A store
  now keeps the fence that it has accepted apart from the epochs that it has heard of.

## Not done

The keys of a cell that is lost with all its stores still take no write. No descriptor of theirs is left, so that needs a restore into the live cluster.
