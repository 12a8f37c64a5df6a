# `status` counted no unavailable range while one waited for a voter

**Found by** an independent model-run test of witnesses.

**How it showed.** A follower and all three witnesses of a range were killed together. The range served nothing until that store returned, and `status` said "0 unavailable". The gauge behind the alert has the same count.

**Cause.** The controller required only a working majority. But an entry that no witness has needs every voter. The [wait beside an absent voter](absent-voter.md) had the same mistake, because that voter counts in no quorum.

**Fix.** The assessment leaves out absent voters, and requires all others while none of the range's witnesses works. After `zephyr remove`, the range changes its descriptor, which ends the count.

**Wrong guess.** The first fix also listed such a range as `unavailable`. An independent model-run test showed that `backup --allow-partial` then skipped it, although its leader could still export it. Only the count includes it now, and `ranges` shows it as leaderless or under-replicated.

**Cost.** A store on a full disk also keeps its quarantined data during these waits.

**Test.** `TestStatusCountsARangeThatWaitsForAVoterAsUnavailable`.
