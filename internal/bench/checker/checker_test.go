package checker

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

// script drives a checker through one interleaving on one preloaded key.
type script struct {
	*Checker
	key keyspace.Key
}

func newScript(t testing.TB, template string, keyCount uint64) script {
	parsed, err := keyspace.ParseTemplate(template)
	require.NoError(t, err)
	space := keyspace.NewSpace(keyspace.Config{Name: "test", Template: parsed, AccountCount: 1, PreloadKeyCount: keyCount, UserMetadataBytes: 32})
	return script{New(Config{Dataset: keyspace.Dataset{space}, Share: keyspace.Share{Count: 1}}), space.GetAccount(0).GetKey(0)}
}

func newObject(write keyspace.Write, version uint64) *zephyrv1.Object {
	request := write.NewRequest()
	return &zephyrv1.Object{
		Key: request.Key, Version: version, Size: request.Size,
		Checksum: request.Checksum, Location: request.Location, UserMetadata: request.UserMetadata,
	}
}

func encodeValue(write keyspace.Write, version uint64) []byte {
	value, _ := newObject(write, version).MarshalVT()
	return value
}

func (s script) get(value []byte) { s.EndRead(s.BeginRead(s.key), value) }

func (s script) beginPut() Put { return s.BeginPut(s.key, 0, nil) }

// put completes a put and returns its value.
func (s script) put(outcome Outcome, version uint64) []byte {
	put := s.beginPut()
	s.EndPut(put, outcome, version)
	return encodeValue(put.Write, version)
}

func (s script) delete(outcome Outcome) { s.EndDelete(s.BeginDelete(s.key), outcome) }

// beginUpdate reads value and starts a conditional put on its version.
func (s script) beginUpdate(value []byte) Put {
	read := s.BeginRead(s.key)
	return s.BeginPut(s.key, 0, NewUpdateRace(read, s.EndRead(read, value), 1))
}

func TestInterleavings(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Kind
		run      func(s script)
	}{
		{"read that overlaps a put may return the old value", noViolation, func(s script) {
			read := s.BeginRead(s.key)
			s.put(OutcomeApplied, 5)
			s.EndRead(read, encodeValue(s.key.GetPreloadWrite(), 1))
		}},
		{"preloaded value after an acknowledged put", KindStaleValue, func(s script) {
			s.put(OutcomeApplied, 5)
			s.get(encodeValue(s.key.GetPreloadWrite(), 1))
		}},
		{"concurrent puts are ordered by version", KindStaleValue, func(s script) {
			first := s.beginPut()
			s.put(OutcomeApplied, 6)
			s.EndPut(first, OutcomeApplied, 5)
			s.get(encodeValue(first.Write, 5))
		}},
		{"old value after a read saw a pending put", KindStaleValue, func(s script) {
			old := s.put(OutcomeApplied, 5)
			s.get(encodeValue(s.beginPut().Write, 6))
			s.get(old)
		}},
		{"put that overlaps a delete may follow it", noViolation, func(s script) {
			deletion := s.BeginDelete(s.key)
			value := s.put(OutcomeApplied, 5)
			s.EndDelete(deletion, OutcomeApplied)
			s.get(value)
		}},
		{"put that overlaps a delete may precede it", noViolation, func(s script) {
			put := s.beginPut()
			s.delete(OutcomeApplied)
			s.EndPut(put, OutcomeApplied, 5)
			s.get(nil)
		}},
		{"put after a delete must be visible", KindMissingKey, func(s script) {
			s.delete(OutcomeApplied)
			s.put(OutcomeApplied, 5)
			s.get(nil)
		}},
		{"timed-out put may apply after later writes", noViolation, func(s script) {
			late := s.put(OutcomeUnknown, 9)
			s.put(OutcomeApplied, 5)
			s.delete(OutcomeApplied)
			s.get(late)
		}},
		{"timed-out delete may apply after a later put", noViolation, func(s script) {
			s.delete(OutcomeUnknown)
			s.put(OutcomeApplied, 5)
			s.get(nil)
		}},
		{"refused put must not be visible", KindPhantomValue, func(s script) {
			s.get(s.put(OutcomeRefused, 5))
		}},
		{"put applied twice", KindPhantomValue, func(s script) {
			put := s.beginPut()
			s.EndPut(put, OutcomeApplied, 5)
			s.get(encodeValue(put.Write, 7))
		}},
		{"separate races on one version both win", KindCondition, func(s script) {
			value := s.put(OutcomeApplied, 5)
			first, second := s.beginUpdate(value), s.beginUpdate(value)
			s.EndPut(second, OutcomeApplied, 7)
			s.EndPut(first, OutcomeApplied, 6)
		}},
		{"race may lose to a pending delete", noViolation, func(s script) {
			value := s.put(OutcomeApplied, 5)
			s.BeginDelete(s.key)
			s.EndPut(s.beginUpdate(value), OutcomeConditionFailed, 0)
		}},
		{"stored value may have enqueued locations", noViolation, func(s script) {
			object := newObject(s.key.GetPreloadWrite(), 1)
			object.Key = ""
			value, _ := object.MarshalVT()
			s.get(keys.EnqueuedLocations("12345678").AppendField(value))
		}},
		{"public object with enqueued locations", KindCorruptValue, func(s script) {
			s.get(keys.EnqueuedLocations("12345678").AppendField(s.put(OutcomeApplied, 5)))
		}},
		{"truncated value", KindCorruptValue, func(s script) {
			value := s.put(OutcomeApplied, 5)
			s.get(value[:len(value)-1])
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript(t, "{seq:4}", 1)
			test.run(s)
			counts, examples := s.GetViolations()
			require.Equal(t, string(test.expected), strings.Join(slices.Collect(maps.Keys(counts)), ","), examples)
		})
	}
}

// listPreloaded returns a function that checks the first page of the directory of s.key.
func (s script) listPreloaded(depth, maxKeys int) func() {
	directory := s.key.GetDirectory(depth)
	var numbers []uint32
	directory.Visit(1<<32, func(number uint32) { numbers = append(numbers, number) })
	slices.SortFunc(numbers, directory.Compare)
	var objects []*zephyrv1.Object
	for _, number := range numbers[:maxKeys] {
		objects = append(objects, newObject(s.key.GetKey(number).GetPreloadWrite(), 1))
	}
	encoded := encodeChunks(objects...)
	request := &zephyrv1.ListRequest{Prefix: directory.Prefix, Delimiter: "/", MaxKeys: int32(maxKeys)}
	return func() { s.EndPage(s.BeginList(directory, request), encoded, len(numbers) == maxKeys) }
}

func encodeChunks(objects ...*zephyrv1.Object) []byte {
	var writer listing.Writer
	writer.Reset(nil)
	for _, object := range objects {
		stored := object.CloneVT()
		stored.Key = ""
		value, _ := stored.MarshalVT()
		writer.AddObject(keys.Encode("bucket", object.Key), value)
	}
	return writer.Finish()
}

func TestRememberedChunkIsCheckedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		expected Kind
		change   func(s script, request *zephyrv1.ListRequest, page *[]byte)
	}{
		"no change":    {noViolation, func(script, *zephyrv1.ListRequest, *[]byte) {}},
		"an overwrite": {KindStaleValue, func(s script, _ *zephyrv1.ListRequest, _ *[]byte) { s.put(OutcomeApplied, 5) }},
		"a delete":     {KindResurrectedKey, func(s script, _ *zephyrv1.ListRequest, _ *[]byte) { s.delete(OutcomeApplied) }},
		"a new key": {KindMissingKey, func(s script, _ *zephyrv1.ListRequest, _ *[]byte) {
			script{s.Checker, s.key.AllocateKey()}.put(OutcomeApplied, 5)
		}},
		"a repetition":   {KindListShape, func(_ script, _ *zephyrv1.ListRequest, page *[]byte) { *page = slices.Concat(*page, *page) }},
		"a flipped bit":  {KindCorruptValue, func(_ script, _ *zephyrv1.ListRequest, page *[]byte) { (*page)[len(*page)-12] ^= 1 }},
		"max_keys":       {KindListShape, func(_ script, request *zephyrv1.ListRequest, _ *[]byte) { request.MaxKeys = 2 }},
		"start_after":    {KindListShape, func(s script, request *zephyrv1.ListRequest, _ *[]byte) { request.StartAfter = s.key.GetText() }},
		"a delimiter":    {KindListShape, func(_ script, request *zephyrv1.ListRequest, _ *[]byte) { request.Delimiter = "2" }},
		"another prefix": {KindListShape, func(_ script, request *zephyrv1.ListRequest, _ *[]byte) { request.Prefix = "state/0" }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, "state/{seq:1}.json", 3)
			var objects []*zephyrv1.Object
			for number := range uint32(3) {
				objects = append(objects, newObject(s.key.GetKey(number).GetPreloadWrite(), 1))
			}
			page, request := encodeChunks(objects...), &zephyrv1.ListRequest{Prefix: "state/", MaxKeys: 10}
			s.EndPage(s.BeginList(s.key.GetDirectory(1), request), page, true)
			_, examples := s.GetViolations()
			require.Empty(t, examples)

			test.change(s, request, &page)
			for expectedCount := range uint64(2) { // A wrong chunk is reported every time.
				s.EndPage(s.BeginList(s.key.GetDirectory(1), request), page, true)
				counts, examples := s.GetViolations()
				if test.expected == noViolation {
					require.Empty(t, examples)
				} else {
					require.Greater(t, counts[string(test.expected)], expectedCount, examples)
				}
			}
		})
	}
}

func TestOmittedPrefixIsFoundAmongWrites(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Kind
		// write runs before the listing, on the only key of the omitted prefix.
		write func(s script)
	}{
		{"overwritten key", KindMissingKey, func(s script) { s.put(OutcomeApplied, 5) }},
		{"key with a pending put", KindMissingKey, func(s script) { s.beginPut() }},
		{"key that was deleted and written again", KindMissingKey, func(s script) {
			s.delete(OutcomeApplied)
			s.put(OutcomeApplied, 5)
		}},
		{"key with a pending delete", noViolation, func(s script) { s.BeginDelete(s.key) }},
		{"deleted key", noViolation, func(s script) { s.delete(OutcomeApplied) }},
	} {
		// The listing has the prefixes "state/0/" and "state/1/". An empty last page ends it prematurely.
		for name, prefixes := range map[string][]string{"omission": {"state/1/"}, "premature end": nil} {
			t.Run(name+" with "+test.name, func(t *testing.T) {
				s := newScript(t, "state/{seq:1}/object", uint64(1+len(prefixes)))
				test.write(s)
				directory := s.key.GetDirectory(1)
				page, err := (&zephyrv1.ListResponse{CommonPrefixes: prefixes}).MarshalVT()
				require.NoError(t, err)
				s.EndPage(s.BeginList(directory, &zephyrv1.ListRequest{Prefix: directory.Prefix, Delimiter: "/", MaxKeys: 10}), page, true)
				counts, examples := s.GetViolations()
				require.Equal(t, string(test.expected), strings.Join(slices.Collect(maps.Keys(counts)), ","), examples)
			})
		}
	}
}

func TestReadingStoresNothing(t *testing.T) {
	s := newScript(t, "media/{hex:2}/{uuid}", 5_000_000)
	s.listPreloaded(2, 100)()
	s.get(encodeValue(s.key.GetPreloadWrite(), 1))
	_, examples := s.GetViolations()
	require.Empty(t, examples)
	require.Empty(t, slices.Collect(s.GetWrittenKeys(keyspace.Share{Count: 1})))
}

func BenchmarkPage(b *testing.B) {
	for name, checkPage := range map[string]func(){
		"1000 of 1000": newScript(b, "warehouse/db/events/dt={div:1000:6}/part-{seq:9}-{uuid}.parquet", 500_000).listPreloaded(4, 1000),
		"100 of 2700":  newScript(b, "media/{hex:2}/{uuid}.jpg", 700_000).listPreloaded(2, 100),
		"100 of 6250":  newScript(b, "logs/{div:100000:5}/host-{mod:16:2}/{seq:12}.gz", 400_000).listPreloaded(3, 100),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				checkPage()
			}
		})
	}
}

func BenchmarkGet(b *testing.B) {
	s := newScript(b, "media/{hex:2}/{uuid}.jpg", 1)
	value := encodeValue(s.key.GetPreloadWrite(), 1)
	for b.Loop() {
		s.get(value)
	}
}

func TestAddedKeysAreCountedWithoutReadingThem(t *testing.T) {
	s := newScript(t, "{seq:8}", 10)
	account := s.config.Dataset[0].GetAccount(0)
	s.put(OutcomeApplied, 5)
	require.Zero(t, s.CountAddedKeys(), "after an overwrite")
	s.delete(OutcomeApplied)
	require.EqualValues(t, -1, s.CountAddedKeys())
	for _, outcome := range []Outcome{OutcomeApplied, OutcomeRefused, OutcomeApplied, OutcomeApplied, OutcomeApplied} {
		s.key = account.AllocateKey()
		s.put(outcome, 6)
	}
	s.delete(OutcomeApplied)
	require.EqualValues(t, 2, s.CountAddedKeys())
}
