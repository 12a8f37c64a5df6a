package main

import (
	"cmp"
	"crypto/rand"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// repetitionAge is the assumed age of a write that has --request-id and no --first-sent-at. It may
// repeat one from 30 s ago, whose record is kept for 35 s, so it must not apply after 5 more seconds.
const repetitionAge = 25 * time.Second

// identityFlags are the flags that identify a write across its attempts.
type identityFlags struct {
	requestID   string
	firstSentAt time.Time
}

func addIdentityFlags(command *cobra.Command) *identityFlags {
	f := &identityFlags{}
	command.Flags().StringVar(&f.requestID, "request-id", "", "`ID` under which a repetition within 30 s returns the first result")
	command.Flags().TimeVar(&f.firstSentAt, "first-sent-at", time.Time{}, []string{time.RFC3339Nano},
		"RFC 3339 `TIME` of the first attempt; the write never applies more than 30 s later")
	return f
}

// getIdentity returns request_id and first_sent_at, with defaults for the flags that are not set.
func (f *identityFlags) getIdentity(now time.Time) (string, *timestamppb.Timestamp) {
	if f.requestID != "" {
		now = now.Add(-repetitionAge)
	}
	return cmp.Or(f.requestID, rand.Text()), timestamppb.New(cmp.Or(f.firstSentAt, now))
}
