package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bulkhead/internal/app/console"
	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/storage/health"
	"bulkhead/internal/storage/store"
)

func observeStatements(registry prometheus.Registerer) func(time.Duration, error) {
	seconds := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "bulkhead_statement_seconds", Help: "Time that SQL statements took on this node.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5, 30, 300},
	}, []string{"outcome"})
	ok, failed := seconds.WithLabelValues("ok"), seconds.WithLabelValues("error")
	return func(took time.Duration, err error) {
		if err != nil {
			failed.Observe(took.Seconds())
		} else {
			ok.Observe(took.Seconds())
		}
	}
}

func observeQueues(registry prometheus.Registerer, queues []*admission.Queue) {
	for _, queue := range queues {
		labelled := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"queue": queue.State().Name}, registry))
		labelled.NewGaugeFunc(prometheus.GaugeOpts{Name: "bulkhead_admission_running", Help: "Statements or batches that have a turn on this node."},
			func() float64 { return float64(queue.State().Running) })
		labelled.NewGaugeFunc(prometheus.GaugeOpts{Name: "bulkhead_admission_waiting", Help: "Those that wait for one."},
			func() float64 { return float64(queue.State().Waiting) })
		labelled.NewCounterFunc(prometheus.CounterOpts{Name: "bulkhead_admission_refused_total", Help: "Those that were refused for overload."},
			func() float64 { return float64(queue.State().Refused) })
	}
}

// collector reads a node's state when it is scraped. It makes no call to another member.
type collector struct {
	catalog *catalog.Catalog
	store   *store.Store
	health  *health.Reporter
}

func (c *collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c *collector) Collect(out chan<- prometheus.Metric) {
	send := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("bulkhead_"+name, help, nil, nil), kind, value)
	}
	gauge := func(name, help string, value float64) { send(prometheus.GaugeValue, name, help, value) }

	self := c.health.Self()
	var leads, behind, down float64
	for _, replica := range self.Replicas {
		leads += console.Count(replica.Leads)
		behind += console.Count(!replica.Counts)
	}
	gauge("replicas", "Replicas on this node.", float64(len(self.Replicas)))
	gauge("replicas_leading", "Replicas on this node that lead their shards.", leads)
	gauge("replicas_catching_up", "Replicas on this node that don't count towards a majority yet.", behind)
	gauge("store_damaged", "Whether this node's store has a damaged file, or a replica that differs from the others.", console.Count(self.Damage != ""))
	send(prometheus.CounterValue, "store_rebuilds_total", "Times that the store was emptied for its damage.", float64(c.store.Damage().Discards))

	gauge("scrub_running", "Whether a pass of the scrub is under way.", console.Count(self.Scrub.Running))
	gauge("scrub_progress_ratio", "The share of that pass that is done.", self.Scrub.Done)
	gauge("scrub_finished_timestamp_seconds", "When a pass last found everything whole, or 0.", float64(max(self.Scrub.FinishedAt.Unix(), 0)))
	gauge("scrub_disputes", "Shards of tables whose replicas differ with no majority, in the last pass.", float64(len(self.Scrub.Disputed)))
	send(prometheus.CounterValue, "scrub_bytes_total", "Bytes that the scrub has read.", float64(self.Scrub.Bytes))

	m, _ := c.catalog.Map()
	for _, node := range m.Nodes {
		down += console.Count(!node.Live && !node.GivenUp && !node.Draining)
	}
	gauge("nodes_down", "Nodes of the cluster whose leases have lapsed.", down)

	pebble := c.store.Metrics()
	gauge("store_bytes", "Disk space of this node's rows and indexes.", float64(pebble.DiskSpaceUsage()))
	gauge("store_read_amplification", "Sorted runs that a read may have to look in.", float64(pebble.ReadAmp()))
	send(prometheus.CounterValue, "store_compaction_seconds_total", "Time spent in compactions.", pebble.Compact.Duration.Seconds())
}

// diskGauge is for metas and nodes alike.
func diskGauge(dir string) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bulkhead_disk_free_bytes", Help: "Room on the disk of the data folder."}, func() float64 {
		free, _, _ := headroom.ForLog().Room(dir) // a disk that cannot be asked shows as full
		return float64(free)
	})
}
