package httpapi

import (
	"bytes"
	"hash/maphash"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// typicalOperationBytes is the size of one operation in a Batch, which is not counted before its admission.
const typicalOperationBytes, maxBatchCost = 64, 256

// demand is what a call needs, as far as its encoded request shows. A wrong estimate affects only the order of calls.
type demand struct {
	work                       admission.Work
	waitingBytes, runningBytes int
	// replyBytes is the part of runningBytes for the reply, which the gate reserves. It also reserves inputBytes.
	replyBytes, inputBytes int
	// lease is where the call reserves runningBytes. It is nil if that does not limit the call.
	lease *budget.Lease
	// operationBytes is the part of runningBytes that is for the operations of a Batch, and 0 for other calls.
	operationBytes int
	// operationCount is the number of those operations, once the Batch has been decoded.
	operationCount int
	// hasSeveralAccounts is set for a Batch whose operations may not all have the account of work.
	hasSeveralAccounts bool
	// ownsConnection is set for a call over HTTP/1.1. It holds most of its memory already, and the queue does not bound that.
	// So it never waits for more, or the waiting calls of many connections would keep each other from starting.
	ownsConnection bool
}

// getFlowKey tells the accounts and kinds of calls apart.
func (d *demand) getFlowKey() uint32 { return d.work.Account + d.work.Lane }

// assignFlow makes a Batch of several accounts wait for its decoding in a flow of conn. Its operations then pass the gate in the
// flows of their own accounts. So do those of a batch that has shown only a prefix, which waits apart from its account's other calls.
func (d *demand) assignFlow(conn *connection, isWholeRequest bool) {
	if d.operationBytes > 0 && (d.hasSeveralAccounts || !isWholeRequest) {
		if d.work.Account++; d.hasSeveralAccounts {
			d.work.Account = conn.getAccount()
		}
		d.hasSeveralAccounts = true
		d.runningBytes, d.operationBytes = d.runningBytes-d.operationBytes, 0
	}
}

// getAccount returns the account of the work on c whose own is not known.
func (c *connection) getAccount() uint32 { return uint32(maphash.Comparable(accountSeed, c.serial)) }

// callShape tells where the requests of one procedure have the fields of a summary. A field number of 0 matches none.
type callShape struct {
	method.Properties
	bucketField, accountField, backgroundField, limitField protowire.Number
	// operationsField is set for a Batch.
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
	// hasSeveralAccounts is set if the operations of a Batch differ from the first, whose account is in account.
	hasSeveralAccounts bool
}

func (f *summary) getAccount() []byte {
	if len(f.account) == 0 {
		return f.bucket
	}
	return f.account
}

func (f *summary) addOperation(operation *summary) {
	if account := operation.getAccount(); f.account == nil {
		f.account = account
	} else if !bytes.Equal(f.account, account) {
		f.hasSeveralAccounts = true
	}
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
	work := admission.Work{Account: hashAccount(fields.getAccount()), Lane: uint32(s.Kind), Class: s.Class, Cost: 1}
	if fields.isBackground {
		work.Class = admission.ClassBackground
	}
	replyBytes, operationBytes := keys.MaxObjectBytes, 0
	if s.Kind == method.KindPage {
		if fields.maxItems <= 0 || fields.maxItems > keys.MaxListKeys {
			fields.maxItems = keys.MaxListKeys
		}
		work.Cost, replyBytes = admission.GetPageCost(fields.maxItems), 2*keys.EstimatePageBytesOf(fields.maxItems)
	} else if s.operationsField != 0 {
		work.Cost += min(len(message)/typicalOperationBytes, maxBatchCost)
		replyBytes, operationBytes = 0, work.Cost*maxOperationBytes
	}
	work.Cost = max(work.Cost, heldBytes/admission.BytesPerCost) // The queue bounds its memory by cost.
	return demand{
		work: work, waitingBytes: heldBytes, runningBytes: requestBytes + decodedInputFactor*len(message) + replyBytes + operationBytes,
		replyBytes: replyBytes, operationBytes: operationBytes, hasSeveralAccounts: fields.hasSeveralAccounts,
	}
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
			if operation := (keys.FieldReader{Rest: reader.Data}); !f.hasSeveralAccounts && operation.ReadNext() {
				var fields summary
				fields.readProtobuf(operation.Data, operationShape)
				f.addOperation(&fields)
			}
		}
	}
}

// readJSON looks only at strings and braces, and leaves escapes as they are.
func (f *summary) readJSON(rest []byte, isBatch bool) {
	// The braces around the fields of a request, and around those of an operation in a Batch.
	const requestDepth, operationDepth = 1, 3
	var name []byte
	var operation summary
	target, targetDepth := f, requestDepth
	if isBatch {
		target, targetDepth = &operation, operationDepth
	}
	for depth := 0; len(rest) > 0; {
		character := rest[0]
		rest = rest[1:]
		switch character {
		case '{':
			depth, name = depth+1, nil
		case '}':
			if depth--; isBatch && depth == requestDepth {
				f.addOperation(&operation)
				operation = summary{}
			}
		case ',':
			name = nil
		case '"':
			text := cutJSONString(rest)
			rest = rest[min(len(text)+1, len(rest)):]
			switch {
			case name == nil:
				name = text
			case depth == targetDepth && string(name) == "bucket":
				target.bucket = text
			case depth == targetDepth && string(name) == "account":
				target.account = text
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
