package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// sample describes a machine. Its counters are cumulative.
type sample struct {
	UnixSeconds int64  `json:"time"`
	Roles       string `json:"roles"`
	// The times are those of all CPUs, in seconds.
	BusyTime  float64 `json:"busy_s"`
	StealTime float64 `json:"steal_s"`
	// SentPacketCount and ReceivedPacketCount are those of each interface but loopback.
	SentPacketCount     map[string]uint64 `json:"sent"`
	ReceivedPacketCount map[string]uint64 `json:"received"`
	// DroppedPacketCount counts the packets for which an interface or a UDP socket had no buffer.
	DroppedPacketCount float64 `json:"dropped"`
	// EchoMicroseconds has the round trips that have ended since the previous sample.
	EchoMicroseconds []int64 `json:"echo_us"`
}

// An echo packet is its kind and the sender's time.
const (
	echoRequest, echoReply = 0, 1
	echoBytes              = 9
)

// echoService answers the echo requests of other machines, and times its own.
type echoService struct {
	socket    *net.UDPConn
	startedAt time.Time

	mutex      sync.Mutex
	roundTrips []int64
}

func (e *echoService) receivePackets() {
	for packet := make([]byte, echoBytes); ; {
		size, sender, err := e.socket.ReadFromUDPAddrPort(packet)
		switch {
		case err != nil || size != echoBytes:
		case packet[0] == echoRequest:
			packet[0] = echoReply
			_, _ = e.socket.WriteToUDPAddrPort(packet, sender) // A lost echo has no sample.
		default:
			roundTrip := time.Since(e.startedAt) - time.Duration(binary.BigEndian.Uint64(packet[1:]))
			e.mutex.Lock()
			e.roundTrips = append(e.roundTrips, roundTrip.Microseconds())
			e.mutex.Unlock()
		}
	}
}

// sendRequests has random gaps, so that the machines do not send at the same time.
func (e *echoService) sendRequests(peers []string, rate float64) {
	for {
		time.Sleep(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		if peer, err := net.ResolveUDPAddr("udp4", peers[rand.IntN(len(peers))]); err == nil {
			_, _ = e.socket.WriteToUDP(binary.BigEndian.AppendUint64([]byte{echoRequest}, uint64(time.Since(e.startedAt))), peer)
		}
	}
}

func (e *echoService) takeRoundTrips() (roundTrips []int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	roundTrips, e.roundTrips = e.roundTrips, nil
	return roundTrips
}

func readSample() (*sample, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, statError := system.Stat()
	devices, deviceError := self.NetDev()
	protocols, protocolError := self.Snmp()
	if err := errors.Join(statError, deviceError, protocolError); err != nil {
		return nil, err
	}
	cpu := stat.CPUTotal
	s := &sample{
		UnixSeconds: time.Now().Unix(), BusyTime: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, StealTime: cpu.Steal,
		SentPacketCount: map[string]uint64{}, ReceivedPacketCount: map[string]uint64{}, DroppedPacketCount: *protocols.Udp.RcvbufErrors,
	}
	for name, device := range devices {
		if name != "lo" && device.TxPackets > 0 {
			s.SentPacketCount[name], s.ReceivedPacketCount[name] = device.TxPackets, device.RxPackets
			s.DroppedPacketCount += float64(device.TxDropped + device.RxDropped)
		}
	}
	return s, nil
}

// runMonitor appends a sample to its output at the start of each second.
func runMonitor(arguments []string) error {
	flags := flag.NewFlagSet("monitor", flag.ContinueOnError)
	address := flags.String("listen", "127.0.0.1:7440", "UDP `HOST:PORT` of the echo")
	peers := flags.String("peers", "", "`HOST:PORT,...` of the monitors to send echo requests to")
	rate := flags.Float64("echo-rate", 10, "echo requests per second")
	roles := flags.String("roles", "", "the name under which the report groups this machine")
	outputPath := flags.String("output", "samples.jsonl", "`FILE` of the samples")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp4", *address)
	if err != nil {
		return err
	}
	output, err := os.OpenFile(*outputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	echo := &echoService{socket: socket.(*net.UDPConn), startedAt: time.Now()}
	go echo.receivePackets()
	if *peers != "" {
		go echo.sendRequests(strings.Split(*peers, ","), *rate)
	}
	for {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		s, err := readSample()
		if err != nil {
			return err
		}
		s.Roles, s.EchoMicroseconds = *roles, echo.takeRoundTrips()
		if err := json.NewEncoder(output).Encode(s); err != nil {
			return err
		}
	}
}
