package rpc

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestFramePolicyAgreesWithServe(t *testing.T) {
	get, err := (&wire.Message{CallId: 7, Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{}}}).MarshalVT()
	require.NoError(t, err)
	bodies := (&wire.Message{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range bodies.Len() {
		message, field := &wire.Message{CallId: 7}, bodies.Get(index)
		message.ProtoReflect().Mutable(field)
		payload, err := message.MarshalVT()
		require.NoError(t, err)
		isPermitted := getPermittedRoles(message)&event.RoleClient != 0 || message.GetPing() != nil
		isForAdmin := slices.Contains([]protoreflect.Name{"control", "store_request"}, field.Name())

		for _, payload := range [][]byte{payload, slices.Concat(get, payload), slices.Concat(payload, get)} {
			require.Equal(t, isPermitted, GetFramePolicy(event.RoleClient, true).Check(payload) == nil, field.Name())
			require.Equal(t, isPermitted || isForAdmin, GetFramePolicy(event.RoleAdmin, false).Check(payload) == nil, field.Name())
		}
		var forbidden *ForbiddenFrameError
		require.ErrorAs(t, GetFramePolicy(event.RoleClient, false).Check(payload), &forbidden)
		require.EqualValues(t, 7, forbidden.CallID)
		require.ErrorContains(t, forbidden, string(field.Name()))
	}
}

func TestLargestValidPutFitsAFrame(t *testing.T) {
	put := &zephyrv1.PutRequest{
		Bucket: strings.Repeat("b", keys.MaxBucketBytes), Key: strings.Repeat("k", keys.MaxKeyBytes),
		Account: strings.Repeat("a", keys.MaxAccountBytes), Checksum: make([]byte, keys.MaxChecksumBytes),
		Location: make([]byte, keys.MaxLocationBytes), UserMetadata: map[string]string{},
	}
	for character := range 128 {
		put.UserMetadata[string([]byte{byte(character)})] = ""
	}
	for index := range (keys.MaxUserMetadataBytes - 128) / 2 {
		put.UserMetadata[string([]byte{byte(index / 128), byte(index % 128)})] = ""
	}
	require.NoError(t, keys.ValidatePut(put))
	require.Less(t, put.SizeVT()+1024, maxRequestFrameBytes)
	payload, err := (&wire.Message{Body: &wire.Message_Put{Put: put}}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, GetFramePolicy(event.RoleClient, true).Check(payload))
}

func TestFrameOfEmptyMessagesIsRefusedBeforeItIsDecoded(t *testing.T) {
	checkMessage := func(message *wire.Message) error {
		payload, err := message.MarshalVT()
		require.NoError(t, err)
		return GetFramePolicy(event.RoleAdmin, false).Check(payload)
	}
	bootstrap := &wire.StoreRequest_Bootstrap{Bootstrap: &wire.Bootstrap{Stores: slices.Repeat([]*wire.Member{{}}, 100_000)}}
	require.ErrorContains(t, checkMessage(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: &wire.StoreRequest{Operation: bootstrap}}}), "nested messages")
	entries := slices.Repeat([]*zephyrv1.ObjectVersion{{Bucket: "clips", Key: "a", Version: 1}}, keys.MaxListKeys)
	require.NoError(t, checkMessage(&wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: &zephyrv1.AckGarbageRequest{Entries: entries}}}))
}

func TestFieldNumbersAreBelowTheLimit(t *testing.T) {
	for index := range messageFields.Len() {
		require.Less(t, int(messageFields.Get(index).Number()), fieldLimit)
	}
}
