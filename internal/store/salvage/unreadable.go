package salvage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

const blockBytes = 4 << 10

// zeroFillingFS reads zeros for each block that fails twice with a medium error, so that checksums report it as damage.
// A store must not take a failing device for damage, but a salvage changes nothing and can be repeated.
type zeroFillingFS struct {
	vfs.FS
	hasFilledBlocks atomic.Bool
}

func (fs *zeroFillingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return zeroFillingFile{file, fs}, nil
}

type zeroFillingFile struct {
	vfs.File
	fs *zeroFillingFS
}

// Fd hides the descriptor, whose reads would bypass ReadAt.
func (zeroFillingFile) Fd() uintptr { return vfs.InvalidFd }

func (f zeroFillingFile) ReadAt(data []byte, offset int64) (int, error) {
	if readBytes, err := f.File.ReadAt(data, offset); !diskerror.IsMediumError(err) {
		return readBytes, err
	}
	for start := 0; start < len(data); start += blockBytes {
		block := data[start:min(start+blockBytes, len(data))]
		if readBytes, err := f.File.ReadAt(block, offset+int64(start)); diskerror.IsMediumError(err) {
			clear(block)
			f.fs.hasFilledBlocks.Store(true)
		} else if err != nil {
			return start + readBytes, err
		}
	}
	return len(data), nil
}
