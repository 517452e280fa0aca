// Package protocol encodes the replies of MySQL's command phase, and decodes its parameters. It does no I/O.
package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// HeaderLen is the length of what comes before a packet's body: three bytes of its length, and its number.
const HeaderLen = 4

var little = binary.LittleEndian

// BodyLen reads a header.
func BodyLen(header []byte) int { return int(little.Uint32(header) & mysql.MaxPacketSize) }

// AppendHeader starts a packet.
func AppendHeader(to []byte, bodyLen int, sequence byte) []byte {
	return little.AppendUint32(to, uint32(bodyLen)|uint32(sequence)<<24)
}

// AppendInt appends a length-encoded integer.
func AppendInt(to []byte, n uint64) []byte {
	switch {
	case n < 251:
		return append(to, byte(n))
	case n < 1<<16:
		return little.AppendUint16(append(to, 0xFC), uint16(n))
	case n < 1<<24:
		return little.AppendUint32(to, 0xFD|uint32(n)<<8)
	default:
		return little.AppendUint64(append(to, 0xFE), n)
	}
}

func appendText[T string | []byte](to []byte, text T) []byte {
	return append(AppendInt(to, uint64(len(text))), text...)
}

// Status ends a reply.
type Status struct{ Flags, Warnings uint16 }

// OK is the reply that has no rows.
func OK(affected, insertID uint64, s Status) []byte {
	return little.AppendUint16(little.AppendUint16(AppendInt(AppendInt([]byte{mysql.OKPacket}, affected), insertID), s.Flags), s.Warnings)
}

// WithInfo adds to an OK the text that sums up what its statement did.
func WithInfo(ok []byte, info string) []byte { return appendText(ok, info) }

// End follows the last row. Clients that have CLIENT_DEPRECATE_EOF take it in the form of an OK.
func End(s Status, asOK bool) []byte {
	if asOK {
		return append([]byte{mysql.EOFPacket}, OK(0, 0, s)[1:]...)
	}
	return little.AppendUint16(little.AppendUint16([]byte{mysql.EOFPacket}, s.Warnings), s.Flags)
}

// Error may take the place of any reply or row.
func Error(err *mysql.SQLError) []byte {
	return fmt.Appendf(little.AppendUint16([]byte{mysql.ErrPacket}, uint16(err.Num)), "#%s%s", err.State, err.Message)
}

// Prepared starts the reply to COM_STMT_PREPARE.
func Prepared(id uint32, columns, parameters int) []byte {
	body := little.AppendUint32([]byte{mysql.OKPacket}, id)
	return append(little.AppendUint16(little.AppendUint16(body, uint16(columns)), uint16(parameters)), 0, 0, 0)
}

// Column describes one column of a result. The flags that its type implies are added.
func Column(f *query.Field) (body []byte) {
	for _, name := range []string{"def", f.Database, f.Table, f.OrgTable, f.Name, f.OrgName} {
		body = appendText(body, name)
	}
	const restLen = 12
	code, flags := sqltypes.TypeToMySQL(f.Type)
	body = little.AppendUint32(little.AppendUint16(append(body, restLen), uint16(f.Charset)), f.ColumnLength)
	return append(little.AppendUint16(append(body, byte(code)), uint16(flags)|uint16(f.Flags)), byte(f.Decimals), 0, 0)
}
