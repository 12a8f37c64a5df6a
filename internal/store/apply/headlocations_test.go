package apply

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func newLocatedVersion(location []byte) *wire.Write {
	return encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: enabled, Location: location, EnqueuePrevious: true})
}

func newEnqueuingVersionDeletion(version uint64) *wire.Write {
	return encodeWrite("k", writeop.EncodeDeleteVersion, &zephyrv1.DeleteVersionRequest{Version: &version, EnqueuePrevious: true})
}

func TestPutStoresNoLocationOfADeletedVersion(t *testing.T) {
	s, old := newVersionedStore(t), []byte("old")
	s.applyWrites(1, newLocatedVersion(old), newVersionedPut("k"), newEnqueuingVersionDeletion(1), newAcknowledgement("k", 1))
	require.Equal(t, wire.Reason_REASON_LOCATION_ENQUEUED, s.applyWrites(1, newLocatedVersion(old))[0].Reason)
	require.EqualValues(t, 3, s.applyWrites(1, newVersionedPut("k"))[0].Version)
}

func TestEntryWithoutRecordsLocationsInHeadsKeepsItsEffect(t *testing.T) {
	s, old := newVersionedStore(t), []byte("old")
	attach := func(location string) *wire.Write {
		return newAttachmentWrite("k", &zephyrv1.AttachmentWrite{Name: "n", Action: putAction, Location: []byte(location), EnqueuePrevious: true})
	}
	outcome := s.applyCommand(1, newCommand(newLocatedVersion(old), newVersionedPut("k"), newEnqueuingVersionDeletion(1), newLocatedVersion(old),
		newRelocation([]byte("new")), attach("old"), attach("other"), attach("old")))
	for _, result := range outcome.Results {
		require.Zero(t, result.Code)
	}
	require.Empty(t, keys.GetEnqueuedLocations(s.getValue(keys.AppendHistoryHeadKey(nil, keys.Encode("bucket", "k")))))
}

func TestHeadOfASingleNullVersionPermitsWritesWithoutVersioningAndEndsWithItsKey(t *testing.T) {
	s, headKey := newVersionedStore(t), keys.AppendHistoryHeadKey(nil, keys.Encode("bucket", "k"))
	s.applyWrites(1, newLocatedVersion([]byte("old")), encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: suspended}), newEnqueuingVersionDeletion(1))
	results := s.applyWrites(1, newEnqueuingPut("k", "new"), newEnqueuingPut("k", "old"))
	require.Equal(t, []wire.Reason{0, wire.Reason_REASON_LOCATION_ENQUEUED}, []wire.Reason{results[0].Reason, results[1].Reason})
	require.Zero(t, s.applyWrites(1, encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{}))[0].Code)
	require.Empty(t, s.getValue(headKey))
}

func TestWriteKeepsAnEnqueuedLocationThatItsRecordShares(t *testing.T) {
	s, shared := newVersionedStore(t), []byte("shared")
	s.applyWrites(1, newLocatedVersion(shared), newLocatedVersion(shared), newEnqueuingVersionDeletion(1))
	update := encodeWrite("k", writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Version: new(uint64(2)), Location: shared})
	for _, result := range s.applyWrites(1, newLocatedVersion(shared), newVersionedPut("k"), update) {
		require.Zero(t, result.Code)
	}
}

// listLocations returns the location of each record of keyspace that has one.
func (s *testStore) listLocations(keyspace *keys.Keyspace) (locations []string) {
	s.visitKeyspace(keyspace, func(_ string, _, value []byte) {
		if location := keys.GetLocation(value); len(location) > 0 {
			locations = append(locations, string(location))
		}
	})
	return locations
}

// The model learns the enqueued locations from the garbage queue, so it covers each call that can enqueue one.
func TestNoCallStoresOneOfTheLastLocationsThatAnyCallHasEnqueued(t *testing.T) {
	for seed := range uint64(30) {
		s, random := newVersionedStore(t), rand.New(rand.NewPCG(seed, 0))
		drawWrite := func(location []byte) *wire.Write {
			versions, _ := s.listVersions("", "", 100)
			version := new(uint64(1))
			if len(versions) > 0 {
				_, err := fmt.Sscanf(pickElement(random, versions...), `"k" %d/`, version)
				require.NoError(t, err)
			}
			versioning := pickElement(random, 0, enabled, suspended)
			attachment := &zephyrv1.AttachmentWrite{Name: pickElement(random, "x", "y"), Action: putAction, Location: location, EnqueuePrevious: true}
			removal := &zephyrv1.AttachmentWrite{Name: attachment.Name, Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE, EnqueuePrevious: true}
			return pickElement(random,
				encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Location: location, Versioning: versioning, EnqueuePrevious: true}),
				encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Location: location, Versioning: versioning, EnqueuePrevious: true, Attachments: []*zephyrv1.AttachmentWrite{removal}}),
				encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: versioning, EnqueuePrevious: true, Attachments: []*zephyrv1.AttachmentWrite{attachment}[:random.IntN(2)]}),
				encodeWrite("k", writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Location: location, Version: pickElement(random, nil, version), EnqueuePrevious: true}),
				newEnqueuingVersionDeletion(*version),
				newAttachmentWrite("k", pickElement(random, attachment, removal)))
		}
		var ofVersions, ofAttachments []string
		for step := range 150 {
			location, recent := formatLocation(step), slices.Concat(ofVersions, ofAttachments)
			if len(recent) > 0 && random.IntN(3) == 0 {
				location = []byte(pickElement(random, recent...))
			}
			write, attached := drawWrite(location), s.listLocations(keys.Attachments)
			isRecorded := slices.Contains(ofVersions, string(location)) || slices.Contains(ofAttachments, string(location)) && len(write.Arguments.GetAttachments()) > 0
			if !isRecorded && slices.Contains(recent, string(location)) {
				continue // A write that names no attachment does not read their head.
			}
			result := s.applyWrites(1, write)[0]
			if isRecorded {
				live := slices.Concat(s.listLocations(keys.Objects), s.listLocations(keys.History), s.listLocations(keys.Attachments))
				require.NotContains(t, live, string(location), "seed %d, step %d", seed, step)
			} else {
				require.NotEqual(t, wire.Reason_REASON_LOCATION_ENQUEUED, result.Reason, "seed %d, step %d", seed, step)
			}
			var acknowledgements []*wire.Write
			s.visitKeyspace(keys.Garbage, func(_ string, _, value []byte) {
				acknowledgements = append(acknowledgements, newAcknowledgement("k", keys.GetRevision(value)))
				if enqueued := string(keys.GetLocation(value)); slices.Contains(attached, enqueued) {
					ofAttachments = append(ofAttachments, enqueued)
				} else {
					ofVersions = append(ofVersions, enqueued)
				}
			})
			s.applyWrites(1, acknowledgements...)
			hasHead, limit := len(s.getValue(keys.AppendHistoryHeadKey(nil, write.Key))) > 0, keys.MaxInheritedLocations
			if versions, _ := s.listVersions("", "", 100); len(versions) == 0 {
				require.False(t, hasHead, "seed %d, step %d", seed, step)
				limit = 0
			} else if len(versions) > 1 || hasHead {
				limit = keys.MaxEnqueuedLocations
			}
			ofVersions, ofAttachments = ofVersions[max(0, len(ofVersions)-limit):], ofAttachments[max(0, len(ofAttachments)-keys.MaxEnqueuedLocations):]
			if len(s.listLocations(keys.Attachments)) == 0 {
				ofAttachments = nil
			}
		}
	}
}
