package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dolthub/vitess/go/mysql"
)

var errLongStatement = errors.New("the statement is longer than max_allowed_packet")

// quota counts the bytes of a statement as they arrive, since the library would gather any number.
type quota struct {
	limit, used int64
	// unanswered is set during a parameter that is sent ahead of its statement.
	unanswered bool
}

// charge counts the next packet. Past the limit it reads on to where the peer expects an answer, and refuses.
func (c *client) charge(size int, startsCommand bool) error {
	for q := &c.quota; ; {
		packet, err := c.from.Peek(min(size, headerLen+1))
		if err != nil {
			return err
		}
		if startsCommand {
			if !q.unanswered {
				q.used = 0
			}
			q.unanswered = size > headerLen && packet[headerLen] == mysql.ComStmtSendLongData
		}
		if q.used += int64(size - headerLen); q.used <= q.limit {
			return nil
		}
		sequence := packet[sequenceAt]
		if _, err := c.from.Discard(size); err != nil {
			return err
		}
		if startsCommand = size < headerLen+mysql.MaxPacketSize; startsCommand && !q.unanswered {
			return errors.Join(errLongStatement, c.refuse(sequence+1))
		}
		if packet, err = c.from.Peek(headerLen); err != nil {
			return err
		}
		size = packetLen(packet)
	}
}

func (c *client) refuse(sequence byte) error {
	body := binary.LittleEndian.AppendUint16([]byte{mysql.ErrPacket}, mysql.ERNetPacketTooLarge)
	body = fmt.Appendf(body, "#08S01%v, %d bytes on this node: split it, or use IMPORT INTO", errLongStatement, c.quota.limit)
	_, err := c.to.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))|uint32(sequence)<<24), body...))
	return err
}
