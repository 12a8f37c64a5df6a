# A founder with a disk from before `init` never rejoined

## How it showed

An independent model-run test of the stores' recovery restored such an image. The store ran, and its cell stayed under-replicated.

## Cause

The controller refused a founder's incarnation for ever, so as not to race with `zephyr init`.

## Fix

Once the founder has used its ID, the controller tells a store without one to take a new incarnation.

## Cost

None.

## Tests

`TestFounderWithADiskFromBeforeTheBootstrapRejoins`.
