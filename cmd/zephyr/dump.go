package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	tablefile "github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

func newDumpCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "dump PATH", Short: "Check and print a file of a stopped node", Args: cobra.ExactArgs(1),
		Long: `Check and print a file of a stopped node, without changing it.

PATH is an IDENTITY file, a segment of the Raft log, a table file, or a store's state directory,
which includes its manifest. The output is for people, and may change.`,
	}
	printsRecords := command.Flags().Bool("records", false, "also print the keys and values of a table file or a state directory")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		d := dumper{output: bufio.NewWriter(command.OutOrStdout()), printsRecords: *printsRecords}
		return errors.Join(d.dumpPath(arguments[0]), d.output.Flush())
	}
	return command
}

type dumper struct {
	output        *bufio.Writer
	printsRecords bool
}

func (d dumper) dumpPath(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	name := filepath.Base(path)
	_, isTable := tablefile.ParseName(name)
	switch {
	case info.IsDir():
		return d.dumpState(path)
	case name == member.IdentityFileName:
		return dumpIdentity(d.output, path)
	case raftlog.IsSegmentName(name):
		return raftlog.Dump(d.output, vfs.Default, path)
	case isTable:
		return tablefile.Dump(d.output, vfs.Default, path, d.printRecord)
	default:
		return usageError{fmt.Errorf("%s is not an IDENTITY file, a log segment, a table file or a state directory", path)}
	}
}

func dumpIdentity(output io.Writer, path string) error {
	identity, err := member.ReadIdentity(vfs.Default, path)
	if err == nil {
		_, err = fmt.Fprintln(output, protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Format(identity))
	}
	return err
}

// dumpState prints the manifest and the ranges, and then reads every record. It also verifies each table
// file, because a scan reads no filter and no page that newer records hide.
func (d dumper) dumpState(directory string) (err error) {
	tableNames, err := lsm.DumpManifest(d.output, vfs.Default, directory)
	if err != nil {
		return err
	}
	options := storage.Options{FS: vfs.Default, Directory: directory, IsReadOnly: true}
	summary, err := apply.ReadSummary(lsm.Open, options)
	if err != nil {
		return err
	}
	engine, err := lsm.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	fmt.Fprintf(d.output, "checkpoint %016x, generation %d, %d tombstones\n", summary.CheckpointID, summary.Generation, len(summary.Tombstones))
	for _, state := range summary.Ranges {
		fmt.Fprintln(d.output, "range", protojson.MarshalOptions{UseProtoNames: true}.Format(state))
	}
	view, err := engine.NewView(storage.AllKeys)
	if err != nil {
		return err
	}
	defer view.Close()
	var recordCount int
	keyspaceCounts := make([]int, len(keys.Keyspaces))
	var printErr error
	err = storage.VisitSpan(view, storage.AllKeys, func(key, value []byte) bool {
		recordCount++
		if string(key) >= keys.UserStart {
			keyspaceCounts[keys.FindKeyspace(key).GetIndex()]++
		}
		printErr = d.printRecord(key, value, false)
		return printErr == nil
	})
	for index, keyspace := range keys.Keyspaces {
		fmt.Fprintf(d.output, "keyspace %s: %d\n", keyspace.Name, keyspaceCounts[index])
	}
	fmt.Fprintf(d.output, "%d records\n", recordCount)
	for _, name := range tableNames {
		err = errors.Join(err, tablefile.Dump(io.Discard, vfs.Default, filepath.Join(directory, name), nil))
	}
	return errors.Join(err, printErr)
}

func (d dumper) printRecord(key, value []byte, isDelete bool) (err error) {
	switch {
	case !d.printsRecords:
	case isDelete:
		_, err = fmt.Fprintf(d.output, "  %q deleted\n", key)
	default:
		_, err = fmt.Fprintf(d.output, "  %q %x\n", key, value)
	}
	return err
}
