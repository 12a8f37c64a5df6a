package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
)

// maxAbandonedCalls is per directory. Each such call holds a thread and a copy buffer until the file system answers.
const maxAbandonedCalls = 16

var errBufferRevoked = errors.New("the caller has abandoned the call")

// abandonedCalls counts, for each directory, the calls that still run although their context has ended.
var abandonedCalls = callCounter{counts: map[Directory]int{}}

type callCounter struct {
	mutex  sync.Mutex
	counts map[Directory]int
}

// addCount returns the new count of d.
func (c *callCounter) addCount(d Directory, delta int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[d] += delta; c.counts[d] == 0 {
		delete(c.counts, d)
	}
	return c.counts[d]
}

// runCancellable returns when call does or ctx ends. A system call on a hung file system cannot be
// cancelled, so call may go on, and must not use the caller's memory directly.
func (d Directory) runCancellable(ctx context.Context, call func() error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if count := abandonedCalls.addCount(d, 0); count >= maxAbandonedCalls {
		return fmt.Errorf("the file system of %s has not answered %d earlier calls", d, count)
	}
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		abandonedCalls.addCount(d, 1)
		go func() {
			<-result //nolint:errcheck // The caller has returned.
			abandonedCalls.addCount(d, -1)
		}()
		return fmt.Errorf("wait for the file system of %s: %w", d, context.Cause(ctx))
	}
}

// revocableBuffer gives a call access to the caller's memory until revokeAccess.
type revocableBuffer struct {
	mutex  sync.Mutex
	buffer *bytes.Buffer
}

func (b *revocableBuffer) useBuffer(use func(buffer *bytes.Buffer) (int, error)) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.buffer == nil {
		return 0, errBufferRevoked
	}
	return use(b.buffer)
}

// Read implements io.Reader.
func (b *revocableBuffer) Read(data []byte) (int, error) {
	return b.useBuffer(func(buffer *bytes.Buffer) (int, error) { return buffer.Read(data) })
}

// Write implements io.Writer.
func (b *revocableBuffer) Write(data []byte) (int, error) {
	return b.useBuffer(func(buffer *bytes.Buffer) (int, error) { return buffer.Write(data) })
}

func (b *revocableBuffer) reserveBytes(byteCount int) error {
	_, err := b.useBuffer(func(buffer *bytes.Buffer) (int, error) {
		buffer.Grow(byteCount)
		return 0, nil
	})
	return err
}

// revokeAccess returns the unread content.
func (b *revocableBuffer) revokeAccess() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	content := b.buffer.Bytes()
	b.buffer = nil
	return content
}
