package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/versioncheck"
)

// versionedBucket sorts directly after Bucket. Its keys have the same names, and ranges split at both.
const versionedBucket = Bucket + "-versioned"

// versionWorkload runs random calls on the version histories of a few keys. It is nil in a run without them.
type versionWorkload struct {
	*versioncheck.Recorder
	*workload
	random *rand.Rand
	// recentWrite is repeated now and then.
	recentWrite *versioncheck.Write
	// queues is nil unless the writes have change_label and enqueue_previous.
	queues *versioncheck.Queues
}

// startVersionWorkload shares the clients and the end of w.
func startVersionWorkload(w *workload) *versionWorkload {
	if !w.cluster.options.HasVersions {
		return nil
	}
	v := &versionWorkload{Recorder: versioncheck.NewRecorder(versionedBucket, w.keys), workload: w, random: w.cluster.Rand()}
	v.HasAttachments, v.StartsBeforeVersion6 = w.cluster.options.HasAttachments, w.cluster.options.InitialVersion < clusterversion.V6
	if history := w.cluster.History; history.garbage == nil && history.changes == nil { // Their checks expect no other records.
		v.queues = versioncheck.NewQueues()
		v.queues.StartsBeforeVersion6 = v.StartsBeforeVersion6
	}
	for _, client := range w.clients {
		w.activeCount++
		v.scheduleCall(client)
	}
	return v
}

func (v *versionWorkload) scheduleCall(client *Client) {
	var delay time.Duration
	if !isChosen(v.random, v.burstPercent) {
		delay = v.cluster.Draw(v.thinkTime)
	}
	client.Process.After(delay, func() { v.startCall(client) })
}

func (v *versionWorkload) readClock() int64 { return v.clients[0].newInstant().sequence }

func (v *versionWorkload) startCall(client *Client) {
	if v.isStopped {
		v.activeCount--
		return
	}
	key, finish := pick(v.random, v.Keys...), func(*wire.Error) { v.scheduleCall(client) }
	if v.HasAttachments && isChosen(v.random, 40) && v.cluster.hasFinalizedCache() {
		v.startAttachmentCallOrScan(client, key, finish)
		return
	}
	switch choice := v.random.IntN(20); {
	case choice == 0 && v.recentWrite != nil:
		v.attemptWrite(client, v.recentWrite, 1, finish)
	case choice < 9 && v.cluster.hasFinalizedCache():
		v.sendNewWrite(client, v.StartWrite(v.random, key, v.readClock(), client.Process.WallTime()), finish)
	case choice == 9 && v.queues != nil:
		v.requireNoGarbage(client, finish)
	case choice < 13:
		v.getObject(client, key, finish)
	case choice < 16:
		v.getVersion(client, key, finish)
	case choice < 18:
		v.listHistory(client, key, finish)
	default:
		start := v.readClock()
		v.listPages(client, &zephyrv1.ListVersionsRequest{Bucket: v.Bucket, MaxKeys: pick[int32](v.random, 1, 3, 20)}, nil, func(entries []*zephyrv1.VersionEntry) {
			v.RecordListing(entries, versioncheck.Interval{Start: start, End: v.readClock()})
		}, finish)
	}
}

// sendCall passes a reply that is not an error to record, and then calls done.
func (v *versionWorkload) sendCall(client *Client, request *wire.Message, record func(*wire.Message, versioncheck.Interval), done func(*wire.Error)) {
	start := v.readClock()
	client.call(request, func(reply *wire.Message) {
		if reply.GetError() == nil {
			record(reply, versioncheck.Interval{Start: start, End: v.readClock()})
		}
		done(reply.GetError())
	})
}

func (v *versionWorkload) sendNewWrite(client *Client, write *versioncheck.Write, done func(*wire.Error)) {
	if v.recentWrite = write; v.queues != nil {
		v.queues.AddWrite(write)
	}
	v.attemptWrite(client, write, maxWriteAttempts, done)
}

// attemptWrite sends each retry through a random client.
func (v *versionWorkload) attemptWrite(client *Client, write *versioncheck.Write, attemptCount int, done func(*wire.Error)) {
	var request *wire.Message
	switch body := write.Request.GetRequest().(type) {
	case nil:
		request = method.WriteAttachments.Wrap(write.AttachmentRequest)
	case *zephyrv1.BatchOperation_Put:
		request = method.Put.Wrap(body.Put)
	case *zephyrv1.BatchOperation_Delete:
		request = method.Delete.Wrap(body.Delete)
	case *zephyrv1.BatchOperation_Update:
		request = method.Update.Wrap(body.Update)
	case *zephyrv1.BatchOperation_DeleteVersion:
		request = method.DeleteVersion.Wrap(body.DeleteVersion)
	}
	v.sendCall(client, request, func(reply *wire.Message, call versioncheck.Interval) {
		if write.AttachmentRequest != nil {
			v.FinishAttachmentWrite(write, reply.GetWriteReply().GetVersion(), call.End)
		} else {
			v.FinishWrite(write, convertWriteReply(client, request, reply.GetWriteReply()), call.End)
		}
	}, func(failure *wire.Error) {
		switch code := failure.GetCode(); {
		case code == wire.Code_CODE_FAILED_PRECONDITION || code == wire.Code_CODE_NOT_FOUND:
			v.FinishWrite(write, &zephyrv1.BatchResult{Response: &zephyrv1.BatchResult_Error{Error: &zephyrv1.BatchError{Message: failure.Message}}}, v.readClock())
		case failure != nil && attemptCount > 1 && !v.isStopped:
			next := pick(v.random, v.clients...)
			next.Process.After(retryDelay, func() { v.attemptWrite(next, write, attemptCount-1, done) })
			return
		}
		done(failure)
	})
}

func convertWriteReply(client *Client, request *wire.Message, reply *wire.WriteReply) *zephyrv1.BatchResult {
	var returned *zephyrv1.Object
	if len(reply.Previous) > 0 {
		returned = client.decodeObject(reply.Previous)
	}
	switch put, deletion := request.GetPut(), request.GetDelete(); {
	case put != nil:
		object := client.decodeObject(keys.AppendValue(nil, reply.Version, reply.ModifiedUnixNanoseconds, keys.AppendBody(nil, put)))
		return &zephyrv1.BatchResult{Response: &zephyrv1.BatchResult_Put{Put: &zephyrv1.PutResponse{Object: object, Previous: returned}}}
	case deletion != nil:
		var marker *zephyrv1.Object
		if reply.Version != 0 {
			marker = client.decodeObject(keys.AppendValue(nil, reply.Version, reply.ModifiedUnixNanoseconds, keys.AppendMarkerBody(nil, deletion)))
		}
		return &zephyrv1.BatchResult{Response: &zephyrv1.BatchResult_Delete{Delete: &zephyrv1.DeleteResponse{DeleteMarker: marker, Previous: returned}}}
	case request.GetUpdate() != nil:
		return &zephyrv1.BatchResult{Response: &zephyrv1.BatchResult_Update{Update: &zephyrv1.UpdateResponse{Object: returned}}}
	default:
		return &zephyrv1.BatchResult{Response: &zephyrv1.BatchResult_DeleteVersion{DeleteVersion: &zephyrv1.DeleteVersionResponse{Previous: returned}}}
	}
}

func (v *versionWorkload) getObject(client *Client, key string, done func(*wire.Error)) {
	v.sendCall(client, method.Get.Wrap(&zephyrv1.GetRequest{Bucket: v.Bucket, Key: key}), func(reply *wire.Message, call versioncheck.Interval) {
		var object *zephyrv1.Object
		if value := reply.GetGetReply().GetValue(); len(value) > 0 {
			object = client.decodeObject(value)
		}
		v.RecordGet(key, object, call)
	}, done)
}

func (v *versionWorkload) getVersion(client *Client, key string, done func(*wire.Error)) {
	read := v.NewRead(v.random, key)
	v.sendCall(client, method.GetVersion.Wrap(read.Request), func(reply *wire.Message, call versioncheck.Interval) {
		response := &zephyrv1.GetVersionResponse{}
		if err := response.UnmarshalVT(reply.GetListReply().GetItems()); err != nil {
			v.cluster.Failf("decode the reply to %v: %w", read.Request, err)
		} else if response.Object == nil {
			response = nil
		}
		v.RecordRead(read, response, call)
	}, done)
}

// listHistory reads all versions of key, which fit one page.
func (v *versionWorkload) listHistory(client *Client, key string, done func(*wire.Error)) {
	start := v.readClock()
	v.listPages(client, &zephyrv1.ListVersionsRequest{Bucket: v.Bucket, Prefix: key}, nil, func(entries []*zephyrv1.VersionEntry) {
		v.RecordHistory(key, entries, versioncheck.Interval{Start: start, End: v.readClock()})
	}, done)
}

// listPages continues a listing that has returned entries so far.
func (v *versionWorkload) listPages(
	client *Client, request *zephyrv1.ListVersionsRequest, entries []*zephyrv1.VersionEntry, record func([]*zephyrv1.VersionEntry), done func(*wire.Error),
) {
	v.sendCall(client, method.ListVersions.Wrap(request), func(reply *wire.Message, _ versioncheck.Interval) {
		page := &zephyrv1.ListVersionsResponse{}
		if err := page.UnmarshalVT(reply.GetListReply().GetItems()); err != nil || len(page.Versions) > int(cmp.Or(request.MaxKeys, keys.MaxListKeys)) {
			v.cluster.Failf("the page for %v has %d versions and decoding error %v", request, len(page.Versions), err)
		}
		entries, request.PageToken = append(entries, page.Versions...), reply.GetListReply().GetNextPageToken()
	}, func(failure *wire.Error) {
		if failure == nil && request.PageToken != "" {
			v.listPages(client, request, entries, record, done)
			return
		}
		if failure == nil {
			record(entries)
		}
		done(failure)
	})
}

// recordBackup enters the newest backup of files, which began at start, as a read of each key that isIncluded accepts.
func (v *versionWorkload) recordBackup(files *backuptest.Repository, start instant, isIncluded func(storageKey []byte) bool) error {
	if v == nil {
		return nil
	}
	entries, heads := map[string][]*zephyrv1.VersionEntry{}, map[string]keys.HistoryHead{}
	attachments := map[string][]*zephyrv1.Attachment{}
	err := files.VisitBackup(0, func(storageKey, value []byte) error {
		keyspace := keys.FindKeyspace(storageKey)
		owner, suffix := keyspace.DecodeKey(storageKey)
		bucket, key := keys.Decode(owner)
		switch {
		case string(bucket) != v.Bucket || keyspace == keys.Garbage || keyspace == keys.Changes:
		case keyspace == keys.Attachments:
			if attachment := (&zephyrv1.Attachment{Bucket: v.Bucket, Key: string(key), Name: string(suffix[1:])}); suffix[0] == keys.AttachmentNameKind {
				attachments[attachment.Key] = append(attachments[attachment.Key], attachment)
				return attachment.UnmarshalVT(value)
			}
		case keyspace == keys.Objects || suffix[0] == keys.HistoryVersionKind:
			object := v.clients[0].decodeObject(value)
			object.Key, object.Revision = string(key), keys.GetRevision(value)
			entries[object.Key] = append(entries[object.Key], &zephyrv1.VersionEntry{Object: object, IsLatest: keyspace == keys.Objects, IsDeleteMarker: object.IsDeleteMarker})
		case suffix[0] == keys.HistoryHeadKind:
			heads[string(key)] = keys.DecodeHistoryHead(value)
		}
		return nil
	})
	for _, key := range v.Keys {
		if !isIncluded(keys.Encode(v.Bucket, key)) {
			continue
		}
		recordCount := uint64(0)
		for _, entry := range entries[key] {
			if !entry.IsLatest {
				entry.IsLatest, recordCount = entry.Object.Version == heads[key].LatestMarker, recordCount+1
			}
		}
		if recordCount != heads[key].Length {
			err = errors.Join(err, fmt.Errorf("a backup has the head %+v of %q with the versions %v", heads[key], key, entries[key]))
		}
		v.RecordState(key, entries[key], attachments[key], versioncheck.Interval{Start: start.sequence, End: v.readClock()})
	}
	return err
}

// checkSalvage is like workload.checkSalvage.
func (v *versionWorkload) checkSalvage(salvaged *Salvaged, hasLostData bool) error {
	if v == nil {
		return nil
	}
	ended := &versionWorkload{Recorder: v.Clone(), workload: v.workload}
	isIncluded := func(storageKey []byte) bool { return !hasLostData || salvaged.isKeyCurrent(storageKey) }
	return errors.Join(ended.recordBackup(salvaged.Files, v.clients[0].newInstant(), isIncluded), ended.Check())
}

// readAndCheck follows the last write and the end of the upgrade.
func (v *versionWorkload) readAndCheck() error {
	if v == nil {
		return nil
	}
	for _, key := range v.Keys {
		client := pick(v.random, v.clients...)
		if err := client.waitForSuccess("a listing of the versions of "+key, func(done func(*wire.Error)) { v.listHistory(client, key, done) }); err != nil {
			return err
		}
	}
	return errors.Join(v.checkQueues(), v.readAndCheckAttachments(), v.Check())
}
