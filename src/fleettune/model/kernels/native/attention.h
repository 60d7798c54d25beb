/* Causal attention for one head of one example. The queries are the example's last positions.

   Weights are held with a key in each row and a block of queries across it, so the softmax runs down the columns
   and no sum ever crosses a vector's lanes. A block sees only the keys up to its last query. */
#pragma once

#include <math.h>

#include "multiply.h"

#define QUERIES 32
typedef float Across[QUERIES];

/* products[key][query] for a block of queries. A short block is padded with zeros. */
static Matrix pair_up(Matrix keys, Matrix queries, Across *products) {
    Matrix whole = {products[0], keys.rows, QUERIES, QUERIES, 1};
    if (queries.rows < QUERIES) {
        Matrix padded = {products[keys.rows], QUERIES, queries.columns, queries.columns, 1};
        memset(padded.values, 0, sizeof(Across) * queries.columns);
        for (Index i = 0; i < queries.rows; i++) memcpy(row(padded, i), row(queries, i), sizeof(float) * queries.columns);
        multiply(keys, transposed(padded), ZERO, whole);
    } else {
        multiply(keys, transposed(queries), ZERO, whole);
    }
    return part(whole, 0, keys.rows, 0, queries.rows);
}

static Matrix attention_weights(Matrix q, Matrix k, Across *restrict weights) {
    Matrix result = pair_up(k, q, weights);
    const float scale = 1 / sqrtf(q.columns);
    Across peak, total;
    for (int i = 0; i < QUERIES; i++) peak[i] = -INFINITY, total[i] = 0;
    for (Index j = 0; j < k.rows; j++) {
        const int first_to_see = j - (k.rows - q.rows);
#pragma omp simd
        for (int i = 0; i < QUERIES; i++) {
            float score = weights[j][i] * scale;
            weights[j][i] = score = i < first_to_see ? -INFINITY : score;
            peak[i] = score > peak[i] ? score : peak[i];
        }
    }
    for (Index j = 0; j < k.rows; j++)
#pragma omp simd
        for (int i = 0; i < QUERIES; i++) total[i] += weights[j][i] = exponential(weights[j][i] - peak[i]);
    for (int i = 0; i < QUERIES; i++) total[i] = 1 / total[i];
    for (Index j = 0; j < k.rows; j++)
#pragma omp simd
        for (int i = 0; i < QUERIES; i++) weights[j][i] *= total[i];
    return result;
}

/* How many queries the block that ends here holds. Blocks are cut from the end, so the short one sees fewest keys. */
INLINE Index block_before(Index end) { return LESSER(end, QUERIES); }

INLINE Matrix rows_of(Matrix m, Index first, Index rows) { return part(m, first, rows, 0, m.columns); }

/* scratch has a row for each key and for each of a head's values. */
static void attend_head(Matrix q, Matrix k, Matrix v, Matrix out, Across *scratch) {
    for (Index end = q.rows; end > 0; end -= QUERIES) {
        Index count = block_before(end), first = end - count, keys = k.rows - q.rows + end;
        Matrix weights = attention_weights(rows_of(q, first, count), rows_of(k, 0, keys), scratch);
        multiply(transposed(weights), rows_of(v, 0, keys), ZERO, rows_of(out, first, count));
    }
}

/* Writes dq, and dk and dv too unless they are shared with an earlier head, when it adds. Needs twice the scratch. */
static void attend_head_gradient(Matrix q, Matrix k, Matrix v, Matrix gradient, Matrix dq, Matrix dk, Matrix dv,
                                 bool shared, Across *scratch) {
    Across *restrict weights = scratch, *restrict slopes = scratch + k.rows + k.columns;
    const float scale = 1 / sqrtf(q.columns);
    for (Index end = q.rows; end > 0; end -= QUERIES, shared = true) {
        Index count = block_before(end), first = end - count, keys = k.rows - q.rows + end;
        Matrix q_block = rows_of(q, first, count), gradient_block = rows_of(gradient, first, count);
        Matrix weight_matrix = attention_weights(q_block, rows_of(k, 0, keys), weights);
        Matrix slope_matrix = pair_up(rows_of(v, 0, keys), gradient_block, slopes);
        Across mean = {0};
        for (Index j = 0; j < keys; j++)
#pragma omp simd
            for (int i = 0; i < QUERIES; i++) mean[i] += weights[j][i] * slopes[j][i];
        for (Index j = 0; j < keys; j++)
#pragma omp simd
            for (int i = 0; i < QUERIES; i++) slopes[j][i] = (slopes[j][i] - mean[i]) * weights[j][i] * scale;
        multiply(transposed(slope_matrix), rows_of(k, 0, keys), ZERO, rows_of(dq, first, count));
        multiply(slope_matrix, q_block, shared ? dk : ZERO, rows_of(dk, 0, keys));
        multiply(weight_matrix, gradient_block, shared ? dv : ZERO, rows_of(dv, 0, keys));
    }
}
