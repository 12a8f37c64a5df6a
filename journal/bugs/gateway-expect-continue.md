# `100 Continue` revived an abandoned PUT

Found by an independent model-run test of [the fix for abandoned requests](gateway-abandoned-deletes.md).

## How it showed

boto3 sent a PUT to a paused gateway, timed out and closed the connection. 35 s later it stored the key through another gateway. The first one resumed, and its PUT replaced that object.

## Cause

A client that had ended its half of the connection counted as present for a second after the gateway's last output. boto3 and the AWS CLI send `Expect: 100-continue`, so the resumed gateway wrote first and then found its output recent. The response to a pipelined request had the same effect. On loopback the client's reset arrives at once and hid this.

## Fix

The second counts from the connection's start, which the gateway reads from the kernel when it accepts the connection. Nothing renews it.

## Cost

A client that half-closes a connection which is older than a second gets `RequestTimeout`, also right after a response.

## Tests

`TestOutputOfGatewayRevivesNoAbandonedPut`.
