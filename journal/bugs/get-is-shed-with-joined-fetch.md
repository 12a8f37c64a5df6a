# A get was shed with the fetch that it had joined

**Found by** an independent model-run test of overload, by reading the code.

**How it showed.** A cache merged all misses of one key into one fetch, which waited as the work of the first. A foreground get of a quiet account so waited behind a flood, or as background work, and got its `resource_exhausted`.

**Fix.** A get joins only a fetch of its own account and class.

**Cost.** Accounts that miss the same key at once each fetch it.

**Tests.** `TestGetIsNotShedWithTheFetchOfAnotherAccountOrClass`.
