package wire

import (
	"encoding/binary"
	"io"
)

const (
	maxFrame = 256 << 10
	// A message of up to smallFrame bytes goes ahead of bulk.
	smallFrame = 16 << 10
	maxMessage = 1 << 30
)

type kind byte

const (
	// kindHello is each end's first frame, and holds a hello.
	kindHello kind = iota
	// These three start a call. They hold the length of its name, the name and the request.
	kindCall
	kindUpload
	kindDownload
	// kindReply and kindFailure end a call, with its response or its fault.Error.
	kindReply
	kindFailure
	// kindPart holds the next piece of a request or response that is too large for one frame.
	kindPart
	// kindData holds bytes of a stream, and kindLastData ends an upload as well.
	kindData
	kindLastData
	// kindCredit lets the other end send so many more bytes of a stream.
	kindCredit
	// kindCancel says that the caller has left.
	kindCancel
	kindPing
	kindPong
)

// header begins a frame: kind (1), call (8), size of the payload (4).
type header struct {
	kind kind
	// call is odd if the end that dialled made it.
	call uint64
	size int
}

const headerSize = 13

func (h header) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(b, byte(h.kind)), h.call), uint32(h.size))
}

func readHeader(r io.Reader, b *[headerSize]byte) (header, error) {
	_, err := io.ReadFull(r, b[:])
	return header{kind(b[0]), binary.BigEndian.Uint64(b[1:]), int(binary.BigEndian.Uint32(b[9:]))}, err
}

type hello struct {
	// Addr is set by a dialler that takes calls on this connection. It is where others would dial it.
	Addr string
	// Replaces says that the dialler has given up on the connection that the two had.
	Replaces bool
	// Window is how much of each stream may be sent to this end before any credit.
	Window   int
	Identity Identity
}
