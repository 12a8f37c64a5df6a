# The generators of `bench` divided an import differently, and left gaps

**Found by** a rehearsal with 50 cells and 150 importers on 14 CPUs.

**Symptom.** The checker reported 13,396 missing keys of the preload, although every importer had succeeded. The cluster had lost nothing.

**Cause.** Each generator listed the cells by itself, and divided the keys by their number. The list omits a cell that does not answer in time, so on that overloaded machine they counted 32 to 50. Each importer's number of keys matched one such count exactly. Together those parts cover 78% of the keys, and four reported keys that were looked up were among the others.

**Fix.** The first generator writes its count into the marker for which the others wait. A repeated preload keeps it.

**Test.** `TestGeneratorsAgreeOnTheCellCountOfAPreload`.
