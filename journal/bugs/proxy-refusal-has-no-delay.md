# A proxy's own refusals named no delay

**Found by** an independent model-run test of the clients.

**How it showed.** Up to two thirds of the 429 responses of a proxy had no `Retry-After`.

**Cause.** The client and the proxy built four such errors themselves, without a delay.

**Fix.** They use `rpc.NewShedError`, and the HTTP API supplies a delay for any `resource_exhausted` that has none.

**Cost.** None.

**Tests.** `TestEveryRefusalNamesADelay`.
