# One frame from a client crashed the process of a cache

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A native frame with a `get` and then a `put` was answered as the put. The next plain get on that loop
panicked with a nil pointer. In the default layout the cache runs in the store's process, so three frames stopped a cell.

**Cause.** The decoder kept a recycled message under the field number of the first body in its encoding, while the message
had the last one. `TryDecodeGet` then took a put for its spare get. The fuzz test showed a second form without a crash: after a
frame with an unknown field and then a get, the next frame with only that unknown field was decoded as an empty get.

**Fix.** `Recycle` takes the field number from the decoded body. Streams, datagrams and the proxy share that decoder, and no other
code looks at the first body. A second body stays valid, as it is in protobuf. To refuse it in `FramePolicy.Check` would not have
covered the frames of nodes, which have no policy, nor the unknown field.

**Cost.** None.

**Test.** `FuzzFrameDecodingIsIndependentOfEarlierFrames`, whose seeds have every pair of bodies.
