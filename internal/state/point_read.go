package state

// Get returns a copy of the value of a range's key, or nil if there is none. It sees every batch
// whose Commit has returned, and may see any keys of a batch whose Commit is in progress.
func (e *Engine) Get(key []byte) ([]byte, error) {
	if value, isKnown := e.findValue(key, true); isKnown {
		return value, nil
	}
	reader, err := e.NewReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.Get(key)
}

// TryGet is like Get, but takes a few microseconds and never waits, so an event loop may call it.
// If isKnown is false, the caller must use Get.
func (e *Engine) TryGet(key []byte) (value []byte, isKnown bool) { return e.findValue(key, false) }

func (e *Engine) findValue(key []byte, mayBlock bool) (value []byte, isKnown bool) {
	// A memtable is removed only after the index has its keys.
	if value, exists := e.memTables.findValue(key); exists {
		return value, true
	}
	return e.index.Get(key, mayBlock)
}
