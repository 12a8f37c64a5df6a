package gateway

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// payloadHashName is a header, and in a presigned URL also a query parameter. Its value is a SHA-256 hash
// or a payload type.
const payloadHashName = "X-Amz-Content-Sha256"

// guardPayload adds the checks of a request's body that versitygw lacks. It precedes the authentication,
// which stacks versitygw's decoders on the reader that guardPayload installs.
func guardPayload(ctx fiber.Ctx) error {
	payloadHash, isPresigned := ctx.Get(payloadHashName), utils.IsPresignedURLAuth(ctx)
	isDecoded := utils.IsStreamingPayload(payloadHash) && !isPresigned
	switch {
	case ctx.Get("X-Amz-Trailer") != "" && (!isDecoded || !strings.HasSuffix(payloadHash, "-TRAILER")):
		return newNotImplementedError("x-amz-trailer needs an Authorization header, and a payload type with a trailer in %s", payloadHashName)
	case isPresigned && utils.HasAwsChunkedEncoding(ctx.Get(fiber.HeaderContentEncoding)):
		return newNotImplementedError("a presigned URL does not support the Content-Encoding aws-chunked")
	}
	removeImpliedContentLength(ctx)
	body, isStreamed := utils.ContextKeyBodyStream.Get(ctx).(io.Reader)
	if !isStreamed {
		body = bytes.NewReader(ctx.Request().Body())
	}
	body = &rawBodyReader{stream: body, hasFinalChunk: isDecoded}
	if isPresigned {
		for _, hash := range []string{payloadHash, ctx.Query(payloadHashName)} {
			var err error
			if body, err = newPresignedBodyReader(body, hash); err != nil {
				return err
			}
		}
	}
	utils.ContextKeyBodyReader.Set(ctx, body)
	return nil
}

// removeImpliedContentLength lets versitygw answer MissingContentLength. fasthttp gives a request without
// that header the length 0, so a PUT would replace its object with an empty one.
func removeImpliedContentLength(ctx fiber.Ctx) {
	header := &ctx.Request().Header
	for name := range header.AllInOrder() { // It parses the headers as they were received.
		if bytes.EqualFold(name, []byte(fiber.HeaderContentLength)) {
			return
		}
	}
	if header.ContentLength() == 0 {
		header.Del(fiber.HeaderContentLength)
	}
}

// newPresignedBodyReader verifies payloadHash. versitygw neither verifies nor decodes a presigned body.
func newPresignedBodyReader(body io.Reader, payloadHash string) (io.Reader, error) {
	switch {
	case payloadHash == "" || utils.IsUnsignedPaylod(payloadHash):
		return body, nil
	case utils.IsSpecialPayload(payloadHash):
		return nil, newNotImplementedError("a presigned URL does not support the payload type %s", payloadHash)
	}
	return utils.NewHashReader(body, payloadHash, utils.HashTypeSha256Hex)
}

// rawBodyReader reports a truncated body as IncompleteBody. versitygw's readers treat io.ErrUnexpectedEOF
// as the regular end, and then skip the last chunk's signature and the trailing checksum.
type rawBodyReader struct {
	stream io.Reader
	// hasFinalChunk is set for an aws-chunked body. Its decoder stops reading once it has verified the
	// final chunk, so any read at the end of stream means that the body is truncated.
	hasFinalChunk bool
	// err follows the last bytes in a call of its own, so that the decoder gets those first.
	err error
}

func (r *rawBodyReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil {
		count, r.err = r.stream.Read(buffer)
	}
	switch {
	case count > 0 || r.err == nil:
		return count, nil
	case errors.Is(r.err, io.EOF) && !r.hasFinalChunk:
		return 0, io.EOF
	case errors.Is(r.err, os.ErrDeadlineExceeded):
		return 0, newRequestTimeoutError("the body of the request has stalled")
	}
	return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
}

// reportTruncatedBodies answers IncompleteBody to a body that ends within the 8 KiB that fasthttp reads before
// any handler runs. versitygw answers InternalError.
func reportTruncatedBodies(httpServer *fasthttp.Server) {
	handleOtherError := httpServer.ErrorHandler
	httpServer.ErrorHandler = func(ctx *fasthttp.RequestCtx, err error) {
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			handleOtherError(ctx, err)
			return
		}
		failure := s3err.GetAPIError(s3err.ErrIncompleteBody)
		ctx.SetStatusCode(failure.StatusCode())
		ctx.SetContentType(fiber.MIMEApplicationXML)
		ctx.SetBody(failure.XMLBody(utils.NewS3RequestID(), utils.NewS3HostID()))
	}
}

// exactLengthReader fails unless the decoded body has the length that its request declares.
type exactLengthReader struct {
	body           io.Reader
	remainingBytes int64
}

func (r *exactLengthReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	if r.remainingBytes -= int64(count); r.remainingBytes < 0 || r.remainingBytes > 0 && errors.Is(err, io.EOF) {
		return 0, s3err.GetAPIError(s3err.ErrContentLengthMismatch)
	}
	return count, err
}
