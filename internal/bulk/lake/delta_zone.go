package lake

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The protocol lets a partition's timestamp be a clock's time in its writer's zone, which the log does not name.
// Spark takes its session's, so the import's has to do. The libraries below always take UTC.

func isByWriterOfUTC(commitInfo any) bool {
	info, _ := commitInfo.(map[string]any)
	engine := fmt.Sprint(info["engineInfo"], info["clientVersion"])
	return strings.Contains(engine, "delta-rs") || strings.HasPrefix(engine, "Kernel-") || info["kernelVersion"] != nil
}

func (c partitionColumn) isInstant() bool { return c.kind == "timestamptz" }

// needsWriters reports whether it matters who has added each file.
func (p *replay) needsWriters() bool {
	if p.checkProtocol() != nil {
		return false
	}
	_, partitions, _ := p.metadata.columns(p.protocol) // snapshot reports it
	return slices.ContainsFunc(partitions, partitionColumn.isInstant)
}

// presumeExpiredWriters takes those to have written UTC if all known ones have.
func (p *replay) presumeExpiredWriters() {
	p.writesUTC[unknownVersion] = len(p.writesUTC) > 0 && !slices.Contains(slices.Collect(maps.Values(p.writesUTC)), false)
}
