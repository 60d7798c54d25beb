/* Vectors as wide as this build's instruction set, views of matrices, and what every kernel needs. */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__AVX512F__)
#define LANES 16
#define BY_LANE(f, n) FOUR(f, n, 0), FOUR(f, n, 4), FOUR(f, n, 8), FOUR(f, n, 12)
#define EACH_LANE_BIT(DO) DO(8) DO(4) DO(2) DO(1)
#elif defined(__AVX2__)
#define LANES 8
#define BY_LANE(f, n) FOUR(f, n, 0), FOUR(f, n, 4)
#define EACH_LANE_BIT(DO) DO(4) DO(2) DO(1)
#else
#define LANES 4
#define BY_LANE(f, n) FOUR(f, n, 0)
#define EACH_LANE_BIT(DO) DO(2) DO(1)
#endif
#define FOUR(f, n, lane) f(n, lane), f(n, lane + 1), f(n, lane + 2), f(n, lane + 3)
#define ZIPPED(n, lane) ((n) + (lane) / 2 + (lane) % 2 * LANES)
#define PARTNER(bit, lane) ((lane) ^ (bit))
#define SWAPPED(v, bit) SHUFFLE(v, v, BY_LANE(PARTNER, bit)) /* lanes whose numbers differ in that bit change places */

#if defined(__AVX512F__) || defined(__aarch64__)
#define REGISTERS 32
#else
#define REGISTERS 16
#endif

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); i++)
#define EACH(i, count) _Pragma("omp simd") for (Index i = 0; i < (count); i++)
#define LESSER(a, b) ((a) < (b) ? (a) : (b))
#define GREATER(a, b) ((a) > (b) ? (a) : (b))

typedef ptrdiff_t Index;
typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Integers __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef uint32_t Words __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef uint32_t Word __attribute__((may_alias));

/* One instruction, at this build's width. */
#define X86(name, a, b) ({ Integers result; __asm__(name " %2, %1, %0" : "=v"(result) : "v"(a), "v"(b)); result; })

#ifdef __clang__
#define SHUFFLE __builtin_shufflevector
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Integers){__VA_ARGS__})
#endif

typedef struct {
    float *values;
    Index rows, columns;
    Index down; /* the distance to the next row */
} Matrix;

static const Matrix NONE = {0};

INLINE float *row(Matrix m, Index i) { return m.values + i * m.down; }
INLINE Vector *vectors(Matrix m, Index i) { return (Vector *)row(m, i); }
INLINE bool has_shape(Matrix m, Index rows, Index columns) { return m.rows == rows && m.columns == columns; }
INLINE bool alike(Matrix a, Matrix b) { return has_shape(a, b.rows, b.columns); }
INLINE bool none_or_alike(Matrix a, Matrix b) { return !a.values || alike(a, b); }
INLINE Index rounded_up(Index count, Index unit) { return (count + unit - 1) / unit * unit; }

/* So many rows, or as many as are left. */
INLINE Matrix rows_of(Matrix m, Index first, Index rows) {
    return m.values ? (Matrix){row(m, first), LESSER(rows, m.rows - first), m.columns, m.down} : NONE;
}

/* A SHARED_KERNEL is called once for each `part` of its work, maybe on several cores at once. */
typedef struct {
    Index index, count;
} Part;
typedef struct {
    Index first, count;
} Span;

INLINE Matrix columns_of(Matrix m, Span span) {
    return (Matrix){m.values ? m.values + span.first : NULL, m.rows, span.count, m.down};
}

/* That part of a total which is a multiple of the unit. It may be empty. */
INLINE Span span_of(Part part, Index total, Index unit) {
    const Index first = total / unit * part.index / part.count, end = total / unit * (part.index + 1) / part.count;
    return (Span){first * unit, (end - first) * unit};
}
#define EACH_OWN(i, total, unit) \
    for (Index i = span_of(part, total, unit).first, stop = i + span_of(part, total, unit).count; i < stop; i += unit)

/* A kernel returns NULL, or what it needed and did not get. It checks every shape before it touches memory.
   Whoever includes the kernels defines KERNEL(name, letters). Each argument has a letter: r and w for float32 that is
   read or written, which may be None; R and W for bytes; n for a number. */
#define MOST_ARGUMENTS 13
#define TRY(call) for (const char *need = call; need;) return need
#define REQUIRE(condition) \
    if (!(condition)) return #condition

static void free_scratch(void **memory) { free(*memory); }

/* Declares a matrix that lasts until the kernel returns. It is aligned by hand, since `aligned_alloc` is slow. */
#define SCRATCH(name, height, width)                                                                  \
    __attribute__((cleanup(free_scratch))) void *name##_memory = malloc(4 * (height) * (width) + 64); \
    Matrix name = {name##_memory + -(uintptr_t)name##_memory % 64, height, width, width};             \
    if (!name.values) return "more memory"

/* Turns over LANES rows, or fewer and then zeros, into as many columns of `to`. */
static void transpose(Matrix from, float *to, Index to_down) {
    for (Index j = 0; j < from.columns; j += LANES) {
        Vector square[LANES], zipped[LANES];
        UNROLLED(i, LANES) square[i] = i < from.rows ? *(Vector *)(row(from, i) + j) : (Vector){0};
        UNROLLED(round, __builtin_ctz(LANES)) {
            UNROLLED(i, LANES / 2) {
                zipped[2 * i] = SHUFFLE(square[i], square[i + LANES / 2], BY_LANE(ZIPPED, 0));
                zipped[2 * i + 1] = SHUFFLE(square[i], square[i + LANES / 2], BY_LANE(ZIPPED, LANES / 2));
            }
            UNROLLED(i, LANES) square[i] = zipped[i];
        }
        UNROLLED(i, LANES) *(Vector *)(to + (j + i) * to_down) = square[i];
    }
}

INLINE uint32_t bits_of(float x) { return (union { float value; uint32_t bits; }){x}.bits; }
INLINE float float_of(uint32_t x) { return (union { uint32_t bits; float value; }){x}.value; }

#define ROUNDER 0x1.8p23f /* adding it leaves a small number, rounded, in the low bits */

INLINE float sum_of(Vector v) {
#define ADD_PARTNER(bit) v += SWAPPED(v, bit);
    EACH_LANE_BIT(ADD_PARTNER)
    return v[0];
}

INLINE float dot(const float *a, const float *b, Index count) {
    Vector sums = {0};
    for (Index j = 0; j < count / LANES; j++) sums += ((const Vector *)a)[j] * ((const Vector *)b)[j];
    float sum = sum_of(sums);
    for (Index j = count / LANES * LANES; j < count; j++) sum += a[j] * b[j];
    return sum;
}

/* Magnitudes are compared as bits, so that a NaN is the largest. */
INLINE Integers larger(Integers a, Integers b) {
#ifdef __AVX2__
    return X86("vpmaxsd", a, b);
#else
    return (a & (a > b)) | (b & (a <= b));
#endif
}

/* The largest magnitude in whole vectors, and never zero. */
INLINE float peak_of(const float *values, Index count) {
    Integers peaks = (Integers){0} + (int32_t)bits_of(1e-30f);
    for (Index j = 0; j < count / LANES; j++) peaks = larger(peaks, ((const Integers *)values)[j] & 0x7FFFFFFF);
#define TAKE_LARGER(bit) peaks = larger(peaks, SWAPPED(peaks, bit));
    EACH_LANE_BIT(TAKE_LARGER)
    return float_of(LESSER(peaks[0], 0x7FC00000));
}

/* e to the x within 3e-7, in plain arithmetic so that loops around it vectorize. NaN stays NaN. */
INLINE float exponential(float x) {
    x = x < -88.0f ? -88.0f : x; /* which gives exactly zero */
    x = x > 88.0f ? 88.0f : x;
    const float biased = x * 1.44269504f + (ROUNDER + 127), whole = biased - (ROUNDER + 127);
    const float r = x - whole * 0.693359375f + whole * 2.12194440e-4f; /* ln 2 in two parts */
    const float tail = 1 / 6.0f + r * (1 / 24.0f + r * (1 / 120.0f + r * (1 / 720.0f)));
    return float_of(bits_of(biased) << 23) * (1 + r * (1 + r * (1 / 2.0f + r * tail)));
}

/* cap * tanh(x / cap), and its derivative where it gave `capped`. */
INLINE float soft_cap(float x, float cap) { return cap - 2 * cap / (exponential(x * (2 / cap)) + 1); }
INLINE float cap_slope(float capped, float cap) { return 1 - capped * capped * (1 / (cap * cap)); }

static void cap_in_place(float *x, Index count, float cap, float *slopes) {
    EACH(j, count) slopes[j] = cap_slope(x[j] = soft_cap(x[j], cap), cap);
}
