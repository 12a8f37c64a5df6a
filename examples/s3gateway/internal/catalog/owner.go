package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// ownerKey is the record of settingsNamespace that has the owner of the blob directory, and the format of all records.
const ownerKey = "owner"

// The user metadata of that record. In format 1 it has none, and its location is the owner.
const ownerField, formatField = "owner", "format"

const currentFormat = "2"

// earlierGatewayFence is the location of the record. A gateway of format 1 would destroy versions. It takes
// this text for the owner, so it refuses the directory and prints the text.
const earlierGatewayFence = "none, because a later release of s3gateway has upgraded the records, and this one must not run"

type ownerRecord struct{ client.Object }

func (o ownerRecord) getID() string { return cmp.Or(o.UserMetadata[ownerField], string(o.Location)) }

func (o ownerRecord) isCurrentFormat() bool { return o.UserMetadata[formatField] == currentFormat }

// readOrCreateOwner changes nothing in a cluster whose upgrade is not finalized, which refuses GetVersion.
func readOrCreateOwner(ctx context.Context, metadata Metadata, directory string) (ownerRecord, error) {
	request := client.GetVersionRequest{Bucket: settingsNamespace, Key: ownerKey}
	entry, err := metadata.GetVersion(ctx, request)
	if errors.Is(err, client.ErrNotFound) {
		if err = createOwner(ctx, metadata, directory); err == nil {
			entry, err = metadata.GetVersion(ctx, request)
		}
	}
	if errors.Is(err, client.ErrInvalidArgument) {
		return ownerRecord{}, fmt.Errorf("this gateway needs a cluster whose upgrade is finalized; until then, run the previous gateway: %w", err)
	}
	if err != nil {
		return ownerRecord{}, fmt.Errorf("read or create the owner ID: %w", err)
	}
	if format := entry.Object.UserMetadata[formatField]; format != "" && format != currentFormat {
		return ownerRecord{}, fmt.Errorf("a later release of s3gateway has upgraded the records to format %q, and this one has format %s", format, currentFormat)
	}
	return ownerRecord{entry.Object}, nil
}

// createOwner creates the directory before the record, so that the record proves that one exists.
func createOwner(ctx context.Context, metadata Metadata, directory string) error {
	prefix := metadata.GetClusterID() + "-"
	owner, err := blobstore.Create(directory, prefix+rand.Text())
	if err != nil {
		return err
	}
	if !strings.HasPrefix(owner, prefix) {
		return fmt.Errorf("directory %s holds the objects of another cluster: its owner is %s", directory, owner)
	}
	request := newOwnerRequest(owner, currentFormat)
	request.IfAbsent = true
	_, err = metadata.Put(ctx, request)
	return ignoreConflict(err)
}

// newOwnerRequest takes an empty format for an upgrade in progress.
func newOwnerRequest(owner, format string) client.PutRequest {
	return client.PutRequest{
		Bucket: settingsNamespace, Key: ownerKey, Location: []byte(earlierGatewayFence),
		UserMetadata: map[string]string{ownerField: owner, formatField: format},
	}
}
