package main

import (
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "update BUCKET/KEY",
		Short:   "Change some of an object's metadata, and keep its version",
		Example: "  zephyr update clips/a.mp4 --location disk9/0007 --if-location disk7/0042 --enqueue-previous",
		Args:    cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.UpdateRequest{}
	flags := command.Flags()
	getSelector := addSelectorFlags(command, "update")
	location := flags.String("location", "", "where the object's data is; an empty value clears it")
	attributes := flags.String("attributes", "", attributesHelp+"; an empty value clears them")
	metadata := flags.StringArray("set-metadata", nil, "user metadata to add or replace, as `NAME=VALUE`; may be repeated")
	flags.StringArrayVar(&request.RemoveMetadata, "remove-metadata", nil, "`NAME` of user metadata to remove; may be repeated")
	conditions := addConditionFlags(command, &request.IfExists)
	flags.BoolVar(&request.EnqueuePrevious, "enqueue-previous", false, "add the replaced location to the garbage queue")
	flags.StringVar(&request.ChangeLabel, "change-label", "", changeLabelHelp)
	identity := addIdentityFlags(command)
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		if request.SetMetadata, err = parseMetadata("set-metadata", *metadata); err != nil {
			return err
		}
		request.Version, request.NullVersion, request.SourceVersion = getSelector()
		request.Location, request.Attributes = getOptionalBytes(flags, "location", *location), getOptionalBytes(flags, "attributes", *attributes)
		request.IfVersion, request.IfRevision, request.IfChecksum, request.IfLocation = conditions.getExpectedFields()
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		if err := keys.ValidateUpdate(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadataWriter.Update, request)
		if err != nil {
			return err
		}
		return printObjects(command.OutOrStdout(), endpoint.isJSON, response, response.Object, nil)
	}
	return command
}
