package deploy

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const (
	podDomain = ".nodes.zephyr.svc"
	// largeCellMachineCount is the fewest machines with which stores have position holders.
	largeCellMachineCount = 6
)

// manifest is the part of a StatefulSet or Job that the test acts on.
type manifest struct {
	Spec struct {
		Replicas int
		Template struct {
			Spec struct{ Containers []container }
		}
	}
}

type container struct {
	Args  []string
	Ports []struct {
		Name   string
		Number string `yaml:"containerPort"`
	}
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
	Lifecycle      struct {
		PreStop struct{ Exec struct{ Command []string } } `yaml:"preStop"`
	}
}

type probe struct {
	HTTPGet struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

func readManifest(t *testing.T, name string) (replicaCount int, _ container) {
	var parsed manifest
	require.NoError(t, yaml.Unmarshal([]byte(readFile(t, "kubernetes/"+name+".yaml")), &parsed))
	return parsed.Spec.Replicas, parsed.Spec.Template.Spec.Containers[0]
}

type pod struct {
	container
	name, address string
	command       *exec.Cmd
}

// kubernetes runs the containers of the manifests as processes. Each has a loopback address for its
// pod IP, and a private /etc/hosts as its only source of names.
type kubernetes struct {
	deployment
	pods []*pod
}

func newKubernetes(t *testing.T) *kubernetes {
	k := &kubernetes{deployment: newDeployment(t)}
	require.NoError(t, os.WriteFile(k.getPath("nsswitch.conf"), []byte("hosts: files\n"), 0o600))
	k.publishNames()
	if output, err := k.newCommand("version").CombinedOutput(); err != nil {
		t.Skipf("cannot mount /etc/hosts in a user namespace: %v: %s", err, output)
	}
	for _, role := range []string{"store", "witness"} {
		replicaCount, container := readManifest(t, role)
		for index := range replicaCount {
			k.pods = append(k.pods, &pod{container: container, name: fmt.Sprint(role, "-", index)})
		}
	}
	t.Cleanup(k.killPods)
	return k
}

func (k *kubernetes) newCommand(arguments ...string) *exec.Cmd {
	const script = `mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec ./zephyr "$@"`
	command := exec.Command("unshare", append([]string{"--map-root-user", "--mount", "sh", "-c", script, "sh"}, arguments...)...)
	command.Dir, command.Env = k.directory, append(os.Environ(), "GODEBUG=netdns=go")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// waitForCommand repeats a command until it succeeds, as a Job does, and returns its output.
func (k *kubernetes) waitForCommand(arguments ...string) (output string) {
	require.EventuallyWithT(k.t, func(t *assert.CollectT) {
		content, err := k.newCommand(arguments...).CombinedOutput()
		output = string(content)
		require.NoError(t, err, output)
	}, waitTimeout, pollInterval)
	return output
}

func (k *kubernetes) publishNames() {
	var hosts strings.Builder
	for _, pod := range k.pods {
		fmt.Fprintln(&hosts, pod.address, pod.name+podDomain)
	}
	require.NoError(k.t, os.WriteFile(k.getPath("hosts"), []byte(hosts.String()), 0o600))
}

func (k *kubernetes) startPod(pod *pod, address string) {
	replacer := strings.NewReplacer("$(POD_NAME)", pod.name, "$(ZEPHYR_MACHINE)", "host-"+address, "$(ZONE)", "",
		"0.0.0.0", address, "=/certs", "=certs", "=/data", "="+pod.name)
	arguments := strings.Fields(replacer.Replace(strings.Join(pod.Args, " ")) + " --memory=256MiB")
	pod.address, pod.command = address, k.newCommand(arguments...)
	pod.command.Stderr = k.t.Output()
	require.NoError(k.t, pod.command.Start())
}

func (k *kubernetes) runPreStopHook(pod *pod) string {
	command := k.newCommand(append(pod.Lifecycle.PreStop.Exec.Command[1:], "--certs-dir=certs", "--wait="+waitTimeout.String())...)
	command.Env = append(command.Env, "ZEPHYR_MACHINE=host-"+pod.address)
	output, err := command.CombinedOutput()
	require.NoError(k.t, err, "%s", output)
	return string(output)
}

func (k *kubernetes) killPod(pod *pod) {
	if pod.command != nil {
		assert.NoError(k.t, pod.command.Process.Kill())
		assert.ErrorContains(k.t, pod.command.Wait(), "killed")
		pod.command = nil
	}
}

func (k *kubernetes) killPods() {
	for _, pod := range k.pods {
		k.killPod(pod)
	}
}

// waitForProbes probes as a kubelet does: by IP address, with no certificate and no verification.
// It waits until every pod is live, and its readiness has one of the expected statuses.
func (k *kubernetes) waitForProbes(expectedReadiness ...int) {
	kubelet := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	require.EventuallyWithT(k.t, func(t *assert.CollectT) {
		for _, pod := range k.pods {
			for probe, expected := range map[probe][]int{pod.LivenessProbe: {http.StatusOK}, pod.ReadinessProbe: expectedReadiness} {
				require.Equal(t, pod.Ports[0].Name, probe.HTTPGet.Port)
				response, err := kubelet.Get(probe.HTTPGet.Scheme + "://" + net.JoinHostPort(pod.address, pod.Ports[0].Number) + probe.HTTPGet.Path)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Contains(t, expected, response.StatusCode, "%s of %s", probe.HTTPGet.Path, pod.name)
			}
		}
	}, waitTimeout, pollInterval)
}

func TestPodsNeedTheMachinesOfALargeCell(t *testing.T) {
	for _, role := range []string{"store", "witness"} {
		replicaCount, _ := readManifest(t, role)
		require.Equal(t, largeCellMachineCount, replicaCount, role)
	}
	require.Contains(t, readFile(t, "kubernetes/store.yaml"), fmt.Sprintf("minDomains: %d\n", largeCellMachineCount))
}

func TestPodsSurviveLateAndChangingDNSRecords(t *testing.T) {
	k := newKubernetes(t)
	k.runCommand("certs", "--dir=certs", "--hosts=*"+podDomain)
	subnet := newSubnet()
	getAddress := func(index int) string { return fmt.Sprint(subnet, 1+index) }
	runOnCache := func(index int, arguments ...string) string {
		return k.waitForCommand(append(arguments, "--certs-dir=certs", fmt.Sprintf("--endpoint=store-%d%s:7400", index, podDomain))...)
	}
	requireService := func(key string) {
		k.publishNames()
		k.waitForProbes(http.StatusOK)
		for index := range largeCellMachineCount {
			runOnCache(index, "put", fmt.Sprint("clips/", key, index))
			require.Contains(t, runOnCache((index+1)%largeCellMachineCount, "list", "clips"), "first0")
		}
		runOnCache(0, "verify")
	}

	for index, pod := range k.pods {
		k.startPod(pod, getAddress(index))
	}
	k.waitForProbes(http.StatusServiceUnavailable)
	k.publishNames()
	_, job := readManifest(t, "init")
	k.waitForCommand(append(job.Args, "--certs-dir=certs")...)
	requireService("first")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status := runOnCache(0, "status")
		require.Equal(t, largeCellMachineCount, strings.Count(status, " 5/5"), "stores with all position holders in:\n%s", status)
	}, waitTimeout, pollInterval)

	// Each hook waits for the pod before it, which returns on another machine.
	for index, pod := range []*pod{k.pods[0], k.pods[largeCellMachineCount], k.pods[1]} {
		require.Contains(t, k.runPreStopHook(pod), pod.name)
		k.killPod(pod)
		k.startPod(pod, getAddress(2*len(k.pods)+index))
		k.publishNames()
	}
	requireService("restarted")

	// The running pods must resolve the names again.
	for index, pod := range k.pods {
		if !strings.HasSuffix(pod.name, "-0") {
			k.killPod(pod)
			k.startPod(pod, getAddress(len(k.pods)+index))
		}
	}
	requireService("moved")

	// Until the records follow, each name leads to another pod of the same role, whose certificate is valid for it.
	addresses := make([]string, len(k.pods))
	for index, pod := range k.pods {
		addresses[index-index%largeCellMachineCount+(index+1)%largeCellMachineCount] = pod.address
	}
	k.killPods()
	for index, pod := range k.pods {
		k.startPod(pod, addresses[index])
	}
	k.waitForProbes(http.StatusOK, http.StatusServiceUnavailable)
	requireService("rotated")
}
