# An overload by small accounts starved every costlier request

**Found by** an independent model-run test of overload, by reading the code.

**How it showed.** While thousands of accounts with one get each offered twice a queue's capacity, none of 300 pages started.

**Cause.** A flow within its first quantum went strictly before all others, and such flows never ran out.

**Fix.** New accounts may start a cost of 32 more than the older accounts that they pass. Beyond that, an account that has waited longer gets its turn, so each kind has up to half of the resource. The small requests keep their order. Half of the pages now start, like half of the gets.

**Tests.** `TestOverloadBySmallAccountsStarvesNoCostlierRequest`.
