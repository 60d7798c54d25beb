/* out = start + a sum of products a @ b, with nothing packed or copied.

   Values of a are broadcast one by one, so they may have any strides and need little bandwidth: the weights go
   there. b, start and out are read and written in whole vectors, and their rows must have room for that. */
#pragma once

#include "errands.h"

#define WIDEST 3 /* vectors of sums in a row of a tile */
#if defined(__AVX512F__) || defined(__aarch64__)
#define TALLEST 8 /* 24 of 32 registers */
#else
#define TALLEST 4 /* 12 of 16 */
#endif

typedef struct {
    Matrix a, b;
    Errands *errands; /* or NULL */
} Product;

INLINE Vector add_product(Vector sum, float a, Vector b, bool pairs) {
#if BFLOAT16
    if (pairs) return _mm512_dpbf16_ps(sum, (__m512bh)b, (__m512bh)_mm512_set1_ps(a));
#endif
    return sum + a * b;
}

INLINE void accumulate(Vector sums[][WIDEST], const Product *p, Index i, Index j, int height, int vectors, bool pairs) {
    const Index down = p->a.down, across = p->a.across, b_down = p->b.down;
    const float *a = row(p->a, i), *b = p->b.values + j;
    const float *errand = vectors > 1 ? take_errand(p->errands, p->a.columns) : NULL;
    for (Index turn = 0; turn < p->a.columns; turn++, a += across, b += b_down) {
        if (errand) __builtin_prefetch(errand + turn * LINE, 0, 2);
        UNROLLED(r, height)
            UNROLLED(v, vectors) sums[r][v] = add_product(sums[r][v], a[r * down], ((const Vector *)b)[v], pairs);
    }
}

/* Fills out's rows from i in whole tiles, and returns where it stopped. */
INLINE Index multiply_tiles(const Product *products, int count, const Matrix *start, const Matrix *out, Index i,
                            Index j, int height, int vectors, bool pairs) {
    for (; i + height <= out->rows; i += height) {
        Vector sums[8][WIDEST];
        const Index down = out->down;
        float *to = row(*out, i) + j;
        UNROLLED(r, height)
            UNROLLED(v, vectors) {
                sums[r][v] = (Vector){0};
                if (start->values)
                    sums[r][v] = ((const Vector *)(row(*start, i + r) + j))[v];
                else if (vectors == WIDEST)
                    __builtin_prefetch(to + r * down + v * LANES);
            }
        for (const Product *p = products; p < products + count; p++) accumulate(sums, p, i, j, height, vectors, pairs);
        UNROLLED(r, height)
            UNROLLED(v, vectors) {
                ((Vector *)(to + r * down))[v] = sums[r][v];
            }
    }
    return i;
}

/* Each shape of tile is a function of its own, or the compiler runs out of registers. */
#define TILES(height, vectors)                                                                                      \
    static __attribute__((noinline)) Index tiles_##height##x##vectors(                                              \
        const Product *products, int count, const Matrix *start, const Matrix *out, Index i, Index j, bool pairs) { \
        if (BFLOAT16 && pairs) return multiply_tiles(products, count, start, out, i, j, height, vectors, true);     \
        return multiply_tiles(products, count, start, out, i, j, height, vectors, false);                           \
    }
#define WIDTHS(height) TILES(height, 1) TILES(height, 2) TILES(height, 3)
WIDTHS(8)
WIDTHS(4)
WIDTHS(2)
WIDTHS(1)

static void multiply_all(const Product *products, int count, const Matrix *start, const Matrix *out, bool pairs) {
    static __typeof__(tiles_1x1) *const TALL_TO_SHORT[WIDEST][4] = {
        {tiles_8x1, tiles_4x1, tiles_2x1, tiles_1x1},
        {tiles_8x2, tiles_4x2, tiles_2x2, tiles_1x2},
        {tiles_8x3, tiles_4x3, tiles_2x3, tiles_1x3},
    };
    for (Index j = 0, vectors; j < out->columns; j += vectors * LANES) {
        const Index left = whole_vectors(out->columns - j) / LANES;
        vectors = left == WIDEST + 1 ? 2 : LESSER(left, WIDEST);
        for (Index i = 0, shape = vectors > 1 && TALLEST < 8; i < out->rows; shape++)
            i = TALL_TO_SHORT[vectors - 1][shape](products, count, start, out, i, j, pairs);
    }
}

INLINE void multiply(Matrix a, Matrix b, Matrix start, Matrix out, Errands *errands) {
    multiply_all(&(Product){a, b, errands}, 1, &start, &out, false);
}
