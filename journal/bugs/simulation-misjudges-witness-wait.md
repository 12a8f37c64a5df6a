# The simulation took a necessary wait for an outage

**Found by** seed 9083257 of `TestRandomFaults`, and explained by an independent model's reading.

**How it showed.** One of four witnesses was destroyed, the others were wiped, and all voters restarted. The cell waited for the destroyed witness, and the simulation's operator did not remove it.

**Cause.** The wait is necessary: no majority of the witnesses had a durable position, and the silent one might have shown a rollback of all stores. But `explainWitnessWait` counted a store as a verifier because its own outdated descriptor named the waiting store. It was a removed learner, which the waiting store does not ask.

**Fix.** A verifier must also be a voter in one of the waiting store's descriptors. The product is unchanged, and the table of outages has the wait.

**Test.** At `721eff7e` the seed fails, and with only this change it passes. Later changes have shifted the seed's events, and it still passes.

**Second reading.** The check excuses one more state, in which the only verified store is one that the waiting store cannot know to ask. The table of outages has that wait, and every store that it does ask still counts. So the check is as strict.
