# A location that passed from the object to an attachment became garbage

**Symptom.** A Put with `enqueue_previous` gave the location of the replaced object to an attachment. The location entered the garbage queue, so a collector would have freed bytes that the attachment named.

**Cause.** Only the opposite direction was handled. The model test drew no write with both `enqueue_previous` on the object and attachments.

**Fix.** Both directions share one check. Two attachments with one location still make two entries, because Zephyr counts no references, and the manual now says so.

**Found by** an independent model-run test, by reading and then on real processes.

**Test.** `TestLocationThatPassesFromTheObjectToAnAttachmentIsNoGarbage`.
