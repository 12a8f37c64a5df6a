package lsm

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// mergeStep writes about one file of a job. Any steps may run at once, beside flushes and installations.
type mergeStep struct {
	// runs ends at the newest of inputs. writeMergeStep lowers the end of span to that of outputs.
	mergeJob
	pin     spanPin
	inputs  tree
	outputs []*file
	// replacedSpans is where records have entered or left runs since the step took its inputs. Its
	// outputs are outdated there. treeWriter.mutex guards it.
	replacedSpans []storage.Span
}

func (s *mergeStep) addReplacedSpans(spans ...storage.Span) {
	for _, span := range spans {
		s.replacedSpans = append(s.replacedSpans, cloneSpan(span))
	}
}

// isOutdatedBy reports whether a merge of the runs merged moves records into or out of those of s. One
// that lies within them keeps their newest records, so the outputs of s replace its outputs too.
func (s *mergeStep) isOutdatedBy(merged runRange) bool {
	overlaps := merged.oldest <= s.runs.newest && s.runs.oldest <= merged.newest
	return overlaps && (merged.oldest < s.runs.oldest || s.runs.newest < merged.newest)
}

// runMergeStep writes and commits the first step of job, and returns the start of the job's rest.
func (e *Engine) runMergeStep(job mergeJob, pacer *pacer) (resumeKey []byte, err error) {
	step := e.treeWriter.beginMergeStep(job)
	defer e.treeWriter.endMergeStep(step)
	if !step.inputs.overlaps(job.span) {
		return job.span.End, nil
	}
	if err := e.writeMergeStep(step, pacer); err != nil {
		return nil, err
	}
	unused, err := e.treeWriter.commitMergeStep(step)
	e.discardFiles(unused, err)
	return step.span.End, err
}

func (e *Engine) writeMergeStep(step *mergeStep, pacer *pacer) error {
	isBase, writtenBytes := step.runs.oldest == baseID, &e.counters.runMergedBytes
	if isBase {
		writtenBytes = &e.counters.baseMergedBytes
	}
	output := e.newFileSeries(table.WriterOptions{HasFilter: !isBase, IsHot: isHot(step.inputs, step.span)}, step.fileBytes, writtenBytes)
	c := e.newCursor(nil, step.inputs, step.span, storage.IteratorOptions{})
	c.keepsDeletions = !isBase
	resumeKey, err := copyRecords(c, output, pacer)
	if err == nil {
		err = output.finishFile()
	}
	if err != nil {
		output.abort(err)
		return err
	}
	if step.outputs = output.files; resumeKey != nil {
		step.span.End = resumeKey
	}
	return nil
}

// isHot reports whether the first file that the oldest of the inputs has in span is mostly cached.
func isHot(inputs tree, span storage.Span) bool {
	for _, r := range slices.Backward(inputs) {
		if extents := r.selectExtents(span); len(extents) > 0 {
			return extents[0].file.GetCachedShare() > 0.5
		}
	}
	return false
}
