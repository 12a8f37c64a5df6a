package httpapi

import (
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// tryDecodeSimpleGets decodes data if message is a Get or a Batch of them, and each has just a bucket and a key,
// in any order and without escapes. protojson would be 5% of the cost of such a Get, and a third of such a Batch.
// Otherwise it leaves message as it is.
func tryDecodeSimpleGets(data []byte, message proto.Message) bool {
	r := simpleJSONReader{rest: data}
	switch message := message.(type) {
	case *zephyrv1.GetRequest:
		bucket, key := r.readGet()
		if r.isComplete() {
			message.Bucket, message.Key = string(bucket), string(key)
		}
	case *zephyrv1.BatchRequest:
		operations := r.readBatch()
		if r.isComplete() {
			message.Operations = operations
		}
	default:
		return false
	}
	return r.isComplete()
}

type simpleJSONReader struct {
	rest      []byte
	hasFailed bool
}

func (r *simpleJSONReader) isComplete() bool { return r.trySkip("") && len(r.rest) == 0 }

// trySkip skips white space, and then token if that follows.
func (r *simpleJSONReader) trySkip(token string) bool {
	for len(r.rest) > 0 && (r.rest[0] == ' ' || r.rest[0] == '\n' || r.rest[0] == '\t' || r.rest[0] == '\r') {
		r.rest = r.rest[1:]
	}
	if r.hasFailed || len(r.rest) < len(token) || string(r.rest[:len(token)]) != token {
		return false
	}
	r.rest = r.rest[len(token):]
	return true
}

func (r *simpleJSONReader) skipTokens(tokens ...string) {
	for _, token := range tokens {
		r.hasFailed = !r.trySkip(token)
	}
}

// readValue reads a colon and a string.
func (r *simpleJSONReader) readValue() []byte {
	r.skipTokens(":", `"`)
	length := findEscapeIndex(r.rest)
	value := r.rest[:length]
	r.hasFailed = r.hasFailed || length == len(r.rest) || r.rest[length] != '"' || !utf8.Valid(value)
	r.rest = r.rest[min(length+1, len(r.rest)):]
	return value
}

func (r *simpleJSONReader) readGet() (bucket, key []byte) {
	if r.skipTokens("{"); r.trySkip(`"key"`) {
		key = r.readValue()
		r.skipTokens(",", `"bucket"`)
		bucket = r.readValue()
	} else {
		r.skipTokens(`"bucket"`)
		bucket = r.readValue()
		r.skipTokens(",", `"key"`)
		key = r.readValue()
	}
	r.skipTokens("}")
	return bucket, key
}

func (r *simpleJSONReader) readBatch() (operations []*zephyrv1.BatchOperation) {
	r.skipTokens("{", `"operations"`, ":", "[")
	for hasNext := true; hasNext; hasNext = r.trySkip(",") {
		r.skipTokens("{", `"get"`, ":")
		bucket, key := r.readGet()
		r.skipTokens("}")
		allocation := &struct {
			operation zephyrv1.BatchOperation
			body      zephyrv1.BatchOperation_Get
			get       zephyrv1.GetRequest
		}{get: zephyrv1.GetRequest{Bucket: string(bucket), Key: string(key)}}
		allocation.operation.Request, allocation.body.Get = &allocation.body, &allocation.get
		operations = append(operations, &allocation.operation)
	}
	r.skipTokens("]", "}")
	return operations
}
