package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
)

// TLS 1.3 authenticates both ends and agrees on secrets. Frames are then sealed as its records would be: by AES-GCM,
// with a key for each direction and a count for the nonce. But crypto/tls allows only 16 KiB in a record, and copies
// each four times. Here the cipher is the only pass between a sender's memory and the socket's buffer, and back.
// journal/sealed-frames.md has the figures.

const (
	tagSize, nonceSize, keySize = 16, 12, 16
	// keyLife is the bytes that one key seals. RFC 8446, section 5.5, allows five times as many.
	keyLife = 1 << 36
)

var errForged = errors.New("a frame was changed on its way")

// keys numbers the records of one direction. Its two ends must ask it for the same sizes, in the same order.
type keys struct {
	secret  []byte
	aead    cipher.AEAD
	records uint64
	left    int64 // of the key's life
}

// exportKeys returns those of the frames that the dialler sends, or of those that it receives.
func exportKeys(state tls.ConnectionState, fromDialler bool) (*keys, error) {
	label := "EXPORTER-bulkhead frames to the dialler"
	if fromDialler {
		label = "EXPORTER-bulkhead frames from the dialler"
	}
	secret, err := state.ExportKeyingMaterial(label, nil, sha256.Size)
	return &keys{secret: secret}, err
}

// next returns the seal of the next record, which has so many bytes.
func (k *keys) next(size int) seal {
	if k.left <= 0 {
		key := must(hkdf.Expand(sha256.New, k.secret, "key", keySize))
		k.secret = must(hkdf.Expand(sha256.New, k.secret, "next secret", sha256.Size))
		k.aead, k.left = must(cipher.NewGCM(must(aes.NewCipher(key)))), keyLife
	}
	k.records++
	k.left -= int64(size + tagSize)
	s := seal{aead: k.aead}
	binary.BigEndian.PutUint64(s.nonce[nonceSize-8:], k.records)
	return s
}

// seal closes or opens one record.
type seal struct {
	aead  cipher.AEAD
	nonce [nonceSize]byte
}

// close appends the record of some bytes, which is tagSize longer.
func (s *seal) close(dst, plain []byte) []byte { return s.aead.Seal(dst, s.nonce[:], plain, nil) }

// open appends a record's bytes. Dst may be record[:0].
func (s *seal) open(dst, record []byte) ([]byte, error) {
	plain, err := s.aead.Open(dst, s.nonce[:], record, nil)
	if err != nil {
		return nil, errForged
	}
	return plain, nil
}
