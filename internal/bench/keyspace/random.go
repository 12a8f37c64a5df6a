package keyspace

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// hash returns 64 pseudo-random bits that depend on seed and value. It is the SplitMix64 output
// function, so for a fixed seed it is a bijection.
func hash(seed, value uint64) uint64 {
	x := seed + (value+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// permutation is a keyed bijection on integers of 2*halfBits bits: a Feistel network.
type permutation struct {
	key      uint64
	halfBits uint
}

const feistelRoundCount = 4

func (p permutation) apply(value uint64) uint64 {
	mask := uint64(1)<<p.halfBits - 1
	left, right := value>>p.halfBits, value&mask
	for round := range uint64(feistelRoundCount) {
		left, right = right, left^hash(p.key+round, right)&mask
	}
	return left<<p.halfBits | right
}

func (p permutation) invert(value uint64) uint64 {
	mask := uint64(1)<<p.halfBits - 1
	left, right := value>>p.halfBits, value&mask
	for round := uint64(feistelRoundCount); round > 0; round-- {
		left, right = right^hash(p.key+round-1, left)&mask, left
	}
	return left<<p.halfBits | right
}

// permuteBelow is a keyed bijection on [0, count), by cycle walking. value must be below count.
func permuteBelow(key uint64, value, count uint32) uint32 {
	p := permutation{key: key, halfBits: uint(bits.Len32(count-1)+1) / 2}
	result := p.apply(uint64(value))
	for result >= uint64(count) {
		result = p.apply(result)
	}
	return uint32(result)
}

// SampleZipf returns a rank in [0, count) with probability proportional to (rank+1)^-exponent.
// It uses rejection-inversion (Hörmann and Derflinger), which is exact, takes constant time and
// needs no table, so count may differ in every call. count must be positive.
func SampleZipf(random *rand.Rand, exponent float64, count uint32) uint32 {
	if exponent == 0 || count == 1 {
		return random.Uint32N(count)
	}
	// Rank 1 gets an interval of exactly its weight, 1. Each higher rank k gets the area under
	// the density between k-0.5 and k+0.5, which exceeds its weight; the excess is rejected.
	firstEnd := integrateZipf(exponent, 1.5)
	lastEnd := integrateZipf(exponent, float64(count)+0.5)
	for {
		area := firstEnd - 1 + random.Float64()*(lastEnd-firstEnd+1)
		if area <= firstEnd {
			return 0
		}
		x := invertZipfIntegral(exponent, area)
		rank := min(max(math.Round(x), 2), float64(count))
		// The rejected excess lies at the low end of the interval.
		if x >= rank || area >= integrateZipf(exponent, rank+0.5)-math.Exp(-exponent*math.Log(rank)) {
			return uint32(rank) - 1
		}
	}
}

// integrateZipf returns the integral of t^-exponent from 1 to x.
func integrateZipf(exponent, x float64) float64 {
	if exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-exponent)*math.Log(x)) / (1 - exponent)
}

func invertZipfIntegral(exponent, area float64) float64 {
	if exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(-1, area*(1-exponent))) / (1 - exponent))
}
