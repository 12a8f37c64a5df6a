package apply

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// BenchmarkScanPage repeats one page of a directory that is in a file, in a memtable, or in a memtable with its
// first key written before each scan. "later" is a page in a memtable that does not start at the prefix.
func BenchmarkScanPage(b *testing.B) {
	for _, metadataBytes := range []int{32, 1000, 8000} {
		for _, maxItems := range []uint32{10, 1000} {
			for _, state := range []string{"file", "memtable", "written", "later"} {
				b.Run(fmt.Sprintf("metadata=%d/max_keys=%d/%s", metadataBytes, maxItems, state), func(b *testing.B) {
					benchmarkScanPage(b, metadataBytes, maxItems, state)
				})
			}
		}
	}
}

func benchmarkScanPage(b *testing.B, metadataBytes int, maxItems uint32, state string) {
	s := openStore(b, storage.Options{Directory: b.TempDir()})
	defer func() { require.NoError(b, s.Close()) }()
	commitKey := func(index int, value []byte) {
		require.NoError(b, s.engine.Commit(storage.Batch{Writes: []storage.Write{{Key: formatKey(index), Value: value}}}))
	}
	random, metadata := rand.NewChaCha8([32]byte{}), make([]byte, metadataBytes/2)
	var value []byte
	for index := range 1100 {
		_, _ = random.Read(metadata) // It never fails.
		request := &zephyrv1.PutRequest{Size: random.Uint64() >> 40, Checksum: metadata[:16], UserMetadata: map[string]string{"a": fmt.Sprintf("%x", metadata)}}
		value = keys.AppendValue(nil, uint64(1+index), testTime.UnixNano(), keys.AppendBody(nil, request))
		commitKey(index, value)
	}
	scan := &wire.Scan{Prefix: keys.Encode("bucket", "logs/"), Delimiter: []byte("/"), MaxItems: maxItems}
	switch state {
	case "file":
		require.NoError(b, s.Flush())
	case "later":
		scan.StartKey = formatKey(1)
	}
	cache, buffer := listing.NewPageCache(64<<20), make([]byte, 0, 2*maxPageBytes)
	for b.Loop() {
		if state == "written" {
			value = keys.AppendWithVersion(nil, value, keys.GetVersion(value)+1)
			commitKey(0, value)
		}
		if _, err := s.Scan(scan, []byte(keys.UserEnd), buffer, cache); err != nil {
			b.Fatal(err)
		}
	}
}
