/* The kernels that work a row at a time, each in one pass through the cache. portable.py says what they compute. */
#pragma once

#include <math.h>

#include "matrix.h"

INLINE float inverse_rms(const float *x, Index width, float epsilon) {
    float sum = 0;
#pragma omp simd reduction(+ : sum)
    for (Index j = 0; j < width; j++) sum += x[j] * x[j];
    return 1 / sqrtf(sum / width + epsilon);
}

static void rms_norm(Matrix input, const float *gain, float epsilon, Matrix output) {
    for (Index i = 0; i < input.rows; i++) {
        const float *x = row(input, i), inverse = inverse_rms(x, input.columns, epsilon);
        float *y = row(output, i);
#pragma omp simd
        for (Index j = 0; j < input.columns; j++) y[j] = x[j] * inverse * gain[j];
    }
}

static void rms_norm_gradient(Matrix input, const float *gain, float epsilon, Matrix gradient, Matrix start) {
    for (Index i = 0; i < input.rows; i++) {
        const float *x = row(input, i), *bypass = row(start, i), inverse = inverse_rms(x, input.columns, epsilon);
        float *g = row(gradient, i), along = 0;
#pragma omp simd reduction(+ : along)
        for (Index j = 0; j < input.columns; j++) along += g[j] * gain[j] * x[j];
        along *= inverse * inverse / input.columns;
#pragma omp simd
        for (Index j = 0; j < input.columns; j++) g[j] = bypass[j] + (g[j] * gain[j] - x[j] * along) * inverse;
    }
}

static void swiglu(Matrix gates, Matrix ups, Matrix output) {
    for (Index i = 0; i < gates.rows; i++) {
        const float *gate = row(gates, i), *up = row(ups, i);
        float *y = row(output, i);
#pragma omp simd
        for (Index j = 0; j < gates.columns; j++) y[j] = gate[j] * up[j] / (1 + exponential(-gate[j]));
    }
}

static void swiglu_gradient(Matrix gates, Matrix ups, Matrix gradient) {
    for (Index i = 0; i < gates.rows; i++) {
        float *gate = row(gates, i), *up = row(ups, i), *g = row(gradient, i);
#pragma omp simd
        for (Index j = 0; j < gates.columns; j++) {
            float sigmoid = 1 / (1 + exponential(-gate[j])), silu = sigmoid * gate[j], product = silu * up[j];
            gate[j] = g[j] * up[j] * sigmoid * (1 + gate[j] - silu);
            up[j] = g[j] * silu;
            g[j] = product;
        }
    }
}

static void rotate(Matrix heads, Matrix cosines, Matrix sines) {
    const Index half = cosines.columns;
    for (Index i = 0; i < heads.rows; i++) {
        const float *cosine = row(cosines, i), *sine = row(sines, i);
        for (float *x = row(heads, i); x < row(heads, i) + heads.columns; x += 2 * half)
#pragma omp simd
            for (Index j = 0; j < half; j++) {
                float first = x[j], second = x[half + j];
                x[j] = first * cosine[j] - second * sine[j];
                x[half + j] = second * cosine[j] + first * sine[j];
            }
    }
}

static void running_softmax(Matrix logits, float *peaks, float *totals, Matrix sums) {
    for (Index i = 0; i < logits.rows; i++) {
        float *x = row(logits, i), peak = peaks[i], total = 0;
#pragma omp simd reduction(max : peak)
        for (Index j = 0; j < logits.columns; j++) peak = x[j] > peak ? x[j] : peak;
#pragma omp simd reduction(+ : total)
        for (Index j = 0; j < logits.columns; j++) total += x[j] = exponential(x[j] - peak);
        const float shrink = exponential(peaks[i] - peak);
        peaks[i] = peak;
        totals[i] = totals[i] * shrink + total;
        for (Index j = 0; j < sums.columns; j++) row(sums, i)[j] *= shrink;
    }
}

static void adam_step(Index count, float *parameters, const float *gradient, float *mean_square, float blend,
                      float rate, float epsilon) {
#pragma omp simd
    for (Index j = 0; j < count; j++) {
        mean_square[j] += blend * (gradient[j] * gradient[j] - mean_square[j]);
        parameters[j] -= rate * gradient[j] / (sqrtf(mean_square[j]) + epsilon);
    }
}

/* Magnitudes are compared as bits, so that a NaN is the largest and reaches the scale. */
static void quantize(Matrix blocks, float top_level, uint16_t *scales, int8_t *levels) {
    for (Index i = 0; i < blocks.rows; i++, levels += blocks.columns) {
        const float *x = row(blocks, i);
        union { uint32_t bits; float value; } scale;
        uint32_t peak = 0;
#pragma omp simd reduction(max : peak)
        for (Index j = 0; j < blocks.columns; j++) {
            uint32_t magnitude = ((const uint32_t __attribute__((may_alias)) *)x)[j] & 0x7FFFFFFF;
            peak = magnitude > peak ? magnitude : peak;
        }
        scale.bits = LESSER(peak, 0x7FC00000);
        scale.value /= top_level;
        scale.value = scale.value < 1e-30f ? 1e-30f : scale.value;
        scales[i] = (scale.bits + 0xFFFF) >> 16;
        scale.bits = (uint32_t)scales[i] << 16;
        const float inverse = 1 / scale.value;
#pragma omp simd
        for (Index j = 0; j < blocks.columns; j++) {
            union { float value; uint32_t bits; } rounded = {x[j] * inverse + 0x1.8p23f};
            levels[j] = (int8_t)rounded.bits;
        }
    }
}
