package fence

import (
	"maps"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
)

// A label has its job's record, which outlasts the history. The label index finds that by the job's id: each entry has
// the label's key. Forget adds one, and the metas' sweep of the labels does the rest, so an entry may be out of date.

func labelIndexKey(job uint64) string { return labelIndexPrefix + kv.Number(job) }

// labelledJob reads the record that a job's label has.
func labelledJob(tx *kv.Tx, id uint64) (job Job, found bool) {
	var label string
	found = tx.Get(labelIndexKey(id), &label) && tx.Get(label, &job) && job.ID == id
	return job, found
}

func indexLabel(tx *kv.Tx, job Job) {
	if job.labelled() && job.State == Succeeded {
		tx.Put(labelIndexKey(job.ID), tableLabels(tx, job.Table)+job.Label)
	}
}

// LabelIndexRepair is an entry that the index lacks, or with no Label one whose label has gone.
type LabelIndexRepair struct{ Key, Label string }

// LabelIndexRepairs compares the index with the Marks of the same snapshot. Releases before 0.9 have indexed none.
func LabelIndexRepairs(tx *kv.Tx, marks []Mark) (repairs []LabelIndexRepair) {
	wanted := map[string]string{}
	for _, mark := range marks {
		if mark.job != 0 && IsLabel(mark.key) {
			wanted[labelIndexKey(mark.job)] = mark.key
		}
	}
	for entry := range tx.Walk(labelIndexPrefix, 0) {
		var label string
		if tx.Decode(entry, &label); wanted[entry.Key] == label {
			delete(wanted, entry.Key)
		} else if wanted[entry.Key] == "" {
			repairs = append(repairs, LabelIndexRepair{Key: entry.Key})
		}
	}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(wanted))) { // recent jobs are asked for most
		repairs = append(repairs, LabelIndexRepair{key, wanted[key]})
	}
	return repairs
}

// Apply may come at any later time, since a job never gets another label.
func (r LabelIndexRepair) Apply(tx *kv.Tx) {
	if r.Label == "" {
		tx.Delete(r.Key)
	} else {
		tx.Put(r.Key, r.Label)
	}
}
