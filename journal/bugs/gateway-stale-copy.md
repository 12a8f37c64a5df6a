# A gateway on an outdated copy of its directory lost acknowledged bytes

Found by reading, in an independent model-run test of the gateway's fixes, and first taken for harmless.

## How it showed

On real processes, a gateway started on a copy from before the last PUT, as it would on a snapshot that is mounted by mistake. It acknowledged a PUT. With the real directory back, that object's GET got 500, and its previous bytes were in the garbage queue. Neither directory had all objects.

On such a copy, the blob of a crashed completion was missing too, which ended the upload and freed its parts. The collector acknowledged entries whose blobs stayed in the real directory.

## Cause

The links `OWNER` and `CLUSTER` never change, so every copy has them.

## Fix

The generation has since left the path of a request, where [a record for each gateway](../s3-writer-records.md) has replaced it.

The directory has a generation: a link with a random name, which one record names. Between a blob's fsync and its record, a gateway checks that its directory has the current link, creates a new one, and replaces the record with `if_version`. The collector only checks the link before it acknowledges entries. A gateway without the current link does not start, and a running one stores no blob. Of two equal copies, the first to be written stays current, so one directory always has every acknowledged object.

Gateways need no lock. One that loses the conditional write twice is done, because the second winner created its link after this gateway's blob. The PUTs that reach one gateway during an advance share the next. In the first version each had its own, and an independent model-run test measured a tenth of the throughput at 1,000 connections.

In the first version the collector advanced the generation too. That is a put, so a store at its disk reserve stopped the collector that would have freed it, as an independent model-run test showed.

`s3gateway --adopt` makes a stale copy current, after its usual check of every record.

## Rejected on paper

| Option | Why not |
| --- | --- |
| Advance the generation at each start, or on a timer | A copy from after the last advance passes, and then fences the real directory. |
| Compare the directory's inode number | A snapshot keeps it, and some file systems change it with each mount. |
| Check all blobs at each start | The start takes as long as a listing of all objects, one damaged blob prevents it, and running gateways are not covered. |

## What remains

An interrupted copy can have the link without all blobs. It counts as [a damaged directory](gateway-damaged-directory.md). A collector on a copy that is still current frees garbage only there, so if the other directory is then written first, it keeps those bytes until an adoption. Gateways of earlier releases do not advance the generation.

## Cost

Each PUT, part, copy and complete waits for one more fsync, read and write, and beside concurrent ones for the running advance and for a conflict too. Those writes go to one key, so no upload succeeds while its range is unavailable. Every upload already needs the range of its intent and that of its bucket's record.

PUTs of 5 bytes per second through two gateways, on three CPUs of a busy host for everything, in three alternating runs of 4 s:

| Connections | Without the generation | With it |
| --- | --- | --- |
| 1 | 166, 200, 96 | 155, 131, 33 |
| 1,000 | 4,229, 5,074, 4,066 | 4,310, 3,458, 3,355 |

No PUT failed or took over 0.9 s.

## Tests

`TestStaleCopyOfDirectoryIsRefusedUntilItIsAdopted`, `TestRunningGatewayChangesNothingOnceItsDirectoryIsStale`, `TestCopyWithMarkerOfConcurrentPutIsStale`, `TestPutDoesNotShareAdvanceThatPrecedesItsBlob`, `TestConcurrentPutsKeepTheirDirectoryCurrent`, `TestCollectorNeedsNoPut`.
