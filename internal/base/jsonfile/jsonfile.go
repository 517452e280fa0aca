// Package jsonfile keeps a small struct in a file, as a JSON object whose last member is a checksum of the rest.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
)

const checksumMember = `"crc32":`

// Write replaces the file atomically. It does not sync the folder.
func Write(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if text = text[:len(text)-1]; len(text) > 1 {
		text = append(text, ',')
	}
	return durable.Replace(path, withChecksum(text), 0o600)
}

func withChecksum(members []byte) []byte {
	return fmt.Appendf(bytes.Clone(members), "%s%d}\n", checksumMember, crc32.ChecksumIEEE(members))
}

// Read gives fs.ErrNotExist if there is no file, and fault.Corrupt if it is damaged.
// A file with no checksum, as releases before 0.4 wrote, is taken as it is.
func Read[T any](path string) (T, error) {
	var value, none T
	text, err := os.ReadFile(path)
	if err != nil {
		return none, err
	}
	if at := bytes.LastIndex(text, []byte(checksumMember)); at >= 0 && !bytes.Equal(text, withChecksum(text[:at])) {
		return none, fault.New(fault.Corrupt, "%s does not match its checksum", path)
	}
	if err := json.Unmarshal(text, &value); err != nil {
		return none, fault.New(fault.Corrupt, "%s: %w", path, err)
	}
	return value, nil
}
