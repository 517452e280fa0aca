package plan

import (
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
)

// FileContent is what the tasks have found in one file.
type FileContent struct {
	Object source.Object
	content.File
	// Number is as in Task.Files.
	Number uint32
}

// Contents joins the pieces of each file, in the plan's order. It is whole once every task is confirmed and none has failed.
func (l *Results) Contents() (files []FileContent) {
	for task, r := range l.confirmed {
		for i, piece := range r.Contents {
			if !l.continues(task) {
				files = append(files, FileContent{Object: l.tasks[task].Pieces[i].Object, Number: l.tasks[task].Files[i]})
			}
			files[len(files)-1].Append(piece)
		}
	}
	return files
}

// Reads adds what else a ledger knows files by. Original is as in Spec.
func (r *Recipe) Reads(contents []FileContent, original *content.Sum) ([]loaded.Read, error) {
	var set uint64
	if r.Transform != nil && r.Transform.Set != nil {
		encoded, err := wire.Marshal([]any{r.Transform.Set, r.Connection})
		if err != nil {
			return nil, err
		}
		set = xxh3.Hash(encoded)
	}
	target, reads := r.Target(), make([]loaded.Read, len(contents))
	for i, file := range contents {
		reads[i] = loaded.Read{
			Object: file.Object, File: file.File, Number: file.Number, Set: set, Original: original,
			FolderValues: target.ValuesTaken(file.Object.URL, file.FromFolders),
		}
	}
	return reads, nil
}
