// Package weight keeps the decoding of a file's metadata within a node's memory. Libraries make Go values of JSON, Thrift
// and Avro that may be a hundred times their text, so the text is weighed first, and a lease pays for it.
package weight

import (
	"context"
	"io"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// unleased is what any reader may use without asking.
const unleased = 1 << 20

// Meter adds up the memory that one decoding takes.
type Meter struct {
	ctx   context.Context
	lease *source.Lease
	// what names the metadata in a message.
	what         string
	used, leased int64
}

// NewMeter returns one that grows the lease. The caller releases that.
func NewMeter(ctx context.Context, lease *source.Lease, what string) *Meter {
	return &Meter{ctx: ctx, lease: lease, what: what}
}

// Add waits for so many more bytes, or refuses with fault.BadInput what the node could never hold.
func (m *Meter) Add(n int64) error {
	if n > m.Room() {
		return fault.New(fault.BadInput, "%s is too long for this node's --memory: decoding it may take over %s",
			m.what, humanize.IBytes(uint64(m.lease.Ceiling())))
	}
	m.used += n
	if m.used <= m.leased+unleased {
		return nil
	}
	more := m.used - m.leased
	m.leased = m.used
	return m.lease.Grow(m.ctx, more)
}

// Room is the most that Add would take.
func (m *Meter) Room() int64 { return m.lease.Ceiling() - m.used }

// Reset forgets what has become garbage.
func (m *Meter) Reset() { m.used = 0 }

// A decoder holds a JSON text's bytes in a growing buffer and in strings. Each value or name may be a map or a struct in a growing slice.
const perByte, perValue = 4, 128

// JSON is about the most memory that decoding a text takes.
func JSON[T string | []byte](text T) int64 { return weigh(new(scale), text) }

// scale is where a text that comes in parts stands.
type scale struct{ inString, escaped bool }

func weigh[T string | []byte](s *scale, text T) int64 {
	values := 0
	for i := range len(text) {
		switch c := text[i]; {
		case s.escaped:
			s.escaped = false
		case c == '"':
			s.inString = !s.inString
		case s.inString:
			s.escaped = c == '\\'
		case c == '{' || c == '[' || c == ',' || c == ':':
			values++
		}
	}
	return perByte*int64(len(text)) + perValue*int64(values)
}

// ReadJSON returns a reader of in that adds the weight of what it passes on.
func (m *Meter) ReadJSON(in io.Reader) io.Reader { return &jsonReader{meter: m, in: in} }

type jsonReader struct {
	meter *Meter
	in    io.Reader
	scale scale
}

func (r *jsonReader) Read(p []byte) (int, error) {
	const most = 16 << 10 // so that little of the next value is read before a Reset
	n, err := r.in.Read(p[:min(len(p), most)])
	if refusal := r.meter.Add(weigh(&r.scale, p[:n])); refusal != nil {
		return 0, refusal
	}
	return n, err
}
