package apply

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// BenchmarkLongHistory reports the time of one replica for each call on a single key with many versions.
func BenchmarkLongHistory(b *testing.B) {
	for _, size := range []struct{ metadataBytes, versionCount int }{{64, 1000}, {64, keys.MaxHistoryLength}, {8000, 1000}, {8000, 100_000}} {
		b.Run(fmt.Sprintf("bytes=%d/versions=%d", size.metadataBytes, size.versionCount), func(b *testing.B) {
			for b.Loop() {
				measureLongHistory(b, size.metadataBytes, size.versionCount)
			}
		})
	}
}

func measureLongHistory(b *testing.B, metadataBytes, versionCount int) {
	s := openStore(b, storage.Options{Directory: b.TempDir(), MemoryBytes: 1 << 30})
	defer func() { require.NoError(b, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	// measure runs count operations, of which runSome does the next few.
	measure := func(name string, count int, runSome func(firstIndex int) int) {
		startedAt := time.Now()
		for index := 0; index < count; {
			index += runSome(index)
		}
		b.ReportMetric(1e6*time.Since(startedAt).Seconds()/float64(count), name+"-µs")
	}
	measureWrites := func(name string, count int, newWrite func(index int) *wire.Write) {
		measure(name, count, func(firstIndex int) int {
			writes := make([]*wire.Write, min(writesPerBatch, count-firstIndex))
			for index := range writes {
				writes[index] = newWrite(firstIndex + index)
			}
			require.Zero(b, s.applyWrites(1, writes...)[0].Code)
			return len(writes)
		})
	}
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // It never fails.
	text := hex.EncodeToString(random)
	measureWrites("put", versionCount, func(int) *wire.Write {
		metadata := map[string]string{"m": text[rand.IntN(len(text)-metadataBytes):][:metadataBytes]}
		return encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: enabled, UserMetadata: metadata})
	})
	require.NoError(b, s.Flush())
	measure("get", 1000, func(int) int {
		require.NotEmpty(b, s.getVersion("k", &wire.VersionSelector{Version: 1 + rand.Uint64N(uint64(versionCount))}))
		return 1
	})
	scan := &wire.Scan{Prefix: keys.Encode("bucket", ""), Versions: &wire.VersionScan{}}
	position := keys.History.GetBound(scan.Prefix)
	measure("listed", versionCount, func(int) int {
		page := s.scanVersionPage(scan, position)
		position = page.ResumeKey
		return int(page.ItemCount)
	})
	halfCount := versionCount / 2
	measureWrites("promote", halfCount, func(index int) *wire.Write { return newVersionDeletion("k", uint64(versionCount-index)) })
	measureWrites("remove", halfCount-2, func(index int) *wire.Write { return newVersionDeletion("k", uint64(2+index)) })
	measureWrites("promote-past-removed", 1, func(int) *wire.Write { return newVersionDeletion("k", uint64(halfCount)) })
	require.Equal(b, uint64(1), keys.GetVersion(s.getValue(keys.Encode("bucket", "k"))))
}
