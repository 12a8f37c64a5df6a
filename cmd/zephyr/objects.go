package main

import (
	"encoding/hex"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	requestTimeout = 10 * time.Second

	accountHelp         = "unit of fair queueing (default: the bucket)"
	ifVersionHelp       = "write only if the object has this `VERSION`"
	returnPreviousHelp  = "also print the object as it was before"
	enqueuePreviousHelp = "add the replaced object to the garbage queue"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get BUCKET/KEY", Short: "Print an object's metadata", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.GetRequest{}
	command.Flags().StringVar(&request.Account, "account", "", accountHelp)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.Get, request)
		if err != nil {
			return err
		}
		return printObjects(command.OutOrStdout(), endpoint.isJSON, response, response.Object, nil)
	}
	return command
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "put BUCKET/KEY",
		Short:   "Create or replace an object's metadata",
		Example: "  zephyr put clips/a.mp4 --size 1048576 --location disk7/0042 --metadata owner=ada --if-absent",
		Args:    cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.PutRequest{}
	flags := command.Flags()
	flags.Uint64Var(&request.Size, "size", 0, "size of the object in bytes")
	flags.BytesHexVar(&request.Checksum, "checksum", nil, "checksum, in `HEX`")
	location := flags.String("location", "", "where the object's data is")
	metadata := flags.StringArray("metadata", nil, "user metadata as `NAME=VALUE`; may be repeated")
	ifVersion := flags.Uint64("if-version", 0, ifVersionHelp)
	flags.BoolVar(&request.IfAbsent, "if-absent", false, "write only if the object does not exist")
	rejectRepetition(command, "if-version", "if-absent")
	flags.BoolVar(&request.ReturnPrevious, "return-previous", false, returnPreviousHelp)
	flags.BoolVar(&request.EnqueuePrevious, "enqueue-previous", false, enqueuePreviousHelp)
	identity := addIdentityFlags(command)
	flags.StringVar(&request.Account, "account", "", accountHelp)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		request.Location, request.UserMetadata = []byte(*location), map[string]string{}
		for _, pair := range *metadata {
			name, value, hasValue := strings.Cut(pair, "=")
			if !hasValue {
				return newUsageError("--metadata is %q, expected NAME=VALUE", pair)
			}
			if _, isRepeated := request.UserMetadata[name]; isRepeated {
				return newUsageError("--metadata has the name %q more than once", name)
			}
			request.UserMetadata[name] = value
		}
		if flags.Changed("if-version") {
			request.IfVersion = ifVersion
		}
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		if err := keys.ValidatePut(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.Put, request)
		if err != nil {
			return err
		}
		return printObjects(command.OutOrStdout(), endpoint.isJSON, response, response.Object, response.Previous)
	}
	return command
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete BUCKET/KEY", Short: "Delete an object's metadata", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.DeleteRequest{}
	flags := command.Flags()
	ifVersion := flags.Uint64("if-version", 0, ifVersionHelp)
	rejectRepetition(command, "if-version")
	flags.BoolVar(&request.ReturnPrevious, "return-previous", false, returnPreviousHelp)
	flags.BoolVar(&request.EnqueuePrevious, "enqueue-previous", false, enqueuePreviousHelp)
	identity := addIdentityFlags(command)
	flags.StringVar(&request.Account, "account", "", accountHelp)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		if flags.Changed("if-version") {
			request.IfVersion = ifVersion
		}
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		if err := keys.ValidateDelete(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.Delete, request)
		if err != nil {
			return err
		}
		return printObjects(command.OutOrStdout(), endpoint.isJSON, response, nil, response.Previous)
	}
	return command
}

// printObjects prints response as JSON, or else the objects in it, which may be nil.
func printObjects(writer io.Writer, isJSON bool, response proto.Message, current, previous *zephyrv1.Object) error {
	if isJSON {
		return printJSON(writer, response)
	}
	rows := newTable(writer)
	addObjectRows(rows, "", current)
	addObjectRows(rows, "previous.", previous)
	return rows.Flush()
}

func addObjectRows(rows table, prefix string, object *zephyrv1.Object) {
	if object == nil {
		return
	}
	rows.addRow(prefix+"key", object.Key)
	rows.addRow(prefix+"version", object.Version)
	rows.addRow(prefix+"size", object.Size)
	rows.addRow(prefix+"modified_at", formatModificationTime(object))
	if len(object.Checksum) > 0 {
		rows.addRow(prefix+"checksum", hex.EncodeToString(object.Checksum))
	}
	if len(object.Location) > 0 {
		rows.addRow(prefix+"location", string(object.Location))
	}
	for _, name := range slices.Sorted(maps.Keys(object.UserMetadata)) {
		rows.addRow(prefix+"metadata."+name, object.UserMetadata[name])
	}
}

func formatModificationTime(object *zephyrv1.Object) string {
	return object.ModifiedAt.AsTime().Format(time.RFC3339)
}
