/* out = start + a @ b + c @ d, with nothing packed or copied.

   Values of a and c are broadcast one by one, so they may have any strides and need little bandwidth: the weights go
   there. b, d, start and out are read and written in whole vectors, and their rows must have room for that. */
#pragma once

#include "matrix.h"

#define WIDEST 3 /* vectors of sums in a row of a tile */
#if defined(__AVX512F__) || defined(__aarch64__)
#define TALLEST 8 /* 24 of 32 registers */
#else
#define TALLEST 4 /* 12 of 16 */
#endif

/* Past a's last row it repeats that row. */
INLINE void accumulate(Vector sums[][WIDEST], Matrix a, Index i, Matrix b, Index j, int height, int vectors) {
    const float *a_rows[8];
    UNROLLED for (int r = 0; r < height; r++) a_rows[r] = row(a, LESSER(i + r, a.rows - 1));
    _Pragma("GCC unroll 2") for (Index k = 0; k < a.columns; k++)
        UNROLLED for (int r = 0; r < height; r++)
            UNROLLED for (int v = 0; v < vectors; v++)
                sums[r][v] += a_rows[r][k * a.across] * ((const Vector *)(row(b, k) + j))[v];
}

INLINE void multiply_columns(Matrix a, Matrix b, Matrix c, Matrix d, Matrix start, Matrix out, Index j, int height,
                             int vectors) {
    for (Index i = 0; i < out.rows; i += height) {
        Vector sums[8][WIDEST];
        UNROLLED for (int r = 0; r < height; r++)
            UNROLLED for (int v = 0; v < vectors; v++) {
                sums[r][v] = (Vector){0};
                __builtin_prefetch(row(out, i + r) + j + v * LANES);
            }
        accumulate(sums, a, i, b, j, height, vectors);
        if (c.values) accumulate(sums, c, i, d, j, height, vectors);
        UNROLLED for (int r = 0; r < height; r++)
            if (i + r < out.rows) UNROLLED for (int v = 0; v < vectors; v++) {
                if (start.values) sums[r][v] += ((const Vector *)(row(start, i + r) + j))[v];
                ((Vector *)(row(out, i + r) + j))[v] = sums[r][v];
            }
    }
}

INLINE void multiply_tiles(Matrix a, Matrix b, Matrix c, Matrix d, Matrix start, Matrix out) {
    for (Index j = 0, vectors; j < out.columns; j += vectors * LANES) {
        const Index left = whole_vectors(out.columns - j) / LANES;
        vectors = left == WIDEST + 1 ? 2 : LESSER(left, WIDEST);
        if (vectors == WIDEST && out.rows <= 4) multiply_columns(a, b, c, d, start, out, j, 4, WIDEST);
        else if (vectors == WIDEST) multiply_columns(a, b, c, d, start, out, j, TALLEST, WIDEST);
        else if (vectors == 2) multiply_columns(a, b, c, d, start, out, j, TALLEST, 2);
        else multiply_columns(a, b, c, d, start, out, j, 8, 1);
    }
}

static void multiply_two(Matrix a, Matrix b, Matrix c, Matrix d, Matrix start, Matrix out) {
    multiply_tiles(a, b, c, d, start, out);
}

static void multiply(Matrix a, Matrix b, Matrix start, Matrix out) { multiply_tiles(a, b, NONE, NONE, start, out); }
