/* The kernels that need no model: the optimizer's step and the block codec. */
#pragma once

#include <math.h>

#include "matrix.h"

#define CODED 64 /* values under one scale */
#define CODED_VECTORS (CODED / LANES)

typedef struct {
    float blend, rate, epsilon, floor;
} Pace;

/* One factor. Its rows' mean squares come first, and then its columns'. The scratch holds as many. */
static void step_factor(Index rank, Index width, float *restrict values, const float *restrict gradient,
                        float *restrict squares, Pace pace, float *restrict scratch) {
    float *restrict by_row = scratch, *restrict by_column = scratch + rank;
    memset(by_column, 0, width * sizeof(float));
    for (Index i = 0; i < rank; i++) {
        const float *line = gradient + i * width;
        float sum = 0;
#pragma omp simd reduction(+ : sum)
        for (Index j = 0; j < width; j++) sum += line[j] * line[j];
        squares[i] += pace.blend * (sum / width - squares[i]);
        const float scale = by_row[i] = 1 / (sqrtf(squares[i]) + pace.epsilon);
#pragma omp simd
        for (Index j = 0; j < width; j++) by_column[j] += (scale * line[j]) * (scale * line[j]);
    }
#pragma omp simd
    for (Index j = 0; j < width; j++) {
        squares[rank + j] += pace.blend * (by_column[j] / rank - squares[rank + j]);
        by_column[j] = pace.rate / sqrtf(squares[rank + j] + pace.floor);
    }
    for (Index i = 0; i < rank; i++) {
#pragma omp simd
        for (Index j = 0; j < width; j++) values[i * width + j] -= gradient[i * width + j] * by_row[i] * by_column[j];
    }
}

static void step_factors(Index rank, Matrix widths, float *values, const float *gradient, float *squares, Pace pace,
                         float *scratch) {
    for (Index k = 0; k < widths.columns; k++) {
        const Index width = widths.values[k];
        step_factor(rank, width, values, gradient, squares, pace, scratch);
        values += rank * width, gradient += rank * width, squares += rank + width;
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

/* Times Hadamard's matrix. Every round sets the sums of the two halves between their differences. */
INLINE void hadamard(Vector block[CODED_VECTORS]) {
    Vector next[CODED_VECTORS];
    UNROLLED(round, __builtin_ctz(CODED)) {
        UNROLLED(i, CODED_VECTORS / 2) {
            const Vector first = block[i], second = block[i + CODED_VECTORS / 2];
            next[2 * i] = SHUFFLE(first + second, first - second, ZIP(0));
            next[2 * i + 1] = SHUFFLE(first + second, first - second, ZIP(LANES / 2));
        }
        UNROLLED(i, CODED_VECTORS) block[i] = next[i];
    }
}

/* Hadamard's first column is all ones, so the rotation's gives its signs and its scale. */
static void encode_blocks(Matrix blocks, Matrix rotation, int bits, char *data) {
    Vector signs[CODED_VECTORS];
    for (int j = 0; j < CODED; j++) signs[j / LANES][j % LANES] = *row(rotation, j);
    int8_t *next = (int8_t *)data + 2 * blocks.rows, levels[CODED];
    for (Index i = 0; i < blocks.rows; i++, next += CODED * bits / 8) {
        Vector block[CODED_VECTORS];
        UNROLLED(v, CODED_VECTORS) block[v] = ((const Vector *)row(blocks, i))[v] * signs[v];
        hadamard(block);
        const uint16_t scale = quantize((const float *)block, (1 << (bits - 1)) - 1, levels);
        if (bits == 8) memcpy(next, levels, CODED);
        for (int j = 0; j < CODED / 2 && bits == 4; j++) next[j] = (levels[j] & 15) | levels[CODED / 2 + j] * 16;
        memcpy(data + 2 * i, &scale, 2);
    }
}

static void decode_blocks(const char *data, Matrix rotation, int bits, Matrix blocks) {
    const int8_t *next = (const int8_t *)data + 2 * blocks.rows;
    const Vector *signs = (const Vector *)rotation.values;
    int8_t halves[CODED];
    for (Index i = 0; i < blocks.rows; i++, next += CODED * bits / 8) {
        uint16_t scale;
        memcpy(&scale, data + 2 * i, 2);
        for (int j = 0; j < CODED / 2 && bits == 4; j++)
            halves[j] = (int8_t)(next[j] * 16) >> 4, halves[CODED / 2 + j] = next[j] >> 4;
        const int8_t *levels = bits == 8 ? next : halves;
        Vector block[CODED_VECTORS];
#pragma omp simd
        for (int j = 0; j < CODED; j++) ((float *)block)[j] = levels[j] * float_of((uint32_t)scale << 16);
        hadamard(block);
        UNROLLED(v, CODED_VECTORS) {
            ((Vector *)row(blocks, i))[v] = block[v] * signs[v];
        }
    }
}
