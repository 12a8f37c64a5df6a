# Page encoding

## Problem

The first release needs 203 bytes of disk per key of `workloads/main.json`, whose records have about 108
bytes of entropy in an old store. Pebble with 16 KiB zstd blocks needs 150, and decompresses a block for
each get. A prototype reached 114 with a fixed schema and a fixed 6-bit alphabet, but was 2.7 times larger than
Pebble on real file paths. The goals were at most 118 bytes with nothing specific to the benchmark, 150 ns
to encode a record, 60 ns to decode one, and 1 µs for a lookup in a page that is cold in the CPU's caches.

## Design

[The format](../internal/storage/page/FORMAT.md) is a template of literals and columns. All knowledge of protobuf is
in the writer, so it can learn more without a new format.

- **The length of a nested message is a number like any other.** It is constant for a map entry of fixed size
  and costs one bit for a timestamp, and neither side tracks nesting. A variable text pays for its length twice.
- **An alphabet is at most six ranges of ASCII.** That is exact for hex, decimal and both variants of base64.
  Translation is arithmetic, so a cold lookup builds no table.
- **Keys of equal length are not front-coded.** Their constant positions cost nothing, and each key decodes
  alone, for a binary search. With unequal lengths, the tail starts at the first position from the end at which all keys
  agree, so `users/NAME/photos/UUID.jpg` still packs its UUID.
- **Sizes come from statistics.** `Add` computes nothing while the plain encoding fits, and afterwards updates
  and measures each column. A page is encoded once. A rejected record stays in the statistics. They are rebuilt only
  if it widened a column so much that the page no longer fits.

These were rejected by reasoning, without a measurement:

- One mask of varying bits over the whole value. Varints differ in length, so later fields move.
- An alphabet that only grows, and that skips symbols which it already covers. A gap that an early sample closes
  stays closed, and one extra symbol takes URL-safe base64 from 6 bits to 7. The exact set also makes the size
  independent of the order of updates, on which the rebuild relies.
- The greatest common divisor of a number column. Powers of 1,000 cover clocks, without Euclid's divisions.

## Size

Bytes per key from `BenchmarkSize`, with the padding to 4 KiB. Pebble's figure is one table with 16 KiB zstd
blocks. From "dates" on, the values have a random checksum and location and millisecond times, and most
have one of four content types.

| Records | Raw | Pebble | Page |
| --- | --- | --- | --- |
| `main`, as preloaded | 210.7 | 133.2 | 106.6 |
| `main`, versions over 24 bits and times over two years | 211.6 | 149.8 | 114.7 |
| A twentieth of those, and half as many deletions | 162.2 | 111.5 | 84.5 |
| Dates | 162.3 | 78.2 | 51.0 |
| 32 characters of base64 | 163.4 | 103.6 | 72.1 |
| 32 random bytes | 163.4 | 108.0 | 81.5 |
| Names of any length, then a UUID | 190.8 | 104.8 | 71.1 |
| Five keys per bucket, three kinds of keys, four of metadata | 149.0 | 98.1 | 89.5 |
| 1 KiB keys with a common prefix | 1,141 | 77.2 | 74.6 |
| 1 KiB keys of random base64 | 1,155 | 899 | 1,024 |
| 8 KiB of base64 metadata | 8,331 | 6,449 | 8,192 |
| The file paths under `/usr`, about 130,000 | 199.6 | 80.9 | 64.1 |
| The same paths with empty values | 75.3 | 7.9 | 16.2 |

Large records lose to the padding: four 1 KiB keys fill a block, and 8 KiB of metadata takes two. Paths win only
because of their values. Front coding alone needs twice the bytes of zstd, which also finds repeated file names.

## Speed

Nanoseconds on the aged records of `main`, in three alternating runs. The machine was shared and heavily
loaded, so only large differences count.

| Step | Encode a record | Decode a record | Cold lookup |
| --- | --- | --- | --- |
| Go, eight symbols per word | 393, 614, 533 | 194, 270, 230 | 1,526, 2,180, 2,060 |
| AVX-512 kernels and prefetching | 262, 242, 433 | 120, 129, 117 | 1,050, 1,620, 1,109 |
| Scattered columns (the final code) | 383, 283, 265 | 102, 94, 104 | 1,027, 1,144, 1,018 |
| The final code on a CPU without AVX-512 | 639, 645, 420 | 154, 324, 287 | 1,343, 1,501, 1,992 |

File paths took 545, 115 and 1,997 ns in one run. None of the three goals is met on `main`.

- **The kernels alone did not speed up decoding:** 191 ns against 163 to 170 in single runs. The time was in cache misses, because
  the CPU does not predict reads that alternate between a dozen columns. Prefetching the page in `Reset` gave 103.
  A smaller data set with a third of deletions decodes in 53 ns.
- **Scattered columns** make a UUID one column instead of five or six. They change the size by 0.3 bytes or less.
- **Unmasked vector loads and stores** gained nothing measurable, and would need 64 spare bytes after each buffer.
- **Cheaper size arithmetic** (no bit scan for small varints, early exits for numbers) was lost in the noise.

## What remains

Updating and measuring the columns is half of the encoding time, because `Add` must answer for each record. An
interface that let the builder hand records back could update about three times per page instead of 18. The rest is flat: splitting
the value takes a quarter, and writing the page a ninth.

A cold lookup waits for memory twice: for the first 768 bytes, which hold the header and the keys, and then for one or two
lines of each column. A caller with a batch can overlap the first wait.

## AVX2 instead of AVX-512

The machines that measure the score turned out to lack AVX-512, so they ran the portable kernels. The assembly now uses AVX2 and BMI2, in as many lines.
`PDEP` spreads codes straight to the varying positions of a word. Three alternating runs on a busy machine that has both, in ns per record of `main`:

| Kernels | Encode | Decode |
| --- | --- | --- |
| Portable | 560, 462, 408 | 194, 185, 258 |
| AVX-512 | 217, 262, 338 | 88, 96, 88 |
| **AVX2 and BMI2** | 288, 242, 357 | 78, 74, 95 |

**Wrong guess:** that the portable decoder's cost was its many short calls of `copy`. Copying words instead took 214 to 226 ns, against 177 to 190.

## Three failed attempts at a cheaper lookup

A cache beside its store spends about 3 µs of its loop on each lookup in the engine. In `BenchmarkScansOfMain`, with batches of 16, one takes 2.4 µs on a shared Xeon: 1.0 in the page, 0.6 in the indexes, filters and
the block cache, 0.3 to select the files, 0.3 in prefetches, and 0.2 in the memtables. Four builds ran side by side three times, in ns per lookup:

| Build | Runs |
| --- | --- |
| Unchanged | 2,191, 2,291, 2,405 |
| A search of the extents without jumps, whose candidates are prefetched for the whole batch | 2,148, 2,228, 2,390 |
| That, and the header's varints decoded without jumps | 2,279, 2,252, 2,370 |
| The second row, and each column's row prefetched while the rest of the header is parsed | 2,095, 2,237, 2,305 |

Relative to the writes of the same runs, none differs by more than the noise, so none is kept. The time seems to be memory latency, spread over many dependent steps.
