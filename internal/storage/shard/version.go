package shard

import (
	"bytes"
	"encoding/binary"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// tagHandover begins a stored value that goes on with a length, the owner released, and the payload.
const tagHandover byte = 2

// version is one stored value. The owner of a unique entry is its payload:
// the primary key of its row.
type version struct {
	live     bool
	payload  []byte
	releases []byte
}

func (v version) appendTo(dst []byte) []byte {
	switch {
	case !v.live:
		return append(append(dst, mvcc.Tombstone), v.releases...)
	case len(v.releases) == 0:
		return append(append(dst, mvcc.Live), v.payload...)
	}
	dst = binary.AppendUvarint(append(dst, tagHandover), uint64(len(v.releases)))
	return append(append(dst, v.releases...), v.payload...)
}

// versionAt returns the value that iter is at.
func versionAt(iter *packed.Iter) (version, error) {
	tag, rest, err := iter.Value()
	if err != nil {
		return version{}, err
	}
	return decodeVersion(tag, rest), nil
}

func decodeVersion(tag byte, rest []byte) version {
	switch tag {
	case mvcc.Live:
		return version{live: true, payload: rest}
	case tagHandover:
		size, n := binary.Uvarint(rest)
		rest = rest[n:]
		return version{live: true, releases: rest[:size], payload: rest[size:]}
	}
	return version{releases: rest}
}

// decodePlain is a packed.PlainDecoder.
func decodePlain(value []byte) (payload []byte, live bool) {
	v := decodeVersion(value[0], value[1:])
	return v.payload, v.live
}

// isLive is versionAt's live, which for a packed entry needs no payload.
func isLive(iter *packed.Iter) (bool, error) {
	if iter.Packed() {
		return !iter.Deleted(), nil
	}
	v, err := versionAt(iter)
	return v.live, err
}

// mayFollow reports whether v can replace a unique entry held by owner (empty
// if vacant) without two rows having had the value at once.
func (v version) mayFollow(owner []byte) bool {
	if len(owner) == 0 || bytes.Equal(v.releases, owner) {
		return true
	}
	return v.live && len(v.releases) == 0 && bytes.Equal(v.payload, owner)
}
