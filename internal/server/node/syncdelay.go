package node

import (
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// maxSyncDelay lets a node with the fault still shut down.
const maxSyncDelay = 10 * time.Second

// wrapWithSyncDelay makes each fsync on fs wait for syncDelay, if fault injection is on.
func (e *environment) wrapWithSyncDelay(fs vfs.FS) vfs.FS {
	if !e.config.EnableFaultInjection {
		return fs
	}
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(e.syncDelay.Load()))
		}
		return nil
	}))
}

func (n *node) handleSyncDelay(writer http.ResponseWriter, request *http.Request) {
	delay, err := time.ParseDuration(request.URL.Query().Get("delay"))
	if err != nil || delay < 0 || delay > maxSyncDelay {
		http.Error(writer, "the parameter delay must be a duration from 0s to "+maxSyncDelay.String(), http.StatusBadRequest)
		return
	}
	n.syncDelay.Store(int64(delay))
	n.logger.Warn("fault injection: set the delay of fsyncs", "delay", delay)
}
