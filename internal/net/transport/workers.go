package transport

import (
	"sync"
	"sync/atomic"
)

const (
	// maxIdleWorkers bounds the goroutines that a loop keeps after a burst of work.
	maxIdleWorkers = 1024
	// maxThreadWorkers bounds the workers of a loop that keep their thread between two jobs.
	maxThreadWorkers = 4
)

type job struct{ work, done func() }

// workerPool runs jobs on persistent goroutines, whose stacks have already grown. A job never
// queues behind another: without an idle worker the pool starts one. It belongs to the loop.
type workerPool struct {
	post       func(callback func())
	goroutines *sync.WaitGroup
	workers    map[*worker]struct{}
	// These are stacks, so that the most recently used worker runs next. The workers that keep their thread go first.
	idleWithThread, idle []*worker
	// unstartedCount counts the jobs whose workers have yet to run.
	unstartedCount atomic.Int32
}

type worker struct {
	// job is written by the loop only while the worker is idle.
	job   job
	start startSignal
}

func (p *workerPool) submit(work, done func()) {
	w := p.takeWorker()
	w.job = job{work, done}
	p.unstartedCount.Add(1)
	w.start.send()
}

func (p *workerPool) takeWorker() (w *worker) {
	stack := &p.idleWithThread
	if len(*stack) == 0 {
		stack = &p.idle
	}
	if last := len(*stack) - 1; last >= 0 {
		w, *stack = (*stack)[last], (*stack)[:last]
		return w
	}
	return p.startWorker()
}

func (p *workerPool) startWorker() *worker {
	w := &worker{start: startSignal{channel: make(chan struct{}, 1), keepsThread: len(p.workers) < maxThreadWorkers}}
	if p.workers == nil {
		p.workers = map[*worker]struct{}{}
	}
	p.workers[w] = struct{}{}
	finish := func() { p.finishJob(w) }
	p.goroutines.Go(func() {
		for w.start.wait() {
			p.unstartedCount.Add(-1)
			w.job.work()
			w.start.reset()
			p.post(finish)
		}
	})
	return w
}

func (p *workerPool) finishJob(w *worker) {
	done := w.job.done
	w.job = job{}
	switch {
	case w.start.keepsThread:
		p.idleWithThread = append(p.idleWithThread, w)
	case len(p.idle) < maxIdleWorkers-maxThreadWorkers:
		p.idle = append(p.idle, w)
	default:
		delete(p.workers, w)
		w.start.close()
	}
	if done != nil {
		done()
	}
}

func (p *workerPool) close() {
	for w := range p.workers {
		w.start.close()
	}
}
