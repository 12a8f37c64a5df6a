// Package method is the table of the calls of zephyr.v1.MetadataService. The frame policy, the decoder,
// the cache, the HTTP API, the proxy and the client read from it what differs between calls.
package method

import (
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
)

// MaxCount is an upper bound of len(All), for arrays that [Method.Index] indexes.
const MaxCount = 24

// Kind says how a call is executed, and so how it is batched, retried and answered.
type Kind uint8

const (
	// KindLookup reads one key.
	KindLookup Kind = iota
	// KindPage reads one page of a span.
	KindPage
	// KindWrite passes through the log. An attempt without a definite reply may have been applied.
	KindWrite
)

// Properties are the attributes of a call that do not depend on its request.
type Properties struct {
	Kind  Kind
	Class admission.Class
	// MinVersion is the lowest cluster version at which the call is served.
	MinVersion clusterversion.Version
	// IsQueueCall marks the calls of a queue's consumer, which the request rates in a status leave out.
	IsQueueCall bool
}

// Target is what a request addresses. Its strings alias the request, and need not be valid.
type Target struct {
	// Account is empty if it defaults to Bucket.
	Account string
	// Bucket and Key name the first key that the request concerns, by which a client routes it.
	Bucket, Key string
}

// WriteIdentity points to the fields of a request by which a store recognizes its retries.
type WriteIdentity struct {
	RequestID   *string
	FirstSentAt **timestamppb.Timestamp
}

// Method is one row of the table. Its functions take a message for which [Find] returns it.
type Method struct {
	Properties
	// Index is the index in All.
	Index int
	// Name and Field identify the request in wire.Message. Name is also the label in metrics.
	Name  string
	Field protowire.Number

	// Validate returns an error that names the first invalid or unknown field of the request.
	Validate     func(*wire.Message) error
	GetTarget    func(*wire.Message) Target
	IsBackground func(*wire.Message) bool
	// GetMinVersion returns the lowest cluster version that has the call and all fields that the request sets.
	GetMinVersion func(*wire.Message) clusterversion.Version
	// EstimateReplyBytes returns the memory that a cache may use to answer the request.
	EstimateReplyBytes func(*wire.Message) int
	// Reset empties the request for reuse. If it is not nil, the cache must not retain the request.
	Reset func(*wire.Message)
	// GetWriteIdentity is nil unless the retries of the request must be deduplicated.
	GetWriteIdentity func(*wire.Message) WriteIdentity

	bodyType reflect.Type
}

// Typed is a Method together with the type of its request.
type Typed[Request any] struct {
	*Method
	Wrap   func(*Request) *wire.Message
	Unwrap func(*wire.Message) *Request
	// GetRequestTarget is Method.GetTarget without a message.
	GetRequestTarget func(*Request) Target
}

// All lists the methods in the order of their definition.
var All []*Method

// Find returns the method whose request is the body of message, or nil.
func Find(message *wire.Message) *Method {
	// Each comparison is one of two pointers, and the frequent methods come first. A map would be slower.
	bodyType := reflect.TypeOf(message.Body)
	for _, m := range All {
		if m.bodyType == bodyType {
			return m
		}
	}
	return nil
}

var typedByRequest = map[reflect.Type]any{}

// FindTyped returns the method of Request. It panics if there is none.
func FindTyped[Request any]() Typed[Request] {
	return typedByRequest[reflect.TypeFor[Request]()].(Typed[Request])
}

// definition is the typed form of a Method. Only reset, hasVersion5Field, hasVersion6Field and getWriteIdentity may be nil.
type definition[Request any] struct {
	Properties
	wrap               func(*Request) *wire.Message
	unwrap             func(*wire.Message) *Request
	validate           func(*Request) error
	getTarget          func(*Request) Target
	hasVersion5Field   func(*Request) bool
	hasVersion6Field   func(*Request) bool
	estimateReplyBytes func(*Request) int
	reset              func(*Request)
	getWriteIdentity   func(*Request) WriteIdentity
}

type requestPointer[Request any] interface {
	*Request
	knownfields.Checker
	GetIsBackground() bool
}

// define adds a method to All.
func define[Request any, Pointer requestPointer[Request]](d definition[Request]) Typed[Request] {
	sample := d.wrap(new(Request))
	reflected := sample.ProtoReflect()
	field := reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body"))
	m := &Method{
		Properties: d.Properties, Index: len(All), Name: string(field.Name()), Field: field.Number(), bodyType: reflect.TypeOf(sample.Body),
		Validate: func(message *wire.Message) error {
			request := d.unwrap(message)
			if err := Pointer(request).CheckKnownFields(); err != nil {
				return err
			}
			return d.validate(request)
		},
		GetMinVersion: func(message *wire.Message) clusterversion.Version {
			switch request := d.unwrap(message); {
			case d.hasVersion6Field != nil && d.hasVersion6Field(request):
				return clusterversion.V6
			case Pointer(request).GetIsBackground() || d.hasVersion5Field != nil && d.hasVersion5Field(request):
				return max(d.MinVersion, clusterversion.V5)
			default:
				return d.MinVersion
			}
		},
		IsBackground:       func(message *wire.Message) bool { return Pointer(d.unwrap(message)).GetIsBackground() },
		GetTarget:          func(message *wire.Message) Target { return d.getTarget(d.unwrap(message)) },
		EstimateReplyBytes: func(message *wire.Message) int { return d.estimateReplyBytes(d.unwrap(message)) },
	}
	if d.reset != nil {
		m.Reset = func(message *wire.Message) { d.reset(d.unwrap(message)) }
	}
	if d.getWriteIdentity != nil {
		m.GetWriteIdentity = func(message *wire.Message) WriteIdentity { return d.getWriteIdentity(d.unwrap(message)) }
	}
	All = append(All, m)
	typed := Typed[Request]{m, d.wrap, d.unwrap, d.getTarget}
	typedByRequest[reflect.TypeFor[Request]()] = typed
	return typed
}
