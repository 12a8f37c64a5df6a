# `recover` left the old replicas and their tags valid

## How it showed

An independent model-run test of the operator's procedures cut two stores and a cache off, and recovered their range. Two puts with one `if_version` both succeeded. A later test of the operator's tools found two more ways. An interrupted recovery finished late and replaced its own repetition, with the writes since. And a cache kept serving old objects under the tag of a split that the survivor had missed. A design review found that a refused command turned the range's caching off for 10 minutes.

## Cause

The command left no record, and nothing stopped the lost stores. It ended the tags of one range ID, by a check with the highest epoch, before the survivor had tested its preconditions.

## Fix

The survivors first answer a dry run, which changes nothing. The controller then commits the plan and a fence, which names the range and the stores that are down. Each witness saves the fence, forgets all tags, and refuses those announcements. A store that is refused confirms no read either. The survivor creates the new range only when at most one witness lacks the fence. Any later controller finishes the attempt, and a second attempt outranks the first in generation and versions. A store leaves the fence once it has dropped the superseded replicas.

## Wrong guesses

Revoking the range's witnesses does the opposite of a fence, because a leader stops waiting for them. A fence by range ID alone misses the ranges that the lost stores have split off.

At first only the witnesses enforced the fence. A model-run test of the fix had all three revoked, and a new controller then published the old range, which served. Now the roster names the fenced stores, which adopt no revocation and confirm no read, and each controller starts with the recovered descriptors.

## Cost

Each recovery invalidates all cached entries of the cell. A store that was down during a recovery can lead no write for a few seconds after its return. The system range keeps one record per recovered range.

No fence reaches a majority behind a complete partition, so [the command refuses then](recover-beside-running-majority.md).

## Tests

`TestSupersededRangeStaysFencedAfterItsWitnessesAreRevoked` shows only the need for the recovered descriptors, and `TestFencedStoreLearnsOfNoRevocation` covers the rule for rosters. The others are `TestRecoverFencesAMajorityThatIsOnlyCutOff`, `TestRepeatedRecoveryOutranksAnInterruptedOne`, `TestRecoverInvalidatesTheTagOfARangeThatTheSurvivorDoesNotKnow`, `TestRefusedRecoveryLeavesTheWitnessesUnchanged`, and the mutants `recovery-fences-no-store` and `recovery-keeps-tags`.
