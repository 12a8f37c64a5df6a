package localcluster

import (
	"net"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllocatorsNeverShareAPort(t *testing.T) {
	lowestEphemeral, highestEphemeral := readEphemeralRange()
	isAllocated := map[string]bool{}
	for range 100 {
		var allocator portAllocator
		t.Cleanup(allocator.close)
		for range portsPerBlock + 1 {
			address, err := allocator.allocate()
			require.NoError(t, err)
			require.False(t, isAllocated[address], address)
			isAllocated[address] = true
			if port := int(netip.MustParseAddrPort(address).Port()); lowestEphemeral > 20000 {
				require.False(t, lowestEphemeral <= port && port <= highestEphemeral, address)
			}
		}
	}
}

func TestAllocatorSkipsAPortThatIsInUseForUDP(t *testing.T) {
	var allocator portAllocator
	defer allocator.close()
	_, err := allocator.allocate()
	require.NoError(t, err)
	udp, err := net.ListenPacket("udp", formatAddress(allocator.freePorts[0]))
	require.NoError(t, err)
	defer udp.Close()
	address, err := allocator.allocate()
	require.NoError(t, err)
	require.NotEqual(t, udp.LocalAddr().String(), address)
}

func TestResumedLayoutKeepsAddressesAndGrows(t *testing.T) {
	directory := t.TempDir()
	prepare := func(options Options) []placement {
		options.Directory = directory
		require.NoError(t, options.normalize())
		cluster := &Cluster{options: options}
		defer cluster.ports.close()
		require.NoError(t, cluster.prepareLayout())
		return cluster.layout.Nodes
	}
	const firstCacheIndex = 7
	first := prepare(Options{Stores: 4, Caches: 2, Port: 7001})
	require.Equal(t, placement{"cache-1", RoleCache, 1, first[firstCacheIndex].Address, "127.0.0.1:7001", ""}, first[firstCacheIndex])

	resumed := prepare(Options{Cells: 2, Port: 7002})
	first[firstCacheIndex].HTTPAddress = "127.0.0.1:7002"
	require.Equal(t, first, resumed[:len(first)])
	require.Len(t, resumed, len(first)+9)
	require.Equal(t, []string{"cache-5", "store-7"}, []string{resumed[len(resumed)-1].Name, resumed[len(resumed)-1].Host})

	grown := prepare(Options{Cells: 2, Stores: 4, Port: 7002})[len(resumed):]
	require.Len(t, grown, 2)
	require.Equal(t, grown[0].Name, grown[1].Host)
}

func TestResourcesAreDividedAmongNodes(t *testing.T) {
	options := Options{Caches: 2, ServerCPUs: []int{0, 1, 2, 3, 4, 5, 6, 7, 20, 21, 22, 23}, ServerMemoryBytes: 1 << 30, CacheEntries: 1000}
	options.applyDefaultCounts()
	var nodes layout
	var ports portAllocator
	defer ports.close()
	require.NoError(t, nodes.grow(&options, &ports))
	divided, err := divideResources(&options, &nodes)
	require.NoError(t, err)

	require.Equal(t, 3, divided.threadsPerCache)
	require.Equal(t, map[string][]int{
		"cache-1": {0, 1, 2}, "cache-2": {3, 4, 5}, "store-1": {6, 7}, "store-2": {20, 21}, "store-3": {22, 23},
		"witness-1": {6, 7}, "witness-2": {20, 21}, "witness-3": {22, 23},
	}, divided.cpusByName)
	for cpuCount, expected := range map[int][2][]int{5: {{2, 3, 4}, {2, 3, 4}}, 6: {{3}, {5}}, 7: {{3, 5}, {6}}} {
		assigned := assignCPUs(options.ServerCPUs[:cpuCount], &nodes, 1)
		require.Equal(t, expected, [2][]int{assigned["store-2"], assigned["witness-2"]})
	}
	require.Nil(t, assignCPUs(options.ServerCPUs[:3], &nodes, 1))
	require.EqualValues(t, 500, divided.entriesPerCache)
	var totalMiB int64
	for _, node := range nodes.Nodes {
		totalMiB += divided.getMemoryMiB(node.Role)
	}
	require.Less(t, totalMiB<<20, options.ServerMemoryBytes)
}

func TestColocatedStoresDivideTheCPUs(t *testing.T) {
	options := Options{}
	options.applyDefaultCounts()
	var nodes layout
	var ports portAllocator
	defer ports.close()
	require.NoError(t, nodes.grow(&options, &ports))
	cpus := []int{0, 1, 2, 3, 4, 5, 6, 7, 20, 21, 22, 23}
	require.Equal(t, map[string][]int{
		"store-1": {0, 1, 2, 3}, "store-2": {4, 5, 6, 7}, "store-3": {20, 21, 22, 23},
		"witness-1": {3}, "witness-2": {7}, "witness-3": {23},
	}, assignCPUs(cpus, &nodes, 2))
	require.Nil(t, assignCPUs(cpus[:5], &nodes, 1))

	options.Stores = 6
	require.NoError(t, nodes.grow(&options, &ports))
	assigned := assignCPUs(cpus, &nodes, 1)
	require.Equal(t, [][]int{{0, 1}, {2, 3}, {1, 3}}, [][]int{assigned["store-1"], assigned["store-2"], assigned["witness-1"]})
}

func TestLauncherPinsBeforeExec(t *testing.T) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	start := func(cpus ...int) (string, error) {
		launcher, err := newLauncher(cpus, 0)
		require.NoError(t, err)
		defer func() { require.NoError(t, launcher.close()) }()
		var output strings.Builder
		command := exec.Command("cat", "/proc/self/status")
		command.Stdout = &output
		if err := launcher.startCommand(command, nil); err != nil {
			return "", err
		}
		err = command.Wait()
		return output.String(), err
	}
	status, err := start(cpu)
	require.NoError(t, err)
	require.Contains(t, status, "Cpus_allowed_list:\t"+strconv.Itoa(cpu)+"\n")
	_, err = start(cpu, 100_000)
	require.ErrorContains(t, err, "CPU 100000 is not available")
}

func TestCellsGetOneCPUEach(t *testing.T) {
	options := Options{Cells: 2}
	options.applyDefaultCounts()
	var nodes layout
	var ports portAllocator
	defer ports.close()
	require.NoError(t, nodes.grow(&options, &ports))
	assigned := assignCPUs([]int{4, 7}, &nodes, 1)
	for _, node := range nodes.Nodes {
		require.Equal(t, map[int][]int{1: {4}, 2: {7}}[node.Cell], assigned[node.Name], node.Name)
	}
}
