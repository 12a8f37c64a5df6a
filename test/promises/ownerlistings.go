package promises

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func (o *bucketOwner) pickFilter() *zephyrv1.ScanFilter {
	return &zephyrv1.ScanFilter{
		MinSize: o.random.Uint64N(4), MaxSize: pickElement(o.random, []*uint64{nil, new(4 + o.random.Uint64N(6))}),
		MetadataEquals: pickElement(o.random, []map[string]string{nil, o.pickMetadata()}),
		ModifiedBefore: pickElement(o.random, []*zephyrv1.Object{nil, o.objects[pickElement(o.random, ownedKeys)]}).GetModifiedAt(),
	}
}

func matchesFilter(object *zephyrv1.Object, filter *zephyrv1.ScanFilter) bool {
	for name, value := range filter.MetadataEquals {
		if object.UserMetadata[name] != value {
			return false
		}
	}
	return object.Size >= filter.MinSize && (filter.MaxSize == nil || object.Size <= *filter.MaxSize) &&
		(filter.ModifiedBefore == nil || object.ModifiedAt.AsTime().Before(filter.ModifiedBefore.AsTime()))
}

// scanBucket makes a filtered scan and an aggregate of each span that ListSpans returns for the bucket.
func (o *bucketOwner) scanBucket() error {
	spanRequest, filter := &zephyrv1.ListSpansRequest{Bucket: o.bucket}, o.pickFilter()
	listed, err := listPages(o.pickService, spanRequest, &spanRequest.PageToken, service.ListSpans)
	if err != nil {
		return err
	}
	scanned := &zephyrv1.ScanResponse{}
	for _, span := range listed.Spans {
		for _, isAggregate := range []bool{false, true} {
			request := &zephyrv1.ScanRequest{Span: span, Filter: filter, Aggregate: isAggregate, MaxKeys: 1 + o.random.Int32N(4)}
			pages, err := listPages(o.pickService, request, &request.PageToken, service.Scan)
			if err != nil {
				return err
			}
			proto.Merge(scanned, pages)
		}
	}
	var expectedObjects []*zephyrv1.Object
	expectedUsage, actualUsage := map[string][2]uint64{}, map[string][2]uint64{} // The count and the bytes, by class.
	for _, key := range ownedKeys {
		if object := proto.CloneOf(o.objects[key]); object != nil && matchesFilter(object, filter) {
			class := string(object.Attributes[:min(1, len(object.Attributes))])
			object.Bucket, expectedObjects = &o.bucket, append(expectedObjects, object)
			expectedUsage[class] = [2]uint64{expectedUsage[class][0] + 1, expectedUsage[class][1] + object.Size}
		}
	}
	for _, usage := range scanned.Usage {
		class := string(usage.AttributeClass)
		actualUsage[class] = [2]uint64{actualUsage[class][0] + usage.ObjectCount, actualUsage[class][1] + usage.TotalBytes}
	}
	if !slices.EqualFunc(scanned.Objects, expectedObjects, func(a, b *zephyrv1.Object) bool { return proto.Equal(a, b) }) || !maps.Equal(actualUsage, expectedUsage) {
		return o.newViolation(promiseScans, "the scans of %v with the filter %v have returned %v, expected %v", listed.Spans, filter, scanned, expectedObjects)
	}
	return nil
}

// consumeChanges requires exactly the unacknowledged changes, and acknowledges the oldest ones of each key.
func (o *bucketOwner) consumeChanges() error {
	request := &zephyrv1.ListChangesRequest{Bucket: o.bucket, MaxEntries: 1 + o.random.Int32N(8)}
	listed, err := listPages(o.pickService, request, &request.PageToken, service.ListChanges)
	if err != nil {
		return err
	}
	var expected []*zephyrv1.Change
	for _, key := range ownedKeys {
		expected = append(expected, o.changes[key]...)
	}
	if !slices.EqualFunc(listed.Changes, expected, func(a, b *zephyrv1.Change) bool {
		return a.ChangeLabel == b.ChangeLabel && proto.Equal(a.Object, b.Object) && proto.Equal(a.Previous, b.Previous)
	}) {
		return o.newViolation(promiseNoLostChange, "the changes are %v, expected %v", listed.Changes, expected)
	}
	acknowledgement, isKept := &zephyrv1.AckChangesRequest{}, map[string]bool{}
	for _, change := range listed.Changes {
		if isKept[change.Key] = isKept[change.Key] || o.random.IntN(4) == 0; !isKept[change.Key] {
			acknowledgement.Entries = append(acknowledgement.Entries, &zephyrv1.ObjectRevision{Bucket: o.bucket, Key: change.Key, Revision: change.Revision})
			o.changes[change.Key] = o.changes[change.Key][1:]
		}
	}
	_, err = repeatCall(o.pickService, acknowledgement, service.AckChanges)
	return err
}

// describeRetention returns whether an unacknowledged change refers to the bytes of entry, and whether one may withhold it.
func (o *bucketOwner) describeRetention(entry *zephyrv1.Object) (isReferenced, mayBeWithheld bool) {
	for _, change := range o.changes[entry.Key] {
		for _, object := range []*zephyrv1.Object{change.Object, change.Previous} {
			isReferenced = isReferenced || bytes.Equal(object.GetLocation(), entry.Location)
			mayBeWithheld = mayBeWithheld || object != nil && object.Revision <= cmp.Or(entry.Revision, math.MaxUint64)
		}
	}
	return isReferenced, mayBeWithheld
}

// collectGarbage checks the garbage queue against the model and the changes, and acknowledges what it lists.
func (o *bucketOwner) collectGarbage() error {
	request := &zephyrv1.ListGarbageRequest{Bucket: o.bucket, MaxEntries: 1 + o.random.Int32N(8)}
	if o.random.IntN(8) == 0 {
		request.MinAge = durationpb.New(readClock() + time.Hour)
	}
	listed, err := listPages(o.pickService, request, &request.PageToken, service.ListGarbage)
	if err != nil {
		return err
	}
	acknowledgement := &zephyrv1.AckGarbageRequest{}
	for _, entry := range listed.Entries {
		expected := o.garbage[string(entry.Object.Location)]
		if expected == nil || request.MinAge != nil || expected.Key != entry.Object.Key || expected.Revision != 0 && expected.Revision != entry.Object.Version {
			return o.newViolation(promiseNoLiveEntry, "%v has listed %v, expected %v", request, entry, expected)
		}
		if isReferenced, _ := o.describeRetention(expected); isReferenced {
			return o.newViolation(promiseRetainedBytes, "the garbage has %v, to which a change refers", entry)
		}
		delete(o.garbage, string(entry.Object.Location))
		acknowledgement.Entries = append(acknowledgement.Entries, &zephyrv1.ObjectVersion{Bucket: o.bucket, Key: entry.Object.Key, Version: entry.Object.Version})
	}
	for _, unlisted := range o.garbage {
		if _, mayBeWithheld := o.describeRetention(unlisted); !mayBeWithheld && request.MinAge == nil {
			return o.newViolation(promiseNoLeak, "the garbage lacks %v", unlisted)
		}
	}
	_, err = repeatCall(o.pickService, acknowledgement, service.AckGarbage)
	return err
}
