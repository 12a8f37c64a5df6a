package lsm

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
)

// minRunsPerMerge keeps merges of a few runs, which gain little, from interrupting a larger one.
const minRunsPerMerge = 4

// minFreeFileCount is the free space, in files, below which runs are not merged with each other. Their inputs
// are freed only after several steps, and a merge into the base, which frees space, needs two files at most.
const minFreeFileCount = 3

// scheduledJob has at most one running step. Only the caller of chooseJob changes it.
type scheduledJob struct {
	mergeJob
	isRunning bool
}

func (j *scheduledJob) isFinished() bool { return j.span.IsEmpty() }

// findWaitingJob returns the last of jobs that has no running step, or nil.
func findWaitingJob(jobs []*scheduledJob) *scheduledJob {
	for _, job := range slices.Backward(jobs) {
		if !job.isRunning {
			return job
		}
	}
	return nil
}

// scheduler orders the steps of background merges. It has no effects.
type scheduler struct {
	limits  limits
	getSize sizeFunc
	// runMerges is a stack of unfinished merges within the delta. Each has newer, and so usually
	// smaller, runs than the one that it has interrupted.
	runMerges []*scheduledJob
	// baseMerges has the unfinished jobs of regions, and plan the regions of the last plan that have none yet.
	baseMerges []*scheduledJob
	plan       basePlan
	fileBytes  int64
	// isBaseTurn means that the last step was one of baseMerges.
	isBaseTurn bool
}

// chooseJob returns the job to take a step of, or nil. The caller sets its isRunning, and moves the start of its span.
func (s *scheduler) chooseJob(t tree, env environment) *scheduledJob {
	s.updateBaseMerges(t, env)
	s.updateRunMerges(t)
	var runningCount int64
	for _, job := range slices.Concat(s.baseMerges, s.runMerges) {
		if job.isRunning {
			runningCount++
		}
	}
	if env.availableBytes < minFreeFileCount*s.fileBytes*(1+runningCount) {
		if runningCount > 0 {
			return nil
		}
		s.runMerges = nil
	}
	baseMerge, runMerge := findWaitingJob(s.baseMerges), findWaitingJob(s.runMerges)
	// The two kinds take turns. In a flood, merges within the delta alone would let its filters outgrow
	// the memory, and merges into the base alone remove a run only when they have passed all keys.
	if s.isBaseTurn = baseMerge != nil && (runMerge == nil || !s.isBaseTurn); s.isBaseTurn {
		return baseMerge
	}
	return runMerge
}

func (s *scheduler) getRunCount() int { return s.limits.getRunCount(s.plan.debtBytes) }

// reset forgets all jobs.
func (s *scheduler) reset() { s.runMerges, s.baseMerges, s.plan.regions = nil, nil, nil }

// getDebtBacklog returns how far the merges into the base are behind, where 1 is as far as they should ever be.
func (s *scheduler) getDebtBacklog() float64 {
	return max(float64(s.plan.debtBytes)/float64(s.plan.allowedBytes+1)-1, 0)
}

// computeRunBacklog is the same for the merges within the delta. It rises slowly at first, because each flush adds a whole run.
func computeRunBacklog(runCount, maxRunCount int) float64 {
	excess := float64(max(runCount-maxRunCount, 0)) / float64(maxRunCount/2+1)
	return excess * excess
}

// updateBaseMerges adds a job if one is due and all others are running.
func (s *scheduler) updateBaseMerges(t tree, env environment) {
	if s.baseMerges = slices.DeleteFunc(s.baseMerges, (*scheduledJob).isFinished); findWaitingJob(s.baseMerges) != nil {
		return
	}
	if len(s.plan.regions) == 0 {
		s.fileBytes = chooseFileBytes(measureSpan(t, storage.AllKeys, s.getSize), s.limits.minFileBytes)
		regions := listRegions(t, s.limits.zones, s.fileBytes, s.getSize)
		s.plan = planBaseMerges(regions, s.fileBytes, s.limits, env, measureFilterBudget(t, env.cacheBytes))
		s.plan.regions = slices.DeleteFunc(s.plan.regions, func(r region) bool {
			return slices.ContainsFunc(s.baseMerges, func(job *scheduledJob) bool { return job.span.Overlaps(r.span) })
		})
		// A plan costs an index search for each region and run, which the merges that follow it amortize.
		s.plan.regions = s.plan.regions[:min(len(s.plan.regions), 1+len(regions)/64)]
	}
	if len(s.plan.regions) > 0 {
		s.baseMerges = append(s.baseMerges, &scheduledJob{mergeJob: s.plan.regions[0].planMerge(s.fileBytes)})
		s.plan.regions = s.plan.regions[1:]
	}
}

func (s *scheduler) updateRunMerges(t tree) {
	s.runMerges = slices.DeleteFunc(s.runMerges, (*scheduledJob).isFinished)
	candidates, futureRunCount, minCount := t.getDelta(), len(t.getDelta()), 2
	for _, job := range s.runMerges {
		futureRunCount -= max(len(t.selectRuns(job.runs))-1, 0)
		candidates, minCount = t.selectRuns(runRange{job.runs.newest + 1, allRuns.newest}), minRunsPerMerge
	}
	if futureRunCount <= s.getRunCount() {
		return
	}
	if index := slices.IndexFunc(candidates, isRunDamaged); index >= 0 {
		candidates = candidates[:index]
	}
	if len(candidates) < minCount {
		return
	}
	runBytes := make([]int64, len(candidates))
	for index := range candidates {
		runBytes[index] = measureSpan(candidates[index:index+1], storage.AllKeys, s.getSize)
	}
	first, last := chooseAdjacentRuns(runBytes, s.limits.memTableBytes/8)
	runs := runRange{oldest: candidates[last-1].id, newest: candidates[first].id}
	s.runMerges = append(s.runMerges, &scheduledJob{mergeJob: mergeJob{span: storage.AllKeys, runs: runs, fileBytes: s.fileBytes}})
}

func isRunDamaged(r run) bool {
	return slices.ContainsFunc(r.extents, func(e *extent) bool { return e.file.isDamaged.Load() })
}

// measureSpan returns the size of the extents of t in span.
func measureSpan(t tree, span storage.Span, getSize sizeFunc) (byteCount int64) {
	for _, e := range t.selectExtents(span) {
		byteCount += getSize(e, span)
	}
	return byteCount
}
