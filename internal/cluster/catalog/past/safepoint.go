package past

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Every member watches these.
const (
	safePointKey       = "w/safe-point"
	tableSafePointsKey = "w/table-safe-points"
)

// SafePoints says how far old data may be collected. Reads below a table's safe point may be refused. No safe point
// ever falls.
type SafePoints struct {
	// Floor is below every open transaction and unsettled job, whichever tables they use. The catalog's history and
	// the outcomes of transactions are kept from there on. It is stored under a key of its own.
	Floor mvcc.Timestamp `cbor:"-"`
	// Default is the safe point of every table that is not in Held. It follows the retention time, so it usually lies
	// far below the Floor.
	Default mvcc.Timestamp
	// Held has the tables that a job or a pin keeps further back.
	Held map[schema.TableID]mvcc.Timestamp `cbor:",omitempty"`
}

// Apply takes in a watched entry, if it is one of the safe points'. It leaves the old Held as it is.
func (p *SafePoints) Apply(entry kv.Entry) error {
	switch entry.Key {
	case safePointKey:
		return kv.Decode(entry, &p.Floor)
	case tableSafePointsKey:
		*p = SafePoints{Floor: p.Floor}
		return kv.Decode(entry, p)
	}
	return nil
}

// Of returns a table's safe point.
func (p SafePoints) Of(table schema.TableID) mvcc.Timestamp {
	if at, held := p.Held[table]; held {
		return at
	}
	return p.Highest()
}

// Highest returns the safe point of the tables that nothing holds. Before 0.6 the catalog stored only the Floor.
func (p SafePoints) Highest() mvcc.Timestamp { return cmp.Or(p.Default, p.Floor) }

// Lowest returns the timestamp below which nothing is needed.
func (p SafePoints) Lowest() mvcc.Timestamp {
	lowest := min(p.Floor, p.Highest())
	for _, at := range p.Held {
		lowest = min(lowest, at)
	}
	return lowest
}

// Equal reports whether no safe point differs.
func (p SafePoints) Equal(other SafePoints) bool {
	return p.Floor == other.Floor && p.Highest() == other.Highest() && maps.Equal(p.Held, other.Held)
}

// allow reports whether all that a pin would hold is still whole.
func (p SafePoints) allow(pin Pin) bool {
	switch {
	case pin.At < p.Floor && !pin.Durable:
		return false
	case len(pin.Tables) == 0:
		return pin.At >= p.Highest()
	}
	return !slices.ContainsFunc(pin.Tables, func(table schema.TableID) bool { return pin.At < p.Of(table) })
}

// hold lowers the safe points of some tables, or of all if none is named.
func (p *SafePoints) hold(at mvcc.Timestamp, tables ...schema.TableID) {
	if len(tables) == 0 {
		p.Default = min(p.Default, at)
	}
	for _, table := range tables {
		if earlier, held := p.Held[table]; !held || at < earlier {
			p.Held[table] = at
		}
	}
}

// raise returns the safe points that are wanted, except where that would lower one of p.
func (p SafePoints) raise(wanted SafePoints) SafePoints {
	next := SafePoints{
		Floor: max(p.Floor, wanted.Floor), Default: max(p.Highest(), wanted.Default, 1), // 0 would mean the Floor
		Held: map[schema.TableID]mvcc.Timestamp{},
	}
	for table := range p.Held {
		wanted.hold(wanted.Default, table)
	}
	for table, at := range wanted.Held {
		at = max(p.Of(table), min(at, wanted.Default))
		if at < next.Default {
			next.Held[table] = at
		}
	}
	return next
}

// Limits are how far the safe points may rise: the Floor, and those of the Tables.
type Limits struct {
	Floor, Tables mvcc.Timestamp
	// Transactions that began before this lose their pins.
	Transactions mvcc.Timestamp
}

// JobVersion is what the safe points need to know of a job whose version is in use.
type JobVersion struct {
	ID             uint64
	Table          schema.TableID
	Version, Draft mvcc.Timestamp
	Ended          bool
	// Copies is set if it reads another table.
	Copies bool
}

// Advance raises the safe points towards their limits, and returns the Floor. A table's stays below the
// version of each of its claimed or unsettled loads, and passes no live pin or Base on it.
func Advance(tx *kv.Tx, limits Limits, members *placement.Map, jobs []JobVersion) mvcc.Timestamp {
	if !tx.Get(logBeganKey, nil) {
		tx.Put(logBeganKey, true)
	}
	current := ReadSafePoints(tx)
	wanted := SafePoints{Floor: limits.Floor, Default: limits.Tables, Held: map[schema.TableID]mvcc.Timestamp{}}
	pins := livePins(tx, limits, members, jobs)
	for _, job := range jobs {
		// A backup takes all that lies below the Floor for settled, and a job has entered its files under its draft.
		wanted.Floor = min(wanted.Floor, job.Version-1, cmp.Or(job.Draft, job.Version)-1)
		// A load that cannot be linked is given up once the safe point has passed the drop of its table.
		if !job.Ended || !tables.IsDropped(tx, job.Table) {
			wanted.hold(job.Version-1, job.Table)
		}
		sourceKnown := slices.ContainsFunc(pins, func(pin Pin) bool { return pin.isSourceOf(job) })
		if job.Copies && !sourceKnown {
			wanted.hold(job.Version - 1)
		}
	}
	for _, pin := range pins {
		wanted.hold(pin.At, pin.Tables...)
		if !pin.Durable {
			wanted.Floor = min(wanted.Floor, pin.At)
		}
	}
	holdBases(tx, &wanted)
	next := current.raise(wanted)
	if !next.Equal(current) {
		tx.Put(safePointKey, next.Floor)
		tx.Put(tableSafePointsKey, next)
	}
	return next.Floor
}

// livePins deletes the pins that are abandoned or too old, and returns the others.
func livePins(tx *kv.Tx, limits Limits, members *placement.Map, jobs []JobVersion) (pins []Pin) {
	for _, entry := range tx.Scan(pinPrefix) {
		var pin Pin
		tx.Decode(entry, &pin)
		// A map from before the pin may not know the process that made it.
		if entry.Revision < limits.Floor.Revision() && pin.abandoned(members, jobs) || pin.isTransactions() && pin.At < limits.Transactions {
			tx.Delete(entry.Key)
		} else {
			pins = append(pins, pin)
		}
	}
	return pins
}

// FloorHolder names the job or the reader at which the Floor stands, if there is one.
func FloorHolder(tx *kv.Tx, members *placement.Map, jobs []JobVersion) string {
	floor := ReadSafePoints(tx).Floor
	for _, job := range jobs {
		if min(job.Version, cmp.Or(job.Draft, job.Version))-1 <= floor {
			return fmt.Sprint("job ", job.ID)
		}
	}
	for _, pin := range kv.List[Pin](tx, pinPrefix) {
		switch node := members.Nodes[pin.Lease.Node].Name; {
		case pin.Durable || pin.At > floor:
		case pin.isTransactions():
			return "a transaction on " + node
		default:
			return "a job or a check on " + node
		}
	}
	return ""
}

// ReadSafePoints returns the stored ones.
func ReadSafePoints(tx *kv.Tx) (p SafePoints) {
	tx.Get(tableSafePointsKey, &p)
	tx.Get(safePointKey, &p.Floor)
	return p
}
