// Package jsonfile keeps a small struct in a file, as a JSON object whose last member is a checksum of the rest.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
)

const checksumMember = `"crc32":`

// Write replaces the file atomically. It does not sync the folder.
func Write(path string, value any) error {
	text, err := encode(value)
	if err != nil {
		return err
	}
	return durable.Replace(path, text, 0o600)
}

// sectorSize is what a disk writes whole or not at all.
const sectorSize = 512

// Overwrite is Write for a file that changes many times a second. A short text of the old length is written in its
// place, since a rename's sync waits for the file system's journal, and so for other files' data. It syncs the
// folder only if it has to make the file anew.
func Overwrite(path string, value any) error {
	text, err := encode(value)
	if err != nil {
		return err
	}
	const longestEnd = len(checksumMember + "4294967295}\n")
	end := len(text) - bytes.LastIndex(text, []byte(checksumMember))
	text = append(text, bytes.Repeat([]byte{' '}, longestEnd-end)...)
	if info, err := os.Stat(path); err != nil || info.Size() != int64(len(text)) || len(text) > sectorSize {
		return durable.WriteFile(path, text)
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(text, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

func encode(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	if text = text[:len(text)-1]; len(text) > 1 {
		text = append(text, ',')
	}
	return withChecksum(text), nil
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
	text = bytes.TrimRight(text, " ")
	if at := bytes.LastIndex(text, []byte(checksumMember)); at >= 0 && !bytes.Equal(text, withChecksum(text[:at])) {
		return none, fault.New(fault.Corrupt, "%s does not match its checksum", path)
	}
	if err := json.Unmarshal(text, &value); err != nil {
		return none, fault.New(fault.Corrupt, "%s: %w", path, err)
	}
	return value, nil
}
