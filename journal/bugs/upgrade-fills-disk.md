# The upgrade passed its space check and filled the disk

**Found by** an independent model-run test of the data tools.

**Symptom.** With 2,400 bytes of metadata per object, a store with the documented free space raised the format version, ran out of space, and converted in a loop. The first release refused the directory.

**Cause.** The check assumed that the result is no larger than the original. A record of just over half a block takes a whole one, and the two formats compress differently. The changelog and the reference also gave different amounts.

**Fix.** The check converts all records into a file system that only counts bytes.

**Rejected.** No factor is safe, because the original may be compressed to any degree. Raising the version after the real copy would need proof that the first release has not run since, and could not say how much is missing.

**Cost.** The upgrade from disk format 1 reads and encodes the state twice.

**Test.** `TestCheckSpaceCoversAConversionThatGrows`.
