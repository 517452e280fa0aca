package worklist

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

const method = Method[int, string, int]("test.list")

// node runs items by their names, and says on began which it has begun.
type node struct {
	client        *wire.Client
	addr          string
	began         chan string
	finish        chan struct{}
	running, most atomic.Int64
}

func newNode(t *testing.T) *node {
	config := wiretest.TLS(t)
	server, addr := wiretest.Serve(t, config)
	n := &node{client: wire.NewClient(config), addr: addr, began: make(chan string, 100), finish: make(chan struct{})}
	t.Cleanup(n.client.Close)
	method.Handle(NewDesk(server), func(ctx context.Context, common int, item string, release func() error) (int, error) {
		n.most.Store(max(n.most.Load(), n.running.Add(1)))
		n.began <- item
		switch n.running.Add(-1); item {
		case "hangs":
			<-ctx.Done()
			n.began <- "stopped"
			return 0, ctx.Err()
		case "fails":
			return 0, fault.New(fault.BadInput, "no")
		case "panics":
			panic("no")
		case "lingers":
			NearsEnd(ctx)
			<-n.finish
			n.began <- "finished"
			return common, release()
		case "looks":
			err := release()
			n.began <- strconv.FormatBool(HasRunOut(ctx))
			return common, err
		case "waits":
			return common, release()
		}
		return common, nil
	})
	return n
}

// send returns the list's reports. The channel is closed once that has ended well.
func (n *node) send(ctx context.Context, header Header, items ...string) <-chan []Event[int] {
	reports := make(chan []Event[int], 100)
	header.Slots, header.ReportEvery = 1, time.Hour
	go func() {
		if method.Send(ctx, n.client, n.addr, header, 7, items, func(events []Event[int]) { reports <- events }) == nil {
			close(reports)
		}
	}()
	return reports
}

func (n *node) amend(t *testing.T, a Amendment) {
	_, err := Amend.Call(t.Context(), n.client, n.addr, a)
	require.NoError(t, err)
}

func TestNewsWaitsUntilTheNodeRunsShort(t *testing.T) {
	n := newNode(t)
	reports := n.send(t.Context(), Header{ID: 1}, "a", "b", "c", "hangs")
	first := <-reports
	require.Len(t, first, 3)
	for i, e := range first {
		require.Equal(t, Event[int]{Item: i, Result: 7, Ago: e.Ago, Ran: e.Ran}, e)
	}
	require.EqualValues(t, 1, n.most.Load())
}

func TestAFailureIsReportedAtOnceAndStopsNoOtherItem(t *testing.T) {
	for item, kind := range map[string]fault.Kind{"fails": fault.BadInput, "panics": fault.Internal} {
		n := newNode(t)
		events := <-n.send(t.Context(), Header{ID: 1}, item, "hangs", "a")
		require.True(t, fault.Is(events[0].Err, kind), events[0].Err)
		require.Equal(t, []string{item, "hangs"}, []string{<-n.began, <-n.began})
	}
}

func TestWithdrawnItemsStopOrNeverBegin(t *testing.T) {
	n := newNode(t)
	reports := n.send(t.Context(), Header{ID: 1}, "hangs", "fails", "a")
	require.Equal(t, "hangs", <-n.began)
	n.amend(t, Amendment{ID: 1, Withdrawn: []int{0, 1}})
	require.ElementsMatch(t, []string{"stopped", "a"}, []string{<-n.began, <-n.began})
	events := <-reports
	require.Len(t, events, 1)
	require.Equal(t, 2, events[0].Item)
	require.Nil(t, <-reports)
}

func TestAListWaitsForTheSlotOfAnotherUntilItsCallerLeaves(t *testing.T) {
	n := newNode(t)
	ctx, leave := context.WithCancel(t.Context())
	n.send(ctx, Header{ID: 1}, "hangs", "fails")
	require.Equal(t, "hangs", <-n.began)
	same := n.send(t.Context(), Header{ID: 2}, "same queue")
	<-n.send(t.Context(), Header{ID: 3, Queue: 1}, "other queue")
	require.Equal(t, "other queue", <-n.began)
	leave()
	<-same
	require.ElementsMatch(t, []string{"stopped", "same queue"}, []string{<-n.began, <-n.began})
}

func TestAHeldListGoesOnOnlyOnceItMay(t *testing.T) {
	n := newNode(t)
	reports := n.send(t.Context(), Header{ID: 1, Held: true}, "waits", "waits")
	for released := 0; released < 2; {
		for _, e := range <-reports {
			require.True(t, e.Released)
			released++
		}
	}
	n.amend(t, Amendment{ID: 1, Proceed: true})
	ended := 0
	for events := range reports {
		ended += len(events)
	}
	require.Equal(t, 2, ended)
}

func TestAnItemThatNearsItsEndIsReportedOnceAndKeepsItsCore(t *testing.T) {
	n := newNode(t)
	reports := n.send(t.Context(), Header{ID: 1, AsksEarly: true}, "lingers")
	require.True(t, (<-reports)[0].Released)
	next := n.send(t.Context(), Header{ID: 2}, "next")
	<-n.send(t.Context(), Header{ID: 3, Queue: 1}, "other queue")
	close(n.finish)
	<-next
	require.Equal(t, []string{"lingers", "other queue", "finished", "next"}, []string{<-n.began, <-n.began, <-n.began, <-n.began})
	last := <-reports
	require.Len(t, last, 1)
	require.False(t, last[0].Released)
}

func TestOnlyTheLastItemFindsThatItsNodeHasRunOut(t *testing.T) {
	n := newNode(t)
	n.send(t.Context(), Header{ID: 1}, "looks")
	require.Equal(t, []string{"looks", "true"}, []string{<-n.began, <-n.began})
	n.send(t.Context(), Header{ID: 2, Queue: 1}, "looks", "hangs")
	require.ElementsMatch(t, []string{"looks", "false", "hangs"}, []string{<-n.began, <-n.began, <-n.began})
}
