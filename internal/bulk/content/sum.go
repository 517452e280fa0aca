// Package content tells what a file holds, from the bytes and rows that an import's tasks read anyway.
// Tables store these digests, so they must never change.
package content

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum stands for a run of bytes. It is made of CRCs, because those of neighbours can be joined, and so it does not
// depend on how a file was cut into tasks. One alone would be too short to tell a billion files of one size apart.
type Sum struct {
	_     struct{} `cbor:",toarray"`
	Size  int64
	CRC64 uint64
	CRC32 uint32
}

// Write never fails.
func (s *Sum) Write(p []byte) (int, error) {
	s.Size += int64(len(p))
	s.CRC64 = crc64nvme.Update(s.CRC64, p)
	s.CRC32 = crc32.Update(s.CRC32, castagnoli, p)
	return len(p), nil
}

// Append adds the sum of the bytes that follow.
func (s *Sum) Append(next Sum) {
	s.Size += next.Size
	s.CRC64 = ShiftCRC(crc64nvme.NVME, s.CRC64, next.Size) ^ next.CRC64
	s.CRC32 = uint32(ShiftCRC(crc32.Castagnoli, uint64(s.CRC32), next.Size)) ^ next.CRC32
}

// Digest spreads the sum evenly over 16 bytes.
func (s Sum) Digest() [16]byte {
	text := binary.BigEndian.AppendUint64(make([]byte, 0, 20), uint64(s.Size))
	text = binary.BigEndian.AppendUint64(text, s.CRC64)
	return xxh3.Hash128(binary.BigEndian.AppendUint32(text, s.CRC32)).Bytes()
}

// ShiftCRC returns what a CRC contributes to that of a text which goes on for n more bytes: the CRC times x^(8n).
// The polynomial has its bits reversed.
func ShiftCRC(polynomial, crc uint64, n int64) uint64 {
	one := uint64(1) << (bits.Len64(polynomial) - 1)
	times := func(p, q uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if p&bit != 0 {
				product ^= q
			}
			q = q>>1 ^ q&1*polynomial
		}
		return product
	}
	for power := one >> 8; n > 0 && crc != 0; n, power = n>>1, times(power, power) {
		if n&1 != 0 {
			crc = times(crc, power)
		}
	}
	return crc
}
