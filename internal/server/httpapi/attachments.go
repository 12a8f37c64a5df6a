package httpapi

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// Field numbers of ListAttachmentsResponse.
const attachmentsField, attachmentPrefixesField = 1, 2

func (s service) WriteAttachments(
	ctx context.Context, request *connect.Request[zephyrv1.WriteAttachmentsRequest],
) (*connect.Response[zephyrv1.WriteAttachmentsResponse], error) {
	reply, err := s.callBackend(ctx, method.WriteAttachments.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	response := &zephyrv1.WriteAttachmentsResponse{}
	if result := reply.GetWriteReply(); result.GetVersion() != 0 {
		response.Revision, response.ModifiedAt = result.Version, timestamppb.New(time.Unix(0, result.ModifiedUnixNanoseconds))
	}
	return connect.NewResponse(response), nil
}

func (s service) ListAttachments(
	ctx context.Context, request *connect.Request[zephyrv1.ListAttachmentsRequest],
) (*connect.Response[zephyrv1.ListAttachmentsResponse], error) {
	reply, err := s.callBackend(ctx, method.ListAttachments.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ListAttachmentsResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	return connect.NewResponse(setEncodedFields(page, reply.GetListReply().GetItems())), nil
}

func (w *jsonWriter) writeAttachmentPage(fields []byte, nextPageToken string) {
	w.writeField(fields, attachmentsField, `"attachments":[`, "]", w.writeAttachment)
	w.writeField(fields, attachmentPrefixesField, `"commonPrefixes":[`, "]", w.writeString)
	w.writePageToken(nextPageToken)
}

func (w *jsonWriter) writeAttachment(attachment []byte) {
	w.buffer = append(w.buffer, '{')
	w.writeField(attachment, keys.AttachmentBucketField, `"bucket":`, "", w.writeString)
	w.writeField(attachment, keys.AttachmentKeyField, `"key":`, "", w.writeString)
	w.writeField(attachment, keys.AttachmentNameField, `"name":`, "", w.writeString)
	w.writeField(attachment, keys.ModifiedAtField, `"modifiedAt":`, "", w.writeTimestamp)
	for reader := (keys.FieldReader{Rest: attachment}); reader.ReadNext(); {
		switch reader.Number {
		case keys.VersionField:
			w.writeInteger(`"revision":"`, reader.Integer)
		case keys.LocationField:
			w.writeBytes(`"location":"`, reader.Data)
		case keys.AttachmentValueField:
			w.writeBytes(`"value":"`, reader.Data)
		}
	}
	w.buffer = append(w.buffer, '}')
}
