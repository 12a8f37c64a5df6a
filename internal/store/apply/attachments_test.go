package apply

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	putAction    = zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT
	deleteAction = zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE
)

var attachmentNames = []string{"\x00", "p", "p/1", "p/2", "q", "u/1"}

func pickElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func newAttachmentWrite(key string, attachments ...*zephyrv1.AttachmentWrite) *wire.Write {
	return encodeWrite(key, writeop.EncodeWriteAttachments, &zephyrv1.WriteAttachmentsRequest{Attachments: attachments})
}

// attachmentModel has the attachments by key and name, and the locations of the current objects and of the garbage.
type attachmentModel struct {
	random       *rand.Rand
	attachments  map[string]map[string]*zephyrv1.Attachment
	objects      map[string]string
	garbage      []string
	lastRevision uint64
}

func (m *attachmentModel) drawAttachments(key string) (writes []*zephyrv1.AttachmentWrite) {
	for _, index := range m.random.Perm(len(attachmentNames))[:1+m.random.IntN(3)] {
		write := &zephyrv1.AttachmentWrite{Name: attachmentNames[index], Action: zephyrv1.AttachmentAction(pickElement[int32](m.random, 1, 1, 2, 3))}
		switch choice := m.random.IntN(8); {
		case choice == 0:
			write.IfAbsent = true
		case choice == 1:
			write.IfRevision = new(max(1, m.attachments[key][write.Name].GetRevision()))
		case choice == 2 || write.Action > deleteAction:
			write.IfExists = true
		}
		if write.EnqueuePrevious = write.Action <= deleteAction && m.random.IntN(2) == 0; write.Action == putAction {
			write.Value, write.Location = fmt.Append(nil, m.random.Int()), m.drawLocation()
		}
		writes = append(writes, write)
	}
	return writes
}

func (m *attachmentModel) drawLocation() []byte {
	return []byte(pickElement(m.random, "", "w", "x", "y", "z"))
}

// findFailure returns the reason for the first attachment whose condition fails, and its index plus 1.
func (m *attachmentModel) findFailure(key string, writes []*zephyrv1.AttachmentWrite) (wire.Reason, uint64) {
	for index, write := range writes {
		switch previous := m.attachments[key][write.Name]; {
		case write.IfAbsent && previous != nil:
			return wire.Reason_REASON_ATTACHMENT_EXISTS, uint64(index + 1)
		case (write.IfExists || write.IfRevision != nil) && previous == nil:
			return wire.Reason_REASON_ATTACHMENT_ABSENT, uint64(index + 1)
		case write.IfRevision != nil && *write.IfRevision != previous.Revision:
			return wire.Reason_REASON_ATTACHMENT_MISMATCH, uint64(index + 1)
		}
	}
	return wire.Reason_REASON_UNSPECIFIED, 0
}

// drawWrite returns a write, and a function that checks its result and applies it to m.
func (m *attachmentModel) drawWrite(t *testing.T, now time.Time) (*wire.Write, func(*wire.WriteResult)) {
	key := pickElement(m.random, historyKeys...)
	versioning := []zephyrv1.Versioning{0, enabled}[len(key)%2]
	put := &zephyrv1.PutRequest{Bucket: "bucket", Key: key, Attachments: m.drawAttachments(key)}
	require.NoError(t, keys.ValidatePut(put))
	write, choice := newAttachmentWrite(key, put.Attachments...), m.random.IntN(4)
	switch choice {
	case 0:
		put.IfAbsent, put.Location, put.Versioning = m.random.IntN(2) == 0, m.drawLocation(), versioning
		write = encodeWrite(key, writeop.EncodePut, put)
	case 1:
		write = encodeWrite(key, writeop.EncodeDelete, &zephyrv1.DeleteRequest{Attachments: put.Attachments, Versioning: versioning})
	}
	return write, func(result *wire.WriteResult) {
		reason, number := m.findFailure(key, put.Attachments)
		if _, exists := m.objects[key]; number == 0 && put.IfAbsent && exists {
			reason = wire.Reason_REASON_EXISTS
		}
		if require.Equal(t, reason, result.Reason); reason != wire.Reason_REASON_UNSPECIFIED {
			require.Equal(t, []any{wire.Code_CODE_FAILED_PRECONDITION, number}, []any{result.Code, result.Version})
			return
		}
		switch choice {
		case 0:
			m.objects[key] = string(put.Location)
		case 1:
			delete(m.objects, key)
		}
		// A delete without versioning does not return the revision of its attachments.
		isPut := func(write *zephyrv1.AttachmentWrite) bool { return write.Action == putAction }
		if choice == 0 || choice == 1 && versioning == enabled || slices.ContainsFunc(put.Attachments, isPut) {
			m.lastRevision++
			require.Contains(t, []uint64{0, m.lastRevision}, result.Version)
		}
		m.applyAttachments(t, put, m.lastRevision, now)
	}
}

func (m *attachmentModel) applyAttachments(t *testing.T, put *zephyrv1.PutRequest, revision uint64, now time.Time) {
	attachments, keptLocations := m.attachments[put.Key], []string{"", string(put.Location)}
	for _, write := range put.Attachments {
		keptLocations = append(keptLocations, string(write.Location))
	}
	for _, write := range put.Attachments {
		if location := string(attachments[write.Name].GetLocation()); write.EnqueuePrevious && !slices.Contains(keptLocations, location) {
			m.garbage, m.lastRevision = append(m.garbage, put.Key+" "+location), m.lastRevision+1
		}
		switch write.Action {
		case putAction:
			require.Greater(t, revision, attachments[write.Name].GetRevision())
			attachments[write.Name] = &zephyrv1.Attachment{
				Bucket: "bucket", Key: put.Key, Name: write.Name, Value: write.Value, Location: write.Location, Revision: revision, ModifiedAt: timestamppb.New(now),
			}
		case deleteAction:
			delete(attachments, write.Name)
		}
	}
}

func describeAttachment(a *zephyrv1.Attachment) string {
	return fmt.Sprintf("%s %q %q %d %s %s %v", a.Bucket, a.Key, a.Name, a.Revision, a.Value, a.Location, a.ModifiedAt.AsTime())
}

func (m *attachmentModel) listAttachments(request *zephyrv1.ListAttachmentsRequest) (attachments, prefixes []string) {
	for _, key := range historyKeys {
		for _, name := range slices.Sorted(maps.Keys(m.attachments[key])) {
			a, startKey := m.attachments[key][name], request.Key+request.StartAfter
			if !strings.HasPrefix(key, request.Prefix) || request.Key != "" && key != request.Key || !strings.HasPrefix(name, request.NamePrefix) ||
				request.ModifiedBefore != nil && !a.ModifiedAt.AsTime().Before(request.ModifiedBefore.AsTime()) {
				continue
			}
			if index := strings.Index(key[len(request.Prefix):], "/"); request.Delimiter != "" && index >= 0 {
				if prefix := key[:len(request.Prefix)+index+1]; prefix > startKey {
					prefixes = slices.Compact(append(prefixes, prefix))
				}
			} else if key > startKey || key == startKey && name > request.StartAfterName && request.Key+request.StartAfterName != "" {
				attachments = append(attachments, describeAttachment(a))
			}
		}
	}
	return attachments, prefixes
}

func (m *attachmentModel) drawListing(now time.Time) *zephyrv1.ListAttachmentsRequest {
	request := &zephyrv1.ListAttachmentsRequest{
		Bucket: "bucket", NamePrefix: pickElement(m.random, "", "", "p", "p/", "u", "r"), MaxEntries: pickElement[int32](m.random, 1, 2, 1000),
		ModifiedBefore: pickElement(m.random, nil, nil, timestamppb.New(now.Add(-3*time.Second))),
	}
	if m.random.IntN(3) == 0 {
		request.Key = pickElement(m.random, historyKeys...)
	} else {
		request.Prefix, request.Delimiter = pickElement(m.random, "", "", "a", "a/", "b/"), pickElement(m.random, "", "/")
		request.StartAfter = pickElement(m.random, "", pickElement(m.random, historyKeys...))
	}
	if request.Key+request.StartAfter != "" {
		request.StartAfterName = pickElement(m.random, "", pickElement(m.random, attachmentNames...))
	}
	return request
}

// findRangeEnd returns the first of boundaries, which are keys of the bucket "bucket", above the owner of position.
func findRangeEnd(position []byte, boundaries []string) []byte {
	for _, boundary := range boundaries {
		if key := keys.Encode("bucket", boundary); bytes.Compare(key, keys.GetOwnerKey(position)) > 0 {
			return key
		}
	}
	return []byte(keys.UserEnd)
}

// listAttachments follows the page tokens of request through ranges that end at boundaries.
func (s *testStore) listAttachments(request *zephyrv1.ListAttachmentsRequest, boundaries ...string) (attachments, prefixes []string, pageCount int) {
	require.NoError(s.t, keys.ValidateListAttachments(request))
	for request = request.CloneVT(); ; pageCount++ {
		start, end, err := pagetoken.GetAttachmentSpan(1, request)
		if require.NoError(s.t, err); start == nil {
			return attachments, prefixes, pageCount
		}
		page, err := s.Scan(&wire.Scan{
			Prefix: keys.Encode(request.Bucket, request.Prefix), Delimiter: []byte(request.Delimiter), MaxItems: uint32(request.MaxEntries), Attachments: &wire.AttachmentScan{
				StartKey: start, EndKey: end, NamePrefix: []byte(request.NamePrefix), ModifiedBeforeUnixNanoseconds: keys.EncodeOptionalTime(request.ModifiedBefore),
			},
		}, findRangeEnd(start, boundaries), nil, nil)
		require.NoError(s.t, err)
		var response zephyrv1.ListAttachmentsResponse
		require.NoError(s.t, response.UnmarshalVT(page.Items))
		require.LessOrEqual(s.t, len(response.Attachments)+len(response.CommonPrefixes), int(request.MaxEntries))
		require.Positive(s.t, bytes.Compare(page.ResumeKey, start))
		for _, a := range response.Attachments {
			attachments = append(attachments, describeAttachment(a))
		}
		if prefixes = append(prefixes, response.CommonPrefixes...); bytes.Compare(page.ResumeKey, end) >= 0 {
			return attachments, prefixes, pageCount + 1
		}
		request.PageToken = pagetoken.EncodeAttachments(1, request, page.ResumeKey)
	}
}

func (s *testStore) visitKeyspace(keyspace *keys.Keyspace, visit func(key string, suffix, value []byte)) {
	reader, err := s.NewReader(storage.AllKeys)
	require.NoError(s.t, err)
	defer reader.Close()
	require.NoError(s.t, reader.ScanRaw([]byte(keyspace.Start), []byte(keyspace.End), func(recordKey, value []byte) {
		owner, suffix := keyspace.DecodeKey(recordKey)
		_, key := keys.Decode(owner)
		visit(string(key), suffix, value)
	}))
}

func TestAttachmentsMatchTheirModel(t *testing.T) {
	for seed := range uint64(10) {
		s := newVersionedStore(t)
		m := &attachmentModel{random: rand.New(rand.NewPCG(seed, 0)), attachments: map[string]map[string]*zephyrv1.Attachment{}, objects: map[string]string{}}
		for _, key := range historyKeys {
			m.attachments[key] = map[string]*zephyrv1.Attachment{}
		}
		for step := range 100 {
			now, command := testTime.Add(time.Duration(step)*time.Second), newCommand()
			var checks []func(*wire.WriteResult)
			for range pickElement(m.random, 1, 3, 30) {
				write, check := m.drawWrite(t, now)
				command.Writes, checks = append(command.Writes, write), append(checks, check)
			}
			command.UnixNanoseconds = now.UnixNano()
			for index, result := range s.applyCommand(1, command).Results {
				checks[index](result)
			}
			if step%25 == 0 {
				require.NoError(t, s.Flush())
			}
			request := m.drawListing(now)
			s.drawPageLimits(m.random)
			expected, expectedPrefixes := m.listAttachments(request)
			actual, actualPrefixes, _ := s.listAttachments(request, pickElement(m.random, nil, []string{"a\x00", "a/2", "b/c"})...)
			require.Equal(t, [][]string{expected, expectedPrefixes}, [][]string{actual, actualPrefixes}, "seed %d: %v", seed, request)
		}
		var garbage []string
		s.visitKeyspace(keys.Garbage, func(key string, _, value []byte) { garbage = append(garbage, key+" "+string(keys.GetLocation(value))) })
		require.ElementsMatch(t, m.garbage, garbage)
		s.visitKeyspace(keys.Attachments, func(key string, suffix, value []byte) {
			if suffix[0] == keys.AttachmentHeadKind {
				require.Equal(t, max(1, len(m.attachments[key])), int(keys.GetVersion(value)))
				delete(m.attachments, key)
			}
		})
		for key, attachments := range m.attachments {
			require.Empty(t, attachments, "%q has no head", key)
		}
	}
}

func TestLocationThatPassesFromTheObjectToAnAttachmentIsNoGarbage(t *testing.T) {
	s := newVersionedStore(t)
	attach := func(location string) []*zephyrv1.AttachmentWrite {
		return []*zephyrv1.AttachmentWrite{{Name: "saved/" + location, Action: putAction, Location: []byte(location)}}
	}
	newPutAt := func(location string, attachments []*zephyrv1.AttachmentWrite) *wire.Write {
		return encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Location: []byte(location), EnqueuePrevious: true, Attachments: attachments})
	}
	deletion := encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{EnqueuePrevious: true, Attachments: attach("z")})
	s.applyWrites(1, newPutAt("x", nil), newPutAt("y", attach("x")), newPutAt("z", attach("other")), deletion)
	var garbage []string
	s.visitKeyspace(keys.Garbage, func(_ string, _, value []byte) { garbage = append(garbage, string(keys.GetLocation(value))) })
	require.Equal(t, []string{"y"}, garbage)
}

func TestKeyAtItsLimitOfAttachmentsTakesOnlyReplacements(t *testing.T) {
	s := newVersionedStore(t)
	var head storage.Batch
	head.Set(keys.AppendAttachmentHeadKey(nil, keys.Encode("bucket", "k")), keys.AppendVersionValue(nil, keys.MaxAttachmentsPerKey-1))
	require.NoError(t, s.engine.Commit(head))
	a, b := &zephyrv1.AttachmentWrite{Name: "a", Action: putAction}, &zephyrv1.AttachmentWrite{Name: "b", Action: putAction}
	var reasons []wire.Reason
	for _, result := range s.applyWrites(1,
		newAttachmentWrite("k", a, b), newAttachmentWrite("k", a), newAttachmentWrite("k", a),
		encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Attachments: []*zephyrv1.AttachmentWrite{b}}),
		newAttachmentWrite("k", b, &zephyrv1.AttachmentWrite{Name: "a", Action: deleteAction}),
	) {
		reasons = append(reasons, result.Reason)
	}
	require.Equal(t, []wire.Reason{wire.Reason_REASON_ATTACHMENT_LIMIT, 0, 0, wire.Reason_REASON_ATTACHMENT_LIMIT, 0}, reasons)
	require.Nil(t, s.getValue(keys.Encode("bucket", "k")))
}

func TestListingIsChargedForDeletedAttachments(t *testing.T) {
	s := openStore(t, storage.Options{FS: vfs.NewMem(), Directory: testDirectory, MemoryBytes: 1 << 30}) // The tombstones stay in its memtable.
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	for _, action := range []zephyrv1.AttachmentAction{putAction, deleteAction} {
		var writes []*wire.Write
		for index := range maxPageSteps {
			writes = append(writes, newAttachmentWrite(fmt.Sprint(index), &zephyrv1.AttachmentWrite{Name: "intent", Action: action}))
		}
		s.applyWrites(1, writes...)
	}
	selection := &wire.AttachmentScan{StartKey: keys.Attachments.GetBound([]byte(keys.UserStart)), EndKey: keys.Attachments.GetBound([]byte(keys.UserEnd))}
	page, err := s.Scan(&wire.Scan{Attachments: selection}, []byte(keys.UserEnd), nil, nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, int(page.Cost), maxPageSteps/skippedKeysPerCost)
}

func TestListingOfUploadsSeeksPastTheirParts(t *testing.T) {
	s := newVersionedStore(t)
	for _, key := range []string{"a", "b", "c"} {
		attachments := []*zephyrv1.AttachmentWrite{{Name: "upload", Action: putAction}}
		for number := range 10_000 {
			attachments = append(attachments, &zephyrv1.AttachmentWrite{Name: fmt.Sprintf("part/%05d", number), Action: putAction})
		}
		for chunk := range slices.Chunk(attachments, keys.MaxAttachmentWrites) {
			s.applyWrites(1, newAttachmentWrite(key, chunk...))
		}
	}
	uploads, _, pageCount := s.listAttachments(&zephyrv1.ListAttachmentsRequest{NamePrefix: "upload", MaxEntries: 1000})
	require.Equal(t, []int{3, 1}, []int{len(uploads), pageCount})
	intents, _, pageCount := s.listAttachments(&zephyrv1.ListAttachmentsRequest{NamePrefix: "intent", MaxEntries: 1000})
	require.Equal(t, []int{0, 1}, []int{len(intents), pageCount})
	parts, _, pageCount := s.listAttachments(&zephyrv1.ListAttachmentsRequest{Bucket: "bucket", Key: "b", NamePrefix: "part/", MaxEntries: 1000})
	require.Equal(t, []int{10_000, 10}, []int{len(parts), pageCount})
}
