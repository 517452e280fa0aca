package worker

import (
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/segments"
)

// A correction's task has entries for other shards only where unique values change. If it has none, its output is
// local: no other shard's builder asks for it. So most corrections' last pass needs no call between each pair of nodes.

// shardOutput is the output of one shard's task.
type shardOutput struct {
	encode.Output
	shard int
	// travels is set once it has an entry for another shard.
	travels bool
}

func (o *shardOutput) Add(stream int, segment *segments.Segment) error {
	o.travels = o.travels || len(segment.Part(o.shard).Data) != int(segment.Ends[len(segment.Ends)-1])
	return o.Output.Add(stream, segment)
}

// withoutOthersLocal leaves out the outputs that are local to other shards, and the sources that have only such.
func (r BuildRequest) withoutOthersLocal(sources []plan.Source) (wanted []plan.Source) {
	if len(r.Local) == 0 {
		return sources
	}
	isOthers := func(output plan.OutputID) bool {
		shard, _ := r.Recipe.Correction.Host(plan.Task{ID: output.Task()})
		return shard != r.Shard && r.Local.Has(shard)
	}
	for _, source := range sources {
		if source.Outputs = slices.DeleteFunc(slices.Clone(source.Outputs), isOthers); len(source.Outputs) > 0 {
			wanted = append(wanted, source)
		}
	}
	return wanted
}
