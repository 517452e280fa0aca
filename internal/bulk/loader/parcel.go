package loader

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
)

// A gateway sends each relay its parcel of a batch before it calls the loader. That is only a head start: a relay that
// lacks one, for whatever reason, fetches it during the tick.

const (
	depositCall = wire.Method[deposit, struct{}]("loader.deposit")
	fetchCall   = wire.Method[fetchRequest, parcel]("loader.fetch")

	// depositPatience is how long a gateway waits for its relays, and depositKept how long those keep what it has sent.
	depositPatience, depositKept = 2 * time.Second, 10 * time.Second
)

var errUnfetched = fault.New(fault.Unavailable, "cannot fetch the rows of a batch from its gateway")

type deposit struct {
	Routing string
	Parcel  parcel
}

type fetchRequest struct {
	Routing string
	Shards  []int
}

// parcel is some shards' parts of a batch, compressed. Each follows its shard and its length.
type parcel []byte

func (r *routed) parcelFor(shards []int) parcel {
	most := 2 * binary.MaxVarintLen32 * len(shards)
	for _, shard := range shards {
		most += len(r.Parts[shard])
	}
	plain := pool.Get(most)[:0]
	for _, shard := range shards {
		p := r.Parts[shard]
		plain = append(binary.AppendUvarint(binary.AppendUvarint(plain, uint64(shard)), uint64(len(p))), p...)
	}
	return compress(plain)
}

func everyShard(count int) []int {
	shards := make([]int, count)
	for shard := range shards {
		shards[shard] = shard
	}
	return shards
}

// compress recycles plain.
func compress(plain []byte) []byte {
	room := pool.Get(s2.MaxEncodedLen(len(plain)))
	defer pool.Put(room)
	defer pool.Put(plain)
	return slices.Clone(s2.Encode(room, plain))
}

// open returns the parts of some shards, which ascend, or false if it lacks one.
func (p parcel) open(shards []int) (parts []part, ok bool) {
	plain, err := s2.Decode(nil, p)
	parts = make([]part, 0, len(shards))
	for err == nil && len(plain) > 0 && len(parts) < len(shards) {
		var numbers [2]uint64
		if plain, ok = cutNumbers(numbers[:], plain); !ok || numbers[1] > uint64(len(plain)) {
			return nil, false
		}
		if numbers[0] == uint64(shards[len(parts)]) {
			parts = append(parts, plain[:numbers[1]])
		}
		plain = plain[numbers[1]:]
	}
	return parts, len(parts) == len(shards)
}

// depot has the parcels that have come to a relay, and the entries of the batches that its own node is sending.
type depot struct {
	mu      sync.Mutex
	parcels map[string]parcel
	bytes   int64
	sending map[string]*routed
}

func (d *depot) locked(use func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	use()
}

// offer lets relays fetch a batch's entries, until withdraw is called.
func (d *depot) offer(r *routed) (withdraw func()) {
	d.locked(func() { d.sending[r.ID] = r })
	return func() { d.locked(func() { delete(d.sending, r.ID) }) }
}

// depositAll returns once most relays have their parcels, which shows that this node has sent them all. It goes on for the others.
func (s *Service) depositAll(ctx context.Context, r *routed, relays []relay) {
	const spareShare = 4
	relays = slices.DeleteFunc(slices.Clone(relays), func(to relay) bool { return !r.reachesAny(to.shards) })
	ended := make(chan struct{}, len(relays))
	var sending goroutines.Group
	for _, to := range relays {
		sending.Go(func() error {
			defer func() { ended <- struct{}{} }()
			_, err := depositCall.Call(ctx, s.Client, to.node.Addr, deposit{r.ID, r.parcelFor(to.shards)})
			return err
		})
	}
	waiting, done := context.WithTimeout(ctx, depositPatience)
	defer done()
	for range len(relays) - len(relays)/spareShare {
		select {
		case <-ended:
		case <-waiting.Done():
		}
	}
}

func (s *Service) takeDeposit(_ context.Context, in deposit) (struct{}, error) {
	const memoryShare = 16
	d, size := &s.depot, int64(len(in.Parcel))
	d.locked(func() {
		if _, isKnown := d.parcels[in.Routing]; isKnown || d.bytes+size > s.Memory/memoryShare {
			return
		}
		d.parcels[in.Routing], d.bytes = in.Parcel, d.bytes+size
		id := in.Routing
		time.AfterFunc(depositKept, func() {
			d.locked(func() {
				delete(d.parcels, id)
				d.bytes -= size
			})
		})
	})
	return struct{}{}, nil
}

func (s *Service) serveFetch(ctx context.Context, req fetchRequest) (parcel, error) {
	testhook.Wait(ctx, "before-sending-entries")
	var r *routed
	if s.depot.locked(func() { r = s.depot.sending[req.Routing] }); r == nil {
		return nil, fault.New(fault.Unavailable, "a batch has left its tick")
	} else if slices.ContainsFunc(req.Shards, func(shard int) bool { return shard < 0 || shard >= len(r.Parts) }) {
		return nil, errMalformed
	}
	return r.parcelFor(req.Shards), nil
}

// partsOf returns those that a member has for some shards, from wherever they are.
func (s *Service) partsOf(ctx context.Context, from source, shards []int) ([]part, error) {
	own := from.Enclosed
	if own == nil {
		s.depot.locked(func() { own = s.depot.parcels[from.Routing] })
	}
	if parts, ok := own.open(shards); ok {
		return parts, nil
	}
	if s.Client.Liveness(from.Gateway).Silent() {
		return nil, errUnfetched
	}
	own, err := fetchCall.Call(ctx, s.Client, from.Gateway, fetchRequest{from.Routing, shards})
	if err != nil {
		return nil, errUnfetched
	} else if parts, ok := own.open(shards); ok {
		return parts, nil
	}
	return nil, errMalformed
}
