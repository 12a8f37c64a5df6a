package httpapi

import (
	"context"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func (s service) ListGarbage(
	ctx context.Context, request *connect.Request[zephyrv1.ListGarbageRequest],
) (*connect.Response[zephyrv1.ListGarbageResponse], error) {
	reply, err := s.callBackend(ctx, method.ListGarbage.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ListGarbageResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	return connect.NewResponse(setEncodedFields(page, reply.GetListReply().GetItems())), nil
}

func (s service) AckGarbage(
	ctx context.Context, request *connect.Request[zephyrv1.AckGarbageRequest],
) (*connect.Response[zephyrv1.AckGarbageResponse], error) {
	if _, err := s.callBackend(ctx, method.AckGarbage.Wrap(request.Msg)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.AckGarbageResponse{}), nil
}

func (s service) ListChanges(
	ctx context.Context, request *connect.Request[zephyrv1.ListChangesRequest],
) (*connect.Response[zephyrv1.ListChangesResponse], error) {
	reply, err := s.callBackend(ctx, method.ListChanges.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ListChangesResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	return connect.NewResponse(setEncodedFields(page, reply.GetListReply().GetItems())), nil
}

func (s service) AckChanges(
	ctx context.Context, request *connect.Request[zephyrv1.AckChangesRequest],
) (*connect.Response[zephyrv1.AckChangesResponse], error) {
	if _, err := s.callBackend(ctx, method.AckChanges.Wrap(request.Msg)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.AckChangesResponse{}), nil
}

func (s service) ListSpans(
	ctx context.Context, request *connect.Request[zephyrv1.ListSpansRequest],
) (*connect.Response[zephyrv1.ListSpansResponse], error) {
	reply, err := s.callBackend(ctx, method.ListSpans.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ListSpansResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	if err := page.UnmarshalVT(reply.GetListReply().GetItems()); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	return connect.NewResponse(page), nil
}

// writeChange writes an encoded zephyr.v1.Change.
func (w *jsonWriter) writeChange(change []byte) {
	w.buffer = append(w.buffer, '{')
	reader := keys.FieldReader{Rest: change}
	for reader.ReadNext() {
		switch reader.Number {
		case keys.ChangeBucketField:
			w.beginElement(`"bucket":`)
			w.writeString(reader.Data)
		case keys.ChangeKeyField:
			w.beginElement(`"key":`)
			w.writeString(reader.Data)
		case keys.ChangeRevisionField:
			w.writeInteger(`"revision":"`, reader.Integer)
		case keys.ChangeKindField:
			w.beginElement(`"kind":"`)
			w.buffer = append(append(w.buffer, zephyrv1.ChangeKind_name[int32(reader.Integer)]...), '"')
		case keys.ChangeObjectField:
			w.beginElement(`"object":`)
			w.writeObject(reader.Data)
		case keys.ChangePreviousField:
			w.beginElement(`"previous":`)
			w.writeObject(reader.Data)
		case keys.ChangeRemovedNullField:
			w.beginElement(`"removedNullVersion":`)
			w.writeObject(reader.Data)
		case keys.ChangeLabelField:
			w.beginElement(`"changeLabel":`)
			w.writeString(reader.Data)
		case keys.ChangeCommittedAtField:
			w.beginElement(`"committedAt":`)
			w.writeTimestamp(reader.Data)
		}
	}
	w.requireValid(!reader.IsMalformed)
	w.buffer = append(w.buffer, '}')
}
