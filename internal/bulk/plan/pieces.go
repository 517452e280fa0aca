package plan

import (
	"encoding/binary"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
)

// Pieces are those of one task. A night's pass through its coordinator's one core twice, to the workers and into the plan,
// just when every node waits for its first tasks. So whole objects of a store travel packed, in a quarter of the bytes.
type Pieces []format.Piece

var errPieces = fault.New(fault.Corrupt, "a task's files cannot be decoded")

// packable is a piece with only the fields that are packed.
func packable(url, version, checksum string, size, modified int64) format.Piece {
	return format.Piece{Object: source.Object{URL: url, Size: size, Version: version, Modified: modified, Checksum: checksum}, End: size, Exact: true}
}

func needsAllFields(p format.Piece) bool {
	return p != packable(p.Object.URL, p.Object.Version, p.Object.Checksum, p.Object.Size, p.Object.Modified)
}

// MarshalCBOR gives a string of bytes if the pieces can be packed, and otherwise an array.
func (l Pieces) MarshalCBOR() ([]byte, error) {
	if len(l) == 0 || slices.ContainsFunc(l, needsAllFields) {
		return wire.Marshal([]format.Piece(l))
	}
	var last source.Object
	packed := binary.AppendUvarint(make([]byte, 0, 64*(len(l)+1)), uint64(len(l)))
	for _, piece := range l {
		o := piece.Object
		packed = appendText(appendText(appendText(packed, last.URL, o.URL), last.Version, o.Version), last.Checksum, o.Checksum)
		packed, last = binary.AppendVarint(binary.AppendVarint(packed, o.Size), o.Modified-last.Modified), o
	}
	return wire.Marshal(packed)
}

// appendText writes how much of the last text it begins with, and the rest.
func appendText(packed []byte, last, text string) []byte {
	shared := 0
	for shared < min(len(last), len(text)) && last[shared] == text[shared] {
		shared++
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(packed, uint64(shared)), uint64(len(text)-shared)), text[shared:]...)
}

// UnmarshalCBOR takes either form.
func (l *Pieces) UnmarshalCBOR(encoded []byte) error {
	const bytesType = 2
	if encoded[0]>>5 != bytesType {
		return wire.UnmarshalStrict(encoded, (*[]format.Piece)(l))
	}
	var in unpacker
	if err := wire.Unmarshal(encoded, &in.rest); err != nil {
		return err
	}
	*l = make(Pieces, in.count(len(in.rest)))
	var last source.Object
	for i := range *l {
		(*l)[i] = packable(in.text(last.URL), in.text(last.Version), in.text(last.Checksum), in.number(), last.Modified+in.number())
		last = (*l)[i].Object
	}
	if in.failed || len(in.rest) > 0 {
		return errPieces
	}
	return nil
}

// unpacker gives zeros for what it cannot read.
type unpacker struct {
	rest   []byte
	failed bool
}

func (u *unpacker) count(most int) int {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 || n > uint64(most) {
		u.failed = true
		return 0
	}
	u.rest = u.rest[size:]
	return int(n)
}

func (u *unpacker) number() int64 {
	n, size := binary.Varint(u.rest)
	u.rest, u.failed = u.rest[max(size, 0):], u.failed || size <= 0
	return n
}

func (u *unpacker) text(last string) (text string) {
	shared, own := u.count(len(last)), u.count(len(u.rest))
	if own > len(u.rest) {
		u.failed = true
		return ""
	}
	text, u.rest = last[:shared]+string(u.rest[:own]), u.rest[own:]
	return text
}
