package integration

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func listAllGarbage(t *testing.T, c *client.Client, request client.ListGarbageRequest) (entries []client.GarbageEntry) {
	t.Helper()
	for {
		page, err := c.ListGarbage(newContext(t), request)
		require.NoError(t, err)
		if entries, request.PageToken = append(entries, page.Entries...), page.NextPageToken; request.PageToken == "" {
			return entries
		}
	}
}

// enqueueObjects creates and deletes count objects with the longest keys, and returns them in order.
func enqueueObjects(t *testing.T, c *client.Client, bucket string, count int) []client.Object {
	objects := make([]client.Object, count)
	var writers sync.WaitGroup
	for index := range objects {
		writers.Go(func() {
			key := fmt.Sprintf("%04d", index) + strings.Repeat("\x00", 1020)
			put, err := c.Put(newContext(t), client.PutRequest{
				Bucket: bucket, Key: key, Size: 5, Checksum: []byte{1}, Location: []byte(key[:4]), UserMetadata: map[string]string{"a": "b"},
			})
			if assert.NoError(t, err) {
				objects[index] = put.Object
				_, err = c.Delete(newContext(t), client.DeleteRequest{Bucket: bucket, Key: key, EnqueuePrevious: true})
				assert.NoError(t, err)
			}
		})
	}
	writers.Wait()
	return objects
}

func TestGarbageSurvivesSplitsMovesAndRestarts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, TLS: true})
	c := cluster.dialClient()
	expected := append(enqueueObjects(t, c, "clips", 150), enqueueObjects(t, c, "clips-2", 3)...)
	cluster.splitRange("clips", "0075")
	cluster.runClientCommand("drain", "--cell", "1").requireSuccess(t)
	for _, name := range []string{"store-4", "store-5", "store-6"} {
		cluster.restartNode(name)
	}

	entries := listAllGarbage(t, c, client.ListGarbageRequest{})
	require.Len(t, entries, len(expected))
	for index, entry := range entries {
		require.Equal(t, expected[index], entry.Object)
		require.WithinRange(t, entry.ReplacedAt, entry.Object.ModifiedAt, time.Now())
	}
	require.Equal(t, entries[:150], listAllGarbage(t, c, client.ListGarbageRequest{Bucket: "clips", MaxEntries: 7, MinAge: time.Nanosecond}))
	require.Empty(t, listAllGarbage(t, c, client.ListGarbageRequest{MinAge: time.Hour}))
	listed, err := c.List(newContext(t), client.ListRequest{Bucket: "clips"})
	require.NoError(t, err)
	require.Empty(t, listed.Objects)

	for range 2 {
		require.NoError(t, c.AckGarbage(newContext(t), client.AckGarbageRequest{Entries: entries[1:]}))
		require.Equal(t, entries[:1], listAllGarbage(t, c, client.ListGarbageRequest{}))
	}
}

func TestGarbageOverHTTP(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	c, url := cluster.dialClient(), "http://"+cluster.Endpoints()[0]
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	for _, option := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		service := zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, url, option)
		remaining := enqueueObjects(t, c, "clips", 100)
		for request := (&zephyrv1.ListGarbageRequest{}); len(remaining) > 0; {
			page, err := service.ListGarbage(newContext(t), connect.NewRequest(request))
			require.NoError(t, err)
			ack := &zephyrv1.AckGarbageRequest{}
			for _, entry := range page.Msg.Entries {
				require.Equal(t, remaining[0].Location, entry.Object.Location)
				ack.Entries = append(ack.Entries, &zephyrv1.ObjectVersion{Bucket: entry.Bucket, Key: entry.Object.Key, Version: entry.Object.Version})
				remaining = remaining[1:]
			}
			_, err = service.AckGarbage(newContext(t), connect.NewRequest(ack))
			require.NoError(t, err, "a page must fit one request")
			request.PageToken = page.Msg.NextPageToken
			require.Equal(t, len(remaining) == 0, request.PageToken == "")
		}
		require.Empty(t, listAllGarbage(t, c, client.ListGarbageRequest{}))
	}

	enqueueObjects(t, c, "clips", 2)
	first, err := c.ListGarbage(newContext(t), client.ListGarbageRequest{Bucket: "clips", MaxEntries: 1})
	require.NoError(t, err)
	for _, test := range []struct{ method, body, expected string }{
		{"ListGarbage", `{"bucket": "a/b"}`, "bucket has byte"},
		{"ListGarbage", `{"min_age": "-1s"}`, "min_age"},
		{"ListGarbage", `{"min_age": null}`, "min_age is null"},
		{"ListGarbage", `{"max_entries": -1}`, "max_entries"},
		{"ListGarbage", `{"bucket": "other", "page_token": "` + first.NextPageToken + `"}`, "page_token"},
		{"List", `{"bucket": "clips", "page_token": "` + first.NextPageToken + `"}`, "page_token"},
		{"AckGarbage", `{"entries": [{"bucket": "clips", "key": "a"}]}`, "entries[0].version is 0"},
		{"AckGarbage", `{"entries": [{"bucket": "clips", "version": 1}]}`, "entries[0].key is empty"},
		{"AckGarbage", `{"entries": [` + strings.Repeat("{},", 1000) + `{}]}`, "the limit is 1000"},
	} {
		response, err := http.Post(url+"/zephyr.v1.MetadataService/"+test.method, "application/json", strings.NewReader(test.body))
		require.NoError(t, err)
		var failure struct{ Code, Message string }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&failure))
		require.NoError(t, response.Body.Close())
		require.Equal(t, "invalid_argument", failure.Code, test.expected)
		require.Contains(t, failure.Message, test.expected)
	}
}

func TestGarbageCommandsAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	run := cluster.runClientCommand
	waitForMetrics := func(pattern string) {
		waitUntil(t, "the metrics match "+pattern, func() error {
			response, err := http.Get("http://" + cluster.getNode("store-1").HTTPAddress + "/metrics")
			require.NoError(t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			if lines := regexp.MustCompile(`(?m)^zephyr_store_garbage_(age|entries).*`).FindAllString(string(text), -1); !regexp.MustCompile(pattern).MatchString(strings.Join(lines, " ")) {
				return fmt.Errorf("they are %q", lines)
			}
			return err
		})
	}
	for _, location := range []string{"disk-1", "disk-1", "disk-2"} {
		run("put", "clips/a", "--location", location, "--enqueue-previous").requireSuccess(t)
	}
	run("delete", "clips/a", "--enqueue-previous").requireSuccess(t)
	require.Regexp(t, `^\S+ +0 +2  clips/a  disk-1\n\S+ +0 +3  clips/a  disk-2\n$`, run("garbage", "list").requireSuccess(t))
	require.Empty(t, run("garbage", "list", "clips", "--min-age", "1h").requireSuccess(t))
	require.Regexp(t, `"next_page_token": "\S+"`, run("garbage", "list", "--max-entries", "1", "--json").requireSuccess(t))
	waitForMetrics(`age_seconds [1-9].* zephyr_store_garbage_entries 2$`)

	run("garbage", "ack", "clips/a", "0").requireFailure(t, 2, "VERSION")
	run("garbage", "ack", "clips/a", "2", "3").requireSuccess(t)
	require.Empty(t, run("garbage", "list").requireSuccess(t))
	waitForMetrics(`age_seconds 0 zephyr_store_garbage_entries 0$`)
}
