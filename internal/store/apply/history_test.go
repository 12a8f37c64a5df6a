package apply

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	enabled   = zephyrv1.Versioning_VERSIONING_ENABLED
	suspended = zephyrv1.Versioning_VERSIONING_SUSPENDED
)

func newVersionedStore(t *testing.T) *testStore {
	s := newStore(t)
	s.states[1].Range.StateMachineVersion = uint32(clusterversion.Latest)
	return s
}

// newStoreOfSeed returns a store whose range has version 5 for an odd seed, and otherwise the latest.
func newStoreOfSeed(t *testing.T, seed uint64) *testStore {
	s := newVersionedStore(t)
	if seed%2 == 1 {
		s.states[1].Range.StateMachineVersion = uint32(clusterversion.V5)
	}
	return s
}

func encodeWrite[Request any](key string, encode func(*wire.Write, *Request), request *Request) *wire.Write {
	write := &wire.Write{Key: keys.Encode("bucket", key)}
	encode(write, request)
	return write
}

func newVersionedPut(key string) *wire.Write {
	return encodeWrite(key, writeop.EncodePut, &zephyrv1.PutRequest{Versioning: enabled})
}

func newVersionDeletion(key string, version uint64) *wire.Write {
	return encodeWrite(key, writeop.EncodeDeleteVersion, &zephyrv1.DeleteVersionRequest{Version: &version})
}

func describeVersion(object *zephyrv1.Object, isLatest bool) string {
	return fmt.Sprintf("%q %d/%d at %s, versioned %t, marker %t, latest %t, source %q",
		object.Key, object.Version, object.Revision, object.Location, object.IsVersioned, object.IsDeleteMarker, isLatest, object.SourceVersion)
}

// scanVersionPage returns the page at position, of a range that ends at the first of boundaries above that.
func (s *testStore) scanVersionPage(scan *wire.Scan, position []byte, boundaries ...string) *wire.ScanPage {
	scan.StartKey, scan.Versions.StartKey = keys.GetOwnerKey(position), position
	rangeEnd := []byte(keys.UserEnd)
	for _, boundary := range slices.Backward(boundaries) {
		if key := keys.Encode("bucket", boundary); bytes.Compare(key, scan.StartKey) > 0 {
			rangeEnd = key
		}
	}
	page, err := s.Scan(scan, rangeEnd, nil, nil)
	require.NoError(s.t, err)
	return page
}

// listVersions returns the versions and the common prefixes of all pages.
func (s *testStore) listVersions(prefix, delimiter string, maxItems uint32, boundaries ...string) (versions, prefixes []string) {
	scan := &wire.Scan{Prefix: keys.Encode("bucket", prefix), Delimiter: []byte(delimiter), MaxItems: maxItems, Versions: &wire.VersionScan{}}
	for position := keys.History.GetBound(scan.Prefix); bytes.Compare(position, keys.History.GetBound(keys.GetPrefixEnd(scan.Prefix))) < 0; {
		page := s.scanVersionPage(scan, position, boundaries...)
		var response zephyrv1.ListVersionsResponse
		require.NoError(s.t, response.UnmarshalVT(page.Items))
		require.Equal(s.t, int(page.ItemCount), len(response.Versions)+len(response.CommonPrefixes))
		require.LessOrEqual(s.t, page.ItemCount, maxItems)
		require.Positive(s.t, bytes.Compare(page.ResumeKey, position))
		for _, entry := range response.Versions {
			require.Equal(s.t, entry.Object.IsDeleteMarker, entry.IsDeleteMarker)
			versions = append(versions, describeVersion(entry.Object, entry.IsLatest))
		}
		prefixes, position = append(prefixes, response.CommonPrefixes...), page.ResumeKey
	}
	return versions, prefixes
}

// getVersion returns "" if there is no such version.
func (s *testStore) getVersion(key string, selector *wire.VersionSelector) string {
	prefix := keys.Encode("bucket", key)
	var response zephyrv1.GetVersionResponse
	require.NoError(s.t, response.UnmarshalVT(s.scanVersionPage(&wire.Scan{Prefix: prefix, Versions: &wire.VersionScan{Selector: selector}}, keys.History.GetBound(prefix)).Items))
	if response.Object == nil {
		return ""
	}
	return describeVersion(response.Object, response.IsLatest)
}

// historyModel keeps the versions of each key in a list, newest first.
type historyModel struct {
	random      *rand.Rand
	versions    map[string][]*zephyrv1.Object
	garbage     []string
	lastVersion uint64
	hasVersion6 bool
}

var historyKeys = []string{"a", "a\x00", "a/1", "a/2", "a0", "b/c/1", "b/d", "c"}

func (m *historyModel) findVersion(key string, selector *wire.VersionSelector) int {
	return slices.IndexFunc(m.versions[key], func(o *zephyrv1.Object) bool {
		return selector.SizeVT() == 0 || o.Version == selector.Version || selector.NullVersion && !o.IsVersioned ||
			o.SourceVersion != "" && o.SourceVersion == string(selector.SourceVersion)
	})
}

func (m *historyModel) drawSelector(key string) *wire.VersionSelector {
	switch versions, choice := m.versions[key], m.random.IntN(8); {
	case choice == 0:
		return &wire.VersionSelector{NullVersion: true}
	case choice == 1:
		return &wire.VersionSelector{SourceVersion: fmt.Append(nil, m.random.IntN(4))}
	case choice == 2 || len(versions) == 0:
		return &wire.VersionSelector{Version: 1 + m.random.Uint64N(m.lastVersion+2)}
	case choice < 6:
		return &wire.VersionSelector{Version: versions[0].Version}
	default:
		return &wire.VersionSelector{Version: versions[m.random.IntN(len(versions))].Version}
	}
}

func (m *historyModel) removeVersion(key string, index int) {
	if removed := m.versions[key][index]; !removed.IsDeleteMarker {
		m.garbage = append(m.garbage, fmt.Sprintf("%s@%d=%s", key, removed.Revision, removed.Location))
	}
	m.versions[key] = slices.Delete(m.versions[key], index, index+1)
}

// drawWrite applies a random write to the model, and returns it with its expected code.
func (m *historyModel) drawWrite() (*wire.Write, wire.Code) {
	key := historyKeys[m.random.IntN(len(historyKeys))]
	if !m.hasVersion6 {
		return m.drawWriteOfKey(key)
	}
	var latestVersion uint64
	if len(m.versions[key]) > 0 {
		latestVersion = m.versions[key][0].Version
	}
	if other := m.drawSelector(key).Version; other != latestVersion && m.random.IntN(4) == 0 {
		return m.drawConditionalWrite(key, other), wire.Code_CODE_FAILED_PRECONDITION
	}
	write, code := m.drawWriteOfKey(key)
	if write.Arguments != nil && write.Arguments.Update == nil && m.random.IntN(3) == 0 {
		write.Arguments.IfLatestVersion = &latestVersion
	}
	return write, code
}

// drawConditionalWrite returns a write of key whose only condition is if_latest_version. It leaves the model alone.
func (m *historyModel) drawConditionalWrite(key string, ifLatestVersion uint64) *wire.Write {
	versioning, attachments := zephyrv1.Versioning(m.random.IntN(3)), []*zephyrv1.AttachmentWrite{{Name: "n", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT}}
	return []*wire.Write{
		encodeWrite(key, writeop.EncodePut, &zephyrv1.PutRequest{Versioning: versioning, IfLatestVersion: &ifLatestVersion}),
		encodeWrite(key, writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: versioning, IfLatestVersion: &ifLatestVersion}),
		encodeWrite(key, writeop.EncodeDeleteVersion, &zephyrv1.DeleteVersionRequest{NullVersion: true, IfLatestVersion: &ifLatestVersion}),
		encodeWrite(key, writeop.EncodeWriteAttachments, &zephyrv1.WriteAttachmentsRequest{Attachments: attachments, IfLatestVersion: &ifLatestVersion}),
	}[m.random.IntN(4)]
}

func (m *historyModel) drawWriteOfKey(key string) (*wire.Write, wire.Code) {
	location := fmt.Append(nil, "location", m.lastVersion)
	if m.random.IntN(2) == 0 {
		return m.drawNewVersion(key, location)
	}
	selector := m.drawSelector(key)
	index := m.findVersion(key, selector)
	if m.random.IntN(4) == 0 {
		write := encodeWrite(key, writeop.EncodeUpdate, &zephyrv1.UpdateRequest{Location: location, EnqueuePrevious: true})
		if write.Arguments.Update.Selector = selector; index < 0 || m.versions[key][index].IsDeleteMarker {
			return write, wire.Code_CODE_NOT_FOUND
		}
		updated := m.versions[key][index]
		m.removeVersion(key, index)
		m.lastVersion++
		updated.Revision, updated.Location, m.versions[key] = m.lastVersion, location, slices.Insert(m.versions[key], index, updated)
		return write, wire.Code_CODE_UNSPECIFIED
	}
	write := encodeWrite(key, writeop.EncodeDeleteVersion, &zephyrv1.DeleteVersionRequest{EnqueuePrevious: true})
	if write.Arguments.DeleteVersion = selector; index >= 0 {
		m.removeVersion(key, index)
		if rest := m.versions[key]; index == 0 && len(rest) > 0 && (m.hasVersion6 || !rest[0].IsDeleteMarker) {
			m.lastVersion++
			rest[0].Revision = m.lastVersion
		}
	}
	return write, wire.Code_CODE_UNSPECIFIED
}

func (m *historyModel) drawNewVersion(key string, location []byte) (*wire.Write, wire.Code) {
	added := &zephyrv1.Object{Key: key, IsVersioned: m.random.IntN(4) > 0, IsDeleteMarker: m.random.IntN(3) == 0}
	versioning := suspended
	if added.IsVersioned {
		if versioning = enabled; m.random.IntN(3) == 0 {
			added.SourceVersion = fmt.Sprint(m.random.IntN(4))
		}
	}
	write := encodeWrite(key, writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: versioning, SourceVersion: added.SourceVersion, EnqueuePrevious: true})
	if !added.IsDeleteMarker {
		if added.Location = location; len(m.versions[key]) == 0 && !added.IsVersioned {
			versioning = zephyrv1.Versioning_VERSIONING_UNSPECIFIED // The object precedes versioning.
		}
		write = encodeWrite(key, writeop.EncodePut, &zephyrv1.PutRequest{
			Versioning: versioning, SourceVersion: added.SourceVersion, Location: location, EnqueuePrevious: true, IfAbsent: m.random.IntN(4) == 0,
		})
	}
	if write.IfAbsent && len(m.versions[key]) > 0 && !m.versions[key][0].IsDeleteMarker ||
		added.SourceVersion != "" && m.findVersion(key, &wire.VersionSelector{SourceVersion: []byte(added.SourceVersion)}) >= 0 {
		return write, wire.Code_CODE_FAILED_PRECONDITION
	}
	if index := m.findVersion(key, &wire.VersionSelector{NullVersion: true}); index >= 0 && !added.IsVersioned {
		m.removeVersion(key, index)
	}
	m.lastVersion++
	added.Version, added.Revision, m.versions[key] = m.lastVersion, m.lastVersion, slices.Insert(m.versions[key], 0, added)
	return write, wire.Code_CODE_UNSPECIFIED
}

func (m *historyModel) listVersions(prefix, delimiter string) (versions, prefixes []string) {
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		for index, object := range m.versions[key] {
			if name, _, isGrouped := strings.Cut(rest, delimiter); hasPrefix && delimiter != "" && isGrouped {
				prefixes = append(prefixes, prefix+name+delimiter)
			} else if hasPrefix {
				versions = append(versions, describeVersion(object, index == 0))
			}
		}
	}
	return versions, slices.Compact(prefixes)
}

func TestHistoryMatchesModel(t *testing.T) {
	for seed := range uint64(16) {
		s, random := newStoreOfSeed(t, seed), rand.New(rand.NewPCG(seed, 0))
		m := &historyModel{random: random, versions: map[string][]*zephyrv1.Object{}, hasVersion6: clusterversion.GetRangeVersion(s.states[1].Range) >= clusterversion.V6}
		for range 60 {
			s.drawPageLimits(random)
			batch := s.NewBatch()
			for range 1 + random.IntN(3) {
				var writes []*wire.Write
				var codes []wire.Code
				for range 1 + random.IntN(1<<random.IntN(5)) {
					write, code := m.drawWrite()
					writes, codes = append(writes, write), append(codes, code)
				}
				for index, result := range s.applyToBatch(batch, 1, newCommand(writes...)).Results {
					require.Equal(t, codes[index], result.Code, writes[index])
				}
			}
			require.NoError(t, batch.Commit())
			if random.IntN(10) == 0 {
				require.NoError(t, s.Flush())
			}
			requireHistoryEqual(t, m, s)
		}
		require.ElementsMatch(t, m.garbage, s.listGarbage())
		for key, versions := range m.versions {
			for _, object := range versions {
				s.applyWrites(1, newVersionDeletion(key, object.Version))
			}
		}
		span := storage.Span{Start: []byte(keys.History.Start), End: []byte(keys.History.End)}
		end, err := s.FindGapEnd(span)
		require.NoError(t, err)
		require.Equal(t, span.End, end, "a key without versions has a record")
	}
}

func requireHistoryEqual(t *testing.T, m *historyModel, s *testStore) {
	prefix, delimiter := []string{"", "", "a", "b/"}[m.random.IntN(4)], []string{"", "/"}[m.random.IntN(2)]
	expectedVersions, expectedPrefixes := m.listVersions(prefix, delimiter)
	versions, prefixes := s.listVersions(prefix, delimiter, 1+m.random.Uint32N(1<<m.random.IntN(7)), []string{"a\x00", "a/2", "b/d"}[m.random.IntN(4):]...)
	require.Equal(t, expectedVersions, versions)
	require.Equal(t, expectedPrefixes, prefixes)
	for _, key := range historyKeys {
		for _, selector := range []*wire.VersionSelector{{}, m.drawSelector(key)} {
			expected := ""
			if index := m.findVersion(key, selector); index >= 0 {
				expected = describeVersion(m.versions[key][index], index == 0)
			}
			require.Equal(t, expected, s.getVersion(key, selector), selector)
		}
		var currentVersion uint64
		if versions := m.versions[key]; len(versions) > 0 && !versions[0].IsDeleteMarker {
			currentVersion = versions[0].Version
		}
		require.Equal(t, currentVersion, keys.GetVersion(s.getValue(keys.Encode("bucket", key))))
	}
}

func TestFullHistoryRefusesAnotherVersion(t *testing.T) {
	s, key := newVersionedStore(t), keys.Encode("bucket", "k")
	s.applyWrites(1, newVersionedPut("k"), newVersionedPut("k"))
	head := keys.AppendHistoryHead(nil, keys.HistoryHead{Length: keys.MaxHistoryLength - 1})
	require.NoError(t, s.engine.Commit(storage.Batch{Writes: []storage.Write{{Key: keys.AppendHistoryHeadKey(nil, key), Value: head}}}))
	marker := encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled})
	var reasons []wire.Reason
	for _, result := range s.applyWrites(1, marker, newVersionedPut("k"), newVersionedPut("k"), newVersionDeletion("k", 1), newVersionedPut("k")) {
		reasons = append(reasons, result.Reason)
	}
	require.Equal(t, []wire.Reason{wire.Reason_REASON_HISTORY_LIMIT, 0, wire.Reason_REASON_HISTORY_LIMIT, 0, 0}, reasons)
	versions, _ := s.listVersions("", "", 10)
	require.Len(t, versions, 3)
}

func TestPromotionOnTheLoopWouldBlock(t *testing.T) {
	s := newVersionedStore(t)
	s.applyWrites(1, newVersionedPut("k"), newVersionedPut("k"))
	_, err := s.NewNonBlockingBatch().Apply(s.states[1], routing.Position(s.states[1].AppliedPosition+1), newCommand(newVersionDeletion("k", 2)), nil, true)
	require.ErrorIs(t, err, storage.ErrWouldBlock)
}

func TestVersionPagesPassManyRemovedVersions(t *testing.T) {
	const count = 3 * maxPageSteps
	s := openStore(t, storage.Options{FS: vfs.NewMem(), Directory: testDirectory, MemoryBytes: 1 << 30}) // The tombstones stay in its memtable.
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	var puts, deletions []*wire.Write
	for version := range uint64(count) {
		puts, deletions = append(puts, newVersionedPut("k")), append(deletions, newVersionDeletion("k", version+1))
	}
	for chunk := range slices.Chunk(puts, 1000) {
		s.applyWrites(1, chunk...)
	}
	require.NoError(t, s.Flush())
	for chunk := range slices.Chunk(deletions[1:count-1], 1000) {
		s.applyWrites(1, chunk...)
	}
	prefix := keys.Encode("bucket", "")
	require.Equal(t, uint32(1), s.scanVersionPage(&wire.Scan{Prefix: prefix, Versions: &wire.VersionScan{}}, keys.History.GetBound(prefix)).ItemCount)
	versions, _ := s.listVersions("", "", 10)
	require.Len(t, versions, 2)
	s.applyWrites(1, deletions[count-1])
	require.Equal(t, uint64(1), keys.GetVersion(s.getValue(keys.Encode("bucket", "k"))))
}
