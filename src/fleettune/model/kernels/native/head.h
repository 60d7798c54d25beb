/* The softmax-weighted mean of the head's rows, and the log-sum-exp, without ever holding all the logits. */
#pragma once

#include "block.h"

#define WORDS 128 /* of the vocabulary at once: both products find their rows and their logits in the cache */

INLINE Index head_scratch(Matrix head) { return (2 * head.columns + WORDS) * BLOCK; }

static void predict(Matrix head, Matrix hidden, Matrix mean_rows, float *log_sum_exp, float *scratch) {
    for (Index first = 0; first < hidden.rows; first += BLOCK) {
        float *spare = scratch, peak[BLOCK], last_peak[BLOCK], shrink[BLOCK], total[BLOCK] = {0};
        Matrix x = load_block(&spare, hidden, first), sum = take_block(&spare, x.rows, x.columns);
        memset(sum.values, 0, sum.rows * BLOCK * sizeof(float));
        EACH_POSITION(t) peak[t] = -INFINITY;
        for (Index word = 0; word < head.rows; word += WORDS) {
            Matrix rows = rows_of(head, word, LESSER(WORDS, head.rows - word));
            Matrix logits = {spare, rows.rows, x.columns, BLOCK, 1};
            Errands errands = {0};
            fetch_rows_soon(&errands, head, word + WORDS, WORDS);
            multiply_all(&(Product){rows, x, &errands}, 1, &NONE, &logits);
            EACH_POSITION(t) last_peak[t] = peak[t];
            for (Index i = 0; i < rows.rows; i++)
                EACH_POSITION(t) peak[t] = row(logits, i)[t] > peak[t] ? row(logits, i)[t] : peak[t];
            EACH_POSITION(t) total[t] *= shrink[t] = exponential(last_peak[t] - peak[t]);
            for (Index i = 0; i < rows.rows; i++)
                EACH_POSITION(t) total[t] += row(logits, i)[t] = exponential(row(logits, i)[t] - peak[t]);
            for (Index i = 0; i < sum.rows; i++)
                EACH_POSITION(t) row(sum, i)[t] *= shrink[t];
            multiply(transposed(rows), logits, sum, sum);
        }
        for (Index i = 0; i < sum.rows; i++)
            EACH_POSITION(t) row(sum, i)[t] /= total[t];
        store_block(sum, mean_rows, first);
        for (Index t = 0; t < x.columns; t++) log_sum_exp[first + t] = peak[t] + logf(total[t]);
    }
}
