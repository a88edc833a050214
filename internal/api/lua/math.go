package lua

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
)

// either is for comparisons as C has them, in which NaN is never the better one.
func either(first bool, a, b float64) float64 {
	if first {
		return a
	}
	return b
}

func modf(a arguments) []value {
	whole, part := math.Modf(a.number(0))
	return list(whole, either(math.IsInf(whole, 0), math.Copysign(0, whole), part))
}

func mathLibrary() *table {
	functions := builtins{"random": random,
		"max":        fold(arguments.number, func(best, x float64) float64 { return either(x > best, x, best) }),
		"min":        fold(arguments.number, func(best, x float64) float64 { return either(x < best, x, best) }),
		"pow":        func(a arguments) []value { a.spend(preciseSteps); return list(pow(a.number(0), a.number(1))) },
		"atan2":      func(a arguments) []value { a.spend(preciseSteps); return list(atan2(a.number(0), a.number(1))) },
		"ldexp":      func(a arguments) []value { return list(math.Ldexp(a.number(0), a.integer(1))) },
		"modf":       modf,
		"frexp":      func(a arguments) []value { part, power := math.Frexp(a.number(0)); return list(part, float64(power)) },
		"randomseed": func(a arguments) []value { a.Seed = uint64(uint32(truncated(a.number(0))))<<16 | 0x330e; return nil },
		"fmod": func(a arguments) []value {
			x, y := a.number(0), a.number(1)
			a.spend(min(max(math.Ilogb(x)-math.Ilogb(y), 0), 2100)) // Mod takes a round for each bit
			return list(math.Mod(x, y))
		},
	}
	for name, f := range map[string]func(float64) float64{
		"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": func(x float64) float64 { return steady(math.Sqrt(x), x, x) },
		"deg": func(x float64) float64 { return x / (math.Pi / 180) }, "rad": func(x float64) float64 { return x * (math.Pi / 180) },
	} {
		functions[name] = func(a arguments) []value { return list(f(a.number(0))) }
	}
	for name, f := range map[string]func(float64) float64{
		"exp": exp, "log": log, "log10": log10, "sin": sin, "cos": cos, "tan": tan, "asin": asin, "acos": acos, "atan": atan, "sinh": sinh, "cosh": cosh, "tanh": tanh,
	} {
		functions[name] = func(a arguments) []value {
			x := a.number(0)
			if math.Abs(x) > largeAngle {
				a.spend(largeAngleSteps)
			}
			a.spend(preciseSteps)
			if math.IsNaN(x) {
				return list(x)
			}
			return list(f(x))
		}
	}
	functions["mod"] = functions["fmod"]
	return library(functions, field{"pi", math.Pi}, field{"huge", math.Inf(1)})
}

// fold serves a function of one or more numbers.
func fold[T float64 | int32](read func(arguments, int) T, f func(T, T) T) func(arguments) []value {
	return func(a arguments) []value {
		result := read(a, 0)
		for i := 1; i < len(a.values); i++ {
			result = f(result, read(a, i))
		}
		return list(float64(result))
	}
}

// random is C's lrand48, so that a script which sets the seed draws what it would in Redis.
func random(a arguments) []value {
	a.Seed = (a.Seed*0x5deece66d + 11) % (1 << 48)
	share := float64(a.Seed>>17%math.MaxInt32) / math.MaxInt32
	low, last := 1, len(a.values)-1
	if last < 0 {
		return list(share)
	} else if last > 0 {
		low = a.integer(0)
	}
	if a.integer(last) < low {
		a.bad(last, "interval is empty")
	}
	return list(float64(low) + math.Floor(share*float64(a.integer(last)-low+1)))
}

func (a arguments) word(i int) int32 { return int32(truncated(math.RoundToEven(a.number(i)))) }

func bitLibrary() *table {
	functions := builtins{"tohex": tohex,
		"band":  fold(arguments.word, func(x, y int32) int32 { return x & y }),
		"bor":   fold(arguments.word, func(x, y int32) int32 { return x | y }),
		"bxor":  fold(arguments.word, func(x, y int32) int32 { return x ^ y }),
		"tobit": func(a arguments) []value { return list(float64(a.word(0))) },
		"bnot":  func(a arguments) []value { return list(float64(^a.word(0))) },
		"bswap": func(a arguments) []value { return list(float64(int32(bits.ReverseBytes32(uint32(a.word(0)))))) },
	}
	for name, shift := range map[string]func(uint32, int) uint32{
		"lshift":  func(x uint32, n int) uint32 { return x << n },
		"rshift":  func(x uint32, n int) uint32 { return x >> n },
		"arshift": func(x uint32, n int) uint32 { return uint32(int32(x) >> n) },
		"ror":     func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) },
		"rol":     bits.RotateLeft32,
	} {
		functions[name] = func(a arguments) []value { return list(float64(int32(shift(uint32(a.word(0)), int(a.word(1)&31))))) }
	}
	return library(functions)
}

func tohex(a arguments) []value {
	digits, n := fmt.Sprintf("%08x", uint32(a.word(0))), a.integerOr(1, 8)
	if n < 0 {
		digits, n = strings.ToUpper(digits), -n
	}
	return list(digits[8-min(n, 8):])
}
