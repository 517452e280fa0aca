package plan

import (
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
)

// Objects returns the files that the tasks read, in order.
func (p *Plan) Objects() []source.Object {
	objects := make([]source.Object, 0, p.Files)
	for _, task := range p.Tasks {
		for _, piece := range task.Pieces {
			objects = append(objects, piece.Object)
		}
	}
	return slices.Compact(objects)
}

// Skip takes files out of a plan whose tasks have not begun.
func (p *Plan) Skip(skip func(source.Object) bool) {
	for i, task := range p.Tasks {
		p.Tasks[i] = task.only(func(piece format.Piece) bool { return !skip(piece.Object) })
	}
	p.Tasks = slices.DeleteFunc(p.Tasks, func(task Task) bool { return len(task.Pieces) == 0 })
	before := p.Files
	p.sumUp()
	p.SkippedFiles += before - p.Files
	p.LateSkips += before - p.Files
}

// sumUp sets what follows from the tasks' files.
func (p *Plan) sumUp() {
	objects, listing := p.Objects(), xxh3.New()
	p.Files, p.Bytes, p.Listing = len(objects), 0, ""
	var line []byte
	for _, o := range objects {
		p.Bytes += o.Size
		line = strconv.AppendInt(append(appendQuoted(line[:0], o.URL), ' '), o.Size, 10)
		line = append(appendQuoted(append(line, ' '), o.Version), '\n')
		_, _ = listing.Write(line)
	}
	if sum := listing.Sum128().Bytes(); p.Files > 0 {
		p.Listing = hex.EncodeToString(sum[:])
	}
}

// appendQuoted is strconv.AppendQuote, which alone would take a third of the planning of many files.
func appendQuoted(b []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return strconv.AppendQuote(b, s)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}
