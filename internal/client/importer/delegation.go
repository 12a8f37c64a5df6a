package importer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// ErrNotDelegated means that a store cannot load some parts, whereas the caller may be able to.
var ErrNotDelegated = errors.New("the store cannot load the files")

// OmitCopies returns part, which may be nil, for a request to a store. No store needs the records of copies, which could exceed a frame.
func OmitCopies(part *zephyrv1.BackupPart) *zephyrv1.BackupPart {
	if len(part.GetCopies()) > 0 {
		part = proto.CloneOf(part)
		part.Copies = nil
	}
	return part
}

// Delegate has the leaders execute request, starting with that of the user key firstKey. It adds their records to loadedCount.
func (l *Loader) Delegate(ctx context.Context, firstKey []byte, request *wire.LoadParts, loadedCount *atomic.Int64) error {
	var resumeKey []byte
	var parts []*zephyrv1.BackupPart
	for _, part := range request.Parts {
		parts = append(parts, OmitCopies(part))
	}
	return l.retry(ctx, &resumeKey, func() error {
		for len(firstKey) > 0 {
			target, err := l.prepareImport(ctx, &wire.PrepareImport{Key: firstKey}, nil)
			if err != nil {
				return err
			}
			next := &wire.LoadParts{Location: request.Location, Parts: parts, Run: request.Run, ResumeKey: resumeKey}
			minVersion := clusterversion.V5
			if request.Run != nil {
				minVersion = clusterversion.V6
				next.StreamStartKey, next.MaxRecoveryCount = request.StreamStartKey, new(routing.CountRecoveries(target.Range.Generation))
			}
			if version := clusterversion.GetRangeVersion(target.Range); version < minVersion {
				return fmt.Errorf("%w: range %d has version %d", ErrNotDelegated, target.Range.RangeId, version)
			}
			leader := target.Stores[0]
			reply, err := convertReply(leader, l.StartCall(leader, &wire.StoreRequest{Operation: &wire.StoreRequest_LoadParts{LoadParts: next}})())
			switch getCode(err) {
			case wire.Code_CODE_UNSPECIFIED:
			case wire.Code_CODE_REPOSITORY_FAILED, wire.Code_CODE_DEADLINE_EXCEEDED:
				return fmt.Errorf("%w: %s", ErrNotDelegated, err.Error())
			case wire.Code_CODE_RESOURCE_EXHAUSTED:
				return fmt.Errorf("%w: %w", err, errRangeMoving) // The store is loading other parts, which is no outage.
			default:
				return err
			}
			response := reply.GetLoadPartsResponse()
			loadedCount.Add(int64(response.GetRecordCount()))
			firstKey, resumeKey = response.GetNextKey(), response.GetResumeKey()
		}
		return nil
	})
}
