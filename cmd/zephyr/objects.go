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

	attributesHelp      = "up to 256 bytes that a summary listing keeps"
	returnPreviousHelp  = "also print the object as it was before"
	enqueuePreviousHelp = "add the replaced object to the garbage queue"
	changeLabelHelp     = "add the change to the change queue, with this `LABEL`"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get BUCKET/KEY", Short: "Print an object's metadata", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.GetRequest{}
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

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
	attributes := flags.String("attributes", "", attributesHelp)
	getModifiedAt := addNewVersionFlags(command, &request.Versioning, &request.SourceVersion)
	conditions := addConditionFlags(command, &request.IfExists)
	flags.BoolVar(&request.IfAbsent, "if-absent", false, "write only if the object does not exist")
	rejectRepetition(command, "if-absent")
	flags.BoolVar(&request.ReturnPrevious, "return-previous", false, returnPreviousHelp)
	flags.BoolVar(&request.EnqueuePrevious, "enqueue-previous", false, enqueuePreviousHelp)
	flags.StringVar(&request.ChangeLabel, "change-label", "", changeLabelHelp)
	addAttachmentFlag(command, &request.Attachments)
	identity := addIdentityFlags(command)
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		if request.UserMetadata, err = parseMetadata("metadata", *metadata); err != nil {
			return err
		}
		request.Location, request.Attributes, request.ModifiedAt = []byte(*location), []byte(*attributes), getModifiedAt()
		request.IfVersion, request.IfRevision, request.IfChecksum, request.IfLocation = conditions.getExpectedFields()
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		if err := keys.ValidatePut(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadataWriter.Put, request)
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
	getModifiedAt := addNewVersionFlags(command, &request.Versioning, &request.SourceVersion)
	conditions := addConditionFlags(command, &request.IfExists)
	flags.BoolVar(&request.ReturnPrevious, "return-previous", false, returnPreviousHelp)
	flags.BoolVar(&request.EnqueuePrevious, "enqueue-previous", false, enqueuePreviousHelp)
	flags.StringVar(&request.ChangeLabel, "change-label", "", changeLabelHelp)
	addAttachmentFlag(command, &request.Attachments)
	identity := addIdentityFlags(command)
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		request.IfVersion, request.IfRevision, request.IfChecksum, request.IfLocation = conditions.getExpectedFields()
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		request.ModifiedAt = getModifiedAt()
		if err := keys.ValidateDelete(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadataWriter.Delete, request)
		if err != nil {
			return err
		}
		return printObjects(command.OutOrStdout(), endpoint.isJSON, response, response.DeleteMarker, response.Previous)
	}
	return command
}

// parseMetadata parses the values of the flag with flagName.
func parseMetadata(flagName string, pairs []string) (map[string]string, error) {
	metadata := map[string]string{}
	for _, pair := range pairs {
		name, value, hasValue := strings.Cut(pair, "=")
		if !hasValue {
			return nil, newUsageError("--%s is %q, expected NAME=VALUE", flagName, pair)
		}
		if _, isRepeated := metadata[name]; isRepeated {
			return nil, newUsageError("--%s has the name %q more than once", flagName, name)
		}
		metadata[name] = value
	}
	return metadata, nil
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
	if object.Revision > object.Version {
		rows.addRow(prefix+"revision", object.Revision)
	}
	if object.IsVersioned {
		rows.addRow(prefix+"is_versioned", true)
	}
	if object.IsDeleteMarker {
		rows.addRow(prefix+"is_delete_marker", true)
	}
	if object.SourceVersion != "" {
		rows.addRow(prefix+"source_version", object.SourceVersion)
	}
	rows.addRow(prefix+"size", object.Size)
	rows.addRow(prefix+"modified_at", formatModificationTime(object))
	if len(object.Checksum) > 0 {
		rows.addRow(prefix+"checksum", hex.EncodeToString(object.Checksum))
	}
	if len(object.Location) > 0 {
		rows.addRow(prefix+"location", string(object.Location))
	}
	if len(object.Attributes) > 0 {
		rows.addRow(prefix+"attributes", string(object.Attributes))
	}
	for _, name := range slices.Sorted(maps.Keys(object.UserMetadata)) {
		rows.addRow(prefix+"metadata."+name, object.UserMetadata[name])
	}
}

func formatModificationTime(object *zephyrv1.Object) string {
	return object.ModifiedAt.AsTime().Format(time.RFC3339)
}

func addAccountFlag(command *cobra.Command, account *string) {
	command.Flags().StringVar(account, "account", "", "unit of fair queueing (default: the bucket)")
}

func addAdmissionFlags(command *cobra.Command, account *string, isBackground *bool) {
	addAccountFlag(command, account)
	command.Flags().BoolVar(isBackground, "background", false, "use only spare capacity")
}
