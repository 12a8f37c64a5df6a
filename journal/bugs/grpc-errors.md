# gRPC clients and proxies could not use some errors

Found by an independent model-run test of the clients.

## How it showed

grpc-go reported a shed or denied call as `Internal`, and did not retry compressed or garbage calls. One Get of a missing key of control characters made nginx mark every cache as failed. An oversized body without a declared length got `resource_exhausted`, although no retry can succeed.

## Cause

Connect's error writer declares trailers in a way that the HTTP/2 server did not know, and Connect's handler sends headers before an error. The message quoted the whole key in a header, which exceeded nginx's 4 KiB. Connect chooses the code for its size limit.

## Fix

The HTTP/2 server sends any response that has a gRPC status and no body as one HEADERS frame. `grpc-message` keeps 512 bytes of an error. That is done on the header, because Connect's own errors quote request headers too. The port reads a unary call's body before Connect does, and answers `invalid_argument` to an oversized one.

## Cost

A long gRPC error loses its middle. JSON errors stay whole.

## Tests

`TestEveryGRPCErrorIsOneShortHeadersFrame`, `TestOversizedRequestIsNotRetryable`. `TestDirectHandlerRefusesInvalidBodies` had required the wrong code.
