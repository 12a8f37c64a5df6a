package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
)

// maxRecordBytes is the most plaintext that one TLS record holds.
const (
	maxRecordBytes = 16 << 10
	// recordOverheadBytes is the header, content type and tag of a TLS 1.3 record.
	recordOverheadBytes = 5 + 1 + 16
	// maxOpaqueBytes bounds the input that yields no plaintext, such as a handshake. crypto/tls would
	// buffer a certificate chain of 256 KiB.
	maxOpaqueBytes = 2 * maxRecordBytes
)

var errOpaqueInput = fmt.Errorf("more than %d bytes of TLS records without application data", maxOpaqueBytes)

// tlsSession encrypts and decrypts in memory, so that the loop does all socket I/O itself.
type tlsSession struct {
	conn   *tls.Conn
	stream recordStream
}

// newTLSSession returns a session whose handshake runs on tcp. wrap is tls.Client or tls.Server.
func newTLSSession(tcp net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *tlsSession {
	s := &tlsSession{stream: recordStream{Conn: tcp}}
	s.conn = wrap(&s.stream, config)
	return s
}

// encrypt appends the records for plaintext to buffer.
func (s *tlsSession) encrypt(buffer, plaintext []byte) ([]byte, error) {
	// Growing record by record would copy a large output about five times, into untouched pages.
	buffer = slices.Grow(buffer, len(plaintext)+(len(plaintext)/maxRecordBytes+1)*recordOverheadBytes)
	// Decrypting can leave a record behind: an alert, or the response to a key update.
	s.stream.output = append(buffer, s.stream.output...)
	_, err := s.conn.Write(plaintext)
	buffer, s.stream.output = s.stream.output, nil
	return buffer, err
}

// takeOutput returns the records that decrypting has left behind.
func (s *tlsSession) takeOutput() (records []byte) {
	records, s.stream.output = s.stream.output, nil
	return records
}

// setInput supplies ciphertext, which must stay valid until decrypt returns no plaintext.
func (s *tlsSession) setInput(ciphertext []byte) { s.stream.input = ciphertext }

// decrypt returns the plaintext of the next record in buffer, or none once the input is used up.
func (s *tlsSession) decrypt(buffer []byte) ([]byte, error) {
	count, err := s.conn.Read(buffer)
	if count > 0 {
		s.stream.opaqueBytes = 0
	}
	if count > 0 || err == error(wouldBlockError{}) { //nolint:errorlint // crypto/tls does not wrap it.
		return buffer[:count], nil // The next call repeats a permanent error.
	}
	return nil, err
}

// recordStream is the net.Conn below a tls.Conn: the socket during the handshake, then buffers.
type recordStream struct {
	net.Conn
	isDetached bool
	input      []byte
	output     []byte
	// opaqueBytes is the input since the last plaintext.
	opaqueBytes int
	// bufferBytes estimates the input buffers of the tls.Conn, which never shrink.
	bufferBytes int
}

func (s *recordStream) Read(buffer []byte) (int, error) {
	if s.opaqueBytes > maxOpaqueBytes {
		return 0, errOpaqueInput
	}
	s.bufferBytes = max(s.bufferBytes, len(buffer), s.opaqueBytes)
	count, err := s.readInput(buffer)
	s.opaqueBytes += count
	return count, err
}

func (s *recordStream) readInput(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, wouldBlockError{}
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *recordStream) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// wouldBlockError is a temporary net.Error. crypto/tls keeps a partial record after such an error
// and resumes it in the next Read, whereas any other error is permanent.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no more input" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }
