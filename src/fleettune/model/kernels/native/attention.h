/* Causal attention for one head of one example. The queries are the example's last positions.

   Weights are held with a key in each row and a few queries across it, so the softmax runs down the columns and no
   sum crosses a vector's lanes. Those queries see only the keys up to the last of them. */
#pragma once

#include <math.h>

#include "multiply.h"

#define QUERIES (2 * LANES)
#define EACH_QUERY(i) _Pragma("omp simd") for (int i = 0; i < QUERIES; i++)
typedef float Across[QUERIES];

/* RoPE on every head of an example's last positions. Its gradient is the same turn in the other direction. */
static void rotate(Matrix heads, Matrix cosines, Matrix sines, Index length, float direction) {
    const Index half = cosines.columns;
    for (Index i = 0; i < heads.rows; i++) {
        const float *cosine = row(cosines, length - heads.rows + i), *sine = row(sines, length - heads.rows + i);
        for (float *x = row(heads, i); x < row(heads, i) + heads.columns; x += 2 * half)
#pragma omp simd
            for (Index j = 0; j < half; j++) {
                const float first = x[j], second = x[half + j];
                x[j] = first * cosine[j] - second * (sine[j] * direction);
                x[half + j] = second * cosine[j] + first * (sine[j] * direction);
            }
    }
}

/* products[key][query]. The rows after the keys' hold the queries, turned over. */
static Matrix pair_up(Matrix keys, Matrix queries, Across *products, Errands *errands) {
    Matrix turned = {products[keys.rows], queries.columns, queries.rows, QUERIES, 1};
    Matrix pairs = {products[0], keys.rows, queries.rows, QUERIES, 1};
    transpose(queries, turned.values, QUERIES);
    multiply(keys, turned, NONE, pairs, errands);
    return pairs;
}

static Matrix attention_weights(Matrix q, Matrix k, Across *restrict weights, Errands *errands) {
    const Matrix pairs = pair_up(k, q, weights, errands);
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
    for (Index j = 0; j < k.rows; j++)
        EACH_QUERY(i) total[i] += weights[j][i] = exponential(weights[j][i] - peak[i]);
    EACH_QUERY(i) total[i] = 1 / total[i];
    for (Index j = 0; j < k.rows; j++)
        EACH_QUERY(i) weights[j][i] *= total[i];
    return pairs;
}

INLINE Index attention_scratch(Index keys, Index head_dim) { return 2 * (keys + head_dim) * QUERIES; }

/* Queries are taken from the end, so that the short run is the one with the fewest keys. */
static void attend_head(Matrix q, Matrix k, Matrix v, Matrix out, float *scratch, Errands *errands) {
    for (Index end = q.rows; end > 0; end -= QUERIES) {
        Index count = LESSER(end, QUERIES), first = end - count, keys = k.rows - q.rows + end;
        Matrix weights = attention_weights(rows_of(q, first, count), rows_of(k, 0, keys), (Across *)scratch, errands);
        multiply(transposed(weights), v, NONE, rows_of(out, first, count), errands);
    }
}

/* Adds to dk and dv if an earlier head that shares them has written them. */
static void attend_head_gradient(Matrix q, Matrix k, Matrix v, Matrix gradient, Matrix dq, Matrix dk, Matrix dv,
                                 bool written, float *scratch, Errands *errands) {
    Across *weights = (Across *)scratch, *slopes = weights + k.rows + k.columns;
    const float scale = 1 / sqrtf(q.columns);
    for (Index end = q.rows; end > 0; end -= QUERIES, written = true) {
        Index count = LESSER(end, QUERIES), first = end - count, keys = k.rows - q.rows + end;
        Matrix some_q = rows_of(q, first, count), some_gradient = rows_of(gradient, first, count);
        Matrix weight_pairs = attention_weights(some_q, rows_of(k, 0, keys), weights, errands);
        Matrix slope_pairs = pair_up(rows_of(v, 0, keys), some_gradient, slopes, errands);
        Across mean = {0};
        for (Index j = 0; j < keys; j++)
            EACH_QUERY(i) mean[i] += weights[j][i] * slopes[j][i];
        for (Index j = 0; j < keys; j++)
            EACH_QUERY(i) slopes[j][i] = (slopes[j][i] - mean[i]) * weights[j][i] * scale;
        multiply(transposed(slope_pairs), k, NONE, rows_of(dq, first, count), errands);
        multiply(slope_pairs, some_q, written ? dk : NONE, rows_of(dk, 0, keys), errands);
        multiply(weight_pairs, some_gradient, written ? dv : NONE, rows_of(dv, 0, keys), errands);
    }
}

typedef struct {
    Index examples, longest;
    Index (*counts)[2]; /* each example's keys and queries */
    Matrix cosines, sines;
} Heads;

/* Every head of every example: forward into out, or backward from it if there are gradients to fill. */
static void attend(const Matrix *qkv, Heads heads, Matrix out, const Matrix *gradients, float *scratch) {
    const Index width = 2 * heads.sines.columns, sharers = qkv[0].columns / qkv[1].columns;
    for (Index i = 0, key = 0, query = 0; i < heads.examples;
         key += heads.counts[i][0], query += heads.counts[i++][1]) {
        const Index keys = heads.counts[i][0], queries = heads.counts[i][1];
        Errands errands = {0}; /* about the next example's rows */
        for (int j = 0; j < 3; j++)
            fetch_rows_soon(&errands, qkv[j], j ? key + keys : query + queries, j ? keys : queries);
        fetch_rows_soon(&errands, out, query + queries, queries);
        for (int j = 0; j < 3; j++)
            fetch_rows_soon(&errands, gradients[j], j ? key + keys : query + queries, j ? keys : queries);
#define KEYED(m) part(m, key, keys, head / sharers * width, width)
#define ASKED(m) part(m, query, queries, head *width, width)
        if (gradients[0].values) {
            for (Index head = 0; head < qkv[0].columns / width; head++)
                attend_head_gradient(ASKED(qkv[0]), KEYED(qkv[1]), KEYED(qkv[2]), ASKED(out), ASKED(gradients[0]),
                                     KEYED(gradients[1]), KEYED(gradients[2]), head % sharers > 0, scratch, &errands);
            rotate(rows_of(gradients[0], query, queries), heads.cosines, heads.sines, keys, -1);
            rotate(rows_of(gradients[1], key, keys), heads.cosines, heads.sines, keys, -1);
        } else {
            rotate(rows_of(qkv[0], query, queries), heads.cosines, heads.sines, keys, 1);
            rotate(rows_of(qkv[1], key, keys), heads.cosines, heads.sines, keys, 1);
            for (Index head = 0; head < qkv[0].columns / width; head++)
                attend_head(ASKED(qkv[0]), KEYED(qkv[1]), KEYED(qkv[2]), ASKED(out), scratch, &errands);
        }
    }
}
