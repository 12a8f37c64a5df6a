// Package fleet tests real clients and caches in a simulated fleet, on machines that have a cost per
// packet, byte and handshake. Stores, witnesses and controllers are models without data, so that the
// span map can be that of 40 trillion objects.
//
// By default the fleet is small. Flags give it any size:
//
//	go test ./test/fleet -v -timeout=0 -run=ColdStartZoneLossAndOverload -cells=350 -clients=5000 -rate=150000 -flood-rate=1200000
package fleet
