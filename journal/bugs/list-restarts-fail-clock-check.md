# The simulation blamed clocks for a LIST that restarted after every failed page

**Found by** seed 9029200 of `TestRandomFaults` on `f9635641`: "writes succeeded only 1m12.85s after the clocks were corrected". The fault was in the test.

**Cause.** No write was refused. The progress check lists the bucket from every client before its first Put, which succeeded in 45 ms. One client's LIST took 69 s.

Datagram loss and delay last for a whole run, and a simulated path never falls back to the stream. In this seed they also hit the checks of witnesses,
and the ranges alternated between two cells, so a LIST had several pages that each often missed the timeout of 1 s. `ListAndWait` began at the first page after
each failure, and so needed all pages to succeed in sequence.

**Fix.** It retries the failed page with its token, as a caller does. The faults, the limit of 30 s and the checks of each page are unchanged.

| Option | Verdict |
| --- | --- |
| Put before the LISTs | The Puts would hide a write that the restart of the stores has lost. |
| Exclude the time of the LISTs | It would hide an outage of writes that ends during them. |
| End datagram loss with the other faults | It removes coverage. |

**Result.** With the same trace up to the correction, the seed takes 9.2 s. In 100 seeds that were forced to have a clock error, two cells, dense load, 30% loss and
delays of up to 300 ms, the slowest took 25.5 s before and 19.6 s after. The time still includes the LISTs, so a rarer seed may exceed the limit for the same reason.
