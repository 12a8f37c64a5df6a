# Go clients bypassed a working proxy when one cell was lost

**Found by** an independent model-run test of the clients.

**How it showed.** With two loops and two cells, the loss of one cell's cache made the proxy refuse calls as if it had no connection at all.

**Cause.** A loop judged only the caches that it had used, and the refusal kept it from dialing another.

**Fix.** Once none of them responds, the loop dials the caches of its home cell and the eight that follow, and refuses only when these have failed too. Asking the other loops would not do: they may have used no cache, or the same.

**Cost.** Those dials.

**Tests.** `TestLossOfOneCellCausesNoBypass`.
