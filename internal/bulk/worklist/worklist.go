// Package worklist gives a node many units of work in one call. The node runs them in turn, and streams back what has
// become of them, several at a time. So a coordinator's messages grow with its nodes and not with its units, and no
// node waits for it between two of them. Package schedule decides what goes on the lists.
package worklist

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
)

// Method names lists whose items have something in Common, and each give a Result.
type Method[Common, Item, Result any] string

// Header says how to run a list.
type Header struct {
	// The lists of one Queue share its Slots, first come, first served. ID tells them apart. Both are random.
	Queue, ID uint64
	Slots     int
	// ReportEvery is how long news may wait for more, unless the coordinator must act on it.
	ReportEvery time.Duration
	// Held keeps each item waiting after its release, until an Amendment lets the list proceed.
	Held bool `cbor:",omitempty"`
	// AsksEarly has an item reported as released once it NearsEnd.
	AsksEarly bool `cbor:",omitempty"`
	// ExpectsMore tells the sender that the work does not have all its units yet.
	ExpectsMore bool `cbor:"-"`
}

// Event is the end of an item, or its release: it has given up its slot, and only waits.
type Event[Result any] struct {
	// Item is its place in the list.
	Item     int
	Released bool `cbor:",omitempty"`
	Result   Result
	Err      error `cbor:"-"`
	// It happened Ago, when the item had run for Ran.
	Ago, Ran time.Duration
}

// Amendment changes a list that is under way.
type Amendment struct {
	ID uint64
	// Withdrawn items are stopped, or never begun. They have no further events.
	Withdrawn []int `cbor:",omitempty"`
	Proceed   bool  `cbor:",omitempty"`
}

// Amend does nothing to a list that the node does not have.
const Amend = wire.Method[Amendment, struct{}]("bulk.amend")

type request[Common, Item any] struct {
	Header Header
	Common Common
	Items  []Item
}

// sentEvent is an Event on the wire. A report is some of them, after its length.
type sentEvent[Result any] struct {
	Event   Event[Result]
	Failure *fault.Error `cbor:",omitempty"`
}

// Send has the node at addr run a list, and passes on its reports. It returns nil once each item has ended or
// is withdrawn. The items that are left stop when it returns.
func (m Method[Common, Item, Result]) Send(
	ctx context.Context, client *wire.Client, addr string, header Header, common Common, items []Item, report func([]Event[Result]),
) error {
	call := wire.Download[request[Common, Item]](m)
	if testhook.On("repeat-calls") {
		// A list that is sent again has a new ID, and nobody amends the one that was given up.
		other := header
		other.ID = ^header.ID
		call.Repeat(client, addr, request[Common, Item]{other, common, items})
	}
	stream, err := call.Open(wire.Urgent(ctx), client, addr, request[Common, Item]{header, common, items})
	if err != nil {
		return err
	}
	defer stream.Close()
	for in := bufio.NewReader(stream); ; {
		events, err := readReport[Result](in)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		report(events)
	}
}

func readReport[Result any](in *bufio.Reader) ([]Event[Result], error) {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(in, encoded); err != nil {
		return nil, err
	}
	var sent []sentEvent[Result]
	if err := wire.Unmarshal(encoded, &sent); err != nil {
		return nil, err
	}
	events := make([]Event[Result], len(sent))
	for i, e := range sent {
		if events[i] = e.Event; e.Failure != nil {
			events[i].Err = e.Failure
		}
	}
	return events, nil
}

func writeReport[Result any](out io.Writer, events []sentEvent[Result], last bool) error {
	encoded, err := wire.Marshal(events)
	if err != nil {
		return err
	}
	if last {
		wire.EndAfterNextWrite(out)
	}
	_, err = out.Write(append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...))
	return err
}
