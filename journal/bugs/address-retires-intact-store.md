# Another node at its address retired an intact store

## How it showed

An independent model-run test of the operator's procedures started witnesses whose `--advertise` named the ports of running stores. All three stores quarantined their data. A test of the stores' recovery booted two stores before their disks were mounted, and then with them: 25 of 61 ranges lost their majority.

## Cause

A registration retired whichever member had the address, without any check. A retired store was never readmitted while another member had its address.

## Fix

The controller dials the address first. A store takes an address only if it answers there with its incarnation. A witness takes only that of a witness that does not answer. The same check lets the intact disk take its address and ID back, unless no range needs it.

The empty directory then loses what it has received. So the cell repairs but does not balance while a range has most of its voters on retired stores.

## Cost

A witness can take a store's address only after `zephyr remove`. Balancing, merges and migrations for balance pause until such a range is back or recovered. If no range had its majority on the unmounted disks, balancing continues, and mounting two of them at once is the loss of two disks.

## Tests

`TestNodeThatAdvertisesTheAddressOfARunningNodeIsRefused`, `TestIntactDisksServeAgainAfterABootOnEmptyDirectories`, and the mutants `any-node-takes-an-address` and `empty-directories-receive-majorities`.
