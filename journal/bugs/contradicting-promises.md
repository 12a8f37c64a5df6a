# The manual contradicted itself

**Found by** an independent model-run review that listed every promise of the second release. It found 19 pairs of statements that could not
both hold. Where the code broke the promise, the code was fixed. A sentence was reworded only if it misdescribed right behaviour.

## Settled in the code

| Promise | Contradiction | Fix |
| --- | --- | --- |
| Caches are never stale. | Three stopped clocks, or differing leases, gave stale reads. | [Stopped clocks](stopped-clocks.md), [differing leases](differing-leases.md) |
| No acknowledged write is lost, even if nobody notices a rollback. | A silent voter was skipped after a timeout. | [A skip needs proof](skip-without-proof.md) |
| A write with a request ID applies at most once. | The commands dated each repetition anew. | [They require the date](command-write-flags.md) |
| `recover` loses only what had not reached the survivor. | It lost what the survivor had not applied. | [It applies the whole log](recover-drops-surviving-writes.md) |
| `resource_exhausted` is worth a retry. | An oversized body got that code. | [It is `invalid_argument`](grpc-errors.md) |
| A call waits at most `MaxBatchDelay` for a batch. | Calls waited up to 250 ms, also on connections that were only long. | [Only congestion holds calls back](go-client-delays.md), and the field's comment names that wait. |
| Clients cannot push a cache past `--memory`. | They could, and the limit had an unstated minimum. | [HTTP calls](http-memory.md) and [other requests](request-paths-exceed-memory.md) are charged. The promise names the minimum of 128 MiB. |
| A store that is ready may be followed by the next restart. | Readiness cannot wait for ranges whose other stores are down, and a rolling update on Kubernetes checked nothing else. | The manifest no longer rolls the stores, and every page asks for a `status` without degraded ranges. |

## Open in part

Both are known issues, and the promises name them.

| Promise | Contradiction | State |
| --- | --- | --- |
| A cell survives the loss of any one machine. | With two of three stores running, a range could wait for the third. | [Fixed for one failing machine](absent-voter.md). After two failures in turn the wait is needed in a cell of three stores, and in larger ones a record in the controller alone was shown to lose writes. A safe design is described there, and was not built. |
| No promise depends on clocks. | A clock that was far ahead causes a later outage. | [No store with bounded space can avoid it](future-dates-refuse-writes.md). |

## Settled in the text

| Sentence | Why the behaviour is right | Now |
| --- | --- | --- |
| Requests fail without a majority. | The aim is that no answer is stale. A read that two witnesses prove fresh is not, and neither is the first result of a retry. | The guarantees say which requests succeed, and for how long. |
| A flooded prefix splits within seconds. | Strictly ascending keys all go to the last range, wherever it is split. | Random keys under the prefix split, and the performance page has the times. At 40,000 writes per second on six stores, the split took 1.0 to 2.1 s, and the first moves ended within 5 s. The README names the limit for ascending ones. |
| Writes resume within a second after the loss of two witnesses. | Revocation needs the caches' confirmation. | The changelog and the guarantees both say 2 s. The performance page reports the runs that missed it. |
| One lost witness costs nothing. | Its replacement has an empty table, and can prove no old entry fresh. | It delays no request, and caches fetch the entries again. |
| A cached entry survives a split. | Tags and the history of written keys are bounded. | The guarantee states both bounds. |
| An attempt after 30 s gets `deadline_exceeded`. | The first result is a true answer, if the store still has it. | Both pages allow both. |
| The upgrade needs as much space as `state`. | It needs room for its own files. | Both pages add 64 MiB, and more for large metadata. |
| A witness's directory holds only its ID. | It holds how far the stores have synced, which reveals a rollback. | The help and the runbook say so. |
| A store detects that it runs on a copy. | Only its peers can know. | The runbook describes both outcomes. |

**Test.** The linked entries name theirs. No test can check prose.
