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
/* Widening such sums takes a second multiplication, so AVX2 does it once for a chain: the same half of the same lane in
   up to CHAIN vectors of words. A row's scale keeps the length of each chain's levels under twice the top level, plus
   two. So two chains' dot product is under 128 * 256, whatever the values are. In short rows it would not pay. */
#define CHAIN 12
#define IS_CHAINED(values) (LANES == 8 && (values) >= 512)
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
INLINE bool has_blocks(Matrix operand) { return depth_of(operand) > 0 && 4 * depth_of(operand) % BLOCK == 0; }
INLINE bool is_operand(Matrix m, Index rows, Index values) {
    return values % BLOCK == 0 && has_shape(m, rows, values / 4 + 2);
}

INLINE int32_t sum_of_levels(Integers sums) { return sum_of(__builtin_convertvector(sums, Vector)); }

/* The value that a row's top level stands for. */
INLINE float range_of(const float *values, Index count) {
    const float peak = peak_of(values, count), inverse = 1 / peak;
    if (!IS_CHAINED(count)) return peak;
    Integers longest = {0};
    for (Index first = 0; first < count; first += 4 * LANES * CHAIN) {
        Vector squares[4] = {0}, x;
        for (Index j = first; j < LESSER(count, first + 4 * LANES * CHAIN); j += 4 * LANES)
            UNROLLED(v, 4) x = ((const Vector *)(values + j))[v] * inverse, squares[v] += x * x;
        UNROLLED(v, 2) longest = larger(longest, (Integers)(squares[2 * v] + squares[2 * v + 1]));
    }
    return peak * GREATER(1, sqrtf(peak_of((float *)&longest, LANES)) / 1.98f);
}

/* One row of an operand. Each four vectors become one of words, in an order that only `interleave` has to know. */
INLINE void round_row(const float *values, Index count, float top, float *to) {
    const float scale = range_of(values, count) * (1 / top), inverse = 1 / scale;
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

/* Panels that sum over an operand's rows, from its `column` on, and those rows' scales. Missing rows' are zero. */
static void interleave(Matrix operand, Index column, Matrix panels, float *scales) {
    const Index depth = panels.columns / LANES - 1;
    const Matrix words = columns_of(operand, (Span){column / 4, panels.rows * LANES / 4});
    for (Index k = 0; k < 4 * depth; k++) scales[k] = k < operand.rows ? scale_of(operand, k) : 0;
    for (Index j = 0; j < panels.rows; j++) vectors(panels, j)[depth] = (Vector){0} + 1;
    for (Index k = 0; k < depth; k++)
        for (Index j = 0; j < panels.rows / 4; j++) {
            Words from[4], pairs[4];
            UNROLLED(i, 4)
                from[i] = (Words)vectors(words, LESSER(4 * k + i, operand.rows - 1))[j] ^ OFFSET * 0x01010101;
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

/* `offsets` has, for each row and chain, what takes OFFSET out again. Without them, each word's sums are widened. */
typedef struct {
    Matrix operand, panels, offsets;
} Product;

#if LANES == 8
/* A tile's sums. A chain may wrap around on its way. They are kept in memory, since the chains fill the registers. */
static __attribute__((noinline)) void sum_chains(const Word **words, const float *offsets, const Words *panel,
                                                 Index depth, const float *ahead, Index pace, volatile Integers *sums) {
    const Index down = rounded_up(depth, CHAIN * LANES) / CHAIN;
    UNROLLED(r, HEIGHT) UNROLLED(v, WIDTH) sums[r * WIDTH + v] = (Integers){0};
    for (size_t chain = 0; chain < down; chain++) {
        const Index first = chain / LANES * LANES * CHAIN + chain % LANES;
        const Words *columns[] = {panel + first, panel + first + depth + 1};
        const Word *rows[HEIGHT];
        Words halves[HEIGHT][WIDTH], word, pairs;
        UNROLLED(r, HEIGHT) UNROLLED(v, WIDTH) halves[r][v] = (Words){0} + ((const Word *)offsets)[r * down + chain];
        UNROLLED(r, HEIGHT) __asm__("" : "=r"(rows[r]) : "0"(words[r] + first)); /* or GCC adds in each link */
        UNROLLED(link, CHAIN) {
            if (link && link % 2 == 0 && link * LANES >= depth - first) break;
            if (link % 2 == 0) __builtin_prefetch(ahead += 2 * pace, 0, 2);
            UNROLLED(r, HEIGHT) {
                __asm__ volatile("vbroadcastss %1, %0" : "=v"(word) : "m"(rows[r][link * LANES]));
                UNROLLED(v, WIDTH)
                    __asm__ volatile("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0"
                                     : "+v"(halves[r][v]), "=&v"(pairs) : "v"(columns[v][link * LANES]), "v"(word));
            }
        }
        UNROLLED(r, HEIGHT) UNROLLED(v, WIDTH) sums[r * WIDTH + v] += WIDENED(halves[r][v]);
    }
}
#endif

INLINE Vector plus_scaled(Vector before, Integers sums, Vector scales) {
    const Vector values = __builtin_convertvector(sums, Vector);
#ifdef AMX /* left to itself, GCC would fuse this in one unit's loop and not in the other's */
    __asm__("vfmadd231ps %2, %1, %0" : "+v"(before) : "v"(values), "v"(scales));
    return before;
#else
    return before + values * scales;
#endif
}

/* One tile of out = start + operand @ panels. Meanwhile it fetches from `ahead` on, `pace` floats at each turn. */
INLINE void tile(const Product *p, const Matrix *start, const Matrix *out, Index i, Index j, const float *ahead,
                 Index pace, int width) {
    Index depth = depth_of(p->operand), height = LESSER(HEIGHT, out->rows - i), down = p->panels.down, k = 0;
    const float *panel = row(p->panels, j);
    const Word *words[HEIGHT];
    Integers sums[HEIGHT][WIDTH];
    UNROLLED(r, HEIGHT) {
        words[r] = (const Word *)row(p->operand, i + LESSER(r, height - 1));
        UNROLLED(v, width) {
            sums[r][v] = (Integers)((Words){0} - OFFSET * words[r][depth + 1]);
            __builtin_prefetch(vectors(*out, i + r) + j + v, 1);
        }
    }
#if LANES == 8
    if (p->offsets.rows) {
        Integers found[HEIGHT * WIDTH];
        sum_chains(words, row(p->offsets, i), (const Words *)panel, k = depth, ahead, pace, found);
        UNROLLED(r, HEIGHT) UNROLLED(v, width) sums[r][v] = found[r * WIDTH + v];
    }
#endif
    for (; k < depth; k++) {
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
            vectors(to, i + r)[j + v] = plus_scaled(before, sums[r][v], scales);
        }
    }
}

#ifdef AMX
#include "amx.h"
#endif

/* out = start + the products. A column of tiles reads the same panels, and meanwhile fetches the next column's at an
   even pace. The last column fetches `then`, if there is one. Both sides of the first must be from `round_row`. */
static const char *add_products(Product *products, int count, Matrix start, Matrix out, const float *then) {
#ifdef AMX
    if (suits_amx(products->operand)) return add_products_by_amx(products, count, start, out);
#endif
    const Index pace = LESSER(16, WIDTH * LANES * HEIGHT / GREATER(1, rounded_up(out.rows, HEIGHT)) + 1);
#if LANES == 8
    const Matrix x = products->operand;
    SCRATCH(offsets, IS_CHAINED(4 * depth_of(x)) ? x.rows + HEIGHT : 0, rounded_up(depth_of(x), CHAIN * LANES) / CHAIN);
    for (Index i = 0; offsets.rows && i < x.rows; i++)
        for (Index first = 0; first < depth_of(x) / LANES; first += CHAIN) {
            Integers sums = {0};
            for (Index k = first; k < LESSER(depth_of(x) / LANES, first + CHAIN); k++)
                sums = X86("vpsubw", sums, X86("vpmaddubsw", (Words){0} + OFFSET * 0x01010101, vectors(x, i)[k]));
            vectors(offsets, i)[first / CHAIN] = (Vector)sums;
        }
    products->offsets = offsets;
#endif
    for (Index j = 0; j < out.columns / LANES; j += WIDTH)
        for (Index i = 0; i < out.rows; i += HEIGHT)
            for (const Product *p = products; p < products + count; p++) {
                const float *next = then && j + WIDTH >= p->panels.rows ? then : row(p->panels, j + WIDTH);
                const float *ahead = next + i / HEIGHT * pace * depth_of(p->operand);
                const Matrix *from = p == products ? &start : &out;
                if ((j + WIDTH) * LANES <= out.columns)
                    tile(p, from, &out, i, j, ahead, pace, WIDTH);
                else
                    tile(p, from, &out, i, j, ahead, pace, 2);
            }
    return NULL;
}
