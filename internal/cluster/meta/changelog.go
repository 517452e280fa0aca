package meta

import (
	"cmp"
	"maps"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// logSlack is how many more changes the log keeps than there are keys. A node
// that is further behind gets a full copy, which is then the smaller answer.
const logSlack = 1024

// changeLog is the watched keys and their latest changes. Each change is packed
// once, so an answer to a poll costs a copy, whatever the poller's revision.
type changeLog struct {
	revision int64
	current  map[string]kv.Entry
	// packed and then unpacked have every change after revision from, in order.
	from     int64
	packed   []packedChanges
	unpacked []kv.Entry
	// latest has, for each key in packed, the last revision of the block with its newest change.
	latest map[string]int64
	// whole is every key as of some revision, made when a node needs it.
	whole packedChanges
}

type packedChanges struct {
	through int64
	entries int
	packed  metarpc.Block
	// keys are those that it changes, and live counts the ones that no later block does.
	keys []string
	live int
}

func newChangeLog(all kv.Result) changeLog {
	l := changeLog{revision: all.Revision, from: all.Revision, current: map[string]kv.Entry{}, latest: map[string]int64{}}
	for _, entry := range all.Entries {
		l.current[entry.Key] = entry
	}
	return l
}

// add takes the changes of whole revisions.
func (l *changeLog) add(entries []kv.Entry, revision int64) {
	l.revision, l.unpacked = revision, append(l.unpacked, entries...)
	for _, entry := range entries {
		if entry.Value == nil {
			delete(l.current, entry.Key)
		} else {
			l.current[entry.Key] = entry
		}
	}
	if len(l.unpacked) > logSlack { // nobody polls a meta that is not elected
		l.pack()
	}
}

func (l *changeLog) pack() {
	if len(l.unpacked) == 0 {
		return
	}
	block := packedChanges{through: l.unpacked[len(l.unpacked)-1].Revision, entries: len(l.unpacked)}
	var newest []kv.Entry
	for _, entry := range slices.Backward(l.unpacked) {
		earlier, found := l.latest[entry.Key]
		if earlier == block.through {
			continue
		}
		if found {
			l.after(earlier - 1)[0].live--
		}
		l.latest[entry.Key] = block.through
		newest, block.keys = append(newest, entry), append(block.keys, entry.Key)
	}
	slices.Reverse(newest)
	block.packed, block.live = metarpc.Pack(newest), len(newest)
	l.packed, l.unpacked = append(l.packed, block), nil
	for extra := countEntries(l.packed) - len(l.current) - logSlack; extra > 0; {
		oldest := l.packed[0]
		for _, key := range oldest.keys {
			if l.latest[key] == oldest.through {
				delete(l.latest, key)
			}
		}
		l.from, l.packed, extra = oldest.through, l.packed[1:], extra-oldest.entries
	}
}

func countEntries(blocks []packedChanges) (n int) {
	for _, p := range blocks {
		n += p.entries
	}
	return n
}

// since returns the changes after a revision.
func (l *changeLog) since(revision int64) metarpc.Changes {
	l.pack()
	changes := metarpc.Changes{Revision: l.revision, Full: revision < l.from}
	if changes.Full {
		if l.whole.through < l.from || countEntries(l.after(l.whole.through)) > l.whole.entries/4 {
			entries := slices.SortedFunc(maps.Values(l.current), func(a, b kv.Entry) int { return cmp.Compare(a.Key, b.Key) })
			l.whole = packedChanges{through: l.revision, entries: len(entries), packed: metarpc.Pack(entries)}
		}
		changes.Blocks, revision = append(changes.Blocks, l.whole.packed), l.whole.through
	}
	for _, p := range l.after(revision) {
		if p.live > 0 { // so a job that has come and gone since costs only its deletion
			changes.Blocks = append(changes.Blocks, p.packed)
		}
	}
	return changes
}

func (l *changeLog) after(revision int64) []packedChanges {
	i, _ := slices.BinarySearchFunc(l.packed, revision+1, func(p packedChanges, r int64) int { return cmp.Compare(p.through, r) })
	return l.packed[i:]
}
