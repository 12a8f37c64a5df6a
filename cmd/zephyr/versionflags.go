package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// versioningValue is the flag --versioning.
type versioningValue zephyrv1.Versioning

func (v *versioningValue) Set(text string) error {
	switch text {
	case "enabled":
		*v = versioningValue(zephyrv1.Versioning_VERSIONING_ENABLED)
	case "suspended":
		*v = versioningValue(zephyrv1.Versioning_VERSIONING_SUSPENDED)
	default:
		return errors.New("expected enabled or suspended")
	}
	return nil
}

func (v *versioningValue) String() string {
	if *v == 0 {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(zephyrv1.Versioning(*v).String(), "VERSIONING_"))
}

func (v *versioningValue) Type() string { return "string" }

// addNewVersionFlags adds the flags for the version that a put or a delete adds. Its result returns nil without --modified-at.
func addNewVersionFlags(command *cobra.Command, versioning *zephyrv1.Versioning, sourceVersion *string) (getModifiedAt func() *timestamppb.Timestamp) {
	flags := command.Flags()
	flags.Var((*versioningValue)(versioning), "versioning", "keep the key's earlier versions, as a bucket in this `STATE` does: enabled or suspended")
	flags.StringVar(sourceVersion, "source-version", "", "the new version's `ID` in the system that it is copied from")
	rejectRepetition(command, "versioning")
	return addTimeFlag(command, "modified-at", "RFC 3339 `TIME` in place of that of the write")
}

// addTimeFlag returns a function that returns nil if the flag is not set.
func addTimeFlag(command *cobra.Command, name, help string) (getTime func() *timestamppb.Timestamp) {
	value := command.Flags().Time(name, time.Time{}, []string{time.RFC3339Nano}, help)
	return func() *timestamppb.Timestamp {
		if !command.Flags().Changed(name) {
			return nil
		}
		return timestamppb.New(*value)
	}
}

// addSelectorFlags adds the flags that name an existing version. Its result returns nil for each that is not set.
func addSelectorFlags(command *cobra.Command, verb string) (getSelector func() (version *uint64, isNull bool, sourceVersion *string)) {
	flags := command.Flags()
	version, isNull := flags.Uint64("version", 0, verb+" this `VERSION`"), flags.Bool("null-version", false, verb+" the null version")
	sourceVersion := flags.String("source-version", "", verb+" the version that was written with this source `ID`")
	rejectRepetition(command, "version", "null-version", "source-version")
	return func() (*uint64, bool, *string) {
		if !flags.Changed("source-version") {
			return getOptionalNumber(flags, "version", version), *isNull, nil
		}
		return getOptionalNumber(flags, "version", version), *isNull, sourceVersion
	}
}
