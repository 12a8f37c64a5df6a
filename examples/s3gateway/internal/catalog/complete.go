package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"

	"github.com/zephyrline/zephyr/client"
)

// ErrPartReplaced means that a part was uploaded again with other bytes while Complete was running.
var ErrPartReplaced = errors.New("a part changed while the upload was being completed")

// Completion describes the object that an upload becomes.
type Completion struct {
	Parts     []Part
	ETag      string
	Condition Condition
	Verifier  Verifier
}

// Verifier receives the bytes of a Completion's parts in order. An error leaves the upload as it was.
type Verifier interface {
	io.Writer
	// FinishPart is called after the last byte of each part.
	FinishPart() error
	// FinishObject is called after the last part.
	FinishObject() error
}

// Complete concatenates the parts into the object, if the condition holds, and ends the upload.
// Of concurrent Complete and Abort calls, at most one succeeds.
func (u *Upload) Complete(ctx context.Context, completion Completion) error {
	reader, writer := io.Pipe()
	isCopied := make(chan struct{})
	go func() {
		defer close(isCopied)
		writer.CloseWithError(u.copyParts(ctx, writer, completion))
	}()
	pending, request, err := u.bucket.getObjects().writeBlob(ctx, u.Key, Content{Body: reader, ETag: completion.ETag, uploadID: u.ID})
	_ = reader.Close() // Closing a pipe never fails.
	<-isCopied
	if err != nil {
		return err
	}

	// The timeout is far below claimLifetime, so this call cannot succeed with an expired claim.
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		current, replacedVersion, err := u.validateCompletion(ctx, completion)
		firstSentAt, checkErr := beginWrite(ctx)
		if err = cmp.Or(err, checkErr, pending.validateCommitDelay(firstSentAt)); err != nil {
			pending.abandon(ctx)
			return err
		}
		err = current.writeRecord(ctx, &claim{
			Location: request.Location, Size: request.Size, ETag: completion.ETag,
			ReplacedVersion: replacedVersion, IsConditional: completion.Condition != nil,
			RequestID: rand.Text(), FirstSentAt: firstSentAt,
		})
		if isRefusal(err) {
			pending.abandon(ctx)
		}
		if err == nil {
			if _, err := beginWrite(ctx); err != nil {
				// The claim may outlast a failed release, so the blob is left to the collector.
				return cmp.Or(current.releaseClaim(ctx), err)
			}
			err = current.executeClaim(ctx)
		}
		if err == nil {
			pending.finish(ctx)
		}
		if !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
}

// validateCompletion returns a version of the upload at which the parts are unchanged, and the
// version of the object for which the condition holds, or 0 for the missing key.
func (u *Upload) validateCompletion(ctx context.Context, completion Completion) (_ *Upload, replacedVersion uint64, err error) {
	current, err := u.bucket.GetUpload(ctx, u.ID)
	if err != nil {
		return nil, 0, err
	}
	uploaded, err := u.readParts(ctx)
	if err != nil {
		return nil, 0, err
	}
	etagsByKey := make(map[string]string, len(uploaded))
	for _, part := range uploaded {
		etagsByKey[part.Key] = string(part.Checksum)
	}
	for _, part := range completion.Parts {
		if etagsByKey[part.Key] != string(part.Checksum) {
			return nil, 0, u.confirmRefusal(ctx, ErrPartReplaced)
		}
	}
	_, err = u.bucket.getObjects().evaluateCondition(ctx, u.Key, func(object *client.Object) error {
		if object != nil {
			replacedVersion = object.Version
		}
		if completion.Condition == nil {
			return nil
		}
		return completion.Condition(object)
	})
	if err != nil {
		return nil, 0, u.confirmRefusal(ctx, err)
	}
	return current, replacedVersion, nil
}

// confirmRefusal returns cause once it holds for concurrent Complete calls too. It returns
// ErrNoSuchUpload if one of them has won, because that removes the parts and writes the object.
func (u *Upload) confirmRefusal(ctx context.Context, cause error) error {
	_, err := u.ListParts(ctx)
	return cmp.Or(err, cause)
}

func (u *Upload) copyParts(ctx context.Context, destination io.Writer, completion Completion) error {
	destination = io.MultiWriter(destination, completion.Verifier)
	for _, part := range completion.Parts {
		if err := u.copyPart(ctx, destination, part); err != nil {
			return err
		}
		if err := completion.Verifier.FinishPart(); err != nil {
			return err
		}
	}
	return completion.Verifier.FinishObject()
}

func (u *Upload) copyPart(ctx context.Context, destination io.Writer, part Part) error {
	current, file, err := u.bucket.getParts().open(ctx, part.Key)
	if errors.Is(err, client.ErrNotFound) {
		return ErrNoSuchUpload // Parts are deleted only after their upload.
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if string(current.Checksum) != string(part.Checksum) {
		return u.confirmRefusal(ctx, ErrPartReplaced)
	}
	_, err = io.Copy(destination, file)
	return err
}
