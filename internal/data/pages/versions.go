package pages

import (
	"slices"

	"bulkhead/internal/base/fault"
)

// versionedFormat begins a page whose entries each have a version.
const versionedFormat = 2

// AppendVersions appends what must come before a page for its entries to have these versions. It appends nothing if
// there are none.
func (b *Builder) AppendVersions(dst []byte, versions []int64) []byte {
	if len(versions) == 0 {
		return dst
	}
	e := b.encoder()
	e.out = e.out[:0]
	e.ints.Reset()
	e.integers(append(e.ints.Take(len(versions))[:0], versions...))
	dst = appendCounted(append(dst, versionedFormat), e.out)
	e.out = e.out[:0]
	return dst
}

// Versions appends the version of each entry of an encoded page, or nothing if they have none.
func (u *Unpacker) Versions(dst []int64, encoded []byte) ([]int64, error) {
	h, err := parseHeader(encoded)
	if err != nil || len(h.versions) == 0 || h.entries == 0 {
		return dst, err
	}
	d := &u.keys
	d.reader = reader{rest: h.versions}
	d.ints.Reset()
	dst = append(slices.Grow(dst, h.entries), d.integers(h.entries)...)
	if d.failed || len(d.rest) > 0 {
		return nil, fault.New(fault.Corrupt, "the versions of a page cannot be decoded")
	}
	return dst, nil
}
