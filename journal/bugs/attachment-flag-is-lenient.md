# `--attachment` dropped a null condition and truncated base64

**Found by** independent model-run tests of the new calls and of the clients.

**How it showed.** `zephyr put --attachment` with `"if_revision":null` wrote without the condition, and `"location":"disk7/0042"` lost
its last bits. `import-unproven` read a `null` in the same way.

**Cause.** The flag called `protojson.Unmarshal`, without the checks of [the JSON API](lenient-base64.md). The file of unproven writes has a third decoder.

**Fix.** The flag calls `httpapi.DecodeJSON`, and a line of unproven writes may have no `null`. `batch` and `import-unproven` also share the importer's
decoder of UTF-16, which they used to refuse with an unrelated error.

**Tests.** `TestEveryAttachmentFlagFollowsTheJSONAPI`, `TestNullIsRefusedAnywhereInALine`, `TestLinesMayBeUTF16` and `TestBatchReadsUTF16`.
