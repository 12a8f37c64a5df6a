package promises

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newEntries returns objects of the key "a" whose versions are their write IDs.
func newEntries(ids ...uint64) (entries []listedObject) {
	for _, id := range ids {
		entries = append(entries, listedObject{"a", object{writeID: id, version: id}})
	}
	return entries
}

func (s *script) addGarbageListing(ids ...uint64) {
	listed := s.newCall(result{code: codeOK})
	s.garbageListings = append(s.garbageListings, garbageListing{interval{listed.start, listed.end}, newEntries(ids...)})
}

func TestCheckerComparesGarbageWithWrites(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected []promise
		build    func(*script)
	}{
		{"replaced object is listed", nil, func(s *script) { s.addPut("a", 4).enqueuesPrevious = true; s.addGarbageListing(1) }},
		{"unknown write applies after the last listing", nil, func(s *script) {
			s.addWrite(writeRequest{id: 4, key: "a", enqueuesPrevious: true}, unavailable)
			s.addGarbageListing()
			s.addGet("a", newSuccess(4, 4))
		}},
		{"replaced object is missing", []promise{promiseNoLeak}, func(s *script) { s.addPut("a", 4).enqueuesPrevious = true; s.addGarbageListing() }},
		{"entry without enqueue_previous", []promise{promiseNoLeak}, func(s *script) { s.addPut("a", 4); s.addGarbageListing(1) }},
		{"current object is listed", []promise{promiseNoLiveEntry}, func(s *script) { s.addGarbageListing(1) }},
		{"object is listed before it is replaced", []promise{promiseNoLiveEntry}, func(s *script) {
			s.addGarbageListing(1)
			s.addPut("a", 4).enqueuesPrevious = true
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript()
			prependPuts(test.build)(s)
			require.Equal(t, test.expected, listPromises(checkHistory(&s.history)))
		})
	}
}

// newTestQueue has the pending entry 1, the acknowledged entry 2, and 3 with an unanswered acknowledgement.
func newTestQueue() *garbageModel {
	model := newGarbageModel("bucket")
	model.addEntries(10, newEntries(1, 2, 3)...)
	model.addAcknowledgement(call{start: 20, end: 30, result: result{code: codeOK}}, newEntries(2)...)
	model.addAcknowledgement(call{start: 20, end: 30, result: unavailable}, newEntries(3)...)
	return model
}

func TestGarbageModelBoundsEachListing(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected []promise
		garbageListing
	}{
		{"before any entry is known", nil, garbageListing{interval{5, 15}, nil}},
		{"during the acknowledgement", nil, garbageListing{interval{25, 35}, newEntries(1, 2)}},
		{"after an unanswered acknowledgement", nil, garbageListing{interval{40, 50}, newEntries(1, 3)}},
		{"missing before its acknowledgement", []promise{promiseNoLeak}, garbageListing{interval{11, 19}, newEntries(1, 3)}},
		{"pending entry is missing", []promise{promiseNoLeak}, garbageListing{interval{40, 50}, nil}},
		{"acknowledged entry returns", []promise{promiseNoLeak}, garbageListing{interval{40, 50}, newEntries(1, 2)}},
		{"repeated entry", []promise{promiseListOrder}, garbageListing{interval{40, 50}, newEntries(1, 1)}},
	} {
		require.Equal(t, test.expected, listPromises(newTestQueue().checkListing(test.garbageListing)), test.name)
	}
}
