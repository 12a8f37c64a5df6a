# Import changed its input, and dump missed damage

**Found by** an independent model-run test of the data tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lone surrogate in UTF-16 input became U+FFFD in a key. | The library's decoder substitutes it, and has no strict mode. | The line is refused. | `TestInvalidUTF16IsRefusedWithItsLine` |
| `"size":"1p4"` became 16. | `big.ParseFloat` takes binary exponents. | Such a size is parsed as the API does. | `TestBadLineNamesItsCause` |
| A line had both `modified_at` and `modifiedAt`, and one was dropped. | The decoder compares names literally. | Both spellings of a field on one line are refused. | `TestBadLineNamesItsCause` |
| `dump` of a state directory passed with a flipped bit. | A scan reads no filter and no hidden page. | It also verifies each table file, and so reads the data twice. | `TestDumpPrintsFilesAndReportsDamage` |

A later check on separate processes tried 36 unusual lines and 325 flipped bits in a state directory. `dump` reported every bit. The only value that `import` changed was a time with more than nine decimals, which it cuts to the nanoseconds that an object can hold.

The same test saw one key's garbage records from several moments in a backup. That was first taken for no bug, and [is fixed](backup-keeps-acknowledged-garbage.md).

**Cost.** `dump` reads a state directory twice, and `import` refuses those lines.
