package witness

// blockedTickCount is the number of consecutive ticks for which one entry must lack its quorum
// before its witnesses count as blocking: 250 ms on a store.
const blockedTickCount = 5

// GateMonitor finds the witnesses that keep a [Gate] closed. The zero value is ready for use.
type GateMonitor struct {
	witnessed uint64
	tickCount int
}

// Tick returns the blocking witnesses after every blockedTickCount ticks in which gate was blocked
// at one entry, and otherwise nil.
func (m *GateMonitor) Tick(gate *Gate) (witnessIDs []uint32) {
	if !gate.IsBlocked() || gate.GetWitnessedIndex() != m.witnessed {
		m.witnessed, m.tickCount = gate.GetWitnessedIndex(), 0
		return nil
	}
	if m.tickCount++; m.tickCount%blockedTickCount != 0 {
		return nil
	}
	return gate.GetBlockingWitnessIDs()
}

// IsStalled reports whether the gate has been blocked at one entry for blockedTickCount ticks.
func (m *GateMonitor) IsStalled() bool { return m.tickCount >= blockedTickCount }

// IsStuck reports whether the gate has been blocked at one entry for 5 s on a store. A leader hands its range
// over after a second if another replica reaches the witnesses.
func (m *GateMonitor) IsStuck() bool { return m.tickCount >= 20*blockedTickCount }
