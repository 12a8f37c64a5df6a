package transport

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the goroutines that a loop keeps after a burst of work.
const maxIdleWorkers = 1024

type job struct{ work, done func() }

// workerPool runs jobs on persistent goroutines, whose stacks have already grown. A job never
// queues behind another: without an idle worker the pool starts one. It belongs to the loop.
type workerPool struct {
	post       func(callback func())
	goroutines *sync.WaitGroup
	workers    map[*worker]struct{}
	// idle is a stack, so that the most recently used worker runs next.
	idle []*worker
	// unstartedCount counts the jobs whose workers have yet to run.
	unstartedCount atomic.Int32
}

type worker struct {
	// job is written by the loop only while the worker is idle.
	job job
	// start has capacity 1. Closing it stops the worker.
	start chan struct{}
}

func (p *workerPool) submit(work, done func()) {
	var w *worker
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
	} else {
		w = p.startWorker()
	}
	w.job = job{work, done}
	p.unstartedCount.Add(1)
	w.start <- struct{}{}
}

func (p *workerPool) startWorker() *worker {
	w := &worker{start: make(chan struct{}, 1)}
	if p.workers == nil {
		p.workers = map[*worker]struct{}{}
	}
	p.workers[w] = struct{}{}
	finish := func() { p.finishJob(w) }
	p.goroutines.Go(func() {
		for range w.start {
			p.unstartedCount.Add(-1)
			w.job.work()
			p.post(finish)
		}
	})
	return w
}

func (p *workerPool) finishJob(w *worker) {
	done := w.job.done
	w.job = job{}
	if len(p.idle) < maxIdleWorkers {
		p.idle = append(p.idle, w)
	} else {
		delete(p.workers, w)
		close(w.start)
	}
	if done != nil {
		done()
	}
}

func (p *workerPool) close() {
	for w := range p.workers {
		close(w.start)
	}
}
