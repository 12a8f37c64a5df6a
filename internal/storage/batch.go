package storage

// Write sets or deletes a key.
type Write struct {
	Key, Value []byte
	IsDelete   bool
}

// Batch deletes spans, and then applies writes in order.
type Batch struct {
	DeletedSpans []Span
	Writes       []Write
}

// Set adds a write, which aliases key and value. A nil value is stored as an empty one.
func (b *Batch) Set(key, value []byte) { b.Writes = append(b.Writes, Write{Key: key, Value: value}) }

// Delete adds a deletion, which aliases key.
func (b *Batch) Delete(key []byte) { b.Writes = append(b.Writes, Write{Key: key, IsDelete: true}) }
