# A flood over many ranges starves a quiet account

**Found by** an independent model-run test of overload.

**How it shows.** One account flooded 100 ranges. A quiet one asked for 400 of about 2,500 puts per second, and 20 to 95% of them failed. With the same flood in one range, none did.

**Cause.** Each pair of an account and a range is a flow, and a `Queue` takes turns among flows. The flood so has 100 turns to the quiet account's one. Each of its flows is short, so `isHeavy` selects the quiet account for shedding.

**It is open.** A fix would take turns among accounts first and among their lanes second, and compute `isHeavy` from an account's total. That is not enough where the links between the stores are the limit. A trial that ignored lanes ended the failures in a simulation that was limited by tokens, but not in one with slow links. The likely cause there is that each range has a pipeline of its own.

**Tests.** `TestKnownBugFloodGetsAShareOfAQueueForEachOfItsRanges` runs a `Queue`, and `TestKnownBugFloodOverManyRangesStarvesAQuietAccountOnSlowLinks` a cluster. Their controls flood one range.
