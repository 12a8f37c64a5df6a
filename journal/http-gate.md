# A gate for floods over gRPC and JSON

## The bound

A caller that keeps its excess in a queue, first in and first out, has goodput only while the server takes calls as fast as they arrive. Otherwise the queue grows to the timeout, and every call that leaves it is about to expire. Draining it in bursts gains nothing: a burst of refusals buys as much time as its calls took to arrive, so at four times the capacity each success still needs three refusals. If a refusal costs r of an answer, the server serves at most (1 - 4r) / (1 - r) of its capacity.
