package apply

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func formatLocation(number int) []byte { return fmt.Append(nil, "location", number) }

func newRelocation(location []byte) *wire.Write {
	return encodeWrite("k", writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Location: location, EnqueuePrevious: true})
}

// newRelocatedStore has the object "k" with version 1 and size 7, at formatLocation(relocationCount) after all lower ones.
func newRelocatedStore(t *testing.T, version clusterversion.Version, relocationCount int) *testStore {
	s := newStore(t)
	s.states[1].Range.StateMachineVersion = uint32(version)
	s.applyWrites(1, encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Size: 7, Location: formatLocation(0)}))
	for number := range relocationCount {
		require.Zero(t, s.applyWrites(1, newRelocation(formatLocation(number+1)))[0].Code)
	}
	s.applyWrites(1, encodeWrite("k", writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Attributes: []byte("cold")}))
	return s
}

func TestWriteStoresNoLocationThatAnUpdateHasEnqueued(t *testing.T) {
	version, newLocation := new(uint64(1)), []byte("new")
	for _, relocationCount := range []int{1, 2, keys.MaxEnqueuedLocations, 3 * keys.MaxEnqueuedLocations} {
		s, lastEnqueued := newRelocatedStore(t, clusterversion.V6, relocationCount), formatLocation(relocationCount-1)
		refused := []*wire.Write{newRelocation(lastEnqueued), encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{
			IfVersion: version, Attachments: []*zephyrv1.AttachmentWrite{{Name: "n", Action: putAction, Location: lastEnqueued}},
		})}
		for number := range relocationCount {
			for _, put := range []*zephyrv1.PutRequest{{IfVersion: version}, {IfExists: true}, {IfLatestVersion: version}, {EnqueuePrevious: true}, {Versioning: enabled}} {
				put.Size, put.Location = 7, formatLocation(number)
				refused = append(refused, encodeWrite("k", writeop.EncodePut, put))
			}
		}
		for index, result := range s.applyWrites(1, refused...) {
			require.Equal(t, wire.Reason_REASON_LOCATION_ENQUEUED, result.Reason, refused[index])
		}
		versions, _ := s.listVersions("", "", 10)
		require.Len(t, versions, 1)

		accepted := []*zephyrv1.PutRequest{
			{Size: 7, Location: formatLocation(relocationCount)}, {Size: 8, Location: newLocation}, {Size: 7, Checksum: []byte{1}, Location: newLocation},
			{Size: 7, Location: newLocation, IfLocation: formatLocation(relocationCount)},
		}
		if relocationCount < keys.MaxEnqueuedLocations {
			accepted = append(accepted, &zephyrv1.PutRequest{Size: 7, Location: newLocation})
		}
		for _, put := range accepted {
			put.IfVersion = version
			require.Zero(t, newRelocatedStore(t, clusterversion.V6, relocationCount).applyWrites(1, encodeWrite("k", writeop.EncodePut, put))[0].Code, put)
		}
	}
}

func TestListedObjectLacksItsEnqueuedLocations(t *testing.T) {
	s := newRelocatedStore(t, clusterversion.V6, 1)
	object := s.scanAllPages(&zephyrv1.ScanRequest{MaxKeys: 1}, nil).Objects[0]
	require.Empty(t, object.ProtoReflect().GetUnknown())
	require.Equal(t, []string{"bucket", "cold"}, []string{object.GetBucket(), string(object.Attributes)})
}

func TestRangeOfVersion5KeepsTheEffectsOfItsRelease(t *testing.T) {
	s := newRelocatedStore(t, clusterversion.V5, 1)
	require.Empty(t, keys.GetEnqueuedLocations(s.getValue(keys.Encode("bucket", "k"))))
	nullVersion := s.applyWrites(1, encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{IfVersion: new(uint64(1)), Location: formatLocation(0), EnqueuePrevious: true}))[0].Version
	require.Empty(t, keys.GetEnqueuedLocations(s.getValue(keys.Encode("bucket", "k"))))
	s.applyWrites(1, encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled}), newVersionedPut("k"), newVersionDeletion("k", nullVersion+2))
	require.Contains(t, s.getVersion("k", &wire.VersionSelector{}), fmt.Sprintf("%d/%d", nullVersion+1, nullVersion+1))
	s.applyWrites(1, encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: suspended, ChangeLabel: "label"}))
	change := keys.DecodeChange(s.getValue(keys.AppendChangeKey(nil, keys.Encode("bucket", "k"), nullVersion+3)))
	require.Equal(t, []int{5, 0, 0}, []int{len(change.Label), len(change.Previous), len(change.RemovedNullVersion)})
}

// The writes share a few locations among the object, the versions and the attachments of a key.
func TestGarbageListingHasExactlyTheEntriesWhoseKeyLacksTheirLocation(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newVersionedStore(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			key, location := pickElement(random, "a", "a\x00", "b"), formatLocation(random.IntN(4))
			attachments := []*zephyrv1.AttachmentWrite{pickElement(random,
				&zephyrv1.AttachmentWrite{Action: putAction, Location: location}, &zephyrv1.AttachmentWrite{Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE})}
			attachments[0].Name, attachments[0].EnqueuePrevious = pickElement(random, "x", "y"), random.IntN(2) == 0
			s.applyWrites(1, pickElement(random,
				encodeWrite(key, writeop.EncodePut, &zephyrv1.PutRequest{Location: location, Versioning: pickElement(random, 0, enabled, suspended), EnqueuePrevious: true}),
				encodeWrite(key, writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Location: location, EnqueuePrevious: true}),
				encodeWrite(key, writeop.EncodeDeleteVersion, &zephyrv1.DeleteVersionRequest{Version: new(1 + random.Uint64N(s.states[1].LastVersion+1)), EnqueuePrevious: true}),
				encodeWrite(key, writeop.EncodeWriteAttachments, &zephyrv1.WriteAttachmentsRequest{Attachments: attachments})))
			isLive := map[[2]string]bool{}
			for _, keyspace := range []*keys.Keyspace{keys.Objects, keys.History, keys.Attachments} {
				s.visitKeyspace(keyspace, func(key string, _, value []byte) { isLive[[2]string{key, string(keys.GetLocation(value))}] = true })
			}
			var expected []string
			s.visitKeyspace(keys.Garbage, func(key string, _, value []byte) {
				if location := string(keys.GetLocation(value)); !isLive[[2]string{key, location}] {
					expected = append(expected, fmt.Sprintf("%s@%d=%s", key, keys.GetRevision(value), location))
				}
			})
			s.drawPageLimits(random)
			require.Equal(t, expected, s.listGarbage(), "seed %d", seed)
			s.pageLimits.maxOwnerBytes = random.IntN(300)
			require.Equal(t, expected, s.listGarbage(), "seed %d", seed)
		}
	}
}

// The model has the locations that the key has enqueued. Each write stores one of a few, so most are writes back.
func TestWriteStoresNoneOfTheLastLocationsThatItsKeyHasEnqueued(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newVersionedStore(t), rand.New(rand.NewPCG(seed, 0))
		var current string
		var enqueued []string
		s.applyWrites(1, newEnqueuingPut("k", current))
		for range 100 {
			location, enqueuesPrevious := string(formatLocation(random.IntN(8))), random.IntN(4) > 0
			write := encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Location: []byte(location), EnqueuePrevious: enqueuesPrevious, IfExists: !enqueuesPrevious})
			isUpdate := random.IntN(4) == 0
			if isUpdate {
				write = encodeWrite("k", writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Location: []byte(location), EnqueuePrevious: enqueuesPrevious})
			}
			result := s.applyWrites(1, write)[0]
			if slices.Contains(enqueued, location) {
				require.Equal(t, wire.Reason_REASON_LOCATION_ENQUEUED, result.Reason, "seed %d", seed)
				continue
			}
			require.Zero(t, result.Code, "seed %d", seed)
			if enqueuesPrevious && current != "" && current != location {
				enqueued = append(enqueued, current)
				s.applyWrites(1, newAcknowledgement("k", s.states[1].LastVersion-1))
			}
			if current = location; !isUpdate {
				enqueued = enqueued[max(0, len(enqueued)-keys.MaxInheritedLocations):]
			}
			object := s.scanAllPages(&zephyrv1.ScanRequest{MaxKeys: 1}, nil).Objects[0]
			require.Equal(t, []string{current, ""}, []string{string(object.Location), string(object.ProtoReflect().GetUnknown())})
		}
	}
}

func TestKnownBugUnconditionalPutRestoresALocationThatItsKeyHasForgotten(t *testing.T) {
	var overwrites []*wire.Write
	for number := range keys.MaxInheritedLocations + 1 {
		overwrites = append(overwrites, newEnqueuingPut("k", string(formatLocation(number))))
	}
	for _, writes := range [][]*wire.Write{overwrites, {encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{EnqueuePrevious: true})}} {
		s := newVersionedStore(t)
		s.applyWrites(1, newEnqueuingPut("k", "old"))
		s.applyWrites(1, writes...)
		require.Zero(t, s.applyWrites(1, newAcknowledgement("k", 1), newEnqueuingPut("k", "old"))[1].Code)
	}
}

func TestDeleteMarkerAcceptsOnlyAnUpdateOfItsRevisionFromVersion6(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		s, marker := newStore(t), new(uint64(1))
		s.states[1].Range.StateMachineVersion = uint32(version)
		s.applyWrites(1, encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled}))
		updateMarker := func(request *zephyrv1.UpdateRequest) wire.Code {
			request.Version, request.RemoveMetadata = marker, []string{"name"}
			return s.applyWrites(1, encodeWrite("k", writeop.EncodeUpdate, request))[0].Code
		}
		for _, request := range []*zephyrv1.UpdateRequest{
			{}, {IfRevision: marker, Location: []byte{}}, {IfRevision: marker, Attributes: []byte{}}, {IfRevision: marker, ChangeLabel: "label"},
			{IfRevision: marker, SetMetadata: map[string]string{"other": ""}},
		} {
			require.Equal(t, wire.Code_CODE_NOT_FOUND, updateMarker(request), request)
		}
		code := updateMarker(&zephyrv1.UpdateRequest{IfRevision: marker})
		deletion := s.applyWrites(1, encodeWrite("k", writeop.EncodeDeleteVersion, &zephyrv1.DeleteVersionRequest{Version: marker, IfRevision: marker}))[0]
		if version == clusterversion.V5 {
			require.Equal(t, []wire.Code{wire.Code_CODE_NOT_FOUND, 0}, []wire.Code{code, deletion.Code})
			continue
		}
		require.Equal(t, []wire.Code{0, wire.Code_CODE_FAILED_PRECONDITION}, []wire.Code{code, deletion.Code})
		require.Contains(t, s.getVersion("k", &wire.VersionSelector{}), "1/2 at , versioned true, marker true, latest true")
	}
}

// newStoreWithLargeKey has "k" with the attachment "saved" behind more than maxPageReadBytes of others. The garbage of "k" has
// the location of that attachment and "freed". The garbage of "later" has "old".
func newStoreWithLargeKey(t *testing.T) *testStore {
	s, value := newVersionedStore(t), make([]byte, 16<<10)
	for index := range 1 + maxPageReadBytes/len(value) {
		s.applyWrites(1, newAttachmentWrite("k", &zephyrv1.AttachmentWrite{Name: fmt.Sprint("part/", index), Action: putAction, Value: value}))
	}
	s.applyWrites(1, newAttachmentWrite("k", &zephyrv1.AttachmentWrite{Name: "saved", Action: putAction, Location: []byte("shared")}),
		newEnqueuingPut("k", "shared"), newEnqueuingPut("k", "freed"), newEnqueuingPut("k", "new"), newEnqueuingPut("later", "old"), newEnqueuingPut("later", "new"))
	return s
}

func TestGarbageListingWithholdsALocationOfALargeKey(t *testing.T) {
	require.Regexp(t, `^k@\d+=freed later@\d+=old$`, strings.Join(newStoreWithLargeKey(t).listGarbage(), " "))
}

func TestGarbageListingChecksAKeyBeyondTheReadLimitInSeveralPages(t *testing.T) {
	s := newStoreWithLargeKey(t)
	s.pageLimits.maxOwnerBytes = maxPageReadBytes / 8
	entries, pageCount := s.listGarbagePages()
	require.Regexp(t, `^k@\d+=freed later@\d+=old$`, strings.Join(entries, " "))
	require.InDelta(t, 10, pageCount, 2)

	s.applyWrites(1, newAttachmentWrite("k", &zephyrv1.AttachmentWrite{Name: "saved", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE}))
	require.Regexp(t, `^k@\d+=shared k@\d+=freed later@\d+=old$`, strings.Join(s.listGarbage(), " "))
	s.locationChecks.expire(0)
	s.locationChecks.expire(checkLifetime)
	require.Empty(t, s.locationChecks.checks)
}

// Each page may reach another replica, and a further pass runs meanwhile that selects only the older entries.
func TestPassOverTheGarbageOfALargeKeyUsesNoCheckOfAnotherPass(t *testing.T) {
	random := rand.New(rand.NewPCG(0, 0))
	replicas := []*testStore{newStoreWithLargeKey(t), newStoreWithLargeKey(t)}
	readPage := func(scan *wire.Scan) (itemCount int, isLast bool) {
		page, err := pickElement(random, replicas...).Scan(scan, []byte(keys.UserEnd), nil, nil)
		require.NoError(t, err)
		scan.Queue.StartKey = page.ResumeKey
		return int(page.ItemCount), bytes.Compare(page.ResumeKey, keys.Garbage.GetBound([]byte(keys.UserEnd))) >= 0
	}
	for index, s := range replicas {
		s.pageLimits.maxOwnerBytes = maxPageReadBytes / 2
		s.SeedPassIDs(uint64(index) << 32)
	}
	for round := range 12 {
		for _, s := range replicas {
			command := newCommand(newEnqueuingPut("k", string(formatLocation(round))))
			command.UnixNanoseconds++
			s.applyCommand(1, command)
		}
		scan, other, totalCount := newGarbageScan(), newGarbageScan(), 0
		scan.Queue.MaxReplacedUnixNanoseconds, other.Queue.MaxReplacedUnixNanoseconds = math.MaxInt64, testTime.UnixNano()
		for isDone, isOtherLast := false, false; !isDone; {
			itemCount, isLast := readPage(scan)
			if totalCount, isDone = totalCount+itemCount, isLast; !isOtherLast {
				_, isOtherLast = readPage(other)
			}
		}
		require.Equal(t, round+3, totalCount, "round %d", round)
	}
}

// Between two pages, writes pass the enqueued locations among the attachments, and the engine flushes or compacts.
func TestGarbageListingOfALargeKeyNeverHasALocationThatMovesBetweenItsPages(t *testing.T) {
	const attachmentCount, sharedCount = 40, 3
	freedCount := 0
	for seed := range uint64(30) {
		s, random := newVersionedStore(t), rand.New(rand.NewPCG(seed, 0))
		attach := func(index int, location []byte) *zephyrv1.AttachmentWrite {
			return &zephyrv1.AttachmentWrite{Name: fmt.Sprintf("%02d", index), Action: putAction, Location: location, Value: make([]byte, 100)}
		}
		for index := range attachmentCount {
			s.applyWrites(1, newAttachmentWrite("k", attach(index, nil)))
		}
		holders := random.Perm(attachmentCount)[:sharedCount]
		for number, index := range holders {
			s.applyWrites(1, newAttachmentWrite("k", attach(index, formatLocation(number))), newEnqueuingPut("k", string(formatLocation(number))))
		}
		s.applyWrites(1, newEnqueuingPut("k", "freed"), newEnqueuingPut("k", "new"))
		s.pageLimits.maxOwnerBytes = 1500
		for scan := newGarbageScan(); bytes.Compare(scan.Queue.StartKey, keys.Garbage.GetBound([]byte(keys.UserEnd))) < 0; {
			page, err := s.Scan(scan, []byte(keys.UserEnd), nil, nil)
			require.NoError(t, err)
			var response zephyrv1.ListGarbageResponse
			require.NoError(t, response.UnmarshalVT(page.Items))
			for _, entry := range response.Entries {
				require.Equal(t, "freed", string(entry.Object.Location), "seed %d", seed)
				freedCount++
			}
			scan.Queue.StartKey = page.ResumeKey
			if number, index := random.IntN(sharedCount), random.IntN(attachmentCount); !slices.Contains(holders, index) {
				require.Zero(t, s.applyWrites(1, newAttachmentWrite("k", attach(index, formatLocation(number)), attach(holders[number], nil)))[0].Code)
				holders[number] = index
			}
			if random.IntN(8) == 0 {
				require.NoError(t, pickElement(random, s.Flush, func() error { return s.engine.Compact(storage.AllKeys) })())
			}
		}
	}
	require.Greater(t, freedCount, 25)
}

func TestKnownBugGarbageOfALargeKeyWaitsWhileCompactionsKeepRestartingItsCheck(t *testing.T) {
	s := newStoreWithLargeKey(t)
	s.pageLimits.maxOwnerBytes = maxPageReadBytes / 8
	scan := newGarbageScan()
	for pageCount := 0; ; pageCount++ {
		page, err := s.Scan(scan, []byte(keys.UserEnd), nil, nil)
		require.NoError(t, err)
		require.NotContains(t, string(page.Items), "freed")
		if scan.Queue.StartKey = page.ResumeKey; page.ItemCount > 0 {
			require.Contains(t, string(page.Items), "later")
			return
		}
		require.Less(t, pageCount, 20)
		s.applyWrites(1, newAttachmentWrite("k", &zephyrv1.AttachmentWrite{Name: "other", Action: putAction}))
		require.NoError(t, s.engine.Compact(storage.AllKeys))
	}
}

func TestChangeRetainsTheNullVersionThatItsWriteHasRemoved(t *testing.T) {
	for _, successor := range []*wire.Write{newVersionedPut("k"), encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled})} {
		s := newVersionedStore(t)
		s.applyWrites(1, newEnqueuingPut("k", "null"), successor,
			encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: suspended, ChangeLabel: "label", EnqueuePrevious: true}))
		require.Empty(t, s.listGarbage())
		s.applyWrites(1, &wire.Write{Key: successor.Key, Arguments: &wire.WriteArguments{AcknowledgedRevisions: []uint64{3}}})
		require.Equal(t, []string{"k@1=null"}, s.listGarbage())
	}
}

func TestGarbagePassReadsTheOtherRecordsOfAKeyOnce(t *testing.T) {
	const count = 2 * maxPageReadBytes / keys.MaxUserMetadataBytes
	s, metadata := newVersionedStore(t), map[string]string{"name": strings.Repeat("x", keys.MaxUserMetadataBytes-4)}
	var writes []*wire.Write
	for number := range count {
		writes = append(writes,
			encodeWrite("changed", writeop.EncodePut, &zephyrv1.PutRequest{Location: formatLocation(number), UserMetadata: metadata, ChangeLabel: "label", EnqueuePrevious: true}),
			encodeWrite("versioned", writeop.EncodePut, &zephyrv1.PutRequest{UserMetadata: metadata, Versioning: enabled}),
			encodeWrite("versioned", writeop.EncodePut, &zephyrv1.PutRequest{Location: formatLocation(number), Versioning: suspended, EnqueuePrevious: true}))
	}
	for chunk := range slices.Chunk(writes, 100) {
		s.applyWrites(1, chunk...)
	}
	entries, pageCount := s.listGarbagePages()
	require.Equal(t, []int{count - 1, 2}, []int{len(entries), pageCount})
}
