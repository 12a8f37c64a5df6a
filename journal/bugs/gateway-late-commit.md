# The gateway took a delay as proof that a write was lost

Found by two independent model-run tests, of the core and of the connectors.

## How it showed

A write waited in the log of a leader that was cut off. After two minutes an abort of its upload succeeded, and then the write committed and replaced the object. By reading, the collector would free the blob of such a write after 12 hours.

## Cause

The retry window limits when a leader accepts a write, and not when the write commits. The gateway waited for the window and then read the key.

## Fix

Before it reads, it passes a write whose condition never holds through the key's log. Once that has its result, every earlier entry is applied or lost.

## Cost

One write for each expired claim, and up to two for each expired intent.

## Tests

`TestCollectorKeepsBlobOfWriteThatWaitsInLog`, `TestAbortFailsIfWriteOfExpiredClaimWaitsInLog`.
