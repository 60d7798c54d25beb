/* The kernels that need no model: the optimizer's step and the block codec. */
#pragma once

#include <math.h>

#include "multiply.h"

#define CODED 64   /* values under one scale */
#define AT_ONCE 32 /* blocks, rotated into a buffer that stays in the first cache */

static void adam_step(Index count, float *parameters, const float *gradient, float *mean_square, float blend,
                      float rate, float epsilon) {
#pragma omp simd
    for (Index j = 0; j < count; j++) {
        mean_square[j] += blend * (gradient[j] * gradient[j] - mean_square[j]);
        parameters[j] -= rate * gradient[j] / (sqrtf(mean_square[j]) + epsilon);
    }
}

/* Returns the scale as a bfloat16. Magnitudes are compared as bits, so that a NaN is the largest and reaches it. */
INLINE uint16_t quantize(const float *restrict block, float top_level, int8_t *restrict levels) {
    uint32_t peak = 0;
#pragma omp simd reduction(max : peak)
    for (int j = 0; j < CODED; j++) {
        uint32_t magnitude = bits_of(block[j]) & 0x7FFFFFFF;
        peak = magnitude > peak ? magnitude : peak;
    }
    const float exact = float_of(LESSER(peak, 0x7FC00000)) / top_level;
    const uint32_t scale = (bits_of(exact < 1e-30f ? 1e-30f : exact) + 0xFFFF) >> 16;
    const float inverse = 1 / float_of(scale << 16);
#pragma omp simd
    for (int j = 0; j < CODED; j++) levels[j] = (int8_t)bits_of(block[j] * inverse + ROUNDER);
    return scale;
}

static void encode_blocks(Matrix blocks, Matrix rotation, int bits, char *data) {
    float turned[AT_ONCE * CODED] ALIGNED;
    int8_t *next = (int8_t *)data + 2 * blocks.rows, levels[CODED];
    for (Index first = 0; first < blocks.rows; first += AT_ONCE) {
        Index count = LESSER(AT_ONCE, blocks.rows - first);
        multiply(rows_of(blocks, first, count), rotation, NONE, dense(turned, count, CODED), NULL);
        for (Index i = 0; i < count; i++) {
            uint16_t scale = quantize(turned + i * CODED, (1 << (bits - 1)) - 1, levels);
            if (bits == 8) memcpy(next, levels, CODED);
            for (int j = 0; j < CODED / 2 && bits == 4; j++) next[j] = (levels[j] & 15) | levels[CODED / 2 + j] * 16;
            next += CODED * bits / 8;
            memcpy(data + 2 * (first + i), &scale, 2);
        }
    }
}

static void decode_blocks(const char *data, Matrix rotation, int bits, Matrix blocks) {
    float turned[AT_ONCE * CODED] ALIGNED;
    const int8_t *next = (const int8_t *)data + 2 * blocks.rows;
    int8_t halves[CODED];
    for (Index first = 0; first < blocks.rows; first += AT_ONCE) {
        Index count = LESSER(AT_ONCE, blocks.rows - first);
        for (Index i = 0; i < count; i++) {
            uint16_t scale;
            memcpy(&scale, data + 2 * (first + i), 2);
            for (int j = 0; j < CODED / 2 && bits == 4; j++)
                halves[j] = (int8_t)(next[j] * 16) >> 4, halves[CODED / 2 + j] = next[j] >> 4;
            const int8_t *levels = bits == 8 ? next : halves;
            next += CODED * bits / 8;
#pragma omp simd
            for (int j = 0; j < CODED; j++) turned[i * CODED + j] = levels[j] * float_of((uint32_t)scale << 16);
        }
        multiply(dense(turned, count, CODED), rotation, NONE, rows_of(blocks, first, count), NULL);
    }
}
