# A long completion or copy never succeeded

Found by an independent model-run test of [the fix for abandoned requests](gateway-abandoned-deletes.md), which caused it.

## How it showed

A completion that took longer than boto3's read timeout failed on every retry, without any fault. At the default of 60 s that means objects of several GiB. The test scaled both down.

## Cause

The gateway sent nothing while it copied the bytes. The client closed the connection, and the gateway then rightly refused to write for it. Before that fix, the first attempt had stored the object unobserved.

## Fix

Once a completion, copy or part copy has been writing its blob for 5 s, the gateway sends 200 and then a space every 5 s. The result or the error follows as the body, as in S3. With a gateway that ran 5% of the time and a read timeout of 7 s, all three succeeded, and boto3 raised a failed condition.

The handler stays synchronous and the spaces go straight to the socket, because the request's strings alias buffers that fasthttp reuses after a failed response. Each earlier response on the connection is therefore flushed at once.

## Rejected on paper

Repeating `100 Continue` would keep the status code, but nothing obliges a proxy or an SDK to accept several. Starting by time alone would turn the 503 of an outage into a 200 with an error.

## Cost

A client of these three calls must look for an error in a 200, which the SDKs do. The connection closes afterwards. HTTP/1.0 gets no early response. A hung disk keeps the client waiting.

## Tests

`TestLongCompletionSendsItsHeadFirstAndItsOutcomeInTheBody`.
