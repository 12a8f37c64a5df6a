// Package deploy tests the deployment files against running nodes.
package deploy

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	alertsPath    = "prometheus/alerts.yml"
	dashboardPath = "grafana/zephyr.json"
	// waitTimeout only turns a hang into a failure.
	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
)

var httpPortsByRole = map[string]string{"cache": "7400", "store": "7410", "witness": "7420"}

func TestEveryAlertHasOperationsSection(t *testing.T) {
	alerts := findMatches(`alert: (\w+)`, readFile(t, alertsPath))
	require.NotEmpty(t, alerts)
	require.Equal(t, alerts, findMatches(`(?m)^## (Zephyr\w+)$`, readFile(t, "../docs/alerts.md")))
}

// TestUnitsRunClusterThatExportsUsedMetrics follows docs/getting-started.md, with three loopback
// addresses in place of machines and the units' command lines in place of systemd. A fourth has only a cache.
func TestUnitsRunClusterThatExportsUsedMetrics(t *testing.T) {
	require.True(t, json.Valid([]byte(readFile(t, dashboardPath))))
	d, subnet := newDeployment(t), newSubnet()
	hosts := []string{subnet + "1", subnet + "2", subnet + "3"}
	stores := strings.Join(hosts, ":7411,") + ":7411"
	d.runCommand("certs", "--dir=authority", "--roles=admin,client", "--out=operator")
	for _, host := range hosts {
		d.runCommand("certs", "--dir=authority", "--roles=node", "--hosts="+host, "--out="+host+"/etc/zephyr/certs")
		d.startUnit("store", host, stores)
		d.startUnit("witness", host, stores)
	}
	cacheHost := subnet + "4"
	d.runCommand("certs", "--dir=authority", "--roles=node", "--hosts="+cacheHost, "--out="+cacheHost+"/etc/zephyr/certs")
	d.startUnit("cache", cacheHost, stores)
	d.runCommand("init", "--certs-dir=operator", "--stores="+stores)
	httpClient, err := adminclient.NewHTTPClientForRole(d.getPath("operator"), certs.RoleClient)
	require.NoError(t, err)
	defer httpClient.CloseIdleConnections()

	used := findMatches(`(zephyr_\w+)`, readFile(t, alertsPath)+readFile(t, dashboardPath)+readFile(t, "../docs/alerts.md")+readFile(t, "../docs/resources.md")+readFile(t, "../docs/security.md"))
	require.NotEmpty(t, used)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var metrics strings.Builder
		for _, host := range hosts {
			for _, port := range httpPortsByRole {
				fetchURL(t, httpClient, "https://"+net.JoinHostPort(host, port)+adminclient.ReadinessPath)
				metrics.WriteString(fetchURL(t, httpClient, "https://"+net.JoinHostPort(host, port)+adminclient.MetricsPath))
			}
		}
		for _, name := range used {
			assert.True(t, strings.Contains(metrics.String(), "\n"+name+" ") || strings.Contains(metrics.String(), "\n"+name+"{"),
				"no node exports %s", name)
		}
	}, waitTimeout, pollInterval)
	d.runCommand("put", "clips/a.mp4", "--size=42", "--timeout=1m", "--certs-dir=operator", "--endpoint="+hosts[0]+":7400")
	require.Contains(t, d.runCommand("list", "clips", "--timeout=1m", "--certs-dir=operator", "--endpoint="+hosts[1]+":7400"), "a.mp4")
	require.Contains(t, d.runCommand("list", "clips", "--timeout=1m", "--certs-dir=operator", "--endpoint="+cacheHost+":7400"), "a.mp4")
}

// deployment has the binary, and for each host a subdirectory that stands for its file system.
type deployment struct {
	t         *testing.T
	directory string
}

func newDeployment(t *testing.T) deployment {
	d := deployment{t: t, directory: t.TempDir()}
	build, err := exec.Command("go", "build", "-o", d.getPath("zephyr"), "../cmd/zephyr").CombinedOutput()
	require.NoError(t, err, "%s", build)
	return d
}

// newSubnet returns a random loopback prefix, which keeps concurrent runs apart although the ports are fixed.
func newSubnet() string { return fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)) }

func (d deployment) getPath(name string) string { return filepath.Join(d.directory, name) }

func (d deployment) runCommand(arguments ...string) string {
	d.t.Helper()
	command := exec.Command(d.getPath("zephyr"), arguments...)
	command.Dir = d.directory
	output, err := command.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
	return string(output)
}

func fetchURL(t require.TestingT, httpClient *http.Client, url string) string {
	response, err := httpClient.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", url, body)
	return string(body)
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// findMatches returns the first group of each match of pattern.
func findMatches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}
