# A lost home cell failed the keys of healthy cells

**Found by** an independent model-run test of many cells.

**How it showed.** With a span map too large to be sent whole, two cells died in turn. Clients whose home cell was the second failed every key without a known span.

**Cause.** A client bypasses one silent cell in eight. The retries for the first dead cell renewed that bypass for ever, although none could succeed. By the same cause, a cell that had lost only its caches got no bypass, and neither did an outdated span of a dead cell.

**Fix.** A call that only needs forwarding is exempt from the limit, because any cell forwards it equally well. Only a success renews a bypass, and refused cells get one in the order of their requests.

Choosing another home cell was rejected: the home cell also decides which cells are direct, and which loop has a call.

**Cost.** While many cells are silent, the bypasses rotate once per second if they bring no success. That was not measured on a fleet.

**Tests.** `TestKeysOfHealthyRangesStayAvailableBesideRemovedAndLostCells`.
