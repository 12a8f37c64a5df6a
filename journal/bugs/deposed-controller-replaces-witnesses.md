# A deposed controller replaced healthy witnesses

Found by an independent model-run check of clients' histories.

The controller's zone could send but not receive. Its probes of the healthy witnesses failed, and it ordered the leaders
in the other zones to replace them with its own zone's spare. Six of nine ranges took no write for 15 s.

The planner saw the membership in memory, which is ahead of what is committed. A controller that cannot commit any more
acted on revocations that never happened. The same held for every other change, such as a retired store or a drain order.

So the fix is not in the revocation. The scheduler now carries out a plan only after everything that the plan saw is
committed. A plan that follows a change of the membership waits for one commit.

`TestScriptDeposedControllerReplacesNoWitness` shows it, with the mutant `deposed-controller-replaces-witnesses`, which also
removes a second guard: a probe waits for the system range's majority. `plan-runs-before-the-commit` removes only the
scheduler's wait, and fails `TestControllerReplacesNoWitnessBeforeItsDrainIsCommitted`.

**Cost.** Only that wait. It was not timed.
