package account

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

func TestRedactionGoesByMarksAndNotByWords(t *testing.T) {
	plain := fault.New(fault.BadInput, "value 4242")
	stored := fault.AboutStored(plain)
	for name, c := range map[string]struct {
		kind  fence.Kind
		err   error
		shown bool
	}{
		"an import's input":          {catalog.Import, plain, true},
		"input with telling words":   {catalog.Import, fault.New(fault.BadInput, "4242 fails on a stored row"), true},
		"a stored row":               {catalog.Import, stored, false},
		"a wrapped stored row":       {catalog.Import, fmt.Errorf("on shard 3: %w", stored), false},
		"a repeated stored row":      {catalog.DryRun, fault.New(fault.Internal, "failed: %v", fault.From(stored)), false},
		"a joined stored row":        {catalog.Import, errors.Join(plain, stored), false},
		"damage":                     {catalog.Import, fault.New(fault.Corrupt, "near key 4242"), false},
		"an export":                  {fence.Export, plain, false},
		"a backup":                   {fence.Backup, plain, false},
		"a restore's missing file":   {fence.Restore, plain, true},
		"a restore's duplicate":      {fence.Restore, fault.New(fault.Duplicate, "4242"), false},
		"an outage beside some rows": {catalog.Import, fault.AboutStored(fault.New(fault.Unavailable, "node 4242")), true},
	} {
		job := catalog.Job{Kind: c.kind, Error: fault.From(c.err), MarksStored: true}
		require.Equal(t, c.shown, strings.Contains(Nobody().RedactJob(job).Error.Message, "4242"), name)
	}
	earlier := catalog.Job{Kind: catalog.Import, Error: plain}
	require.NotContains(t, Nobody().RedactJob(earlier).Error.Message, "4242", "an earlier release marked nothing")
}
