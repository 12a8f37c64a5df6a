// Package repository stores the files of backups in a directory or an S3 bucket.
package repository

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// Repository is a set of files, whose names have slashes as separators. It is safe for concurrent use.
type Repository interface {
	// Write creates or replaces a file, atomically and durably.
	Write(ctx context.Context, name string, content []byte) error
	// Read returns the content of a file, in the memory of buffer if it fits. buffer may be nil.
	Read(ctx context.Context, name string, buffer []byte) ([]byte, error)
	// List returns the size of each file below directory, by its full name.
	List(ctx context.Context, directory string) (map[string]int64, error)
	// Delete succeeds if the file does not exist.
	Delete(ctx context.Context, name string) error
}

// VisitFiles is Repository.List in any order, until visit fails. It holds no listing of a directory or a bucket in memory.
func VisitFiles(ctx context.Context, files Repository, directory string, visit func(name string, size int64) error) error {
	switch files := files.(type) {
	case Directory:
		return files.visitFiles(ctx, directory, visit)
	case *bucket:
		return files.visitFiles(ctx, directory, visit)
	}
	sizes, err := files.List(ctx, directory)
	for name, size := range sizes {
		if err == nil {
			err = visit(name, size)
		}
	}
	return err
}

func collectSizes(ctx context.Context, files Repository, directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := VisitFiles(ctx, files, directory, func(name string, size int64) error {
		sizes[name] = size
		return nil
	})
	if err != nil {
		return nil, err
	}
	return sizes, nil
}

// errInvalidURL does not quote the URL, which may hold a password.
var errInvalidURL = errors.New("expected a URL of the form file:///DIRECTORY or s3://BUCKET/PREFIX, without a user, port or query")

// NewLocation checks rawURL, and adds the endpoint and the credentials that the AWS environment
// variables name. They are the only source, so no instance metadata service is ever contacted.
func NewLocation(rawURL string) (*zephyrv1.BackupLocation, error) {
	parsed, err := parseURL(rawURL)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "file" {
		return &zephyrv1.BackupLocation{Url: rawURL}, nil
	}
	location := &zephyrv1.BackupLocation{
		Url:         rawURL,
		Endpoint:    cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
		Region:      cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		AccessKeyId: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	if location.AccessKeyId == "" || location.SecretAccessKey == "" {
		return nil, errors.New("an s3:// URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	return location, nil
}

// OpenFunc returns the repository at location. It performs no I/O.
type OpenFunc func(location *zephyrv1.BackupLocation) (Repository, error)

// minAttemptCount attempts that stall fit in the timeout of a command.
const minAttemptCount = 4

// Open implements OpenFunc for a store. It retries only briefly, because the command repeats its request, or reads the files itself.
func Open(location *zephyrv1.BackupLocation) (Repository, error) {
	return openRepository(location, timeouts{timeout: 20 * time.Second, idleTimeout: 30 * time.Second})
}

// OpenWithTimeout returns a repository whose calls outlast the transient failures of an S3 server for timeout, and then fail with [ErrTransient].
func OpenWithTimeout(location *zephyrv1.BackupLocation, timeout time.Duration) (Repository, error) {
	return openRepository(location, timeouts{timeout: timeout, idleTimeout: timeout / minAttemptCount})
}

func openRepository(location *zephyrv1.BackupLocation, limits timeouts) (Repository, error) {
	parsed, err := parseURL(location.GetUrl())
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "file" {
		return Directory(parsed.Path), nil
	}
	return newBucket(location, parsed.Host, strings.Trim(path.Clean("/"+parsed.Path), "/"), limits), nil
}

func parseURL(rawURL string) (*url.URL, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.User != nil || parsed.Port() != "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, errInvalidURL
	}
	isDirectory := parsed.Scheme == "file" && parsed.Host == "" && path.IsAbs(parsed.Path)
	if isBucket := parsed.Scheme == "s3" && parsed.Host != ""; !isDirectory && !isBucket {
		return nil, errInvalidURL
	}
	return parsed, nil
}
