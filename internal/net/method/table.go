package method

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// acknowledgementBytes is the write that a cache starts for each entry of an AckGarbage or AckChanges.
	acknowledgementBytes = 1 << 10
	// A map never shrinks, and the time to clear or iterate it grows with its capacity.
	maxRecycledMapLength = 8
)

// The methods, most frequent first.
var (
	Get = define(definition[zephyrv1.GetRequest]{
		Properties:         Properties{Kind: KindLookup, Class: admission.ClassForeground, MinVersion: clusterversion.V4},
		wrap:               func(r *zephyrv1.GetRequest) *wire.Message { return &wire.Message{Body: &wire.Message_Get{Get: r}} },
		unwrap:             (*wire.Message).GetGet,
		validate:           keys.ValidateGet,
		getTarget:          func(r *zephyrv1.GetRequest) Target { return Target{r.GetAccount(), r.GetBucket(), r.GetKey()} },
		estimateReplyBytes: estimateObjectBytes[zephyrv1.GetRequest],
		reset:              (*zephyrv1.GetRequest).Reset,
	})
	Put = define(definition[zephyrv1.PutRequest]{
		Properties:         Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V4},
		wrap:               func(r *zephyrv1.PutRequest) *wire.Message { return &wire.Message{Body: &wire.Message_Put{Put: r}} },
		unwrap:             (*wire.Message).GetPut,
		validate:           keys.ValidatePut,
		hasVersion5Field:   HasVersion5PutField,
		hasVersion6Field:   func(r *zephyrv1.PutRequest) bool { return r.IfLatestVersion != nil },
		getTarget:          func(r *zephyrv1.PutRequest) Target { return Target{r.GetAccount(), r.GetBucket(), r.GetKey()} },
		estimateReplyBytes: estimateObjectBytes[zephyrv1.PutRequest],
		reset:              resetPut,
		getWriteIdentity:   func(r *zephyrv1.PutRequest) WriteIdentity { return WriteIdentity{&r.RequestId, &r.FirstSentAt} },
	})
	Delete = define(definition[zephyrv1.DeleteRequest]{
		Properties: Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V4},
		wrap: func(r *zephyrv1.DeleteRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_Delete{Delete: r}}
		},
		unwrap:             (*wire.Message).GetDelete,
		validate:           keys.ValidateDelete,
		hasVersion5Field:   HasVersion5DeleteField,
		hasVersion6Field:   func(r *zephyrv1.DeleteRequest) bool { return r.IfLatestVersion != nil },
		getTarget:          func(r *zephyrv1.DeleteRequest) Target { return Target{r.GetAccount(), r.GetBucket(), r.GetKey()} },
		estimateReplyBytes: estimateObjectBytes[zephyrv1.DeleteRequest],
		reset:              (*zephyrv1.DeleteRequest).Reset,
		getWriteIdentity:   func(r *zephyrv1.DeleteRequest) WriteIdentity { return WriteIdentity{&r.RequestId, &r.FirstSentAt} },
	})
	List = define(definition[zephyrv1.ListRequest]{
		Properties: Properties{Kind: KindPage, Class: admission.ClassForeground, MinVersion: clusterversion.V4},
		wrap:       func(r *zephyrv1.ListRequest) *wire.Message { return &wire.Message{Body: &wire.Message_List{List: r}} },
		unwrap:     (*wire.Message).GetList,
		validate:   keys.ValidateList,
		getTarget: func(r *zephyrv1.ListRequest) Target {
			return Target{r.GetAccount(), r.GetBucket(), max(r.GetPrefix(), r.GetStartAfter())}
		},
		estimateReplyBytes: keys.EstimatePageBytes,
		reset:              (*zephyrv1.ListRequest).Reset,
	})
	Update = define(definition[zephyrv1.UpdateRequest]{
		Properties: Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V5},
		wrap: func(r *zephyrv1.UpdateRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_Update{Update: r}}
		},
		unwrap:             (*wire.Message).GetUpdate,
		validate:           keys.ValidateUpdate,
		getTarget:          func(r *zephyrv1.UpdateRequest) Target { return Target{r.GetAccount(), r.GetBucket(), r.GetKey()} },
		estimateReplyBytes: estimateObjectBytes[zephyrv1.UpdateRequest],
		getWriteIdentity:   func(r *zephyrv1.UpdateRequest) WriteIdentity { return WriteIdentity{&r.RequestId, &r.FirstSentAt} },
	})
	ListGarbage = define(definition[zephyrv1.ListGarbageRequest]{
		Properties: Properties{Kind: KindPage, Class: admission.ClassBackground, MinVersion: clusterversion.V4, IsQueueCall: true},
		wrap: func(r *zephyrv1.ListGarbageRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_ListGarbage{ListGarbage: r}}
		},
		unwrap:   (*wire.Message).GetListGarbage,
		validate: keys.ValidateListGarbage,
		getTarget: func(r *zephyrv1.ListGarbageRequest) Target {
			return Target{Account: r.GetAccount(), Bucket: r.GetBucket()}
		},
		estimateReplyBytes: func(*zephyrv1.ListGarbageRequest) int { return keys.MaxPageBytes },
	})
	// Acknowledgements free disk space, so they are not background work.
	AckGarbage = define(definition[zephyrv1.AckGarbageRequest]{
		Properties: Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V4, IsQueueCall: true},
		wrap: func(r *zephyrv1.AckGarbageRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: r}}
		},
		unwrap:             (*wire.Message).GetAckGarbage,
		validate:           keys.ValidateAckGarbage,
		getTarget:          func(r *zephyrv1.AckGarbageRequest) Target { return getAckTarget(r.GetAccount(), r.GetEntries()) },
		estimateReplyBytes: func(r *zephyrv1.AckGarbageRequest) int { return estimateAckBytes(len(r.GetEntries())) },
	})
	ListChanges = define(definition[zephyrv1.ListChangesRequest]{
		Properties: Properties{Kind: KindPage, Class: admission.ClassBackground, MinVersion: clusterversion.V5, IsQueueCall: true},
		wrap: func(r *zephyrv1.ListChangesRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_ListChanges{ListChanges: r}}
		},
		unwrap:   (*wire.Message).GetListChanges,
		validate: keys.ValidateListChanges,
		getTarget: func(r *zephyrv1.ListChangesRequest) Target {
			return raiseToSpan(Target{Account: r.GetAccount(), Bucket: r.GetBucket()}, r.GetSpan())
		},
		estimateReplyBytes: func(*zephyrv1.ListChangesRequest) int { return keys.MaxPageBytes },
	})
	AckChanges = define(definition[zephyrv1.AckChangesRequest]{
		Properties: Properties{Kind: KindWrite, Class: admission.ClassForeground, MinVersion: clusterversion.V5, IsQueueCall: true},
		wrap: func(r *zephyrv1.AckChangesRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_AckChanges{AckChanges: r}}
		},
		unwrap:             (*wire.Message).GetAckChanges,
		validate:           keys.ValidateAckChanges,
		getTarget:          func(r *zephyrv1.AckChangesRequest) Target { return getAckTarget(r.GetAccount(), r.GetEntries()) },
		estimateReplyBytes: func(r *zephyrv1.AckChangesRequest) int { return estimateAckBytes(len(r.GetEntries())) },
	})
	ListSpans = define(definition[zephyrv1.ListSpansRequest]{
		Properties: Properties{Kind: KindPage, Class: admission.ClassBackground, MinVersion: clusterversion.V5, IsQueueCall: true},
		wrap: func(r *zephyrv1.ListSpansRequest) *wire.Message {
			return &wire.Message{Body: &wire.Message_ListSpans{ListSpans: r}}
		},
		unwrap:   (*wire.Message).GetListSpans,
		validate: keys.ValidateListSpans,
		getTarget: func(r *zephyrv1.ListSpansRequest) Target {
			return Target{Account: r.GetAccount(), Bucket: r.GetBucket(), Key: r.GetPrefix()}
		},
		estimateReplyBytes: func(*zephyrv1.ListSpansRequest) int { return keys.MaxPageBytes },
	})
	WriteAttachments = define(writeAttachmentsDefinition)
	ListAttachments  = define(listAttachmentsDefinition)
	Scan             = define(scanDefinition)
)

func estimateObjectBytes[Request any](*Request) int { return keys.MaxObjectBytes }

// HasVersion5PutField reports whether request sets a field that version 4 lacks.
func HasVersion5PutField(request *zephyrv1.PutRequest) bool {
	return keys.HasVersion5Condition(request) || len(request.Attributes) > 0 || request.ModifiedAt != nil || request.IfLatestVersion != nil ||
		request.Versioning != zephyrv1.Versioning_VERSIONING_UNSPECIFIED || request.ChangeLabel != "" || len(request.Attachments) > 0
}

// HasVersion5DeleteField reports whether request, which is valid, sets a field that version 4 lacks.
func HasVersion5DeleteField(request *zephyrv1.DeleteRequest) bool {
	return keys.HasVersion5Condition(request) || request.IfLatestVersion != nil ||
		request.Versioning != zephyrv1.Versioning_VERSIONING_UNSPECIFIED || request.ChangeLabel != "" || len(request.Attachments) > 0
}

// resetPut keeps a small map of user_metadata for the next request.
func resetPut(request *zephyrv1.PutRequest) {
	metadata := request.UserMetadata
	if len(metadata) > maxRecycledMapLength {
		metadata = nil
	}
	clear(metadata)
	request.Reset()
	request.UserMetadata = metadata
}

// getAckTarget names the first entry. The entries of one page are in one cell, whose cache forwards any others.
func getAckTarget[Entry keys.Acknowledgement](account string, entries []Entry) Target {
	if len(entries) == 0 {
		return Target{Account: account}
	}
	return Target{Account: account, Bucket: entries[0].GetBucket(), Key: entries[0].GetKey()}
}

func estimateAckBytes(entryCount int) int {
	return keys.MaxObjectBytes + acknowledgementBytes*min(entryCount, keys.MaxListKeys)
}

// raiseToSpan returns target, or the start of span if that is higher. span may be nil.
func raiseToSpan(target Target, span *zephyrv1.KeySpan) Target {
	if bucket, key := keys.Decode(span.GetStart()); string(bucket) > target.Bucket || string(bucket) == target.Bucket && string(key) > target.Key {
		target.Bucket, target.Key = string(bucket), string(key)
	}
	return target
}
