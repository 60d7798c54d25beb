/* Products of 16-bit whole numbers, which AVX2 multiplies two to a lane.

   Along the summed dimension each line of an operand is scaled to one length, and its scale follows its last pair. No
   sum can then exceed that length squared, which fits in 32 bits whatever the values. A line that is not finite has no
   finite scale, and so no finite product. */
#pragma once

#include <math.h>

#include "multiply.h"

#define LENGTH 32000.0f
#define LEAST_ENERGY 1e-32f /* above the sum of any squares that underflowed */

INLINE Index operand_rows(Index rows) { return rows; }
INLINE Index operand_depth(Index summed) { return (summed + 1) / 2 + 1; }

INLINE __m256i levels_of(const float *values, Vector inverse) {
    return _mm256_cvtps_epi32(*(const Vector *)values * inverse);
}

static Matrix as_right(float **memory, Matrix m) {
    const Index depth = operand_depth(m.rows), down = whole_vectors(m.columns);
    const Matrix pairs = {take(memory, depth * down), depth, m.columns, down, 1};
    for (Index j = 0; j < down; j += LANES) {
        Vector energy[4] = {0};
        for (Index i = 0; i < m.rows; i += 4)
            UNROLLED(r, 4) {
                const Vector x = i + r < m.rows ? *(const Vector *)(row(m, i + r) + j) : (Vector){0};
                energy[r] += x * x;
            }
        const Vector scale = _mm256_sqrt_ps(energy[0] + energy[1] + energy[2] + energy[3] + LEAST_ENERGY) / LENGTH;
        const Vector inverse = 1 / scale;
        for (Index i = 0; i < m.rows; i += 2) {
            const __m256i second = i + 1 < m.rows ? levels_of(row(m, i + 1) + j, inverse) : (__m256i){0};
            *(Vector *)(row(pairs, i / 2) + j) =
                (Vector)_mm256_blend_epi16(levels_of(row(m, i) + j, inverse), _mm256_slli_epi32(second, 16), 0xAA);
        }
        *(Vector *)(row(pairs, depth - 1) + j) = scale;
    }
    return pairs;
}

/* A vector's worth of rows at a time, so that it needs little memory beyond its result. */
static Matrix as_left(float **memory, Matrix m) {
    const Index depth = operand_depth(m.columns), down = whole_vectors(depth);
    const Matrix pairs = {take(memory, m.rows * down), m.rows, depth, down, 1};
    for (Index i = 0; i < m.rows; i += LANES) {
        float *spare = *memory;
        const Matrix some = rows_of(m, i, LESSER(LANES, m.rows - i));
        Matrix turned = transposed(some);
        if (m.across == 1) {
            turned = (Matrix){take(&spare, m.columns * LANES), m.columns, some.rows, LANES, 1};
            transpose(some, turned.values, LANES);
        }
        transpose(as_right(&spare, turned), row(pairs, i), down);
    }
    return pairs;
}

/* Twelve sums, a pair and its product leave registers for two of b's three vectors, so the third is read in place. */
#define ADD_PAIRS(sum, a, b, where)                                                                               \
    {                                                                                                             \
        __m256i product;                                                                                          \
        __asm__ volatile("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+x"(sum), "=x"(product) : "x"(a), where(b)); \
    }

INLINE void scaled_tile(const Product *p, const Matrix *start, const Matrix *out, Index i, int height, int vectors) {
    const Index down = p->a.down, b_down = p->b.down, turns = p->a.columns - 1;
    const float *a = row(p->a, i), *b = p->b.values, *errand = take_errand(p->errands, turns / 4);
    __m256i sums[TALLEST][WIDEST] = {0};
    const Index pace = errand ? LINE / 4 : 0;
    if (!errand) errand = a; /* fetching what it has costs less than a branch */
#pragma GCC unroll 2
    for (const float *scales = a + turns; a < scales; a++, b += b_down, errand += pace) {
        __builtin_prefetch(errand, 0, 2);
        const Vector *across = (const Vector *)b;
        UNROLLED(r, height) {
            const Vector pair = _mm256_broadcast_ss(a + r * down);
            UNROLLED(v, vectors)
                if (v < 2) ADD_PAIRS(sums[r][v], pair, across[v], "x") else ADD_PAIRS(sums[r][v], pair, across[v], "m")
        }
    }
    const Matrix from = *start, to = *out;
    UNROLLED(r, height)
        UNROLLED(v, vectors) {
            const Vector before = from.values ? ((const Vector *)row(from, i + r))[v] : (Vector){0};
            ((Vector *)row(to, i + r))[v] =
                before + _mm256_cvtepi32_ps(sums[r][v]) * ((const Vector *)b)[v] * a[r * down];
        }
}

#define SCALED_TILES(vectors)                                                                                          \
    static __attribute__((noinline)) void scaled_##vectors(const Product *p, const Matrix *start, const Matrix *out) { \
        Index i = 0;                                                                                                   \
        for (; i + TALLEST <= out->rows; i += TALLEST) scaled_tile(p, start, out, i, TALLEST, vectors);                \
        for (; i < out->rows; i++) scaled_tile(p, start, out, i, 1, vectors);                                          \
    }
SCALED_TILES(1)
SCALED_TILES(2)
SCALED_TILES(3)

/* For no more than a block of columns. */
static void multiply_operands(const Product *products, int count, Matrix start, Matrix out) {
    for (const Product *p = products; p < products + count; p++, start = out)
        (out.columns > 2 * LANES ? scaled_3 : out.columns > LANES ? scaled_2 : scaled_1)(p, &start, &out);
}
