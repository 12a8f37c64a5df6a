package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/base/textinput"
)

const (
	// maxLineBytes is above the longest valid line, in which an escape takes 6 bytes for one.
	maxLineBytes = 256 << 10
	// Each of up to maxParserCount goroutines sorts runs of runBytes.
	maxParserCount = 16
	runBytes       = 32 << 20
)

// block is whole lines, of which the first is at origin.
type block struct {
	origin
	lines []byte
}

// inputParser reads inputs on one goroutine, and parses and sorts their blocks on several.
type inputParser struct {
	inputs []Input
	sorted *sortedRuns
	count  *atomic.Int64
	blocks chan block
	// unusedBuffers has the memory of parsed blocks.
	unusedBuffers chan []byte

	// mutex guards the earliest bad line that has been found.
	mutex      sync.Mutex
	badLine    origin
	badLineErr error
}

// parseInputs adds the records of inputs to sorted. It skips byte order marks and blank lines, and fails
// with the first bad line.
func parseInputs(ctx context.Context, inputs []Input, sorted *sortedRuns, count *atomic.Int64) error {
	p := &inputParser{inputs: inputs, sorted: sorted, count: count, blocks: make(chan block), unusedBuffers: make(chan []byte, maxParserCount+2)}
	for range cap(p.unusedBuffers) {
		p.unusedBuffers <- make([]byte, 0, maxLineBytes)
	}
	group, ctx := errgroup.WithContext(ctx)
	for range min(runtime.GOMAXPROCS(0), maxParserCount) {
		group.Go(p.parseBlocks)
	}
	var readErr error
	for index := 0; index < len(inputs) && readErr == nil; index++ {
		readErr = p.readBlocks(ctx, index)
	}
	close(p.blocks)
	err := group.Wait()
	return cmp.Or(p.badLineErr, err, readErr)
}

func (p *inputParser) readBlocks(ctx context.Context, inputIndex int) error {
	input, err := textinput.Decode(p.inputs[inputIndex].Reader)
	if err != nil {
		return fmt.Errorf("%s: %w", p.inputs[inputIndex].Name, err)
	}
	next := origin{inputIndex: uint64(inputIndex), lineNumber: 1}
	for buffer, isLast := <-p.unusedBuffers, false; !isLast; {
		readBytes, err := io.ReadFull(input, buffer[len(buffer):cap(buffer)])
		buffer, isLast = buffer[:len(buffer)+readBytes], errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		end := bytes.LastIndexByte(buffer, '\n') + 1
		switch {
		case isLast:
			end = len(buffer)
		case err != nil:
			return fmt.Errorf("%s: %w", p.inputs[inputIndex].Name, err)
		case end == 0:
			return p.reportBadLine(next, fmt.Errorf("the line has more than %d bytes; expected one JSON object per line", maxLineBytes))
		}
		full := block{next, buffer[:end]}
		next.lineNumber += uint64(bytes.Count(full.lines, []byte{'\n'}))
		buffer = append(<-p.unusedBuffers, buffer[end:]...)
		select {
		case p.blocks <- full:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (p *inputParser) parseBlocks() (err error) {
	records, parser := make([]byte, 0, runBytes+maxLineBytes), newLineParser()
	for b := range p.blocks {
		if records, err = p.appendRecords(records, parser, b); err != nil {
			return err
		}
		if len(records) >= runBytes {
			if err := p.sorted.addRun(records); err != nil {
				return err
			}
			records = records[:0]
		}
	}
	if len(records) == 0 {
		return nil
	}
	return p.sorted.addRun(records)
}

func (p *inputParser) appendRecords(records []byte, parser *lineParser, b block) ([]byte, error) {
	defer func() { p.unusedBuffers <- b.lines[:0] }()
	var recordCount int64
	var digest inputDigest
	for line := range bytes.Lines(b.lines) {
		// Concatenated files have a byte order mark each.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(line) > 0 {
			parsed, err := parser.parseLine(line)
			if err != nil {
				return nil, p.reportBadLine(b.origin, err)
			}
			parsed.origin = origin{}
			digest.add(sha256.Sum256(parsed.appendEncoding(records[len(records):])))
			parsed.origin = b.origin
			records, recordCount = parsed.appendEncoding(records), recordCount+1
		}
		b.lineNumber++
	}
	p.count.Add(recordCount)
	p.sorted.addDigest(digest)
	return records, nil
}

// reportBadLine returns cause. Blocks are started in order and always finished, so the first bad line
// is among the reported ones.
func (p *inputParser) reportBadLine(line origin, cause error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.badLineErr == nil || cmp.Or(cmp.Compare(line.inputIndex, p.badLine.inputIndex), cmp.Compare(line.lineNumber, p.badLine.lineNumber)) < 0 {
		p.badLine, p.badLineErr = line, fmt.Errorf("%s: %w", line.format(p.inputs), cause)
	}
	return cause
}
