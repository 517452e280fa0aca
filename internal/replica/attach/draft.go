package attach

import (
	"errors"
	"io"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"bulkhead/internal/fault"
	"bulkhead/internal/replica/headroom"
)

// writeMode picks how bytes reach the disk, for BenchmarkReplicate to compare.
var writeMode = os.Getenv("BULKHEAD_WRITE_MODE")

// draft is a file being written, whose name is not yet known.
type draft struct {
	store *Store
	shard int
	file  *os.File
	hash  *xxh3.Hasher
	size  int64
}

func (s *Store) newDraft(shard int) (*draft, error) {
	file, err := os.CreateTemp(s.config.Dir, "draft")
	if err != nil {
		return nil, diskError(err)
	}
	return &draft{store: s, shard: shard, file: file, hash: xxh3.New()}, nil
}

func (d *draft) write(p []byte) error {
	if err := headroom.ForFiles().Check(d.store.config.Dir); err != nil {
		return err
	}
	_, _ = d.hash.Write(p)
	whole := len(p) == d.store.buffers.size
	if writeMode == "direct" && (d.size == 0) == whole {
		flags := 0
		if whole {
			flags = unix.O_DIRECT
		}
		if _, err := unix.FcntlInt(d.file.Fd(), unix.F_SETFL, flags); err != nil {
			return err
		}
	}
	if _, err := d.file.Write(p); err != nil {
		return diskError(err)
	}
	if whole && (writeMode == "" || writeMode == "paced") {
		if err := unix.SyncFileRange(int(d.file.Fd()), d.size, int64(len(p)), unix.SYNC_FILE_RANGE_WRITE); err != nil {
			return diskError(err)
		}
		if lag := int64(len(p)); writeMode == "paced" && d.size >= lag {
			if err := unix.SyncFileRange(int(d.file.Fd()), d.size-lag, lag, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
				return diskError(err)
			}
		}
	}
	d.size += int64(len(p))
	return nil
}

// readFrom writes all of r, in whole buffers.
func (d *draft) readFrom(r io.Reader) error {
	buffer := d.store.buffers.get()
	defer buffer.release()
	for {
		n, err := io.ReadFull(r, buffer.data[:cap(buffer.data)])
		ended := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !ended {
			return err
		}
		if err := d.write(buffer.data[:n]); err != nil || ended {
			return err
		}
	}
}

func (d *draft) content() File { return File{d.hash.Sum128().Bytes(), d.size} }

// finish gives the file its name. It is not yet synced.
func (d *draft) finish() (File, error) {
	s, k := d.store, key{d.shard, d.content()}
	if err := errors.Join(d.file.Close(), seal(d.file.Name())); err != nil {
		return File{}, diskError(err)
	}
	// A good copy may already be synced and acknowledged, and must not be replaced by one that is not.
	if _, condition := s.use(k); (condition >= hashed && s.sealed(k)) || s.check(k) == nil {
		return k.File, nil
	}
	if err := os.Rename(d.file.Name(), s.path(k)); err != nil {
		return File{}, diskError(err)
	}
	s.mark(k, hashed)
	return k.File, nil
}

// discard removes whatever finish has not taken.
func (d *draft) discard() {
	_ = d.file.Close()
	_ = os.Remove(d.file.Name())
}

func diskError(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fault.New(fault.NoSpace, "the disk is full: %w", err)
	}
	return err
}
