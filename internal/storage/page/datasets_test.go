package page_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/workload"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

const (
	blockBytes = 4096
	// targetBytes leaves space for a checksum and a length.
	targetBytes = blockBytes - 8

	startTime = 1_790_000_000 * time.Second
	twoYears  = 2 * 365 * 24 * time.Hour
)

type record struct {
	key, value []byte
	isDelete   bool
}

// sortRecords sorts records by key and drops duplicates.
func sortRecords(records []record) []record {
	slices.SortFunc(records, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(records, func(a, b record) bool { return bytes.Equal(a.key, b.key) })
}

// addRecords adds records until the page is full, and returns their number.
func addRecords(builder *page.Builder, records []record) int {
	for index := range records {
		if r := &records[index]; !builder.Add(r.key, r.value, r.isDelete) {
			return index
		}
	}
	return len(records)
}

// encodePages calls visit with each page and its records. The page is valid during the call.
func encodePages(builder *page.Builder, records []record, targetBytes int, visit func([]byte, []record)) {
	var buffer []byte
	for len(records) > 0 {
		builder.Reset(targetBytes)
		count := addRecords(builder, records)
		buffer = builder.Finish(buffer[:0])
		visit(buffer, records[:count])
		records = records[count:]
	}
}

// getPaddedBytesPerKey returns the disk space per record of pages that are padded to whole blocks.
func getPaddedBytesPerKey(records []record) float64 {
	blockCount := 0
	encodePages(new(page.Builder), records, targetBytes, func(encoded []byte, _ []record) {
		blockCount += (len(encoded) + blockBytes - targetBytes + blockBytes - 1) / blockBytes
	})
	return float64(blockCount*blockBytes) / float64(len(records))
}

// generator draws keys and objects.
type generator struct {
	*rand.Rand
	t testing.TB
}

func newGenerator(t testing.TB) generator { return generator{rand.New(rand.NewPCG(1, 2)), t} }

func (g generator) drawBytes(length int) []byte {
	result := make([]byte, length)
	for i := range result {
		result[i] = byte(g.Uint32())
	}
	return result
}

func (g generator) drawBase64(length int) string {
	return base64.RawURLEncoding.EncodeToString(g.drawBytes(length))[:length]
}

func (g generator) drawUUID() string {
	b := g.drawBytes(16)
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

func (g generator) encodeValue(object *zephyrv1.Object, version uint64, modifiedAt time.Duration) []byte {
	body, err := object.MarshalVT()
	require.NoError(g.t, err)
	return keys.AppendValue(nil, version, int64(modifiedAt), body)
}

// drawValue returns an object of an old store, with about 43 bytes of entropy apart from metadata.
func (g generator) drawValue(metadata map[string]string) []byte {
	object := &zephyrv1.Object{
		Size: g.Uint64N(1 << 26), Checksum: g.drawBytes(16), UserMetadata: metadata,
		Location: fmt.Appendf(nil, "s3://pool-%d/%x", g.IntN(4), g.drawBytes(16)),
	}
	return g.encodeValue(object, 1+g.Uint64N(1<<24), (startTime + time.Duration(g.Int64N(int64(twoYears)))).Truncate(time.Millisecond))
}

func (g generator) drawContentType() map[string]string {
	types := []string{"image/jpeg", "application/octet-stream", "text/plain; charset=utf-8", "application/json"}
	return map[string]string{"content-type": types[g.IntN(len(types))]}
}

func (g generator) drawRecords(count int, drawKey func() string, drawMetadata func() map[string]string) []record {
	records := make([]record, count)
	for i := range records {
		records[i] = record{key: keys.Encode("bucket", drawKey()), value: g.drawValue(drawMetadata())}
	}
	return sortRecords(records)
}

// drawMainRecords returns a hundredth of the accounts and keys of workloads/main.json. An aged store
// has its versions spread over 24 bits and its times over two years.
func (g generator) drawMainRecords(isAged bool) []record {
	main, err := workload.Load("../../../workloads/main.json")
	require.NoError(g.t, err)
	main.ScaleKeys(0.01)
	var dataset keyspace.Dataset
	for _, tenant := range main.Tenants {
		template, err := keyspace.ParseTemplate(tenant.KeyTemplate)
		require.NoError(g.t, err)
		dataset = append(dataset, keyspace.NewSpace(keyspace.Config{
			Name: tenant.Name, Template: template, AccountCount: uint32(tenant.AccountCount), AccountSkew: tenant.AccountSkew,
			PreloadKeyCount: uint64(tenant.PreloadKeyCount), UserMetadataBytes: tenant.UserMetadataBytes,
		}))
	}
	var records []record
	for key := range dataset.GetPreloadedKeys(keyspace.Share{Count: 1}, keyspace.Share{Count: 1}) {
		put := key.GetPreloadWrite().NewRequest()
		version, modifiedAt := uint64(len(records)+1), startTime+time.Duration(len(records)/256)*5_000_137
		if isAged {
			version, modifiedAt = 1+g.Uint64N(1<<24), startTime+time.Duration(g.Int64N(int64(twoYears)))
		}
		object := &zephyrv1.Object{Size: put.Size, Checksum: put.Checksum, Location: put.Location, UserMetadata: put.UserMetadata}
		records = append(records, record{key: keys.Encode(put.Bucket, put.Key), value: g.encodeValue(object, version, modifiedAt)})
	}
	return sortRecords(records)
}

// drawDeltaRecords returns recent writes: a few keys in each of many buckets, a third of them deleted.
func (g generator) drawDeltaRecords() []record {
	var records []record
	for _, r := range g.drawMainRecords(true) {
		if g.IntN(20) == 0 {
			records = append(records, r)
		} else if g.IntN(40) == 0 {
			records = append(records, record{key: r.key, isDelete: true})
		}
	}
	return records
}

func (g generator) drawMixedRecords() []record {
	records := make([]record, 20000)
	for i := range records {
		bucket := g.IntN(len(records) / 5)
		name := []string{g.drawUUID() + ".jpg", fmt.Sprintf("logs/%d.gz", g.IntN(1e6)), g.drawBase64(22)}[bucket%3]
		metadata := []map[string]string{nil, g.drawContentType(), {"etag": g.drawUUID()}, {"a": "1", "b": "2"}}[bucket%4]
		records[i] = record{key: keys.Encode(fmt.Sprint("bucket-", bucket), name), value: g.drawValue(metadata)}
	}
	return sortRecords(records)
}

// withKeys returns a dataset of objects with a content type.
func withKeys(count int, drawKey func(generator) string) func(generator) []record {
	return func(g generator) []record {
		return g.drawRecords(count, func() string { return drawKey(g) }, g.drawContentType)
	}
}

var datasets = []struct {
	name           string
	maxBytesPerKey float64
	draw           func(generator) []record
}{
	{"main", 110, func(g generator) []record { return g.drawMainRecords(false) }},
	{"main_aged", 118, func(g generator) []record { return g.drawMainRecords(true) }},
	{"main_delta", 95, generator.drawDeltaRecords},
	{"dates", 60, withKeys(20000, func(g generator) string {
		return time.Unix(1.79e9+g.Int64N(1e7), 0).UTC().Format("events/2006/01/02/15:04:05.json")
	})},
	{"base64", 75, withKeys(20000, func(g generator) string { return g.drawBase64(32) })},
	{"binary", 85, withKeys(20000, func(g generator) string { return string(g.drawBytes(32)) })},
	{"names_and_uuids", 75, withKeys(20000, func(g generator) string {
		return fmt.Sprintf("users/%s/photos/%s.jpg", g.drawBase64(3+g.IntN(6)), g.drawUUID())
	})},
	{"long_keys", 1050, withKeys(2000, func(g generator) string { return g.drawBase64(1024) })},
	{"long_prefixes", 85, withKeys(20000, func(g generator) string { return fmt.Sprintf("%01000d/%d", 0, g.IntN(1e9)) })},
	{"large_metadata", 8192, func(g generator) []record {
		return g.drawRecords(500, g.drawUUID, func() map[string]string { return map[string]string{"data": g.drawBase64(8188)} })
	}},
	{"mixed", 95, generator.drawMixedRecords},
}
