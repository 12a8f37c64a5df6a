package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestImportMustBeCompleteAndVisible(t *testing.T) {
	const end = 10
	job, loaded := importJob{bucket: "bucket", objectCount: 1, firstWriteID: 7}, newSuccess(7, 1)
	listed := []listedObject{{job.getKey(0), loaded.object}}
	newRead := func(start time.Duration, r result) read { return read{job.getKey(0), call{start: start, result: r}} }

	assert.Empty(t, job.checkResult(listed, []read{newRead(1, notFound), newRead(2, loaded), newRead(11, unavailable)}, end))
	assert.Len(t, job.checkResult(nil, nil, end), 1, "missing object")
	assert.Len(t, job.checkResult([]listedObject{{job.getKey(0), newSuccess(8, 1).object}}, nil, end), 1, "other object")
	assert.Len(t, job.checkResult(listed, []read{newRead(11, notFound)}, end), 1, "cached miss")
	assert.Len(t, job.checkResult(listed, []read{newRead(1, loaded), newRead(2, notFound)}, end), 1, "object disappears")
	assert.Len(t, job.checkResult(listed, []read{newRead(1, newSuccess(7, 2))}, end), 1, "object is loaded twice")
}
