package apply

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// scanAllPages merges the pages of visitPages, and calls betweenPages unless it is nil.
func (s *testStore) scanAllPages(request *zephyrv1.ScanRequest, betweenPages func(), boundaries ...string) *zephyrv1.ScanResponse {
	response := &zephyrv1.ScanResponse{}
	s.visitPages(request, boundaries, func(page *zephyrv1.ScanResponse) {
		response.Objects, response.Usage = append(response.Objects, page.Objects...), append(response.Usage, page.Usage...)
		if page.NextPageToken != "" && betweenPages != nil {
			betweenPages()
		}
	})
	return response
}

// visitPages follows the pages of request through ranges that end at boundaries.
func (s *testStore) visitPages(request *zephyrv1.ScanRequest, boundaries []string, visit func(*zephyrv1.ScanResponse)) {
	require.NoError(s.t, keys.ValidateScan(request))
	records := pagetoken.Records{Keyspace: keys.Objects, Bucket: request.Bucket, Prefix: request.Prefix}
	if request.IncludesHistory {
		records.Keyspace = keys.History
	}
	for token := ""; ; {
		start, end, err := records.GetSpan(1, token)
		require.NoError(s.t, err)
		selection := &wire.FilteredScan{StartKey: start, EndKey: end, Filter: request.Filter, Aggregate: request.Aggregate}
		page, err := s.Scan(&wire.Scan{MaxItems: uint32(request.MaxKeys), SummaryOnly: request.SummaryOnly, Filtered: selection}, findRangeEnd(start, boundaries), nil, nil)
		require.NoError(s.t, err)
		if clusterversion.GetRangeVersion(s.states[1].Range) == clusterversion.V5 {
			page.ResumeKey = GetVersion5Position(page.ResumeKey)
		}
		response := &zephyrv1.ScanResponse{}
		require.NoError(s.t, response.UnmarshalVT(page.Items))
		require.Equal(s.t, int(page.ItemCount), len(response.Objects)+len(response.Usage))
		require.LessOrEqual(s.t, page.ItemCount, uint32(request.MaxKeys))
		if require.Positive(s.t, bytes.Compare(page.ResumeKey, start)); bytes.Compare(page.ResumeKey, end) < 0 {
			response.NextPageToken = records.Encode(1, page.ResumeKey)
		}
		visit(response)
		if token = response.NextPageToken; token == "" {
			return
		}
	}
}

// scanModel has the versions of each storage key, newest first.
type scanModel struct {
	random   *rand.Rand
	versions map[string][]*zephyrv1.Object
}

func (m *scanModel) drawTime() *timestamppb.Timestamp {
	return &timestamppb.Timestamp{Seconds: m.random.Int64N(10) - 2}
}

func (m *scanModel) drawMetadata() map[string]string {
	return pickElement(m.random, nil, map[string]string{"a": ""}, map[string]string{"a": "1"}, map[string]string{"a": "1", "b": "1"})
}

func (m *scanModel) writeRandomly(s *testStore) {
	bucket, key := pickElement(m.random, "b", "bucket", "bucket-2"), pickElement(m.random, historyKeys...)
	write, object := &wire.Write{Key: keys.Encode(bucket, key)}, &zephyrv1.Object{Bucket: &bucket, Key: key, ModifiedAt: m.drawTime(), IsVersioned: true}
	versions := m.versions[string(write.Key)]
	switch choice := m.random.IntN(6); {
	case choice == 0 && len(versions) > 0:
		index := m.random.IntN(len(versions))
		writeop.EncodeDeleteVersion(write, &zephyrv1.DeleteVersionRequest{Version: &versions[index].Version})
		s.applyWrites(1, write)
		m.versions[string(write.Key)] = slices.Delete(versions, index, index+1)
		return
	case choice == 1:
		object.IsDeleteMarker = true
		writeop.EncodeDelete(write, &zephyrv1.DeleteRequest{Versioning: enabled, ModifiedAt: object.ModifiedAt})
	default:
		object.Size, object.Attributes, object.UserMetadata = m.random.Uint64N(5), pickElement(m.random, nil, []byte{0}, []byte{0, 1}, []byte{255}), m.drawMetadata()
		writeop.EncodePut(write, &zephyrv1.PutRequest{
			Versioning: enabled, ModifiedAt: object.ModifiedAt, Size: object.Size, Attributes: object.Attributes, UserMetadata: object.UserMetadata,
			SourceVersion: pickElement(m.random, "", fmt.Sprint(m.random.Uint64())),
		})
	}
	object.Version = s.applyWrites(1, write)[0].Version
	m.versions[string(write.Key)] = slices.Insert(versions, 0, object)
}

func (m *scanModel) drawRequest() *zephyrv1.ScanRequest {
	filter := &zephyrv1.ScanFilter{
		ModifiedBefore: pickElement(m.random, nil, nil, m.drawTime()), MinSize: pickElement[uint64](m.random, 0, 0, 2),
		MaxSize: pickElement(m.random, nil, nil, new(uint64(3))), MetadataEquals: pickElement(m.random, nil, m.drawMetadata()),
	}
	request := &zephyrv1.ScanRequest{
		Bucket: pickElement(m.random, "", "bucket"), IncludesHistory: m.random.IntN(3) > 0, Filter: pickElement(m.random, nil, filter), MaxKeys: pickElement[int32](m.random, 1, 2, 1000),
	}
	if request.Bucket != "" {
		request.Prefix = pickElement(m.random, "", "a", "b/")
	}
	if request.IncludesHistory {
		filter.NoncurrentBefore = pickElement(m.random, nil, m.drawTime())
	}
	return request
}

func (m *scanModel) selectObjects(request *zephyrv1.ScanRequest) (objects []*zephyrv1.Object) {
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		for index, object := range m.versions[key] {
			if object = object.CloneVT(); index > 0 {
				object.NoncurrentAt = m.versions[key][index-1].ModifiedAt
			}
			isInSpan := request.Bucket == "" || bytes.HasPrefix([]byte(key), keys.Encode(request.Bucket, request.Prefix))
			if isInSpan && (request.IncludesHistory || index == 0 && !object.IsDeleteMarker) && matchesFilter(object, request.Filter) {
				objects = append(objects, object)
			}
		}
	}
	return objects
}

func matchesFilter(object *zephyrv1.Object, filter *zephyrv1.ScanFilter) bool {
	for name, expected := range filter.GetMetadataEquals() {
		if actual, exists := object.UserMetadata[name]; !exists || actual != expected {
			return false
		}
	}
	isBefore := func(actual, limit *timestamppb.Timestamp) bool {
		return limit == nil || actual != nil && actual.Seconds < limit.Seconds
	}
	return filter == nil || isBefore(object.ModifiedAt, filter.ModifiedBefore) && isBefore(object.NoncurrentAt, filter.NoncurrentBefore) &&
		object.Size >= filter.MinSize && (filter.MaxSize == nil || object.Size <= *filter.MaxSize)
}

func describeScannedObjects(objects []*zephyrv1.Object) (lines []string) {
	for _, o := range objects {
		lines = append(lines, fmt.Sprintf("%s %q %d size %d, marker %t, %v %x, modified %d, noncurrent %t %d", o.GetBucket(), o.Key, o.Version, o.Size,
			o.IsDeleteMarker, o.UserMetadata, o.Attributes, o.ModifiedAt.Seconds, o.NoncurrentAt != nil, o.NoncurrentAt.GetSeconds()))
	}
	return lines
}

func TestFilteredScanMatchesModel(t *testing.T) {
	for seed := range uint64(16) {
		s, m := newStoreOfSeed(t, seed), &scanModel{rand.New(rand.NewPCG(seed, 0)), map[string][]*zephyrv1.Object{}}
		for step := range 100 {
			if m.writeRandomly(s); step%30 == 0 {
				require.NoError(t, s.Flush())
			}
			request, boundaries := m.drawRequest(), pickElement(m.random, nil, []string{"a\x00", "a/2", "b/d"})
			expected := m.selectObjects(request)
			s.drawPageLimits(m.random)
			require.Equal(t, describeScannedObjects(expected), describeScannedObjects(s.scanAllPages(request, nil, boundaries...).Objects), "seed %d: %v", seed, request)

			expectedUsage, actualUsage := map[string][2]uint64{}, map[string][2]uint64{}
			addUsage := func(totals map[string][2]uint64, bucket string, attributes []byte, objectCount, byteCount uint64) {
				name := fmt.Sprintf("%s %x", bucket, attributes[:min(1, len(attributes))])
				totals[name] = [2]uint64{totals[name][0] + objectCount, totals[name][1] + byteCount}
			}
			for _, object := range expected {
				addUsage(expectedUsage, object.GetBucket(), object.Attributes, 1, object.Size)
			}
			request.Aggregate = true
			for _, usage := range s.scanAllPages(request, nil, boundaries...).Usage {
				addUsage(actualUsage, usage.Bucket, usage.AttributeClass, usage.ObjectCount, usage.TotalBytes)
			}
			require.Equal(t, expectedUsage, actualUsage, "seed %d: %v", seed, request)
		}
	}
}

func TestScanThatSkipsLongFieldsKeepsTheOthers(t *testing.T) {
	s, random := newVersionedStore(t), rand.NewChaCha8([32]byte{})
	drawText := func(length int) []byte {
		text := make([]byte, length/2)
		_, _ = random.Read(text) // It never fails.
		return fmt.Appendf(nil, "%x", text)
	}
	var expected []*zephyrv1.Object
	for index := range 60 {
		put := &zephyrv1.PutRequest{
			Size: uint64(index), Location: drawText(keys.MaxLocationBytes), Attributes: drawText(keys.MaxAttributesBytes), UserMetadata: map[string]string{},
		}
		for entryIndex := range []int{1, 100}[index/30] { // A value with that many fields is stored as one text.
			put.UserMetadata[fmt.Sprint(entryIndex)] = string(drawText([]int{2000, 20}[index/30]))
		}
		s.applyWrites(1, encodeWrite(fmt.Sprintf("%02d", index), writeop.EncodePut, put))
		expected = append(expected, &zephyrv1.Object{Size: put.Size, Attributes: put.Attributes, UserMetadata: put.UserMetadata})
	}
	require.NoError(t, s.Flush())
	summaries, objects := s.scanAllPages(&zephyrv1.ScanRequest{SummaryOnly: true, MaxKeys: 1000}, nil).Objects, s.scanAllPages(&zephyrv1.ScanRequest{MaxKeys: 1000}, nil).Objects
	for index, object := range expected {
		require.Equal(t, []any{object.Size, object.Attributes, object.UserMetadata}, []any{summaries[index].Size, summaries[index].Attributes, objects[index].UserMetadata})
		require.Zero(t, len(summaries[index].Location)+len(summaries[index].UserMetadata))
	}
	filter := &zephyrv1.ScanFilter{MetadataEquals: expected[7].UserMetadata}
	require.Equal(t, uint64(7), s.scanAllPages(&zephyrv1.ScanRequest{Aggregate: true, Filter: filter, MaxKeys: 1000}, nil).Usage[0].TotalBytes)
}

func TestScanHasEachVersionOnceWhileOthersAreWritten(t *testing.T) {
	for seed := range uint64(20) {
		s, m := newVersionedStore(t), &scanModel{rand.New(rand.NewPCG(seed, 1)), map[string][]*zephyrv1.Object{}}
		for range 100 {
			m.writeRandomly(s)
		}
		s.drawPageLimits(m.random)
		request, counts := &zephyrv1.ScanRequest{IncludesHistory: seed%2 == 0, MaxKeys: 1}, map[string]int{}
		getName := func(object *zephyrv1.Object) string {
			return fmt.Sprintf("%s/%q %d", object.GetBucket(), object.Key, object.Version*(1-seed%2))
		}
		isLasting := map[string]bool{}
		for _, object := range m.selectObjects(request) {
			isLasting[getName(object)] = true
		}
		for _, object := range s.scanAllPages(request, func() {
			m.writeRandomly(s)
			remaining := m.selectObjects(request)
			maps.DeleteFunc(isLasting, func(name string, _ bool) bool {
				return !slices.ContainsFunc(remaining, func(object *zephyrv1.Object) bool { return getName(object) == name })
			})
		}).Objects {
			counts[getName(object)]++
			require.Equal(t, 1, counts[getName(object)], getName(object))
		}
		for name := range isLasting {
			require.Equal(t, 1, counts[name], name)
		}
	}
}

func TestScanPageStartsAKeyWithItsNewestVersion(t *testing.T) {
	for _, latest := range []*wire.Write{newVersionedPut("b"), encodeWrite("b", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled})} {
		s := newVersionedStore(t)
		s.applyWrites(1, newVersionedPut("a"), newVersionedPut("b"), latest)
		var newestVersion uint64
		objects := s.scanAllPages(&zephyrv1.ScanRequest{IncludesHistory: true, MaxKeys: 1}, func() {
			if newestVersion == 0 {
				newestVersion = s.applyWrites(1, newVersionedPut("b"))[0].Version
			}
		}).Objects
		require.Equal(t, newestVersion, objects[1].Version)
	}
}

func TestScanKeepsTheNoncurrentTimeWhileItsCallerRemovesVersions(t *testing.T) {
	for seed := range uint64(2) {
		s, noncurrentSeconds := newStoreOfSeed(t, seed), []int64{}
		for seconds := range int64(4) {
			s.applyWrites(1, encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: enabled, ModifiedAt: &timestamppb.Timestamp{Seconds: seconds}}))
		}
		request := &zephyrv1.ScanRequest{IncludesHistory: true, MaxKeys: 1, Filter: &zephyrv1.ScanFilter{NoncurrentBefore: timestamppb.New(testTime)}}
		s.visitPages(request, nil, func(page *zephyrv1.ScanResponse) {
			noncurrentSeconds = append(noncurrentSeconds, page.Objects[0].NoncurrentAt.Seconds)
			s.applyWrites(1, newVersionDeletion("k", page.Objects[0].Version), newVersionedPut("k"))
		})
		require.Equal(t, []int64{3, 2, 1}, noncurrentSeconds)
	}
}

// Between the pages, one key is rolled back and overwritten. Each version's modified_at is its number in seconds.
func TestNoncurrentTimeLiesBetweenTheReplacementAndTheNextVersion(t *testing.T) {
	for seed := range uint64(300) {
		s, random := newStoreOfSeed(t, seed), rand.New(rand.NewPCG(seed, 2))
		// replacedAt has, for each noncurrent version, the time at which it last ceased to be the latest.
		var versions []uint64
		replacedAt := map[uint64]int64{}
		writeRandomly := func(count int) {
			for range count {
				if modifiedAt := (&timestamppb.Timestamp{Seconds: int64(s.states[1].LastVersion + 1)}); len(versions) == 0 || random.IntN(5) < 3 {
					write := pickElement(random, encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: enabled, ModifiedAt: modifiedAt}),
						encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled, ModifiedAt: modifiedAt}))
					if versions = slices.Insert(versions, 0, s.applyWrites(1, write)[0].Version); len(versions) > 1 {
						replacedAt[versions[1]] = modifiedAt.Seconds
					}
				} else {
					for index := pickElement(random, 0, random.IntN(len(versions))); index < len(versions) && random.IntN(4) > 0; {
						s.applyWrites(1, newVersionDeletion("k", versions[index]))
						versions = slices.Delete(versions, index, index+1)
					}
				}
			}
		}
		writeRandomly(15)
		s.drawPageLimits(random)
		s.visitPages(&zephyrv1.ScanRequest{IncludesHistory: true, MaxKeys: 1 + random.Int32N(2)}, nil, func(page *zephyrv1.ScanResponse) {
			for _, object := range page.Objects {
				if require.Equal(t, object.Version == versions[0], object.NoncurrentAt == nil); object.NoncurrentAt != nil {
					require.GreaterOrEqual(t, object.NoncurrentAt.Seconds, replacedAt[object.Version], "seed %d", seed)
					require.LessOrEqual(t, object.NoncurrentAt.Seconds, int64(versions[slices.Index(versions, object.Version)-1]), "seed %d", seed)
				}
			}
			writeRandomly(random.IntN(4))
		})
	}
}

func TestScanKeepsNoncurrentTimeAcrossRemovedVersions(t *testing.T) {
	const count = 2*maxPageSteps + 100
	s := openStore(t, storage.Options{FS: vfs.NewMem(), Directory: testDirectory, MemoryBytes: 1 << 30}) // The tombstones stay in its memtable.
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	var writes []*wire.Write
	for version := range int64(count) {
		put := &zephyrv1.PutRequest{Versioning: enabled, Size: math.MaxUint64, ModifiedAt: &timestamppb.Timestamp{Seconds: version + 1}}
		writes = append(writes, encodeWrite("k", writeop.EncodePut, put))
	}
	for version := uint64(2); version < count-1; version++ {
		writes = append(writes, newVersionDeletion("k", version))
	}
	for chunk := range slices.Chunk(writes, 1000) {
		s.applyWrites(1, chunk...)
	}
	var noncurrentSeconds []int64
	pageCount, request := 1, &zephyrv1.ScanRequest{IncludesHistory: true, MaxKeys: 1000}
	for _, object := range s.scanAllPages(request, func() { pageCount++ }).Objects {
		noncurrentSeconds = append(noncurrentSeconds, object.NoncurrentAt.GetSeconds())
	}
	require.Equal(t, []any{3, []int64{0, count, count - 1}}, []any{pageCount, noncurrentSeconds})
	request.Aggregate = true
	require.Equal(t, uint64(math.MaxUint64), s.scanAllPages(request, nil).Usage[0].TotalBytes)
}

// A token has no secret, so a page can start at any bytes within its span.
func FuzzPageAtAnyPosition(f *testing.F) {
	s := openStore(f, storage.Options{FS: vfs.NewMem(), Directory: testDirectory})
	f.Cleanup(func() { require.NoError(f, s.Close()) })
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	m := &scanModel{rand.New(rand.NewPCG(1, 1)), map[string][]*zephyrv1.Object{}}
	for index := range 200 {
		m.writeRandomly(s)
		s.applyWrites(1, newAttachmentWrite(historyKeys[index%len(historyKeys)], &zephyrv1.AttachmentWrite{Name: pickElement(m.random, attachmentNames...), Action: putAction}))
	}
	for _, suffix := range []string{"", "b", "b\x00", "b\x00\x00", "b\x00\x01", "b\x00\x02", "b\x00\x01\xff\xff\xff\xff\xff\xff\xff\xf0\x0012345678", "b\x01\x00", "\x00", "\xff\xff"} {
		f.Add([]byte(suffix), []byte("/"), byte(1))
	}
	f.Fuzz(func(t *testing.T, suffix, delimiter []byte, maxItems byte) {
		prefix := keys.Encode("bucket", "")
		for _, keyspace := range []*keys.Keyspace{keys.Objects, keys.History, keys.Attachments} {
			start, end := slices.Concat(keyspace.GetBound(prefix), suffix), keyspace.GetBound(keys.GetPrefixEnd(prefix))
			scans := []*wire.Scan{{Filtered: &wire.FilteredScan{StartKey: start, EndKey: end}}, {Filtered: &wire.FilteredScan{StartKey: start, EndKey: end, Aggregate: true}}}
			switch keyspace {
			case keys.History:
				scans = append(scans, &wire.Scan{Versions: &wire.VersionScan{StartKey: start}})
			case keys.Attachments:
				scans = []*wire.Scan{{Attachments: &wire.AttachmentScan{StartKey: start, EndKey: end, NamePrefix: suffix[len(suffix)/2:]}}}
			}
			for _, scan := range scans {
				scan.Prefix, scan.Delimiter, scan.StartKey, scan.MaxItems = prefix, delimiter, keys.GetOwnerKey(start), uint32(maxItems)
				page, err := s.Scan(scan, findRangeEnd(start, []string{"a/2"}), nil, nil)
				require.NoError(t, err)
				require.Positive(t, bytes.Compare(page.ResumeKey, start), "%v resumes at %q", scan, page.ResumeKey)
			}
		}
	})
}
