package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/textinput"
)

// versionParser checks the lines of [RunVersions], and turns each into a write.
type versionParser struct {
	*lineParser
	allowsUnorderedTimes bool
	// sourceVersion and isMarker belong to the current line.
	sourceVersion *string
	isMarker      bool

	// These describe the lines so far. sourceVersions has those of key, with "" for its null version.
	bucket, key    string
	modifiedAt     time.Time
	seenBuckets    map[string]bool
	sourceVersions map[string]bool
}

// parseVersions calls visit with the writes of each key of inputs, newest first. It fails with the first bad line.
func parseVersions(ctx context.Context, inputs []Input, allowsUnorderedTimes bool, visit func(history []*wire.Write) error) error {
	var history []*wire.Write
	p := &versionParser{lineParser: newLineParser(), allowsUnorderedTimes: allowsUnorderedTimes, seenBuckets: map[string]bool{}}
	p.readOtherField = p.readVersionField
	for index, input := range inputs {
		decoded, err := textinput.Decode(input.Reader)
		if err != nil {
			return fmt.Errorf("%s: %w", input.Name, err)
		}
		lines, position := bufio.NewScanner(decoded), origin{inputIndex: uint64(index), lineNumber: 1}
		for lines.Buffer(nil, maxLineBytes); lines.Scan(); position.lineNumber++ {
			line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
			if len(line) == 0 {
				continue
			}
			write, err := p.parseVersion(line)
			if err != nil {
				return fmt.Errorf("%s: %w", position.format(inputs), err)
			}
			if len(history) > 0 && !bytes.Equal(history[0].Key, write.Key) {
				if err := cmp.Or(visit(history), context.Cause(ctx)); err != nil {
					return err
				}
				history = nil
			}
			history = append(history, write)
		}
		if errors.Is(lines.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("%s: the line has more than %d bytes; expected one JSON object per line", position.format(inputs), maxLineBytes)
		} else if lines.Err() != nil {
			return fmt.Errorf("%s: %w", input.Name, lines.Err())
		}
	}
	if len(history) == 0 {
		return nil
	}
	return visit(history)
}

func (p *versionParser) readVersionField(name string) error {
	switch name {
	case "source_version", "sourceVersion":
		if p.sourceVersion != nil {
			return errors.New("the line has both source_version and sourceVersion")
		}
		text, err := p.readString("source_version")
		p.sourceVersion = new(string(text))
		return err
	case "is_delete_marker", "isDeleteMarker":
		token, err := p.decoder.ReadToken()
		if err == nil && token.Kind() != 't' && token.Kind() != 'f' && token.Kind() != 'n' {
			return fmt.Errorf("is_delete_marker is %.40q, expected true or false", token.String())
		}
		p.isMarker = p.isMarker || token.Kind() == 't'
		return err
	}
	return fmt.Errorf("unknown field %q; expected bucket, key, modified_at, source_version, is_delete_marker, size, checksum, location, attributes or user_metadata", name)
}

func (p *versionParser) parseVersion(line []byte) (*wire.Write, error) {
	put := &p.put
	p.sourceVersion, p.isMarker, put.ModifiedAt, put.Versioning, put.SourceVersion = nil, false, nil, 0, ""
	parsed, err := p.parseLine(line)
	switch {
	case err != nil:
		return nil, err
	case parsed.modifiedAt == noModifiedAt:
		return nil, errors.New("modified_at is missing; each version needs it")
	case p.isMarker && len(parsed.body) > 0:
		return nil, errors.New("is_delete_marker excludes size, checksum, location, attributes and user_metadata")
	}
	put.ModifiedAt, put.Versioning = timestamppb.New(time.Unix(0, parsed.modifiedAt)), zephyrv1.Versioning_VERSIONING_SUSPENDED
	if p.sourceVersion != nil && *p.sourceVersion != "" && *p.sourceVersion != "null" { // S3 lists the null version as "null".
		put.Versioning, put.SourceVersion = zephyrv1.Versioning_VERSIONING_ENABLED, *p.sourceVersion
	}
	if err := cmp.Or(keys.ValidatePut(put), p.checkOrder(put)); err != nil {
		return nil, err
	}
	return EncodeVersion(put, p.isMarker), nil
}

// checkOrder returns an error unless the version of put may follow the earlier lines.
func (p *versionParser) checkOrder(put *zephyrv1.PutRequest) error {
	switch {
	case put.Bucket != p.bucket && p.seenBuckets[put.Bucket]:
		return fmt.Errorf("bucket %q appears again after another; the lines of a bucket must be adjacent", put.Bucket)
	case put.Bucket == p.bucket && put.Key < p.key:
		return fmt.Errorf("key %.80q follows %.80q; the keys of a bucket must be in UTF-8 byte order", put.Key, p.key)
	case put.Bucket != p.bucket || put.Key != p.key:
		p.bucket, p.key, p.seenBuckets[put.Bucket], p.sourceVersions = put.Bucket, put.Key, true, map[string]bool{}
	case p.sourceVersions[put.SourceVersion]:
		return fmt.Errorf("key %.80q has the version %q twice", put.Key, cmp.Or(put.SourceVersion, "null"))
	case len(p.sourceVersions) == keys.MaxHistoryLength:
		return fmt.Errorf("key %.80q has more than %d versions", put.Key, keys.MaxHistoryLength)
	case put.ModifiedAt.AsTime().After(p.modifiedAt) && !p.allowsUnorderedTimes:
		return fmt.Errorf("key %.80q has a version of %s after one of %s; sort the lines of each key newest first, with its delete markers "+
			"among them, or pass --allow-unordered-times if the order is right", put.Key, put.ModifiedAt.AsTime().Format(time.RFC3339Nano), p.modifiedAt.Format(time.RFC3339Nano))
	}
	p.sourceVersions[put.SourceVersion], p.modifiedAt = true, put.ModifiedAt.AsTime()
	return nil
}
