# Witnesses never spread over the zones again

Found by two independent model-run tests, of clients' histories and of the operator's procedures.

After a zone had been down for 20 s, every range kept two witnesses in one of the other zones, and `status` was healthy.
The loss of that zone then stopped writes for 14 s.

The planner replaced only dead and draining witnesses, and balanced only a gross difference of load. Its pass for
diversity covered stores alone. `diversifyWitnesses` is now the counterpart. Each change costs the range's cached
entries, so it takes one range per plan.

`TestWitnessesSpreadOverAZoneThatReturns` shows it.
