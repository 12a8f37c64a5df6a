package versioncheck

import (
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// version is a version as the model knows it. It has no number, which a write of unknown outcome does not reveal.
type version struct {
	// id is that of the write that has added it, and updateID that of its last Update. The zero value is no version.
	id, updateID     uint64
	isNull, isMarker bool
}

// describeObject returns the zero value for nil.
func describeObject(object *zephyrv1.Object) version {
	if object == nil {
		return version{}
	}
	described := version{id: object.Size, isNull: !object.IsVersioned, isMarker: object.IsDeleteMarker}
	if object.IsDeleteMarker {
		described.id = uint64(object.ModifiedAt.GetSeconds())
	}
	_, _ = fmt.Sscan(string(object.Attributes), &described.updateID) // It stays 0 without attributes.
	return described
}

// selector names the version with id, the null version, or with neither the latest.
type selector struct {
	id     uint64
	isNull bool
}

type operationKind string

const (
	kindAdd           operationKind = "add"
	kindUpdate        operationKind = "update"
	kindDeleteVersion operationKind = "delete_version"
	kindGet           operationKind = "get"
	kindGetVersion    operationKind = "get_version"
	kindList          operationKind = "list"
	// kindRemove is a Delete without versioning, and kindAttach a WriteAttachments.
	kindRemove          operationKind = "remove"
	kindAttach          operationKind = "attach"
	kindListAttachments operationKind = "list_attachments"
	kindAggregate       operationKind = "aggregate"
)

type input struct {
	kind     operationKind
	selector selector
	// added is the new version, or has only the updateID of an update.
	added    version
	ifAbsent bool
	// lacksVersioning marks a Put or Delete without versioning.
	lacksVersioning bool
	attachments     [attachmentCount]attachmentInput
}

// output is nil for a write of unknown outcome.
type output struct {
	isRefused bool
	// reason is that of failed_precondition.
	reason string
	// versions has the returned versions, newest first. That of an add is the object that was current.
	versions []version
	isLatest bool
	// revision is that of the latest version if the output has that, and otherwise 0.
	revision uint64
	// attachments has those that the input reads.
	attachments attachmentIDs
	// objectCount and totalBytes are the result of an aggregate.
	objectCount, totalBytes uint64
}

// state is that of one key. It is immutable.
type state struct {
	// versions is ordered newest first.
	versions []version
	// seenRevision is the last revision that a read has returned, and hasChanged says that the next must be higher.
	seenRevision uint64
	hasChanged   bool
	attachments  attachmentIDs
}

func (s state) findVersion(named selector) int {
	return slices.IndexFunc(s.versions, func(v version) bool { return named == selector{} || v.id == named.id || named.isNull && v.isNull })
}

// listVersion returns the version at index, or nothing if that is negative.
func (s state) listVersion(index int) []version {
	if index < 0 {
		return nil
	}
	return s.versions[index : index+1]
}

func (s state) listCurrent() []version {
	if len(s.versions) == 0 || s.versions[0].isMarker {
		return nil
	}
	return s.versions[:1]
}

// execute applies the attachments of in together with its effect on the versions, or neither.
func (s state) execute(in input) (state, output) {
	if reason := s.attachments.findFailure(in); reason != "" {
		return s, output{isRefused: true, reason: reason}
	}
	next, out := s.executeOnVersions(in)
	if !out.isRefused {
		next.attachments, out.attachments = s.attachments.execute(in)
	}
	return next, out
}

// executeOnVersions returns what S3 does.
func (s state) executeOnVersions(in input) (state, output) {
	index, next := s.findVersion(in.selector), s
	next.versions = slices.Clone(s.versions)
	switch in.kind {
	case kindAttach, kindListAttachments:
		return s, output{}
	case kindAggregate:
		out := output{objectCount: uint64(len(s.versions))}
		for _, v := range s.versions {
			if !v.isMarker {
				out.totalBytes += v.id
			}
		}
		return s, out
	case kindGet:
		return s, output{versions: s.listCurrent()}
	case kindGetVersion:
		return s, output{versions: s.listVersion(index), isLatest: index == 0}
	case kindList:
		return s, output{versions: s.versions, isLatest: index == 0}
	case kindUpdate:
		if index < 0 || s.versions[index].isMarker {
			return s, output{isRefused: true}
		}
		next.versions[index].updateID, next.hasChanged = in.added.updateID, s.hasChanged || index == 0
		return next, output{versions: next.listVersion(index)}
	case kindDeleteVersion:
		if index >= 0 {
			next.versions, next.hasChanged = slices.Delete(next.versions, index, index+1), s.hasChanged || index == 0
		}
		return next, output{versions: s.listVersion(index)}
	}
	if in.ifAbsent && s.listCurrent() != nil {
		return s, output{isRefused: true, reason: "exists"}
	}
	if hasOnlyNullObject := len(s.versions) == 1 && s.versions[0].isNull && !s.versions[0].isMarker; in.lacksVersioning && len(s.versions) > 0 && !hasOnlyNullObject {
		return s, output{isRefused: true, reason: "has_versions"}
	}
	if in.kind == kindRemove {
		next.versions = nil
		return next, output{versions: s.listCurrent()}
	}
	next.versions = slices.DeleteFunc(next.versions, func(v version) bool { return v.isNull && in.added.isNull })
	next.versions, next.hasChanged = slices.Insert(next.versions, 0, in.added), true
	return next, output{versions: s.listCurrent()}
}

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(current, in, out any) (bool, any) {
		next, expected := current.(state).execute(in.(input))
		actual := out.(*output)
		if actual == nil {
			return true, next
		}
		isValid := actual.isRefused == expected.isRefused && actual.isLatest == expected.isLatest && slices.Equal(actual.versions, expected.versions) &&
			actual.reason == expected.reason && actual.attachments == expected.attachments &&
			actual.objectCount == expected.objectCount && actual.totalBytes == expected.totalBytes
		if actual.revision != 0 {
			isValid = isValid && actual.revision >= next.seenRevision && next.hasChanged == (actual.revision > next.seenRevision)
			next.seenRevision, next.hasChanged = actual.revision, false
		}
		return isValid, next
	},
	Equal: func(a, b any) bool {
		left, right := a.(state), b.(state)
		return left.seenRevision == right.seenRevision && left.hasChanged == right.hasChanged && left.attachments == right.attachments &&
			slices.Equal(left.versions, right.versions)
	},
}
