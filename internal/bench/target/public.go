package target

import (
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// The functions of this file turn the results of the public interfaces back into the replies that
// the checker reads.

// encodeGetReply accepts a nil object for a missing key.
func encodeGetReply(object *zephyrv1.Object) (*wire.GetReply, *wire.Error) {
	value, err := object.MarshalVT()
	if err != nil {
		return nil, newFailure("unavailable", err)
	}
	return &wire.GetReply{Value: value}, nil
}

func encodeListReply(page *zephyrv1.ListResponse) (*wire.ListReply, *wire.Error) {
	items, err := (&zephyrv1.ListResponse{Objects: page.Objects, CommonPrefixes: page.CommonPrefixes}).MarshalVT()
	if err != nil {
		return nil, newFailure("unavailable", err)
	}
	return &wire.ListReply{Items: items, NextPageToken: page.NextPageToken}, nil
}

// newFailure takes a code of the public API, such as not_found. Any other becomes unavailable.
func newFailure(code string, err error) *wire.Error {
	number, isKnown := wire.Code_value["CODE_"+strings.ToUpper(code)]
	if !isKnown {
		number = int32(wire.Code_CODE_UNAVAILABLE)
	}
	return &wire.Error{Code: wire.Code(number), Message: err.Error()}
}
