# One large request made a quiet account wait for the write throttle

**Found by** `TestLargePreviousValuesThrottleOnlyTheirAccount`, after an unrelated change had shifted its schedule. It had failed with one of eight seeds before.

**How it showed.** When the throttle began, a quiet account's put took 20.2 ms instead of 2.

**Cause.** A request is charged after its admission. Nine puts of 8 KiB left a debt of 118 ms, which exceeded the whole overdraft of 100 ms that large requests leave to small ones.

**Fix.** The overdraft of small requests starts behind the debt of the last large one.

**Cost.** Admission can be one more overdraft ahead of its tokens.

**Tests.** That scenario, unchanged, which now passes with twelve seeds, and `TestOneLargeRequestLeavesSmallOnesTheirOverdraft`.
