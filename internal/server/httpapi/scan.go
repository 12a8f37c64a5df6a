package httpapi

import (
	"context"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// usageField is that of ScanResponse, whose objects have keys.ObjectsField.
const usageField = 2

func (s service) Scan(ctx context.Context, request *connect.Request[zephyrv1.ScanRequest]) (*connect.Response[zephyrv1.ScanResponse], error) {
	reply, err := s.callBackend(ctx, method.Scan.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ScanResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	return connect.NewResponse(setEncodedFields(page, reply.GetListReply().GetItems())), nil
}

func (w *jsonWriter) writeUsage(encoded []byte) {
	var usage zephyrv1.Usage
	w.requireValid(usage.UnmarshalVTUnsafe(encoded) == nil)
	w.buffer = append(w.buffer, `{"bucket":`...)
	if w.writeString([]byte(usage.Bucket)); len(usage.AttributeClass) > 0 {
		w.writeBytes(`"attributeClass":"`, usage.AttributeClass)
	}
	w.writeInteger(`"objectCount":"`, usage.ObjectCount)
	w.writeInteger(`"totalBytes":"`, usage.TotalBytes)
	w.buffer = append(w.buffer, '}')
}
