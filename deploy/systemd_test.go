package deploy

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// unit runs the command lines of a unit file on one host.
type unit struct {
	deployment
	host, text string
	variables  map[string]string
	process    *exec.Cmd
}

// startUnit runs the ExecStart line of a unit, such as "witness" or "store@75", until the test ends.
func (d deployment) startUnit(name, host, stores string) *unit {
	u := &unit{deployment: d, host: host, variables: map[string]string{"$": "$"}}
	for _, assignment := range findMatches(`(?m)^(\w+=.*)$`, readFile(d.t, "systemd/zephyr.env")) {
		name, value, _ := strings.Cut(assignment, "=")
		u.variables[name] = value
	}
	u.variables["ZEPHYR_HOST"], u.variables["ZEPHYR_MACHINE"], u.variables["ZEPHYR_JOIN"] = host, host, stores
	_, instance, _ := strings.Cut(name, "@")
	text := readFile(d.t, "systemd/zephyr-"+strings.TrimSuffix(name, instance)+".service")
	u.text = strings.NewReplacer("\\\n", " ", "%i", instance).Replace(text)
	u.start()
	d.t.Cleanup(u.kill)
	return u
}

// getLine returns the first group of pattern, with the variables expanded and the paths inside the host's directory.
func (u *unit) getLine(pattern string) string {
	line := os.Expand(findMatches(pattern, u.text)[0], func(name string) string {
		require.Contains(u.t, u.variables, name)
		return u.variables[name]
	})
	return strings.NewReplacer("=/", "="+u.host+"/", "/usr/local/bin/", "./").Replace(line)
}

func (u *unit) start() {
	u.process = exec.Command(u.getPath("zephyr"), strings.Fields(u.getLine(`ExecStart=\S+ (.*)`)+" --memory=256MiB")...)
	u.process.Dir, u.process.Stderr = u.directory, u.t.Output()
	u.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(u.t, u.process.Start())
}

func (u *unit) kill() {
	if u.process != nil {
		require.NoError(u.t, u.process.Process.Kill())
		require.ErrorContains(u.t, u.process.Wait(), "killed")
		u.process = nil
	}
}

// runStopLine runs ExecStop with further arguments. As in systemd, MAINPID is set only while the process runs.
func (u *unit) runStopLine(arguments string) (output string, err error) {
	command := exec.Command("/bin/sh", "-c", u.getLine(`ExecStop=-/bin/sh -c '(.*)'`)+" "+arguments)
	if command.Dir = u.directory; u.process != nil {
		command.Env = []string{"MAINPID=1"}
	}
	content, err := command.CombinedOutput()
	return string(content), err
}

func TestUnitsRebootMachinesWithTwoStoresInTurn(t *testing.T) {
	d, subnet := newDeployment(t), newSubnet()
	hosts := []string{subnet + "1", subnet + "2", subnet + "3"}
	stores := strings.Join(hosts, ":7411,") + ":7411"
	d.runCommand("certs", "--dir=authority", "--roles=admin,client", "--out=operator")
	machines := make([][]*unit, len(hosts))
	for index, host := range hosts {
		d.runCommand("certs", "--dir=authority", "--roles=node", "--hosts="+host, "--out="+host+"/etc/zephyr/certs")
		for _, name := range []string{"store", "store@75", "witness"} {
			machines[index] = append(machines[index], d.startUnit(name, host, stores))
		}
	}
	d.runCommand("init", "--certs-dir=operator", "--stores="+stores)
	runOnHost := func(index int, arguments ...string) string {
		return d.runCommand(append(arguments, "--timeout=1m", "--certs-dir=operator", "--endpoint="+hosts[index%len(hosts)]+":7500")...)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status := exec.Command(d.getPath("zephyr"), "status", "--certs-dir="+d.getPath("operator"), "--endpoint="+hosts[0]+":7400")
		output, _ := status.CombinedOutput()
		require.Equal(t, 15, strings.Count(string(output), " live "), "%s", output)
		require.Contains(t, string(output), " 0 under-witnessed")
	}, waitTimeout, pollInterval)

	for index, units := range machines[:2] {
		for _, u := range units {
			output, err := u.runStopLine("--wait=" + waitTimeout.String())
			require.NoError(t, err, output)
			require.Contains(t, output, "store-"+u.host+"-75")
		}
		output, err := machines[index+1][1].runStopLine("--wait=0s")
		require.ErrorContains(t, err, "exit status 4", output)
		require.Regexp(t, "-"+hosts[index]+"(-75)? is in maintenance", output)

		for _, u := range units {
			u.kill()
		}
		output, err = units[0].runStopLine("--unknown-flag")
		require.NoError(t, err, "after a crash, the line runs the command: %s", output)
		runOnHost(index+1, "put", "clips/"+hosts[index])
		require.Contains(t, runOnHost(index+1, "status"), "MAINTENANCE: machine "+hosts[index])
		for _, u := range units {
			u.start()
		}
	}
}
