package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// Writer sends the writes of a bulk command to the leaders of their keys. It is safe for concurrent use.
//
// The writes have no deduplication records, and so no retry window. Each must have conditions that fail once it has
// applied. A wire.ImportedWrite.Run keeps a delayed attempt from applying after a delete that makes them hold again.
type Writer struct {
	loader  *Loader
	lookups singleflight.Group

	mutex sync.Mutex
	// routes is ascending and disjoint.
	routes []*route
}

type route struct {
	span    storage.Span
	rangeID uint64
	leader  *wire.Member
}

// NewWriter returns a writer that retries for the timeout of loader.
func NewWriter(loader *Loader) *Writer { return &Writer{loader: loader} }

// Write returns the result of write, which is a success or a failed condition. After a lost reply, it may be the failure of the retry.
func (w *Writer) Write(ctx context.Context, write *wire.Write) (result *wire.WriteResult, _ error) {
	err := w.loader.retry(ctx, &write.Key, func() error {
		target, err := w.findRoute(ctx, write.Key)
		if err != nil {
			return err
		}
		// The network may still encode an attempt that has timed out.
		request := &wire.StoreRequest{RangeId: target.rangeID, Operation: &wire.StoreRequest_ImportWrite{ImportWrite: write.CloneVT()}}
		reply, err := convertReply(target.leader, w.loader.StartCall(target.leader, request)())
		if err != nil {
			if getCode(err) != wire.Code_CODE_RESOURCE_EXHAUSTED {
				w.removeRoute(target)
			}
			return err
		}
		results := reply.GetWriteResponse().GetResults()
		if len(results) != 1 {
			return fmt.Errorf("store %s has answered one write with %d results", target.leader.Address, len(results))
		}
		result = results[0]
		return convertResult(target, write, result)
	})
	return result, err
}

// convertResult returns nil for a success and for a failed condition.
func convertResult(target *route, write *wire.Write, result *wire.WriteResult) error {
	cause := "it is overloaded or being upgraded"
	switch {
	case result.Code == wire.Code_CODE_UNSPECIFIED, result.Code == wire.Code_CODE_FAILED_PRECONDITION:
		return nil
	case result.Code == wire.Code_CODE_INVALID_ARGUMENT:
		return errors.New(writeop.Decode(write).DescribeFailure(result))
	case result.IsDiskFull:
		cause = "the disk of one of its stores is full"
	case result.Reason == wire.Reason_REASON_RESTORE_INCOMPLETE:
		cause = `"zephyr restore" has not succeeded yet`
	}
	_, err := convertReply(target.leader, rpc.NewError(result.Code, "range %d takes no write, because %s", target.rangeID, cause))
	return err
}

// ConvertRefusal returns the error with which a run ends after refusal, or nil if it only skips the key.
func ConvertRefusal(refusal wire.ImportRefusal) error {
	switch refusal {
	case wire.ImportRefusal_IMPORT_REFUSAL_BLOCKED:
		return fmt.Errorf("%w to record each; %s", ErrTooManyDeletes, recreationAdvice)
	case wire.ImportRefusal_IMPORT_REFUSAL_NOT_OPEN:
		return errFenced
	default:
		return nil
	}
}

// findRoute makes one lookup at a time, which the concurrent writes of a range share.
func (w *Writer) findRoute(ctx context.Context, key []byte) (*route, error) {
	for ctx.Err() == nil {
		if known := w.getRoute(key); known != nil {
			return known, nil
		}
		_, err, _ := w.lookups.Do("", func() (any, error) {
			target, err := w.loader.prepareImport(ctx, &wire.PrepareImport{Key: key}, nil)
			if err == nil {
				w.addRoute(&route{storage.Span{Start: storage.GetMinKey(key, target.Range.StartKey), End: target.SpanEnd}, target.Range.RangeId, target.Stores[0]})
			}
			return nil, err
		})
		if err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// findRouteIndex returns the index of the first route that ends after key. It requires w.mutex.
func (w *Writer) findRouteIndex(key []byte) int {
	return sort.Search(len(w.routes), func(index int) bool { return bytes.Compare(w.routes[index].span.End, key) > 0 })
}

func (w *Writer) getRoute(key []byte) *route {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := w.findRouteIndex(key); index < len(w.routes) && w.routes[index].span.Contains(key) {
		return w.routes[index]
	}
	return nil
}

func (w *Writer) addRoute(added *route) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.routes = slices.DeleteFunc(w.routes, func(known *route) bool { return known.span.Overlaps(added.span) })
	w.routes = slices.Insert(w.routes, w.findRouteIndex(added.span.Start), added)
}

func (w *Writer) removeRoute(removed *route) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.routes = slices.DeleteFunc(w.routes, func(known *route) bool { return known == removed })
}

// RequireVersion6 returns an error that names feature, unless the range of target has version 6.
func RequireVersion6(target *wire.ImportTarget, feature string) error {
	if failure := clusterversion.Require(clusterversion.GetRangeVersion(target.Range), clusterversion.V6, feature); failure != nil {
		return connect.NewError(connect.CodeInvalidArgument, errors.New(failure.Message))
	}
	return nil
}
