/* Vectors as wide as this build's instruction set, and views of float32 matrices. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if defined(__AVX512F__)
#define LANES 16
#define ZIP(n) n, 16 + n, 1 + n, 17 + n, 2 + n, 18 + n, 3 + n, 19 + n, 4 + n, 20 + n, 5 + n, 21 + n, 6 + n, 22 + n, 7 + n, 23 + n
#elif defined(__AVX2__)
#define LANES 8
#define ZIP(n) n, 8 + n, 1 + n, 9 + n, 2 + n, 10 + n, 3 + n, 11 + n
#else
#define LANES 4
#define ZIP(n) n, 4 + n, 1 + n, 5 + n
#endif

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")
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

INLINE float *row(Matrix m, Index i) { return m.values + i * m.down; }

INLINE Matrix part(Matrix m, Index first_row, Index rows, Index first_column, Index columns) {
    return (Matrix){row(m, first_row) + first_column * m.across, rows, columns, m.down, m.across};
}

INLINE Matrix transposed(Matrix m) { return (Matrix){m.values, m.columns, m.rows, m.across, m.down}; }

/* e to the x within 2e-7, in plain arithmetic so that loops around it vectorize. NaN stays NaN. */
INLINE float exponential(float x) {
    x = x < -88.0f ? -88.0f : x; /* which gives exactly zero */
    x = x > 88.0f ? 88.0f : x;
    const float rounder = 0x1.8p23f + 127; /* adding it leaves a biased exponent in the low bits */
    union { float value; uint32_t bits; } power = {x * 1.44269504f + rounder};
    float whole = power.value - rounder;
    float r = x - whole * 0.693359375f + whole * 2.12194440e-4f;
    power.bits <<= 23;
    return power.value * (1 + r * (1 + r * (1 / 2.0f + r * (1 / 6.0f + r * (1 / 24.0f + r * (1 / 120.0f + r * (1 / 720.0f)))))));
}
