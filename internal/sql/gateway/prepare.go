package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/dialect"
)

// The protocol library parses a statement to be prepared before any hook sees it, and so would refuse
// IMPORT INTO, SHOW IMPORT JOB, FOR SHARE and the like. Such a statement is therefore swapped, as it is
// read from the connection, for a stand-in: a SELECT of its text in hex, with as many placeholders.
const standInPrefix = "SELECT /* stand-in */ x'"

const (
	headerLen = 4
	// longestSwapped is the longest packet that is looked into.
	longestSwapped = 16 << 10
)

func standIn(text string) string {
	_, placeholders := dialect.Fill(text, func(int) string { return "" })
	return standInPrefix + hex.EncodeToString([]byte(text)) + "'" + strings.Repeat(", ?", placeholders)
}

// behindStandIn returns the statement that text stands in for, with each placeholder's value spelled out.
func behindStandIn(text string, value func(n int) string) (string, bool) {
	digits, ok := strings.CutPrefix(text, standInPrefix)
	if !ok {
		return "", false
	}
	digits, _, _ = strings.Cut(digits, "'")
	original, err := hex.DecodeString(digits)
	filled, _ := dialect.Fill(string(original), value)
	return filled, err == nil
}

// spelled gives the bindings as SQL's literals.
func spelled(bindings map[string]sqlparser.Expr) func(n int) string {
	return func(n int) string { return sqlparser.String(bindings[fmt.Sprint("v", n)]) }
}

// swapPrepares puts a swapper between a connection that has logged in, with TLS or without,
// and the library's buffer, which is empty then. The library offers no way to reach that.
func swapPrepares(c *mysql.Conn) {
	buffer := (*bufio.Reader)(reflect.ValueOf(c).Elem().FieldByName("bufferedReader").UnsafePointer())
	buffer.Reset(&swapper{from: bufio.NewReaderSize(c.Conn, longestSwapped)})
}

// swapper reads a client's packets. It loses nothing when a deadline interrupts it.
type swapper struct {
	from    *bufio.Reader
	swapped bytes.Buffer
	// passing is how much of the present packet is still to be passed on unchanged.
	passing int
}

func (s *swapper) Read(p []byte) (int, error) {
	if s.passing == 0 && s.swapped.Len() == 0 {
		if err := s.nextPacket(); err != nil {
			return 0, err
		}
	}
	if s.swapped.Len() > 0 {
		return s.swapped.Read(p)
	}
	n, err := s.from.Read(p[:min(len(p), s.passing)])
	s.passing -= n
	return n, err
}

func (s *swapper) nextPacket() error {
	header, err := s.from.Peek(headerLen)
	if err != nil {
		return err
	}
	size := headerLen + int(binary.LittleEndian.Uint32(header)&mysql.MaxPacketSize)
	if startsCommand := header[3] == 0; startsCommand && size > headerLen && size <= longestSwapped {
		packet, err := s.from.Peek(size)
		if err != nil {
			return err
		}
		if text := packet[headerLen+1:]; packet[headerLen] == mysql.ComPrepare && !parses(string(text)) {
			body := append([]byte{mysql.ComPrepare}, standIn(string(text))...)
			s.swapped.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...))
			_, err = s.from.Discard(size)
			return err
		}
	}
	s.passing = size
	return nil
}

func parses(text string) bool {
	_, err := sqlparser.ParseWithOptions(context.Background(), text, sqlparser.ParserOptions{})
	return err == nil
}
