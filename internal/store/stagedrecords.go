package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// maxStagedRecordBytes leaves a controller room to commit the largest record again in one message.
const maxStagedRecordBytes = 8 << 20

// stagedRecords holds, in memory, the encoded records of system ranges that are too large for one wire.CreateSystemRange.
// One rebuild can create both the root range and the cell's.
type stagedRecords struct{ root, cell []byte }

func (s *stagedRecords) getBuffer(d *wire.Descriptor) *[]byte {
	if keys.GetSystemCell(d.StartKey) == 0 {
		return &s.root
	}
	return &s.cell
}

// addPart requires that request has the descriptor of a system range, as does takeRecords.
func (s *stagedRecords) addPart(request *wire.CreateSystemRange) error {
	buffer, offset := s.getBuffer(request.Range), int(request.StagedOffset)
	switch {
	case offset+len(request.StagedPart) > maxStagedRecordBytes:
		*buffer = nil
		return fmt.Errorf("the records of the new range exceed the limit of %d bytes", maxStagedRecordBytes)
	case offset != 0 && offset != len(*buffer):
		return fmt.Errorf("the part has offset %d, expected %d; the store has restarted, or another rebuild is running", offset, len(*buffer))
	}
	*buffer = append((*buffer)[:offset], request.StagedPart...)
	return nil
}

// takeRecords returns the records of request, which may have been staged.
func (s *stagedRecords) takeRecords(request *wire.CreateSystemRange) ([]*wire.SystemRecord, error) {
	if len(request.StagedDigest) == 0 {
		return request.Records, nil
	}
	buffer, staged := s.getBuffer(request.Range), &wire.CreateSystemRange{}
	if digest := sha256.Sum256(*buffer); !bytes.Equal(digest[:], request.StagedDigest) {
		return nil, errors.New("the staged records are not those of the request; the store has restarted, or another rebuild is running")
	}
	err := staged.UnmarshalVT(*buffer)
	*buffer = nil
	return staged.Records, err
}
