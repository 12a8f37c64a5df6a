package main

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"time"
)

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
	for reader := newSampleReader(); ; {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		s, err := reader.readSample()
		if err != nil {
			return err
		}
		s.Roles, s.EchoMicroseconds = *roles, echo.takeRoundTrips()
		if err := json.NewEncoder(output).Encode(s); err != nil {
			return err
		}
	}
}
