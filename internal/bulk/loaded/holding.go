package loaded

import (
	"encoding/binary"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Moment is when a job read its input, in the terms of its own cluster.
type Moment struct {
	_     struct{} `cbor:",toarray"`
	Space schema.OriginSpace
	Job   uint64
	At    mvcc.Timestamp
}

func (m Moment) precedes(other Moment) bool { return m.Space == other.Space && m.At < other.At }

// Holding is what a table holds of some files.
type Holding struct {
	// Origins are those of their rows. A file that gave no row has none.
	Origins schema.OriginRange
	Since   Moment
	// Reading stands for all that decides the rows' first keys beside the files themselves. Zero equals no Reading.
	Reading uint64
	// Filter stands for the WHERE that left out some of the rows. It is 0 if there was none.
	Filter uint64
	// Mingled is set if any older row may be one of the files' too: they were only marked, or some of their rows met stored ones.
	Mingled bool
	// LastMet, if above the job of Since, is the last job whose rows those may be. Ids are not in the order of publication.
	LastMet uint64 `since:"8"`
	// Partial is set if the table may never have had some of the rows, or has lost them other than by a DELETE.
	Partial bool
	// Undone is set if the job has been taken back. A later copy may have brought the same origins again.
	Undone bool
	// Queried is set if the files were a schema.Donor's, so that any row from a query may be one of theirs.
	Queried bool `since:"8"`
	// HeirOf, unless 0, is the TableIdentity of the table whose name this one must take for the Holding to count.
	HeirOf int64
	// Lo and Hi, if set, span the rows' first keys. All that earlier releases loaded has one origin, and only this tells it apart.
	Lo, Hi string
}

// rows returns the origins that the files' rows may have.
func (h Holding) rows() schema.OriginSet {
	if h.Mingled && !h.Undone {
		return schema.Origins(append(h.Since.Space.Until(max(h.Since.Job, h.LastMet), h.Since.At), h.Origins)...)
	}
	return schema.Origins(h.Origins)
}

// covers reports whether the table has had all the rows that an import would take under one of some Filters.
func (h Holding) covers(filters []uint64) bool {
	return !h.Partial && !h.Undone && (h.Filter == 0 || slices.Contains(filters, h.Filter))
}

// join returns a Holding that claims only what both do, and suspects every row that either does.
func (h Holding) join(later Holding) Holding {
	joined := Holding{Origins: h.Origins.Union(later.Origins), Since: h.Since, Mingled: h.Mingled || later.Mingled, Partial: true, Queried: h.Queried}
	if joined.Mingled {
		joined.Since, joined.LastMet = later.Since, max(h.LastMet, later.LastMet)
	}
	if h.Reading == later.Reading {
		joined.Reading = h.Reading
	}
	return joined
}

func (h *Holding) flags() []*bool { return []*bool{&h.Mingled, &h.Partial, &h.Undone, &h.Queried} }

// hasLastMet is the flag of a number that follows the others.
const hasLastMet = 1 << 4

// MarshalBinary gives varints, and then the two keys. Each file has several Holdings, so the numbers that mostly
// follow from others are given as differences from those.
func (h Holding) MarshalBinary() (encoded []byte, _ error) {
	var flags uint64
	for bit, flag := range h.flags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	if h.LastMet != 0 {
		flags |= hasLastMet
	}
	own := h.Since.Space.Import(h.Since.Job)
	for _, n := range []uint64{
		uint64(h.Since.Space), h.Since.Job, uint64(h.Since.At), uint64(h.Origins.First ^ own), uint64(h.Origins.Last - h.Origins.First),
		h.Reading, h.Filter, uint64(h.HeirOf), flags, uint64(len(h.Lo)),
	} {
		encoded = binary.AppendUvarint(encoded, n)
	}
	if h.LastMet != 0 {
		encoded = binary.AppendUvarint(encoded, h.LastMet)
	}
	return append(append(encoded, h.Lo...), h.Hi...), nil
}

// UnmarshalBinary undoes MarshalBinary.
func (h *Holding) UnmarshalBinary(encoded []byte) error {
	isWhole := true
	next := func() uint64 {
		n, length := binary.Uvarint(encoded)
		encoded, isWhole = encoded[max(length, 0):], isWhole && length > 0
		return n
	}
	h.Since = Moment{Space: schema.OriginSpace(next()), Job: next(), At: mvcc.Timestamp(next())}
	h.Origins.First = schema.Origin(next()) ^ h.Since.Space.Import(h.Since.Job)
	h.Origins.Last = h.Origins.First + schema.Origin(next())
	h.Reading, h.Filter, h.HeirOf = next(), next(), int64(next())
	flags, loLength := next(), next()
	if h.LastMet = 0; flags&hasLastMet != 0 {
		h.LastMet = next()
	}
	if !isWhole || loLength > uint64(len(encoded)) || flags >= 2*hasLastMet {
		return fault.New(fault.Corrupt, "a record of loaded files is malformed")
	}
	for bit, flag := range h.flags() {
		*flag = flags>>bit&1 != 0
	}
	h.Lo, h.Hi = string(encoded[:loLength]), string(encoded[loLength:])
	return nil
}
