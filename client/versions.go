package client

import (
	"bytes"
	"context"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	methodtable "github.com/zephyrline/zephyr/internal/net/method"
)

var (
	getVersionMethod = method[zephyrv1.GetVersionRequest, wire.ListReply, *wire.ListReply]{
		start: (*clientcore.Client).GetVersion, retain: retainWhole[wire.ListReply],
	}
	deleteVersionMethod = method[zephyrv1.DeleteVersionRequest, wire.WriteReply, *wire.WriteReply]{
		start: (*clientcore.Client).DeleteVersion, retain: retainWhole[wire.WriteReply],
	}
	listVersionsMethod = method[zephyrv1.ListVersionsRequest, wire.ListReply, *wire.ListReply]{
		start: (*clientcore.Client).ListVersions, retain: retainWhole[wire.ListReply],
	}
)

// Field numbers of zephyr.v1.ListVersionsResponse and zephyr.v1.VersionEntry.
const (
	versionsField, versionPrefixesField = 1, 2
	versionObjectField, isLatestField   = 1, 2
)

// Versioning says what a Put or Delete does with the earlier versions of its key, as a bucket's state does in S3.
// With the zero value, a write replaces or removes the current object for good, and fails with ReasonHasVersions if the
// key has a version history.
type Versioning int32

const (
	// VersioningEnabled adds a version, and makes the current object noncurrent.
	VersioningEnabled = Versioning(zephyrv1.Versioning_VERSIONING_ENABLED)
	// VersioningSuspended does so with the null version, and removes the earlier null version for good.
	VersioningSuspended = Versioning(zephyrv1.Versioning_VERSIONING_SUSPENDED)
)

// GetVersionRequest names a version. Bucket, Key, Account and IsBackground are as in GetRequest.
type GetVersionRequest struct {
	Bucket, Key, Account string
	IsBackground         bool
	// At most one of these three is set. Without any, the request names the latest version.
	Version       *uint64
	NullVersion   bool
	SourceVersion *string
}

// VersionEntry is a version of a key. Object.IsDeleteMarker tells whether it is a delete marker.
type VersionEntry struct {
	Object   Object
	IsLatest bool
}

// DeleteVersionRequest names the version to remove. The fields without a comment are as in PutRequest, and
// the conditions apply to that version.
type DeleteVersionRequest struct {
	Bucket, Key, Account string
	IsBackground         bool
	// Exactly one of these three is set.
	Version       *uint64
	NullVersion   bool
	SourceVersion *string

	IfVersion              *uint64
	IfExists               bool
	IfRevision             *uint64
	IfChecksum, IfLocation *[]byte
	// IfLatestVersion applies to the key, unlike the other conditions.
	IfLatestVersion *uint64
	// EnqueuePrevious adds the removed version to the garbage queue, unless it is a delete marker.
	EnqueuePrevious bool
	ChangeLabel     string

	RequestID   string
	FirstSentAt time.Time
}

// DeleteVersionResult is the result of a successful DeleteVersion.
type DeleteVersionResult struct {
	// Previous is the removed version, or nil if it did not exist.
	Previous *Object
}

// ListVersionsRequest selects versions, as S3's ListObjectVersions does. The fields without a comment are as in ListRequest.
type ListVersionsRequest struct {
	Bucket, Account string
	IsBackground    bool

	Prefix, Delimiter, StartAfter string
	// StartAfterVersion, if not nil, adds the versions of the key StartAfter that are below it.
	StartAfterVersion *uint64
	MaxKeys           int
	PageToken         string
	SummaryOnly       bool
}

// VersionPage is one page of versions. A page before the last may be short or empty.
type VersionPage struct {
	Versions       []VersionEntry
	CommonPrefixes []string
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// GetVersion returns one version of a key, which may be a delete marker, or ErrNotFound. It is as fresh as Get, but
// no cache can answer it.
func (c *Client) GetVersion(ctx context.Context, request GetVersionRequest) (*VersionEntry, error) {
	call := getVersionMethod.allocateCall()
	call.request = zephyrv1.GetVersionRequest{
		Bucket: request.Bucket, Key: request.Key, Account: request.Account, IsBackground: request.IsBackground,
		Version: request.Version, NullVersion: request.NullVersion, SourceVersion: request.SourceVersion,
	}
	reply, err := getVersionMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	if len(reply.Items) == 0 {
		return nil, newServiceError(methodtable.NewNoVersionError(request.Bucket, request.Key))
	}
	entry := &VersionEntry{}
	if err := entry.decode(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	return entry, nil
}

// DeleteVersion removes one version for good. If that was the latest, the next one becomes the latest in the
// same step, with a new Revision. A missing version is a success, unless the request has a condition.
func (c *Client) DeleteVersion(ctx context.Context, request DeleteVersionRequest) (*DeleteVersionResult, error) {
	call := deleteVersionMethod.allocateCall()
	request.encode(&call.request)
	reply, err := deleteVersionMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	previous, err := decodeValue(request.Key, bytes.Clone(reply.Previous))
	if err != nil {
		return nil, err
	}
	return &DeleteVersionResult{Previous: previous}, nil
}

func (r *DeleteVersionRequest) encode(encoded *zephyrv1.DeleteVersionRequest) {
	*encoded = zephyrv1.DeleteVersionRequest{
		Bucket: r.Bucket, Key: r.Key, Account: r.Account, IsBackground: r.IsBackground, Version: r.Version, NullVersion: r.NullVersion, SourceVersion: r.SourceVersion,
		IfExists: r.IfExists, IfRevision: r.IfRevision, IfChecksum: encodeOptional(r.IfChecksum), IfLocation: encodeOptional(r.IfLocation), IfLatestVersion: r.IfLatestVersion,
		IfVersion: r.IfVersion, EnqueuePrevious: r.EnqueuePrevious, ChangeLabel: r.ChangeLabel, RequestId: r.RequestID, FirstSentAt: encodeTime(r.FirstSentAt),
	}
}

// ListVersions returns one page of versions and delete markers, in the order of their keys, and newest first within a key.
func (c *Client) ListVersions(ctx context.Context, request ListVersionsRequest) (*VersionPage, error) {
	call := listVersionsMethod.allocateCall()
	call.request = zephyrv1.ListVersionsRequest{
		Bucket: request.Bucket, Account: request.Account, IsBackground: request.IsBackground,
		Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.StartAfter, StartAfterVersion: request.StartAfterVersion,
		MaxKeys: encodeMaxEntries(request.MaxKeys), PageToken: request.PageToken, SummaryOnly: request.SummaryOnly,
	}
	reply, err := listVersionsMethod.execute(ctx, c, call)
	if err != nil {
		return nil, err
	}
	page := &VersionPage{NextPageToken: strings.Clone(reply.NextPageToken)}
	if err := page.decodeItems(reply.Items); err != nil {
		return nil, newDecodingError(err)
	}
	return page, nil
}

func (p *VersionPage) decodeItems(items []byte) (err error) {
	reader := keys.FieldReader{Rest: items}
	for err == nil && reader.ReadNext() {
		switch reader.Number {
		case versionsField:
			p.Versions = append(p.Versions, VersionEntry{})
			err = p.Versions[len(p.Versions)-1].decode(reader.Data)
		case versionPrefixesField:
			p.CommonPrefixes = append(p.CommonPrefixes, string(reader.Data))
		}
	}
	if reader.IsMalformed {
		return errMalformed
	}
	return err
}

// decode copies what it keeps of encoded.
func (e *VersionEntry) decode(encoded []byte) (err error) {
	reader := keys.FieldReader{Rest: encoded}
	for err == nil && reader.ReadNext() {
		switch reader.Number {
		case versionObjectField:
			err = e.Object.decode(bytes.Clone(reader.Data))
		case isLatestField:
			e.IsLatest = true
		}
	}
	if reader.IsMalformed {
		return errMalformed
	}
	return err
}
