package promises

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

// httpClients has a client for each version of HTTP, because each has a server of its own.
type httpClients struct{ http1, http2 *http.Client }

func newHTTPClients(config *tls.Config) httpClients {
	var onlyHTTP2 http.Protocols
	onlyHTTP2.SetHTTP2(true)
	return httpClients{
		http1: &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), MaxIdleConnsPerHost: 256}},
		http2: &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), Protocols: &onlyHTTP2}},
	}
}

// pickClient uses an unseeded generator, because an endpoint has many callers.
func (c httpClients) pickClient() *http.Client { return []*http.Client{c.http1, c.http2}[rand.IntN(2)] }

// httpEndpoint sends JSON to one cache or proxy, without generated code and without retries.
type httpEndpoint struct {
	name, address string
	clients       httpClients
}

// pickService returns a generated client with a random protocol.
func (e httpEndpoint) pickService(random *rand.Rand) zephyrv1connect.MetadataServiceClient {
	if random.IntN(3) == 0 {
		return zephyrv1connect.NewMetadataServiceClient(e.clients.http2, "https://"+e.address, connect.WithGRPC())
	}
	option := pickElement(random, []connect.ClientOption{connect.WithProtoJSON(), connect.WithClientOptions(), connect.WithGRPCWeb()})
	return zephyrv1connect.NewMetadataServiceClient(e.clients.pickClient(), "https://"+e.address, option)
}

type jsonObject struct {
	Key          string            `json:"key"`
	Version      uint64            `json:"version,string"`
	Revision     uint64            `json:"revision,string"`
	Size         uint64            `json:"size,string"`
	Checksum     []byte            `json:"checksum"`
	Location     []byte            `json:"location"`
	ModifiedAt   time.Time         `json:"modifiedAt"`
	UserMetadata map[string]string `json:"userMetadata"`
	Attributes   []byte            `json:"attributes"`

	IsVersioned    bool   `json:"isVersioned"`
	IsDeleteMarker bool   `json:"isDeleteMarker"`
	SourceVersion  string `json:"sourceVersion"`
}

type jsonGarbageEntry struct {
	Object          jsonObject `json:"object"`
	OriginalVersion uint64     `json:"originalVersion,string"`
}

// jsonResponse has the fields of all responses and errors.
type jsonResponse struct {
	Code           code               `json:"code"`
	Message        string             `json:"message"`
	Object         *jsonObject        `json:"object"`
	Previous       *jsonObject        `json:"previous"`
	Objects        []jsonObject       `json:"objects"`
	Entries        []jsonGarbageEntry `json:"entries"`
	CommonPrefixes []string           `json:"commonPrefixes"`
	NextPageToken  string             `json:"nextPageToken"`
	// reason is from a header.
	reason client.Reason
}

func (e httpEndpoint) postJSON(ctx context.Context, method string, fields map[string]any) (decoded jsonResponse) {
	body, _ := json.Marshal(fields) // The values are strings, numbers and maps.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		"https://"+e.address+"/zephyr.v1.MetadataService/"+method, bytes.NewReader(body))
	if err != nil {
		return jsonResponse{Code: "malformed request", Message: err.Error()}
	}
	deadline, _ := ctx.Deadline()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(max(time.Until(deadline).Milliseconds(), 1), 10))
	response, err := e.clients.pickClient().Do(request)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return jsonResponse{Code: codeNoResponse, Message: err.Error()}
	}
	if err := json.Unmarshal(body, &decoded); err != nil || (decoded.Code == "") != (response.StatusCode == http.StatusOK) {
		return jsonResponse{Code: "malformed response", Message: fmt.Sprintf("%s: %q", response.Status, body)}
	}
	decoded.reason = client.Reason(response.Header.Get("Zephyr-Reason"))
	if decoded.Code == "" {
		decoded.Code = codeOK
	}
	return decoded
}

func (e httpEndpoint) convertResponse(bucket, key string, response jsonResponse) call {
	return call{endpoint: e.name, message: response.Message, result: result{
		code: response.Code, reason: response.reason,
		object:   verifyObject(bucket, key, (*client.Object)(response.Object)),
		previous: verifyObject(bucket, key, (*client.Object)(response.Previous)),
	}}
}

func (e httpEndpoint) sendGet(ctx context.Context, bucket, key string) call {
	return e.convertResponse(bucket, key, e.postJSON(ctx, "Get", map[string]any{"bucket": bucket, "key": key}))
}

func (e httpEndpoint) sendWrite(ctx context.Context, r *writeRequest) call {
	method, fields := "Delete", map[string]any{
		"bucket": r.bucket, "key": r.key, "return_previous": r.returnsPrevious, "enqueue_previous": r.enqueuesPrevious,
	}
	if r.changeLabel != "" {
		fields["change_label"] = r.changeLabel
	}
	if r.requestID != "" {
		fields["request_id"] = r.requestID
	}
	if r.ifVersion != 0 && r.usesRevision {
		fields["if_revision"] = strconv.FormatUint(r.ifVersion, 10)
	} else if r.ifVersion != 0 {
		fields["if_version"] = strconv.FormatUint(r.ifVersion, 10)
	}
	if !r.firstSentAt.IsZero() {
		fields["first_sent_at"] = r.firstSentAt.UTC()
	}
	if r.isUpdate {
		update := buildUpdate(r.bucket, r.key, r.id)
		delete(fields, "return_previous")
		method, fields["if_exists"] = "Update", true
		fields["location"], fields["attributes"], fields["set_metadata"] = update.Location, update.Attributes, update.SetMetadata
	} else if !r.isDelete {
		payload := buildPayload(r.bucket, r.key, r.id)
		method, fields["if_absent"] = "Put", r.ifAbsent
		fields["size"], fields["checksum"], fields["location"], fields["user_metadata"] = payload.Size, payload.Checksum, payload.Location, payload.UserMetadata
	}
	return e.convertResponse(r.bucket, r.key, e.postJSON(ctx, method, fields))
}

func (e httpEndpoint) sendList(ctx context.Context, r listRequest, pageToken string) page {
	response := e.postJSON(ctx, "List", map[string]any{
		"bucket": r.bucket, "prefix": r.prefix, "delimiter": r.delimiter, "start_after": r.startAfter, "max_keys": r.maxKeys, "page_token": pageToken,
	})
	converted := page{
		call: e.convertResponse(r.bucket, "", response), commonPrefixes: response.CommonPrefixes, nextPageToken: response.NextPageToken,
	}
	for _, listed := range response.Objects {
		converted.objects = append(converted.objects,
			listedObject{listed.Key, verifyObject(r.bucket, listed.Key, (*client.Object)(&listed))})
	}
	return converted
}

func (e httpEndpoint) sendListGarbage(ctx context.Context, bucket string, maxEntries int, pageToken string) page {
	response := e.postJSON(ctx, "ListGarbage", map[string]any{"bucket": bucket, "max_entries": maxEntries, "page_token": pageToken})
	converted := page{call: e.convertResponse(bucket, "", response), nextPageToken: response.NextPageToken}
	for _, entry := range response.Entries {
		converted.objects = append(converted.objects, verifyGarbage(bucket, client.Object(entry.Object), entry.OriginalVersion))
	}
	return converted
}

func (e httpEndpoint) sendAckGarbage(ctx context.Context, bucket string, entries []listedObject) call {
	var versions []map[string]any
	for _, entry := range entries {
		versions = append(versions, map[string]any{"bucket": bucket, "key": entry.key, "version": strconv.FormatUint(entry.version, 10)})
	}
	return e.convertResponse(bucket, "", e.postJSON(ctx, "AckGarbage", map[string]any{"entries": versions}))
}
