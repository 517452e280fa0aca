package sql_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

var little = binary.LittleEndian

// wire is a client that speaks the protocol itself, for the commands and types that Go's driver never sends.
type wire struct {
	t        *testing.T
	conn     net.Conn
	from     *bufio.Reader
	sequence byte
	// status has the flags that the server sent last.
	status uint16
}

// login has what tests change of a login.
type login struct {
	flags     uint32
	collation byte
	// native names that plugin, and waits for its challenge.
	native bool
}

func (c client) wire() *wire {
	w, answer := c.login(login{collation: 255})
	require.Zero(c.t, answer.code, answer.message)
	return w
}

func (c client) login(l login) (*wire, answer) {
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.database))
	require.NoError(c.t, err)
	conn, err := net.Dial("tcp", config.Addr)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	w := &wire{t: c.t, conn: conn, from: bufio.NewReader(conn)}
	greeting := w.read()
	if greeting[0] == vitess.ErrPacket {
		return w, refusal(greeting)
	}
	_, greeting, _ = bytes.Cut(greeting, []byte{0})
	greeted := little.Uint16(greeting[16:])
	plugin, proof := vitess.CachingSha2Password, vitess.ScrambleCachingSha2Password(slices.Concat(greeting[4:12], greeting[31:43]), []byte(config.Passwd))
	if l.native {
		plugin, proof = vitess.MysqlNativePassword, nil
	}
	l.flags |= vitess.CapabilityClientProtocol41 | vitess.CapabilityClientSecureConnection | vitess.CapabilityClientPluginAuth | vitess.CapabilityClientConnectWithDB
	w.write(slices.Concat(little.AppendUint32(nil, l.flags), make([]byte, 4), []byte{l.collation}, make([]byte, 23),
		[]byte(config.User+"\x00"), counted(string(proof)), []byte(c.database+"\x00"+string(plugin)+"\x00")))
	reply := w.read()
	switch reply[0] {
	case vitess.AuthSwitchRequestPacket:
		w.write(vitess.ScrambleMysqlNativePassword(reply[len(reply)-21:len(reply)-1], []byte(config.Passwd)))
		reply = w.read()
	case vitess.AuthMoreDataPacket:
		reply = w.read()
	}
	if reply[0] == vitess.ErrPacket {
		return w, refusal(reply)
	}
	w.status = greeted & little.Uint16(reply[3:])
	return w, answer{}
}

func counted(text string) []byte { return append([]byte{byte(len(text))}, text...) }

func (w *wire) write(body []byte) {
	_, err := w.conn.Write(append(little.AppendUint32(nil, uint32(len(body))|uint32(w.sequence)<<24), body...))
	require.NoError(w.t, err)
	w.sequence++
}

// send starts a command, and does not wait for its reply.
func (w *wire) send(kind byte, parts ...[]byte) {
	w.sequence = 0
	w.write(append([]byte{kind}, slices.Concat(parts...)...))
}

func (w *wire) read() []byte {
	w.t.Helper()
	require.NoError(w.t, w.conn.SetReadDeadline(time.Now().Add(2*time.Minute)))
	header := make([]byte, 4)
	_, err := io.ReadFull(w.from, header)
	require.NoError(w.t, err)
	require.Equal(w.t, w.sequence, header[3], "the packet's number")
	w.sequence++
	body := make([]byte, little.Uint32(header)&vitess.MaxPacketSize)
	_, err = io.ReadFull(w.from, body)
	require.NoError(w.t, err)
	return body
}

// answer is a command's reply. Its rows read the same in both protocols.
type answer struct {
	code    uint16
	message string
	columns []column
	rows    []string
}

type column struct {
	table, realTable, name, realName string
	length                           uint32
	kind, decimals                   byte
	flags, characters                uint16
}

func (a answer) String() string {
	if a.code != 0 {
		return fmt.Sprint("error ", a.code)
	}
	return strings.Join(a.rows, " ")
}

func refusal(packet []byte) answer {
	return answer{code: little.Uint16(packet[1:]), message: string(packet[9:])}
}

func takeText(b *bytes.Buffer) string {
	length := int(b.Next(1)[0])
	if length == 0xFC {
		length = int(little.Uint16(b.Next(2)))
	}
	return string(b.Next(length))
}

// untilEnd reads a list of packets, and the error that may end it.
func (w *wire) untilEnd() (packets [][]byte, failure answer) {
	for {
		switch packet := w.read(); {
		case packet[0] == vitess.ErrPacket:
			return nil, refusal(packet)
		case packet[0] == vitess.EOFPacket && len(packet) == 5:
			w.status = little.Uint16(packet[3:])
			return packets, answer{}
		default:
			packets = append(packets, packet)
		}
	}
}

// reply reads the answer to the oldest command that has none yet.
func (w *wire) reply(binaryRows bool) answer {
	w.t.Helper()
	w.sequence = 1
	switch first := w.read(); first[0] {
	case vitess.ErrPacket:
		return refusal(first)
	case vitess.OKPacket:
		b := bytes.NewBuffer(first[1:])
		for range 2 { // the affected rows and the id
			b.Next(map[byte]int{0xFC: 2, 0xFD: 3, 0xFE: 8}[b.Next(1)[0]])
		}
		w.status = little.Uint16(b.Next(4))
		if b.Len() == 0 {
			return answer{}
		}
		return answer{message: takeText(b)}
	}
	columns := w.columns()
	if w.status&vitess.ServerCursorExists != 0 {
		return answer{columns: columns}
	}
	return w.rows(columns, binaryRows)
}

func (w *wire) columns() (columns []column) {
	described, _ := w.untilEnd()
	for _, packet := range described {
		b := bytes.NewBuffer(packet)
		takeText(b)
		takeText(b)
		c := column{table: takeText(b), realTable: takeText(b), name: takeText(b), realName: takeText(b)}
		rest := b.Bytes()
		c.length, c.kind, c.flags, c.decimals = little.Uint32(rest[3:]), rest[7], little.Uint16(rest[8:]), rest[10]
		c.characters = little.Uint16(rest[1:])
		columns = append(columns, c)
	}
	return columns
}

func (w *wire) rows(columns []column, binaryRows bool) answer {
	packets, a := w.untilEnd()
	a.columns = columns
	for _, packet := range packets {
		b, values := bytes.NewBuffer(packet), make([]string, len(columns))
		var nulls []byte
		if binaryRows {
			nulls = b.Next(1 + (len(columns)+9)/8)[1:]
		}
		for i, c := range columns {
			switch {
			case binaryRows && nulls[(i+2)/8]&(1<<((i+2)%8)) != 0:
				values[i] = "NULL"
			case binaryRows:
				values[i] = c.decode(b)
			case b.Bytes()[0] == vitess.NullValue:
				values[i] = "NULL"
				b.Next(1)
			default:
				values[i] = c.respell(takeText(b))
			}
		}
		a.rows = append(a.rows, strings.Join(values, ","))
	}
	return a
}

// The protocol's numbers for types.
const (
	tinyType, shortType, longType, floatType, doubleType, nullType, timestampType, longLongType, int24Type = 1, 2, 3, 4, 5, 6, 7, 8, 9
	dateType, timeType, datetimeType, yearType, decimalType, blobType, textType                            = 10, 11, 12, 13, 246, 252, 253
)

var integerSizes = map[byte]int{tinyType: 1, shortType: 2, yearType: 2, longType: 4, int24Type: 4, longLongType: 8}

// respell gives a number one spelling, with the six digits that the text of a FLOAT has.
func (c column) respell(text string) string {
	switch n, _ := strconv.ParseFloat(text, 64); c.kind {
	case floatType:
		return strconv.FormatFloat(n, 'g', 6, 64)
	case doubleType, yearType:
		return fmt.Sprint(n)
	}
	return text
}

func (c column) decode(b *bytes.Buffer) string {
	padded := make([]byte, 12)
	fraction := func(at int) string {
		return strings.TrimSuffix(fmt.Sprintf(".%06d", little.Uint32(padded[at:]))[:1+min(c.decimals, 6)], ".")
	}
	switch size := integerSizes[c.kind]; {
	case size > 0:
		copy(padded, b.Next(size))
		if spare := 64 - 8*size; c.flags&32 == 0 {
			return fmt.Sprint(int64(little.Uint64(padded)<<spare) >> spare)
		}
		return fmt.Sprint(little.Uint64(padded))
	case c.kind == floatType:
		return c.respell(fmt.Sprint(float64(math.Float32frombits(little.Uint32(b.Next(4))))))
	case c.kind == doubleType:
		return fmt.Sprint(math.Float64frombits(little.Uint64(b.Next(8))))
	case c.kind == timeType:
		copy(padded, takeText(b))
		return fmt.Sprintf("%s%02d:%02d:%02d%s", "-"[:padded[0]], 24*little.Uint32(padded[1:])+uint32(padded[5]), padded[6], padded[7], fraction(8))
	case c.kind == dateType || c.kind == datetimeType || c.kind == timestampType:
		copy(padded, takeText(b))
		day := fmt.Sprintf("%04d-%02d-%02d", little.Uint16(padded), padded[2], padded[3])
		if c.kind == dateType {
			return day
		}
		return fmt.Sprintf("%s %02d:%02d:%02d%s", day, padded[4], padded[5], padded[6], fraction(7))
	default:
		return takeText(b)
	}
}

func (w *wire) query(statement string) answer {
	w.t.Helper()
	w.send(vitess.ComQuery, []byte(statement))
	return w.reply(false)
}

func (w *wire) do(statements ...string) {
	w.t.Helper()
	for _, statement := range statements {
		a := w.query(statement)
		require.Zero(w.t, a.code, "%s: %s", statement, a.message)
	}
}

func (w *wire) command(kind byte, parts ...[]byte) answer {
	w.t.Helper()
	w.send(kind, parts...)
	return w.reply(true)
}

// tryPrepare returns a statement's id, as commands start with it, its number of parameters, and its columns or the error.
func (w *wire) tryPrepare(statement string) (id []byte, parameters int, described answer) {
	w.t.Helper()
	w.send(vitess.ComPrepare, []byte(statement))
	first := w.read()
	if first[0] == vitess.ErrPacket {
		return nil, 0, refusal(first)
	}
	if parameters = int(little.Uint16(first[7:])); parameters > 0 {
		w.untilEnd()
	}
	if little.Uint16(first[5:]) > 0 {
		described.columns = w.columns()
	}
	return first[1:5], parameters, described
}

func (w *wire) prepare(statement string) []byte {
	w.t.Helper()
	id, _, failure := w.tryPrepare(statement)
	require.Zero(w.t, failure.code, "%.200s: %s", statement, failure.message)
	return id
}

// parameter is a value as it is sent, and as a text statement spells it.
type parameter struct {
	kind, flags byte
	bytes       []byte
	spelled     string
}

func integer(n int64) parameter {
	return parameter{kind: longLongType, bytes: little.AppendUint64(nil, uint64(n)), spelled: fmt.Sprint(n)}
}

func text(s string) parameter {
	return parameter{kind: textType, bytes: counted(s), spelled: "'" + strings.NewReplacer(`\`, `\\`, "'", "''").Replace(s) + "'"}
}

const noCursor, readOnlyCursor = 0, 1

// execution is what follows the statement's id in COM_STMT_EXECUTE.
func execution(cursor byte, values ...parameter) []byte {
	body := []byte{cursor, 1, 0, 0, 0}
	if len(values) == 0 {
		return body
	}
	nulls, kinds, data := make([]byte, (len(values)+7)/8), []byte{1}, []byte{}
	for i, v := range values {
		if kinds, data = append(kinds, v.kind, v.flags), append(data, v.bytes...); v.kind == nullType {
			nulls[i/8] |= 1 << (i % 8)
		}
	}
	return slices.Concat(body, nulls, kinds, data)
}

func (w *wire) execute(id []byte, values ...parameter) answer {
	w.t.Helper()
	return w.command(vitess.ComStmtExecute, id, execution(noCursor, values...))
}

func (w *wire) fetch(id []byte, columns []column, count uint32) answer {
	w.t.Helper()
	w.send(vitess.ComStmtFetch, id, little.AppendUint32(nil, count))
	return w.rows(columns, true)
}

// is compares an answer's rows, or "error N".
func (w *wire) is(want string, got answer) {
	w.t.Helper()
	require.Equal(w.t, want, got.String(), got.message)
}
