//go:build linux

package loopdisk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Rot flips a bit of a file's first block on the device, and leaves the page cache as it is.
func (d *Disk) Rot(path string) error {
	const mapBlock, blockSize = 1, 4096 // FIBMAP
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	block, err := unix.IoctlGetUint32(int(file.Fd()), mapBlock)
	if err != nil {
		return err
	}
	image, err := os.OpenFile(d.image(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	b, at := []byte{0}, int64(block)*blockSize+blockSize/2
	if _, err = image.ReadAt(b, at); err == nil {
		_, err = image.WriteAt([]byte{b[0] ^ 1}, at)
	}
	return errors.Join(err, image.Close())
}
