# A restarted cache delayed the revocation of witnesses

**Found by** an independent model-run test.

**How it showed.** A cache was killed and restarted. When two witnesses returned with empty disks a few seconds later, writes failed for 12 s with every node running.

**Cause.** A revocation needs the confirmation of every registered cache process, or the end of the leases. The killed process never confirms.

**Rejected.** A new process at the same address proves nothing. The old one may run behind a partition with a valid lease, beside the two old witnesses, while another machine has taken its address. A refused connection proves as little. Fencing the old registration at the witnesses fails too, because the two that matter are the lost ones. A file with the previous incarnation would be a proof, but a cache has no directory that outlives it.

**Fix.** A cache sends a `PortBinding` with its heartbeats, and the controller ends each registration that has the same `port_id` and an earlier time.

1. One kernel gives a TCP address in one network namespace to one listener at a time. `port_id` hashes the boot ID, the namespace and the address.
2. A process reads `CLOCK_BOOTTIME` while it holds the port, and releases the port only after its loops have stopped. The order of shutdown had to change for that.
3. So the process with the earlier time had stopped before the later one sent a heartbeat. A stopped process answers no read, which is all that a release promises.

The times matter: without them, a delayed heartbeat of the dead process would end the registration of the live one. A cache of another cell registers only on demand, so a revocation asks the process at each registered address to register.

**Limits.** A reboot, or a new network namespace, still leaves the old registration to expire, in about 22 s. Clones of one running virtual machine share a boot ID, so the guarantees now exclude clones that advertise one address at once. The binding is recorded only after finalization.

**Tests.** `TestScriptRestartedCacheDelaysNoRevocation` and its neighbours, and the mutants `binding-of-another-kernel-ends-registration` and `earlier-binding-ends-registration`. `TestScriptNewCacheAtTheSameAddressDoesNotEndTheOldRegistration` required the wait after a kill, and now requires it after a power loss.
