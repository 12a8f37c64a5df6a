package raftlog

import (
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/base/fields"
)

// recordLayouts names each record and its varint fields. The entries of an append follow those.
var recordLayouts = map[recordType]string{
	recordHardState:       "hard_state range replica term vote commit",
	recordAppend:          "append range replica first_index count",
	recordReset:           "reset range replica position",
	recordRebase:          "rebase range replica position",
	recordPeerPosition:    "peer_position store boot_epoch sequence",
	recordRangeIDEpoch:    "range_id_epoch counter",
	recordBootEpoch:       "boot_epoch epoch first_sequence",
	recordStateGeneration: "state_generation generation",
	recordPositionHolders: "position_holders",
	recordPadding:         "padding",
}

// IsSegmentName reports whether name is that of a segment, which may have been released.
func IsSegmentName(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment
}

func parseSegmentName(name string) (id segmentID, isSegment bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &id.number, &id.salt, new(int))
	return id, err == nil && id.getFileName() == strings.TrimSuffix(name, freeSuffix)
}

// Dump describes the frames and records of the segment at path, which it does not change. It returns
// ErrCorrupt if a valid frame follows an invalid one.
func Dump(output io.Writer, fs vfs.FS, path string) error {
	id, isSegment := parseSegmentName(fs.PathBase(path))
	if !isSegment {
		return fmt.Errorf("%s does not have the name of a segment", path)
	}
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	reader := &segmentReader{id: id, file: file, fileBytes: info.Size()}
	for {
		offset := reader.offset
		next, isValid, err := reader.readNextFrame()
		if err != nil {
			return err
		}
		if !isValid {
			break
		}
		fmt.Fprintf(output, "frame %d at offset %d: %d bytes\n", next.sequence, offset, len(next.payload))
		if err := dumpRecords(output, next.payload); err != nil {
			return err
		}
	}
	if hasLaterFrame, err := reader.containsLaterFrame(); err != nil || !hasLaterFrame {
		return err
	}
	return fmt.Errorf("%w: %s has an invalid frame at offset %d, and a valid one after it", ErrCorrupt, path, reader.offset)
}

func dumpRecords(output io.Writer, records []byte) error {
	d := &fields.Reader{Remaining: records}
	for len(d.Remaining) > 0 {
		recordType := recordType(d.ReadVarint())
		layout := strings.Fields(recordLayouts[recordType])
		if len(layout) == 0 {
			return fmt.Errorf("unknown record type %d", recordType)
		}
		var lastField uint64
		fmt.Fprint(output, "  ", layout[0])
		for _, name := range layout[1:] {
			lastField = d.ReadVarint()
			fmt.Fprintf(output, " %s=%d", name, lastField)
		}
		if recordType == recordPadding {
			d.Remaining = nil
		}
		if recordType == recordPositionHolders {
			holders := readPositionHolders(d)
			fmt.Fprintf(output, " current=%v previous=%v", holders.Current, holders.Previous)
		}
		fmt.Fprintln(output)
		for index := uint64(0); recordType == recordAppend && index < lastField && d.Err == nil; index++ {
			fmt.Fprintf(output, "    entry term=%d type=%d bytes=%d\n", d.ReadVarint(), d.ReadVarint(), len(d.CopyBytes()))
		}
	}
	return d.Err
}
