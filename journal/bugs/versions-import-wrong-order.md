# `versions import` accepted a key's versions in the wrong order

**Found by** an independent model-run test of the commands' input.

**How it showed.** The S3 SDKs list versions and delete markers separately. A file that joined both lists and was sorted by key passed
the check, and made deleted objects current.

**Cause.** The command checked the order of the keys, and never compared `modified_at`.

**Fix.** It refuses a line that is newer than the previous one of its key. It does not sort the lines, because equal times are common and a
source may order its versions by arrival. For such a source, `--allow-unordered-times` states that the order is right.

**Test.** `TestVersionsOfAKeyMustBeNewestFirst`.
