# DeleteObjects went on long after its client had gone

Found by an independent model-run test of the S3 gateway.

## How it showed

During an outage the request had no answer for 60 s. The client then stored one of the keys again, and the abandoned request deleted it.

## Cause

The keys were deleted one after another, each with a new timeout of 20 s and a new `first_sent_at`.

## Fix

All keys share one timeout and one `first_sent_at`, so no leader accepts any of them more than 30 s after the start. Up to 64 are in flight at once, or a healthy cluster with slow disks could not finish 1,000 in time.

A PUT, copy or complete had the same fault behind a long copy, a slow disk or a pause of the gateway. Each write of an object or part now takes its `first_sent_at`, and then asks the kernel whether the client has closed the connection. The first version allowed a second after the client's last byte. A test of that fix showed that a closed socket delivers the rest of a large body when a paused gateway resumes, so the second then counted from the gateway's last output. That had [a gap of its own](gateway-expect-continue.md).

A later model-run test found that `DeleteObjects` asked only once. A gateway that resumed from a pause of 3 s started over 900 deletes after its client had closed, and removed a later PUT. Each delete now asks, after the read of its condition. A complete had the same gap while it wrote its claim, so it asks again and releases the claim. A write that has already started can still take effect, as any write with an unknown outcome can.

## Cost

The keys of one request are no longer deleted in order. A client that ends its half of the connection gets `RequestTimeout` unless the write starts within a second of the connection's start.

## Tests

`TestDeleteObjectsDatesAllWritesAtItsStart`, `TestAbandonedRequestStartsNoWrite`, `TestAbandonedPutWhoseBodyEndsLateStartsNoWrite`, `TestDeleteObjectsStopsWhenItsClientHasGone`, `TestDeleteThatIsAbandonedDuringItsConditionStartsNoWrite`, `TestCompleteThatIsAbandonedDuringItsClaimStartsNoWrite`.
