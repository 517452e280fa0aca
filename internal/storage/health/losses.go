package health

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/scrub"
)

// lostShards lists the shards of which no replica has all that they confirmed.
func lostShards(m *placement.Map, answers map[placement.NodeID]Answer) []int {
	lost := map[int]bool{}
	for id, shard := range m.Shards {
		if shard.Abandoned(m.Nodes) {
			lost[id] = true
		}
	}
	for _, answer := range answers {
		for _, replica := range answer.Replicas {
			if replica.Lost {
				lost[replica.Shard] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(lost))
}

// assessLosses says which shards are lost, and what the operator can do about it.
func (r *Report) assessLosses(m *placement.Map, answers map[placement.NodeID]Answer) {
	r.LostShards = lostShards(m, answers)
	if len(r.LostShards) == 0 {
		return
	}
	var givenUp []string
	for _, shard := range r.LostShards {
		for _, id := range m.Shards[shard].Replicas {
			if node := m.Nodes[id]; node.GivenUp && !slices.Contains(givenUp, node.Name) {
				givenUp = append(givenUp, node.Name)
			}
		}
	}
	slices.Sort(givenUp)
	remedy := "Bring back a current disk"
	if len(givenUp) > 0 {
		remedy = fmt.Sprintf("If %s still has its disk, undo its give-up and start it", strings.Join(givenUp, " or "))
	}
	r.Problems = append(r.Problems, fmt.Sprintf("%d shards have lost confirmed data, and every statement or job that needs one fails. "+
		"%s. Otherwise, bulkhead accept-loss lists the tables and jobs, and can go on without the data", len(r.LostShards), remedy))
}

// assessAwaited names the nodes that restarted replicas wait for, as after a power cut, with the way on and its risk.
func (r *Report) assessAwaited(m *placement.Map, answers map[placement.NodeID]Answer) {
	shards := map[placement.NodeID][]int{}
	for _, answer := range answers {
		for _, replica := range answer.Replicas {
			for _, id := range replica.Awaits {
				if _, up := answers[id]; !up && !slices.Contains(shards[id], replica.Shard) {
					shards[id] = append(shards[id], replica.Shard)
				}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		r.Problems = append(r.Problems, fmt.Sprintf("%d shards have restarted, and wait for %[2]s. Start it, or if it is lost for good, "+
			"run bulkhead give-up %[2]s --yes. That loses nothing if the other disks are current. If one is not, the shards stop "+
			"and say what they lack, but may not notice the last seconds of statements", len(shards[id]), m.Nodes[id].Name))
	}
}

// assessTables adds the tables whose statements fail, ahead of the other problems.
func (r *Report) assessTables(view *catalog.View) {
	var problems []string
	for _, id := range slices.Sorted(maps.Keys(view.Losses.Tables)) {
		table, found := view.TableByID(id)
		if !found || view.Losses.Check(table) == nil {
			continue
		}
		r.StoppedTables = append(r.StoppedTables, order.NameOf(table).String())
		if shards := view.Losses.Disputed(id); len(shards) > 0 {
			problems = append(problems, scrub.DisputeText(table, shards[0]))
		} else {
			problems = append(problems, view.Losses.Check(table).Error())
		}
	}
	r.Problems = slices.Insert(r.Problems, 0, problems[:min(len(problems), maxProblems)]...)
	r.Healthy = len(r.Problems) == 0
}

// Loss is what one table has lost, or may have.
type Loss struct {
	Table *schema.Table
	// Lost and Disputed are shards. A lost shard may lack statements' writes to any table, so it counts for all that lie on it.
	Lost, Disputed []int
	// Unchecked are the indexes that an earlier acceptance did not get to check.
	Unchecked []schema.Index
	Jobs      evidence.LostJobs
	// Unlisted says that those include more than they list.
	Unlisted bool
	// Dropped describes the constraints that the acceptance has dropped, since the remaining rows break them.
	Dropped []string
}

// Losses describes what accepting the loss of some shards, and deciding every dispute, would cost each table.
func (r *Reporter) Losses(ctx context.Context, lost []int) (losses []Loss, _ error) {
	_, view, err := r.config.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	jobs, err := r.config.Catalog.Jobs(ctx)
	if err != nil {
		return nil, err
	}
	forgotten, err := r.config.Catalog.Forgotten(ctx) // after the jobs, so that it covers all that those lack
	if err != nil {
		return nil, err
	}
	var lastJob uint64
	var loads []placement.Load
	published := map[schema.TableID][]catalog.Job{}
	for _, job := range jobs {
		lastJob = job.ID
		if job.State == catalog.Succeeded && job.Claimed && job.Kind != catalog.IndexBuild {
			published[job.Table] = append(published[job.Table], job)
			loads = append(loads, job.Load())
		}
	}
	tables := view.AllTables()
	for _, table := range tables {
		loads = append(loads, lastLoadOf(table))
	}
	latest := map[schema.TableID][]placement.Load{}
	for _, staged := range forgotten.Latest {
		if staged.Load.Version.IsLoad() && slices.ContainsFunc(lost, staged.Shards.Has) {
			latest[staged.Load.Table], loads = append(latest[staged.Load.Table], staged.Load), append(loads, staged.Load)
		}
	}
	missing := r.missingLoads(ctx, lost, loads)
	for _, table := range tables {
		loss := Loss{Table: table, Disputed: view.Losses.Disputed(table.ID), Unchecked: view.Losses.UncheckedIndexes(table)}
		loss.Lost = slices.DeleteFunc(slices.Clone(lost), func(shard int) bool { return shard >= table.Shards })
		loss.Dropped = view.Losses.Tables[table.ID].Broken
		if len(loss.Lost)+len(loss.Disputed)+len(loss.Unchecked)+len(loss.Dropped) == 0 {
			continue
		}
		// Nothing says which load the entries in dispute came from.
		isMissing := func(load placement.Load) bool {
			return len(loss.Disputed) > 0 || slices.ContainsFunc(loss.Lost, missing[load].Has)
		}
		if mayLackLoads(table, published[table.ID], isMissing) || slices.ContainsFunc(latest[table.ID], isMissing) {
			loss.Jobs = lostJobs(published[table.ID], isMissing, lastJob, forgotten)
			loss.Unlisted = loss.Jobs.Through > 0 && forgotten.LastID > 0 || slices.ContainsFunc(published[table.ID], func(job catalog.Job) bool {
				return job.ID <= loss.Jobs.Through && !isMissing(job.Load())
			})
		}
		losses = append(losses, loss)
	}
	return losses, ctx.Err()
}

func lastLoadOf(t *schema.Table) placement.Load {
	return placement.Load{Table: t.ID, Version: t.LastLoad}
}

// mayLackLoads goes by the table's last load. A shard that has that one has all that were published before its claim.
func mayLackLoads(t *schema.Table, published []catalog.Job, isMissing func(placement.Load) bool) bool {
	i := slices.IndexFunc(published, func(job catalog.Job) bool { return job.Version == t.LastLoad })
	if i < 0 {
		return t.LastLoad != 0 && isMissing(lastLoadOf(t))
	}
	claimed := published[i].StagedVersion()
	return slices.ContainsFunc(published, func(job catalog.Job) bool { return job.Version >= claimed && isMissing(job.Load()) })
}

// lostJobs picks among the jobs that the history still has of a table. One that is whole vouches only for those that
// were published before its claim. All that nothing vouches for count as lost.
func lostJobs(published []catalog.Job, isMissing func(placement.Load) bool, lastJob uint64, forgotten fence.Forgotten) evidence.LostJobs {
	lost := evidence.LostJobs{Through: lastJob}
	for _, job := range published {
		switch {
		case isMissing(job.Load()):
			lost.Listed = append(lost.Listed, job.ID)
		case job.StagedVersion().Revision() >= forgotten.Revision:
			lost.Through = 0
		default:
			lost.Through = min(lost.Through, forgotten.LastID)
		}
	}
	for _, job := range published {
		if job.Kind == fence.Undo && isMissing(job.Load()) { // it may have brought back the rows of any earlier job
			lost.Through = max(lost.Through, job.ID)
		}
	}
	return lost
}

const askLoads = wire.Method[loadsRequest, map[int][]placement.Load]("health.missing-loads")

type loadsRequest struct {
	Shards []int
	Loads  []placement.Load
}

func (r *Reporter) answerLoads(_ context.Context, req loadsRequest) (map[int][]placement.Load, error) {
	missing := map[int][]placement.Load{}
	for _, shard := range r.config.Host.Shards() {
		if slices.Contains(req.Shards, shard) {
			missing[shard] = r.config.Host.MissingLoads(shard, req.Loads)
		}
	}
	return missing, nil
}

// missingLoads finds for each load the shards on which no remaining replica has it.
func (r *Reporter) missingLoads(ctx context.Context, shards []int, loads []placement.Load) map[placement.Load]placement.ShardSet {
	layout, _ := r.config.Catalog.Map()
	holders := layout.Addrs(func(n placement.Node) bool {
		return !n.GivenUp && slices.ContainsFunc(shards, func(id int) bool { return slices.Contains(layout.Shards[id].Replicas, n.ID) })
	})
	answers := wire.Survey(ctx, r.config.Client, askLoads, holders, loadsRequest{shards, loads})
	missing := map[placement.Load]placement.ShardSet{}
	for _, shard := range shards {
		fewest := loads // the logs are prefixes of one, so the best of them lacks only what all lack
		for _, node := range layout.Shards[shard].Replicas {
			if lacked, answered := answers[node][shard]; answered && len(lacked) < len(fewest) {
				fewest = lacked
			}
		}
		for _, load := range fewest {
			on := missing[load]
			on.Add(shard)
			missing[load] = on
		}
	}
	return missing
}
