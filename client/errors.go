package client

import (
	"context"
	"errors"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	methodtable "github.com/zephyrline/zephyr/internal/net/method"
)

// Code classifies an Error. The values are the error codes of the HTTP and gRPC interface.
type Code string

// The error codes.
const (
	// CodeNotFound means that Get or Update found no such key.
	CodeNotFound Code = "not_found"
	// CodeFailedPrecondition means that a write's condition did not hold. Nothing changed.
	CodeFailedPrecondition Code = "failed_precondition"
	// CodeInvalidArgument means that a field is invalid, which the message names. Nothing changed.
	CodeInvalidArgument Code = "invalid_argument"
	// CodePermissionDenied means that the certificate's role does not permit the call.
	CodePermissionDenied Code = "permission_denied"
	// CodeResourceExhausted means that the call was shed under overload. Nothing changed.
	CodeResourceExhausted Code = "resource_exhausted"
	// CodeUnavailable means that no attempt succeeded. A write may or may not have been applied.
	CodeUnavailable Code = "unavailable"
	// CodeDeadlineExceeded means that time ran out. A write may or may not have been applied.
	CodeDeadlineExceeded Code = "deadline_exceeded"
	// CodeCanceled means that the context was canceled. A write may or may not have been applied.
	CodeCanceled Code = "canceled"
)

// Reason says why a condition did not hold.
type Reason string

// The reasons of CodeFailedPrecondition.
const (
	// ReasonAbsent means that a condition needs an object, and the key has none.
	ReasonAbsent Reason = "absent"
	// ReasonExists means that IfAbsent is set, and the key has an object.
	ReasonExists Reason = "exists"
	// ReasonMismatch means that a field of the object differs from its condition.
	ReasonMismatch Reason = "mismatch"
	// ReasonLatestMismatch means that the key's latest version differs from IfLatestVersion.
	ReasonLatestMismatch Reason = "latest_mismatch"
	// ReasonLocationEnqueued means that the write stores a Location that an earlier write of the key has put into the garbage queue.
	ReasonLocationEnqueued Reason = "location_enqueued"
	// ReasonVersionExists means that the key already has a version with the write's SourceVersion.
	ReasonVersionExists Reason = "version_exists"
	// ReasonHasVersions means that a Put or Delete lacks Versioning, and the key has a version history.
	ReasonHasVersions Reason = "has_versions"
	// ReasonAttachmentAbsent means that a condition needs an attachment, which does not exist.
	ReasonAttachmentAbsent Reason = "attachment_absent"
	// ReasonAttachmentExists means that an attachment with IfAbsent exists.
	ReasonAttachmentExists Reason = "attachment_exists"
	// ReasonAttachmentMismatch means that an attachment has another revision than IfRevision.
	ReasonAttachmentMismatch Reason = "attachment_mismatch"
)

// Targets for errors.Is. Each matches every Error with its code. An Error with CodeCanceled matches
// context.Canceled, and one with CodeDeadlineExceeded also matches context.DeadlineExceeded.
var (
	ErrNotFound           error = &Error{Code: CodeNotFound}
	ErrFailedPrecondition error = &Error{Code: CodeFailedPrecondition}
	ErrInvalidArgument    error = &Error{Code: CodeInvalidArgument}
	ErrPermissionDenied   error = &Error{Code: CodePermissionDenied}
	ErrResourceExhausted  error = &Error{Code: CodeResourceExhausted}
	ErrUnavailable        error = &Error{Code: CodeUnavailable}
	ErrDeadlineExceeded   error = &Error{Code: CodeDeadlineExceeded}
)

// ErrClosed is the cause of the Error, with CodeUnavailable, that a closed Client returns.
var ErrClosed = errors.New("the client is closed")

// Error is the type of every error from a call of Client.
type Error struct {
	Code    Code
	Message string
	// Reason is set for CodeFailedPrecondition, unless the cluster's upgrade to version 5 is not finalized.
	Reason Reason
	// RetryAfter is how long the service asks the caller to wait, or 0.
	RetryAfter time.Duration

	cause error
}

// Error returns the code and the message.
func (e *Error) Error() string {
	if e.Message == "" {
		return "zephyr: " + string(e.Code)
	}
	return "zephyr: " + string(e.Code) + ": " + e.Message
}

// Is reports whether target is an Error with the same code.
func (e *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && other.Code == e.Code
}

// Unwrap returns the context's error or ErrClosed, if one of them is the cause.
func (e *Error) Unwrap() error { return e.cause }

var codesByWireCode = map[wire.Code]Code{
	wire.Code_CODE_NOT_FOUND:           CodeNotFound,
	wire.Code_CODE_FAILED_PRECONDITION: CodeFailedPrecondition,
	wire.Code_CODE_INVALID_ARGUMENT:    CodeInvalidArgument,
	wire.Code_CODE_PERMISSION_DENIED:   CodePermissionDenied,
	wire.Code_CODE_RESOURCE_EXHAUSTED:  CodeResourceExhausted,
	wire.Code_CODE_DEADLINE_EXCEEDED:   CodeDeadlineExceeded,
}

// newServiceError maps any other code to CodeUnavailable, which promises nothing about the outcome.
func newServiceError(failure *wire.Error) *Error {
	code, isKnown := codesByWireCode[failure.Code]
	if !isKnown {
		code = CodeUnavailable
	}
	err := &Error{Code: code, Message: failure.Message, RetryAfter: time.Duration(failure.RetryAfterMilliseconds) * time.Millisecond}
	err.Reason = Reason(methodtable.GetReasonName(failure.Reason))
	if code == CodeDeadlineExceeded {
		err.cause = context.DeadlineExceeded
	}
	return err
}

func newContextError(cause error) *Error {
	code := CodeCanceled
	if errors.Is(cause, context.DeadlineExceeded) {
		code = CodeDeadlineExceeded
	}
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

func newClosedError() *Error {
	return &Error{Code: CodeUnavailable, Message: ErrClosed.Error(), cause: ErrClosed}
}

func newDecodingError(cause error) *Error {
	return &Error{Code: CodeUnavailable, Message: "decode the reply: " + cause.Error()}
}
