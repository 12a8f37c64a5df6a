# One invalid import call kept every store from flushing

Found in [a check of all request paths](request-paths-exceed-memory.md).

## How it showed

A native `Import` call with the admin role had one record with a key of 100,000 bytes. It was committed. All three stores then failed to flush their memtables, and each boot would replay it. `zephyr import` and `zephyr restore` send no such key.

## Cause

The leader checked the order and the version of each record, and left their sizes to the sender. The engine refuses a key above 4,000 bytes only when it flushes.

## Fix

The leader refuses a record whose key or value exceeds that of any object or garbage entry, before it proposes the entry.

It still does not decode the values. An admin who sends a malformed one makes the pages with that key fail, and harms no node.

## Cost

None.

## Tests

`TestOversizedImportedRecordIsRefusedBeforeItIsProposed`.
