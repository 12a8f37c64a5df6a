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

// IsMediumError reports whether a read may have failed at a bad sector. Linux passes a device's medium error to a direct
// read as ENODATA, and a failed integrity check as EILSEQ. A buffered read, and any other status, gives EIO.
func IsMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

// IsAccessFailure reports whether the operating system failed an operation for another reason than
// a missing file. Such an error says nothing about the data, so it must never count as damage.
func IsAccessFailure(err error) bool {
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	return hasErrno && errno != syscall.ENOENT || errors.Is(err, fs.ErrPermission)
}
