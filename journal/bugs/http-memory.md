# HTTP calls took a cache far past its memory

Found by independent model-run tests of the clients, of the cache and of earlier leads.

## How it showed

A cache of 256 MiB reached 1,011 MiB under AckGarbage calls with 130,000 empty entries, and 727 MiB under unread `/metrics` responses. Valid AckGarbage, ListGarbage and canceled List calls exceeded `--memory` too.

## Cause

A call was charged by the size of its request, and only until its caller left.

## Fix

Each path of the port was checked for memory that outgrows its charge:

| Path | Now |
| --- | --- |
| Every unary call, admin calls included | The body is decompressed only up to the limit. Its elements are counted and reserved before they are decoded. |
| AckGarbage | It reserves a write for each entry. |
| ListGarbage | The page is transcoded like that of a List, and never decoded. |
| A canceled call | Its reservation lasts until the cache replies. |
| `/metrics` | One response is rendered at a time, and only its bytes wait for the client. |
| Reflection | Requests have up to 4 KiB, and responses are not compressed. |
| `/discovery` and the probes | Unchanged: their responses are a line. |
| Profiles and the status page | See [the check of all paths](request-paths-exceed-memory.md). |

Keeping the reservation of a canceled call was not enough. Under a flood of Lists on a loaded host, a cache of 128 MiB had these peaks:

| Change | Peaks, in MiB |
| --- | --- |
| The reservation lasts until the reply | 125 and 154 |
| A List in flight also reserves the second copy of its page | 118 to 139 in seven runs |
| The buffers of large pages are also reused | 119 to 123 in six runs |

The last excess was garbage that the runtime's soft limit did not collect in time. Only the direct handler reuses buffers, and floods of compressed or gRPC-Web Lists were not measured.

Connect decompressed an oversized body to its end only to report its size, which explains a report that compressed bodies slowed other clients. Failed TLS handshakes are now logged once per second at most. net/http accepts 4 KiB more headers than its limit, which is no bug here, because they are charged.

## Cost

A pass over each body above 128 bytes, and a copy of the bodies that Connect serves. One connection is shed at half as many Lists in flight.

## Tests

`TestElementsAreCountedBeforeTheyAreDecoded`, `TestAcknowledgementReservesAWriteForEachEntry`, `TestGarbagePageIsTranscodedWithoutDecoding`, `TestCanceledCallKeepsItsMemoryUntilTheBackendReplies`, `TestRenderingEndsAndIsChargedBeforeTheClientReads`.
