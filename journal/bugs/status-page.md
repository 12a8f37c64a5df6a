# `status` and the status page misreported outages and load

## How it showed

An independent model-run test in a browser found six faults:

1. A cache without an earlier admin call reported one cell's outage as a total one.
2. A range's load was blamed on cached readers instead of its writer.
3. The header said "Healthy" while most requests were shed, and those counted as writes.
4. Crashed witnesses and caches soon left the list of nodes that are down.
5. An escaped boundary found another range in the lookup, and U+202E reversed text.
6. A scatter briefly showed "no store answers", and a paused cache left "Healthy" for 16 s.

## Cause

1. The admin service learned the cluster only from its own calls.
2. Buckets were ranked by requests, hits included.
3. Only errors counted as a problem.
4. The list was that of the members.
5. Escaped text had no quotes, and account names had no escapes.
6. The cells are listed at different moments, and the page waited for its request's timeout.

## Fix

1. The service also uses the cells and members that the controller has sent to the cache.
2. Caches also report their busiest writers, and reads count only as far as the range's stores serve them.
3. Shedding is a problem in the header, and shed requests are not in the rates.
4. They stay listed until they return, for at most ten dead timeouts or until the controller changes.
5. Text with escapes is a Go string literal, which the lookup accepts.
6. A gap is shown if a cell lacks ranges or the gap persists. The header stops saying "Healthy" 2 s after an unanswered request.

## Cost

A cache's heartbeat has up to 20 accounts and buckets instead of 10.

## Tests

`TestFirstCallDuringAnOutageReportsAllCellsAndNames`, `TestSamplerReportsAWriterBesideBusierReaders`, `TestWriterIsNamedAmongBusierCachedReaders`, `TestShedWritesAreNotReportedAsWrites`, `TestCrashedWitnessAndCacheStayListedUntilTheyReturn`, `TestLookupAcceptsABoundaryAsItIsShown`, `TestAccountCannotReverseTheText` and `TestGapThatNoCellConfirmsIsShownOnlyIfItPersists`. The changes to the page's script and style have no test.

Faults 3 and 6 were repeated on real processes with two cells, in Chromium:

| Case | Before | After |
| --- | --- | --- |
| About 1,700 puts/s shed and 700 served | "Healthy", with 2,460 writes/s | "Requests are shed", with 678 writes/s |
| 4.5 s into a pause of the cache | "Healthy" | "Waiting for the cache" |
| Reports with unreported keys during a scatter of 900 ranges | 10 of 27 | 0 of 65 |

A later model-run check repeated all six in Chromium, on two cells:

| Fault | Result |
| --- | --- |
| 1 | A cache without an earlier admin call named the three killed stores, and showed the other cell as healthy. |
| 2 | The range's row named only the writer, beside three cached readers and ten busier buckets. |
| 3 | "Requests are shed", with 226 writes/s served and 1,220 shed. |
| 4 | Two witnesses and a cache were listed as down after 6, 20 and 45 s, and no longer after their return. |
| 5 | Five boundaries with a quote, a backslash, spaces or U+202E each found their own range, and the account was escaped. |
| 6 | No sample of 151 had "no store answers" during the scatter. "Healthy" ended 2.6 s into the pause. |

On three busy cores, two reports of that scatter counted a range as lacking a quorum, and one a cell with unreported ranges. Each was gone in the next report. That was not examined further, because it errs on the safe side.

## Busy buckets and long keys

A later independent model-run test found that a hot range was blamed on cached readers when its load came from uncached reads, and on buckets that sent it nothing. The page derived the names from the caches' rates per bucket, which know neither the range nor the hit rate of a bucket. A leader now counts the buckets of one operation in 31, in six slots, and reports those with a tenth of its load: `TestBusyBucketsFollowTheLoad`, `TestRangeIsBlamedOnlyOnTheBucketsThatItsLeaderNames`. The old estimate remains for a cluster in which no leader reports any. Long keys were clipped at 420 pixels, and now wrap.

## Critical badges during a `scatter`

While 299 ranges were scattered over two cells, 16 of 158 statuses had a leaderless range and 4 an unavailable one, because the stores report a new range at different moments. With every node up and no failing request, such a badge is now a warning until one range fails in two consecutive samples: `TestLeaderlessRangeIsCriticalOnlyIfItPersistsOrANodeIsDown`.
