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

func TestAHeartbeatWaitsBrieflyForCompanyOnABusyLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick, peer = 90 * time.Millisecond, membership.ID(2)
		host := &Host{config: Config{Tick: tick}, logs: new(raftlog.Store)}
		host.layout.Store(new(placement.Map))
		out, box := newTransport(host), &outbox{filled: make(chan struct{}, 1), running: true}
		out.outboxes[peer.Node()] = box
		waited := func(messages ...*pb.Message) time.Duration {
			began := time.Now()
			for _, m := range messages {
				m.To = new(uint64(peer))
				out.send(envelope{message: m})
			}
			<-box.filled
			require.NotEmpty(t, box.take(nil))
			return time.Since(began)
		}
		heartbeat := &pb.Message{Type: pb.MsgHeartbeat.Enum()}
		forRead := &pb.Message{Type: pb.MsgHeartbeat.Enum(), Context: []byte{1}}
		entry := &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{}}}

		require.Zero(t, waited(heartbeat), "the link is quiet")
		require.Zero(t, waited(entry))
		require.Zero(t, waited(forRead))
		require.Zero(t, waited(heartbeat, entry))
		require.Equal(t, tick/3, waited(heartbeat))
		require.Zero(t, waited(heartbeat), "the link is quiet again")
	})
}
