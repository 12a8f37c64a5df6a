package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// loopCommitLog counts the calls of TryCommit on all stores, and can make them fail.
type loopCommitLog struct {
	callCount int
	isBusy    bool
}

type loopCommitEngine struct {
	storage.Engine
	log *loopCommitLog
}

func (e loopCommitEngine) TryCommit(batch storage.Batch) error {
	e.log.callCount++
	if e.log.isBusy {
		return storage.ErrWouldBlock
	}
	return e.Engine.TryCommit(batch)
}

func newLoopApplyScenario(t *testing.T, openEngine storage.OpenFunc) (*scenario, *loopCommitLog) {
	log := &loopCommitLog{}
	openObserved := func(options storage.Options) (storage.Engine, error) {
		engine, err := openEngine(options)
		return loopCommitEngine{engine, log}, err
	}
	return newScenario(t, simulation.Options{ColocatesCaches: true, CacheCount: 3, Store: store.Config{OpenEngine: openObserved}}), log
}

// The refused attempt has evaluated the write, and taken an ID for the blob of its deduplication record.
func TestWriteThatTheLoopCannotCommitIsAppliedOnce(t *testing.T) {
	s, log := newLoopApplyScenario(t, simulation.OpenEngine)
	first := s.putObject(&zephyrv1.PutRequest{Key: "key"})
	log.isBusy, log.callCount = true, 0
	request := &zephyrv1.PutRequest{Key: "key", IfVersion: &first.Version, RequestId: "id", FirstSentAt: timestamppb.New(s.process.WallTime())}
	expected := s.putObject(request)
	require.NotZero(t, log.callCount)
	require.Equal(t, first.Version+1, expected.Version)

	log.isBusy = false
	require.Equal(t, expected.Version+1, s.putObject(&zephyrv1.PutRequest{Key: "key"}).Version)
	require.EqualExportedValues(t, expected, s.putObject(request))
}

func TestConditionThatNeedsTheDiskIsEvaluatedOnAWorker(t *testing.T) {
	s, _ := newLoopApplyScenario(t, simulation.OpenUncachedEngine)
	first := s.putObject(&zephyrv1.PutRequest{Key: "key"})
	require.Equal(t, first.Version+1, s.putObject(&zephyrv1.PutRequest{Key: "key", IfVersion: &first.Version}).Version)
}
