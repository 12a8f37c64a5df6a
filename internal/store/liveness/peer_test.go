package liveness

import (
	"testing"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestPeerKeepsItsAddressAfterTheFrameIsRecycled(t *testing.T) {
	frame, err := (&wire.Member{Id: 7, Address: "store-7"}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	member := &wire.Member{}
	if err := member.UnmarshalVTUnsafe(frame); err != nil {
		t.Fatal(err)
	}
	p := newPeer(nil, member, nil)
	clear(frame)
	if p.member.Address != "store-7" || p.control.conn.Address() != "store-7" {
		t.Errorf("the peer has address %q and dials %q, expected store-7", p.member.Address, p.control.conn.Address())
	}
}
