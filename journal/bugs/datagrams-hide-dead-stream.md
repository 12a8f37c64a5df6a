# Datagrams hid a dead TCP connection from the Go client

Found by an independent model-run test of the clients.

## How it showed

A firewall dropped the established connections and passed UDP. Gets succeeded, and every List failed for up to 145 s.

## Cause

Any message reset the peer's silence, so it was never pinged or dialed again.

## Fix

If datagrams keep arriving while the stream has owed a reply for 300 ms, or after a call has timed out, the peer is pinged over the stream. Two seconds without a message on the stream end the connection. A large write no longer asks for a datagram reply, so that its reply shows progress while a ping waits behind a backlog.

## Cost

At most one more ping per 300 ms during slow listings.

## Tests

`TestDatagramsDoNotHideADeadStream`.
