package importer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// maxLineBytes is above the longest valid line, in which an escape takes 6 bytes for one.
	maxLineBytes  = 256 << 10
	linesPerBatch = 1024
)

// record is one parsed line: its storage key with a length, the index of its input and its line
// number as varints, and an encoded zephyr.v1.ImportedObject.
type record []byte

func (r record) getKey() []byte {
	key, _ := protowire.ConsumeBytes(r)
	return key
}

func (r record) decode() (inputIndex, lineNumber uint64, object []byte) {
	_, keyBytes := protowire.ConsumeBytes(r)
	inputIndex, indexBytes := binary.Uvarint(r[keyBytes:])
	lineNumber, numberBytes := binary.Uvarint(r[keyBytes+indexBytes:])
	return inputIndex, lineNumber, r[keyBytes+indexBytes+numberBytes:]
}

func (r record) formatOrigin(inputs []Input) string {
	inputIndex, lineNumber, _ := r.decode()
	return fmt.Sprintf("%s, line %d", inputs[inputIndex].Name, lineNumber)
}

func parseLine(line []byte, inputIndex, lineNumber int) (record, error) {
	object := &zephyrv1.ImportedObject{}
	if err := protojson.Unmarshal(line, object); err != nil {
		return nil, err
	}
	if err := keys.ValidateImported(object); err != nil {
		return nil, err
	}
	encoded, err := object.MarshalVT()
	key := keys.Encode(object.Bucket, object.Key)
	parsed := protowire.AppendBytes(make([]byte, 0, len(key)+len(encoded)+2*binary.MaxVarintLen32), key)
	return append(binary.AppendUvarint(binary.AppendUvarint(parsed, uint64(inputIndex)), uint64(lineNumber)), encoded...), err
}

// parseInputs sends the records of inputs in any order. It skips byte order marks and blank lines.
func parseInputs(ctx context.Context, inputs []Input, records chan<- record, count *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	parseBatch := func(inputIndex, firstLineNumber int, lines [][]byte) error {
		for offset, line := range lines {
			if len(line) == 0 {
				continue
			}
			parsed, err := parseLine(line, inputIndex, firstLineNumber+offset)
			if err != nil {
				return fmt.Errorf("%s, line %d: %w", inputs[inputIndex].Name, firstLineNumber+offset, err)
			}
			select {
			case records <- parsed:
				count.Add(1)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	for inputIndex, input := range inputs {
		scanner := bufio.NewScanner(transform.NewReader(input.Reader, unicode.BOMOverride(transform.Nop)))
		scanner.Buffer(make([]byte, maxLineBytes), maxLineBytes)
		lineNumber := 1
		for isFull := true; isFull && ctx.Err() == nil; {
			firstLineNumber, lines := lineNumber, make([][]byte, 0, linesPerBatch)
			for ; len(lines) < linesPerBatch && scanner.Scan(); lineNumber++ {
				lines = append(lines, bytes.Clone(bytes.TrimSpace(scanner.Bytes())))
			}
			isFull = len(lines) == linesPerBatch
			group.Go(func() error { return parseBatch(inputIndex, firstLineNumber, lines) })
		}
		err := scanner.Err()
		if errors.Is(err, bufio.ErrTooLong) {
			err = fmt.Errorf("the line has more than %d bytes; expected one JSON object per line", maxLineBytes)
		}
		if err != nil {
			group.Go(func() error { return fmt.Errorf("%s, line %d: %w", input.Name, lineNumber, err) })
			break
		}
	}
	return group.Wait()
}
