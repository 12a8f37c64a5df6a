package storagetest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	shardCount     = 3
	keysPerShard   = 64
	roundsPerShard = 1500
)

// shard is a span that one goroutine writes. Round r sets the keys whose index is r modulo 4, and
// deletes those with the next remainder, so a state has the keys of its last three rounds.
type shard struct {
	engine storage.Engine
	span   storage.Span
	// started and finished are round numbers. installCount is odd during an install.
	started, finished, installCount atomic.Uint64
}

func (s *shard) getKey(index int) []byte { return fmt.Appendf(nil, "%s%03d", s.span.Start, index) }

// getRound returns the round whose value the key with index has after round, or 0.
func getRound(index int, round uint64) uint64 {
	if age := (round + keysPerShard - uint64(index)) % 4; age < 3 && age < round {
		return round - age
	}
	return 0
}

func encodeRound(round uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, round), make([]byte, round%300)...)
}

func decodeRound(value []byte) uint64 {
	if value == nil {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

func (s *shard) runRound(round uint64) (err error) {
	s.started.Store(round)
	defer s.finished.Store(round)
	var batch storage.Batch
	isWhole := round%100 == 0
	for index := range keysPerShard {
		if valueRound := getRound(index, round); valueRound == round || isWhole && valueRound != 0 {
			batch.Set(s.getKey(index), encodeRound(valueRound))
		} else if valueRound == 0 && !isWhole {
			batch.Delete(s.getKey(index))
		}
	}
	if isWhole {
		return s.install(batch.Writes)
	}
	return s.engine.Commit(batch)
}

func (s *shard) install(records []storage.Write) (err error) {
	ingestion := s.engine.NewIngestion(s.span)
	defer ingestion.Abort()
	for _, write := range records {
		err = errors.Join(err, ingestion.Add(write.Key, write.Value))
	}
	s.installCount.Add(1)
	defer s.installCount.Add(1)
	return errors.Join(err, ingestion.Finish(), s.engine.Flush(storage.Urgent), ingestion.Install([]storage.Span{s.span}, nil))
}

// checkRead requires that what read returns matches a round that was visible meanwhile.
func (s *shard) checkRead(read func() (matches func(round uint64) bool, err error)) error {
	installCount, first := s.installCount.Load(), s.finished.Load()
	matches, err := read()
	if err != nil || installCount%2 == 1 || installCount != s.installCount.Load() {
		return err
	}
	last := s.started.Load()
	for round := first; round <= last; round++ {
		if matches(round) {
			return nil
		}
	}
	return fmt.Errorf("a read of %q matches none of the rounds %d to %d", s.span.Start, first, last)
}

func (s *shard) readKey() (func(round uint64) bool, error) {
	index := rand.IntN(keysPerShard)
	lookups := []storage.Lookup{{Key: s.getKey(index)}}
	if rand.IntN(2) == 0 {
		s.engine.TryGet(lookups, nil)
	}
	_, err := s.engine.Get(lookups, nil)
	return func(round uint64) bool { return getRound(index, round) == decodeRound(lookups[0].Value) }, err
}

func (s *shard) readKeys() (func(round uint64) bool, error) {
	view, err := s.engine.NewView(s.span)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	rounds := map[string]uint64{}
	iterator := view.NewIterator(s.span, storage.IteratorOptions{ExpectedKeyCount: rand.IntN(2) * keysPerShard})
	for key, value := iterator.Seek(s.span.Start); key != nil; key, value = iterator.Next() {
		rounds[string(key)] = decodeRound(value)
	}
	return func(round uint64) bool {
		for index := range keysPerShard {
			if rounds[string(s.getKey(index))] != getRound(index, round) {
				return false
			}
		}
		return true
	}, iterator.Close()
}

// testConcurrentUse has real background work on the real file system. The schedule of the threads is
// not reproducible, so it takes no seed.
func (s suite) testConcurrentUse(t *testing.T) {
	engine := s.mustOpen(t, storage.Options{Directory: t.TempDir(), MemTableBytes: 128 << 10, MemoryBytes: 4 << 20})
	ctx, cancel := context.WithCancel(t.Context())
	var writers, readers errgroup.Group
	for index := range shardCount {
		sh := &shard{engine: engine, span: storage.Span{Start: fmt.Appendf(nil, "shard%d\x00", index), End: fmt.Appendf(nil, "shard%d\x01", index)}}
		writers.Go(func() (err error) {
			for round := uint64(1); round <= roundsPerShard && err == nil; round++ {
				if err = sh.runRound(round); err == nil && round%333 == 0 {
					err = engine.Compact(sh.span)
				}
			}
			return err
		})
		readers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = errors.Join(sh.checkRead(sh.readKey), sh.checkRead(sh.readKey), sh.checkRead(sh.readKeys))
			}
			return err
		})
	}
	err := writers.Wait()
	cancel()
	require.NoError(t, errors.Join(err, readers.Wait()))
}
