// Package statuspage serves a read-only web page about a cluster, from AdminService data.
//
// The page polls one JSON report. A cache samples the cluster only while a page is open, and at
// most once per sampleInterval, so viewers add a bounded load on the controllers.
package statuspage

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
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
	// gaps holds the unreported spans of the last sample.
	gaps     []*zephyrv1.RangeStatus
	settling settlingDetector
	// encodedReport and reportError are the result of the attempt that ended at refreshedAt.
	encodedReport []byte
	reportError   error
	refreshedAt   time.Time
}

// New returns a page about the cluster behind source.
func New(source Source) *Page { return &Page{source: source} }

// ServeHTTP serves the report, the lookup of a range, and the embedded files.
func (p *Page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")

	var encoded []byte
	var err error
	switch name := strings.TrimPrefix(request.URL.Path, Path); name {
	case "report.json":
		encoded, err = p.getReport(request.Context())
	case "range.json":
		encoded, err = p.lookUpRange(request.Context(), request.URL.Query().Get("name"))
	default:
		http.ServeFileFS(writer, request, assets, strings.TrimSuffix("assets/"+name, "/"))
		return
	}
	switch {
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		header.Set("Content-Type", "application/json")
		_, _ = writer.Write(encoded) // The write fails only if the peer is gone.
	}
}

// lookUpRange returns the range that holds name, which is BUCKET/KEY or BUCKET.
func (p *Page) lookUpRange(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sampleTimeout) // Canceling would not end the calls.
	defer cancel()
	name, err := parseName(strings.TrimLeft(name, " "))
	bucket, key, _ := strings.Cut(name, "/")
	if err = cmp.Or(err, keys.ValidateBucket(bucket)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	response, err := p.source.ListRanges(ctx, connect.NewRequest(&zephyrv1.ListRangesRequest{Bucket: bucket, Key: key, AllowPartial: true}))
	if err != nil {
		return nil, err
	}
	if len(response.Msg.Ranges) == 0 {
		return nil, errors.New("no reachable store has reported the range of this key")
	}
	return json.Marshal(newRangeSummary(response.Msg.Ranges[0], newBucketFinder(response.Msg.Ranges, nil)))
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
	var status *connect.Response[zephyrv1.GetStatusResponse]
	var list *connect.Response[zephyrv1.ListRangesResponse]
	var group errgroup.Group // In an outage, each call waits for timeouts.
	group.Go(func() (err error) {
		status, err = p.source.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
		return err
	})
	group.Go(func() (err error) {
		list, err = p.source.ListRanges(ctx, connect.NewRequest(&zephyrv1.ListRangesRequest{IncludeSystem: true, AllowPartial: true}))
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	ranges := slices.Concat(list.Msg.Ranges, p.confirmGaps(status.Msg, list.Msg.UnreportedSpans))
	slices.SortFunc(ranges, func(a, b *zephyrv1.RangeStatus) int { return bytes.Compare(a.StartKey, b.StartKey) })
	p.history = append(p.history, sample{takenAt: time.Now(), traffic: sumTraffic(status.Msg), spans: groupRanges(listUserRanges(ranges))})
	for time.Since(p.history[0].takenAt) > historyLength {
		p.history = p.history[1:]
	}
	report, err := newReport(status.Msg, ranges, p.history)
	if err != nil {
		return nil, err
	}
	report.IsSettling = p.settling.addSample(status.Msg, ranges)
	return json.Marshal(report)
}

// confirmGaps drops the gaps that are new while no cell lacks a range. The cells are listed at different
// moments, so a range that splits or migrates meanwhile is missing from one listing.
func (p *Page) confirmGaps(status *zephyrv1.GetStatusResponse, gaps []*zephyrv1.RangeStatus) []*zephyrv1.RangeStatus {
	previous := p.gaps
	p.gaps = gaps
	if slices.ContainsFunc(status.Cells, func(cell *zephyrv1.CellStatus) bool { return cell.MayLackRanges || cell.Error != "" }) {
		return gaps
	}
	return slices.DeleteFunc(slices.Clone(gaps), func(gap *zephyrv1.RangeStatus) bool {
		return !slices.ContainsFunc(previous, func(old *zephyrv1.RangeStatus) bool { return bytes.Equal(old.StartKey, gap.StartKey) })
	})
}
