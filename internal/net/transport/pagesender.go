package transport

import (
	"cmp"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// A page below minOffloadedPageBytes can share a datagram with other replies.
	minOffloadedPageBytes = 3 << 10
	// Beyond maxOffloadedBytes the workers are behind, so the loop sends its pages itself.
	maxOffloadedBytes = 8 << 20
)

// sharedStream is the output of a connection to which workers write pages. Replies have no order, so the loop and the
// workers only have to write whole frames, and TLS records in the order of their encryption.
type sharedStream struct {
	// mutex guards the fields below, and all use of tls. The loop takes it only to use the stream, not for datagrams.
	mutex  sync.Mutex
	socket socket
	tls    *tlsSession
	// isWritable is set while the connection is open and the socket has accepted all earlier output.
	isWritable bool
	// unsent is the output of a worker that the socket has not accepted. The loop moves it to its backlog.
	unsent []byte
}

// lockStream keeps workers from the socket and the TLS session until unlockStream.
func (c *conn) lockStream() {
	if s := c.sharedStream; s != nil {
		s.mutex.Lock()
		if len(s.unsent) > 0 && !c.isClosed {
			c.backlog.appendUnsent(s.unsent)
		}
		s.unsent = nil
	}
}

func (c *conn) unlockStream() {
	if s := c.sharedStream; s != nil {
		s.isWritable = !c.isClosed && c.backlog.Len() == 0
		s.mutex.Unlock()
	}
}

// offloadedPage is a reply on its way through a worker.
type offloadedPage struct {
	conn    *conn
	message *wire.Message
	// buffer backs the items of message.
	buffer []byte

	// The worker sets the remaining fields. isWritten is false if the stream was not writable.
	isWritten, hasUnsentBytes bool
	sentBytes                 int
	err                       error
}

// pageSender has the pages of one loop that workers frame, encrypt and write. For a mean page that takes as long
// as ten gets, and a loaded loop is the process's scarcest thread. journal/list-pages.md has the measurements.
type pageSender struct {
	// open has the pages of this iteration, or is nil.
	open      *pageJob
	spareJobs []*pageJob
	// byteCount is the capacity of the buffers of all pages that have not finished.
	byteCount int
}

// pageJob is the pages that one worker sends.
type pageJob struct {
	pages []offloadedPage
	// run and finish are bound once.
	run, finish func()
}

// TrySendPage implements event.PageSender.
func (c *conn) TrySendPage(message *wire.Message, buffer []byte) bool {
	loop, sender := c.set.loop, &c.set.pages
	maxBytes := min(cmp.Or(loop.config.PoolBytes, maxOffloadedBytes), maxOffloadedBytes)
	if !loop.reservation.isActive() || len(buffer) < minOffloadedPageBytes || sender.byteCount+cap(buffer) > maxBytes ||
		c.socket == noSocket || c.blocked.outbound || c.backlog.Len() > 0 {
		return false
	}
	if c.sharedStream == nil {
		c.sharedStream = &sharedStream{socket: c.socket, tls: c.tls, isWritable: true}
	}
	if sender.open == nil {
		sender.open = c.set.allocatePageJob()
	}
	sender.open.pages = append(sender.open.pages, offloadedPage{conn: c, message: message, buffer: buffer})
	sender.byteCount += cap(buffer)
	return true
}

func (s *connSet) allocatePageJob() (job *pageJob) {
	if last := len(s.pages.spareJobs) - 1; last >= 0 {
		job, s.pages.spareJobs = s.pages.spareJobs[last], s.pages.spareJobs[:last]
		return job
	}
	job = &pageJob{}
	job.run, job.finish = job.writePages, func() { s.finishPageJob(job) }
	return job
}

// startPageJob passes the pages of this iteration to a worker.
func (s *connSet) startPageJob() {
	if job := s.pages.open; job != nil {
		s.pages.open = nil
		s.loop.Go(job.run, job.finish)
	}
}

// pageBuffers is scratch memory. A sync.Pool returns that of the same CPU, which its cache still holds.
type pageBuffers struct{ frame, ciphertext []byte }

var pageBufferPool = sync.Pool{New: func() any { return new(pageBuffers) }}

func (j *pageJob) writePages() {
	buffers := pageBufferPool.Get().(*pageBuffers)
	defer pageBufferPool.Put(buffers)
	for index := range j.pages {
		j.pages[index].write(buffers)
	}
}

func (p *offloadedPage) write(buffers *pageBuffers) {
	var err error
	if buffers.frame, err = appendFrame(buffers.frame[:0], p.message, &bufferPool{}); err != nil {
		return // The loop repeats it, and reports the error.
	}
	s, output := p.conn.sharedStream, buffers.frame
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.isWritten = s.isWritable; !p.isWritten {
		return
	}
	if s.tls != nil {
		output, p.err = s.tls.encrypt(buffers.ciphertext[:0], output)
		buffers.ciphertext = output
	}
	if p.err == nil {
		p.sentBytes, p.err = s.socket.send(output)
	}
	if p.hasUnsentBytes = p.err != nil || p.sentBytes < len(output); p.hasUnsentBytes {
		s.isWritable, s.unsent = false, append(s.unsent, output[p.sentBytes:]...)
	}
}

func (s *connSet) finishPageJob(job *pageJob) {
	for _, page := range job.pages {
		switch c := page.conn; {
		case page.err != nil:
			c.fail(page.err)
		case !page.isWritten:
			c.Send(page.message)
		default:
			s.counts.sentMessages++
			s.counts.writes++
			s.counts.sentBytes += page.sentBytes
			if page.hasUnsentBytes {
				c.lockStream()
				c.unlockStream()
				s.markDirty(c)
			}
		}
		s.pages.byteCount -= cap(page.buffer)
		s.pool.put(page.buffer)
	}
	clear(job.pages)
	job.pages, s.pages.spareJobs = job.pages[:0], append(s.pages.spareJobs, job)
}
