package httpapi

import (
	"context"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// Field numbers of ListVersionsResponse and VersionEntry.
const (
	versionsField, versionPrefixesField = 1, 2
	isLatestField, isDeleteMarkerField  = 2, 3
)

func (s service) GetVersion(
	ctx context.Context, request *connect.Request[zephyrv1.GetVersionRequest],
) (*connect.Response[zephyrv1.GetVersionResponse], error) {
	return callOnObject[zephyrv1.GetVersionResponse](ctx, s, method.GetVersion.Wrap(request.Msg))
}

func (s service) DeleteVersion(
	ctx context.Context, request *connect.Request[zephyrv1.DeleteVersionRequest],
) (*connect.Response[zephyrv1.DeleteVersionResponse], error) {
	return callOnObject[zephyrv1.DeleteVersionResponse](ctx, s, method.DeleteVersion.Wrap(request.Msg))
}

func (s service) ListVersions(
	ctx context.Context, request *connect.Request[zephyrv1.ListVersionsRequest],
) (*connect.Response[zephyrv1.ListVersionsResponse], error) {
	reply, err := s.callBackend(ctx, method.ListVersions.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ListVersionsResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	return connect.NewResponse(setEncodedFields(page, reply.GetListReply().GetItems())), nil
}

func (w *jsonWriter) writeVersionPage(fields []byte, nextPageToken string) {
	w.writeField(fields, versionsField, `"versions":[`, "]", func(entry []byte) {
		w.buffer = append(w.buffer, '{')
		w.writeVersionFields(entry)
		w.buffer = append(w.buffer, '}')
	})
	w.writeField(fields, versionPrefixesField, `"commonPrefixes":[`, "]", w.writeString)
	w.writePageToken(nextPageToken)
}

// writeVersionFields writes the fields of a GetVersionResponse or VersionEntry.
func (w *jsonWriter) writeVersionFields(entry []byte) {
	w.writeField(entry, objectField, `"object":`, "", w.writeObject)
	for reader := (keys.FieldReader{Rest: entry}); reader.ReadNext(); {
		switch reader.Number {
		case isLatestField:
			w.beginElement(`"isLatest":true`)
		case isDeleteMarkerField:
			w.beginElement(`"isDeleteMarker":true`)
		}
	}
}
