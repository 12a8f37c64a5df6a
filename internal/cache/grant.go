package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// grantRequestInterval is how often a loop asks for a registration that it lacks.
const grantRequestInterval = 100 * time.Millisecond

// grant is a controller's permission to ask the witnesses that roster does not revoke, for the
// length of lease. The zero value permits nothing.
type grant struct {
	registrationID uint64
	roster         *wire.Roster
	lease          member.Lease
}

// cellGrant is one loop's newest grant from one cell.
type cellGrant struct {
	grant
	nextRequestAt time.Duration
}

// grantTable holds one loop's grants.
type grantTable struct {
	byCell map[uint32]*cellGrant
	// register asks for a registration with a cell. It must not block.
	register func(cell uint32)
}

func newGrantTable(register func(cell uint32)) *grantTable {
	return &grantTable{byCell: map[uint32]*cellGrant{}, register: register}
}

// get returns the entry of cell, which stays the same for the life of the table.
func (t *grantTable) get(cell uint32) *cellGrant {
	if t.byCell[cell] == nil {
		t.byCell[cell] = &cellGrant{}
	}
	return t.byCell[cell]
}

func (t *grantTable) set(cell uint32, granted grant) { t.get(cell).grant = granted }

// requestIfMissing asks for a registration with the cell of witness, if the loop has no grant from it.
func (t *grantTable) requestIfMissing(witness *witnessClient, now time.Duration) {
	if entry := witness.grant; entry.roster == nil && now >= entry.nextRequestAt {
		entry.nextRequestAt = now + grantRequestInterval
		t.register(routing.GetIssuingCell(witness.id))
	}
}

// includes reports whether the grant covers the witness. It does not test the lease.
func (g *grant) includes(witnessID uint32) bool {
	return g.roster != nil && !routing.IsRevoked(g.roster, witnessID)
}
