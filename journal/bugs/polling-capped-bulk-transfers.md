# Timed polling capped an import at 100 MB/s

**Symptom.** The preload of 20 million keys took 21 s instead of 9, with most CPUs idle. Each store collected its garbage at exactly even intervals, which suggested a fixed rate.

**Cause.** A busy store [sleeps for 200 µs between its iterations](../wake-ups.md), and each iteration reads one buffer per connection. That of a client has 32 KiB.

**Fix.** A loop does not sleep after a read that has filled its buffer. `TestTimedPollingDoesNotSleepWhileASocketHasInput` fails without that.
In two alternating runs, `zephyr import` of 3 million objects then took 2.5 and 2.6 s instead of 4.5 and 6.4. The previous release took 3.4 and 3.0.

**Wrong guesses:** the pacing of flushes, and the admission of bulk steps. A bisection on busy CPUs named an unrelated commit.
