package rebuild

import (
	"crypto/sha256"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxEnvelopeBytes covers the call ID and the timeout of a request.
	maxEnvelopeBytes = 32
	stagedPartBytes  = rpc.MaxAdminFrameBytes / 2
)

func wrapCreation(creation *wire.CreateSystemRange) *wire.StoreRequest {
	return &wire.StoreRequest{Operation: &wire.StoreRequest_CreateSystemRange{CreateSystemRange: creation}}
}

// splitCreation returns the requests that stage the records of creation, and the one that then creates the range.
// It stages nothing if a store accepts creation as one frame, because an earlier release knows no staging.
func splitCreation(creation *wire.CreateSystemRange) (parts []*wire.StoreRequest, last *wire.StoreRequest) {
	policy := rpc.GetFramePolicy(event.RoleAdmin, false)
	frame, _ := wrapRequest(wrapCreation(creation)).MarshalVT() // Only strings can be invalid, and MarshalVT does not check them.
	if len(frame)+maxEnvelopeBytes <= policy.MaxBytes && policy.Check(frame) == nil {
		return nil, wrapCreation(creation)
	}
	encoded, _ := (&wire.CreateSystemRange{Records: creation.Records}).MarshalVT()
	for offset := 0; offset < len(encoded); offset += stagedPartBytes {
		parts = append(parts, wrapCreation(&wire.CreateSystemRange{
			Range: creation.Range, StagedOffset: uint32(offset), StagedPart: encoded[offset:min(offset+stagedPartBytes, len(encoded))],
		}))
	}
	digest := sha256.Sum256(encoded)
	return parts, wrapCreation(&wire.CreateSystemRange{Range: creation.Range, StagedDigest: digest[:]})
}
