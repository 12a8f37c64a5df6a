# ListGarbage never answered behind large, recent entries

**Found by** an independent model-run test of the storage engine and the disks.

**Symptom.** Behind 18,000 entries of 9 KB that were younger than `min_age`, every call timed out on an idle cluster, so a collector never reached the next bucket.

**Cause.** A page bounded the entries that it skipped by their number, which here was 200 MB. Each attempt began again.

**Fix.** A scan ends after 2.5 MiB of records. That alone gave about 80 empty pages, so the cache continues a page with up to 16 scans. Those could add up to the cache's timeout, as could the ranges of any List. A page that is 250 ms old therefore starts no further scan.

**Cost.** More short pages on slow disks.

**Tests.** `apply.TestGarbagePageEndsBehindMegabytesOfRecentEntries`, `TestPageOfSeveralSlowScansEndsBeforeItsTimeout`.
