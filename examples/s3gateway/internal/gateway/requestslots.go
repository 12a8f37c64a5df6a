package gateway

import (
	"sync"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"
)

// A bucket may use up to usedSlotsPerFreeSlot times as many slots as are free. So one bucket can have 1,024
// requests in progress, and if those all wait for its account or its range, the other buckets still get slots.
const requestSlotCount, usedSlotsPerFreeSlot = 1280, 4

// requestSlots limits the requests in progress.
type requestSlots struct {
	mutex              sync.Mutex
	usedCount          int
	usedCountsByBucket map[string]int
}

// holdSlot runs the later handlers, or answers SlowDown. It must follow validateRequest.
func (s *requestSlots) holdSlot(ctx fiber.Ctx) error {
	bucket := getAdmission(ctx.RequestCtx()).target.bucket
	if !s.tryAcquire(bucket) {
		return controllers.WrapMiddleware(func(fiber.Ctx) error { return s3err.GetAPIError(s3err.ErrSlowDown) }, nil, nil)(ctx)
	}
	defer s.release(bucket)
	return ctx.Next()
}

func (s *requestSlots) tryAcquire(bucket string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedCountsByBucket[bucket] >= usedSlotsPerFreeSlot*(requestSlotCount-s.usedCount) {
		return false
	}
	s.usedCount++
	s.usedCountsByBucket[bucket]++
	return true
}

func (s *requestSlots) release(bucket string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedCount--
	if s.usedCountsByBucket[bucket]--; s.usedCountsByBucket[bucket] == 0 {
		delete(s.usedCountsByBucket, bucket)
	}
}
