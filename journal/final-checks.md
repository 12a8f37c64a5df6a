# The last checks of the fourth release

## Problem
The scripts with which independent tests had shown the bugs of three releases had not run for hundreds of commits. Neither had a long run of the simulation. All ran on the product code of `f9635641`, on a machine with a load average of 100 to 300. [The promise check](promise-check.md) and [the mutants](simulation.md) have their own entries.

One change of the product followed, `72b99f04`, which [a script had shown the need for](slow-hosts.md). Only that script, the one for a cold start and the project's own tests ran after it.

## Scripts
| Scripts | Cases | Pass | Fail | No verdict |
| --- | --- | --- | --- | --- |
| Bugs of the first release | 15 | 15 | 0 | 0 |
| Bugs of the second release | 152 | 136 | 4 | 12 |
| Bugs of the third release, placement and the rolling upgrade | 8 | 8 | 0 | 0 |
| Overlapping failures of six machines, two trials each | 16 | 16, within 1.4 s | 0 | 0 |

Six of the passes needed `--caches 2`, the upgrade step of the changelog, because their scripts expect caches in processes of their own. Four scripts that only print measurements of load were not run.

| Failure | Cause | On `4aa021f` |
| --- | --- | --- |
| A quiet tenant's puts behind a slow link | A regression. It is fixed in `72b99f04`, and four runs then passed. | Passes |
| An absent voter returns to a cell of three stores | [A necessary wait](../docs/recovery.md#waits-that-are-necessary) | Fails |
| A store restarts beside a silent voter, in a cell of three stores | The same | Fails |
| `recover` refuses a current replica | By design, it first requires `remove` for stores that may still run. | Fails |

A script has no verdict if it cannot set its fault up. Eight of the twelve have none on `4aa021f` either. The other four:

- Two wait for calls that the gateway no longer makes. Adapted copies pass.
- One needs a split at a long key, which its listings did not cause in two runs. Its variant with a delimiter passes, and `4aa021f` passes both.
- One needs to see a migration's last step with six voters, and did not. It fails on `4aa021f`, so its bug, a `recover` that ignores replicas in another cell, is not shown to be gone by this script.

## Seeds
Of the fresh seeds 9,000,001 to 9,100,000, 99,997 passed. 76,000 ran in `TestRandomFaults`, and the others in nine other kinds of random run. None of the three failures gave a wrong answer. The first two pass after fixes to the simulation, and the third still fails.

| Seed | Failure | Cause |
| --- | --- | --- |
| 9010603 | The last pass over the garbage timed out. | [The simulation's collector](bugs/final-garbage-pass-timeout.md) |
| 9029200 | A write succeeded 73 s after the clocks were corrected. | [The simulation's client](bugs/list-restarts-fail-clock-check.md) |
| 9083257 | A LIST had no answer for two minutes after the faults had ended. | [A wait for a destroyed witness](bugs/simulation-misjudges-witness-wait.md) |

In the third, one of four witnesses was destroyed at 0.6 s, and the other three were wiped at 2.3 s. The three voters each started again by 2.42 s. All three then waited for the destroyed witness, to rule out a rollback of all stores. The simulation's operator removes a node only where `explainWitnessWait` finds the wait necessary, and it did not. Whether the product or that rule is wrong has not been established. At `383c2d7f`, this replays it:

```sh
go test ./test/simulation -run 'TestRandomFaults$' -seeds 1 -first-seed 9083257 -log
```
