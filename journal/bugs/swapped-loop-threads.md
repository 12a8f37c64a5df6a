# Two pinned loops that swapped threads lost a CPU

**Symptom.** With the generator's 18 loops pinned, a tenth of the arrivals were a second late although half of its CPUs were idle.

**Cause.** A pinned loop passes through the scheduler every 4 ms, and sometimes resumes on another thread. It then pins the new thread and gives the old one the
CPUs of the background threads. If another loop had meanwhile resumed on that old thread, that loop now shared the background CPUs until its own next change.
Collections make many loops change threads at once. The two loops of a cache in a store's process could do the same, and one then shared its CPUs with the store.

**Fix.** A loop that adopts a thread clears it in the record of any other loop.

**Test.** `transport.TestLoopKeepsItsCPUsOnTheFormerThreadOfAnother`.
