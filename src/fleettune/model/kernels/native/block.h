/* A block: a few dozen positions with a feature in each row, small enough to go through a layer without leaving the
   cache. Positions lie across a vector's lanes and never mix, so the lanes past the last position may hold anything. */
#pragma once

#include <math.h>

#include "operands.h"

#define BLOCK (WIDEST * LANES)
#define EACH_POSITION(t) _Pragma("omp simd") for (int t = 0; t < BLOCK; t++)

/* Takes a block from the front of some memory. */
INLINE Matrix take_block(float **memory, Index features, Index positions) {
    return (Matrix){take(memory, features * BLOCK), features, positions, BLOCK, 1};
}

INLINE Matrix load_block(float **memory, Matrix tensor, Index first) {
    Matrix block = take_block(memory, tensor.columns, LESSER(BLOCK, tensor.rows - first));
    transpose(rows_of(tensor, first, block.columns), block.values, BLOCK);
    return block;
}

INLINE void store_block(Matrix block, Matrix tensor, Index first) { transpose(block, row(tensor, first), tensor.down); }

typedef struct {
    const float *gain; /* NULL for no norm */
    float epsilon;
} Norm;

INLINE void inverse_rms(Matrix x, Norm norm, float *restrict inverse) {
    EACH_POSITION(t) inverse[t] = 0;
    for (Index i = 0; i < x.rows; i++)
        EACH_POSITION(t) inverse[t] += row(x, i)[t] * row(x, i)[t];
    EACH_POSITION(t) inverse[t] = 1 / sqrtf(inverse[t] / x.rows + norm.epsilon);
}

static Matrix normalize(float **memory, Matrix x, Norm norm) {
    if (!norm.gain) return x;
    Matrix normed = take_block(memory, x.rows, x.columns);
    float inverse[BLOCK];
    inverse_rms(x, norm, inverse);
    for (Index i = 0; i < x.rows; i++) {
        const float gain = norm.gain[i];
        EACH_POSITION(t) row(normed, i)[t] = row(x, i)[t] * inverse[t] * gain;
    }
    return normed;
}

/* From the gradient of the norm's output to its input's, in place. */
static void normalize_gradient(Matrix x, Norm norm, Matrix gradient) {
    if (!norm.gain) return;
    float inverse[BLOCK], along[BLOCK] = {0};
    inverse_rms(x, norm, inverse);
    for (Index i = 0; i < x.rows; i++) {
        const float gain = norm.gain[i];
        EACH_POSITION(t) along[t] += (row(gradient, i)[t] *= gain) * row(x, i)[t];
    }
    EACH_POSITION(t) along[t] *= inverse[t] * inverse[t] / x.rows;
    for (Index i = 0; i < x.rows; i++)
        EACH_POSITION(t) row(gradient, i)[t] = (row(gradient, i)[t] - row(x, i)[t] * along[t]) * inverse[t];
}

static void add_to(Matrix sum, Matrix other) {
    for (Index i = 0; i < sum.rows; i++)
        EACH_POSITION(t) row(sum, i)[t] += row(other, i)[t];
}
