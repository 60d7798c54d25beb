/* Causal attention for one head of one example. The queries are the example's last positions.

   Weights are held with a key in each row and a few queries across it, so the softmax runs down the columns and no
   sum crosses a vector's lanes. Those queries see only the keys up to the last of them. */
#pragma once

#include <math.h>

#include "multiply.h"

#define QUERIES (2 * LANES)
#define EACH_QUERY(i) _Pragma("omp simd") for (int i = 0; i < QUERIES; i++)
typedef float Across[QUERIES];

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

/* products[key][query]. The rows after the keys' hold the queries, turned over. */
static Matrix pair_up(Matrix keys, Matrix queries, Across *products) {
    Matrix turned = {products[keys.rows], queries.columns, queries.rows, QUERIES, 1};
    Matrix pairs = {products[0], keys.rows, queries.rows, QUERIES, 1};
    transpose(queries, turned.values, QUERIES);
    multiply(keys, turned, NONE, pairs);
    return pairs;
}

static Matrix attention_weights(Matrix q, Matrix k, Across *restrict weights) {
    const Matrix pairs = pair_up(k, q, weights);
    const float scale = 1 / sqrtf(q.columns);
    Across peak, total;
    EACH_QUERY(i) peak[i] = -INFINITY, total[i] = 0;
    for (Index j = 0; j < k.rows; j++) {
        const int first_to_see = j - (k.rows - q.rows);
        EACH_QUERY(i) {
            float score = weights[j][i] * scale;
            weights[j][i] = score = i < first_to_see ? -INFINITY : score;
            peak[i] = score > peak[i] ? score : peak[i];
        }
    }
    for (Index j = 0; j < k.rows; j++) EACH_QUERY(i) total[i] += weights[j][i] = exponential(weights[j][i] - peak[i]);
    EACH_QUERY(i) total[i] = 1 / total[i];
    for (Index j = 0; j < k.rows; j++) EACH_QUERY(i) weights[j][i] *= total[i];
    return pairs;
}

INLINE Index attention_scratch(Index keys, Index head_dim) { return 2 * (keys + head_dim) * QUERIES; }

/* Queries are taken from the end, so that the short run is the one with the fewest keys. */
static void attend_head(Matrix q, Matrix k, Matrix v, Matrix out, float *scratch) {
    for (Index end = q.rows; end > 0; end -= QUERIES) {
        Index count = LESSER(end, QUERIES), first = end - count, keys = k.rows - q.rows + end;
        Matrix weights = attention_weights(rows_of(q, first, count), rows_of(k, 0, keys), (Across *)scratch);
        multiply(transposed(weights), v, NONE, rows_of(out, first, count));
    }
}

/* Adds to dk and dv if an earlier head that shares them has written them. */
static void attend_head_gradient(Matrix q, Matrix k, Matrix v, Matrix gradient, Matrix dq, Matrix dk, Matrix dv,
                                 bool written, float *scratch) {
    Across *weights = (Across *)scratch, *slopes = weights + k.rows + k.columns;
    const float scale = 1 / sqrtf(q.columns);
    for (Index end = q.rows; end > 0; end -= QUERIES, written = true) {
        Index count = LESSER(end, QUERIES), first = end - count, keys = k.rows - q.rows + end;
        Matrix some_q = rows_of(q, first, count), some_gradient = rows_of(gradient, first, count);
        Matrix weight_pairs = attention_weights(some_q, rows_of(k, 0, keys), weights);
        Matrix slope_pairs = pair_up(rows_of(v, 0, keys), some_gradient, slopes);
        Across mean = {0};
        for (Index j = 0; j < keys; j++) EACH_QUERY(i) mean[i] += weights[j][i] * slopes[j][i];
        for (Index j = 0; j < keys; j++) EACH_QUERY(i) slopes[j][i] = (slopes[j][i] - mean[i]) * weights[j][i] * scale;
        multiply(transposed(slope_pairs), k, NONE, rows_of(dq, first, count));
        multiply(slope_pairs, some_q, written ? dk : NONE, rows_of(dk, 0, keys));
        multiply(weight_pairs, some_gradient, written ? dv : NONE, rows_of(dv, 0, keys));
    }
}

/* Every head of every example: forward into out, or backward from it if there are gradients to fill. */
static void attend(const Matrix *qkv, const int64_t *counts, Index examples, Index head_dim, Matrix out,
                   const Matrix *gradients, float *scratch) {
    const Index heads = qkv[0].columns / head_dim, sharers = qkv[0].columns / qkv[1].columns;
    for (Index key = 0, query = 0; examples--; key += *counts++, query += *counts++)
        for (Index head = 0; head < heads; head++) {
#define KEYS(m) part(m, key, counts[0], head / sharers * head_dim, head_dim)
#define ASKED(m) part(m, query, counts[1], head * head_dim, head_dim)
            if (gradients[0].values)
                attend_head_gradient(ASKED(qkv[0]), KEYS(qkv[1]), KEYS(qkv[2]), ASKED(out), ASKED(gradients[0]),
                                     KEYS(gradients[1]), KEYS(gradients[2]), head % sharers > 0, scratch);
            else
                attend_head(ASKED(qkv[0]), KEYS(qkv[1]), KEYS(qkv[2]), ASKED(out), scratch);
        }
}
