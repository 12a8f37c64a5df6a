package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestWriteOfAQuietAccountPassesThoseThatWaitForTheWindow(t *testing.T) {
	const valueBytes = 8000
	const putCount = 3 * writeWindowBytes / valueBytes
	f := newFixture(t, Config{})
	metadata := map[string]string{"a": strings.Repeat("x", valueBytes)}
	for index := range putCount {
		f.client.Put(&zephyrv1.PutRequest{Bucket: "heavy", Key: fmt.Sprint(index), UserMetadata: metadata}, 0, recordResult[wire.WriteReply](f))
	}
	f.startPut(0, 0)
	f.waitForResults(putCount + 1)
	require.Empty(t, f.failures)
	quietIndex := slices.IndexFunc(f.received, func(request receivedRequest) bool { return request.message.GetPut().Bucket != "heavy" })
	require.LessOrEqual(t, quietIndex, writeWindowBytes/valueBytes)
}

func TestKnownBugOneAccountCanFillTheLimitOnOutstandingOperations(t *testing.T) {
	const maxOutstanding = 10
	f := newFixture(t, Config{MaxOutstanding: maxOutstanding})
	for index := range maxOutstanding {
		f.startGet("heavy", index)
	}
	f.startGet("quiet", 0)
	f.waitForResults(maxOutstanding + 1)
	require.Len(t, f.failures, 1)
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, f.failures[0].Code)
}
