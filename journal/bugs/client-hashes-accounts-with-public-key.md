# A chosen bucket name shared another account's queue in a client

**Found by** an independent model-run test of the clients.

**How it showed.** A flood of a bucket whose name had the victim's 32-bit hash failed two thirds of the victim's puts on the same Go client.

**Cause.** [The caches' hash](hash-collisions.md) has a secret key, and the client's had the key 0.

**Fix.** Each client has a random key.

**Cost.** None.

**Tests.** `TestHashOfAnAccountDiffersBetweenClients`.
