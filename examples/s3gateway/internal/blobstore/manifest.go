package blobstore

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
)

// manifestName is the file that lists the parts of a blob. It is created last and removed first. It has the
// part count in 4 bytes, the size of each part in 8 bytes, both little-endian, and then a line with the
// checksum of each part.
const manifestName = "manifest"

// Part is a section of a blob that Concatenate has created.
type Part struct {
	Size uint64
	// Checksum is the caller's text, without a newline. It may be empty.
	Checksum string
}

func getPartPath(blobPath string, index int) string {
	return filepath.Join(blobPath, strconv.Itoa(index))
}

func encodeManifest(parts []Part) []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, uint32(len(parts)))
	for _, part := range parts {
		encoded = binary.LittleEndian.AppendUint64(encoded, part.Size)
	}
	for _, part := range parts {
		encoded = append(append(encoded, part.Checksum...), '\n')
	}
	return encoded
}

func decodeManifest(encoded []byte) ([]Part, error) {
	const countBytes, sizeBytes = 4, 8
	if len(encoded) < countBytes || int(binary.LittleEndian.Uint32(encoded)) > (len(encoded)-countBytes)/sizeBytes {
		return nil, fmt.Errorf("the manifest is %w: it has only %d bytes", ErrDamaged, len(encoded))
	}
	parts := make([]Part, binary.LittleEndian.Uint32(encoded))
	lines := string(encoded[countBytes+sizeBytes*len(parts):])
	for index := range parts {
		var hasLine bool
		parts[index].Size = binary.LittleEndian.Uint64(encoded[countBytes+sizeBytes*index:])
		if parts[index].Checksum, lines, hasLine = strings.Cut(lines, "\n"); !hasLine {
			return nil, fmt.Errorf("the manifest is %w: it has %d checksums, expected %d", ErrDamaged, index, len(parts))
		}
	}
	return parts, nil
}
