/* A sum of products in Intel's matrix unit, whose eight registers are tiles of 16 rows of 16 floats or pairs.

   Tiles 0 to 2 hold sums, so that none waits for its own last product. They lie side by side and share their left
   operand, or one below another and share their right. Tile 3 holds what they share, and 4 to 6 each one's own. */
#pragma once

#include "multiply.h"

#define SIDE 16
#define FETCHES 24 /* cache lines of errands for each turn */
#define EACH_SUM(STEP) STEP(0, 4) if (sums > 1) STEP(1, 5) if (sums > 2) STEP(2, 6)
#define TILE_AT(m, i, j) row(m, i) + (j), (m).down * sizeof(float)

INLINE void claim_tiles(void) {
    static const struct {
        uint8_t palette, reserved[15];
        uint16_t bytes[16];
        uint8_t rows[16];
    } SHAPES = {1, {0}, {[0 ... 6] = SIDE * sizeof(float)}, {[0 ... 6] = SIDE}};
    __asm__ volatile("ldtilecfg %0" ::"m"(SHAPES));
}

INLINE void sum_tiles(const Product *products, int count, Matrix start, Matrix out, Index i, Index j, Index sums,
                      bool tall) {
    const Index down = tall * SIDE, across = !tall * SIDE;
#define OPEN(n, own)                                                      \
    {                                                                     \
        if (start.values) {                                               \
            TILE(loadd, n, TILE_AT(start, i + n * down, j + n * across)); \
        } else {                                                          \
            _tile_zero(n);                                                \
        }                                                                 \
    }
#define ADD(n, own)                                           \
    {                                                         \
        if (tall) {                                           \
            TILE(loadd, own, TILE_AT(p->a, i + n * SIDE, k)); \
            _tile_dpbf16ps(n, own, 3);                        \
        } else {                                              \
            TILE(loadd, own, TILE_AT(p->b, k, j + n * SIDE)); \
            _tile_dpbf16ps(n, 3, own);                        \
        }                                                     \
    }
#define CLOSE(n, own)                                                \
    {                                                                \
        TILE(stored, n, TILE_AT(out, i + n * down, j + n * across)); \
    }
#define TILE(verb, ...) _tile_##verb(__VA_ARGS__)
    EACH_SUM(OPEN)
    for (const Product *p = products; p < products + count; p++)
        for (Index k = 0; k < p->a.columns; k += SIDE) {
            if (tall) {
                TILE(loadd, 3, TILE_AT(p->b, k, j));
            } else {
                TILE(loadd, 3, TILE_AT(p->a, i, k));
            }
            EACH_SUM(ADD)
            const float *errand = take_errand(p->errands, FETCHES);
            if (errand)
                UNROLLED(line, FETCHES) __builtin_prefetch(errand + line * LINE, 0, 2);
        }
    EACH_SUM(CLOSE)
}

static void multiply_operands(const Product *products, int count, Matrix start, Matrix out) {
    const Index high = whole_vectors(out.rows) / SIDE, wide = whole_vectors(out.columns) / SIDE;
    __asm__ volatile("" ::: "memory"); /* GCC does not know that a tile's load reads memory */
    for (Index i = 0; i < high && wide == 1; i += 3)
        sum_tiles(products, count, start, out, i * SIDE, 0, high - i, true);
    for (Index i = 0; i < high && wide > 1; i++)
        for (Index j = 0; j < wide; j += 3) sum_tiles(products, count, start, out, i * SIDE, j * SIDE, wide - j, false);
}
