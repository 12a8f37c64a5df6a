# An import with a low rate loaded nothing beside other imports

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `import --max-rate 2000` loaded none of 40,000 objects and failed after 2 minutes, while a small import into the same range started every 2 s.

**Cause.** A slow stream collects a part for 5 s after it has read the range's generation. Each other import, and each split, ends that generation. So the part was refused, and the next attempt took 5 s again.

**Fix.** That delay halves with each discarded part, as the size of an upload does, and grows by an eighth with each loaded entry.

**Rejected.** Reading the generation again before the entry would save the records, but no upload, whose files belong to one generation.

**Cost.** A discarded part has still used its share of the rate.

**Test.** `TestSlowSourceProgressesBesideFrequentImports`.
