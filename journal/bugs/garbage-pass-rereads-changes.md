# One key with many changes stalled every garbage pass

**Found by** two independent model-run tests, of the new calls and of the limits of the data.

**How it showed.** One key was overwritten 20,000 times with a label while its consumer was down. A pass then took 1,250 pages and over a minute to return one entry of a later bucket.

**Cause.** Reading the key's changes used up the scan's budget of bytes, so the scan ended after one withheld entry, and the next read them again.

**Fix.** After a withheld entry the scan seeks past its key, whose later entries are withheld too. The reads for a key no longer end a scan within that key.

**Test.** `TestGarbagePassReadsTheOtherRecordsOfAKeyOnce`.
