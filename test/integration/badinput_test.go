package integration

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// nativePreamble opens a native connection: the magic, the format version and an empty address.
var nativePreamble = append([]byte("ZPHR\x00\x04\x00"), make([]byte, 8+4)...)

func TestBadInputIsRefusedAndNothingIsLost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	c := cluster.dialClient()
	stored, err := c.Put(newContext(t), client.PutRequest{Bucket: "b", Key: "k", Size: 1})
	require.NoError(t, err)

	t.Run("requests", func(t *testing.T) { testBadRequests(t, cluster) })
	t.Run("frames", func(t *testing.T) { testBadFrames(t, cluster) })
	t.Run("web pages", func(t *testing.T) { testRequestsFromWebPages(t, cluster) })
	t.Run("directories and ports", func(t *testing.T) { testBadDirectoriesAndPorts(t, cluster) })

	require.NoError(t, cluster.WaitUntilServing(newContext(t)))
	page, err := c.List(newContext(t), client.ListRequest{Bucket: "b"})
	require.NoError(t, err)
	require.Len(t, page.Objects, 1)
	require.Equal(t, stored.Object.Version, page.Objects[0].Version)
}

func testBadRequests(t *testing.T, cluster *testCluster) {
	for _, test := range []struct{ method, body, expected string }{
		{"Get", `{"bucket":"b"}`, "key is empty"},
		{"Get", `{"bucket":"a/b","key":"k"}`, "bucket"},
		{"Put", fmt.Sprintf(`{"bucket":"b","key":%q}`, strings.Repeat("k", 1025)), "key has 1025 bytes; the limit is 1024"},
		{"Put", fmt.Sprintf(`{"bucket":"b","key":"k","user_metadata":{"n":%q}}`, strings.Repeat("v", 8192)), "user_metadata"},
		{"Put", fmt.Sprintf(`{"bucket":"b","key":"k","location":%q}`, strings.Repeat("A", 200_000)), ""},
		{"Put", `{"bucket":"b","key":"k","if_generation":7}`, "if_generation"},
		{"Put", `{"bucket":"b","key":"k","if_version":0}`, "if_version"},
		{"Put", `{"bucket":"b","key":"k"`, ""},
		{"Delete", `{"bucket":"b","key":"k","if_version":0}`, "if_version"},
		{"List", `{"bucket":"b","page_token":"AWZvcmdlZA"}`, "page_token"},
		{"List", `{"bucket":"b","max_keys":-1}`, "max_keys"},
	} {
		status, content, err := sendHTTP(t, nil, http.MethodPost, cluster.Endpoints()[0], "/zephyr.v1.MetadataService/"+test.method, test.body)
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, status, content)
		require.Contains(t, content, "invalid_argument")
		require.Contains(t, content, test.expected)
	}
	status, _, err := sendHTTP(t, nil, http.MethodPut, cluster.Endpoints()[0], adminclient.PartitionPath, "{}")
	require.NoError(t, err)
	require.Equal(t, http.StatusNotFound, status, "fault injection is off by default")
}

func testBadFrames(t *testing.T, cluster *testCluster) {
	for _, name := range []string{"store-1", "witness-1", "cache-1"} {
		address := cluster.getNode(name).Address
		for _, test := range []struct {
			frame    []byte
			expected string
		}{
			{binary.BigEndian.AppendUint32(nil, transport.MaxMessageBytes+1), "exceeds the limit"},
			{[]byte{0, 0, 0, 3, 0xff, 0xff, 0xff}, "malformed frame"},
		} {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
			_, err = connection.Write(slices.Concat(nativePreamble, test.frame))
			require.NoError(t, err)
			reply, err := io.ReadAll(connection)
			require.NoError(t, err)
			require.Contains(t, string(reply), test.expected, name)
			connection.Close()
		}
		reply, err := callNative(t, nil, address, &wire.Message{})
		require.NoError(t, err)
		require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, reply.GetError().GetCode(), "a call without a body to %s", name)
	}
}

func testRequestsFromWebPages(t *testing.T, cluster *testCluster) {
	for name, modify := range map[string]func(*http.Request){
		"rebound host name": func(request *http.Request) { request.Host = "page.test:7400" },
		"other origin":      func(request *http.Request) { request.Header.Set("Origin", "http://page.test") },
	} {
		request, err := http.NewRequestWithContext(newContext(t), http.MethodPost,
			"http://"+cluster.Endpoints()[0]+"/zephyr.v1.MetadataService/Delete", strings.NewReader(`{"bucket":"b","key":"k"}`))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		modify(request)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusForbidden, response.StatusCode, name)
	}
}

func testBadDirectoriesAndPorts(t *testing.T, cluster *testCluster) {
	// The stopped witness lends its ports and its directory. A later flag overrides an earlier one.
	store, witness := cluster.getNode("store-1"), cluster.getNode("witness-1")
	require.NoError(t, cluster.Terminate(witness.Name))
	foreignDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreignDirectory, "notes.txt"), nil, 0o600))
	for _, test := range []struct{ role, flag, value, expected string }{
		{"witness", "--listen", store.Address, store.Address + ": bind: address already in use"},
		{"witness", "--http-listen", store.HTTPAddress, store.HTTPAddress + ": bind: address already in use"},
		{"witness", "--cell", "2", "created for cell 1"},
		{"witness", "--advertise", store.Address, "created for address " + witness.Address},
		{"witness", "--certs-dir", foreignDirectory, foreignDirectory},
		{"store", "--data-dir", store.DataDirectory, "locked by another process"},
		{"store", "--data-dir", witness.DataDirectory, "created for role witness"},
		{"store", "--data-dir", foreignDirectory, "not a Zephyr data directory"},
		{"store", "--data-dir", filepath.Join(foreignDirectory, "notes.txt"), "not a directory"},
	} {
		arguments := slices.Concat([]string{test.role}, witness.Command[2:], []string{test.flag, test.value})
		runZephyr(t, arguments...).requireFailure(t, 1, test.expected)
	}
	entries, err := os.ReadDir(foreignDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.NoError(t, cluster.Restart(newContext(t), witness.Name))
}
