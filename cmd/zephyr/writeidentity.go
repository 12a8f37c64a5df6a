package main

import (
	"cmp"
	"crypto/rand"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// identityFlags are the flags that identify a write across its attempts.
type identityFlags struct {
	command     *cobra.Command
	requestID   string
	firstSentAt time.Time
}

func addIdentityFlags(command *cobra.Command) *identityFlags {
	f := &identityFlags{command: command}
	command.Flags().StringVar(&f.requestID, "request-id", "",
		"`ID` under which a repetition with the same --first-sent-at applies at most once")
	command.Flags().TimeVar(&f.firstSentAt, "first-sent-at", time.Time{}, []string{time.RFC3339Nano},
		"RFC 3339 `TIME` of the first attempt; an attempt more than 30 s later never applies")
	rejectRepetition(command, "request-id", "first-sent-at")
	return f
}

// getIdentity returns request_id and first_sent_at, with defaults for the flags that are not set.
func (f *identityFlags) getIdentity(now time.Time) (string, *timestamppb.Timestamp, error) {
	hasID, hasTime := f.command.Flags().Changed("request-id"), f.command.Flags().Changed("first-sent-at")
	switch {
	case hasID && f.requestID == "":
		return "", nil, newUsageError("--request-id is empty; give it a value, or omit the flag")
	case hasID && !hasTime:
		return "", nil, newUsageError("--request-id needs --first-sent-at, or a late repetition could apply twice; "+
			"pass the same time to each attempt, such as --first-sent-at %s", now.UTC().Format(time.RFC3339))
	case hasTime:
		now = f.firstSentAt
	}
	return cmp.Or(f.requestID, rand.Text()), timestamppb.New(now), nil
}

// setBatchIdentities gives defaults to the writes of batch that have no request_id. A cache would date them when it
// reads them, which may be long after the command has failed.
func setBatchIdentities(batch *zephyrv1.BatchRequest, now time.Time) {
	setDefaults := func(requestID *string, firstSentAt **timestamppb.Timestamp) {
		if *requestID == "" {
			*requestID, *firstSentAt = rand.Text(), cmp.Or(*firstSentAt, timestamppb.New(now))
		}
	}
	for _, operation := range batch.Operations {
		switch request := operation.Request.(type) {
		case *zephyrv1.BatchOperation_Put:
			setDefaults(&request.Put.RequestId, &request.Put.FirstSentAt)
		case *zephyrv1.BatchOperation_Delete:
			setDefaults(&request.Delete.RequestId, &request.Delete.FirstSentAt)
		case *zephyrv1.BatchOperation_Update:
			setDefaults(&request.Update.RequestId, &request.Update.FirstSentAt)
		case *zephyrv1.BatchOperation_DeleteVersion:
			setDefaults(&request.DeleteVersion.RequestId, &request.DeleteVersion.FirstSentAt)
		}
	}
}
