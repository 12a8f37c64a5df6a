package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// recyclableMessages holds, for each type that is recycled, a message with every field and one with few.
var recyclableMessages = [][2]*wire.Message{
	{
		{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: "b", Key: "k", Account: "a"}}},
		{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Key: "other"}}},
	},
	{
		{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: []byte{1}, IsCacheHit: true}}},
		{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}},
	},
	{
		{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{
			Bucket: "b", Key: "k", Account: "a", Size: 1, Checksum: []byte{1}, Location: []byte{2}, UserMetadata: map[string]string{"x": "y"},
			IfVersion: proto.Uint64(3), IfAbsent: true, ReturnPrevious: true, RequestId: "r", FirstSentAt: &timestamppb.Timestamp{Seconds: 4},
		}}},
		{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{UserMetadata: map[string]string{"z": ""}}}},
	},
	{
		{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{
			Bucket: "b", Key: "k", Account: "a", IfVersion: proto.Uint64(3), ReturnPrevious: true, RequestId: "r", FirstSentAt: &timestamppb.Timestamp{Seconds: 4},
		}}},
		{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{}}},
	},
	{
		{Body: &wire.Message_List{List: &zephyrv1.ListRequest{
			Bucket: "b", Prefix: "p", Delimiter: "/", StartAfter: "s", PageToken: "t", MaxKeys: 1, Account: "a", SummaryOnly: true,
		}}},
		{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: "other"}}},
	},
	{
		{Body: &wire.Message_ReadResponse{ReadResponse: &wire.ReadResponse{
			Position: 1, Values: [][]byte{{1}, {2}}, ShedIndexes: []uint32{1}, Page: &wire.ScanPage{ItemCount: 1},
		}}},
		{Body: &wire.Message_ReadResponse{ReadResponse: &wire.ReadResponse{Values: [][]byte{{}}}}},
	},
	{
		{Body: &wire.Message_WriteResponse{WriteResponse: &wire.WriteResponse{WitnessEpoch: 1, Position: 2, Results: []*wire.WriteResult{
			{Code: 1, Version: 2, ModifiedUnixNanoseconds: 3, Previous: []byte{4}, IsFinal: true}, {Version: 5, IsFinal: true},
		}}}},
		{Body: &wire.Message_WriteResponse{WriteResponse: &wire.WriteResponse{Results: []*wire.WriteResult{{}}}}},
	},
	{
		{Body: &wire.Message_CheckRequest{CheckRequest: &wire.CheckRequest{
			WitnessId: 1, RangeIds: []uint64{2, 3}, WitnessEpochs: []uint32{4, 5}, KeyHashes: []uint64{6, 7},
		}}},
		{Body: &wire.Message_CheckRequest{CheckRequest: &wire.CheckRequest{KeyHashes: []uint64{8}}}},
	},
	{
		{Body: &wire.Message_CheckResponse{CheckResponse: &wire.CheckResponse{Bounds: []uint64{1, 2}}}},
		{Body: &wire.Message_CheckResponse{CheckResponse: &wire.CheckResponse{Bounds: []uint64{0}}}},
	},
	{
		{Body: &wire.Message_AnnounceRequest{AnnounceRequest: &wire.AnnounceRequest{WitnessId: 1, Announcements: []*wire.Announcement{
			{RangeId: 2, WitnessEpoch: 3, Position: 4, KeyHashes: []uint64{5, 6}, RaisesFloor: true}, {RangeId: 7},
		}}}},
		{Body: &wire.Message_AnnounceRequest{AnnounceRequest: &wire.AnnounceRequest{Announcements: []*wire.Announcement{{}}}}},
	},
}

func encodeMessage(t *testing.T, message *wire.Message) []byte {
	payload, err := message.MarshalVT()
	require.NoError(t, err)
	return payload
}

func decodeMessage(t *testing.T, decoder *rpc.Decoder, expected *wire.Message) *wire.Message {
	t.Helper()
	payload := encodeMessage(t, expected)
	actual, err := decoder.DecodeCopy(payload)
	require.NoError(t, err)
	clear(payload)
	require.True(t, proto.Equal(expected, actual), "decoded %v; expected %v", actual, expected)
	return actual
}

func TestRecycledMessageKeepsNoField(t *testing.T) {
	var decoder rpc.Decoder
	for _, pair := range recyclableMessages {
		full, sparse := pair[0].CloneVT(), pair[1]
		full.CallId, full.TimeoutMilliseconds, full.HopCount, full.MayBeLost = 300, 2, 1, true
		first := decodeMessage(t, &decoder, full)
		decoder.Recycle(first)
		decodeMessage(t, &decoder, &wire.Message{CallId: 1})

		require.Same(t, first, decodeMessage(t, &decoder, sparse), "%T", sparse.Body)
		decoder.Recycle(first)
		require.Same(t, first, decodeMessage(t, &decoder, full), "%T", full.Body)
	}
}

func TestOnlyTheLatestMessageIsRecycled(t *testing.T) {
	var decoder rpc.Decoder
	full, sparse := recyclableMessages[0][0], recyclableMessages[0][1]
	earlier, latest := decodeMessage(t, &decoder, full), decodeMessage(t, &decoder, full)
	decoder.Recycle(earlier)
	decodeMessage(t, &decoder, sparse)
	require.True(t, earlier.EqualVT(full) && latest.EqualVT(full))
}

func TestDecodingRecycledGetAllocatesNothing(t *testing.T) {
	var decoder rpc.Decoder
	payload := encodeMessage(t, recyclableMessages[0][0])
	require.Zero(t, testing.AllocsPerRun(10, func() {
		message, _ := decoder.DecodeCopy(payload)
		decoder.Recycle(message)
	}))
}

func TestRecycledWriteHasOnlyItsOwnFirstSentTime(t *testing.T) {
	times := []*timestamppb.Timestamp{nil, {}, {Nanos: 1}, {Seconds: 2}, {Seconds: 3, Nanos: 4}}
	var decoder rpc.Decoder
	for _, earlier := range times {
		for _, later := range times {
			for _, firstSentAt := range []*timestamppb.Timestamp{earlier, later} {
				put := &zephyrv1.PutRequest{Key: "k", FirstSentAt: firstSentAt, Attachments: []*zephyrv1.AttachmentWrite{{}}}
				decoder.Recycle(decodeMessage(t, &decoder, &wire.Message{Body: &wire.Message_Put{Put: put}}))
				deletion := &zephyrv1.DeleteRequest{Key: "k", FirstSentAt: firstSentAt}
				decoder.Recycle(decodeMessage(t, &decoder, &wire.Message{Body: &wire.Message_Delete{Delete: deletion}}))
			}
		}
	}
}

func TestDecodingRecycledWriteOrListAllocatesNothing(t *testing.T) {
	for _, request := range []*wire.Message{
		{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Key: "k", FirstSentAt: &timestamppb.Timestamp{Seconds: 1}}}},
		{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{Key: "k", FirstSentAt: &timestamppb.Timestamp{Seconds: 1}}}},
		{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Prefix: "p"}}},
	} {
		var decoder rpc.Decoder
		payload := encodeMessage(t, request)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			message, _ := decoder.DecodeCopy(payload)
			decoder.Recycle(message)
		}), "%T", request.Body)
	}
}
