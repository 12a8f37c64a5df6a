// Package restorer loads the files of a backup into the ranges that a store leads, so that the throughput of a
// restore grows with the number of stores. It is an ordinary importer with a loop of its own, and no part of the protocol.
package restorer

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// A request stops loading after workDuration, and after retryTimeout without progress. Both are well below its timeout.
	workDuration, retryTimeout = 10 * time.Second, 15 * time.Second
	// A request holds the files of a part and an upload, in all up to a fifth of memoryBytesPerRequest.
	memoryBytesPerRequest, maxRequestCount = 512 << 20, 8
)

var errWorkEnded = errors.New("the request has worked for its duration")

// notLeaderError ends a request at a key whose range the store does not lead.
type notLeaderError struct{ key []byte }

func (e notLeaderError) Error() string {
	return "the store does not lead the range of " + keys.Format(e.key)
}

// Config configures a [Restorer].
type Config struct {
	// Credentials is nil for plaintext.
	Credentials *certs.Credentials
	MemoryBytes int64
	// FindLedRange runs on the store's loop. rangeID is 0 unless the store leads the range of the user key.
	FindLedRange func(key []byte) (rangeID uint64, self *wire.Member)
}

// Restorer belongs to the store's loop.
type Restorer struct {
	loop   event.Loop
	config Config
	// loader exists while requests run, and for retryTimeout afterwards.
	loader                     *importer.Loader
	requestCount, startedCount int
	lifetime                   context.Context
	endLifetime                context.CancelFunc
}

// New starts nothing.
func New(loop event.Loop, config Config) *Restorer {
	r := &Restorer{loop: loop, config: config}
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	return r
}

// Close makes the running requests fail soon. They use nothing of the store.
func (r *Restorer) Close() {
	r.endLifetime()
	r.closeIdleLoader()
}

func (r *Restorer) closeIdleLoader() {
	if loader := r.loader; loader != nil && r.requestCount == 0 {
		r.loader = nil
		go loader.Close()
	}
}

// HandleRequest answers request.
func (r *Restorer) HandleRequest(call rpc.IncomingCall, request *wire.LoadParts) {
	if r.requestCount >= min(1+int(r.config.MemoryBytes/memoryBytesPerRequest), maxRequestCount) {
		call.Shed("the store is loading other parts of a backup")
		return
	}
	files, err := repository.Open(request.GetLocation())
	if err == nil && r.loader == nil {
		r.loader, err = importer.NewLoader(r.config.Credentials, retryTimeout, r.findLeader)
	}
	if err != nil {
		call.Fail(wire.Code_CODE_REPOSITORY_FAILED, "%v", err)
		return
	}
	r.requestCount++
	r.startedCount++
	ctx, cancel := context.WithTimeout(r.lifetime, min(call.Deadline-r.loop.Now(), importer.LoadPartsTimeout))
	go func(loader *importer.Loader, request *wire.LoadParts) {
		defer cancel()
		reply := loadParts(ctx, loader, files, request)
		r.loop.Post(func() {
			r.requestCount--
			call.Reply(reply)
			startedCount := r.startedCount
			r.loop.After(retryTimeout, func() {
				if r.startedCount == startedCount {
					r.closeIdleLoader()
				}
			})
		})
	}(r.loader, request.CloneVT())
}

func (r *Restorer) findLeader(ctx context.Context, key []byte) (clusterID, rangeID uint64, leader *wire.Member, _ error) {
	type result struct {
		clusterID, rangeID uint64
		self               *wire.Member
	}
	results, key := make(chan result, 1), bytes.Clone(key)
	r.loop.Post(func() {
		if r.lifetime.Err() == nil {
			rangeID, self := r.config.FindLedRange(key)
			results <- result{r.loop.GetIdentity().ClusterID, rangeID, self}
		}
	})
	select {
	case <-ctx.Done():
		return 0, 0, nil, context.Cause(ctx)
	case found := <-results:
		if found.rangeID == 0 {
			return 0, 0, nil, notLeaderError{key}
		}
		return found.clusterID, found.rangeID, found.self, nil
	}
}

func loadParts(ctx context.Context, loader *importer.Loader, files repository.Repository, request *wire.LoadParts) *wire.Message {
	response := &wire.LoadPartsResponse{}
	var err error
	if request.Run == nil {
		for index := 0; index < len(request.Parts) && err == nil; index++ {
			err = backup.VerifyPart(ctx, files, request.Parts[index])
		}
	} else {
		err = importRecords(ctx, loader, files, request, response)
	}
	switch _, isCallError := errors.AsType[*importer.CallError](err); {
	case err == nil:
		return &wire.Message{Body: &wire.Message_LoadPartsResponse{LoadPartsResponse: response}}
	case isCallError || errors.Is(err, context.Canceled):
		return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "%v", err)
	default: // The command repeats the load itself, and reports the error that it gets.
		return rpc.NewError(wire.Code_CODE_REPOSITORY_FAILED, "%v", err)
	}
}

func importRecords(ctx context.Context, loader *importer.Loader, files repository.Repository, request *wire.LoadParts, response *wire.LoadPartsResponse) error {
	var hasWorkEnded atomic.Bool
	defer time.AfterFunc(workDuration, func() { hasWorkEnded.Store(true) }).Stop()
	var unloadedKey []byte
	source := func(start []byte, visit func(key, value []byte) error) error {
		isFirst := true
		unloadedKey = nil
		err := backup.VisitParts(ctx, files, request.Parts, start, func(key, value []byte) error {
			if hasWorkEnded.Load() && !isFirst {
				unloadedKey = bytes.Clone(key)
				return errWorkEnded
			}
			isFirst = false
			return visit(key, value)
		})
		if errors.Is(err, errWorkEnded) {
			return nil
		}
		return err
	}
	var recordCount atomic.Int64
	stream := importer.Stream{Source: source, Run: request.Run, StartKey: request.StreamStartKey, KeepsVersions: true, LoadedCount: &recordCount}
	if request.MaxRecoveryCount != nil {
		loader = loader.WithRecoveryCounts(importer.RecoveryCounts{{Count: *request.MaxRecoveryCount}})
	}
	resumeKey, err := loader.LoadFrom(ctx, stream, request.ResumeKey)
	response.RecordCount = uint64(recordCount.Load())
	if notLeader, isNotLeader := errors.AsType[notLeaderError](err); isNotLeader {
		response.NextKey, response.ResumeKey = notLeader.key, resumeKey
		return nil
	}
	if err == nil && unloadedKey != nil {
		response.NextKey, response.ResumeKey = keys.GetOwnerKey(unloadedKey), unloadedKey
	}
	return err
}
