# The penalty of a cache's own store never decayed

**Symptom.** Near saturation with data beyond memory, most disk reads of a colocated cache went to the other stores as messages. That costs more than a local read, on the CPUs that were already short.

**Cause.** A cache avoids a store that has lost a hedged read. Each loss doubles the penalty, up to 2 s, and each reply shortens it. Local reads did not count as replies.
So after nine losses in any span of time, each further one sent all disk reads and LISTs elsewhere for 2 s.

**Fix.** A local read that waits for no position counts as a reply. `TestColocatedCacheReturnsToItsDiskAfterEachOfManyStalls` fails without that.

It was found in a profile, which showed a store's loop answering reads although every cache had a replica.
