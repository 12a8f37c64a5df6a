package apply

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// BenchmarkAggregate adds up about 128 MiB of objects in files, of which a tenth have been overwritten since the last merge.
// With a history, those overwrites have kept their predecessors.
func BenchmarkAggregate(b *testing.B) {
	for _, metadataBytes := range []int{32, 1000, 8000} {
		for _, keyspace := range []*keys.Keyspace{keys.Objects, keys.History} {
			b.Run(fmt.Sprintf("metadata=%d/%s", metadataBytes, keyspace.Name), func(b *testing.B) { benchmarkAggregate(b, metadataBytes, keyspace) })
		}
	}
}

func benchmarkAggregate(b *testing.B, metadataBytes int, keyspace *keys.Keyspace) {
	s := openStore(b, storage.Options{Directory: b.TempDir(), MemoryBytes: 1 << 30})
	defer func() { require.NoError(b, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	random, text, keyCount := rand.NewChaCha8([32]byte{}), make([]byte, 40+metadataBytes/2), (128<<20)/(metadataBytes+150)
	expectedCount := uint64(keyCount)
	writeObjects := func(stride int, versioning zephyrv1.Versioning) {
		var writes []*wire.Write
		for index := 0; index < keyCount; index += stride {
			_, _ = random.Read(text) // It never fails.
			writes = append(writes, encodeWrite(fmt.Sprintf("videos/%06d/%08x.mp4", index/100, uint32(index)*2654435761), writeop.EncodePut, &zephyrv1.PutRequest{
				Size: random.Uint64() >> 40, Checksum: text[:16], Location: text[16:40], Attributes: []byte{text[0] % 3, 7},
				UserMetadata: map[string]string{"a": fmt.Sprintf("%x", text[40:])}, Versioning: versioning,
			}))
			if len(writes) == 100 || index+stride >= keyCount {
				s.applyWrites(1, writes...)
				writes = nil
			}
		}
		require.NoError(b, s.Flush())
	}
	writeObjects(1, 0)
	require.NoError(b, s.engine.Compact(storage.AllKeys))
	if keyspace == keys.History {
		writeObjects(10, enabled)
		expectedCount += (expectedCount + 9) / 10
	} else {
		writeObjects(10, 0)
	}
	buffer, end := make([]byte, 0, maxPageBytes), keyspace.GetBound([]byte(keys.UserEnd))
	for b.Loop() {
		var objectCount uint64
		for start := keyspace.GetBound([]byte(keys.UserStart)); string(start) < string(end); {
			page, err := s.Scan(&wire.Scan{Filtered: &wire.FilteredScan{StartKey: start, EndKey: end, Aggregate: true}}, []byte(keys.UserEnd), buffer, nil)
			var response zephyrv1.ScanResponse
			if err != nil || response.UnmarshalVT(page.Items) != nil {
				b.Fatal("the scan has failed: ", err)
			}
			for _, usage := range response.Usage {
				objectCount += usage.ObjectCount
			}
			start = page.ResumeKey
		}
		require.Equal(b, expectedCount, objectCount)
	}
	b.ReportMetric(float64(expectedCount)*float64(b.N)/b.Elapsed().Seconds()/1e6, "Mkeys/s")
}
