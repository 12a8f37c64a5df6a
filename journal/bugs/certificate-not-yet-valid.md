# A certificate that became valid later was never loaded

Found by an independent model-run test of the operator's tools.

## How it showed

A certificate whose validity began 15 s after its installation caused one error in the log. The node kept the old one.

## Cause

The files of a failed reload counted as seen, although their validity depends on the time.

## Fix

Each poll verifies rejected files again, and reloads once they pass. Files that stay invalid are still logged once.

## Cost

None.

## Tests

`TestRejectedCertificateIsReportedOnceItBecomesValid`.
