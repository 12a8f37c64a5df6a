# Measuring what deletes and overwrites have made obsolete

## Problem
An independent model-run test imported a million objects, of which one in 50 had 7.6 KB of metadata, and deleted the large ones.
That was 144 of 235 MiB, and after 90 s the store still had 228. The debt counted each deletion as a record of the mean size, so it saw 2% of
garbage. An overwrite counted only with its new size, so replacing large records by small ones had the same fault.

## Options
| Option | Why not |
| --- | --- |
| Read the old record in each write | A disk read for each put and delete, on every replica. |
| Take the size from the base's index | It tells only the records that fill a page alone. |
| Look up a sample of the flushed records | The error grows with the largest record: a few hidden large ones among many small writes are missed. The result would need a new field in the manifest. |
| Sample pages of the base, and look their keys up in the delta (chosen) | |

Only the last was built. A page that is drawn by its offset is drawn by its bytes, so the estimate is a mean of shares between 0 and 1, whatever the sizes
are. With 16 pages its standard error is at most 1/8 for an extent, and the errors cancel in the total that starts the merges. The lookups mostly end in the
delta's filters. Nothing is stored, so no format changes, and a boot finds the garbage of an earlier release too.

A region's debt is the larger of the sample and the earlier estimate, which is known at once. Every 5 s the merger renews the samples of up to 16 extents that have
newer delta, or of one in 1,024. That is about 100 disk reads per second beyond memory.

**Wrong guess:** that an idle store can renew all samples. A trickle of writes counts as idle, and each of its flushes overlaps every extent.
So an idle store continues without a pause only while a batch finds more than a thirty-second of new garbage.

## Result
| | Before | After |
| --- | --- | --- |
| The test above, on real processes, one run each | 228 MiB after 90 s | 159 after 7 s, and 28 after 32 s |
| `-bench MainJob`: amplification into the base, within the delta | 2.02, 1.10 | 2.02, 1.10 |
| Its µs of flush and merge per write, alternately on three shared CPUs | 1.95, 2.07, 2.03 | 2.03, 2.11, 1.99 |

`TestReplacingLargeRecordsFreesTheirSpace` covers deletions, overwrites, records that share their pages, and a restart.

In a profile of the main job beyond memory, the samples took about 5 ms of CPU per second and store, which was 0.9% of that store at a low rate. The cost does not grow with the load.
