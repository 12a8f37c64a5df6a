# A PUT without a length emptied its object

Found by an independent model-run test of the gateway's fixes.

## How it showed

A PUT or UploadPart with `UNSIGNED-PAYLOAD`, or a presigned one, had a body and neither `Content-Length` nor `Transfer-Encoding`. It got 200, and the object had 0 bytes.

## Cause

versitygw answers `MissingContentLength` if the header is absent. fasthttp adds `Content-Length: 0` to such a request before any handler runs, so the check never applied.

## Fix

The gateway looks at the headers as they were received, and removes the length that fasthttp has added. An explicit 0 still stores an empty object, and a copy still needs no length.

A body that ended within its first 8 KiB got 500 and not `IncompleteBody`. fasthttp reads those bytes before any handler, and versitygw has no option for its error handler. The gateway now wraps that handler. It reaches the server through an unexported field, so a version of versitygw that renames the field fails every test.

## Cost

A client that sends an empty object without `Content-Length: 0` now gets 411.

## Tests

`TestUploadWithMissingOrUnmetContentLengthChangesNothing`.

The helper `sendRawRequest` had stopped half-closing after complete requests, because a gateway that takes over a second then answers `RequestTimeout`. It half-closes after every request again. It accepts `RequestTimeout` only after that second, and then repeats the request, so that this 400 never stands in for another. Each body with a length is also sent on a connection that stays open, and must get the same status.
