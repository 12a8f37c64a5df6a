package listing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// BenchmarkWriter encodes a directory of 1,000 objects of a data lake.
func BenchmarkWriter(b *testing.B) {
	const objectCount = 1000
	random := rand.NewChaCha8([32]byte{})
	drawBytes := func(count int) []byte {
		data := make([]byte, count)
		_, _ = random.Read(data)
		return data
	}
	var storageKeys, values [objectCount][]byte
	for index := range objectCount {
		body, err := (&zephyrv1.Object{
			Size: random.Uint64() >> 40, Checksum: drawBytes(16), Location: drawBytes(24),
			UserMetadata: map[string]string{"owner": fmt.Sprintf("%x", drawBytes(16))},
		}).MarshalVT()
		require.NoError(b, err)
		storageKeys[index] = keys.Encode("lake", fmt.Sprintf("warehouse/db/events/dt=000042/part-%09d-%x.parquet", index, drawBytes(16)))
		values[index] = keys.AppendValue(nil, uint64(1e6+7*index), 18e17+int64(index)*1234567, body)
	}
	var writer Writer
	var items []byte
	for b.Loop() {
		writer.Reset(items)
		for index := range objectCount {
			writer.AddObject(storageKeys[index], values[index])
		}
		items = writer.Finish()
	}
	b.ReportMetric(float64(len(items))/objectCount, "B/object")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*objectCount), "ns/object")
}
