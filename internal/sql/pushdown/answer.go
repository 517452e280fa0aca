package pushdown

import (
	"context"
	endian "encoding/binary"
	"io"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
)

// heading comes before a node's groups, so that the gateway can leave them there until it has room.
type heading struct{ Encoded, Decoded int64 }

func sendAnswer(to io.Writer, groups []*Group) error {
	var h heading
	for _, g := range groups {
		h.Decoded += int64(g.size())
	}
	answer, err := wire.Marshal(groups)
	if err != nil {
		return err
	}
	h.Encoded = int64(len(answer))
	if err := endian.Write(to, endian.BigEndian, h); err != nil {
		return err
	}
	_, err = to.Write(answer)
	return err
}

const (
	// inboxShare is the part of the statements' memory that answers may take while they are merged.
	inboxShare = 4
	// shortAnswer never waits, so a node that stops in the middle of a long one holds up no small query.
	shortAnswer = 16 << 10
)

// Inbox bounds the answers that a gateway has decoded and not yet merged. Each of hundreds of nodes may have found every group.
type Inbox struct {
	limit int64
	room  *semaphore.Weighted
}

// NewInbox is for a node whose statements share so many bytes.
func NewInbox(statements int64) *Inbox {
	return &Inbox{statements / inboxShare, semaphore.NewWeighted(statements / inboxShare)}
}

// receive gives take all of an answer's groups, or none.
func (in *Inbox) receive(ctx context.Context, from io.Reader, take func([]*Group, error) error) error {
	var h heading
	if err := endian.Read(from, endian.BigEndian, &h); err != nil {
		return err
	}
	if size := h.Encoded + h.Decoded; h.Decoded/inboxShare > in.limit { // from a node with more memory
		return errNoRoom
	} else if size > shortAnswer {
		if err := in.room.Acquire(ctx, min(size, in.limit)); err != nil {
			return err
		}
		defer in.room.Release(min(size, in.limit))
		memory.MakeRoom(int(size))
	}
	encoded := make([]byte, h.Encoded)
	if _, err := io.ReadFull(from, encoded); err != nil {
		return err
	}
	var groups []*Group
	err := wire.Unmarshal(encoded, &groups)
	return take(groups, err)
}
