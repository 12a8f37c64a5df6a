package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// conditionFlags are the flags of the conditions that all writes have.
type conditionFlags struct {
	flags             *pflag.FlagSet
	version, revision *uint64
	checksum          *[]byte
	location          *string
}

func addConditionFlags(command *cobra.Command, ifExists *bool) conditionFlags {
	flags := command.Flags()
	flags.BoolVar(ifExists, "if-exists", false, "write only if the object exists")
	f := conditionFlags{
		flags:    flags,
		version:  flags.Uint64("if-version", 0, "write only if the object has this `VERSION`"),
		revision: flags.Uint64("if-revision", 0, "write only if the object has this `REVISION`"),
		checksum: flags.BytesHex("if-checksum", nil, "write only if the object has this checksum, in `HEX`"),
		location: flags.String("if-location", "", "write only if the object has this `LOCATION`"),
	}
	rejectRepetition(command, "if-exists", "if-version", "if-revision", "if-checksum", "if-location")
	return f
}

// getExpectedFields returns nil for each flag that is not set.
func (f conditionFlags) getExpectedFields() (ifVersion, ifRevision *uint64, ifChecksum, ifLocation []byte) {
	return getOptionalNumber(f.flags, "if-version", f.version), getOptionalNumber(f.flags, "if-revision", f.revision),
		getOptionalBytes(f.flags, "if-checksum", string(*f.checksum)), getOptionalBytes(f.flags, "if-location", *f.location)
}

// getOptionalNumber returns value if the flag with name is set, and otherwise nil.
func getOptionalNumber(flags *pflag.FlagSet, name string, value *uint64) *uint64 {
	if !flags.Changed(name) {
		return nil
	}
	return value
}

// getOptionalBytes returns nil only if the flag with name is not set.
func getOptionalBytes(flags *pflag.FlagSet, name, value string) []byte {
	if !flags.Changed(name) {
		return nil
	}
	return append([]byte{}, value...)
}
