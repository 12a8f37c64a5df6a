package cache

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func newAccountGet(account string) *wire.Message {
	return &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: testBucket, Key: "a", Account: account}}}
}

func takeCounts(sampler *nameSampler) *nameCounts {
	counts := &nameCounts{}
	sampler.moveCounts(counts)
	return counts
}

func TestCountsOfSeveralSamplersAddUpInEachPeriod(t *testing.T) {
	var samplers [2]nameSampler
	var sums nameCounts
	for range 3 {
		for index := range samplers {
			samplers[index].observe(method.Get.Method, newAccountGet("shared"))
			samplers[index].observe(method.Get.Method, newAccountGet(fmt.Sprint(index)))
			samplers[index].moveCounts(&sums)
		}
		busiest := sums.accounts.takeBusiest(time.Second)
		require.Len(t, busiest, 3)
		require.Equal(t, []string{"shared", "0", "1"}, []string{busiest[0].Name, busiest[1].Name, busiest[2].Name})
		require.EqualValues(t, 2, busiest[0].ReadsPerSecond)
	}
}

func TestSamplerFindsTheBusiestAccountInBoundedMemory(t *testing.T) {
	const requestCount = 400_000
	var sampler nameSampler
	for index := range requestCount {
		if index%4 == 0 {
			sampler.observe(method.Get.Method, newAccountGet("busy"))
		} else {
			sampler.observe(method.Get.Method, newAccountGet(fmt.Sprint(index)))
		}
	}
	counts := takeCounts(&sampler)
	require.Less(t, len(counts.accounts.names), 12*samplesPerStride)
	busiest := counts.accounts.takeBusiest(time.Second)
	require.Len(t, busiest, maxReportedNames)
	require.Equal(t, "busy", busiest[0].Name)
	require.InEpsilon(t, requestCount/4, busiest[0].ReadsPerSecond, 0.2)
	require.InEpsilon(t, requestCount, counts.buckets.takeBusiest(time.Second)[0].ReadsPerSecond, 0.01)
}

func TestSamplerReportsInvalidNamesAsValidText(t *testing.T) {
	var sampler nameSampler
	sampler.observe(method.Get.Method, newAccountGet("\xff"+strings.Repeat("a", 1<<20)))
	require.Equal(t, "?"+strings.Repeat("a", keys.MaxAccountBytes-1), takeCounts(&sampler).accounts.takeBusiest(time.Second)[0].Name)
}

func TestLongHotKeyEndsWithAnEllipsisAfterAWholeCharacter(t *testing.T) {
	for key, expected := range map[string]string{
		strings.Repeat("a", 253):       strings.Repeat("a", 253),
		strings.Repeat("a", 254):       strings.Repeat("a", 250) + "…",
		"a" + strings.Repeat("é", 400): "a" + strings.Repeat("é", 124) + "…",
	} {
		var sampler nameSampler
		for range minKeySampleCount {
			sampler.addSample(method.KindWrite, method.Target{Bucket: "b", Key: key})
		}
		require.Equal(t, "b/"+expected, takeCounts(&sampler).hotKeys.names[0].name)
	}
}

func TestForwardedRequestsAreNotReportedTwice(t *testing.T) {
	h := newHarness(t, Config{})
	forwarded := newPut(&zephyrv1.PutRequest{Key: "a"})
	forwarded.HopCount = 1
	h.requireSuccess(h.submitTo(h.cache, forwarded))
	h.requireSuccess(h.startPut("a"))
	require.EqualValues(t, 1, sumTotals(h.cache.workers, &httpRefusals{}).writes)
	accounts, _, _ := new(nameCounts).measureNames(h.cache.workers, time.Second)
	require.Len(t, accounts, 1)
	require.Equal(t, testBucket, accounts[0].Name)
	require.EqualValues(t, 1, accounts[0].WritesPerSecond)
}

func TestSamplerReportsAWriterBesideBusierReaders(t *testing.T) {
	var counts requestCounts
	for index := range 2 * maxReportedNames {
		counts.add(fmt.Sprint(index), 300, 0)
	}
	counts.add("writer", 0, 200)
	busiest := counts.takeBusiest(time.Second)
	require.Equal(t, "writer", busiest[len(busiest)-1].Name)
}

func TestShedWritesAreNotReportedAsWrites(t *testing.T) {
	h := newHarness(t, Config{})
	h.cache.workers[0].stats.countReply(&request{method: method.Put.Method}, wire.Code_CODE_RESOURCE_EXHAUSTED)
	require.Zero(t, sumTotals(h.cache.workers, &httpRefusals{}).writes)
}

func TestSamplerNamesOnlyTheHotKeys(t *testing.T) {
	const requestCount = 400_000
	var sampler nameSampler
	for index := range requestCount {
		switch {
		case index%10 == 0:
			sampler.observe(method.Get.Method, newGet("read"))
		case index%50 == 1:
			sampler.observe(method.Put.Method, newPut(&zephyrv1.PutRequest{Key: "written"}))
		default:
			sampler.observe(method.Get.Method, newGet(fmt.Sprint(index)))
		}
	}
	busiest := takeCounts(&sampler).hotKeys.takeBusiest(time.Second)
	require.Len(t, busiest, 2)
	require.Equal(t, []string{testBucket + "/read", testBucket + "/written"}, []string{busiest[0].Name, busiest[1].Name})
	require.InEpsilon(t, requestCount/10, busiest[0].ReadsPerSecond, 0.3)
	require.InEpsilon(t, requestCount/50, busiest[1].WritesPerSecond, 0.5)
	require.Empty(t, takeCounts(&sampler).hotKeys.names)
}
