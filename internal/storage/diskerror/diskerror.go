// Package diskerror classifies the errors of file operations.
package diskerror

import (
	"errors"
	"io/fs"
	"syscall"
)

// IsExhaustion reports whether an operation failed for lack of disk space or file descriptors, so
// that it can succeed when it is repeated.
func IsExhaustion(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// IsAccessFailure reports whether the operating system failed an operation for another reason than
// a missing file. Such an error says nothing about the data, so it must never count as damage.
func IsAccessFailure(err error) bool {
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	return hasErrno && errno != syscall.ENOENT || errors.Is(err, fs.ErrPermission)
}
