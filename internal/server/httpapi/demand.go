package httpapi

import (
	"bytes"
	"hash/maphash"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// typicalOperationBytes is the size of one operation in a Batch, which is not counted before its admission.
const typicalOperationBytes, maxBatchCost = 64, 256

// demand is what a call needs, as far as its encoded request shows. A wrong estimate affects only the order of calls.
type demand struct {
	work                       admission.Work
	waitingBytes, runningBytes int
}

// getMemoryKey keeps an account's writes that wait for a leader from taking the memory of its reads.
func (d *demand) getMemoryKey() uint32 { return d.work.Account + d.work.Lane }

// callShape tells where the requests of one procedure have the fields of a summary. A field number of 0 matches none.
type callShape struct {
	method.Properties
	bucketField, accountField, backgroundField, limitField protowire.Number
	// operationsField is set for a Batch, which counts for the account of its first operation.
	operationsField protowire.Number
}

// callShapes has each procedure of MetadataService, by its path.
var callShapes = func() map[string]*callShape {
	service, shapes := zephyrv1.File_zephyr_v1_metadata_proto.Services().ByName("MetadataService"), map[string]*callShape{}
	for index := range service.Methods().Len() {
		procedure := service.Methods().Get(index)
		shapes["/"+string(service.FullName())+"/"+string(procedure.Name())] = newCallShape(procedure.Input())
	}
	return shapes
}()

// operationShape is that of all requests in a Batch.
var operationShape = newCallShape((*zephyrv1.GetRequest)(nil).ProtoReflect().Descriptor())

func newCallShape(request protoreflect.MessageDescriptor) *callShape {
	findField := func(name protoreflect.Name) protowire.Number {
		if field := request.Fields().ByName(name); field != nil {
			return field.Number()
		}
		return 0
	}
	return &callShape{
		Properties:  method.FindProperties(request),
		bucketField: findField("bucket"), accountField: findField("account"), backgroundField: findField("is_background"),
		limitField: max(findField("max_keys"), findField("max_entries")), operationsField: findField("operations"),
	}
}

// summary has the fields of a request that decide its admission. Its slices alias the request.
type summary struct {
	bucket, account []byte
	maxItems        int
	isBackground    bool
}

var accountSeed = maphash.MakeSeed()

// estimateDemand accepts any message, also a prefix of one. heldBytes is the memory of the call while it waits.
func (s *callShape) estimateDemand(message []byte, isJSON bool, heldBytes int) demand {
	var fields summary
	if isJSON {
		fields.readJSON(message, s.operationsField != 0)
	} else {
		fields.readProtobuf(message, s)
	}
	if len(fields.account) == 0 {
		fields.account = fields.bucket
	}
	work := admission.Work{Account: hashAccount(fields.account), Lane: uint32(s.Kind), Class: s.Class, Cost: 1}
	if fields.isBackground {
		work.Class = admission.ClassBackground
	}
	replyBytes := keys.MaxObjectBytes
	if s.Kind == method.KindPage {
		if fields.maxItems <= 0 || fields.maxItems > keys.MaxListKeys {
			fields.maxItems = keys.MaxListKeys
		}
		work.Cost, replyBytes = admission.GetPageCost(fields.maxItems), 2*keys.EstimatePageBytesOf(fields.maxItems)
	} else if s.operationsField != 0 {
		work.Cost += min(len(message)/typicalOperationBytes, maxBatchCost)
		replyBytes = work.Cost * (batchOperationBytes + keys.MaxObjectBytes)
	}
	work.Cost = max(work.Cost, heldBytes/admission.BytesPerCost) // The queue bounds its memory by cost.
	return demand{work, heldBytes, requestBytes + decodedInputFactor*len(message) + replyBytes}
}

func (f *summary) readProtobuf(message []byte, shape *callShape) {
	for reader := (keys.FieldReader{Rest: message}); reader.ReadNext(); {
		switch reader.Number {
		case shape.bucketField:
			f.bucket = reader.Data
		case shape.accountField:
			f.account = reader.Data
		case shape.backgroundField:
			f.isBackground = reader.Integer != 0
		case shape.limitField:
			f.maxItems = int(reader.Integer)
		case shape.operationsField:
			if operation := (keys.FieldReader{Rest: reader.Data}); f.bucket == nil && operation.ReadNext() {
				f.readProtobuf(operation.Data, operationShape)
			}
		}
	}
}

// readJSON looks only at strings and braces, and leaves escapes as they are.
func (f *summary) readJSON(rest []byte, isBatch bool) {
	// The braces around the fields of a request, and around those of an operation in a Batch.
	const requestDepth, operationDepth = 1, 3
	var name []byte
	for depth := 0; len(rest) > 0; {
		character := rest[0]
		rest = rest[1:]
		hasTarget := depth == requestDepth || isBatch && depth == operationDepth
		switch character {
		case '{':
			depth, name = depth+1, nil
		case '}':
			if depth--; isBatch && depth == requestDepth { // The first operation has ended.
				isBatch = false
			}
		case ',':
			name = nil
		case '"':
			text := cutJSONString(rest)
			rest = rest[min(len(text)+1, len(rest)):]
			switch {
			case name == nil:
				name = text
			case hasTarget && string(name) == "bucket":
				f.bucket = text
			case hasTarget && string(name) == "account":
				f.account = text
			}
		case 't':
			f.isBackground = f.isBackground || depth == requestDepth && (string(name) == "isBackground" || string(name) == "is_background")
		case '0', '1', '2', '3', '4', '5', '6', '7', '8', '9':
			if depth == requestDepth && bytes.HasPrefix(name, []byte("max")) {
				f.maxItems = min(10*f.maxItems+int(character-'0'), keys.MaxListKeys)
			}
		}
	}
}

// cutJSONString returns data up to the first quote that is not escaped, or all of it.
func cutJSONString(data []byte) []byte {
	for length := 0; ; length++ {
		index := bytes.IndexByte(data[length:], '"')
		if index < 0 {
			return data
		}
		length += index
		escapeCount := 0
		for escapeCount < length && data[length-1-escapeCount] == '\\' {
			escapeCount++
		}
		if escapeCount%2 == 0 {
			return data[:length]
		}
	}
}
