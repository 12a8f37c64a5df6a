# A connection to the wrong witness blocked writes for good

## How it showed

An independent model-run test of the operator's procedures left the lead for NAT and service addresses. On real processes behind forwarders, the addresses of two witnesses led to each other for one second. No put succeeded in the 40 s after they were right again, and every node was `live`.

## Cause

Stores and caches dialed a witness by its address alone. The other witness refused each message, but answered, so the connection was never replaced. The controller's own pings found both witnesses in order.

## Fix

They name the witness's ID in the handshake, as they do for stores. Any other node refuses the connection, which is then dialed again. The same put succeeds at once.

## Cost

None.

## Test

`TestNoNodeKeepsAConnectionToAnotherWitness`.
