# Listings collapsed, and reads were shed from the wrong tenant

**Found by** an independent model-run test of overload. The short pauses were known from runs on many machines.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 200 callers of `summary_only` pages over objects of 8 KB got a tenth of what 4 got. | A page read 8 MB and was charged for what it returned. After 250 ms the cache took the replica for lagging, and repeated the scan at the leader. | A page reads at most 2.5 MiB and is charged for that. A store bounds the delay of its queues of scans and lookups, and answers an expiry there as overload. The cache waits 500 ms longer for a scan that has started. |
| Most gets of a quiet tenant were shed beside another's pages. | The fair limiter ignored the cost of the new request, so four pages filled it. | It includes that cost for an account that holds anything. |
| 29% of the gets failed while idle stores paused for 60 ms in every 100. | Each slow reply lowered the store's limit. | It falls only after 100 ms without a fast reply. An earlier fix had raised the floor instead, which made starved caches worse and was reverted together with its test. That test is back unchanged. |

The same mistake let a page pass 16,384 deleted keys whatever the size of the values under them. It now also stops after 4 MiB. And only gets could raise a store's limit again, so successful scans now do.

With 200 callers there are now 1,583 pages in 8 s, against 1,043 and 1,625 with 4. No quiet get is shed, and the pauses cause no error.

**Cost.** Pages of summaries are shorter than 1,000 keys if objects exceed 2.5 KiB. A scan at a silent replica that no hedge replaces falls back after 750 ms instead of 250 ms.

**Tests.** `TestFloodOfListingsIsShedWithoutCollapse` (its small objects fail without the fix), `TestSlowScanIsNotRepeatedAtTheLeader`, `apply.TestSummaryPageIsBoundedAndChargedByTheBytesThatItReads`, `apply.TestPageEndsBehindMegabytesOfDeletedObjects`, `admission.TestLargeRequestsOfOneAccountLeaveCapacityToOthers`, `cache.TestShortPausesOfDistantStoresShedNoRead`.
