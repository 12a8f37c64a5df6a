# A write committed after its retry window and after a read

**Found by** two independent model-run tests, of the core and of the clients.

## How it showed

A leader appends a put and is cut off at once, while another voter is down. The caller gets errors. 40 s later a Get
returns the old value, which the witnesses prove fresh, because they never heard of the entry. Then the leader returns,
wins with its longer log, and commits the put. The history is linearizable. But the manual said that a read after 30 s
tells the outcome, and a caller who relies on that frees the bytes of an object that appears later. The S3 gateway did.

## Cause

The window was tested when a write was proposed. Nothing bounded the time from there to the commit, and a cached read
needs no majority.

## Fix

The commit cannot be bounded, so the read now fails or waits until the write is decided.

- A witness answers for a range only within 20 s of a request that its leader has answered after a ReadIndex round. The
  answer lists the keys of the entries that lack a witness quorum. A check renews the tag once it is 10 s old.
- That leaves writes that are proposed in the last 20 s of their window. For those the leader first commits an empty entry,
  with which it announces their keys for the next position. So the witnesses know of them before any log has them.
- A ReadIndex read waits for such a write of its own keys.

The end of the window is measured by the leader's wall clock, as before. The 20 s are measured by a witness's monotonic clock,
so the rule fails only if two witnesses were suspended with stopped clocks. Linearizability depends on neither.

## What was rejected

| Option | Why |
| --- | --- |
| Void an old entry. | A new leader cannot tell an inherited entry that was never committed from one that was acknowledged. Witnesses that know nothing of it may have restarted. |
| Announce every write before it enters a log. | It needs no renewal, and adds a round trip to every write. |
| Refuse attempts in the last 20 s of the window. | Writes would fail after an outage of 10 s, or with a clock that is 10 s behind. |
| Suspend the whole tag for a late write. | One client with a wrong clock would turn off the caches of its ranges. |
| Renew tags in the background. | Built. It woke idle ranges, which `TestIdleRangesSendNoRaftMessages` forbids. |

An earlier entry held that a write at 29.999 s would force every read through a majority. It only forces that write through the witnesses.

## Cost

- Each witness costs a range that is being read one ReadIndex round per 10 s.
- The first read of a range after 20 s without one waits for that round. Cached entries stay valid.
- A range without a leader serves cached reads for 10 to 20 s, and no longer without end.
- A write that arrives more than 10 s after its `first_sent_at` takes two commits, and the range's other writes wait meanwhile.
  That includes all writes of a client whose clock is more than 10 s behind.
- Logs may hold an admin entry without a command, and `TagInit` has a new field. Older programs read both correctly.

## Tests

`test/scenarios/latecommit_test.go`, `internal/witness/renewal_test.go`, and the mutants in `test/simulation/latewritemutants_test.go`.
