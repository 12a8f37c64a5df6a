# `remove` refused the witnesses that `status` named

An independent model-run test of the latest fixes lost all witnesses of a cell, and later restarted all its stores. The cell waited for the witnesses, and each `zephyr remove` failed. Without a controller, the command knew a witness only from the descriptors, which no longer name revoked ones, and it required an ID. It now accepts an awaited witness by its address, which is all that the stores need. That costs nothing. `TestRemoveEndsTheWaitForWitnessesThatWereRevoked` shows it.
