package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestRepeatedAcknowledgementIsNeverReportedAsShed(t *testing.T) {
	for name, firstCode := range map[string]wire.Code{"retry": unavailable, "hedge after a lost reply": success} {
		t.Run(name, func(t *testing.T) {
			f := newDatagramFixture(t, simloop.DatagramFaults{})
			f.world.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.GetWriteReply() == nil })
			f.failAttempts(firstCode, exhausted)
			request := &zephyrv1.AckGarbageRequest{Entries: []*zephyrv1.ObjectVersion{{Bucket: "clips", Key: "a", Version: 1}}}
			f.client.AckGarbage(request, time.Second, recordResult[wire.WriteReply](f))
			f.waitForResults(1)
			require.Equal(t, unavailable, f.failures[0].Code)
		})
	}
}
