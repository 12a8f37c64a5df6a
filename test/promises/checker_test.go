package promises

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// script builds a history in which each call starts after the previous one has ended.
type script struct {
	history
	now time.Duration
}

func newScript() *script {
	return &script{history: history{bucket: "bucket", keys: []string{"a", "b", "d/x", "m/1", "m/2"}}}
}

func (s *script) newCall(r result) call {
	s.now += 10
	return call{start: s.now, end: s.now + 5, result: r}
}

func (s *script) addWrite(request writeRequest, results ...result) *write {
	w := &write{writeRequest: request}
	for _, r := range results {
		w.attempts = append(w.attempts, s.newCall(r))
	}
	s.writes = append(s.writes, w)
	return w
}

// addPut adds a successful put whose version is its ID.
func (s *script) addPut(key string, id uint64) *write {
	return s.addWrite(writeRequest{id: id, key: key}, newSuccess(id, id))
}

func (s *script) addDelete(key string) {
	s.addWrite(writeRequest{id: 1000 + uint64(len(s.writes)), key: key, isDelete: true}, result{code: codeOK})
}

func (s *script) addGet(key string, r result) { s.reads = append(s.reads, read{key, s.newCall(r)}) }

// addListing adds one call per page. Each page but the last has a token.
func (s *script) addListing(request listRequest, pages ...page) {
	if request.maxKeys == 0 {
		request.maxKeys = 1000
	}
	for index := range pages {
		if pages[index].call = s.newCall(result{code: codeOK}); index < len(pages)-1 {
			pages[index].nextPageToken = "token"
		}
	}
	s.listings = append(s.listings, listing{request, pages})
}

func newSuccess(writeID, version uint64) result {
	return result{code: codeOK, object: object{writeID: writeID, version: version}}
}

// newPage lists keys[index] as written by ids[index].
func newPage(keys []string, ids ...uint64) (p page) {
	for index, key := range keys {
		p.objects = append(p.objects, listedObject{key, object{writeID: ids[index], version: ids[index]}})
	}
	return p
}

var (
	notFound    = result{code: codeNotFound}
	unavailable = result{code: codeUnavailable}
	shed        = result{code: codeResourceExhausted}
	conflict    = result{code: codeFailedPrecondition}
)

// prependPuts returns a script that first puts a, b and d/x with the IDs 1, 2 and 3.
func prependPuts(build func(*script)) func(*script) {
	return func(s *script) {
		s.addPut("a", 1)
		s.addPut("b", 2)
		s.addPut("d/x", 3)
		build(s)
	}
}

func listPromises(findings []finding) (promises []promise) {
	for _, f := range findings {
		promises = append(promises, f.promise)
	}
	return slices.Compact(promises)
}

func TestCheckerAcceptsValidHistories(t *testing.T) {
	for name, build := range map[string]func(*script){
		"unknown write applies late": func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a"}, unavailable, shed)
			s.addGet("a", newSuccess(1, 1))
			s.addGet("a", newSuccess(4, 9))
		},
		"unknown write never applies": func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", isDelete: true}, unavailable)
			s.addGet("a", newSuccess(1, 1))
		},
		"retry returns the first result after a later write": func(s *script) {
			w := s.addWrite(writeRequest{id: 4, key: "a", ifVersion: 1}, unavailable)
			s.addPut("a", 5)
			w.attempts = append(w.attempts, s.newCall(newSuccess(4, 4)))
			s.addGet("a", newSuccess(5, 5))
		},
		"race has one winner": func(s *script) {
			loser := s.addWrite(writeRequest{id: 4, key: "a", ifVersion: 1}, conflict)
			s.addWrite(writeRequest{id: 5, key: "a", ifVersion: 1}, newSuccess(5, 5))
			loser.attempts[0].end = s.now
		},
		"listing has short and empty pages": func(s *script) {
			s.addListing(listRequest{delimiter: "/"}, newPage([]string{"a"}, 1), page{}, newPage([]string{"b"}, 2), page{commonPrefixes: []string{"d/"}})
		},
		"key is put behind the page token": func(s *script) {
			s.addDelete("b")
			s.addListing(listRequest{}, newPage([]string{"a"}, 1), newPage([]string{"d/x"}, 3))
			s.addPut("b", 4)
			s.listings[0].pages[1].call = s.newCall(result{code: codeOK})
		},
		"start_after skips its common prefix": func(s *script) { s.addListing(listRequest{delimiter: "/", startAfter: "d/a"}, page{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			prependPuts(build)(s)
			require.Empty(t, checkHistory(&s.history))
		})
	}
}

func TestCheckerFindsEachViolation(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected promise
		build    func(*script)
	}{
		{"lost put", promiseLinearizability, func(s *script) { s.addGet("a", notFound) }},
		{"lost put of an earlier round", promiseLinearizability, func(s *script) {
			s.initial = map[string]keyState{"m/1": {current: object{writeID: 9, version: 9}}}
			s.addGet("m/1", notFound)
		}},
		{"lost delete", promiseLinearizability, func(s *script) { s.addDelete("a"); s.addGet("a", newSuccess(1, 1)) }},
		{"stale read", promiseLinearizability, func(s *script) { s.addPut("a", 4); s.addGet("a", newSuccess(1, 1)) }},
		{"read of a later write", promiseLinearizability, func(s *script) { s.addGet("a", newSuccess(4, 4)); s.addPut("a", 4) }},
		{"new value and then old value", promiseLinearizability, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a"}, unavailable)
			s.addGet("a", newSuccess(4, 4))
			s.addGet("a", newSuccess(1, 1))
		}},
		{"wrong previous", promiseLinearizability, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", returnsPrevious: true}, newSuccess(4, 4))
		}},
		{"no winner", promiseLinearizability, func(s *script) { s.addWrite(writeRequest{id: 4, key: "a", ifVersion: 1}, conflict) }},
		{"if_absent on an existing key", promiseLinearizability, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", ifAbsent: true}, newSuccess(4, 4))
		}},
		{"delete applied twice", promiseLinearizability, func(s *script) {
			w := s.addWrite(writeRequest{id: 4, key: "a", isDelete: true}, unavailable)
			s.addGet("a", notFound)
			s.addPut("a", 5)
			w.attempts = append(w.attempts, s.newCall(result{code: codeOK}))
			s.addGet("a", notFound)
		}},
		{"two winners", promiseOneWinner, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", ifVersion: 1}, newSuccess(4, 4))
			s.addWrite(writeRequest{id: 5, key: "a", ifVersion: 1}, newSuccess(5, 5))
		}},
		{"put applied twice", promiseAtMostOnce, func(s *script) { s.addGet("a", newSuccess(1, 7)) }},
		{"retry with another result", promiseAtMostOnce, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", ifVersion: 1}, newSuccess(4, 4), conflict)
		}},
		{"reused request ID accepted", promiseAtMostOnce, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", requiredCode: codeInvalidArgument}, conflict)
		}},
		{"version reused after a delete", promiseVersions, func(s *script) {
			s.addDelete("a")
			s.addWrite(writeRequest{id: 4, key: "a"}, newSuccess(4, 1))
		}},
		{"version falls", promiseVersions, func(s *script) { s.addWrite(writeRequest{id: 4, key: "b"}, newSuccess(4, 1)) }},
		{"version of an earlier round reused", promiseVersions, func(s *script) {
			s.initial = map[string]keyState{"m/1": {maxVersion: 4}}
			s.addPut("m/1", 4)
		}},
		{"shed write is visible", promiseNoEffect, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a"}, shed)
			s.addGet("a", newSuccess(4, 4))
		}},
		{"failed write is visible", promiseNoEffect, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", ifAbsent: true}, conflict)
			s.addGet("a", newSuccess(4, 4))
		}},
		{"expired write is visible", promiseNoEffect, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", requiredCode: codeDeadlineExceeded}, result{code: codeDeadlineExceeded})
			s.addGet("a", newSuccess(4, 4))
		}},
		{"corrupt payload", promiseIntegrity, func(s *script) {
			s.addGet("a", result{code: codeOK, object: verifyObject("bucket", "a", new(buildPayload("bucket", "b", 1)))})
		}},
		{"internal error of a read", promiseRetryableErrors, func(s *script) { s.addGet("a", result{code: "internal"}) }},
		{"invalid_argument for a valid write", promiseRetryableErrors, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a"}, result{code: codeInvalidArgument})
		}},
		{"stale listing", promiseListFreshness, func(s *script) {
			s.addPut("a", 4)
			s.addListing(listRequest{prefix: "a"}, newPage([]string{"a"}, 1))
		}},
		{"key skipped between pages", promiseListFreshness, func(s *script) {
			s.addListing(listRequest{}, newPage([]string{"a"}, 1), newPage([]string{"d/x"}, 3))
		}},
		{"listing ends early", promiseListFreshness, func(s *script) { s.addListing(listRequest{}, newPage([]string{"a", "b"}, 1, 2)) }},
		{"missing common prefix", promiseListFreshness, func(s *script) { s.addListing(listRequest{delimiter: "/", startAfter: "b"}, page{}) }},
		{"common prefix of a deleted key", promiseListFreshness, func(s *script) {
			s.addDelete("d/x")
			s.addListing(listRequest{delimiter: "/", prefix: "d"}, page{commonPrefixes: []string{"d/"}})
		}},
		{"common prefix of unwritten keys", promiseListFreshness, func(s *script) {
			s.addListing(listRequest{delimiter: "/", prefix: "m"}, page{commonPrefixes: []string{"m/"}})
		}},
		{"unsorted page", promiseListOrder, func(s *script) { s.addListing(listRequest{}, newPage([]string{"b", "a", "d/x"}, 2, 1, 3)) }},
		{"oversized page", promiseListOrder, func(s *script) { s.addListing(listRequest{maxKeys: 2}, newPage([]string{"a", "b", "d/x"}, 1, 2, 3)) }},
		{"repeated common prefix", promiseListOrder, func(s *script) {
			s.addListing(listRequest{delimiter: "/", prefix: "d"}, page{commonPrefixes: []string{"d/"}}, page{commonPrefixes: []string{"d/"}})
		}},
		{"key outside the prefix", promiseListOrder, func(s *script) { s.addListing(listRequest{prefix: "a"}, newPage([]string{"a", "b"}, 1, 2)) }},
		{"start_after is inclusive", promiseListOrder, func(s *script) { s.addListing(listRequest{startAfter: "d/x"}, newPage([]string{"d/x"}, 3)) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript()
			prependPuts(test.build)(s)
			require.Equal(t, []promise{test.expected}, listPromises(checkHistory(&s.history)))
		})
	}
}

func TestAuditFindsLostAndUnreadableKeys(t *testing.T) {
	entry := ledgerEntry{expected: newSuccess(2, 2).object}
	require.Empty(t, entry.checkRead(call{result: newSuccess(2, 2)}))
	for _, audit := range []result{notFound, newSuccess(1, 1), unavailable} {
		require.Equal(t, []promise{promiseDurability}, listPromises(entry.checkRead(call{result: audit})), audit)
	}
}

func TestReplayMustReturnTheFirstResult(t *testing.T) {
	answer := call{result: newSuccess(1, 1)}
	require.Empty(t, checkReplay(&writeRequest{}, answer, answer))
	require.Empty(t, checkReplay(&writeRequest{}, answer, call{result: unavailable}))
	require.Equal(t, []promise{promiseAtMostOnce}, listPromises(checkReplay(&writeRequest{}, answer, call{result: newSuccess(1, 2)})))
}

func TestOutageVerdicts(t *testing.T) {
	minority := &zephyrv1.RangeStatus{Id: 10, Voters: []string{"s1", "s2", "s3"}}
	majority := &zephyrv1.RangeStatus{Id: 11, Voters: []string{"s2", "s3", "s4"}}
	ranges := []*zephyrv1.RangeStatus{minority, majority}
	o, timeout := &outage{stoppedNames: []string{"s1", "s2"}, before: ranges, after: ranges}, errors.New("timeout")
	classify := func(p probe) []promise {
		_, findings := o.classifyProbe(&p)
		return listPromises(findings)
	}
	require.Empty(t, classify(probe{target: minority, failure: timeout}))
	require.Empty(t, classify(probe{target: majority, isAcknowledged: true}))
	require.Equal(t, []promise{promiseMajority}, classify(probe{target: minority, isAcknowledged: true}))
	require.Equal(t, []promise{promiseContainment}, classify(probe{target: majority, failure: timeout}))

	o.after = []*zephyrv1.RangeStatus{{Id: 10, Generation: 3, Voters: []string{"s3", "s4", "s5"}}}
	require.Empty(t, classify(probe{target: minority, isAcknowledged: true}), "the range had begun to move to running stores")
}

func TestOutageExcusesAFreezeOnlyIfTheLeftNeighbourHasOtherStores(t *testing.T) {
	voters := []string{"s2", "s3", "s4"}
	left := &zephyrv1.RangeStatus{Id: 10, StartKey: []byte("a"), EndKey: []byte("m"), Voters: voters}
	right := &zephyrv1.RangeStatus{Id: 11, StartKey: []byte("m"), EndKey: []byte("z"), Voters: voters}
	unfrozen := &zephyrv1.RangeStatus{Id: 11, StartKey: []byte("m"), EndKey: []byte("z"), Voters: voters, Generation: 2}
	o := &outage{stoppedNames: []string{"s1", "s2"}, before: []*zephyrv1.RangeStatus{left, right}, after: []*zephyrv1.RangeStatus{left, unfrozen}}
	p := &probe{target: right, failure: errors.New("timeout")}
	require.True(t, o.isConclusive(p))
	left.Voters = []string{"s3", "s4", "s5"}
	require.False(t, o.isConclusive(p))
}

func TestProbeIsInsideItsRange(t *testing.T) {
	for _, start := range []string{"\x02", "bucket\x00", "bucket\x00key", "bucket\x01"} {
		probes := buildProbes([]*zephyrv1.RangeStatus{{StartKey: []byte(start), EndKey: []byte("c\x00")}})
		require.Len(t, probes, 1)
		require.Regexp(t, "^[a-z-]+$", probes[0].bucket)
		require.GreaterOrEqual(t, probes[0].bucket+"\x00"+probes[0].key, start)
	}
}
