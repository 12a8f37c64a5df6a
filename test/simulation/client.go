package simulation

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// Bucket holds the keys of all clients. A [Value] is stored as the size of an object.
const Bucket = "bucket"

// Client sends requests and records them in the cluster's history. An error that is not
// retryable is a violation.
type Client struct {
	Process *simloop.Process
	// Timeout applies to each attempt.
	Timeout time.Duration

	cluster *Cluster
	// cache is nil unless the client is pinned.
	cache  *Node
	logger *slog.Logger
	send   func(request *wire.Message, timeout time.Duration, done func(reply *wire.Message))
}

// NewClient returns a client that uses the client library, with its routing and retries.
func (c *Cluster) NewClient() *Client {
	client := c.newClient()
	core := clientcore.New(client.Process, clientcore.Config{
		ClusterID: c.id, CacheAddresses: getAddresses(c.GetNodes(0, RoleCache)), Logger: client.logger,
	})
	client.send = func(request *wire.Message, timeout time.Duration, done func(*wire.Message)) {
		finish := func(reply *wire.Message, failure *wire.Error) {
			if failure != nil {
				reply = rpc.WrapError(failure)
			}
			done(reply)
		}
		finishWrite := func(reply *wire.WriteReply, failure *wire.Error) {
			finish(&wire.Message{Body: &wire.Message_WriteReply{WriteReply: reply.CloneVT()}}, failure)
		}
		finishList := func(reply *wire.ListReply, failure *wire.Error) {
			finish(&wire.Message{Body: &wire.Message_ListReply{ListReply: reply}}, failure)
		}
		switch body := request.CloneVT().Body.(type) {
		case *wire.Message_Put:
			core.Put(body.Put, timeout, finishWrite)
		case *wire.Message_Delete:
			core.Delete(body.Delete, timeout, finishWrite)
		case *wire.Message_Update:
			core.Update(body.Update, timeout, finishWrite)
		case *wire.Message_Get:
			core.Get(body.Get, timeout, func(reply *wire.GetReply, failure *wire.Error) {
				finish(&wire.Message{Body: &wire.Message_GetReply{GetReply: reply.CloneVT()}}, failure)
			})
		case *wire.Message_List:
			core.List(body.List, timeout, finishList)
		case *wire.Message_GetVersion:
			core.GetVersion(body.GetVersion, timeout, finishList)
		case *wire.Message_DeleteVersion:
			core.DeleteVersion(body.DeleteVersion, timeout, finishWrite)
		case *wire.Message_ListVersions:
			core.ListVersions(body.ListVersions, timeout, finishList)
		case *wire.Message_ListGarbage:
			core.ListGarbage(body.ListGarbage, timeout, finishList)
		case *wire.Message_AckGarbage:
			core.AckGarbage(body.AckGarbage, timeout, finishWrite)
		default:
			core.Call(method.Find(request), &wire.Message{Body: body}, timeout, func(reply *wire.Message) { done(reply.CloneVT()) })
		}
	}
	return client
}

// NewPinnedClient returns a client that sends each request once, to the given cache. Several such
// clients keep a key in several caches, which the library's routing avoids.
func (c *Cluster) NewPinnedClient(cache *Node) *Client {
	client := c.newClient()
	client.cache, client.send = cache, rpc.NewPeer(client.Process, cache.Address).Call
	return client
}

func (c *Cluster) newClient() *Client {
	c.clientCount++
	name := fmt.Sprint("client-", c.clientCount)
	return &Client{Process: c.startBoundProcess(name), Timeout: time.Second, cluster: c, logger: c.newLogger(name)}
}

// Get reads key.
func (c *Client) Get(key string, done func(value Value, failure *wire.Error)) {
	start := c.newInstant()
	c.call(&wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: Bucket, Key: key}}}, func(reply *wire.Message) {
		if failure := reply.GetError(); failure != nil {
			done(Absent, failure)
			return
		}
		source, value := "get", c.decodeValue(reply.GetGetReply().GetValue())
		if reply.GetGetReply().GetIsCacheHit() {
			source = "get (hit)"
		}
		c.recordRead(source, key, value, start)
		done(value, nil)
	})
}

// List pages through the bucket. Each page counts as a read of those of allKeys, which is sorted,
// that it returns or skips.
func (c *Client) List(allKeys []string, pageSize int32, done func(failure *wire.Error)) {
	c.listPages(c.newListCursor(allKeys, pageSize), done)
}

// listCursor is the state of a LIST before its next page.
type listCursor struct {
	request       *zephyrv1.ListRequest
	remainingKeys []string
	// start dates the reads of missing keys, because an earlier page may have skipped them.
	start instant
}

func (c *Client) newListCursor(allKeys []string, pageSize int32) *listCursor {
	return &listCursor{&zephyrv1.ListRequest{Bucket: Bucket, MaxKeys: pageSize}, allKeys, c.newInstant()}
}

// listPages advances cursor to the end of the bucket, or to the first page that fails.
func (c *Client) listPages(cursor *listCursor, done func(*wire.Error)) {
	request, pageStart := cursor.request, c.newInstant()
	c.call(&wire.Message{Body: &wire.Message_List{List: request}}, func(reply *wire.Message) {
		if failure := reply.GetError(); failure != nil {
			done(failure)
			return
		}
		page := &zephyrv1.ListResponse{}
		if err := listing.Unmarshal(reply.GetListReply().GetItems(), page); err != nil || len(page.Objects) > int(request.MaxKeys) {
			c.cluster.Failf("a LIST page for max_keys %d has %d objects and decoding error %v", request.MaxKeys, len(page.Objects), err)
		}
		skipKeys := func(count int) {
			for _, key := range cursor.remainingKeys[:count] {
				c.recordRead("list", key, Absent, cursor.start)
			}
		}
		for _, object := range page.Objects {
			index := slices.Index(cursor.remainingKeys, object.Key)
			if index < 0 {
				c.cluster.Failf("LIST returned %q, and expected one of %q", object.Key, cursor.remainingKeys)
				return
			}
			skipKeys(index)
			c.recordRead("list", object.Key, c.recordObject(object), pageStart)
			cursor.remainingKeys, cursor.start = cursor.remainingKeys[index+1:], pageStart
		}
		if request.PageToken = reply.GetListReply().GetNextPageToken(); request.PageToken != "" {
			c.listPages(cursor, done)
			return
		}
		skipKeys(len(cursor.remainingKeys))
		done(nil)
	})
}

// Write is a Put, Update or Delete with a fixed request ID, which any client may attempt any number of times.
type Write struct {
	*Operation
	request *wire.Message
}

// NewWrite enters a write into the history, with an unknown outcome. An Expected value other than
// Absent must be one that a client has seen. A Delete cannot expect Absent.
func (c *Client) NewWrite(operation Operation) *Write {
	history := c.cluster.History
	operation.IsWrite, operation.source, operation.start = true, c.Process.Address()+" write", c.newInstant()
	history.operations = append(history.operations, &operation)
	put := &zephyrv1.PutRequest{
		Bucket: Bucket, Key: operation.Key, Size: uint64(operation.Value), ReturnPrevious: operation.ReturnsPrevious,
		IfAbsent:  operation.IsConditional && operation.Expected == Absent,
		RequestId: fmt.Sprint(operation.start.sequence), FirstSentAt: timestamppb.New(c.Process.WallTime()),
		ChangeLabel: history.changes.chooseLabel(&operation),
	}
	if operation.IsConditional && !put.IfAbsent {
		put.IfVersion = new(history.versions[operation.Expected])
	}
	if history.updates != nil {
		put.IfVersion, put.IfRevision = nil, put.IfVersion
	}
	if history.garbage != nil {
		history.garbage.preparePut(&operation, put)
	}
	write := &Write{Operation: &operation, request: &wire.Message{Body: &wire.Message_Put{Put: put}}}
	if operation.Value == Absent {
		write.request.Body = &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{
			Bucket: Bucket, Key: put.Key, IfVersion: put.IfVersion, IfRevision: put.IfRevision, ReturnPrevious: put.ReturnPrevious, EnqueuePrevious: put.EnqueuePrevious,
			RequestId: put.RequestId, FirstSentAt: put.FirstSentAt, ChangeLabel: put.ChangeLabel,
		}}
	} else if operation.IsUpdate {
		write.request.Body = &wire.Message_Update{Update: buildUpdate(put)}
	}
	return write
}

// AttemptWrite sends write. The first definite answer sets its outcome, and all later ones must
// repeat it. done receives nil for a definite answer.
func (c *Client) AttemptWrite(write *Write, done func(failure *wire.Error)) {
	write.attemptCount++
	c.call(write.request, func(reply *wire.Message) {
		outcome, previous := OutcomeSuccess, c.decodeValue(reply.GetWriteReply().GetPrevious())
		reason, updatedPut := reply.GetError().GetReason(), Absent
		switch failure := reply.GetError(); {
		case failure.GetCode() == wire.Code_CODE_FAILED_PRECONDITION:
			if outcome = OutcomeConditionFailed; reason == wire.Reason_REASON_UNSPECIFIED && c.cluster.options.InitialVersion >= clusterversion.V5 {
				c.cluster.Failf("the failed condition of %q has no reason", c.cluster.History.formatOperation(write.Operation))
			}
		case failure.GetCode() == wire.Code_CODE_NOT_FOUND:
			outcome, reason = OutcomeConditionFailed, wire.Reason_REASON_ABSENT
		case failure != nil:
			if failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED {
				write.shedCount++
			}
			done(failure)
			return
		case write.IsUpdate:
			if updatedPut = Value(c.decodeObject(reply.GetWriteReply().GetPrevious()).Size); previous != write.Value {
				c.cluster.Failf("%q returned the value %d", c.cluster.History.formatOperation(write.Operation), previous)
			}
			previous = Absent
		case write.Value != Absent:
			c.recordObject(&zephyrv1.Object{Size: uint64(write.Value), Version: reply.GetWriteReply().GetVersion()})
		}
		if write.Outcome == OutcomeUnknown {
			write.Outcome, write.Previous, write.end = outcome, previous, c.newInstant()
			write.Reason, write.UpdatedPut = reason, updatedPut
			c.logOperation(write.Operation)
		} else if write.Outcome != outcome || write.Previous != previous || write.Reason != reason || write.UpdatedPut != updatedPut {
			c.cluster.Failf("a retry of %q was answered with %v", c.cluster.History.formatOperation(write.Operation), reply)
		}
		done(nil)
	})
}

func (c *Client) call(request *wire.Message, done func(reply *wire.Message)) {
	isWrite := request.GetPut() != nil || request.GetDelete() != nil || request.GetUpdate() != nil || request.GetWriteAttachments() != nil
	c.send(request, c.Timeout, func(reply *wire.Message) {
		switch code := reply.GetError().GetCode(); {
		case reply.GetError() == nil, isWrite && code == wire.Code_CODE_FAILED_PRECONDITION:
		case request.GetUpdate() != nil && code == wire.Code_CODE_NOT_FOUND:
		case reply.GetError().NeedsLaterVersion && (c.cluster.options.HasVersions || c.cluster.History.changes != nil) && c.cluster.options.InitialVersion < clusterversion.V5:
		case code == wire.Code_CODE_UNAVAILABLE, code == wire.Code_CODE_DEADLINE_EXCEEDED, code == wire.Code_CODE_RESOURCE_EXHAUSTED:
			c.logger.Debug("attempt failed", "request", request, "code", code, "error", reply.GetError().Message)
		default:
			c.cluster.Failf("the request %v got an error that is not retryable: %v", request, reply)
		}
		done(reply)
	})
}

func (c *Client) newInstant() instant { return c.cluster.History.newInstant(c.cluster.Now()) }

func (c *Client) recordRead(source, key string, value Value, start instant) {
	operation := &Operation{
		Key: key, Value: value, Outcome: OutcomeSuccess,
		source: c.Process.Address() + " " + source, start: start, end: c.newInstant(),
	}
	c.cluster.History.operations = append(c.cluster.History.operations, operation)
	c.logOperation(operation)
}

func (c *Client) logOperation(operation *Operation) {
	if c.cluster.options.Log.Writer != nil {
		c.logger.Debug(c.cluster.History.formatOperation(operation))
	}
}

func (c *Client) decodeValue(encoded []byte) Value {
	if len(encoded) == 0 {
		return Absent
	}
	return c.recordObject(c.decodeObject(encoded))
}

func (c *Client) decodeObject(encoded []byte) *zephyrv1.Object {
	object := &zephyrv1.Object{}
	if err := object.UnmarshalVT(encoded); err != nil {
		c.cluster.Failf("decode the object %x: %w", encoded, err)
	}
	return object
}

func (c *Client) recordObject(object *zephyrv1.Object) Value {
	history, value := c.cluster.History, getValue(object)
	if err := cmp.Or(history.recordVersion(Value(object.Size), object.Version), history.recordVersion(value, cmp.Or(object.Revision, object.Version))); err != nil {
		c.cluster.Failf("%w", err)
	}
	return value
}

// PutAndWait writes new values to key until a Put succeeds.
func (c *Client) PutAndWait(key string) error {
	return c.waitForSuccess("a Put of "+key, func(done func(*wire.Error)) {
		c.AttemptWrite(c.NewWrite(Operation{Key: key, Value: c.cluster.History.NewValue()}), done)
	})
}

// GetAndWait reads key until a Get succeeds.
func (c *Client) GetAndWait(key string) error {
	return c.waitForSuccess("a Get of "+key, func(done func(*wire.Error)) {
		c.Get(key, func(_ Value, failure *wire.Error) { done(failure) })
	})
}

// ListAndWait lists the whole bucket, and retries a failed page with its page token. Datagram loss lasts
// for the whole run, so all pages may seldom succeed in sequence. See [Client.List] for allKeys.
func (c *Client) ListAndWait(allKeys []string) error {
	cursor := c.newListCursor(allKeys, keys.MaxListKeys)
	return c.waitForSuccess("a LIST", func(done func(*wire.Error)) { c.listPages(cursor, done) })
}

func (c *Client) waitForSuccess(description string, attempt func(done func(*wire.Error))) error {
	return c.cluster.WaitUntil(description+" by "+c.Process.Address(), func() error {
		err, isDone := fmt.Errorf("no answer in %v", recoveryTimeout), false
		attempt(func(failure *wire.Error) {
			if err, isDone = nil, true; failure != nil {
				err = fmt.Errorf("%v: %s", failure.Code, failure.Message)
			}
		})
		if c.cluster.RunUntil(func() bool { return isDone }, recoveryTimeout); err != nil {
			c.cluster.RunFor(retryDelay)
		}
		return err
	})
}
