# A gateway accepted an empty mount point as its directory

Found by an independent model-run test of the connectors.

## How it showed

A gateway that started before its volume was mounted acknowledged PUTs. With the volume back, those objects had no bytes.

## Cause

It initialized any directory without an owner, although the cluster already had one.

## Fix

The first gateway initializes the directory and only then writes the owner record. If the record exists, the directory must have that owner.

## Cost

After a directory is lost for good, the operator creates the `OWNER` link that the error names.

## Tests

`TestSecondDirectoryIsRefused`.
