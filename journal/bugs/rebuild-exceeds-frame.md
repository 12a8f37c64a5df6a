# A rebuild with many recoveries or limits could never finish

**Found by** an independent model-run test of the operator's tools at their limits.

**How it showed.** `zephyr rebuild` fenced the stores, and then failed at every attempt, so the cell stayed without a controller. It took 150 separately restored spans with keys of 1,000 bytes, or 1,000 limits on accounts of 255 bytes.

**Cause.** One request had all records of the new range, and a store accepts 256 KiB from an operator's command.

**Fix.** Records that exceed a frame are staged in the store's memory in parts, and the request that creates the range names their SHA-256. The range still appears at once with all its records.
The staging precedes the fence, so a rebuild that exceeds the new limit of 8 MiB, or meets a store of version 5 with too many records, changes nothing.

**Rejected.** Joining the recovered spans would supersede the ranges between them. Sending the rest to the new controller would let it admit replicas before it knows all recoveries. A larger frame would raise what every command's connection can make a store hold.

**Cost.** None below 256 KiB. Nothing near the limit of 8 MiB has been run.

**Test.** `TestRebuildStagesRecordsThatExceedAFrame`.
