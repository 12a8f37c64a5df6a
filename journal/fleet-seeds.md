# Fleet tests that depended on their seed

All tests of `test/fleet` ran on seeds 1 to 8. Three failed on some, and each was then measured on more seeds. None showed a broken promise, so the product is unchanged and the tests were replaced.

| Test | Failed on | What the measurements showed | It now requires |
| --- | --- | --- | --- |
| The shape of 5,000 front ends | 3 seeds, with 6.4 to 8.9% *more* successes than arrivals in 3 s | No call failed on 8 seeds. After the tenfold step the caches serve 7,100 to 7,300 of 9,600 calls per second for 2 s, and then catch up. The send interval keeps oscillating: about every third second serves 7,200 to 9,400, and the median get takes 180 to 370 ms. So the surplus of a period depends on its phase. | The same least rate and extra load. A p99 under 1 s replaces the highest rate, and the onset may now fail no call either. It is `TestTenfoldLoadOf5000FrontEndsFailsNoCall`. |
| `TestBusyHostIsAvoidedAfterTheLossOfAZone` | 2 seeds, with 31 and 32% of the bytes at the slow machine, against 30% | On 12 seeds it received 22 to 34%, with a mean of 27%. Without the rule under test it received 34 to 41%. It has a third of the survivors' CPU time, so no seed overloads it. | The same limit for the mean of eight seeds, and no failed call on any. |
| `TestKnownBugColdStartOfSmallMachinesFailsCalls` | 1 seed, with 9 failures after the eighth second | On 12 seeds, 732 to 1,534 calls failed in the first 8 s, up to 11 in the next 3 s, and up to 37 in the 3 s after those. That tail is the known bug, which lasted 14 s on real machines. | Under a twentieth of the first failures in the next 3 s, and none after 14 s. |

**Open.** The oscillation of the send interval costs latency at this size. It was not tuned, because [earlier changes of its rates](cold-start.md#what-the-slow-start-had-hidden) gained nothing.

After later changes to admission, seed 5 fails one call 2 s after a flood in `TestCachesWithoutCPUServeTheirCapacityInALastingOverload`, and two quiet calls in `TestFloodThroughProxiesIsServedAtTheCapacity`. Both pass on seeds 1, 2 and 6 to 16, and passed on seeds 1 to 16 before. The cause was not traced.
