// Package statuspage serves a read-only web page about a cluster, from AdminService data.
//
// The page polls one JSON report. A cache samples the cluster only while a page is open, and at
// most once per sampleInterval, so viewers add a bounded load on the controllers.
package statuspage

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// Path is the URL prefix of the page and its files.
const Path = "/status/"

const (
	sampleInterval = 2 * time.Second
	sampleTimeout  = 8 * time.Second
	historyLength  = 3 * time.Minute
)

// contentSecurityPolicy admits no inline code and no other origin. With Trusted Types and no
// policy, the browser also refuses to parse any string as HTML, so a user's key can only be text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// Source is the read-only part of AdminService.
type Source interface {
	GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error)
	ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error)
}

// Page is the http.Handler for GET requests under Path. The caller restricts it to the admin role.
type Page struct {
	source Source

	// mutex guards the fields below. It is held while sampling, so that viewers share one sample.
	mutex sync.Mutex
	// history holds the samples of the last historyLength, oldest first.
	history []sample
	// encodedReport and reportError are the result of the attempt that ended at refreshedAt.
	encodedReport []byte
	reportError   error
	refreshedAt   time.Time
}

// New returns a page about the cluster behind source.
func New(source Source) *Page { return &Page{source: source} }

// ServeHTTP serves the report and the embedded files.
func (p *Page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")

	name := strings.TrimPrefix(request.URL.Path, Path)
	if name != "report.json" {
		http.ServeFileFS(writer, request, assets, strings.TrimSuffix("assets/"+name, "/"))
		return
	}
	encodedReport, err := p.getReport(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	header.Set("Content-Type", "application/json")
	_, _ = writer.Write(encodedReport) // The write fails only if the peer is gone.
}

func (p *Page) getReport(ctx context.Context) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.refreshedAt) >= sampleInterval {
		// Other viewers share the result, so this viewer's departure must not cancel the calls.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sampleTimeout)
		defer cancel()
		p.encodedReport, p.reportError = p.buildReport(ctx)
		p.refreshedAt = time.Now()
	}
	return p.encodedReport, p.reportError
}

func (p *Page) buildReport(ctx context.Context) ([]byte, error) {
	status, err := p.source.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	// The state of the nodes matters most when a cell is down, which also fails ListRanges.
	var ranges []*zephyrv1.RangeStatus
	response, rangesError := p.source.ListRanges(ctx, connect.NewRequest(&zephyrv1.ListRangesRequest{}))
	if rangesError == nil {
		ranges = response.Msg.Ranges
	}
	p.history = append(p.history, newSample(time.Now(), status.Msg, ranges))
	for time.Since(p.history[0].takenAt) > historyLength {
		p.history = p.history[1:]
	}
	report, err := newReport(status.Msg, ranges, p.history)
	if err != nil {
		return nil, err
	}
	if rangesError != nil {
		report.RangesError = rangesError.Error()
	}
	return json.Marshal(report)
}
