# A needless wait, and two wrong lines of `status`

| Found by | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| The promise check | Two silent witnesses needed `zephyr remove` beside a cache of another cell that had restarted. | Its address answered, and nothing showed that the process was new. The controller now asks it to register, which replaces the old registration. | `TestRestartedCacheOfAnotherCellBlocksNoRevocation` |
| An independent model-run test of the recovery fixes | `status` said that writes wait for two witnesses, although no range had them. | It described every blocked revocation. It now requires a range with that witness and a second failed one. | `TestStatusNamesNoWaitForWitnessesThatNoRangeHas` |
| The same test | The advice for an awaited store blamed a restart where there was none. | The sentence was fixed text, and now names no cause. | `TestStatusNamesTheAwaitedStoreAndRemoveNeedsNoController` |

The first fix costs one message.
