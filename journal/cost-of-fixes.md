# What the correctness fixes cost

The fixes on the request path have not been timed yet.
