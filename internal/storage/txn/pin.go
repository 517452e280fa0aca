package txn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	// soonestPin is the least age at which a transaction starts to hold back the safe point.
	soonestPin = time.Second
	// MaxAge is the age at which it stops, so that a forgotten one cannot fill the disks.
	MaxAge = time.Hour
)

// pin holds back the safe points of the tables that one transaction uses.
type pin struct {
	release func()
	*usage
}

// usage is what a transaction has done that matters to its pin.
type usage struct {
	// dump is set if every table is to be held, and for longer. Each row since the last renewal sets scanned.
	dump, scanned atomic.Bool

	mu     sync.Mutex
	tables []schema.TableID
	// widened, once the pin is being taken, is told when it should hold more tables.
	widened chan struct{}
}

func noPin() *pin { return (&pin{usage: new(usage)}).borrow() }

// borrow returns a handle that adds to the pin's tables, and cannot release it.
func (p *pin) borrow() *pin { return &pin{release: func() {}, usage: p.usage} }

func (u *usage) use(table schema.TableID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.dump.Load() && !slices.Contains(u.tables, table) {
		u.tables = append(u.tables, table)
		u.widen()
	}
}

// widen has the pin written again. The caller holds mu.
func (u *usage) widen() {
	select {
	case u.widened <- struct{}{}:
	default:
	}
}

// held returns the tables to hold, or none for all, and a channel that tells when there are more.
func (u *usage) held() ([]schema.TableID, <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.widened = make(chan struct{}, 1)
	if u.dump.Load() {
		return nil, u.widened
	}
	return slices.Clone(u.tables), u.widened
}

// pinLater spares the many short transactions a write to the catalog. It waits well into the Floor's
// lag: where a slow catalog is what holds statements up, their pins would keep it slow.
func (c *Client) pinLater(start mvcc.Timestamp) *pin {
	ctx, cancel := context.WithCancel(context.Background())
	p := &pin{usage: new(usage)}
	timer := time.AfterFunc(max(soonestPin, c.catalog.Settings().FloorLag()/8), func() {
		// Without the pin the transaction may get fault.TooOld, never a wrong answer.
		hold, release := c.catalog.TransactionPin(start)
		p.keep(ctx, hold, release)
	})
	p.release = func() {
		timer.Stop()
		cancel()
	}
	return p
}

// keep takes the pin once the metas are in reach, and widens it as the transaction meets more tables. It releases
// the pin once that is to end.
func (p *pin) keep(ctx context.Context, take func(context.Context, []schema.TableID) error, release func()) {
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		p.hold(ctx)
		cancel()
	}()
	for ctx.Err() == nil {
		tables, widened := p.held()
		switch err := take(ctx, tables); {
		case fault.Is(err, fault.TooOld):
			return
		case err != nil:
			wait.Sleep(ctx, soonestPin)
		default:
			select {
			case <-widened:
			case <-ctx.Done():
			}
		}
	}
}

// hold returns once the pin is to end.
func (p *pin) hold(ctx context.Context) {
	const look = time.Minute
	for left := MaxAge; left > 0 && wait.Sleep(ctx, look); left -= look {
		if p.scanned.Swap(false) && p.dump.Load() {
			left = MaxAge + look
		}
	}
}

func (p *pin) noteScan() {
	if !p.scanned.Load() {
		p.scanned.Store(true)
	}
}

// KeepWhileScanning is for a dump, which comes to each table in turn and can take long. It holds every table, and
// counts MaxAge from the transaction's last scanned row.
func (t *Txn) KeepWhileScanning() {
	t.pin.mu.Lock()
	defer t.pin.mu.Unlock()
	t.pin.dump.Store(true)
	t.pin.widen()
}
