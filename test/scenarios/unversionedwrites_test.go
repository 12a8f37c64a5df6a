package scenarios

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestWriteWithoutVersioningIsRefusedWhereverVersionsArrive(t *testing.T) {
	const key = rightKey + "-versioned"
	newVersionedPut := func() *zephyrv1.PutRequest {
		return &zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: key, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED}
	}
	putVersion := func(s *scenario) {
		s.requireSuccess(s.startCall(s.writerCache, method.Put.Wrap(newVersionedPut()), callTimeout))
	}
	importVersion := func(s *scenario, minUploadBytes int) {
		i := s.NewImporter(minUploadBytes)
		i.Start(func(ctx context.Context) error {
			return i.Loader.Load(ctx, importer.Stream{Source: func(_ []byte, visit func(key, value []byte) error) error {
				return visit(keys.Encode(simulation.Bucket, key), keys.AppendValue(nil, 1, 0, keys.AppendBody(nil, newVersionedPut())))
			}})
		})
		s.waitForImport(i)
	}
	for name, addVersion := range map[string]func(*scenario){
		"files":   func(s *scenario) { importVersion(s, asFiles) },
		"records": func(s *scenario) { importVersion(s, throughLog) },
		"merge": func(s *scenario) {
			s.splitRange(splitKey)
			putVersion(s)
			s.commitMerge(s.freezeRightRange())
		},
		"recovery": func(s *scenario) {
			founders, lost, survivor := s.GetNodes(1, simulation.RoleStore)[:3], s.getSpareStores(leftKey), s.getLeader(leftKey)
			old := s.finishChange(s.startMove(leftKey, survivor, lost[0], lost[1]))
			putVersion(s)
			for _, store := range lost {
				store.Destroy()
			}
			s.RunFor(5 * time.Second)
			recovery := &wire.StoreRequest_Recover{Recover: &wire.Recover{Stores: getMembers(founders), Witnesses: old.Witnesses}}
			s.requireSuccess(s.startStoreRequest(survivor, &wire.StoreRequest{RangeId: old.RangeId, Operation: recovery}, callTimeout))
			s.putValue(leftKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 5})
			addVersion(s)
			reply := s.waitForReply(s.startCall(s.writerCache, method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: key}), callTimeout))
			require.Equal(t, wire.Reason_REASON_HAS_VERSIONS, reply.GetError().GetReason(), reply)
		})
	}
}
