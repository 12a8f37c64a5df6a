# A range of similar objects was never backed up

**Found by** an independent model-run follow-up of earlier leads.

**How it showed.** 4.2 million objects with the same 2,000 bytes of metadata fitted in one part of 48 MiB. No attempt decoded and hashed those 8 GB within its 30 s.

**Cause.** Only the encoded size ended a part, and the work follows the decoded size.

**Fix.** A part also ends when its decoded records reach 8 times the limit. A delta or a patch that would exceed such a bound becomes a new base file.

Ending a part at half of the call's deadline was rejected without being built. A delta cannot end early, so a slow store would have written parts of one record.

**Cost.** More files for data that compresses more than 8 times.

**Test.** `TestPartOfSimilarObjectsHasABoundedDecodedSize`.
