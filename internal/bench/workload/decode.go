package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeJSON decodes one JSON value that may follow a byte order mark. Unknown fields are errors.
func decodeJSON(data []byte, value any) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	// Unlike a Decoder, Unmarshal gives an offset also for missing and for trailing data.
	if err = json.Unmarshal(data, new(json.RawMessage)); err == nil {
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(value)
	}
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		return addPosition(err, data[:syntaxError.Offset])
	}
	if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
		return addPosition(err, data[:typeError.Offset])
	}
	return err
}

// addPosition prefixes err with the line and column of the last character of consumed.
func addPosition(err error, consumed []byte) error {
	before := consumed[:max(0, len(consumed)-1)]
	column := 1 + utf8.RuneCount(before[bytes.LastIndexByte(before, '\n')+1:])
	return fmt.Errorf("line %d, column %d: %w", 1+bytes.Count(before, []byte("\n")), column, err)
}
