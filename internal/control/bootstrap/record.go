package bootstrap

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// chooseRecord returns the record that founds the probed stores' cell: the one that some of them
// have accepted already, or else a new one. joined is the probe of a store at joinAddresses, or
// nil for the first cell.
func chooseRecord(probes []*wire.ProbeResponse, joined *wire.ProbeResponse, joinAddresses []string) (*wire.Bootstrap, error) {
	probes = slices.SortedFunc(slices.Values(probes), func(a, b *wire.ProbeResponse) int {
		return strings.Compare(a.Address, b.Address)
	})
	var record *wire.Bootstrap
	for index, probe := range probes {
		if index > 0 && probe.Address == probes[index-1].Address {
			return nil, fmt.Errorf("store %s is listed twice", probe.Address)
		}
		if probe.Cell != probes[0].Cell {
			return nil, fmt.Errorf("store %s is in cell %d, but store %s is in cell %d",
				probe.Address, probe.Cell, probes[0].Address, probes[0].Cell)
		}
		if probe.Bootstrap != nil {
			record = probe.Bootstrap
		}
	}
	if joined != nil && joined.ClusterId == 0 {
		return nil, fmt.Errorf("join address %s belongs to no cluster yet", joined.Address)
	}
	if record == nil {
		if slices.ContainsFunc(probes, func(probe *wire.ProbeResponse) bool { return probe.ClusterId == 0 }) {
			return createRecord(probes, joined, joinAddresses)
		}
		// All have joined a running cell, for example after the disks of its founders were replaced.
		record = &wire.Bootstrap{ClusterId: probes[0].ClusterId, Cell: probes[0].Cell}
	}
	for _, probe := range probes {
		if probe.ClusterId == 0 && findFounder(record, probe.Address) < 0 {
			return nil, fmt.Errorf("cell %d was founded without store %s; start that store with --join to add it",
				record.Cell, probe.Address)
		}
	}
	for _, probe := range append(probes, joined) {
		if probe.GetClusterId() != 0 && probe.ClusterId != record.ClusterId {
			return nil, fmt.Errorf("store %s belongs to cluster %016x, but others belong to cluster %016x",
				probe.Address, probe.ClusterId, record.ClusterId)
		}
	}
	return record, nil
}

// createRecord is a function of its arguments only, so concurrent attempts agree on the record.
func createRecord(probes []*wire.ProbeResponse, joined *wire.ProbeResponse, joinAddresses []string) (*wire.Bootstrap, error) {
	record := &wire.Bootstrap{Cell: probes[0].Cell, JoinAddresses: joinAddresses}
	var randomBytes []byte
	for index, probe := range probes {
		if probe.ClusterId != 0 {
			return nil, fmt.Errorf("store %s already belongs to cluster %016x", probe.Address, probe.ClusterId)
		}
		if probe.HasQuarantinedData { // An empty cell would hide the loss of the earlier one.
			return nil, fmt.Errorf(`store %s has quarantined data of an earlier cell; `+
				`stop all stores of that cell, run "zephyr salvage" on each if the data is needed, and empty their data directories`, probe.Address)
		}
		record.Stores = append(record.Stores, &wire.Member{Id: routing.NewNodeID(record.Cell, uint32(index+1)), Address: probe.Address})
		record.Incarnations = append(record.Incarnations, probe.Incarnation)
		randomBytes = binary.LittleEndian.AppendUint64(randomBytes, probe.Incarnation)
	}
	switch {
	case joined == nil:
		record.ClusterId = max(xxh3.Hash(randomBytes), 1)
	case joined.Cell == record.Cell:
		return nil, newCellExistsError(record.Cell)
	default:
		record.ClusterId = joined.ClusterId
	}
	version, err := chooseClusterVersion(probes, joined)
	record.ClusterVersion = version.Encode()
	return record, err
}

// chooseClusterVersion returns the version of the joined cluster, or the highest that all founders of a new one support.
func chooseClusterVersion(probes []*wire.ProbeResponse, joined *wire.ProbeResponse) (clusterversion.Version, error) {
	oldest := slices.MinFunc(probes, func(a, b *wire.ProbeResponse) int { return cmp.Compare(a.SupportedVersion, b.SupportedVersion) })
	supported, required := clusterversion.Decode(oldest.SupportedVersion), clusterversion.Decode(joined.GetClusterVersion())
	switch {
	case joined == nil:
		return supported, nil
	case supported < required:
		return 0, fmt.Errorf("store %s runs a release of version %d, and the cluster is finalized at version %d", oldest.Address, supported, required)
	}
	return required, nil
}

func newCellExistsError(cell uint32) error {
	return fmt.Errorf("cell %d already exists; start the stores with --join to add them to it, or with another --cell", cell)
}

// needsRecord reports whether the probed store is a founder that has not accepted record yet. A
// founder whose disk was emptied has another incarnation, and joins like any new store.
func needsRecord(probe *wire.ProbeResponse, record *wire.Bootstrap) bool {
	index := findFounder(record, probe.Address)
	return probe.Bootstrap == nil && index >= 0 && record.Incarnations[index] == probe.Incarnation
}

func findFounder(record *wire.Bootstrap, address string) int {
	return slices.IndexFunc(record.Stores, func(store *wire.Member) bool { return store.Address == address })
}
