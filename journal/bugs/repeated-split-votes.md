# Two replicas could split the vote several times in a row

**Found by** the scenarios on 100 seeds. On one, a range with two running voters took 5 s to elect a leader, and the test allows 4 s.

**Cause.** Election timeouts are whole ticks of 50 ms, and the first has only three possible values. If two stores tick at the same moments, as after
a common start, their replicas can campaign at once. Each granted the other's pre-vote, and then voted for itself. That happened four times, and each
failure doubled the timeout.

**Fix.** A pre-candidate that grants the pre-vote of a replica with an equal log and a lower ID ends its own campaign. A pre-vote changes no stored state, so safety is not affected.

**Wrong guess.** The first fix yielded to a longer log too. An independent model-run test showed that this kept a majority of five replicas without a leader:
a replica with a longer log answers each pre-vote with a campaign, even if it reaches no quorum.

**Cost.** If the lower ID cannot win, for example behind a one-way link, the other replica loses that one round.

**Tests.** `TestSimultaneousCampaignsDoNotSplitTheVote` and `TestPreVoteWithALongerLogEndsNoCampaign`.

The faster elections exposed an unstated premise in the setup of two controller tests. One needs cell 1 to know the other cells, and the other needs the
survivor of a recovery to replicate no descriptor. Both now establish that, with unchanged assertions.
