/* The rotation that spreads an outlier over a block of 64 values, and the wire's codec, which rounds such blocks. */
#pragma once

#include "matrix.h"

#define BLOCK 64
#define SIGN(n, j) (0x9E3779B97F4A7C15 >> (n + j) & 1 ? -0.125f : 0.125f)
#define SIGNS_16(n) FOUR(SIGN, n, 0), FOUR(SIGN, n, 4), FOUR(SIGN, n, 8), FOUR(SIGN, n, 12)
static const float SIGNS[BLOCK] = {SIGNS_16(0), SIGNS_16(16), SIGNS_16(32), SIGNS_16(48)};

/* Signs and then Hadamard's matrix, or back. Each round turns pairs of values into their sum and difference. */
INLINE void rotate(const float *from, float *to, Index count, bool back) {
    enum { COUNT = BLOCK / LANES };
    const Vector *signs = (const Vector *)SIGNS, ones = (Vector){0} + 1;
    for (Index j = 0; j < count; j += BLOCK) {
        Vector block[COUNT];
        UNROLLED(v, COUNT) block[v] = ((const Vector *)(from + j))[v] * (back ? ones : signs[v]);
#define SIDE(bit, lane) ((lane) & (bit) ? -1 : 1)
#define WITHIN_VECTORS(bit) \
    UNROLLED(v, COUNT) block[v] = SWAPPED(block[v], bit) + block[v] * (Vector){BY_LANE(SIDE, bit)};
        EACH_LANE_BIT(WITHIN_VECTORS)
        UNROLLED(round, __builtin_ctz(COUNT))
            UNROLLED(v, COUNT) {
                if (v >> round & 1) continue;
                const Vector first = block[v], second = block[v + (1 << round)];
                block[v] = first + second, block[v + (1 << round)] = first - second;
            }
        UNROLLED(v, COUNT) ((Vector *)(to + j))[v] = block[v] * (back ? signs[v] : ones);
    }
}

KERNEL(encode_blocks, "rnW") {
    const Matrix blocks = arguments[0], data = arguments[2];
    const int bits = *arguments[1].values;
    REQUIRE(blocks.columns == BLOCK && (bits == 4 || bits == 8) && data.columns == blocks.rows * (2 + 8 * bits));
    int8_t *next = (int8_t *)data.values + 2 * blocks.rows, levels[BLOCK];
    for (Index i = 0; i < blocks.rows; i++, next += 8 * bits) {
        float block[BLOCK];
        rotate(row(blocks, i), block, BLOCK, false);
        const uint16_t scale = (bits_of(peak_of(block, BLOCK) / ((1 << (bits - 1)) - 1)) + 0xFFFF) >> 16;
        const float inverse = 1 / float_of((uint32_t)scale << 16);
        EACH(j, BLOCK) levels[j] = (int8_t)bits_of(block[j] * inverse + ROUNDER);
        if (bits == 8) memcpy(next, levels, BLOCK);
        for (int j = 0; j < BLOCK / 2 && bits == 4; j++) next[j] = (levels[j] & 15) | levels[BLOCK / 2 + j] * 16;
        memcpy((char *)data.values + 2 * i, &scale, 2);
    }
    return NULL;
}

KERNEL(decode_blocks, "Rnw") {
    const Matrix data = arguments[0], blocks = arguments[2];
    const int bits = *arguments[1].values;
    REQUIRE(blocks.columns == BLOCK && (bits == 4 || bits == 8) && data.columns == blocks.rows * (2 + 8 * bits));
    const int8_t *next = (const int8_t *)data.values + 2 * blocks.rows;
    for (Index i = 0; i < blocks.rows; i++, next += 8 * bits) {
        uint16_t scale;
        int8_t halves[BLOCK];
        float block[BLOCK];
        memcpy(&scale, (char *)data.values + 2 * i, 2);
        for (int j = 0; j < BLOCK / 2 && bits == 4; j++)
            halves[j] = (int8_t)(next[j] * 16) >> 4, halves[BLOCK / 2 + j] = next[j] >> 4;
        const int8_t *levels = bits == 8 ? next : halves;
        EACH(j, BLOCK) block[j] = levels[j] * float_of((uint32_t)scale << 16);
        rotate(block, row(blocks, i), BLOCK, true);
    }
    return NULL;
}

/* Rows of int16, each under its own scale. */
KERNEL(encode_half, "rW") {
    const Matrix x = arguments[0], data = arguments[1];
    REQUIRE(x.columns % BLOCK == 0 && data.columns == x.rows * (4 + 2 * x.columns));
    int16_t *levels = (int16_t *)(data.values + x.rows);
    for (Index i = 0; i < x.rows; i++, levels += x.columns) {
        const float inverse = 1 / (data.values[i] = peak_of(row(x, i), x.columns) / 32767);
        EACH(j, x.columns) levels[j] = (int16_t)bits_of(row(x, i)[j] * inverse + ROUNDER);
    }
    return NULL;
}
