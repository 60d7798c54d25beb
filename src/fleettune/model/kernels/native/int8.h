/* Products in int8. A word holds four neighbours along the summed dimension, as the processors' dot products want.

   A left operand, or just "operand", has in each row its words, then their scale, then the sum of their levels.
   A right operand, or "panels", has a row for each LANES columns: a vector for each word, and then one of scales. */
#pragma once

#include "rotation.h"

#define HEIGHT (REGISTERS == 32 ? 6 : 4) /* of a tile of sums */
#define WIDTH (REGISTERS == 32 ? 4 : 2)  /* in vectors */

#ifdef __AVX2__
#define OFFSET 128u /* added to a panel's levels, since x86 multiplies unsigned bytes by signed ones */
#else
#define OFFSET 0u
#endif
#if defined(__AVX2__) && !defined(__AVX512VNNI__)
#define TOP 63 /* of an operand's levels: there a pair of products must fit 16 bits */
#else
#define TOP 127
#endif
#ifdef __ARM_FEATURE_DOTPROD
#include <arm_neon.h>
#endif

typedef int8_t Bytes __attribute__((vector_size(LANES), aligned(1), may_alias));

#define WIDENED(halves) X86("vpmaddwd", halves, (Words){0} + 0x00010001) /* each lane's two halves, added */

INLINE Integers add_dots(Integers sums, Words panel, Words operand) {
#if defined(__AVX512VNNI__)
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(panel), "v"(operand)); /* GCC copies `sums` for the intrinsic */
    return sums;
#elif defined(__AVX2__)
    return sums + WIDENED(X86("vpmaddubsw", panel, operand));
#elif defined(__ARM_FEATURE_DOTPROD)
    return (Integers)vdotq_s32((int32x4_t)sums, (int8x16_t)panel, (int8x16_t)operand);
#else
    UNROLLED(i, 4) sums += ((Integers)(panel << 8 * i) >> 24) * ((Integers)(operand << 8 * i) >> 24);
    return sums;
#endif
}

INLINE Index depth_of(Matrix operand) { return operand.columns - 2; }
INLINE float scale_of(Matrix operand, Index i) { return row(operand, i)[depth_of(operand)]; }
INLINE bool is_operand(Matrix m, Index rows, Index values) {
    return values % BLOCK == 0 && has_shape(m, rows, values / 4 + 2);
}

INLINE int32_t sum_of_levels(Integers sums) { return sum_of(__builtin_convertvector(sums, Vector)); }

/* One row of an operand. Each four vectors become one of words, in an order that only `interleave` has to know. */
INLINE void round_row(const float *values, Index count, float top, float *to) {
    const float scale = peak_of(values, count) * (1 / top), inverse = 1 / scale;
    Integers sums = {0};
    for (Index j = 0; j < count; j += 4 * LANES) {
        Words words = {0};
        UNROLLED(v, 4) words |= ((Words)(((const Vector *)(values + j))[v] * inverse + ROUNDER) & 255) << 8 * v;
        sums = add_dots(sums, (Words){0} + 0x01010101, *(Words *)(to + j / 4) = words);
    }
    to[count / 4] = scale, ((Word *)to)[count / 4 + 1] = sum_of_levels(sums);
}

/* `spare` may be `values`. */
static void rotate_and_round(const float *values, Index count, float top, float *to, float *spare) {
    rotate(values, spare, count, false);
    round_row(spare, count, top, to);
}

/* An operand whose rows weigh the rows of panels from `interleave`, so each weight takes over its row's scale. */
INLINE void round_weights(Matrix weights, const float *scales, Matrix operand, float *spare) {
    const Index count = weights.columns, depth = depth_of(operand);
    for (Index i = 0; i < weights.rows; i++) {
        for (Index j = 0; j < count / LANES; j++) ((Vector *)spare)[j] = vectors(weights, i)[j] * ((Vector *)scales)[j];
        const float scale = peak_of(spare, count) * (1.0f / TOP), inverse = 1 / scale;
        Integers sums = {0};
        for (Index j = 0; j < count / LANES; j++) {
            const Integers levels = (Integers)(((Vector *)spare)[j] * inverse + ROUNDER) - (int32_t)bits_of(ROUNDER);
            ((Bytes *)row(operand, i))[j] = __builtin_convertvector(levels, Bytes), sums += levels << 24 >> 24;
        }
        row(operand, i)[depth] = scale, ((Word *)row(operand, i))[depth + 1] = sum_of_levels(sums);
    }
}

/* Panels that sum over an operand's rows, and those rows' scales. Missing rows get a scale of zero. */
static void interleave(Matrix operand, Matrix panels, float *scales) {
    const Index depth = panels.columns / LANES - 1;
    for (Index k = 0; k < 4 * depth; k++) scales[k] = k < operand.rows ? scale_of(operand, k) : 0;
    for (Index j = 0; j < panels.rows; j++) vectors(panels, j)[depth] = (Vector){0} + 1;
    for (Index k = 0; k < depth; k++)
        for (Index j = 0; j < panels.rows / 4; j++) {
            Words from[4], pairs[4];
            UNROLLED(i, 4)
                from[i] = (Words)vectors(operand, LESSER(4 * k + i, operand.rows - 1))[j] ^ OFFSET * 0x01010101;
            UNROLLED(i, 2) {
                pairs[2 * i] = (from[2 * i] & 0x00FF00FF) | (from[2 * i + 1] << 8 & 0xFF00FF00);
                pairs[2 * i + 1] = (from[2 * i] >> 8 & 0x00FF00FF) | (from[2 * i + 1] & 0xFF00FF00);
            }
            UNROLLED(i, 2) {
                vectors(panels, 4 * j + i)[k] = (Vector)((pairs[i] & 0xFFFF) | pairs[i + 2] << 16);
                vectors(panels, 4 * j + i + 2)[k] = (Vector)(pairs[i] >> 16 | (pairs[i + 2] & 0xFFFF0000));
            }
        }
}

/* Panels for a product with this matrix's transpose. Columns beyond its rows are zero. */
static const char *pack_panels(Matrix m, Matrix panels) {
    const Index depth = m.columns / 4;
    SCRATCH(rounded, LANES, depth + 2);
    SCRATCH(spare, 1, m.columns);
    for (Index j = 0; j < panels.rows; j++) {
        const Index count = GREATER(0, LESSER(LANES, m.rows - j * LANES));
        for (Index i = 0; i < count; i++)
            rotate_and_round(row(m, j * LANES + i), m.columns, 127, row(rounded, i), spare.values);
        transpose((Matrix){rounded.values, count, depth, rounded.down}, row(panels, j), LANES);
        for (Index k = 0; k < depth; k++) *(Words *)&vectors(panels, j)[k] ^= OFFSET * 0x01010101;
        for (Index i = 0; i < LANES; i++) row(panels, j)[depth * LANES + i] = i < count ? scale_of(rounded, i) : 0;
    }
    return NULL;
}

/* One tile of out = start + operand @ panels. Meanwhile it fetches from `ahead` on, `pace` floats at each turn. */
INLINE void tile(const Matrix *operand, const Matrix *panels, const Matrix *start, const Matrix *out, Index i, Index j,
                 const float *ahead, Index pace, int width) {
    const Index depth = depth_of(*operand), height = LESSER(HEIGHT, out->rows - i), down = panels->down;
    const float *panel = row(*panels, j);
    const Word *words[HEIGHT];
    Integers sums[HEIGHT][WIDTH];
    UNROLLED(r, HEIGHT) {
        words[r] = (const Word *)row(*operand, i + LESSER(r, height - 1));
        UNROLLED(v, width) {
            sums[r][v] = (Integers)((Words){0} - OFFSET * words[r][depth + 1]);
            __builtin_prefetch(vectors(*out, i + r) + j + v, 1);
        }
    }
    for (Index k = 0; k < depth; k++) {
        Words loaded[WIDTH];
        __builtin_prefetch(ahead += pace, 0, 2);
        UNROLLED(v, width) loaded[v] = ((const Words *)(panel + v * down))[k];
        UNROLLED(r, HEIGHT)
            UNROLLED(v, width) sums[r][v] = add_dots(sums[r][v], loaded[v], (Words){0} + words[r][k]);
    }
    const Matrix from = *start, to = *out;
    UNROLLED(r, HEIGHT) {
        if (r == height) break;
        UNROLLED(v, width) {
            const Vector scales = ((const Vector *)(panel + v * down))[depth] * float_of(words[r][depth]);
            const Vector before = from.values ? vectors(from, i + r)[j + v] : (Vector){0};
            vectors(to, i + r)[j + v] = before + __builtin_convertvector(sums[r][v], Vector) * scales;
        }
    }
}

typedef struct {
    Matrix operand, panels;
} Product;

/* out = start + the products. A column of tiles reads the same panels, and meanwhile fetches the next column's at an
   even pace. The last column fetches `then`, if there is one. */
static void add_products(const Product *products, int count, Matrix start, Matrix out, const float *then) {
    const Index pace = LESSER(16, WIDTH * LANES * HEIGHT / GREATER(1, rounded_up(out.rows, HEIGHT)) + 1);
    for (Index j = 0; j < out.columns / LANES; j += WIDTH)
        for (Index i = 0; i < out.rows; i += HEIGHT)
            for (const Product *p = products; p < products + count; p++) {
                const float *next = then && j + WIDTH >= p->panels.rows ? then : row(p->panels, j + WIDTH);
                const float *ahead = next + i / HEIGHT * pace * depth_of(p->operand);
                const Matrix *from = p == products ? &start : &out;
                if ((j + WIDTH) * LANES <= out.columns)
                    tile(&p->operand, &p->panels, from, &out, i, j, ahead, pace, WIDTH);
                else
                    tile(&p->operand, &p->panels, from, &out, i, j, ahead, pace, 2);
            }
}
