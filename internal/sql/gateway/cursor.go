package gateway

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/headroom"
)

const (
	// mostCursors bounds the files that a connection keeps open.
	mostCursors = 8
	// checkRoomEvery is how many bytes a cursor writes between two looks at its disk.
	checkRoomEvery = 1 << 20
)

// cursor holds the whole result of a statement that has ended, so that it has no part in the statements that follow.
type cursor struct {
	dir string
	// file has no name. It holds each row's length and message.
	file      *os.File
	buffer    *bufio.ReadWriter
	rows      int
	unchecked int
}

func newCursor(dir string) (*cursor, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, headroom.Classify(err)
	}
	file, err := os.CreateTemp(dir, "cursor")
	if err != nil {
		return nil, headroom.Classify(err)
	}
	_ = os.Remove(file.Name()) // the next start empties the folder
	return &cursor{dir: dir, file: file, buffer: bufio.NewReadWriter(bufio.NewReader(file), bufio.NewWriter(file))}, nil
}

func (c *cursor) add(row []byte) error {
	if c.unchecked += len(row); c.unchecked > checkRoomEvery {
		c.unchecked = 0
		if err := headroom.ForFiles().Check(c.dir); err != nil {
			return err
		}
	}
	c.rows++
	_, _ = c.buffer.Write(binary.AppendUvarint(c.buffer.AvailableBuffer(), uint64(len(row)))) // its error lasts
	_, err := c.buffer.Write(row)
	return headroom.Classify(err)
}

func (c *cursor) rewind() error {
	flushed := c.buffer.Flush()
	_, err := c.file.Seek(0, io.SeekStart)
	return headroom.Classify(errors.Join(flushed, err))
}

func (c *cursor) next() ([]byte, error) {
	length, err := binary.ReadUvarint(c.buffer)
	if err != nil {
		return nil, err
	}
	c.rows--
	row := make([]byte, length)
	_, err = io.ReadFull(c.buffer, row)
	return row, err
}

func (c *connection) fetch(h *handle, count uint32) error {
	for ; count > 0 && h.cursor.rows > 0 && c.failed == nil; count-- {
		row, err := h.cursor.next()
		if err != nil {
			c.closeCursor(h)
			return err
		}
		c.send(row)
	}
	if count > 0 { // as in MySQL, a fetch that gets all that it asks for is followed by another
		c.closeCursor(h)
		c.sendEnd(mysql.ServerCursorLastRowSent)
	} else {
		c.sendEnd(mysql.ServerCursorExists)
	}
	return nil
}

func (c *connection) closeCursor(h *handle) {
	if h.cursor != nil {
		_ = h.cursor.file.Close() // nothing reads it again
		h.cursor, c.cursors = nil, c.cursors-1
	}
}
