package apply

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"
)

// UploadLabel identifies an upload, and the only state of a range in which it can be installed.
type UploadLabel struct{ ID, RangeID, Generation uint64 }

// Upload is the files that an importer stages for a later entry. It belongs to one goroutine at a time.
type Upload struct {
	UploadLabel
	set       *uploadSet
	ingestion storage.Ingestion
	span      storage.Span
}

// uploadSet has the uploads that are durable and have been neither installed nor deleted.
type uploadSet struct {
	mutex   sync.Mutex
	uploads []*Upload
}

func (s *uploadSet) add(u *Upload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u.span, s.uploads = u.ingestion.GetSpan(), append(s.uploads, u)
}

func (m *StateMachine) loadUploads() {
	for _, persisted := range m.engine.TakePersistedIngestions() {
		u := &Upload{set: &m.uploads, ingestion: persisted.Ingestion}
		_, _ = binary.Decode(persisted.Label, binary.BigEndian, &u.UploadLabel) // An upload without a range is deleted.
		m.uploads.add(u)
	}
}

// NewUpload starts to stage keys within spans.
func (m *StateMachine) NewUpload(label UploadLabel, spans []storage.Span) *Upload {
	return &Upload{UploadLabel: label, set: &m.uploads, ingestion: m.engine.NewIngestion(spans...)}
}

// ListUploads returns the finished uploads, including those from before the last boot. It does not block.
func (m *StateMachine) ListUploads() []*Upload {
	m.uploads.mutex.Lock()
	defer m.uploads.mutex.Unlock()
	return slices.Clone(m.uploads.uploads)
}

// FindUpload returns the finished upload with id, or nil. It does not block.
func (m *StateMachine) FindUpload(id uint64) *Upload {
	for _, u := range m.ListUploads() {
		if u.ID == id {
			return u
		}
	}
	return nil
}

// AddChunk writes the pages of a chunk. After an error, only Delete may follow.
func (u *Upload) AddChunk(chunk []byte) error { return u.ingestion.AddChunk(chunk) }

// Finish makes the upload durable, and available to an entry.
func (u *Upload) Finish() error {
	label, err := binary.Append(nil, binary.BigEndian, u.UploadLabel)
	if err != nil {
		return err
	}
	if err := u.ingestion.Finish(); err != nil {
		return err
	}
	if err := u.ingestion.Persist(label); err != nil {
		return err
	}
	u.set.add(u)
	return nil
}

// GetKeyBounds returns the first and the last key of a finished upload.
func (u *Upload) GetKeyBounds() (firstKey, lastKey []byte) {
	return u.span.Start, u.span.End[:len(u.span.End)-1]
}

// Delete deletes the files, unless they have been installed.
func (u *Upload) Delete() {
	u.set.mutex.Lock()
	u.set.uploads = slices.DeleteFunc(u.set.uploads, func(other *Upload) bool { return other == u })
	u.set.mutex.Unlock()
	u.ingestion.Abort()
}
