package plan

import (
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// RewritePass takes the hidden table of a rewrite from one extent of the source to a later one.
type RewritePass struct {
	Source   schema.TableID
	From, To fence.Extent
	// Written, unless it is empty, has the only shards of the source on which the two differ.
	Written placement.ShardSet `cbor:",omitempty"`
	// Bounds are as in Plan.
	Bounds [][]byte `cbor:",omitempty"`
	// Now is the same in every pass, since each must convert a row to the same values. A TIME takes its date from it.
	Now time.Time
	// MadeUp is as in schema.Change. Secret is as in Recipe, and is each pass's own, or two would draw the same values.
	// A backfill draws by each row's key, so its passes share one.
	MadeUp []int `cbor:",omitempty"`
	Secret string
	// Urgent says that loads or writers wait for the pass, so that it must not give way to statements.
	Urgent bool `cbor:",omitempty"`
}

// IsFirst reports whether the hidden table is empty.
func (p *RewritePass) IsFirst() bool { return p.From.Ranges == 0 }

// Copied returns the keys that the earlier passes have copied. The pass reads only their changes.
func (p *RewritePass) Copied() KeyRange { return keysBetween(p.Bounds, 0, p.From.Ranges) }

// Fresh returns the keys that the pass is the first to copy, unless there are none.
func (p *RewritePass) Fresh() (_ KeyRange, some bool) {
	return keysBetween(p.Bounds, p.From.Ranges, p.To.Ranges), p.From.Ranges < p.To.Ranges
}

// RemoveCopied makes deletions for what the changed rows of one shard of the source had been converted to.
type RemoveCopied struct {
	wholeRows
	perShard
}

// Rewrite plans the pass of a spec, given the source as it is in the pass's snapshot.
func Rewrite(spec Spec, source, hidden *schema.Table) (*Plan, error) {
	pass, planRows := spec.RewritePass, alteredRows
	if spec.Selects != nil {
		planRows = backfilledRows
	}
	p, err := planRows(spec, source, hidden)
	if err != nil {
		return p, err
	}
	p.Tasks = shardTasks(order.NameOf(source).String(), source.Shards)
	if len(pass.Written) > 0 {
		p.Tasks = slices.DeleteFunc(p.Tasks, func(task Task) bool { return !pass.Written.Has(task.ID) })
	}
	if !pass.IsFirst() {
		p.Correction.Kind = RemoveCopied{}
		for _, task := range slices.Clone(p.Tasks) {
			task.ID += firstCorrection
			p.Tasks = append(p.Tasks, task)
		}
	}
	return p, nil
}

func alteredRows(spec Spec, source, hidden *schema.Table) (*Plan, error) {
	pass := spec.RewritePass
	source = source.WithColumnsOf(hidden)
	isMadeUp := func(position int) bool {
		return position >= len(source.Columns) || slices.Contains(pass.MadeUp, position)
	}
	p := Copy(Recipe{
		Table: hidden, Origin: pass.To.Snapshot.At, Columns: slices.DeleteFunc(hidden.Writable(), isMadeUp),
		TimeZone: spec.TimeZone, Connection: spec.Connection, KeepZeroID: true, Now: pass.Now, Secret: pass.Secret,
	})
	p.Input.Kind = CopyRows{Table: source, At: p.Origin, Columns: p.Columns, Rewrites: pass}
	_, err := p.Converter()
	return p, err
}

func backfilledRows(spec Spec, source, hidden *schema.Table) (*Plan, error) {
	pass := spec.RewritePass
	p, err := Selection(spec, hidden, pass.To.Snapshot.At)
	if err == nil {
		p.Removes, p.Secret = nil, pass.Secret
		err = p.selectFrom(spec, source, p.Origin)
	}
	if err != nil {
		return p, err
	}
	from := p.Source()
	from.Rewrites = pass
	p.Input.Kind = *from
	return p, nil
}

// IsRewritePass reports whether the recipe is that of one.
func (r *Recipe) IsRewritePass() bool { return r.Source() != nil && r.Source().Rewrites != nil }

// IsUrgentPass reports whether loads or writers wait for the load, which is a pass of a rewrite.
func (r *Recipe) IsUrgentPass() bool { return r.IsRewritePass() && r.Source().Rewrites.Urgent }
