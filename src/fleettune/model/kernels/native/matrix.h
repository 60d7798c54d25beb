/* Vectors as wide as this build's instruction set, and views of float32 matrices. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if defined(__AVX512F__)
#define LANES 16
#define ZIP(n) \
    n, 16 + n, 1 + n, 17 + n, 2 + n, 18 + n, 3 + n, 19 + n, 4 + n, 20 + n, 5 + n, 21 + n, 6 + n, 22 + n, 7 + n, 23 + n
#elif defined(__AVX2__)
#define LANES 8
#define ZIP(n) n, 8 + n, 1 + n, 9 + n, 2 + n, 10 + n, 3 + n, 11 + n
#else
#define LANES 4
#define ZIP(n) n, 4 + n, 1 + n, 5 + n
#endif

#ifdef __AVX512BF16__ /* see operands.h */
#define BFLOAT16 1
#else
#define BFLOAT16 0
#endif
#ifndef INT16
#define INT16 0
#endif
#define NARROW (BFLOAT16 || INT16)
#if NARROW
#include <immintrin.h>
#endif
#ifdef __AMX_BF16__
#define TILED 1
#else
#define TILED 0
#endif

#define INLINE static inline __attribute__((always_inline))
#define ALIGNED __attribute__((aligned(64)))
#define UNROLLED(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); i++)
#define LESSER(a, b) ((a) < (b) ? (a) : (b))

typedef ptrdiff_t Index;
typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4), may_alias));

#ifdef __clang__
#define SHUFFLE __builtin_shufflevector
#else
typedef int32_t Lanes __attribute__((vector_size(4 * LANES)));
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Lanes){__VA_ARGS__})
#endif

typedef struct {
    float *values;
    Index rows, columns;
    Index down, across; /* the distance to the next row, and to the next column */
} Matrix;

static const Matrix NONE = {0};

INLINE float *row(Matrix m, Index i) { return m.values + i * m.down; }

INLINE Matrix part(Matrix m, Index first_row, Index rows, Index first_column, Index columns) {
    return (Matrix){row(m, first_row) + first_column * m.across, rows, columns, m.down, m.across};
}

INLINE Matrix rows_of(Matrix m, Index first, Index rows) { return part(m, first, rows, 0, m.columns); }

INLINE Matrix dense(float *values, Index rows, Index columns) { return (Matrix){values, rows, columns, columns, 1}; }

INLINE Index whole_vectors(Index count) { return (count + LANES - 1) / LANES * LANES; }

INLINE Matrix transposed(Matrix m) { return (Matrix){m.values, m.columns, m.rows, m.across, m.down}; }

/* A square of LANES, or its top left corner, turned over in registers. It reads and writes whole vectors. */
INLINE void transpose_square(const float *from, Index from_down, Index rows, float *to, Index to_down, Index columns) {
    Vector square[LANES], zipped[LANES];
    UNROLLED(i, LANES) {
        square[i] = (Vector){0};
        if (i < rows) square[i] = *(const Vector *)(from + i * from_down);
    }
#if LANES == 8 /* a zip across a vector's halves would take two shuffles, so halves are swapped first */
    UNROLLED(i, 4) {
        zipped[i] = SHUFFLE(square[i], square[i + 4], 0, 1, 2, 3, 8, 9, 10, 11);
        zipped[i + 4] = SHUFFLE(square[i], square[i + 4], 4, 5, 6, 7, 12, 13, 14, 15);
    }
    UNROLLED(round, 2) {
        UNROLLED(i, 4) {
            const Vector first = zipped[i + i / 2 * 2], second = zipped[i + i / 2 * 2 + 2];
            square[2 * i] = SHUFFLE(first, second, 0, 8, 1, 9, 4, 12, 5, 13);
            square[2 * i + 1] = SHUFFLE(first, second, 2, 10, 3, 11, 6, 14, 7, 15);
        }
        UNROLLED(i, LANES) zipped[i] = square[i];
    }
#else
    UNROLLED(round, __builtin_ctz(LANES)) {
        UNROLLED(i, LANES / 2) {
            zipped[2 * i] = SHUFFLE(square[i], square[i + LANES / 2], ZIP(0));
            zipped[2 * i + 1] = SHUFFLE(square[i], square[i + LANES / 2], ZIP(LANES / 2));
        }
        UNROLLED(i, LANES) square[i] = zipped[i];
    }
#endif
    UNROLLED(i, LANES)
        if (i < columns) *(Vector *)(to + i * to_down) = square[i];
}

/* The rows of both must have room for whole vectors. Those of `to` are padded with zeros. */
static void transpose(Matrix from, float *to, Index to_down) {
    for (Index i = 0; i < from.rows; i += LANES)
        for (Index j = 0; j < from.columns; j += LANES) {
            Index rows = from.rows - i, columns = from.columns - j;
            if (rows >= LANES && columns >= LANES)
                transpose_square(row(from, i) + j, from.down, LANES, to + j * to_down + i, to_down, LANES);
            else
                transpose_square(row(from, i) + j, from.down, rows, to + j * to_down + i, to_down, columns);
        }
}

#define ROUNDER 0x1.8p23f /* adding it leaves a small number, rounded, in the low bits */

INLINE uint32_t bits_of(float x) {
    return (union {
               float value;
               uint32_t bits;
           }){.value = x}
        .bits;
}

INLINE float float_of(uint32_t x) {
    return (union {
               float value;
               uint32_t bits;
           }){.bits = x}
        .value;
}

/* e to the x within 3e-7, or 1e-3 in a narrow build, in plain arithmetic so that loops around it vectorize. NaN stays
 * NaN. */
INLINE float exponential(float x) {
    x = x < -88.0f ? -88.0f : x; /* which gives exactly zero */
    x = x > 88.0f ? 88.0f : x;
    const float biased = x * 1.44269504f + (ROUNDER + 127), whole = biased - (ROUNDER + 127);
    const float r = x - whole * 0.693359375f + whole * 2.12194440e-4f; /* ln 2 in two parts */
    const float tail = NARROW ? 1 / 6.0f : 1 / 6.0f + r * (1 / 24.0f + r * (1 / 120.0f + r * (1 / 720.0f)));
    return float_of(bits_of(biased) << 23) * (1 + r * (1 + r * (1 / 2.0f + r * tail)));
}
