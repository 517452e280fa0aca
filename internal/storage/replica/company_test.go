package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

const companyTick = 90 * time.Millisecond

var (
	plainHeartbeat = &pb.Message{Type: pb.MsgHeartbeat.Enum()}
	readsHeartbeat = &pb.Message{Type: pb.MsgHeartbeat.Enum(), Context: []byte{1}}
	oneEntry       = &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{}}}
)

// linkOf returns how long node 1 takes to send some messages to node 2.
func linkOf(t *testing.T, layout *placement.Map) func(...*pb.Message) time.Duration {
	const peer = membership.ID(2)
	host := &Host{config: Config{Node: 1, Tick: companyTick}, logs: new(raftlog.Store)}
	host.layout.Store(layout)
	out, box := newTransport(host), &outbox{filled: make(chan struct{}, 1), running: true}
	out.outboxes[peer.Node()] = box
	return func(messages ...*pb.Message) time.Duration {
		began := time.Now()
		for _, m := range messages {
			m.To = new(uint64(peer))
			out.send(envelope{message: m})
		}
		<-box.filled
		require.NotEmpty(t, box.take(nil))
		return time.Since(began)
	}
}

func TestAHeartbeatWaitsBrieflyForCompanyOnABusyLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited := linkOf(t, new(placement.Map))
		require.Zero(t, waited(plainHeartbeat), "the link is quiet")
		require.Zero(t, waited(oneEntry))
		require.Zero(t, waited(readsHeartbeat))
		require.Zero(t, waited(plainHeartbeat, oneEntry))
		require.Equal(t, companyTick/3, waited(plainHeartbeat))
		require.Zero(t, waited(plainHeartbeat), "the link is quiet again")
	})
}

func TestACrowdedFollowersEntriesGoTogetherUnlessTheMajorityNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer, vote := &pb.Message{Type: pb.MsgAppResp.Enum()}, &pb.Message{Type: pb.MsgVote.Enum()}
		link := func(crowded placement.NodeID, third placement.Node) func(...*pb.Message) time.Duration {
			return linkOf(t, &placement.Map{
				Nodes:  map[placement.NodeID]placement.Node{crowded: {Live: true, Crowded: true}, 3 - crowded: {Live: true}, 3: third},
				Shards: []placement.Shard{{Replicas: []placement.NodeID{1, 2, 3}}},
			})
		}
		to, from := link(2, placement.Node{Live: true}), link(1, placement.Node{Live: true})
		require.Equal(t, companyTick/3, to(oneEntry, oneEntry))
		require.Equal(t, companyTick/3, from(answer))
		for _, m := range []*pb.Message{answer, vote, readsHeartbeat} {
			require.Zero(t, to(m), m)
		}
		require.Zero(t, from(oneEntry), "it still leads")
		require.Zero(t, link(2, placement.Node{})(oneEntry))
		require.Zero(t, link(1, placement.Node{Live: true, Slow: true})(answer))
	})
}
