package salvage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/test/simulation"
)

const dataDirectory = "/data"

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func cloneImage(image *vfs.MemFS) *vfs.MemFS { return image.CrashClone(vfs.CrashCloneCfg{}) }

func listPaths(fs vfs.FS, directory string, isSelected func(name string) bool) (paths []string) {
	names, _ := fs.List(directory) // Damage may have removed it.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isSelected(name) {
			paths = append(paths, path.Join(directory, name))
		}
	}
	return paths
}

func listIncarnations(fs vfs.FS) []string {
	return listPaths(fs, dataDirectory, member.IsDataDirectoryName)
}

// listFiles returns the files in a subdirectory of each incarnation that isSelected accepts.
func listFiles(fs vfs.FS, subdirectory string, isSelected func(name string) bool) (paths []string) {
	for _, directory := range listIncarnations(fs) {
		paths = append(paths, listPaths(fs, path.Join(directory, subdirectory), isSelected)...)
	}
	return paths
}

func isTable(name string) bool   { return path.Ext(name) == ".table" || path.Ext(name) == ".sst" }
func isSegment(name string) bool { return path.Ext(name) == ".v1" }
func isManifest(name string) bool {
	return strings.HasPrefix(name, "TREE-") || strings.HasPrefix(name, "MANIFEST-")
}

func readFile(fs vfs.FS, filePath string) []byte {
	file, err := fs.Open(filePath)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // The file is in memory.
	return content
}

// givenDisk is a disk as salvage gets it.
type givenDisk struct {
	*storeImage
	fs      *vfs.MemFS
	damages []string
	// mayBeOld means that the damage may look like a log without its last writes.
	mayBeOld bool
}

// addDamage damages one random file or directory. older is an earlier image of the same store, or nil.
func (d *givenDisk) addDamage(random *rand.Rand, older *storeImage) error {
	var paths []string
	kind, isRollback := pick(random, "table", "keyspace", "keyspace", "keyspace", "manifest", "segment", "segment", "identity", "state", "log", "disk"), false
	switch kind {
	case "table":
		paths = listFiles(d.fs, "state", isTable)
	case "keyspace": // Range records, garbage records or objects.
		prefix := []byte(pick(random, "\x00a", "\x00d", "\x00t", "\x00c", keys.Garbage.Start, keys.Garbage.Start, simulation.Bucket))
		paths = slices.DeleteFunc(listFiles(d.fs, "state", isTable), func(tablePath string) bool {
			var lastKey []byte
			visitTable(d.fs, tablePath, func(key, _ []byte) { lastKey = bytes.Clone(key) })
			return !bytes.HasPrefix(lastKey, prefix)
		})
	case "manifest":
		paths = listFiles(d.fs, "state", isManifest)
	case "segment":
		paths = listFiles(d.fs, "log", isSegment)
	case "identity":
		paths = listPaths(d.fs, dataDirectory, func(name string) bool { return name == member.IdentityFileName })
	case "disk":
		paths, isRollback = []string{dataDirectory}, true
	default:
		paths, isRollback = listFiles(d.fs, ".", func(name string) bool { return name == kind }), true
	}
	if len(paths) == 0 || kind == "disk" && older == nil {
		return nil
	}
	filePath := pick(random, paths...)
	name, damage := "lose", simulation.FileDamage(simulation.LoseFile)
	if isRollback && older != nil {
		name, damage = "roll back", simulation.RollBackFile(older.image)
		if kind != "log" {
			d.storeImage = &storeImage{d.name, d.storeID, older.image, older.records}
		}
	} else if !isRollback {
		content := readFile(d.fs, filePath)
		fraction := random.Float64() * float64(len(bytes.TrimRight(content, "\x00"))) / float64(max(1, len(content)))
		switch random.IntN(4) {
		case 0:
		case 1:
			name, damage = fmt.Sprintf("truncate at %.3f", fraction), simulation.TruncateFile(fraction)
		default:
			name, damage = fmt.Sprintf("flip a bit at %.3f of", fraction), simulation.FlipBit(fraction)
		}
	}
	d.damages, d.mayBeOld = append(d.damages, name+" "+filePath), d.mayBeOld || kind == "segment" || kind == "log" || kind == "disk"
	return damage(d.fs, filePath)
}

// visitTable visits the objects of a table file of the current format, up to its first damage.
func visitTable(fs vfs.FS, tablePath string, visit func(key, value []byte)) {
	_ = table.Dump(io.Discard, fs, tablePath, func(key, value []byte, _ bool) error {
		visit(key, value)
		return nil
	})
}

// listReadableRecords returns those of the undamaged image's records that a table file still has.
func (d *givenDisk) listReadableRecords() map[string]string {
	isChanged := func(tablePath string) bool {
		return !bytes.Equal(readFile(d.fs, tablePath), readFile(d.image, tablePath))
	}
	if !slices.ContainsFunc(listFiles(d.image, "state", isTable), isChanged) {
		return d.records
	}
	records := map[string]string{}
	for _, tablePath := range listFiles(d.fs, "state", isTable) {
		visitTable(d.fs, tablePath, func(key, value []byte) {
			if d.records[string(key)] == string(value) {
				records[string(key)] = string(value)
			}
		})
	}
	return records
}

// readIntactFrames returns the payloads of all log frames whose checksums match, as raftlog/FORMAT.md describes them.
func (d *givenDisk) readIntactFrames() (payloads []byte) {
	const headerBytes = 24
	for _, segmentPath := range listFiles(d.fs, "log", isSegment) {
		var number, salt uint64
		_, _ = fmt.Sscanf(path.Base(segmentPath), "%016x-%016x", &number, &salt) // isSegment has accepted the name.
		for _, frame := range bytes.Split(readFile(d.fs, segmentPath), binary.LittleEndian.AppendUint64(nil, salt))[1:] {
			if len(frame) < headerBytes-8 {
				continue
			}
			end := headerBytes - 8 + int(binary.LittleEndian.Uint32(frame[4:]))
			if end <= len(frame) && crc32.Update(uint32(number), crc32.MakeTable(crc32.Castagnoli), frame[4:end]) == binary.LittleEndian.Uint32(frame) {
				payloads = append(payloads, frame[headerBytes-8:end]...)
			}
		}
	}
	return payloads
}
