package lake

import (
	"context"
	"fmt"
	"regexp"
	"strconv"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

const deltaLog = "_delta_log/"

var (
	commitName = regexp.MustCompile(`^(\d{20})\.json$`)
	// A checkpoint is one file, which may have a UUID in its name, or says which of how many parts it is.
	checkpointName = regexp.MustCompile(`^(\d{20})\.checkpoint(?:\.parquet|\.\d{10}\.(\d{10})\.parquet|\.[-\da-f]{36}\.(?:json|parquet))$`)
)

// logFiles are the last whole checkpoint, if there is one, and the commits after it.
type logFiles struct {
	checkpoint, commits []source.Object
	// first is the version of the first of those commits. All from oldest on are kept.
	first, oldest int64
}

func namedCommit(version int64) source.Named {
	return source.Named{URL: fmt.Sprintf("%s%020d.json", deltaLog, version)}
}

// listLog heeds no _last_checkpoint, which may be stale.
func (r *reader) listLog(ctx context.Context, place source.Place) (logFiles, error) {
	names, err := place.List(ctx, deltaLog)
	if err != nil {
		return logFiles{}, err
	}
	last, checkpointed := int64(-1), int64(-1)
	var chosen []source.Named
	hasCommit, parts := map[int64]bool{}, map[[2]string][]source.Named{}
	for _, name := range names {
		if match := commitName.FindStringSubmatch(name); match != nil {
			last, hasCommit[number(match[1])] = max(last, number(match[1])), true
		} else if match := checkpointName.FindStringSubmatch(name); match != nil {
			version, own := number(match[1]), []source.Named{{URL: deltaLog + name}}
			if key := [2]string(match[1:]); match[2] != "" {
				own = append(parts[key], own...)
				parts[key] = own
			}
			if last = max(last, version); version > checkpointed && int64(len(own)) >= number(match[2]) {
				checkpointed, chosen = version, own
			}
		}
	}
	if last < 0 {
		return logFiles{}, fault.New(fault.FilesMissing, "%s is no Delta table: it has no commit in %s", r.root, deltaLog)
	}
	count := len(chosen)
	for version := checkpointed + 1; version <= last; version++ {
		if !hasCommit[version] {
			return logFiles{}, r.damaged("its log lacks version %d", version)
		}
		chosen = append(chosen, namedCommit(version))
	}
	objects, err := r.lookUp(ctx, chosen...)
	if err != nil {
		return logFiles{}, err
	}
	oldest := checkpointed + 1
	for hasCommit[oldest-1] {
		oldest--
	}
	return logFiles{checkpoint: objects[:count], commits: objects[count:], first: checkpointed + 1, oldest: oldest}, nil
}

// number is 0 for no digits, and at most the greatest int64.
func number(digits string) int64 {
	n, _ := strconv.ParseInt(digits, 10, 64)
	return n
}
