package lsm

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// tenant resembles one of workloads/main.json. Its shares are in percent of all keys and operations.
type tenant struct {
	name                                   string
	accountsPerMillionKeys                 float64
	keyShare                               float64
	putShare, deleteShare, overwriteShare  float64
	readShare, listShare                   float64
	metadataBytes, listedKeyCount          int
	isAscending                            bool
	keysPerDirectory, interleavedPartCount uint64
	// The keys of an account have the numbers in [oldest, next).
	accounts []struct{ oldest, next uint64 }
}

// workload draws the keys and values of the main job.
type workload struct {
	*rand.Rand
	tenants []*tenant
	version uint64
}

func newWorkload(keyCount int) *workload {
	w := &workload{Rand: rand.New(rand.NewPCG(1, 2)), tenants: []*tenant{
		{name: "cold", accountsPerMillionKeys: 25, keyShare: 30, putShare: 0.6, readShare: 11, metadataBytes: 128},
		{name: "lake", accountsPerMillionKeys: 40, keyShare: 20, putShare: 1.6, deleteShare: 1.2, readShare: 4, listShare: 0.4, metadataBytes: 32,
			listedKeyCount: 1000, isAscending: true, keysPerDirectory: 1000, interleavedPartCount: 1},
		{name: "logs", accountsPerMillionKeys: 35, keyShare: 14, putShare: 4.6, deleteShare: 3.6, readShare: 1, listShare: 0.24,
			listedKeyCount: 100, isAscending: true, keysPerDirectory: 100_000, interleavedPartCount: 16},
		{name: "state", accountsPerMillionKeys: 50, keyShare: 1, overwriteShare: 1.5, readShare: 1, listShare: 0.3,
			listedKeyCount: 50, isAscending: true, keysPerDirectory: 50, interleavedPartCount: 1},
		{name: "web", accountsPerMillionKeys: 850, keyShare: 35, putShare: 1.5, deleteShare: 1, readShare: 10, listShare: 0.5, metadataBytes: 64, listedKeyCount: 30},
	}}
	for _, t := range w.tenants {
		t.accounts = make([]struct{ oldest, next uint64 }, int(t.accountsPerMillionKeys*float64(keyCount)/1e6)+1)
	}
	return w
}

// drawAccount returns a tenant by its share, and one of its accounts by Zipf's law.
func (w *workload) drawAccount(getShare func(*tenant) float64) (t *tenant, account int) {
	var total float64
	for _, t := range w.tenants {
		total += getShare(t)
	}
	remainder := w.Float64() * total
	for _, t = range w.tenants {
		if remainder -= getShare(t); remainder < 0 {
			break
		}
	}
	return t, int(math.Pow(float64(len(t.accounts)+1), w.Float64())) - 1
}

func appendDigits(buffer []byte, value, digitCount uint64) []byte {
	start := len(buffer)
	buffer = strconv.AppendUint(buffer, uint64(math.Pow10(int(digitCount)))+value, 10)
	buffer[start] = '/'
	return buffer
}

func (t *tenant) formatKey(account int, number uint64) []byte {
	key := append(appendDigits(append(make([]byte, 0, 96), t.name...), uint64(account), 6), "\x00directory"...)
	if t.isAscending {
		key = appendDigits(appendDigits(appendDigits(key, number/t.keysPerDirectory, 6), number%t.interleavedPartCount, 2), number, 9)
	}
	if t.metadataBytes > 0 {
		random := rand.NewPCG(uint64(account), number)
		key = hex.AppendEncode(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), random.Uint64()), random.Uint64()))
	}
	return key
}

func (w *workload) appendRandom(buffer []byte, field protowire.Number, length int, alphabetSize uint64, first byte) []byte {
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(length))
	for index, bits := 0, uint64(0); index < length; index, bits = index+1, bits>>8 {
		if index%8 == 0 {
			bits = w.Uint64()
		}
		buffer = append(buffer, first+byte(bits&(alphabetSize-1)))
	}
	return buffer
}

func (w *workload) drawValue(t *tenant) []byte {
	body := protowire.AppendVarint(protowire.AppendTag(make([]byte, 0, 256), 3, protowire.VarintType), w.Uint64N(1<<26))
	body = w.appendRandom(w.appendRandom(body, 4, 16, 256, 0), 5, 16, 256, 0)
	if t.metadataBytes > 0 {
		body = w.appendRandom(body, 7, t.metadataBytes, 64, '0')
	}
	w.version++
	return keys.AppendValue(make([]byte, 0, len(body)+keys.MaxValueOverheadBytes), w.version, 1.79e18+int64(w.version/64)*640_137, body)
}

func (w *workload) drawPut(t *tenant, account int) (key, value []byte) {
	t.accounts[account].next++
	return t.formatKey(account, t.accounts[account].next-1), w.drawValue(t)
}

// drawWrite returns a nil value for a deletion.
func (w *workload) drawWrite() (key, value []byte) {
	t, account := w.drawAccount(func(t *tenant) float64 { return t.putShare + t.deleteShare + t.overwriteShare })
	switch a, choice := &t.accounts[account], w.Float64()*(t.putShare+t.deleteShare+t.overwriteShare); {
	case choice < t.putShare || a.oldest == a.next:
		return w.drawPut(t, account)
	case choice < t.putShare+t.deleteShare:
		a.oldest++
		return t.formatKey(account, a.oldest-1), nil
	default:
		return t.formatKey(account, uint64(math.Pow(float64(a.next+1), w.Float64()))-1), w.drawValue(t)
	}
}

// drawKey returns an existing key, unless the drawn account has none.
func (w *workload) drawKey(getShare func(*tenant) float64) (*tenant, []byte) {
	t, account := w.drawAccount(getShare)
	a := t.accounts[account]
	return t, t.formatKey(account, a.oldest+w.Uint64N(max(a.next-a.oldest, 1)))
}

func (w *workload) countKeys() (keyCount uint64) {
	for _, t := range w.tenants {
		for _, a := range t.accounts {
			keyCount += a.next - a.oldest
		}
	}
	return keyCount
}
