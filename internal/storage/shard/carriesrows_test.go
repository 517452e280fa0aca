package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/replica"
)

func TestOnlyCommandsWithRowsNeedTheRoomForRows(t *testing.T) {
	rows, deletions := LoadFile{File: replica.File{Size: 100}}, LoadFile{File: replica.File{Size: 100}, Deletes: true}
	inline := func(retires *Retirement, files ...LoadFile) Command {
		return Command{Prepare: &Load{Inline: true, Retires: retires, Files: files, Contents: make([][]byte, len(files))}}
	}
	for name, c := range map[string]struct {
		command Command
		want    bool
	}{
		"a statement":               {Command{Prewrite: new(Prewrite)}, true},
		"a batch":                   {inline(nil, rows), true},
		"a batch of deletions":      {inline(nil, deletions), true},
		"a night in another's room": {inline(new(Retirement), deletions, rows), true},
		"a small staged file":       {Command{Prepare: &Load{Files: []LoadFile{rows}}}, true},
		"a large staged file":       {Command{Prepare: &Load{Files: []LoadFile{{File: replica.File{Size: 1 << 20}}}}}, false},
		"a retirement":              {inline(new(Retirement), deletions), false},
		"a load's end":              {Command{End: new(End)}, false},
		"a collection":              {Command{Collect: new(Collect)}, false},
	} {
		require.Equal(t, c.want, c.command.CarriesRows(), name)
	}
}
