package backup

import (
	"encoding/binary"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// maxDecodedRatio times its size limit bounds the decoded records of a part. Every scan decodes and hashes all of them within
// one call, and pages of similar records are hundreds of times smaller.
const maxDecodedRatio = 8

// baseWriter builds the two halves of a base file.
type baseWriter struct {
	*pageWriter
	fingerprints []byte
	hasher       recordHasher
	reader       page.Reader
}

func (w *baseWriter) getSize() int { return len(w.content) + len(w.fingerprints) }

func (w *baseWriter) countRecords() uint64 { return uint64(len(w.fingerprints) / fingerprintBytes) }

// addSpan adds the first records of span, at least one, until they take maxBytes, or maxDecodedRatio times that when decoded.
// It returns the bound before the first one that it has left out, or nil.
func (w *baseWriter) addSpan(view storage.View, span storage.Span, maxBytes int) (endBound []byte, err error) {
	if span.IsEmpty() {
		return nil, nil
	}
	iterator, maxSize := view.NewIterator(span, storage.IteratorOptions{}), w.getSize()+maxBytes
	decodedBytes := 0
	for key, value := iterator.Seek(span.Start); key != nil; {
		if w.getSize() > maxSize || decodedBytes > maxDecodedRatio*maxBytes {
			endBound = EncodeRecordBound(key)
			break
		}
		recordCount := w.tryPassPage(iterator)
		if recordCount == 0 {
			w.addRecord(key, value)
			recordCount = 1
		}
		for ; recordCount > 0 && key != nil; recordCount-- {
			w.fingerprints = binary.LittleEndian.AppendUint64(w.fingerprints, w.hasher.computeFingerprint(key, value))
			decodedBytes += len(key) + len(value)
			key, value = iterator.Next()
		}
	}
	return endBound, iterator.Close()
}

// tryPassPage adds the engine's page that starts at the current record, if there is one, and returns
// its number of records. Encoding them again would cost more than all other steps of a backup.
func (w *baseWriter) tryPassPage(iterator storage.Iterator) (recordCount int) {
	if pages, hasPages := iterator.(storage.PageIterator); hasPages {
		if encoded := pages.GetPage(); encoded != nil && w.reader.Reset(encoded) == nil {
			w.addPage(encoded)
			return w.reader.Len()
		}
	}
	return 0
}

// decodeBase returns the two halves of the content of file.
func decodeBase(content []byte, file *zephyrv1.BackupFile) (pages, fingerprints []byte) {
	pageBytes := len(content) - fingerprintBytes*int(min(file.FingerprintCount, uint64(len(content)/fingerprintBytes)))
	return content[:pageBytes], content[pageBytes:]
}
