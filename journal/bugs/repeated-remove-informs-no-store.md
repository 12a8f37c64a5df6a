# A repeated `remove NAME` informed no store

An independent model-run test of the controller's fixes removed a lost store while a second was down. The second returned and waited for it, so the operator repeated the command, as its output advises. It exited with 0, and the ranges kept waiting.

A retired store is awaited only under its address. The command found the name among the departed nodes, and took that for nothing left to do. It now looks up that node's address among the awaited ones. That costs nothing. `TestRepeatedRemoveByNameInformsAWaitingStore` shows it.

The first fix looked the address up among all nodes. A model-run test reused it for a store of another cell, which the repetition removed during its restart, so that it deleted its intact directory. Only an awaited ID of the departed node's own cell matches now, as `TestRepeatedRemoveSparesAnotherNodeAtTheAddress` shows.
