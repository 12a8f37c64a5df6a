package lifecycle

import "time"

// Day is the unit of a rule's ages.
const Day = 24 * time.Hour

// Clock is the time of one pass over the rules.
type Clock struct {
	Now time.Time
	// DayLength is Day, unless rules are being tested.
	DayLength time.Duration
}

// GetCutoff returns the time before which an age of days has passed. As in S3, an age ends at the next
// midnight UTC. It is at least the Unix epoch, before which no object was written.
func (c Clock) GetCutoff(days int32) time.Time {
	midnight, epoch := c.Now.Truncate(c.DayLength), time.Unix(0, 0)
	if time.Duration(days) > midnight.Sub(epoch)/c.DayLength {
		return epoch
	}
	return midnight.Add(-time.Duration(days) * c.DayLength)
}

// GetObjectCutoff returns the time before which a current object must have been written to have expired.
// isDue is false if the action expires no object now.
func (e *Expiration) GetObjectCutoff(clock Clock) (cutoff time.Time, isDue bool) {
	switch {
	case e != nil && e.Days != nil:
		return clock.GetCutoff(*e.Days), true
	case e != nil && e.Date != nil:
		return clock.Now, !e.Date.After(clock.Now)
	}
	return time.Time{}, false
}

// GetMarkerCutoff is GetObjectCutoff for a delete marker that is the only version of its key.
func (e *Expiration) GetMarkerCutoff(clock Clock) (cutoff time.Time, isDue bool) {
	if e != nil && e.ExpiredObjectDeleteMarker != nil {
		return clock.Now, *e.ExpiredObjectDeleteMarker
	}
	return e.GetObjectCutoff(clock)
}

// FindExpiry returns when the first rule expires a current object, and that rule's ID, which is empty if none does.
func (c *Configuration) FindExpiry(key string, size uint64, tags map[string]string, modifiedAt time.Time) (expiresAt time.Time, ruleID string) {
	for rule, selector := range c.GetEnabledRules() {
		action := rule.Expiration
		if action == nil || action.ExpiredObjectDeleteMarker != nil || !selector.Matches(key, size, tags) {
			continue
		}
		date := action.Date
		if date == nil {
			date = new(modifiedAt.UTC().Truncate(Day).AddDate(0, 0, int(*action.Days)+1))
		}
		if ruleID == "" || date.Before(expiresAt) {
			expiresAt, ruleID = *date, rule.ID
		}
	}
	return expiresAt, ruleID
}
