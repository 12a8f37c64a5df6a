package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

func TestNestedGroupsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	const unknownField, entriesField, depth = 15 << 3, 1, 100
	groups := slices.Concat(bytes.Repeat([]byte{unknownField | 3}, depth), bytes.Repeat([]byte{unknownField | 4}, depth))
	url := startDirectServer(t, backendFunc(answerRequest), backendFunc(answerRequest))
	for procedure, body := range map[string][]byte{
		zephyrv1connect.MetadataServiceGetProcedure:        groups,
		zephyrv1connect.MetadataServiceAckGarbageProcedure: protowire.AppendBytes([]byte{entriesField<<3 | 2}, groups),
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+procedure, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/proto")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
		require.Contains(t, string(text), "protobuf group")
	}
}
