package cache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestAcknowledgementLargerThanTheRequestLimitIsAdmittedWhole(t *testing.T) {
	h, body := newHarness(t, Config{MaxInFlightCost: 80}), &zephyrv1.AckGarbageRequest{}
	h.warmKey("a")
	for index := range keys.MaxListKeys {
		body.Entries = append(body.Entries, &zephyrv1.ObjectVersion{Bucket: testBucket, Key: fmt.Sprint(index), Version: 1})
	}
	// The fake store takes an acknowledgement for a conditional delete.
	h.requireCode(h.submitTo(h.cache, &wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: body}}), wire.Code_CODE_FAILED_PRECONDITION)
	require.Zero(t, h.getStats().shed[shedByCache].Load())
	require.Zero(t, h.cache.workers[0].admitter.runningCost)
}

func TestFullAcknowledgementSharesALowRequestLimit(t *testing.T) {
	h, body := newHarness(t, Config{MaxInFlightCost: 256}), &zephyrv1.AckGarbageRequest{}
	h.warmKey("a")
	for index := range keys.MaxListKeys {
		body.Entries = append(body.Entries, &zephyrv1.ObjectVersion{Bucket: testBucket, Key: fmt.Sprint(index), Version: 1})
	}
	submitPut := func(account string) *call {
		return h.submitTo(h.cache, &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: testBucket, Key: "a", Account: account}}})
	}
	earlierPut := submitPut("")
	ack := h.submitTo(h.cache, &wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: body}})
	laterPut, otherPut := submitPut(""), submitPut("other")
	h.requireCode(ack, wire.Code_CODE_FAILED_PRECONDITION)
	for _, put := range []*call{earlierPut, laterPut, otherPut} {
		h.requireCode(put, wire.Code_CODE_UNSPECIFIED)
	}
}
