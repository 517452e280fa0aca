package segments

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"bulkhead/internal/data/columns"
)

// Codebook has the shapes and dictionaries that many segments of a Writer share. It only
// grows, so its bytes at any time serve all segments that were sealed before.
type Codebook struct{ latest atomic.Pointer[edition] }

// edition is a codebook at one time. It is decoded once for all the shards that a node builds, since each may have a thousand.
type edition struct {
	encoded []byte
	entries func() ([]entry, error)
}

func newEdition(encoded []byte) *edition {
	return &edition{encoded, sync.OnceValues(func() ([]entry, error) { return parseEntries(encoded) })}
}

// NewCodebook undoes Bytes. It keeps encoded.
func NewCodebook(encoded []byte) *Codebook {
	c := new(Codebook)
	c.latest.Store(newEdition(encoded))
	return c
}

// Bytes returns what another node needs to read the parts.
func (c *Codebook) Bytes() []byte { return c.latest.Load().encoded }

// entries must not be changed.
func (c *Codebook) entries() ([]entry, error) { return c.latest.Load().entries() }

// entry is what a codebook says of one column.
type entry struct {
	Shape shape
	// Words has, for each lane, a byte of length and the text of each word.
	Words [][]byte
	// stems has those of each lane, or nil if it does not abridge its literals.
	stems [][][]byte
}

// appendEntry writes varints. A node of a large fleet parses thousands of codebooks, which took CBOR a twentieth of its sorts' time.
//
//	a count of pieces, and for each its length and 0, or its alphabet plus 1
//	a count of lanes, and for each the bytes of its words, and 0, or those of its stems plus 1; and then the words and the stems
func appendEntry(dst []byte, c columnWriter, text []byte) []byte {
	number := func(n int) { dst = binary.AppendUvarint(dst, uint64(n)) }
	number(len(c.shape))
	for _, p := range c.shape {
		if number(int(p.Len)); p.Digits {
			number(int(p.Alphabet) + 1)
		} else {
			number(0)
		}
	}
	number(len(c.lanes))
	for _, l := range c.lanes {
		var words []byte
		for i := 1; l.dictionary != nil && i < len(l.dictionary.words); i++ {
			word := l.dictionary.words[i]
			words = append(append(words, byte(word.Len)), word.In(text)...)
		}
		if number(len(words)); l.stems == nil {
			number(0)
			dst = append(dst, words...)
		} else {
			number(len(l.stems.words) + 1)
			dst = append(append(dst, words...), l.stems.words...)
		}
	}
	return dst
}

func parseEntries(rest []byte) (entries []entry, err error) {
	// number returns 0 in the place of one that is not there, or is above most.
	number := func(most int) int {
		n, size := binary.Uvarint(rest)
		if size <= 0 || n > uint64(most) {
			rest, err = nil, errDamaged
			return 0
		}
		rest = rest[size:]
		return int(n)
	}
	take := func(n int) (taken []byte) {
		if n > len(rest) {
			rest, n, err = nil, 0, errDamaged
		}
		taken, rest = rest[:n], rest[n:]
		return taken
	}
	for len(rest) > 0 {
		e := entry{Shape: make(shape, number(longestShaped))}
		for i := range e.Shape {
			n, alphabet := number(longestShaped), number(len(columns.Alphabets))
			e.Shape[i] = piece{Len: uint32(n), Digits: alphabet > 0, Alphabet: uint8(max(alphabet-1, 0))}
		}
		e.Words = make([][]byte, number(len(rest)))
		e.stems = make([][][]byte, len(e.Words))
		for k := range e.Words {
			words, stems := number(len(rest)), number(len(rest))
			if e.Words[k] = take(words); stems > 0 {
				e.stems[k] = [][]byte{}
				eachWord(take(stems-1), func(stem []byte) { e.stems[k] = append(e.stems[k], stem) })
			}
		}
		entries = append(entries, e)
	}
	return entries, err
}
