package simulation

import (
	"errors"
	"fmt"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/versioncheck"
)

// requireNoGarbage reads one page. No change is acknowledged before checkQueues, so all garbage must be withheld.
func (v *versionWorkload) requireNoGarbage(client *Client, done func(*wire.Error)) {
	client.call(method.ListGarbage.Wrap(&zephyrv1.ListGarbageRequest{Bucket: v.Bucket}), func(reply *wire.Message) {
		var page zephyrv1.ListGarbageResponse
		if err := page.UnmarshalVT(reply.GetListReply().GetItems()); err != nil || len(slices.DeleteFunc(page.Entries, versioncheck.IsAttachmentGarbage)) > 0 {
			v.cluster.Failf("the garbage queue lists versions to which unacknowledged changes refer: %v, with decoding error %v", page.Entries, err)
		}
		done(reply.GetError())
	})
}

// checkQueues consumes all changes, and compares them with the versions and the garbage. It repeats the listings
// until no delayed write has been applied among them.
func (v *versionWorkload) checkQueues() error {
	if v.queues == nil {
		return nil
	}
	var changes []*zephyrv1.Change
	var versions zephyrv1.ListVersionsResponse
	var garbage zephyrv1.ListGarbageResponse
	for isFirst := true; ; isFirst = false {
		var queued zephyrv1.ListChangesResponse
		if err := v.readPages(&queued, func(pageToken string) *wire.Message {
			return method.ListChanges.Wrap(&zephyrv1.ListChangesRequest{Bucket: v.Bucket, PageToken: pageToken})
		}); err != nil {
			return err
		}
		if len(queued.Changes) == 0 && !isFirst {
			return v.queues.Check(changes, versions.Versions, garbage.Entries)
		}
		changes = append(changes, queued.Changes...)
		if err := v.acknowledgeChanges(queued.Changes); err != nil {
			return err
		}
		versions.Versions, garbage.Entries = nil, nil
		if err := errors.Join(v.readPages(&versions, func(pageToken string) *wire.Message {
			return method.ListVersions.Wrap(&zephyrv1.ListVersionsRequest{Bucket: v.Bucket, PageToken: pageToken})
		}), v.readPages(&garbage, func(pageToken string) *wire.Message {
			return method.ListGarbage.Wrap(&zephyrv1.ListGarbageRequest{Bucket: v.Bucket, PageToken: pageToken})
		})); err != nil {
			return err
		}
	}
}

func (v *versionWorkload) acknowledgeChanges(changes []*zephyrv1.Change) error {
	for chunk := range slices.Chunk(changes, 100) {
		request := &zephyrv1.AckChangesRequest{}
		for _, change := range chunk {
			request.Entries = append(request.Entries, &zephyrv1.ObjectRevision{Bucket: change.Bucket, Key: change.Key, Revision: change.Revision})
		}
		if _, err := v.callUntilSuccess(method.AckChanges.Wrap(request)); err != nil {
			return err
		}
	}
	return nil
}

// readPages merges all pages of a listing into response.
func (v *versionWorkload) readPages(response interface{ UnmarshalVT([]byte) error }, newRequest func(pageToken string) *wire.Message) error {
	for pageToken := ""; ; {
		reply, err := v.callUntilSuccess(newRequest(pageToken))
		if err == nil {
			err = response.UnmarshalVT(reply.GetListReply().GetItems())
		}
		if pageToken = reply.GetListReply().GetNextPageToken(); err != nil || pageToken == "" {
			return err
		}
	}
}

func (v *versionWorkload) callUntilSuccess(request *wire.Message) (reply *wire.Message, _ error) {
	client := v.clients[0]
	err := client.waitForSuccess(fmt.Sprint(request), func(done func(*wire.Error)) {
		client.call(request, func(received *wire.Message) {
			reply = received.CloneVT()
			done(reply.GetError())
		})
	})
	return reply, err
}
